"""Attributes the failures in rounds that a slow link or a peer can also cause. Only repeated ones are offenses."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass

from swarmpipe.coordinator.offenses import OFFENSE_RULES, OffenseKind
from swarmpipe.coordinator.stage_context import StageContext

MAX_FAILURE_SCORE = 3.0  # a failure adds 1
SUCCESS_WEIGHT = 0.25  # so a node may fail in a fifth of its rounds
MAX_BARRED_FRACTION = 0.25  # of the members; some node is always the slowest, and barring it must not cascade
HANDOVER_STEP_COUNT = 4
MAX_FAILED_ROUND_COUNT = 3  # of one step; a barred aggregator then loses even the tiles whose state only it holds
TOLERATED_OMISSION_FRACTION = 0.1  # of the contributors: twice the share of dishonest workers
MIN_TOLERATED_COUNT = 2
OMISSION_HISTORY_STEPS = 32


@dataclass(frozen=True)
class BackupRequest:
    state_root: bytes
    owner_id: int
    target_id: int
    due_step: int


def is_corroborated(reporter_count: int, witness_count: int) -> bool:
    """Return whether more witnesses report a failure than the dishonest workers among them can be."""
    return reporter_count >= 2 and 3 * reporter_count > witness_count


class DutyMonitor:
    """Scores belong to node ids, so they outlast a session. The resulting penalties are in the log."""

    def __init__(self, stage: StageContext) -> None:
        self._stage = stage
        self._scores: dict[tuple[str, int], float] = {}  # by activity and node id
        self._backups: Sequence[BackupRequest] = ()
        # By node id and by the other party of an isolated omission: its latest step.
        self._omission_steps: defaultdict[int, dict[int, int]] = defaultdict(dict)
        # Both by (aggregator id, contributor id).
        self._pair_scores: dict[tuple[int, int], float] = {}
        self._unawaited_until_steps: dict[tuple[int, int], int] = {}
        self._failed_round_counts: Counter[int] = Counter()  # by aggregator, since the last saved step

    def record_failed_round(self, aggregator_ids: Collection[int], replica_count: int) -> None:
        """Count a failed round against the aggregator_ids whose tiles it lacked, unless they are most replicas."""
        if 2 * len(aggregator_ids) <= replica_count:
            self._failed_round_counts.update(aggregator_ids)

    def list_blocking_ids(self) -> set[int]:
        """Return the aggregators that have failed MAX_FAILED_ROUND_COUNT rounds of the next step."""
        return {node_id for node_id, count in self._failed_round_counts.items() if count >= MAX_FAILED_ROUND_COUNT}

    def handle_step_saved(self) -> None:
        self._failed_round_counts.clear()

    def list_unawaited_ids(self) -> dict[int, list[int]]:
        """Return, by aggregator, the contributors that it has repeatedly lacked, whoever of the two is at fault."""
        step, unawaited_ids = self._stage.state.step, defaultdict(list)
        self._unawaited_until_steps = {
            pair: until for pair, until in self._unawaited_until_steps.items() if step < until
        }
        for aggregator_id, node_id in self._unawaited_until_steps:
            unawaited_ids[aggregator_id].append(node_id)
        return unawaited_ids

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
        Either party can cause an isolated omission, so it counts only against one that has too many other parties.
        """
        offenses = self._stage.offenses
        counts = Counter(node_id for node_ids in omitted_ids.values() for node_id in node_ids)
        absent_ids = {node_id for node_id, count in counts.items() if is_corroborated(count, len(omitted_ids))}
        failed_ids: set[int] = set()
        pairs: list[tuple[int, int]] = []
        tolerated_count = TOLERATED_OMISSION_FRACTION * len(contributor_ids)
        for aggregator_id, node_ids in omitted_ids.items():
            node_ids = node_ids - absent_ids
            if len(node_ids) > max(1, len(contributor_ids) / 2):
                offenses.record_offense("missed_aggregate", aggregator_id, f"it omitted {len(node_ids)} contributions")
            elif len(node_ids) > max(MIN_TOLERATED_COUNT, tolerated_count):
                failed_ids.add(aggregator_id)
            else:
                pairs += [(aggregator_id, node_id) for node_id in sorted(node_ids)]
        for aggregator_id, node_id in pairs:
            for subject_id, other_id in ((aggregator_id, node_id), (node_id, aggregator_id)):
                if self._add_party(subject_id, other_id) > tolerated_count:
                    failed_ids.add(subject_id)
        # Losing the duty of aggregating would not stop a contributor that delays another aggregator in each round.
        max_party_count = max(MIN_TOLERATED_COUNT, tolerated_count)
        absent_ids |= {node_id for _, node_id in pairs if len(self._omission_steps[node_id]) > max_party_count}
        self.record_round("contributing", "wasted_work", contributor_ids, absent_ids)
        self._score_pairs(pairs, max(1.0, tolerated_count))
        self.record_round("including contributions", "missed_aggregate", {*contributor_ids, *omitted_ids}, failed_ids)

    def list_pending_roots(self) -> set[bytes]:
        """Return the optimizer states whose required backups may still arrive."""
        return {item.state_root for item in self._backups if self._is_in_transit(item)}

    def record_backups(self, requests: Sequence[BackupRequest]) -> None:
        """Score the earlier backups that have arrived or are due, and remember those of this step."""
        members, step = self._stage.members, self._stage.state.step
        pending = [item for item in self._backups if item.due_step > step and self._is_in_transit(item)]
        ended = set(self._backups).difference(pending)
        previous = [
            item for item in self._backups if item in ended and {item.owner_id, item.target_id} <= members.keys()
        ]
        self._backups = [*pending, *requests]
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

    def _is_in_transit(self, request: BackupRequest) -> bool:
        members = self._stage.members
        target = members.get(request.target_id)
        return request.owner_id in members and target is not None and request.state_root not in target.state_roots

    def _add_party(self, node_id: int, other_id: int) -> int:
        """Return the number of the node's recent other parties if other_id is a new one, and otherwise 0."""
        step = self._stage.state.step
        steps = {
            key: item for key, item in self._omission_steps[node_id].items() if item + OMISSION_HISTORY_STEPS > step
        }
        self._omission_steps[node_id] = steps | {other_id: step}
        return 0 if other_id in steps else len(steps) + 1

    def _score_pairs(self, pairs: Collection[tuple[int, int]], max_pair_count: float) -> None:
        """Stop a repeated omission from delaying rounds. No node is in more than max_pair_count unawaited pairs."""
        scores = {pair: score - SUCCESS_WEIGHT for pair, score in self._pair_scores.items() if score > SUCCESS_WEIGHT}
        scores |= {pair: min(self._pair_scores.get(pair, 0.0) + 1, MAX_FAILURE_SCORE) for pair in pairs}
        self._pair_scores = scores
        for pair in (pair for pair in pairs if scores[pair] >= MAX_FAILURE_SCORE):
            others = self._unawaited_until_steps
            if all(sum(other[side] == pair[side] for other in others) + 1 <= max_pair_count for side in (0, 1)):
                others.setdefault(pair, self._stage.state.step + OMISSION_HISTORY_STEPS)

    def _can_bar_another(self, kind: OffenseKind) -> bool:
        members = self._stage.members
        barred_ids = self._stage.offenses.list_barred_ids(members, OFFENSE_RULES[kind].duties[0])
        return len(barred_ids) < MAX_BARRED_FRACTION * len(members)
