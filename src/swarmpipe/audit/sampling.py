"""The rates at which statements are checked. They follow from the log and from what others observed."""

import functools
import math
from collections.abc import Callable, Collection, Sequence

from swarmpipe.audit.context import AuditContext
from swarmpipe.ledger.escrow import get_deterrent_rate
from swarmpipe.ledger.prices import PRICE_SCALE
from swarmpipe.optimization.schedule import get_outer_rate_ratio
from swarmpipe.protocol.audit_messages import MAX_SAMPLED_CONTRIBUTIONS
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateStatement, HopRecord
from swarmpipe.runlog.credit import get_stake
from swarmpipe.runlog.divergence import measure_loss_rise

ALARM_RATE = 0.5
CONTRIBUTORS_PER_SAMPLE = 4
CERTAIN_CHECK_LOSS_RISE = 0.25  # In nats. This is half of the rise at which a run pauses itself.


class Sampler:
    def __init__(self, stage: AuditContext, count_unsaved_hops: Callable[[int], int]) -> None:
        """count_unsaved_hops counts a node's admitted hops that the next step may credit. They are at stake too."""
        self._count_unsaved_hops = count_unsaved_hops
        self._stage = stage
        self._alarm_steps: dict[int, int] = {}  # By node id, this is the last step at which ALARM_RATE applies.
        self._receipt_gaps: dict[int, float] = {}  # By node id, this many mean gaps remain until its next sample.

    def raise_rate(self, node_id: int, step_count: int) -> None:
        self._alarm_steps[node_id] = max(self._stage.state.step + step_count, self._alarm_steps.get(node_id, 0))

    def is_rate_raised(self, node_id: int) -> bool:
        return self._stage.state.step <= self._alarm_steps.get(node_id, -2)

    def get_rate(self, node_id: int, hop_count: int) -> float:
        """Return the rate for a statement that is worth hop_count hops: an update or a receipt."""
        min_rate = self._stage.config.verification.audit_rate
        return self._bound_rate(node_id, self._get_deterrent_rate(node_id, hop_count, min_rate))

    def sample_attestation(self, attestation: Signed, subject_id: int, paid_hop_count: int) -> bool:
        """A false pass pays two nodes, and a subject without escrow risks nothing by waiting for one.

        audit_rate is no minimum for a paid attestation, because a high one would double the replays.
        """
        if not paid_hop_count:
            return self.sample_work(attestation, 1)
        stage = self._stage
        amount = paid_hop_count * stage.state.get_hop_price(stage.stage_index)
        balance = stage.state.ledger.get_balance(subject_id)
        if not balance.pass_count or balance.stake * PRICE_SCALE < amount:
            return True
        return self._draw_number(attestation) < self._get_deterrent_rate(attestation.signer_id, 2 * paid_hop_count, 0.0)

    def sample_work(self, statement: Signed, hop_count: int) -> bool:
        return self._draw_number(statement) < self.get_rate(statement.signer_id, hop_count)

    def sample_receipt(self, header: Signed, records: Sequence[HopRecord]) -> Signed | None:
        """Draw at most one pass of an unsampled update, so that larger updates do not hide more forged passes.

        The gaps between a node's samples are uniform, which bounds them at twice their mean.
        """
        stage, node_id, config = self._stage, header.signer_id, self._stage.config.verification
        gap = self._receipt_gaps.pop(node_id, 0.0) or 2 * stage.secret.sample("receipt", header.compute_id())
        if (gap := gap - config.pass_audit_share * config.audit_rate * len(records)) > 0:
            self._receipt_gaps[node_id] = gap
            return None
        record = self._stage.random.choice(records)
        return record.forward or record.backward

    def sample_tiles(self, statements: Sequence[Signed], label: str = "check") -> list[Signed]:
        """Draws with different labels are independent."""
        draw_number = functools.partial(self._stage.secret.sample, label)
        return [item for item in statements if draw_number(item.compute_id()) < self._bound_rate(item.signer_id, 0.0)]

    def sample_damage(self, statements: Sequence[Signed], label: str = "damage") -> list[Signed]:
        """Draw at most one more tile of an aggregator, by the possible and the observed damage.

        No honest gradient corrects a forged tile. Weights have an RMS of about width ** -0.5, or 1 in an embedding, and
        a forger moves a tile by a bounded multiple of that before its first check, whatever the learning rate.
        """
        stage, config = self._stage, self._stage.config
        loss_rate = min(1.0, measure_loss_rise(stage.state) / CERTAIN_CHECK_LOSS_RISE) ** 2  # Noise costs few checks.

        def is_sampled(signed: Signed) -> bool:
            tile = stage.layout.tiles[signed.read(AggregateStatement).tile_index]
            weights_rms = 1.0 if tile.kind in ("embedding", "gain") else 1 / math.sqrt(config.model.width)
            step_share = stage.state.next_learning_rate * get_outer_rate_ratio(config, tile) / weights_rms
            return stage.secret.sample(label, signed.compute_id()) < step_share + loss_rate

        sampled = list(filter(is_sampled, statements)) if config.verification.audit_rate else []
        return [stage.random.choice(sampled)] if sampled else []

    def sample_contributions(self, statements: Sequence[Signed]) -> dict[int, list[int]]:
        """Return the checked contributors by tile index. The result does not reveal which tiles get a second replay.

        Orthogonalization limits a forged contribution to a block, so only the routine sample checks those.
        """
        routine, tiles = self.sample_tiles(statements, "contributions"), self._stage.layout.tiles
        others = self.sample_damage([item for item in statements if item not in routine], "contribution damage")
        others = [item for item in others if tiles[item.read(AggregateStatement).tile_index].kind != "block"]
        sampled = (signed.read(AggregateStatement) for signed in routine + others)
        return {item.tile_index: self.sample_contributors(unpack_ids(item.contributor_ids)) for item in sampled}

    def sample_contributors(self, node_ids: Collection[int]) -> list[int]:
        """Draw contributors of a sampled tile, in proportion to their rates."""
        count = min(MAX_SAMPLED_CONTRIBUTIONS, math.ceil(len(node_ids) / CONTRIBUTORS_PER_SAMPLE))
        return sorted(node_ids, key=lambda key: -self.get_rate(key, 1) / (1 - self._stage.random.random()))[:count]

    def _draw_number(self, statement: Signed) -> float:
        return self._stage.secret.sample("check", statement.compute_id())

    def _get_deterrent_rate(self, node_id: int, hop_count: int, min_rate: float) -> float:
        """The result is exact only above min_rate."""
        stage, state = self._stage, self._stage.state
        hop_credit = stage.state.get_hop_price(stage.stage_index) / PRICE_SCALE
        stake: float = get_stake(state.config, state.ledger.get_balance(node_id), state.step)
        if get_deterrent_rate(stake, hop_count * hop_credit) > min_rate:
            stake += self._count_unsaved_hops(node_id) * hop_credit
        return get_deterrent_rate(stake, hop_count * hop_credit)

    def _bound_rate(self, node_id: int, deterrent_rate: float) -> float:
        config = self._stage.config.verification
        alarm_rate = ALARM_RATE if self.is_rate_raised(node_id) else 0.0
        rate = max(config.audit_rate, alarm_rate, min(deterrent_rate, config.probation_audit_rate))
        return rate if config.audit_rate else 0.0
