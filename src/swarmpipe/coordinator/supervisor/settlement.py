"""After the last step, no stage record carries a stage's audit outcomes, so its supervisor sends them alone."""

from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.runlog.entries import AuditOutcomes, AuditsRecorded
from swarmpipe.runlog.messages import RecordAudits

SEND_INTERVAL_S = 0.2


class Settlement:
    def __init__(self, stage: StageContext, audits: AuditScheduler) -> None:
        self._stage = stage
        self._audits = audits
        self._send_time = stage.now
        audits.on_training_ended()

    def tick(self) -> None:
        stage, state = self._stage, self._stage.state
        if state.phase != "settling" or stage.now < self._send_time + SEND_INTERVAL_S:
            return
        self._send_time = stage.now
        entry = AuditsRecorded(stage.stage_index, self._audits.get_outcomes(), self._audits.is_settled())
        # Penalties alone cause no entry: a node could earn them without end, and so starve the other stages' entries.
        no_outcomes = AuditOutcomes(hop_price=entry.audits.hop_price, penalties=entry.audits.penalties)
        if entry != AuditsRecorded(stage.stage_index, no_outcomes, stage.stage_index in state.settled_stages):
            stage.send(FIRST_COORDINATOR_ID + state.leader_index, RecordAudits(entry, state.entry_count))
