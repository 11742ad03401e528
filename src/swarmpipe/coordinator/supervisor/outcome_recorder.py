"""Sends the leader the audit outcomes that cannot wait for a stage record, or that follow the last one."""

from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.runlog.entries import AuditOutcomes, AuditsRecorded
from swarmpipe.runlog.messages import RecordAudits

SEND_INTERVAL_S = 0.2
# Samples share an entry for this long, which bounds the log's growth while every node is new.
MIN_SAMPLE_DELAY_S = 1.0
SAMPLE_DELAY_STEPS = 1 / 32


class OutcomeRecorder:
    def __init__(self, stage: StageContext, audits: AuditScheduler) -> None:
        self._stage = stage
        self._audits = audits
        self._send_time = stage.now
        self._sample_time: float | None = None  # since when the log lacks a sample
        self._is_settling = False

    def tick(self) -> None:
        stage, state = self._stage, self._stage.state
        if state.has_training_ended and not self._is_settling:
            self._is_settling = True
            self._audits.on_training_ended()
        if state.phase == "finished" or stage.now < self._send_time + SEND_INTERVAL_S:
            return
        self._send_time = stage.now
        if entry := self._create_settlement_entry() if self._is_settling else self._create_training_entry():
            stage.send(FIRST_COORDINATOR_ID + state.leader_index, RecordAudits(entry, state.entry_count))

    def _create_training_entry(self) -> AuditsRecorded | None:
        stage, outcomes = self._stage, self._audits.get_urgent_outcomes()
        if not outcomes.samples or self._sample_time is None:
            self._sample_time = stage.now if outcomes.samples else None
        delay_s = max(MIN_SAMPLE_DELAY_S, SAMPLE_DELAY_STEPS * stage.state.step_interval_s)
        is_sample_due = self._sample_time is not None and stage.now >= self._sample_time + delay_s
        if not (outcomes.penalties or outcomes.mismatches or is_sample_due):
            return None
        self._sample_time = None
        return AuditsRecorded(stage.stage_index, outcomes, is_settled=False)

    def _create_settlement_entry(self) -> AuditsRecorded | None:
        """Penalties alone cause no entry: a node could earn them without end, and so delay the other stages."""
        stage_index = self._stage.stage_index
        entry = AuditsRecorded(stage_index, self._audits.get_outcomes(), self._audits.is_settled())
        no_outcomes = AuditOutcomes(hop_price=entry.audits.hop_price, penalties=entry.audits.penalties)
        is_logged_as_settled = stage_index in self._stage.state.settled_stages
        return None if entry == AuditsRecorded(stage_index, no_outcomes, is_logged_as_settled) else entry
