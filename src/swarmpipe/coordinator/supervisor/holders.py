"""Which tiles the replicas can store, and the challenges that prove their copies."""

import itertools
import math
import operator
from collections.abc import Collection, Iterable, Mapping

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.lab_copy import LabCopy
from swarmpipe.protocol.hosts import count_independent, select_independent
from swarmpipe.protocol.referee_messages import Candidate
from swarmpipe.protocol.session_messages import StorageChallenge, StorageProof
from swarmpipe.protocol.weights_tree import count_leaves, is_proof_valid
from swarmpipe.runlog.entries import Holder

CHALLENGED_HOST_COUNT = 5  # two are spares, so that one slow proof does not delay the save
CHALLENGE_TIMEOUT_S = 1.5  # after it, another replica is challenged too
IDLE_WEIGHT = 0.25  # of a copy on a replica that has stopped training, as on a side that lacks another stage


def count_hosts(members: Iterable[Member]) -> int:
    """Return how many of members are independent holders, up to MIN_HOLDER_COUNT."""
    return count_independent((member.host_key for member in members), MIN_HOLDER_COUNT)


def select_stored_tiles(held_masks: Mapping[Member, int], training_ids: Collection[int]) -> int:
    """Return the set of tiles with the most copies, among those that three hosts hold completely, or no tile.

    A mask has one bit for each tile. This drops a tile that its aggregator withheld, and in a partition it keeps the
    tiles of one side. The candidates are each replica's own tiles, and those that the k best supplied replicas share.
    """
    groups: dict[int, list[Member]] = {}
    for member, mask in held_masks.items():
        groups.setdefault(mask, []).append(member)
    masks = sorted(groups, key=int.bit_count, reverse=True)

    def list_holders(candidate: int) -> list[Member]:
        return [member for mask in masks if candidate & mask == candidate for member in groups[mask]]

    def count_copies(candidate: int) -> float:
        weights = (1.0 if member.node_id in training_ids else IDLE_WEIGHT for member in list_holders(candidate))
        return candidate.bit_count() * sum(weights)

    candidates = sorted({*masks, *itertools.accumulate(masks, operator.and_)}, key=count_copies, reverse=True)
    return next((mask for mask in candidates if count_hosts(list_holders(mask)) >= MIN_HOLDER_COUNT), 0)


