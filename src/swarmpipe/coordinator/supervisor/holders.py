"""Which tiles the replicas can store, their agreement on the weights root, and the challenges that prove copies."""

import itertools
import math
import operator
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.stage_context import Member, StageContext
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.hosts import count_independent, select_independent
from swarmpipe.protocol.session_messages import StorageChallenge, StorageProof
from swarmpipe.protocol.weights_tree import count_leaves, is_proof_valid
from swarmpipe.runlog.entries import Holder
from swarmpipe.runlog.messages import StageStatus

CHALLENGED_HOST_COUNT = 5  # two are spares, so that one slow proof does not delay the save
CHALLENGE_TIMEOUT_S = 1.5  # after it, another replica is challenged too
IDLE_WEIGHT = 0.25  # of a copy on a replica that has stopped training, as on a side that lacks another stage
# Of a stage's ready replicas. Fewer may be colluders that feign a partition, and would then choose the weights root.
MIN_SIDE_FRACTION = 0.25


def count_hosts(members: Iterable[Member]) -> int:
    """Return how many of members are independent holders, up to MIN_HOLDER_COUNT."""
    return count_independent((member.host_key for member in members), MIN_HOLDER_COUNT)


def list_fallback_sources(statuses: Mapping[int, StageStatus], stage_index: int, step: int) -> list[Contact]:
    """Return the suspended replicas and those that were moved away, unless another replica of the stage has step."""
    roster = statuses[stage_index].replicas if stage_index in statuses else []
    if any(replica.step >= step and replica.condition != "suspended" for replica in roster):
        return []
    suspended = [replica for replica in roster if replica.step >= step and replica.condition == "suspended"]
    moved = [
        item for status in statuses.values() for item in status.replicas if stage_index in item.former_stage_indices
    ]
    return [replica.contact for replica in (*suspended, *moved)]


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
    """Counts the reports on one result.

    Unless weights_root is known in advance, a majority of voter_ids chooses it. That majority must also be
    MIN_SIDE_FRACTION of the stage's ready replicas, since colluders can make the others leave the round or the vote.
    Isolated replicas are not ready: their own reports show a partition, which colluders cannot feign.
    """

    def __init__(
        self, stage: StageContext, round_id: bytes, revision: int, replicas: Mapping[int, Member], weights_root: bytes
    ) -> None:
        self.revision = revision
        self.weights_root = weights_root
        self.voter_ids = set(replicas)
        self._ready_ids = {key for key, item in stage.members.items() if stage.is_synced(item) and item.is_reachable}
        self._is_root_known = bool(weights_root)
        self._stage = stage
        self._round_id = round_id
        self._replicas = replicas  # the round removes those that leave
        self._reported_roots: dict[int, bytes] = {}  # b"" for a replica that failed its challenge
        self._challenges: dict[int, tuple[StorageChallenge, float]] = {}  # with the time of sending
        self._proven_ids: set[int] = set()
        self._agreement_time = math.inf
        self._barred_ids = stage.offenses.list_barred_ids(replicas, "hold")

    @property
    def is_proven(self) -> bool:
        return count_hosts(self._list_proven()) >= MIN_HOLDER_COUNT

    @property
    def min_vote_count(self) -> int:
        return max(MIN_HOLDER_COUNT, math.ceil(MIN_SIDE_FRACTION * len(self._ready_ids & self._stage.members.keys())))

    def has_minority_root(self) -> bool:
        """Return whether fewer than half of the stage's replicas, even lagging ones, have chosen weights_root."""
        stage = self._stage
        replica_count = sum(member.step >= 0 or member.is_isolated for member in stage.members.values())
        return not self._is_root_known and 2 * len(self._list_reporters(self.weights_root)) < replica_count

    def list_holders(self) -> list[Holder]:
        return [Holder(member.node_id, member.host_id) for member in self._list_proven()]

    def handle_stored(self, node_id: int, weights_root: bytes) -> None:
        self._reported_roots.setdefault(node_id, weights_root)
        self.voter_ids.add(node_id)

    def handle_failed_store(self, node_id: int) -> None:
        """The replica's own disk has refused the step, which no other worker can cause."""
        self.voter_ids.discard(node_id)
        self._ready_ids.discard(node_id)

    def handle_proof(self, node_id: int, proof: StorageProof) -> None:
        if node_id not in self._challenges or node_id in self._proven_ids or not self._reported_roots[node_id]:
            return
        if is_proof_valid(self._challenges[node_id][0], proof, self.weights_root):
            self._proven_ids.add(node_id)
        else:
            self._reported_roots[node_id] = b""
            self._stage.offenses.penalize_node(node_id, "its storage proof is invalid")
            self._stage.emit("storage_proof_failed", member_id=node_id)

    def send_challenges(self) -> None:
        """Once the root is agreed, keep CHALLENGED_HOST_COUNT challenges open or proven. Barred replicas come last."""
        self.weights_root = self.weights_root or self._find_agreed_root()
        if not self.weights_root:
            return
        stage, unusable_ids = self._stage, self._list_overdue_ids()
        self._agreement_time = min(self._agreement_time, stage.now)
        if self._barred_ids and stage.now < self._agreement_time + CHALLENGE_TIMEOUT_S:
            allowed = (member for node_id, member in self._replicas.items() if node_id not in self._barred_ids)
            unusable_ids |= self._barred_ids if count_hosts(allowed) >= MIN_HOLDER_COUNT else set()
        candidates = [item for item in self._list_reporters(self.weights_root) if item.node_id not in unusable_ids]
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
        """Penalize the replicas that stayed silent or contradicted the others, unless most were too slow."""
        root = self.weights_root or self._get_leading_root()
        failed_ids = {node_id for node_id in self._replicas if self._reported_roots.get(node_id) not in (root, b"")}
        failed_ids |= self._list_overdue_ids()
        if 2 * len(failed_ids) <= len(self._replicas):
            for node_id in sorted(failed_ids):
                self._stage.offenses.suspend_node("storing", node_id, "the round timed out without its copy")

    def attribute_failures(self) -> None:
        """Call this once the step is saved with weights_root."""
        for node_id, root in self._reported_roots.items():
            if root not in (b"", self.weights_root):
                self._stage.offenses.penalize_node(node_id, f"it reported weights_root={root.hex()}")
        failed_ids = self._list_overdue_ids() | (self._challenges.keys() - self._replicas.keys())
        for node_id in self._challenges:
            self._stage.offenses.record_outcome("storing", node_id, node_id in failed_ids)

    def _list_proven(self) -> list[Member]:
        """A proof lapses when its sender leaves the round, since it may never return. Flagged nodes are removed too."""
        return [self._replicas[node_id] for node_id in sorted(self._proven_ids & self._replicas.keys())]

    def _list_reporters(self, weights_root: bytes) -> list[Member]:
        node_ids = (node_id for node_id, root in self._reported_roots.items() if root and root == weights_root)
        return [self._replicas[node_id] for node_id in node_ids if node_id in self._replicas]

    def _list_overdue_ids(self) -> set[int]:
        return {
            node_id
            for node_id, (_, send_time) in self._challenges.items()
            if node_id not in self._proven_ids and self._stage.now >= send_time + CHALLENGE_TIMEOUT_S
        }

    def _get_leading_root(self) -> bytes:
        counts = Counter(filter(None, self._reported_roots.values()))
        return max(counts, key=counts.__getitem__, default=b"")

    def _find_agreed_root(self) -> bytes:
        root = self._get_leading_root()
        vote_count, voter_count = len(self._list_reporters(root)), len(self.voter_ids & self._replicas.keys())
        return root if 2 * vote_count > voter_count and vote_count >= self.min_vote_count else b""
