"""A stage's supervisor: passes messages, entries and ticks to its parts, and reports its status. All state is soft."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member, Sessions
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.admission import AdmissionControl
from swarmpipe.coordinator.supervisor.flow_control import FlowController
from swarmpipe.coordinator.supervisor.grants import GrantTable
from swarmpipe.coordinator.supervisor.link_survey import LinkSurvey
from swarmpipe.coordinator.supervisor.outcome_recorder import OutcomeRecorder
from swarmpipe.coordinator.supervisor.roster import Roster
from swarmpipe.coordinator.supervisor.saver import ROUND_MESSAGE_TYPES, StageSaver
from swarmpipe.coordinator.supervisor.stage_status import (
    TrainingLoss,
    describe_replicas,
    describe_traffic,
    get_median_return_s,
    get_reported_median,
    record_saved_hops,
)
from swarmpipe.coordinator.supervisor.stage_wiring import StageWiring
from swarmpipe.protocol import session_messages as messages
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import StageRecord
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.timeouts import MAX_BACKOFF_S

STATUS_INTERVAL_S = 1.0
MIN_STATUS_INTERVAL_S = 0.1
STATUS_INTERVAL_PER_MEMBER_S = 0.005
AUDIT_INTERVAL_PER_MEMBER_S = 0.001

MEMBER_MESSAGE_TYPES = (
    messages.Heartbeat,
    messages.StatesHeld,
    messages.PeersReached,
    messages.Leave,
    messages.SubmitUpdate,
    messages.AbandonUpdate,
    messages.Claim,
    messages.ClaimRepair,
    messages.ReleaseHop,
    *ROUND_MESSAGE_TYPES,
)


class Supervisor:
    """statuses holds the latest StageStatus of every stage, which publish_status sends to all coordinators."""

    def __init__(
        self,
        stage: StageEnvironment,
        statuses: Mapping[int, StageStatus],
        publish_status: Callable[[StageStatus], None],
        cutoff_time: float = 0.0,
    ) -> None:
        members: dict[int, Member] = {}  # Only the roster changes these two tables.
        detached_subjects: dict[int, Member] = {}
        self.stage, self._statuses = stage, statuses
        self.members: Mapping[int, Member] = members
        self.offenses = offenses = OffenseTracker(stage.state, stage.emit, stage.stage_index)
        self.audits = AuditScheduler(stage, Sessions(members, detached_subjects), offenses, statuses)
        self.claims = GrantTable(stage, members, offenses, statuses)
        self.admission = AdmissionControl(stage, members, self.claims, self.audits)
        self.flow = FlowController(stage, members)
        self.saver = StageSaver(stage, members, offenses, statuses, self.admission, self.audits, cutoff_time)
        self._wiring = StageWiring(stage, members, offenses, statuses)
        self.roster = Roster(
            stage, members, detached_subjects, offenses, statuses, self.audits, self._wiring, self.saver, self.claims
        )
        self._recorder = OutcomeRecorder(stage, members, self.audits, self.saver.abandoned.count_unsaved_hops)
        self.survey = LinkSurvey(stage, members, statuses)
        self._training_loss = TrainingLoss()
        self._publish_status = publish_status
        self._status_time = self._liveness_time = self._audit_time = 0.0
        self._stop_reason = stage.state.stop_reason
        # After a failover, an empty roster must not unwire the stage or produce an empty step.
        inherited = statuses.get(stage.stage_index)
        self._expected_count = 0.9 * len(inherited.replicas) if inherited else float("inf")
        self._settle_time = stage.now + (stage.config.membership.heartbeat_timeout_s if stage.state.step >= 0 else 0.0)
        if stage.state.pause_entry_count:  # No later step can save the updates of a worker that registers too late.
            self.saver.cutoff_time = self._settle_time + max(stage.state.step_interval_s, 2 * MAX_BACKOFF_S)

    def handle(self, node_id: int, message: Any) -> messages.ClaimReply | bool | None:
        """Handle one of MEMBER_MESSAGE_TYPES."""
        if (member := self.members.get(node_id)) is None:
            raise UnavailableError(f"node {node_id} has no session with this supervisor")
        if isinstance(message, messages.Claim):
            return self.claims.handle_claim(node_id, message)
        if isinstance(message, messages.ClaimRepair):
            return self.claims.handle_repair(node_id, message)
        if isinstance(message, messages.Leave):
            if has_left := not (message.awaits_checks and self.audits.has_checks(node_id)):
                self.roster.remove_member(node_id, "left")
            return has_left
        if isinstance(message, messages.Heartbeat):
            self._handle_heartbeat(member, message)
        elif isinstance(message, messages.SubmitUpdate):
            self.admission.handle_submission(member, message)
        elif isinstance(message, messages.AbandonUpdate):
            self.admission.handle_abandonment(member, message.header)
        elif isinstance(message, messages.ReleaseHop):
            self.claims.handle_release(node_id, message.batch_id)
        elif isinstance(message, messages.StatesHeld):
            member.set_states(message.roots, message.sizes)
        elif isinstance(message, messages.PeersReached):
            self.survey.handle_report(member, message)
        else:
            self.saver.handle_message(node_id, message)
        return None

    def handle_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        """React to an entry that stage.state already includes."""
        stage, state = self.stage, self.stage.state
        if isinstance(entry, entries.StepSaved):
            record = records[stage.stage_index]
            self.admission.handle_step_saved(record)
            self.audits.on_step_saved(record)
            self.saver.handle_step_saved(entry, records)
            self.survey.handle_step_saved(records)
            record_saved_hops(self.members, record)
            self._wiring.handle_step_saved(self._statuses.get(stage.stage_index + 1))
            self.claims.handle_step_saved()
            self.offenses.handle_step_saved()
            if entry.step in state.rollbacks:
                self._training_loss.clear()
        self.roster.is_changed |= isinstance(entry, entries.NodesDraining)
        if isinstance(entry, entries.MembershipEntry | entries.StepSaved):  # A step can make a node active again.
            self.roster.dismiss_members()
        if isinstance(entry, entries.MembershipEntry):
            self.audits.follow_log()
        self.saver.handle_entry(entry)
        if isinstance(entry, entries.TrainingEnded):
            self.audits.on_training_ended()
        if isinstance(entry, entries.AuditsRecorded):
            self.audits.on_outcomes_recorded(entry.audits)
        is_stop_changed, self._stop_reason = state.stop_reason != self._stop_reason, state.stop_reason
        if is_stop_changed or isinstance(entry, entries.StepSaved | entries.NodesFlagged | entries.FlagOverturned):
            self.roster.send_views(self.members)

    def tick(self) -> None:
        stage = self.stage
        if stage.now >= self._audit_time:  # it reads every open task
            self._audit_time = stage.now + AUDIT_INTERVAL_PER_MEMBER_S * len(self.members)
            self.audits.tick()
        if node_ids := self.claims.take_outdated_ids():
            self.roster.send_views(node_ids)
        self.roster.is_changed |= self.saver.is_status_outdated()
        if stage.now < self._settle_time:
            if sum(member.is_synced(stage.state) for member in self.members.values()) < self._expected_count:
                return
            self._settle_time = stage.now
        if stage.now >= self._liveness_time + MIN_STATUS_INTERVAL_S:
            self._liveness_time = stage.now
            self.roster.check_liveness()
            self.roster.is_changed |= self.survey.advance_survey()
        # In a large stage the roster always changes, and every coordinator must decode each status.
        interval_s = max(MIN_STATUS_INTERVAL_S, STATUS_INTERVAL_PER_MEMBER_S * len(self.members))
        is_changed = self.roster.is_changed or self.saver.is_changed
        interval_s = interval_s if is_changed else max(STATUS_INTERVAL_S, 2 * interval_s)
        if stage.now >= self._status_time + interval_s:
            self.roster.isolate_replicas(self.survey.list_isolated_ids())
            self._wiring.invalidate_if_outdated(self.audits.excluded_ids)
            self._status_time, self.roster.is_changed, self.saver.is_changed = stage.now, False, False
            status = self._create_status()
            self._publish_status(status)
            if stage.layout.is_first:
                self.flow.update_window({**self._statuses, 0: status})
        self._wiring.refresh(self._statuses.get(stage.stage_index + 1), self.audits.excluded_ids)
        self._recorder.tick()
        self.saver.tick()

    def _handle_heartbeat(self, member: Member, message: messages.Heartbeat) -> None:
        self.roster.handle_heartbeat(member, message)
        self._wiring.handle_report(member.node_id, message.pipeline)
        self.audits.on_receipts_rejected(message.pipeline.false_receipts)
        if flow_control := self.flow.get_message(member.node_id):
            self.stage.send(member.node_id, flow_control)
        for batch_id, loss in message.losses:
            if (claim := self.claims.take_unreported_claim(member.node_id, batch_id)) and 0 <= loss < 100:
                self._training_loss.add_loss(member.node_id, loss, self.stage.state.step)
                self.audits.on_loss(claim.ticket, claim.path, loss, self.claims.get_probe_index(claim.ticket))

    def _create_status(self) -> StageStatus:
        members = self.members.values()
        service_s = get_reported_median([member.service_s for member in members if member.is_synced(self.stage.state)])
        self.audits.peers.set_typical_service_s(service_s)
        replicas = describe_replicas(
            members, self.offenses, service_s, self._wiring.sending_weights, self.roster.get_condition
        )
        status = StageStatus(
            self.stage.stage_index,
            replicas,
            "",
            get_median_return_s(members),
            self._training_loss.compute_median(self.stage.state.step, len(members)),
            traffic=describe_traffic([member for member in members if self.roster.is_working(member)]),
            hop_failures=[*self.claims.lost_claims, *self._wiring.list_failures()],
            groups=self.survey.groups,
            is_settled=self._recorder.is_settled(),
            entry_count=self.stage.state.entry_count,
        )
        status, previous = self.saver.complete_status(status), self._statuses.get(self.stage.stage_index)
        if status.pause_reason and (previous is None or previous.pause_reason != status.pause_reason):
            self.stage.emit("paused", reason=status.pause_reason)
        return status
