"""Agreement on a step's weights root, and storage challenges to the replicas that claim to hold it."""

from collections import Counter
from collections.abc import Mapping

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.stage_context import Member, StageContext
from swarmpipe.protocol.session_messages import StorageChallenge, StorageProof
from swarmpipe.protocol.weights_tree import count_leaves, is_proof_valid
from swarmpipe.runlog.entries import Holder

CHALLENGED_HOST_COUNT = 5  # spares, so that one slow proof does not delay the save
CHALLENGE_TIMEOUT_S = 1.5  # after it, another replica is challenged too
SUSPENSION_STEPS = 100


class HolderTally:
    """The root needs a majority of the round's replicas or, after plurality_time, a majority of those that reported."""

    def __init__(
        self, stage: StageContext, round_id: bytes, replicas: Mapping[int, Member], plurality_time: float
    ) -> None:
        self.weights_root = b""
        self._stage = stage
        self._round_id = round_id
        self._replicas = replicas
        self._plurality_time = plurality_time
        self._reported_roots: dict[int, bytes] = {}
        self._challenges: dict[int, tuple[StorageChallenge, float]] = {}
        self._proven: dict[int, Member] = {}

    @property
    def is_proven(self) -> bool:
        return len({holder.host_id for holder in self.list_holders()}) >= MIN_HOLDER_COUNT

    def list_holders(self) -> list[Holder]:
        """A proof lapses when its sender leaves the round, since it may never return. Flagged nodes are removed too."""
        return [Holder(n, member.host_id) for n, member in self._proven.items() if n in self._replicas]

    def handle_stored(self, node_id: int, weights_root: bytes) -> None:
        self._reported_roots.setdefault(node_id, weights_root)

    def handle_proof(self, node_id: int, proof: StorageProof) -> None:
        if node_id not in self._challenges or node_id in self._proven:
            return
        stage, member = self._stage, self._replicas[node_id]
        if is_proof_valid(self._challenges[node_id][0], proof, self.weights_root):
            self._proven[node_id] = member
        else:
            del self._challenges[node_id]
            self._reported_roots[node_id] = b""
            member.suspended_until = stage.now + SUSPENSION_STEPS * stage.state.step_interval_s
            stage.emit("storage_proof_failed", member_id=node_id)

    def advance(self) -> None:
        if self.is_proven:
            return
        if not self.weights_root and self._reported_roots:
            root, count = Counter(self._reported_roots.values()).most_common(1)[0]
            is_late = self._stage.now >= self._plurality_time
            if count >= MIN_HOLDER_COUNT and 2 * count > len(self._reported_roots if is_late else self._replicas):
                self.weights_root = root
        if self.weights_root:
            self._challenge_holders()

    def _challenge_holders(self) -> None:
        stage = self._stage
        covered = [self._proven[holder.node_id] for holder in self.list_holders()] + [
            self._replicas[node_id]
            for node_id, (_, send_time) in self._challenges.items()
            if node_id in self._replicas and stage.now < send_time + CHALLENGE_TIMEOUT_S
        ]
        host_ids, accounts = {member.host_id for member in covered}, {member.account for member in covered}
        candidates = [
            self._replicas[node_id]
            for node_id, root in self._reported_roots.items()
            if root == self.weights_root and node_id in self._replicas and node_id not in self._challenges
        ]
        while len(host_ids) < CHALLENGED_HOST_COUNT:
            candidates = [member for member in candidates if member.host_id not in host_ids]
            if not candidates:
                return
            member = min(candidates, key=lambda member: member.account in accounts)
            host_ids.add(member.host_id)
            accounts.add(member.account)
            tile = stage.random.choice(stage.layout.tiles)
            challenge = StorageChallenge(self._round_id, tile.index, stage.random.randrange(count_leaves(tile.size)))
            self._challenges[member.node_id] = challenge, stage.now
            stage.send(member.node_id, challenge)
