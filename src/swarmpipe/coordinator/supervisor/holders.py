"""Agreement on a step's weights root, and storage challenges to the replicas that claim to hold it."""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.stage_context import Member, StageContext
from swarmpipe.coordinator.supervisor.duty_monitor import DutyMonitor, is_corroborated
from swarmpipe.protocol.hosts import count_independent, select_independent
from swarmpipe.protocol.session_messages import StorageChallenge, StorageProof
from swarmpipe.protocol.weights_tree import count_leaves, is_proof_valid
from swarmpipe.runlog.entries import Holder

CHALLENGED_HOST_COUNT = 5  # spares, so that one slow proof does not delay the save
CHALLENGE_TIMEOUT_S = 1.5  # after it, another replica is challenged too
FIRST_RECEIVER_FRACTION = 0.6  # of the replicas: a majority, and spares for dishonest ones


def count_hosts(members: Iterable[Member]) -> int:
    """Return how many of members are independent holders, up to MIN_HOLDER_COUNT."""
    return count_independent((member.host_key for member in members), MIN_HOLDER_COUNT)


def select_deferred_ids(stage: StageContext, replicas: Collection[Member]) -> list[int]:
    """Return the replicas that a save can do without. The others can agree on a root, hold it and compute fastest."""
    barred_ids = stage.offenses.list_barred_ids((member.node_id for member in replicas), "hold")
    ordered = sorted(
        replicas,
        key=lambda member: (member.node_id in barred_ids, not member.is_accepting, member.service_s or math.inf),
    )
    quorum = select_independent(ordered, lambda member: member.host_key, MIN_HOLDER_COUNT)
    others = [member.node_id for member in ordered if member not in quorum]
    return others[max(0, math.ceil(FIRST_RECEIVER_FRACTION * len(replicas)) - len(quorum)) :]


class HolderTally:
    """The root needs a majority of the round's replicas.

    After plurality_time, a majority of those that reported suffices if it is over a third of the replicas. That
    condition is dropped once rounds have timed out (is_retry), so that a stage of mostly full disks can still save.
    """

    def __init__(
        self,
        stage: StageContext,
        round_id: bytes,
        revision: int,
        replicas: Mapping[int, Member],
        plurality_time: float,
        is_retry: bool,
    ) -> None:
        self.weights_root = b""
        self.is_proven = False
        self._stage = stage
        self._round_id = round_id
        self._revision = revision
        self._replicas = replicas
        self._plurality_time = plurality_time
        self._is_retry = is_retry
        self._reported_roots: dict[int, bytes] = {}  # b"" for a replica that lacks tiles or failed its challenge
        self._challenges: dict[int, tuple[StorageChallenge, float]] = {}
        self._proven: dict[int, Member] = {}
        self._barred_ids = stage.offenses.list_barred_ids(replicas, "hold")

    def list_holders(self) -> list[Holder]:
        return [Holder(member.node_id, member.host_id) for member in self._list_proven()]

    def handle_stored(self, node_id: int, weights_root: bytes) -> None:
        if node_id not in self._challenges and not self._reported_roots.get(node_id):
            self._reported_roots[node_id] = weights_root

    def handle_proof(self, node_id: int, proof: StorageProof) -> None:
        if node_id not in self._challenges or node_id in self._proven or not self._reported_roots[node_id]:
            return
        if is_proof_valid(self._challenges[node_id][0], proof, self.weights_root):
            self._proven[node_id] = self._replicas[node_id]
        else:
            self._reported_roots[node_id] = b""
            self._stage.offenses.record_offense("false_storage", node_id, "its storage proof is invalid")
            self._stage.emit("storage_proof_failed", member_id=node_id)

    def advance(self) -> None:
        self.is_proven = count_hosts(self._list_proven()) >= MIN_HOLDER_COUNT
        if not self.is_proven:
            self.weights_root = self.weights_root or self._find_agreed_root()
            if self.weights_root:
                self._challenge_holders()

    def attribute_timeout(self) -> None:
        """Penalize the replicas that stayed silent or contradicted the others, unless most were too slow."""
        root = self.weights_root or self._get_leading_root()[0]
        failed_ids = {node_id for node_id in self._replicas if self._reported_roots.get(node_id) not in (root, b"")}
        failed_ids |= self._list_overdue_ids()
        if 2 * len(failed_ids) <= len(self._replicas):
            for node_id in sorted(failed_ids):
                self._stage.offenses.record_offense("missed_storage", node_id, "the round timed out without its copy")

    def attribute_failures(self, monitor: DutyMonitor) -> None:
        """The step is saved with weights_root."""
        for node_id, root in self._reported_roots.items():
            if root not in (b"", self.weights_root):
                self._stage.offenses.record_offense("false_root", node_id, f"it reported weights_root={root.hex()}")
        failed_ids = {node_id for node_id, root in self._reported_roots.items() if not root}
        failed_ids |= self._list_overdue_ids() | (self._challenges.keys() - self._replicas.keys())
        monitor.record_round("storing", "missed_storage", self._reported_roots, failed_ids)

    def _list_proven(self) -> list[Member]:
        """A proof lapses when its sender leaves the round, since it may never return. Flagged nodes are removed too."""
        return [member for node_id, member in self._proven.items() if node_id in self._replicas]

    def _list_overdue_ids(self) -> set[int]:
        return {
            node_id
            for node_id, (_, send_time) in self._challenges.items()
            if node_id not in self._proven and self._stage.now >= send_time + CHALLENGE_TIMEOUT_S
        }

    def _get_leading_root(self) -> tuple[bytes, int]:
        return (Counter(filter(None, self._reported_roots.values())).most_common(1) or [(b"", 0)])[0]

    def _find_agreed_root(self) -> bytes:
        root, count = self._get_leading_root()
        has_plurality = (
            self._stage.now >= self._plurality_time
            and 2 * count > len(self._reported_roots)
            and (self._is_retry or is_corroborated(count, len(self._replicas)))
        )
        return root if count >= MIN_HOLDER_COUNT and (has_plurality or 2 * count > len(self._replicas)) else b""

    def _challenge_holders(self) -> None:
        stage, unusable_ids = self._stage, self._list_overdue_ids()
        allowed = (member for node_id, member in self._replicas.items() if node_id not in self._barred_ids)
        if self._barred_ids and stage.now < self._plurality_time and count_hosts(allowed) >= MIN_HOLDER_COUNT:
            unusable_ids |= self._barred_ids
        candidates = [
            self._replicas[node_id]
            for node_id, root in self._reported_roots.items()
            if root == self.weights_root and node_id in self._replicas and node_id not in unusable_ids
        ]
        stage.random.shuffle(candidates)  # the fastest reports may be those of replicas that store nothing
        candidates.sort(key=lambda member: member.node_id not in self._challenges)
        for member in select_independent(candidates, lambda member: member.host_key, CHALLENGED_HOST_COUNT):
            if member.node_id not in self._challenges:
                tile = stage.random.choice(stage.layout.tiles)
                leaf_index = stage.random.randrange(count_leaves(tile.size))
                challenge = StorageChallenge(self._round_id, tile.index, leaf_index, self._revision)
                self._challenges[member.node_id] = challenge, stage.now
                stage.send(member.node_id, challenge)
