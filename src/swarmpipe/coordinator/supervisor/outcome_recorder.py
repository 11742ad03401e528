"""Sends the leader the audit outcomes that cannot wait for a stage record, or that follow the last one."""

from collections.abc import Callable

from swarmpipe.coordinator.audit.check import read_progress
from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.runlog.entries import AuditsRecorded, CheckClosed, CheckEvent, CheckProgress
from swarmpipe.runlog.messages import RecordAudits

SEND_INTERVAL_S = 0.2
# Checks share an entry for this long, which bounds the log's growth while every node is new.
MIN_CHECK_DELAY_S = 1.0
CHECK_DELAY_STEPS = 1 / 32
MAX_PASS_DELAY_STEPS = 2  # If no step is saved for this many intervals, passes get entries of their own.


class OutcomeRecorder:
    def __init__(
        self, stage: StageContext, audits: AuditScheduler, count_unsaved_hops: Callable[[], dict[int, int]] = dict
    ) -> None:
        self._stage = stage
        self._audits = audits
        self._count_unsaved_hops = count_unsaved_hops
        self._send_time = stage.now
        self._logged_time = stage.now  # The log had every open check at this time.
        self._saved_step, self._save_time = stage.state.step, stage.now
        self._next_departure_time = stage.now  # This limits the entries that a node causes by leaving and registering.

    def tick(self) -> None:
        stage, state = self._stage, self._stage.state
        if state.phase == "finished" or stage.now < self._send_time + SEND_INTERVAL_S:
            return
        self._send_time, outcomes = stage.now, self._audits.get_outcomes()
        is_settled = state.has_training_ended and self._audits.is_settled()
        delay_s = max(MIN_CHECK_DELAY_S, CHECK_DELAY_STEPS * state.step_interval_s)
        has_unlogged_departures = stage.departure_steps != stage.get_logged_departures()
        # A saved step reduces the expected workers by itself, so departed_ids are not repeated after each one.
        departed_ids = self._audits.list_departed_ids() if has_unlogged_departures or not self._is_saving() else set()
        departed_ids -= state.stages[stage.stage_index].departed_ids
        if state.has_training_ended:
            # Penalties alone cause no entry: a node could earn them without end, and so delay the other stages.
            is_due = bool(outcomes.checks or (departed_ids and not is_settled)) or is_settled != (
                stage.stage_index in state.settled_stages
            )
        else:
            if state.step != self._saved_step:
                self._saved_step, self._save_time = state.step, stage.now
            waiting_ids = {event.check_id for event in outcomes.checks if self._can_wait_for_step(event)}
            if not departed_ids and all(event.check_id in waiting_ids for event in outcomes.checks):
                self._logged_time = stage.now
            has_progress = any(map(self._is_urgent, outcomes.checks))
            is_due = has_progress or bool(outcomes.penalties) or stage.now >= self._logged_time + delay_s
        if has_unlogged_departures and not is_settled and stage.now >= self._next_departure_time:
            is_due, self._next_departure_time = True, stage.now + delay_s
        if is_due:
            hop_counts = self._count_unsaved_hops() if state.has_training_ended else {}
            departures = dict(stage.departure_steps) if has_unlogged_departures else None
            entry = AuditsRecorded(
                stage.stage_index, outcomes, is_settled, hop_counts, sorted(departed_ids), departures
            )
            stage.send(FIRST_COORDINATOR_ID + state.leader_index, RecordAudits(entry, state.entry_count))

    def _is_urgent(self, event: CheckEvent) -> bool:
        """The other stages defer updates from the opening of a dispute in the log to its result there."""
        logged = self._stage.state.ledger.get_balance(event.node_id).open_checks.get(event.check_id)
        return (isinstance(event, CheckProgress) and bool(event.state)) or read_progress(logged).defers_consumers

    def _can_wait_for_step(self, event: CheckEvent) -> bool:
        """A failover reopens a check whose pass is not in the log, so its subject must be able to serve it again."""
        if isinstance(event, CheckProgress) and not event.state:
            return self._is_saving()
        is_pass = isinstance(event, CheckClosed) and event.outcome == "passed"
        return is_pass and self._is_saving() and event.node_id in self._stage.members

    def _is_saving(self) -> bool:
        stage, state = self._stage, self._stage.state
        return not state.stop_reason and stage.now < self._save_time + MAX_PASS_DELAY_STEPS * state.step_interval_s
