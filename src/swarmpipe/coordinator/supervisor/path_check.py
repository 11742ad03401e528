"""Finds false paths, absent senders, and microbatches sent to several successors, in the last stage's claims."""

import itertools
from collections import Counter, deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.stage_wiring import list_unwired_ids
from swarmpipe.protocol import hop_rules
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.session_messages import MAX_REPORTED_FAILURES
from swarmpipe.protocol.work import Ticket
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runtime.errors import ProtocolError

MAX_DEFERRED_COUNT = 64
DEFERRAL_STEPS = 2  # a supervisor that has prepared a later step knows every node that had worked before


@dataclass(frozen=True)
class SignedPath:
    ticket: Ticket
    path: bytes  # ends in the claimant
    signatures: bytes


class PathCheck:
    def __init__(self, stage: StageEnvironment, offenses: OffenseTracker) -> None:
        # the node id and the batch id of the claims that a duplicate on another path has won
        self.lost_claims: deque[tuple[int, int]] = deque(maxlen=MAX_REPORTED_FAILURES)
        self._stage = stage
        self._offenses = offenses
        self._deferred: deque[tuple[int, SignedPath]] = deque(maxlen=MAX_DEFERRED_COUNT)  # with the due step
        self._paths: set[tuple[int, tuple[int, ...]]] = set()  # the batch id and the path of this step's claims
        # A path through each receiver id, by lease step, batch id and sender id. The claims of a fork may span steps.
        self._fork_paths: dict[tuple[int, int, int], dict[int, tuple[int, ...]]] = {}
        self._forks: dict[tuple[int, int], set[int]] = {}  # the receiver ids of those that grew in this step

    def check_claim(self, claim: SignedPath, earlier: SignedPath | None) -> bool:
        """Return whether the path may be granted. earlier is the first claim of the same lease."""
        stage, node_ids = self._stage, unpack_ids(claim.path)
        nodes = map(stage.state.nodes.get, node_ids)
        is_plausible = all(node and node.stage_index == index for index, node in enumerate(nodes))
        if not (self._verify_path(claim, is_deferred=False) and is_plausible):
            stage.emit("claim_refused", batch_id=claim.ticket.batch_id, path=claim.path)
            return False
        self._paths.add((claim.ticket.batch_id, node_ids))
        if earlier and earlier.path != claim.path:
            self._add_fork(claim.ticket, unpack_ids(earlier.path), node_ids)
            self.lost_claims.append((node_ids[-1], claim.ticket.batch_id))
        return True

    def handle_step_saved(self) -> None:
        while self._deferred and self._deferred[0][0] <= self._stage.state.step:
            self._verify_path(self._deferred.popleft()[1], is_deferred=True)
        if self._forks:
            self._record_forks()
        self._paths, self._forks = set(), {}
        oldest_step = self._stage.state.step - self._stage.config.pipeline.max_staleness
        self._fork_paths = {key: paths for key, paths in self._fork_paths.items() if key[0] >= oldest_step}

    def _add_fork(self, ticket: Ticket, first_path: tuple[int, ...], path: tuple[int, ...]) -> None:
        """Only a new receiver counts. A third one fails all edges of the fork, including those of earlier steps."""
        index = next(index for index, node_id in enumerate(path) if node_id != first_path[index])
        key = ticket.batch_id, path[index - 1]
        paths = self._fork_paths.setdefault((ticket.lease_step, *key), {first_path[index]: first_path})
        if path[index] not in paths:
            paths[path[index]] = path
            self._forks[key] = set(paths)
            if len(paths) > 2:
                self._paths.update((ticket.batch_id, item) for item in paths.values())

    def _record_forks(self) -> None:
        """A successor that refuses microbatches and still forwards them causes forks too.

        A fork to two receivers therefore fails only the edge to the one with the higher rate of forks.
        """
        stage, fork_counts = self._stage, Counter(itertools.chain(*self._forks.values()))
        path_counts = Counter(node_id for _, path in self._paths for node_id in path)
        ranks = {key: (count / max(1, path_counts[key]), stage.random.random()) for key, count in fork_counts.items()}
        sender_counts = Counter(key for (_, key), node_ids in self._forks.items() for _ in range(len(node_ids) - 1))
        failures = {
            (batch_id, (sender_id, receiver_id))
            for (batch_id, sender_id), node_ids in self._forks.items()
            for receiver_id in sorted(node_ids, key=ranks.__getitem__)[len(node_ids) == 2 :]
            if sender_counts[sender_id] > 1  # One is an ordinary retry.
        }
        involved_ids = {node_id for _, edge in failures for node_id in edge}
        for batch_id, path in self._paths:
            for edge in itertools.pairwise(path):
                if not involved_ids.isdisjoint(edge):
                    self._offenses.record_edge(*edge, has_failed=(batch_id, edge) in failures)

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
                keys = node.public_key, stage.secret.derive_tag_key(node.node_id)
                hop_rules.verify_path_link(claim.ticket, claim.path, claim.signatures, index, *keys)
            except ProtocolError as error:
                self._offenses.penalize_node(node_ids[index + 1], str(error))
                return False
        return True


class RecentSenders:
    """The nodes that may be on a path. A permit outlasts its holder's session, and an absent node has no check."""

    def __init__(self, stage: StageEnvironment, offenses: OffenseTracker, statuses: Mapping[int, StageStatus]) -> None:
        self._stage = stage
        self._offenses = offenses
        self._statuses = statuses
        self._read_statuses: dict[int, StageStatus] = {}
        self._rosters: dict[int, tuple[int, set[int]]] = {}  # by stage: the step and the working ids of that status
        self._steps: dict[int, dict[int, int]] = {}  # By stage and node id, this is the latest step with its wiring.

    def contains_path(self, node_ids: Iterable[int]) -> bool:
        """A node that has left or lost its wiring counts for max_staleness more steps, for its hops in flight."""
        self._add_new_statuses()
        return all(node_id in self._steps[index] for index, node_id in enumerate(node_ids) if index in self._steps)

    def _add_new_statuses(self) -> None:
        step = self._stage.state.step
        oldest_step = step - self._stage.config.pipeline.max_staleness
        for index, status in self._statuses.items():
            if status is not self._read_statuses.get(index):
                self._read_statuses[index] = status
                working_ids = {item.contact.node_id for item in status.replicas if item.condition == "working"}
                if (step, working_ids) == self._rosters.get(index):
                    continue
                self._rosters[index] = step, set(working_ids)
                steps = {node_id: item for node_id, item in self._steps.get(index, {}).items() if item >= oldest_step}
                working_ids -= list_unwired_ids(self._stage.state, self._offenses, working_ids)
                self._steps[index] = steps | dict.fromkeys(working_ids, step)
