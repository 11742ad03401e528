"""Attributes the failures in rounds that a slow link or a peer can also cause. Only repeated ones are offenses."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass

from swarmpipe.coordinator.audit.offenses import OFFENSE_RULES, OffenseKind
from swarmpipe.coordinator.stage_context import StageContext

MAX_FAILURE_SCORE = 3.0  # a failure adds 1
SUCCESS_WEIGHT = 0.25  # so a node may fail in a fifth of its rounds
MAX_BARRED_FRACTION = 0.25  # of the members; some node is always the slowest, and barring it must not cascade
HANDOVER_STEP_COUNT = 4
TOLERATED_OMISSION_FRACTION = 0.1  # of the contributors: twice the share of dishonest workers


@dataclass(frozen=True)
class BackupRequest:
    state_root: bytes
    owner_id: int
    target_id: int


def is_corroborated(reporter_count: int, witness_count: int) -> bool:
    """Return whether more witnesses report a failure than the dishonest workers among them can be."""
    return reporter_count >= 2 and 3 * reporter_count > witness_count


class DutyMonitor:
    """Scores belong to node ids, so they outlast a session. The resulting penalties are in the log."""

    def __init__(self, stage: StageContext) -> None:
        self._stage = stage
        self._scores: dict[tuple[str, int], float] = {}  # by activity and node id
        self._backups: Sequence[BackupRequest] = ()

    def record_round(
        self, activity: str, kind: OffenseKind, node_ids: Iterable[int], failed_ids: Collection[int]
    ) -> None:
        """Score one round of an activity for node_ids, which include failed_ids."""
        for node_id in node_ids:
            score = self._scores.pop((activity, node_id), 0.0) + (1.0 if node_id in failed_ids else -SUCCESS_WEIGHT)
            if score >= MAX_FAILURE_SCORE and self._can_bar_another(kind):
                self._stage.offenses.record_offense(kind, node_id, f"repeated failures of {activity}")
                if kind == "missed_aggregate" and (member := self._stage.members.get(node_id)):
                    member.handover_until_step = self._stage.state.step + HANDOVER_STEP_COUNT
            elif score > 0:
                self._scores[activity, node_id] = min(score, MAX_FAILURE_SCORE)

    def record_omissions(self, contributor_ids: Collection[int], omitted_ids: Mapping[int, set[int]]) -> None:
        """omitted_ids lists, for each aggregator, the contributors that some of its tiles lack.

        A contributor that many aggregators lack is at fault, and so is an aggregator that lacks many of the others.
        An isolated omission counts against both, and costs at most the duty of aggregating.
        """
        offenses = self._stage.offenses
        counts = Counter(node_id for node_ids in omitted_ids.values() for node_id in node_ids)
        absent_ids = {node_id for node_id, count in counts.items() if is_corroborated(count, len(omitted_ids))}
        self.record_round("contributing", "wasted_work", contributor_ids, absent_ids)
        failed_ids: set[int] = set()
        for aggregator_id, node_ids in omitted_ids.items():
            node_ids = node_ids - absent_ids
            if len(node_ids) > max(1, len(contributor_ids) / 2):
                offenses.record_offense("missed_aggregate", aggregator_id, f"it omitted {len(node_ids)} contributions")
            elif len(node_ids) > max(1, TOLERATED_OMISSION_FRACTION * len(contributor_ids)):
                failed_ids.add(aggregator_id)
            elif node_ids := node_ids - offenses.list_barred_ids(node_ids, "aggregate"):
                failed_ids |= {aggregator_id, *node_ids}
        self.record_round("including contributions", "missed_aggregate", {*contributor_ids, *omitted_ids}, failed_ids)

    def record_backups(self, requests: Sequence[BackupRequest]) -> None:
        """Score the previous step's backups, which had one step to arrive, and remember those of this step."""
        members = self._stage.members
        previous = [item for item in self._backups if item.owner_id in members and item.target_id in members]
        self._backups = requests
        sent: Counter[int] = Counter()
        held: Counter[int] = Counter()
        for item in previous:
            balance = 1 if item.state_root in members[item.target_id].state_roots else -1
            if balance > 0 or ("holding backups", item.target_id) not in self._scores:  # its failure may repeat
                sent[item.owner_id] += balance
            held[item.target_id] += balance
        if sum(held.values()) <= 0:  # the stage's uplinks are saturated, and a penalty would only discard states
            return
        for activity, balances in (("sending backups", sent), ("holding backups", held)):
            failed_ids = {node_id for node_id, balance in balances.items() if balance < 0}
            self.record_round(activity, "missed_aggregate", balances, failed_ids)

    def _can_bar_another(self, kind: OffenseKind) -> bool:
        members = self._stage.members
        barred_ids = self._stage.offenses.list_barred_ids(members, OFFENSE_RULES[kind].duties[0])
        return len(barred_ids) < MAX_BARRED_FRACTION * len(members)
