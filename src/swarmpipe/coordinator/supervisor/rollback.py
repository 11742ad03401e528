"""The round of a rollback or of initial_weights: replicas store given weights, and prove it as for any step."""

from collections.abc import Sequence

import msgspec

from swarmpipe.coordinator.stage_context import Member, StageContext
from swarmpipe.coordinator.supervisor.round import BASE_TIMEOUT_S, SLOW_LINK_RATE, Round, RoundTiming
from swarmpipe.protocol.hosts import select_independent
from swarmpipe.protocol.session_messages import RestoreWeights
from swarmpipe.runlog.entries import AuditOutcomes, StageRecord, TileRecord

# Replicas that lack the step and may download it before the commit. The others then download it from these, which
# bounds the lab's upload.
SEED_COUNT = 8


class RollbackRound(Round):
    """It admits no update, and its record names no optimizer state. A replica needs no earlier step to take part."""

    def __init__(self, stage: StageContext, replicas: Sequence[Member], timing: RoundTiming) -> None:
        super().__init__(stage, replicas, {member.node_id for member in replicas}, timing)

    def resend_plan(self, node_id: int) -> None:
        if node_id in self.replicas:
            assert self.holders is not None
            request = RestoreWeights(self.round_id, self.step, self.holders.weights_root, node_id in self._seed_ids)
            self.stage.send(node_id, request)

    def create_record(self, audits: AuditOutcomes) -> StageRecord:
        tiles = [TileRecord()] * len(self.stage.layout.tiles)
        return msgspec.structs.replace(super().create_record(audits), tiles=tiles)

    def _send_plans(self, eligible: Sequence[Member]) -> None:
        stage = self.stage
        self._timeout_s = self._timeout_scale * (BASE_TIMEOUT_S + 4 * stage.layout.parameter_count / SLOW_LINK_RATE)
        self._open_tally(stage.now).weights_root = stage.state.imposed_roots[stage.stage_index]
        members = stage.random.sample(list(self.replicas.values()), len(self.replicas))
        one_per_host = select_independent(members, lambda member: member.host_key, SEED_COUNT)
        self._seed_ids = {member.node_id for member in list(dict.fromkeys([*one_per_host, *members]))[:SEED_COUNT]}
        for node_id in self.replicas:
            self.resend_plan(node_id)
