"""Has a referee put the result of a round in the store, and compute its weights root."""

import math
from collections.abc import Collection, Sequence

from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.model.layout import get_published_tile_size
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.peer_messages import Publish
from swarmpipe.protocol.referee_messages import Candidate, CandidateStatus, CandidateTile, StoreCandidate
from swarmpipe.protocol.session_messages import RoundPlan
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.runtime.timeouts import RESEND_INTERVAL_S

MAX_SOURCE_COUNT = 32
SILENCE_S = 3 * RESEND_INTERVAL_S


class TileForwarder:
    """Passes each published tile of a round to a referee once, so that its work overlaps with the contributions."""

    def __init__(self, stage: StageEnvironment, plan: RoundPlan) -> None:
        self._stage = stage
        self._plan = plan
        self._forwarded_indices: set[int] = set()

    def forward_tile(self, node_id: int, message: Publish) -> None:
        stage, plan, index = self._stage, self._plan, message.tile_index
        if index >= len(plan.tiles) or plan.tiles[index].aggregator_id != node_id:
            raise ProtocolError(f"node {node_id} does not aggregate tile {index}")
        if len(message.payload) > get_published_tile_size(stage.config, stage.layout.tiles[index]):
            raise ProtocolError(f"published tile {index} has size={len(message.payload)}")
        if index not in self._forwarded_indices:
            self._forwarded_indices.add(index)
            learning_rate = stage.state.next_learning_rate
            stage.send(REFEREE_ID, CandidateTile(stage.stage_index, plan.step, learning_rate, index, message.payload))


class LabCopy:
    def __init__(self, stage: StageEnvironment, candidate: Candidate) -> None:
        self.status = CandidateStatus(candidate, b"", "", is_unserved=False)
        self.unserved_time = math.inf  # since when the replicas have not served the update
        self._stage = stage
        self._send_time = self._answer_time = -math.inf
        self._has_sources = False

    @property
    def is_stored(self) -> bool:
        return bool(self.status.weights_root)

    @property
    def awaits_lab(self) -> bool:
        """Whether the replicas have done what the referee needs of them so far."""
        is_supplied = self._has_sources or not self.status.candidate.update_root
        return is_supplied and not self.is_stored and not self.status.is_unserved

    def get_reason(self) -> str:
        """Return what the referee waits for."""
        return "none answers" if self._stage.now > self._answer_time + SILENCE_S else self.status.reason

    def send_request(self, holder_ids: Sequence[int], replica_ids: Collection[int]) -> None:
        """holder_ids have reported the step as stored. Most other replicas can serve its update by then."""
        stage, candidate = self._stage, self.status.candidate
        is_due = stage.now >= self._send_time + RESEND_INTERVAL_S or bool(holder_ids) > self._has_sources
        if is_due and (not self.is_stored or candidate.weights_root):  # Replicas download given weights from it.
            self._send_time, self._has_sources = stage.now, bool(holder_ids)
            others = sorted(set(replica_ids).difference(holder_ids)) if holder_ids else []
            source_ids = [node_id for ids in (holder_ids, others) for node_id in stage.random.sample(ids, len(ids))]
            stage.send(REFEREE_ID, StoreCandidate(candidate, source_ids[:MAX_SOURCE_COUNT]))

    def handle_status(self, status: CandidateStatus) -> None:
        if status.candidate == self.status.candidate and not self.is_stored:
            self.status, self._answer_time = status, self._stage.now
            self.unserved_time = min(self.unserved_time, self._stage.now) if status.is_unserved else math.inf
