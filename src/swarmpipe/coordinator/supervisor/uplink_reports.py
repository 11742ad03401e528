"""Applies config/uplinks.py to the untrusted reports of a stage's members."""

import math
from collections.abc import Collection

from swarmpipe.config.uplinks import Uplink, get_full_rate, get_pace, list_load_shares, list_size_ratios
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.stage_status import get_reported_median
from swarmpipe.optimization.contribution_format import get_contribution_size, get_mean_bit_ratio


class StageUplinks:
    """A member without a report has the median rate. While most have none, every rate is infinite."""

    def __init__(self, stage: StageEnvironment, members: Collection[Member]) -> None:
        self.median_rate = get_reported_median([member.pipeline.upload_rate for member in members]) or math.inf
        self._members = members
        interval_s = stage.config.optimizer.step_interval_s
        upper_rate = sorted(map(self.get_rate, members))[3 * (len(members) - 1) // 4]
        self.full_rate = get_full_rate(self.median_rate, get_contribution_size(stage.layout), interval_s, upper_rate)

    def get_rate(self, member: Member) -> float:
        return (member.pipeline.upload_rate or self.median_rate) if self.median_rate < math.inf else math.inf

    def list_awaited_rates(self) -> dict[Member, float]:
        """Return each member's spare rate, but at least the pace, so that no single report moves a deadline further."""
        pace = get_pace(uplinks := self._list_uplinks(), self.full_rate)
        return {member: max(pace, uplink.spare_rate) for member, uplink in zip(self._members, uplinks, strict=True)}

    def select_bit_ratios(self) -> dict[int, float]:
        """Return by node id the mean ratio of bits of each member that sends fewer than all."""
        uplinks = self._list_uplinks()
        bit_ratios = zip(self._members, map(get_mean_bit_ratio, list_size_ratios(uplinks, self.full_rate)), strict=True)
        return {member.node_id: ratio for member, ratio in bit_ratios if ratio < 1}

    def select_load_shares(self) -> dict[Member, float]:
        rates = [self.get_rate(member) if self.median_rate < math.inf else 1.0 for member in self._members]
        return dict(zip(self._members, list_load_shares(rates), strict=True))

    def _list_uplinks(self) -> list[Uplink]:
        return [Uplink(self.get_rate(member), member.pipeline.hop_share) for member in self._members]
