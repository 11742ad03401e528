"""Attributes false paths, and microbatches that were sent to several successors, from the last stage's claims."""

import itertools
from collections import Counter, defaultdict, deque
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.protocol import hop_rules
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.work import Ticket
from swarmpipe.runtime.errors import ProtocolError

VERIFIED_CLAIM_SHARE = 1 / 8  # of the claims that give no cause for it; one costs a signature check for each stage
MAX_DEFERRED_COUNT = 64
DEFERRAL_STEPS = 2  # a supervisor that has prepared a later step knows every node that had worked before
HISTORY_STEPS = 16
MIN_DUPLICATE_COUNT = 3
MIN_DUPLICATE_SHARE = 0.2  # of a node's microbatches; retries after lost acknowledgements cause a few


@dataclass(frozen=True)
class SignedPath:
    ticket: Ticket
    path: bytes  # ends in the claimant
    signatures: bytes


class PathMonitor:
    def __init__(self, stage: StageContext) -> None:
        self._stage = stage
        self._deferred: deque[tuple[int, SignedPath]] = deque(maxlen=MAX_DEFERRED_COUNT)  # with the due step
        # Both by step: the claims through each (sender, successor), and the successors of each (sender, batch id).
        self._edge_counts: deque[Counter[tuple[int, int]]] = deque([Counter()], maxlen=HISTORY_STEPS)
        self._forks: deque[dict[tuple[int, int], set[int]]] = deque([{}], maxlen=HISTORY_STEPS)

    def check_claim(self, claim: SignedPath, earlier: SignedPath | None) -> bool:
        """Return whether the path may be granted. earlier is the first claim of the same lease."""
        stage, node_ids = self._stage, unpack_ids(claim.path)
        nodes = map(stage.state.nodes.get, node_ids)
        is_plausible = all(node and node.stage_index == index for index, node in enumerate(nodes))
        is_sampled = stage.secret.sample("path", claim.ticket.signature) < VERIFIED_CLAIM_SHARE
        is_fork = earlier is not None and earlier.path != claim.path
        is_valid = not (is_sampled or is_fork or not is_plausible) or self._verify_path(claim, is_deferred=False)
        if not (is_valid and is_plausible):
            stage.emit("claim_refused", batch_id=claim.ticket.batch_id, path=claim.path)
            return False
        if earlier is None or is_fork:
            self._edge_counts[-1].update(itertools.pairwise(node_ids))
        if earlier and is_fork and self._verify_path(earlier, is_deferred=False):
            pairs = list(zip(unpack_ids(earlier.path), node_ids, strict=True))
            index = next(index for index, (first_id, second_id) in enumerate(pairs) if first_id != second_id)
            self._forks[-1].setdefault((node_ids[index - 1], claim.ticket.batch_id), set()).update(pairs[index])
        return True

    def handle_step_saved(self) -> None:
        while self._deferred and self._deferred[0][0] <= self._stage.state.step:
            self._verify_path(self._deferred.popleft()[1], is_deferred=True)
        if self._forks[-1]:
            self._attribute_forks()
        self._edge_counts.append(Counter())
        self._forks.append({})

    def _verify_path(self, claim: SignedPath, is_deferred: bool) -> bool:
        """Each node verifies its sender's signature and signs it in turn, so the last false one proves an offense."""
        stage, node_ids = self._stage, unpack_ids(claim.path)
        for index in reversed(range(len(node_ids) - 1)):
            if (node := stage.state.nodes.get(node_ids[index])) is None and not is_deferred:
                self._deferred.append((stage.state.step + DEFERRAL_STEPS, claim))
                return False
            try:
                if node is None:
                    raise ProtocolError(f"the path of batch {claim.ticket.batch_id} has unknown node {node_ids[index]}")
                hop_rules.verify_path_link(claim.ticket, claim.path, claim.signatures, index, node.public_key)
            except ProtocolError as error:
                stage.offenses.record_offense("invalid_message", node_ids[index + 1], str(error))
                return False
        return True

    def _attribute_forks(self) -> None:
        """A successor that refuses a microbatch and still forwards it causes a fork too, so both need a majority."""
        forks_by_sender: defaultdict[int, list[set[int]]] = defaultdict(list)
        fork_counts: Counter[tuple[int, int]] = Counter()  # by (sender, successor)
        for (sender_id, _), successor_ids in itertools.chain.from_iterable(forks.items() for forks in self._forks):
            forks_by_sender[sender_id].append(successor_ids)
            fork_counts.update((sender_id, successor_id) for successor_id in successor_ids)
        node_ids, edge_counts = set(itertools.chain.from_iterable(fork_counts)), Counter[tuple[int, int]]()
        for step_counts in self._edge_counts:
            edge_counts.update({edge: count for edge, count in step_counts.items() if not node_ids.isdisjoint(edge)})
        sent_counts: defaultdict[int, dict[int, int]] = defaultdict(dict)
        received_counts: defaultdict[int, dict[int, int]] = defaultdict(dict)
        for (sender_id, successor_id), count in edge_counts.items():
            sent_counts[sender_id][successor_id] = received_counts[successor_id][sender_id] = count
        offender_ids = {
            node_id for node_id, forks in forks_by_sender.items() if is_forking(forks, sent_counts[node_id])
        }
        for node_id in {successor_id for _, successor_id in fork_counts}:
            counts = received_counts[node_id]
            forked_count = sum(
                key not in offender_ids and fork_counts[key, node_id] >= max(MIN_DUPLICATE_COUNT, 0.9 * count)
                for key, count in counts.items()
            )
            if 2 * forked_count > max(len(counts), 4):
                offender_ids.add(node_id)
        for node_id in sorted(offender_ids):
            self._stage.offenses.record_offense("wasted_work", node_id, "its microbatches were claimed repeatedly")
            for forks in self._forks:
                for key in [key for key, successor_ids in forks.items() if node_id in (key[0], *successor_ids)]:
                    del forks[key]


def is_forking(forks: Sequence[Collection[int]], claim_counts: dict[int, int]) -> bool:
    """Return whether a sender has many duplicates, of which no half of its successors can have caused all.

    Each of forks lists the successors of one microbatch. claim_counts is by successor id.
    """
    fork_counts = Counter(itertools.chain.from_iterable(forks))
    excused_ids = {node_id for node_id, _ in fork_counts.most_common(len(claim_counts) // 2)}
    unexplained_count = sum(max(0, len(set(successor_ids) - excused_ids) - 1) for successor_ids in forks)
    duplicate_count = fork_counts.total() - len(forks)
    is_frequent = duplicate_count >= MIN_DUPLICATE_SHARE * (sum(claim_counts.values()) - duplicate_count)
    return unexplained_count >= MIN_DUPLICATE_COUNT and is_frequent
