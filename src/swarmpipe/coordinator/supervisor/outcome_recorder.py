"""Sends the leader the audit outcomes that cannot wait for a stage record, or that follow the last one."""

from collections.abc import Callable, Mapping

from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.leader.pending_audits import URGENT_INTERVAL_S, get_audit_interval_s
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.runlog.credit import TRAINING_ENDED_REASON
from swarmpipe.runlog.entries import AuditsRecorded, CheckClosed, CheckEvent
from swarmpipe.runlog.messages import RecordAudits

SEND_COUNT = 4  # in the interval between two routine entries
MAX_PASS_DELAY_STEPS = 2  # If no step is saved for this many intervals, passes get entries of their own.


class OutcomeRecorder:
    def __init__(
        self,
        stage: StageEnvironment,
        members: Mapping[int, Member],
        audits: AuditScheduler,
        count_unsaved_hops: Callable[[], dict[int, int]] = dict,
    ) -> None:
        self._stage = stage
        self._members = members
        self._audits = audits
        self._count_unsaved_hops = count_unsaved_hops
        self._scan_time = self._send_time = stage.now
        self._saved_step, self._save_time = stage.state.step, stage.now

    def tick(self) -> None:
        stage, state = self._stage, self._stage.state
        if stage.now < self._scan_time + URGENT_INTERVAL_S:
            return
        self._scan_time, outcomes = stage.now, self._audits.get_outcomes(is_for_step=False)
        hop_counts = self._count_unsaved_hops() if state.phase == "settling" else {}
        if state.has_training_ended:  # Penalties alone cause no entry, since a node could earn them without end.
            is_due = bool(outcomes.checks) or not self._has_logged(hop_counts)
        else:
            if state.step != self._saved_step:
                self._saved_step, self._save_time = state.step, stage.now
            is_due = bool(outcomes.penalties) or not all(map(self._can_wait_for_step, outcomes.checks))
        if is_due and stage.now >= self._send_time + get_audit_interval_s(state, outcomes) / SEND_COUNT:
            self._send_time = stage.now
            entry = AuditsRecorded.create(stage.stage_index, outcomes, unsaved_hop_counts=hop_counts)
            stage.send(FIRST_COORDINATOR_ID + state.leader_index, RecordAudits(entry, state.entry_count))

    def is_settled(self) -> bool:
        return self._audits.is_settled() and self._has_logged(self._count_unsaved_hops())

    def _has_logged(self, hop_counts: dict[int, int]) -> bool:
        get_credit = self._stage.state.ledger.get_credit
        return all(get_credit(key).refused.get(TRAINING_ENDED_REASON, 0) >= count for key, count in hop_counts.items())

    def _can_wait_for_step(self, event: CheckEvent) -> bool:
        """A failover reopens a check whose pass is not in the log, so its subject must be able to serve it again."""
        if not (isinstance(event, CheckClosed) and event.outcome == "passed"):
            return False
        logged = self._stage.state.ledger.get_balance(event.node_id).open_checks.get(event.check_id)
        return self._is_saving() and event.node_id in self._members and not (logged and logged.state)

    def _is_saving(self) -> bool:
        stage, state = self._stage, self._stage.state
        return not state.stop_reason and stage.now < self._save_time + MAX_PASS_DELAY_STEPS * state.step_interval_s
