"""The round of a rollback or of initial_weights: replicas store given weights, and prove it as for any step."""

import msgspec

from swarmpipe.coordinator.supervisor.holders import HolderTally
from swarmpipe.coordinator.supervisor.round import Round, Storing
from swarmpipe.coordinator.supervisor.round_plan import SLOW_LINK_RATE
from swarmpipe.protocol.hosts import select_independent
from swarmpipe.protocol.referee_messages import Candidate
from swarmpipe.protocol.session_messages import RestoreWeights
from swarmpipe.runlog.entries import AuditOutcomes, StageRecord, TileRecord

# Replicas that lack the step and may download it before the commit. The others then download it from these, which
# bounds the lab's upload.
SEED_COUNT = 8


class RollbackRound(Round):
    """It admits no update, and its record names no optimizer state. A replica needs no earlier step to take part."""

    def resend_documents(self, node_id: int) -> None:
        if node_id in self.replicas:
            request = RestoreWeights(self.round_id, self.step, self._weights_root, node_id in self._seed_ids)
            self.stage.send(node_id, request)

    def create_record(self, audits: AuditOutcomes) -> StageRecord:
        tiles = [TileRecord()] * len(self.stage.layout.tiles)
        return msgspec.structs.replace(super().create_record(audits), tiles=tiles)

    def _start_phases(self, expected_s: float) -> None:
        stage = self.stage
        self._weights_root = stage.state.imposed_roots[stage.stage_index]
        self._timeout_s += SEED_COUNT * 4 * stage.layout.parameter_count / SLOW_LINK_RATE  # they may share one source
        rate, source_step = stage.state.next_learning_rate, stage.state.rollback.step if stage.state.rollback else 0
        candidate = Candidate(stage.stage_index, self.step, rate, b"", self._weights_root, source_step)
        tally = HolderTally(stage, self._offenses, self.round_id, 0, self.replicas, candidate)
        self.phase = Storing(tally, stage.now + self._timeout_s)
        members = stage.random.sample(list(self.replicas.values()), len(self.replicas))
        one_per_host = select_independent(members, lambda member: member.host_key, SEED_COUNT)
        self._seed_ids = {member.node_id for member in list(dict.fromkeys([*one_per_host, *members]))[:SEED_COUNT]}
        for node_id in self.replicas:
            self.resend_documents(node_id)