class HolderTally:
    """Counts the reports on one result. A proof counts unless the referee computes another root than its sender's.

    Challenges start once most of awaited_ids have reported, so that a step is not saved ahead of most replicas.
    """

    def __init__(
        self,
        stage: StageEnvironment,
        offenses: OffenseTracker,
        round_id: bytes,
        revision: int,
        replicas: Mapping[int, Member],
        candidate: Candidate,
    ) -> None:
        self.revision = revision
        self.awaited_ids = set(replicas)
        self.lab_copy = LabCopy(stage, candidate)
        self._stage = stage
        self._offenses = offenses
        self._round_id = round_id
        self._replicas = replicas  # the round removes those that leave
        self._reported_roots: dict[int, bytes] = {}  # b"" for a replica that failed its challenge
        self._challenges: dict[int, tuple[StorageChallenge, float]] = {}  # with the time of sending
        self._proven_ids: set[int] = set()
        # Only a few replicas download given weights before their commit.
        self._challenge_time = stage.now if candidate.weights_root else math.inf
        self._barred_ids = self._offenses.list_barred_ids(replicas, "hold")

    @property
    def weights_root(self) -> bytes:
        """The root that the log or a referee has given, or b""."""
        return self.lab_copy.status.weights_root or self.lab_copy.status.candidate.weights_root

    @property
    def is_proven(self) -> bool:
        return count_hosts(self._list_proven()) >= MIN_HOLDER_COUNT

    @property
    def is_challenging(self) -> bool:
        return self._challenge_time < math.inf

    def list_holders(self) -> list[Holder]:
        return [Holder(member.node_id, member.host_id) for member in self._list_proven()]

    def handle_stored(self, node_id: int, weights_root: bytes) -> None:
        self._reported_roots.setdefault(node_id, weights_root)
        self.awaited_ids.add(node_id)

    def handle_failed_store(self, node_id: int) -> None:
        """The replica's own disk has refused the step, which no other worker can cause."""
        self.awaited_ids.discard(node_id)

    def handle_proof(self, node_id: int, proof: StorageProof) -> None:
        if node_id not in self._challenges or node_id in self._proven_ids or not self._reported_roots[node_id]:
            return
        if is_proof_valid(self._challenges[node_id][0], proof, self._reported_roots[node_id]):
            self._proven_ids.add(node_id)
        else:
            self._reported_roots[node_id] = b""
            self._offenses.penalize_node(node_id, "its storage proof is invalid")
            self._stage.emit("storage_proof_failed", member_id=node_id)

    def request_lab_copy(self) -> None:
        self.lab_copy.send_request([member.node_id for member in self._list_reporters()], self._replicas.keys())

    def send_challenges(self) -> None:
        """Keep CHALLENGED_HOST_COUNT challenges open or proven. Barred replicas come last."""
        stage, awaited_ids = self._stage, self.awaited_ids & self._replicas.keys()
        has_majority = 2 * len(awaited_ids & self._reported_roots.keys()) > len(awaited_ids)
        if not (self.is_challenging or (has_majority and count_hosts(self._list_reporters()) >= MIN_HOLDER_COUNT)):
            return  # A replica keeps each update that it has proven until the step is saved.
        self._challenge_time, unusable_ids = min(self._challenge_time, stage.now), self._list_overdue_ids()
        if self._barred_ids and stage.now < self._challenge_time + CHALLENGE_TIMEOUT_S:
            allowed = (member for node_id, member in self._replicas.items() if node_id not in self._barred_ids)
            unusable_ids |= self._barred_ids if count_hosts(allowed) >= MIN_HOLDER_COUNT else set()
        candidates = [item for item in self._list_reporters() if item.node_id not in unusable_ids]
        stage.random.shuffle(candidates)  # the fastest reports may be those of replicas that store nothing
        candidates.sort(key=lambda member: member.node_id not in self._challenges)
        for member in select_independent(candidates, lambda member: member.host_key, CHALLENGED_HOST_COUNT):
            if member.node_id not in self._challenges:
                tile = stage.random.choice(stage.layout.tiles)
                leaf_index = stage.random.randrange(count_leaves(tile.size))
                challenge = StorageChallenge(self._round_id, tile.index, leaf_index, self.revision)
                self._challenges[member.node_id] = challenge, stage.now
                stage.send(member.node_id, challenge)

    def attribute_timeout(self) -> None:
        """Penalize the replicas that stayed silent or reported a false root, unless most were too slow."""
        failed_ids = self._replicas.keys() - {member.node_id for member in self._list_reporters()}
        failed_ids -= {node_id for node_id, root in self._reported_roots.items() if not root}  # already penalized
        failed_ids |= self._list_overdue_ids()
        if 2 * len(failed_ids) <= len(self._replicas):
            for node_id in sorted(failed_ids):
                self._offenses.suspend_node("storing", node_id, "the round timed out without its copy")

    def attribute_failures(self) -> None:
        """Call this once the step is saved with weights_root."""
        for node_id, root in self._reported_roots.items():
            if root not in (b"", self.weights_root):
                self._offenses.penalize_node(node_id, f"it reported weights_root={root.hex()}")
        failed_ids = self._list_overdue_ids() | (self._challenges.keys() - self._replicas.keys())
        for node_id in self._challenges:
            self._offenses.record_outcome("storing", node_id, node_id in failed_ids)

    def _list_proven(self) -> list[Member]:
        """A proof lapses when its sender leaves the round, since it may never return. Flagged nodes are removed too."""
        return self._list_reporters(sorted(self._proven_ids))

    def _list_reporters(self, node_ids: Iterable[int] | None = None) -> list[Member]:
        """Return the replicas that have reported weights_root, or any root while that is unknown."""
        roots, expected_root, replicas = self._reported_roots, self.weights_root, self._replicas
        node_ids = [key for key in (roots if node_ids is None else node_ids) if roots[key] and key in replicas]
        return [replicas[key] for key in node_ids if expected_root in (roots[key], b"")]

    def _list_overdue_ids(self) -> set[int]:
        return {
            node_id
            for node_id, (_, send_time) in self._challenges.items()
            if node_id not in self._proven_ids and self._stage.now >= send_time + CHALLENGE_TIMEOUT_S
        }
