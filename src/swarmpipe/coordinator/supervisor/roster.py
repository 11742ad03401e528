"""The sessions of a stage's workers: who is a member, in which condition, and what it knows of the saved steps."""

from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.grants import GrantTable
from swarmpipe.coordinator.supervisor.saver import StageSaver
from swarmpipe.coordinator.supervisor.stage_wiring import StageWiring
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.signing import Signed
from swarmpipe.runlog.messages import StageStatus

SUBJECT_TIMEOUT_S = 30.0  # A node without a session repeats its registration several times meanwhile.
SILENCE_FRACTION = 0.5  # of heartbeat_timeout_s
RECENT_STEP_COUNT = 2


class Roster:
    """Only it adds and removes members. is_changed is set when the next StageStatus should be sent early."""

    def __init__(
        self,
        stage: StageEnvironment,
        members: dict[int, Member],
        detached_subjects: dict[int, Member],
        offenses: OffenseTracker,
        statuses: Mapping[int, StageStatus],
        audits: AuditScheduler,
        wiring: StageWiring,
        saver: StageSaver,
        grants: GrantTable,
    ) -> None:
        self.is_changed = False
        self._members, self._detached_subjects = members, detached_subjects
        self._stage, self._offenses, self._statuses = stage, offenses, statuses
        self._audits, self._wiring, self._saver, self._grants = audits, wiring, saver, grants

    def register(
        self, contact: Contact, host_id: str, incarnation: int, last_update: Signed | None = None, release: str = ""
    ) -> messages.StageView:
        stage, node_id = self._stage, contact.node_id
        member = self._members.get(node_id)
        if member:  # Another relay leaves the node's address and its direct connections as they are.
            member.contact = replace(member.contact, relay=contact.relay)
        if member and (member.incarnation, member.contact, member.host_id) != (incarnation, contact, host_id):
            self.remove_member(node_id, "restarted")
        if node_id not in self._members:
            account = stage.state.get_holder_account(node_id)
            self._members[node_id] = Member(
                contact, host_id, account, incarnation, stage.now, join_step=stage.state.step
            )
            self._wiring.record_session(node_id)
        member = self._members[node_id]
        member.heard_time, member.is_confirmed, member.release = stage.now, False, release
        self._audits.on_member_registered(node_id, last_update)
        self.is_changed = True
        return self._create_view(node_id, pack_ids(stage.state.recent_flag_steps))

    def register_subject(self, contact: Contact, host_id: str, incarnation: int) -> bool:
        """Return whether a revoked node has checks to answer. It gets no session, since its verifiers dial it."""
        stage, node_id = self._stage, contact.node_id
        self._detached_subjects.pop(node_id, None)
        if has_checks := self._audits.has_checks(node_id):
            self._detached_subjects[node_id] = Member(contact, host_id, "", incarnation, stage.now)
        return has_checks

    def remove_member(self, node_id: int, reason: str) -> None:
        self._detached_subjects.pop(node_id, None)
        if member := self._members.pop(node_id, None):
            self._saver.abandoned.add_session(member)
            self._stage.emit("member_lost", member_id=node_id, reason=reason)
            self._saver.remove_replica(node_id)

    def dismiss_members(self) -> None:
        """End the sessions of the nodes that the log has excluded or moved."""
        stage, state = self._stage, self._stage.state
        for node_id in list(self._members):
            if state.get_rejection(node_id) or state.nodes[node_id].stage_index != stage.stage_index:
                self.remove_member(node_id, "dismissed")

    def handle_stall(self, stall_s: float) -> None:
        """The process could receive no heartbeat for stall_s."""
        for member in self._members.values():
            member.heard_time += stall_s

    def check_liveness(self) -> None:
        stage, timeout_s = self._stage, self._stage.config.membership.heartbeat_timeout_s
        for node_id, subject in list(self._detached_subjects.items()):
            if stage.now >= subject.heard_time + SUBJECT_TIMEOUT_S:
                del self._detached_subjects[node_id]
        for member in list(self._members.values()):
            if stage.now > member.heard_time + timeout_s:
                self.remove_member(member.node_id, "silent")
            elif stage.now > member.heard_time + SILENCE_FRACTION * timeout_s and not member.is_silent:
                member.is_silent = self.is_changed = True

    def isolate_replicas(self, node_ids: Collection[int]) -> None:
        for node_id, member in self._members.items():
            if member.is_isolated != (node_id in node_ids):
                member.is_isolated = node_id in node_ids
                self._stage.emit("isolation_changed", member_id=node_id, is_isolated=member.is_isolated)
                if member.is_isolated:
                    self._saver.remove_replica(node_id)

    def handle_heartbeat(self, member: Member, message: messages.Heartbeat) -> None:
        was_working = self.is_working(member)
        member.heard_time, member.is_accepting, member.is_silent = self._stage.now, message.is_accepting, False
        # A worker ignores what overtakes its Welcome, and a connection that is replaced loses what it carried.
        if not member.is_confirmed or message.step == member.step < self._stage.state.step:
            self.send_views([member.node_id])
        if not member.is_confirmed:
            self._stage.emit("member_joined", member_id=member.node_id)
            self._audits.on_member_joined(member.node_id)
            self._wiring.resend_successors(member.node_id)
            if self._saver.round:
                self._saver.round.resend_documents(member.node_id)
        member.is_confirmed, member.core_shares = True, message.core_shares or member.core_shares
        member.step = max(-1, min(message.step, self._stage.state.step))
        member.is_drained = member.node_id in self._stage.state.drain_end_steps and not message.has_unsaved_work
        member.is_audit_only = message.is_audit_only
        member.has_unsubmitted_work = message.has_unsubmitted_work
        member.service_s, member.return_s = message.service_s, message.return_s
        member.pipeline, member.max_connection_count = message.pipeline, message.max_connection_count
        self.is_changed |= was_working != self.is_working(member)

    def send_views(self, node_ids: Iterable[int]) -> None:
        flagged_ids = pack_ids(self._stage.state.recent_flag_steps)
        for node_id in node_ids:
            self._stage.send(node_id, self._create_view(node_id, flagged_ids))

    def is_working(self, member: Member) -> bool:
        return self.get_condition(member) == "working"

    def get_condition(self, member: Member) -> str:
        is_excluded = member.node_id in self._audits.excluded_ids or self._stage.state.is_suspended(member.node_id)
        if member.is_isolated or is_excluded:
            return "suspended"
        if member.is_silent or member.node_id in self._stage.state.drain_end_steps:
            return "idle"
        if self._stage.state.step <= 0:
            return "working"  # wired in advance, so that training starts on open connections
        if member.step < max(0, self._stage.state.step - 2):
            return "syncing"
        return "working" if member.is_accepting else "idle"

    def _create_view(self, node_id: int, flagged_ids: bytes) -> messages.StageView:
        stage, state, status = self._stage, self._stage.state, self._statuses.get(self._stage.stage_index)
        saved = state.last_saved
        return messages.StageView(
            state.stages[stage.stage_index].history[-RECENT_STEP_COUNT:],
            state.get_resolved_sequence(node_id),
            flagged_ids,
            bool(state.stop_reason),
            state.step_interval_s,
            self._saver.cutoff_time - stage.now,
            min(1.0, state.next_learning_rate / stage.config.optimizer.learning_rate),
            min_version=state.min_version,
            phase=state.phase,
            settings_step=state.settings_step,
            save_receipt=stage.secret.create_save_receipt(saved.step, saved.record_digests) if saved else None,
            settings_count=len(state.earlier_configs),
            replica_count=len(self._members),
            first_aggregators=[member.contact for member in self._saver.custody.first_aggregators],
            round_trip_s=status.traffic.round_trip_s if status else 0.0,
            has_penalty=not self._offenses.is_allowed(node_id, "wire"),
            awaits_checks=node_id in self._audits.excluded_ids,
            reassigned_batch_ids=self._grants.list_reassigned_ids(node_id),
        )
