"""Attributes withheld gradients: batches that a replica was paid for, and that the previous stage never saved.

Routers avoid such a replica after a few losses, before they have enough to report it. The log has all of them.
"""

import itertools
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Sequence

from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.work import Grant
from swarmpipe.runlog.entries import StageRecord

HISTORY_STEPS = 16
MIN_LOST_COUNT = 5
MIN_LOST_SHARE = 0.15  # of a node's batches
TYPICAL_SHARE_FACTOR = 3.0  # of the other nodes' lost share, which flags, failures and staleness raise
MIN_TARGETED_SHARE = 0.5  # of a node's batches that crossed one node of an earlier stage

Edge = tuple[int, int]  # a node id, and that of its predecessor
Outcome = tuple[Edge, tuple[int, ...], bool]  # of one batch: its edge, the path before that edge, and is_lost


class GradientMonitor:
    def __init__(self, stage: StageContext) -> None:
        self._stage = stage
        self._first_step = stage.state.step  # an older batch may be in a record that this monitor has not seen
        # Both by batch id, until no stage can save it: its node and its grant; the step of the previous stage's save.
        self._submitted: dict[int, tuple[int, Grant]] = {}
        self._returned_steps: dict[int, int] = {}
        self._saved_ids: set[int] = set()  # here, and early enough to leave the previous stage another step
        self._outcomes: deque[list[Outcome]] = deque(maxlen=HISTORY_STEPS)  # by step

    def record_submission(self, node_id: int, grants: Iterable[Grant]) -> None:
        if self._stage.stage_index:
            for grant in (grant for grant in grants if grant.version >= self._first_step):
                self._submitted[grant.batch_id] = node_id, grant

    def handle_step_saved(self, records: Sequence[StageRecord]) -> None:
        stage = self._stage
        if not stage.stage_index:
            return
        step, oldest_version = stage.state.step, stage.state.step - stage.config.pipeline.max_staleness
        self._returned_steps |= dict.fromkeys(_list_batch_ids(records[stage.stage_index - 1]), step)
        saved_ids, outcomes = set(_list_batch_ids(records[stage.stage_index])), list[Outcome]()
        for batch_id, (node_id, grant) in list(self._submitted.items()):
            if grant.version < oldest_version:
                del self._submitted[batch_id]
                if batch_id in self._saved_ids:
                    path, is_lost = unpack_ids(grant.path)[: stage.stage_index], batch_id not in self._returned_steps
                    outcomes.append(((node_id, path[-1]), path[:-1], is_lost))
            elif batch_id in saved_ids:
                self._saved_ids.add(batch_id)
        self._saved_ids &= self._submitted.keys()
        self._returned_steps = {key: item for key, item in self._returned_steps.items() if item > oldest_version}
        self._outcomes.append(outcomes)
        for node_id in sorted(find_offender_ids(list(itertools.chain.from_iterable(self._outcomes)))):
            stage.offenses.record_offense("wasted_work", node_id, "its predecessors did not save its gradients")
            for outcomes in self._outcomes:
                outcomes[:] = [outcome for outcome in outcomes if outcome[0][0] != node_id]


def find_offender_ids(outcomes: Sequence[Outcome]) -> set[int]:
    """Test all batches, and those that crossed each earlier node, since a cheater may withhold only one victim's."""
    node_ids = set(find_withholding_ids(Counter((edge, is_lost) for edge, _, is_lost in outcomes), MIN_LOST_SHARE))
    lost_counts = Counter((edge[0], earlier_id) for edge, path, is_lost in outcomes if is_lost for earlier_id in path)
    victim_ids = {earlier_id for (_, earlier_id), count in lost_counts.items() if count >= MIN_LOST_COUNT}
    counts_by_victim: defaultdict[int, Counter[tuple[Edge, bool]]] = defaultdict(Counter)
    for edge, path, is_lost in outcomes if victim_ids else ():
        for victim_id in victim_ids.intersection(path):
            counts_by_victim[victim_id][edge, is_lost] += 1
    return node_ids.union(*(find_withholding_ids(counts, MIN_TARGETED_SHARE) for counts in counts_by_victim.values()))


def find_withholding_ids(outcomes: Counter[tuple[Edge, bool]], min_share: float) -> list[int]:
    """A predecessor can cause a loss too, so each node's losses count without the worse half of its predecessors."""
    lost_count = sum(count for (_, is_lost), count in outcomes.items() if is_lost)
    edge_counts: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)  # by node id: lost and all batches
    for edge in {edge for edge, _ in outcomes}:
        edge_counts[edge[0]].append((outcomes[edge, True], outcomes[edge, True] + outcomes[edge, False]))
    node_ids, total_count = [], outcomes.total()
    for node_id, counts in sorted(edge_counts.items()):
        other_count = total_count - sum(count for _, count in counts)
        typical_share = (lost_count - sum(lost for lost, _ in counts)) / max(1, other_count)
        kept = sorted(counts, reverse=True)[max(1, len(counts) // 2) :]
        min_count = (min_share + TYPICAL_SHARE_FACTOR * typical_share) * sum(count for _, count in kept)
        if other_count and sum(lost for lost, _ in kept) >= max(MIN_LOST_COUNT, min_count):
            node_ids.append(node_id)
    return node_ids


def _list_batch_ids(record: StageRecord) -> list[int]:
    return [batch_id for work in record.work for update in work.updates for batch_id in update.batch_ids]
