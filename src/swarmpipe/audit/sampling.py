"""The rates at which statements are checked. They follow from the log and from what others observed."""

import bisect
import functools
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence

from swarmpipe.audit.context import AuditContext
from swarmpipe.ledger.escrow import get_deterrent_rate
from swarmpipe.ledger.prices import PRICE_SCALE
from swarmpipe.optimization.schedule import get_outer_rate_ratio
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.session_messages import RoundPlan
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateStatement, HopRecord
from swarmpipe.runlog.credit import get_stake
from swarmpipe.runlog.divergence import measure_loss_rise
from swarmpipe.runlog.entries import AuditRateRaised

ALARM_RATE = 0.5
CONTRIBUTORS_PER_SAMPLE = 4
MAX_SAMPLED_CONTRIBUTORS = 8  # of one sampled tile
CERTAIN_CHECK_LOSS_RISE = 0.25  # In nats. This is half of the rise at which a run pauses itself.


def count_sampled_contributors(contributor_count: int) -> int:
    return min(MAX_SAMPLED_CONTRIBUTORS, math.ceil(contributor_count / CONTRIBUTORS_PER_SAMPLE))


class Sampler:
    def __init__(self, stage: AuditContext, count_unsaved_hops: Callable[[int], int]) -> None:
        """count_unsaved_hops counts a node's admitted hops that the next step may credit. They are at stake too."""
        self._count_unsaved_hops = count_unsaved_hops
        self._stage = stage
        self._alarm_steps: dict[int, int] = {}  # By node id, each AuditRateRaised.last_step that the log may lack.
        self._receipt_gaps: dict[int, float] = {}  # By node id, this many mean gaps remain until its next sample.
        self._drawn_ids: defaultdict[int, set[int]] = defaultdict(set)  # of the latest round, by tile index

    def raise_rate(self, node_id: int, step_count: int) -> None:
        self._alarm_steps[node_id] = max(self._stage.state.step + step_count, self._alarm_steps.get(node_id, 0))

    def is_rate_raised(self, node_id: int) -> bool:
        return self._stage.state.step <= max(self._get_logged_alarm_step(node_id), self._alarm_steps.get(node_id, -2))

    def list_unlogged_alarms(self) -> list[AuditRateRaised]:
        self._alarm_steps = {
            node_id: step for node_id, step in self._alarm_steps.items() if step > self._get_logged_alarm_step(node_id)
        }
        return [AuditRateRaised(node_id, step) for node_id, step in self._alarm_steps.items()]

    def get_rate(self, node_id: int, hop_count: int, is_admitted: bool = False) -> float:
        """Return the rate for a statement worth hop_count hops. If is_admitted, count_unsaved_hops includes them."""
        min_rate = self._stage.config.verification.audit_rate
        return self._bound_rate(node_id, self._get_deterrent_rate(node_id, hop_count, min_rate, is_admitted))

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

    def sample_exact_tile(self, statements: Sequence[Signed]) -> int | None:
        """Return the index of at most one of an aggregator's sketched tiles. Each is drawn at about audit_rate."""
        draw_number = functools.partial(self._stage.secret.sample, "exact sum")
        number, index = min(
            (draw_number(item.compute_id()), item.read(AggregateStatement).tile_index) for item in statements
        )
        return index if number < self._stage.config.verification.audit_rate else None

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

    def draw_contributions(self, plan: RoundPlan) -> None:
        """Sample each contribution like an update of the same hops, and select the tile of a random parameter.

        Forging a share of the parameters then costs the same share of what a forged update costs.
        """
        stage, tiles, self._drawn_ids = self._stage, self._stage.layout.tiles, defaultdict(set)
        for node_id, updates in plan.contributors.items():
            rate = self.get_rate(node_id, sum(hop_count for _, hop_count in updates), is_admitted=True)
            if (number := stage.secret.sample("contribution", plan.round_id, node_id)) < rate:
                position = number / rate * stage.layout.parameter_count
                self._drawn_ids[bisect.bisect(tiles, position, key=lambda tile: tile.start) - 1].add(node_id)

    def sample_contributions(self, statements: Sequence[Signed]) -> dict[int, list[int]]:
        """Return the checked contributors by tile index. The result does not reveal which tiles get a second replay.

        draw_contributions protects the ledger. The samples of tiles protect the weights from a forger of few tiles.
        Orthogonalization limits a forged contribution to a block, so sample_damage omits those.
        """
        routine, tiles = self.sample_tiles(statements, "contributions"), self._stage.layout.tiles
        damaging = self.sample_damage([item for item in statements if item not in routine], "contribution damage")
        results = {}
        for signed in statements:
            statement = signed.read(AggregateStatement)
            index, contributor_ids = statement.tile_index, unpack_ids(statement.contributor_ids)
            node_ids = self._drawn_ids[index].intersection(contributor_ids)
            if signed in routine or (signed in damaging and tiles[index].kind != "block"):
                node_ids.update(self.sample_contributors(contributor_ids))
            if node_ids:
                results[index] = sorted(node_ids)
        return results

    def sample_contributors(self, node_ids: Collection[int]) -> list[int]:
        count = count_sampled_contributors(len(node_ids))
        return sorted(node_ids, key=lambda _: self._stage.random.random())[:count]

    def _get_logged_alarm_step(self, node_id: int) -> int:
        return self._stage.state.ledger.get_balance(node_id).raised_rate_step

    def _draw_number(self, statement: Signed) -> float:
        return self._stage.secret.sample("check", statement.compute_id())

    def _get_deterrent_rate(self, node_id: int, hop_count: int, min_rate: float, is_admitted: bool = False) -> float:
        """The result is exact only above min_rate."""
        stage, state = self._stage, self._stage.state
        hop_credit = stage.state.get_hop_price(stage.stage_index) / PRICE_SCALE
        stake: float = get_stake(state.config, state.ledger.get_balance(node_id), state.step, state.training_s)
        if get_deterrent_rate(stake, hop_count * hop_credit) > min_rate:
            stake += max(0, self._count_unsaved_hops(node_id) - is_admitted * hop_count) * hop_credit
        return get_deterrent_rate(stake, hop_count * hop_credit)

    def _bound_rate(self, node_id: int, deterrent_rate: float) -> float:
        config = self._stage.config.verification
        alarm_rate = ALARM_RATE if self.is_rate_raised(node_id) else 0.0
        rate = max(config.audit_rate, alarm_rate, min(deterrent_rate, config.probation_audit_rate))
        return rate if config.audit_rate else 0.0
