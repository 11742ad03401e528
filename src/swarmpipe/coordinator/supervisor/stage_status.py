"""The figures of a StageStatus, and the stage's upload rates, from the untrusted reports of its members."""

import itertools
import math
import statistics
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping

from swarmpipe.config.uplinks import Uplink, get_full_rate, get_pace, list_size_ratios
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.stage_wiring import MAX_BARRED_SHARE
from swarmpipe.optimization.contribution_format import get_contribution_size, get_mean_bit_ratio
from swarmpipe.optimization.tile_loads import get_duty_ratio, list_load_shares
from swarmpipe.runlog.entries import StageRecord
from swarmpipe.runlog.messages import ReplicaStatus, StageTraffic

MIN_SERVICE_S = 1e-6
MAX_MEDIAN_RATIO = 3.0
MAX_UNCONFIRMED_RATIO = 2.0  # A capacity may exceed the share of saved hops by this ratio, so that the share can grow.
REPORT_LIFETIME_STEPS = 3
MIN_REPORT_COUNT = 3  # With one false report among these, the median lies between two true ones.
SMOOTHING_WEIGHT = 0.02  # of one microbatch among those of all replicas
MAX_REPLICA_WEIGHT = 0.25


class TrainingLoss:
    """The loss that a run displays: the median of the last stage's replicas."""

    def __init__(self) -> None:
        self._reports: dict[int, tuple[float, int]] = {}  # by node id: the moving average, and the latest step

    def add_loss(self, node_id: int, loss: float, step: int) -> None:
        average, _ = self._reports.get(node_id, (loss, step))
        weight = min(MAX_REPLICA_WEIGHT, SMOOTHING_WEIGHT * len(self._reports))
        self._reports[node_id] = average + weight * (loss - average), step

    def clear(self) -> None:
        """Forget the losses of weights that a rollback has abandoned."""
        self._reports = {}

    def compute_median(self, step: int, replica_count: int) -> float:
        """Return 0, which means unknown, unless MIN_REPORT_COUNT and over a third of the replicas have reported."""
        self._reports = {key: item for key, item in self._reports.items() if item[1] + REPORT_LIFETIME_STEPS > step}
        losses = [loss for loss, _ in self._reports.values()]
        return statistics.median(losses) if len(losses) >= max(MIN_REPORT_COUNT, replica_count // 3 + 1) else 0.0


def get_reported_median(values: Collection[float]) -> float:
    """Return the median of one value a member, where 0 is no report; or 0 while a few members could choose it."""
    reported = [value for value in values if value]
    return statistics.median_low(reported) if len(reported) > max(1, len(values) / 3) else 0.0


def record_saved_hops(members: Mapping[int, Member], record: StageRecord) -> None:
    hop_counts = {work.node_id: sum(len(update.batch_ids) for update in work.updates) for work in record.work}
    for node_id, member in members.items():
        if hop_counts.get(node_id) or member.saved_hops.sample_count:
            member.saved_hops.add(hop_counts.get(node_id, 0))
            member.latest_hop_count = hop_counts.get(node_id, 0)


def describe_replicas(
    members: Collection[Member],
    offenses: OffenseTracker,
    typical_service_s: float,
    sending_weights: Mapping[int, float],
    get_condition: Callable[[Member], str],
) -> list[ReplicaStatus]:
    typical_hop_count = _get_median(member.saved_hops.value for member in members) or 1.0
    latest_hop_count = max(typical_hop_count, _get_median(member.latest_hop_count for member in members))

    def estimate_capacity(member: Member) -> float:
        """A report of more than the median capacity counts only as far as the log confirms it."""
        mean_share, latest_share = (
            member.saved_hops.value / typical_hop_count,
            member.latest_hop_count / latest_hop_count,
        )
        # Saved hops lag the wiring by a step, so a share that grows is extrapolated by one.
        growth = min(MAX_UNCONFIRMED_RATIO, latest_share / mean_share) if mean_share else 1.0
        max_ratio = max(1.0, MAX_UNCONFIRMED_RATIO * max(mean_share, latest_share * growth))
        service_s = max(member.service_s or typical_service_s, typical_service_s / max_ratio, MIN_SERVICE_S)
        return 1 / service_s if typical_service_s else 0.0

    # Placement and flow control must not count on the replicas that a penalty has unwired.
    working_ids = [member.node_id for member in members if get_condition(member) == "working"]
    barred_ids = offenses.list_barred_ids(working_ids, "wire")
    idle_ids = barred_ids if len(barred_ids) <= MAX_BARRED_SHARE * len(working_ids) else set()
    return [
        ReplicaStatus(
            member.contact,
            member.host_id,
            member.step,
            estimate_capacity(member),
            "idle" if member.node_id in idle_ids else get_condition(member),
            member.holder_account,
            offenses.is_allowed(member.node_id, "hold") and not (member.is_isolated or member.is_audit_only),
            member.is_confirmed,
            member.is_drained,
            member.is_paused,
            release=member.release,
            sending_weight=sending_weights.get(member.node_id, 1.0),
        )
        for member in members
    ]


def get_median_return_s(members: Collection[Member]) -> float:
    return get_reported_median([member.return_s for member in members if member.is_accepting])


def describe_traffic(members: Collection[Member]) -> StageTraffic:
    reports = [member.pipeline for member in members if member.pipeline.busy_s]
    # The mean includes the few long queues that a median would hide, and the limit bounds the effect of a false one.
    max_queue_s = MAX_MEDIAN_RATIO * _get_median(report.queue_s for report in reports)
    return StageTraffic(
        queue_s=statistics.fmean([min(report.queue_s, max_queue_s) for report in reports] or [0.0]),
        service_s=_get_median(report.busy_s for report in reports),
        link_s=get_reported_median([member.pipeline.link_s for member in members]),
        round_trip_s=get_reported_median([member.pipeline.round_trip_s for member in members]),
        step_upload_s=get_reported_median([member.pipeline.step_upload_s for member in members]),
        submit_margin_s=get_reported_median([member.pipeline.submit_margin_s for member in members]),
        core_shares=average_core_shares([member.core_shares for member in members if member.core_shares]),
    )


def average_core_shares(reports: Collection[dict[str, float]]) -> dict[str, float]:
    """Return the mean of each category that most reports have, so that a few members cannot invent one."""
    counts = Counter(itertools.chain.from_iterable(reports))
    categories = [category for category, count in counts.items() if 2 * count > len(reports)]
    return {category: sum(report.get(category, 0.0) for report in reports) / len(reports) for category in categories}


def _get_median(values: Iterable[float]) -> float:
    """Zero means that a value is unknown."""
    return statistics.median(list(filter(None, values)) or [0.0])


class StageUplinks:
    """Applies config/uplinks.py. A member without a report has the median rate, which is infinite if most have none."""

    def __init__(self, stage: StageEnvironment, members: Collection[Member]) -> None:
        self.median_rate = get_reported_median([member.pipeline.upload_rate for member in members]) or math.inf
        self._members = members
        self._layout = stage.layout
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
        uplinks = self._list_uplinks() if self.median_rate < math.inf else [Uplink(1.0)] * len(self._members)
        shares = list_load_shares(uplinks, get_duty_ratio(self._layout, len(uplinks)))
        return dict(zip(self._members, shares, strict=True))

    def _list_uplinks(self) -> list[Uplink]:
        return [Uplink(self.get_rate(member), member.pipeline.hop_share) for member in self._members]
