"""Finds false paths, and microbatches that were sent to several successors, in the last stage's claims."""

import itertools
from collections import Counter, deque
from dataclasses import dataclass

from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.protocol import hop_rules
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.work import Ticket
from swarmpipe.runtime.errors import ProtocolError

VERIFIED_CLAIM_SHARE = 1 / 8  # of the claims that give no cause for it; one costs a signature check for each stage
MAX_DEFERRED_COUNT = 64
DEFERRAL_STEPS = 2  # a supervisor that has prepared a later step knows every node that had worked before


@dataclass(frozen=True)
class SignedPath:
    ticket: Ticket
    path: bytes  # ends in the claimant
    signatures: bytes


class PathCheck:
    def __init__(self, stage: StageContext) -> None:
        self._stage = stage
        self._deferred: deque[tuple[int, SignedPath]] = deque(maxlen=MAX_DEFERRED_COUNT)  # with the due step
        # Both cover the current step: the batch id and the path of each claim, and the (batch id, sender id) of forks.
        self._paths: set[tuple[int, tuple[int, ...]]] = set()
        self._forks: Counter[tuple[int, int]] = Counter()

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
        self._paths.add((claim.ticket.batch_id, node_ids))
        if earlier and is_fork and self._verify_path(earlier, is_deferred=False):
            pairs = list(zip(unpack_ids(earlier.path), node_ids, strict=True))
            index = next(index for index, (first_id, second_id) in enumerate(pairs) if first_id != second_id)
            self._forks[claim.ticket.batch_id, node_ids[index - 1]] += 1
        return True

    def handle_step_saved(self) -> None:
        while self._deferred and self._deferred[0][0] <= self._stage.state.step:
            self._verify_path(self._deferred.popleft()[1], is_deferred=True)
        if self._forks:
            self._record_forks()
        self._paths, self._forks = set(), Counter()

    def _record_forks(self) -> None:
        """A fork fails both edges, since a successor that refuses a microbatch and forwards it causes one too."""
        fork_counts = Counter(sender_id for _, sender_id in self._forks.elements())  # One is an ordinary retry.
        outcomes = [
            (edge, (batch_id, edge[0]) in self._forks and fork_counts[edge[0]] > 1)
            for batch_id, node_ids in self._paths
            for edge in itertools.pairwise(node_ids)
        ]
        involved_ids = {node_id for edge, is_fork in outcomes if is_fork for node_id in edge}
        for edge, is_fork in outcomes:
            if not involved_ids.isdisjoint(edge):
                self._stage.offenses.record_edge(*edge, has_failed=is_fork)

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
                stage.offenses.penalize_node(node_ids[index + 1], str(error))
                return False
        return True
