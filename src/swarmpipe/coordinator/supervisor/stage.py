"""The supervisor of one stage: sessions, submitted updates and rounds. All of its state is soft."""

from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.leader.decisions import is_step_empty
from swarmpipe.coordinator.stage_context import Member, StageContext
from swarmpipe.coordinator.supervisor.abandoned_updates import AbandonedUpdates
from swarmpipe.coordinator.supervisor.admission import AdmissionControl, has_unresolved_update
from swarmpipe.coordinator.supervisor.aggregators import TileCustody
from swarmpipe.coordinator.supervisor.flow_control import FlowController
from swarmpipe.coordinator.supervisor.grants import GrantTable
from swarmpipe.coordinator.supervisor.holders import count_hosts
from swarmpipe.coordinator.supervisor.link_survey import LinkSurvey
from swarmpipe.coordinator.supervisor.outcome_recorder import OutcomeRecorder
from swarmpipe.coordinator.supervisor.partitions import PartitionTracker, is_small_side
from swarmpipe.coordinator.supervisor.repetition import Repetition
from swarmpipe.coordinator.supervisor.rollback import RollbackRound
from swarmpipe.coordinator.supervisor.round import Failed, Prepared, Round
from swarmpipe.coordinator.supervisor.stage_status import (
    describe_replicas,
    describe_traffic,
    get_median_return_s,
    get_reported_median,
    record_saved_hops,
)
from swarmpipe.coordinator.supervisor.stage_wiring import StageWiring
from swarmpipe.coordinator.supervisor.training_loss import TrainingLoss
from swarmpipe.model.layout import create_layout
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, Contact
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.peer_messages import Publish
from swarmpipe.protocol.referee_messages import CandidateStatus
from swarmpipe.protocol.signing import Signed
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import StageRecord
from swarmpipe.runlog.messages import StagePrepared, StageStatus
from swarmpipe.runtime.errors import UnavailableError

STATUS_INTERVAL_S = 1.0
MIN_STATUS_INTERVAL_S = 0.1
STATUS_INTERVAL_PER_MEMBER_S = 0.005
AUDIT_INTERVAL_PER_MEMBER_S = 0.001
RESEND_INTERVAL_S = 1.0
REDO_DELAY_S = 0.2
SUBJECT_TIMEOUT_S = 30.0  # A node without a session repeats its registration several times meanwhile.
SILENCE_FRACTION = 0.5  # of heartbeat_timeout_s
FIRST_CUTOFF_WAIT_STEPS = 20
MIN_LATE_INTERVAL_STEPS = 0.5  # The cutoff after a late one leaves the replicas this long for new updates.
RECENT_STEP_COUNT = 2
ADVANCE_COUNT = 16  # of a round, while each replica sends one message; advancing it reads all replicas and tiles
MAX_ATTEMPT_COUNT = 3  # of a step, after which a round that fails with a few contributors is repeated without them

ROUND_MESSAGE_TYPES = (
    Publish,
    messages.DocumentMissing,
    messages.TilesAggregated,
    messages.TilesProven,
    messages.TilesMissing,
    messages.StepStored,
    messages.StorageProof,
)
MEMBER_MESSAGE_TYPES = (
    messages.Heartbeat,
    messages.StatesHeld,
    messages.PeersReached,
    messages.Leave,
    messages.SubmitUpdate,
    messages.Claim,
    messages.ClaimRepair,
    *ROUND_MESSAGE_TYPES,
)


class Supervisor:
    """statuses holds the latest StageStatus of every stage, which publish_status sends to all coordinators."""

    audits_class = AuditScheduler

    def __init__(
        self,
        stage: StageContext,
        statuses: Mapping[int, StageStatus],
        publish_status: Callable[[StageStatus], None],
        cutoff_time: float = 0.0,
    ) -> None:
        self.stage, stage.statuses = stage, statuses
        self.audits = self.audits_class(stage)
        self.claims = GrantTable(stage, statuses)
        self.admission = AdmissionControl(stage, self.claims, self.audits)
        self.flow = FlowController(stage)
        self.round: Round | None = None
        self._repetition = Repetition(stage)
        self._abandoned = AbandonedUpdates(stage)
        self._recorder = OutcomeRecorder(stage, self.audits, self._abandoned.count_unsaved_hops)
        self._statuses = statuses
        self._publish_status = publish_status
        self._record: StageRecord | None = None
        self._record_send_time = 0.0
        self._cutoff_time = self._scheduled_time = max(cutoff_time, stage.now)
        self._min_next_cutoff_time = 0.0
        self._status_time = self._liveness_time = self._audit_time = self._commit_time = 0.0
        self._is_roster_changed = False
        self._unread_count = 0  # of the round's messages since it was advanced
        self._wiring = StageWiring(stage)
        self._failure = ""
        self._failed_contributors: list[set[int]] = []  # by failed round since the latest saved step
        self._stop_reason = stage.state.stop_reason
        self.partitions = PartitionTracker(stage)
        self._survey = LinkSurvey(stage, statuses)
        self._custody = TileCustody(stage)
        self._training_loss = TrainingLoss()
        # After a failover, an empty roster must not unwire the stage or produce an empty step.
        inherited = statuses.get(stage.stage_index)
        self._expected_count = 0.9 * len(inherited.replicas) if inherited else float("inf")
        self._settle_time = stage.now + (stage.config.membership.heartbeat_timeout_s if stage.state.step >= 0 else 0.0)
        if stage.state.pause_entry_count:  # No later step can save the updates of a worker that registers too late.
            self._cutoff_time = self._settle_time + stage.state.step_interval_s

    def register(
        self, contact: Contact, host_id: str, incarnation: int, last_update: Signed | None = None
    ) -> messages.StageView:
        stage, node_id = self.stage, contact.node_id
        member = stage.members.get(node_id)
        if member:  # Another relay leaves the node's address and its direct connections as they are.
            member.contact = replace(member.contact, relay=contact.relay)
        if member and (member.incarnation, member.contact, member.host_id) != (incarnation, contact, host_id):
            self.remove_member(node_id, "restarted")
        if node_id not in stage.members:
            account = stage.state.get_holder_account(node_id)
            stage.members[node_id] = Member(contact, host_id, account, incarnation, stage.now)
            self._wiring.record_session(node_id)
        stage.members[node_id].heard_time, stage.members[node_id].is_confirmed = stage.now, False
        self.audits.on_member_registered(node_id, last_update)
        self._is_roster_changed = True
        return self._create_view(node_id, pack_ids(stage.state.recent_flag_steps))

    def register_subject(self, contact: Contact, host_id: str, incarnation: int) -> bool:
        """Return whether a revoked node has checks to answer. It gets no session, since its verifiers dial it."""
        stage, node_id = self.stage, contact.node_id
        stage.detached_subjects.pop(node_id, None)
        if has_checks := self.audits.has_checks(node_id):
            stage.detached_subjects[node_id] = Member(contact, host_id, "", incarnation, stage.now)
        return has_checks

    def remove_member(self, node_id: int, reason: str) -> None:
        self.stage.detached_subjects.pop(node_id, None)
        if member := self.stage.members.pop(node_id, None):
            self._abandoned.add_session(member)
            self.stage.emit("member_lost", member_id=node_id, reason=reason)
            self._remove_replica(node_id)

    def _remove_replica(self, node_id: int) -> None:
        self._is_roster_changed = True
        if self.round:
            self.round.remove_replica(node_id)
        if self._record and any(holder.node_id == node_id for holder in self._record.holders):
            self._withdraw_record()

    def handle(self, node_id: int, message: Any) -> messages.ClaimReply | None:
        """Handle one of MEMBER_MESSAGE_TYPES."""
        if (member := self.stage.members.get(node_id)) is None:
            raise UnavailableError(f"node {node_id} has no session with this supervisor")
        if isinstance(message, messages.Claim):
            return self.claims.handle_claim(node_id, message)
        if isinstance(message, messages.ClaimRepair):
            return self.claims.handle_repair(node_id, message)
        if isinstance(message, messages.Heartbeat):
            self._handle_heartbeat(member, message)
        elif isinstance(message, messages.SubmitUpdate):
            self.admission.handle_submission(member, message)
        elif isinstance(message, messages.StatesHeld):
            member.state_roots = set(message.roots)
            member.state_sizes = dict(zip(message.roots, message.sizes, strict=False))
        elif isinstance(message, messages.PeersReached):
            self._survey.handle_report(member, message)
        elif isinstance(message, messages.Leave):
            self.remove_member(node_id, "left")
        elif self.round and message.round_id == self.round.round_id and node_id in self.round.replicas:
            self._handle_round_message(self.round, node_id, message)
        return None

    def handle_candidate_status(self, status: CandidateStatus) -> None:
        if self.round:
            self.round.handle_candidate_status(status)
            self._advance_round(self.round)

    def handle_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        """React to an entry that stage.state already includes."""
        stage, state = self.stage, self.stage.state
        if isinstance(entry, entries.StepSaved):
            record = records[stage.stage_index]
            if state.settings_step == entry.step:
                stage.layout = create_layout(state.config, stage.stage_index)
            for work in record.work + record.abandoned_work:
                if member := stage.members.get(work.node_id):
                    is_resolved = state.ledger.get_balance(work.node_id).is_resolved
                    member.submitted = {s: update for s, update in member.submitted.items() if not is_resolved(s)}
            self._abandoned.handle_step_saved(record)
            self.audits.on_step_saved(record)
            if self.round and self.round.round_id == record.round_id:
                self.round.attribute_failures()
                self.partitions.handle_step_saved(self.round.unreachable, records)
                self._custody.record_aggregators(self.round.assignments[i].owner for i in self.round.statements)
            self.round, self._record, self._failure, stage.timeout_count = None, None, "", 0
            self._repetition = Repetition(stage, record)
            self._failed_contributors.clear()
            record_saved_hops(stage.members, record)
            if entry.step == 0:
                self._custody.select_first_aggregators()
            self._commit_time, self._scheduled_time = stage.now, stage.now + entry.cutoff_delay_s
            self._cutoff_time = max(self._scheduled_time, self._min_next_cutoff_time)
            self._wiring.handle_step_saved(self._statuses.get(stage.stage_index + 1))
            self.claims.handle_step_saved()
            stage.offenses.handle_step_saved()
        self._is_roster_changed |= isinstance(entry, entries.NodesDraining)
        if isinstance(entry, entries.MembershipEntry | entries.StepSaved):  # A step can make a node active again.
            for node_id in list(stage.members):
                if state.get_rejection(node_id) or state.nodes[node_id].stage_index != stage.stage_index:
                    self.remove_member(node_id, "dismissed")
        if isinstance(entry, entries.MembershipEntry):
            self.audits.follow_log()
        if entries.list_flags(entry):
            self._handle_flags()
        if isinstance(entry, entries.RollbackRequested | entries.RollbackCancelled | entries.TrainingEnded):
            self.round, self._failure, self._cutoff_time = None, "", stage.now
            self._repetition = Repetition(stage)
            self._withdraw_record()
        if isinstance(entry, entries.TrainingEnded):
            self.audits.on_training_ended()
        if isinstance(entry, entries.StepSaved) and entry.step in state.rollbacks:
            self._training_loss.clear()
        if isinstance(entry, entries.AuditsRecorded) and stage.stage_index in entry.event_counts:
            self.audits.on_outcomes_recorded(entry.audits)
        if isinstance(entry, entries.RolesAssigned):
            self._record_send_time = 0.0
        if state.pause_entry_count == state.entry_count:
            self._extend_step_for_pause()
        is_stop_changed, self._stop_reason = state.stop_reason != self._stop_reason, state.stop_reason
        if is_stop_changed or isinstance(entry, entries.StepSaved | entries.NodesFlagged | entries.FlagOverturned):
            flagged_ids = pack_ids(state.recent_flag_steps)
            for node_id in stage.members:
                stage.send(node_id, self._create_view(node_id, flagged_ids))

    def tick(self) -> None:
        stage = self.stage
        if stage.now >= self._audit_time:  # it reads every open task
            self._audit_time = stage.now + AUDIT_INTERVAL_PER_MEMBER_S * len(stage.members)
            self.audits.tick()
        if self._repetition.awaits_leader and (published := self._statuses.get(stage.stage_index)):
            self._is_roster_changed |= published.is_salvaging != self._is_salvaging()
        if stage.now < self._settle_time:
            if sum(map(stage.is_synced, stage.members.values())) < self._expected_count:
                return
            self._settle_time = stage.now
        if stage.now >= self._liveness_time + MIN_STATUS_INTERVAL_S:
            self._check_liveness()
            self._is_roster_changed |= self._survey.advance_survey(self.partitions.needs_survey)
        # In a large stage the roster always changes, and every coordinator must decode each status.
        interval_s = max(MIN_STATUS_INTERVAL_S, STATUS_INTERVAL_PER_MEMBER_S * len(stage.members))
        interval_s = interval_s if self._is_roster_changed else max(STATUS_INTERVAL_S, 2 * interval_s)
        if stage.now >= self._status_time + interval_s:
            self._isolate_replicas(self._survey.list_isolated_ids())
            self._wiring.invalidate_if_outdated(self.audits.excluded_ids)
            self._status_time, self._is_roster_changed = stage.now, False
            status = self._create_status()
            self._publish_status(status)
            if stage.layout.is_first:
                self.flow.update_window({**self._statuses, 0: status})
        self._wiring.refresh(self._statuses.get(stage.stage_index + 1), self.audits.excluded_ids)
        self._recorder.tick()
        if (
            self._is_record_empty()
            and is_step_empty(stage.state, self._statuses)
            and self._has_admissible_work(self._list_replicas())
        ):
            self.round, self._is_roster_changed = None, True
            self._failed_contributors.clear()
            self.partitions.handle_unsaved_round(set())
            self._withdraw_record()
        if self.partitions.is_stalled and self.partitions.try_other_side(
            self._list_replicas(), self._has_admissible_work
        ):
            self._abandon_round("the first stage changes to the other side of a partition")
        if stage.state.stop_reason and not stage.members:  # The members return with the updates that the pause held.
            self._cutoff_time = stage.now + stage.config.membership.heartbeat_timeout_s
        can_start = self.round is None and self._is_cutoff_due() and not self._find_pause_reason()
        if can_start and not self._custody.awaits_holders(self._list_replicas(), self._scheduled_time):
            self._start_round()
        if self.round:
            self._advance_round(self.round)

    def _handle_flags(self) -> None:
        self.admission.refuse_flagged_updates()
        if self.round and not self.stage.state.imposed_roots and self.round.has_flagged_input():
            self._repetition.first_round, self._is_roster_changed = self.round, True
            self._abandon_round("the round depends on a flagged node")
        self._cutoff_time = max(self._cutoff_time, self._repetition.handle_flags(self._scheduled_time))

    def _is_salvaging(self) -> bool:
        return self._repetition.awaits_leader and self.stage.now < self._cutoff_time

    def _extend_step_for_pause(self) -> None:
        """Move the cutoff behind the microbatches in flight, or a worker that leaves during the pause loses hops."""
        stage, status = self.stage, self._statuses.get(0)
        if self.round:
            self._abandon_round("the run is paused")
        delay_s = max(stage.state.step_interval_s, status.traffic.round_trip_s if status else 0.0)
        self._cutoff_time = self._scheduled_time = stage.now + delay_s

    def _has_waiting_work(self) -> bool:
        admissions = self.admission.select_updates(members := self._list_replicas())
        return any(member.has_unsubmitted_work or has_unresolved_update(member, admissions) for member in members)

    def _check_liveness(self) -> None:
        stage, timeout_s = self.stage, self.stage.config.membership.heartbeat_timeout_s
        self._liveness_time = stage.now
        stage.detached_subjects = {
            key: item
            for key, item in stage.detached_subjects.items()
            if stage.now < item.heard_time + SUBJECT_TIMEOUT_S
        }
        for member in list(stage.members.values()):
            if stage.now > member.heard_time + timeout_s:
                self.remove_member(member.node_id, "silent")
            elif stage.now > member.heard_time + SILENCE_FRACTION * timeout_s and not member.is_silent:
                member.is_silent = self._is_roster_changed = True

    def _isolate_replicas(self, node_ids: Collection[int]) -> None:
        for node_id, member in self.stage.members.items():
            if member.is_isolated != (node_id in node_ids):
                member.is_isolated = node_id in node_ids
                self.stage.emit("isolation_changed", member_id=node_id, is_isolated=member.is_isolated)
                if member.is_isolated:
                    self._remove_replica(node_id)

    def _handle_heartbeat(self, member: Member, message: messages.Heartbeat) -> None:
        was_working = self._is_working(member)
        member.heard_time, member.is_accepting, member.is_silent = self.stage.now, message.is_accepting, False
        # A worker ignores what overtakes its Welcome, and a connection that is replaced loses what it carried.
        if not member.is_confirmed or message.step == member.step < self.stage.state.step:
            self.stage.send(
                member.node_id, self._create_view(member.node_id, pack_ids(self.stage.state.recent_flag_steps))
            )
        if not member.is_confirmed:
            self.stage.emit("member_joined", member_id=member.node_id)
            self.audits.on_member_joined(member.node_id)
            self._wiring.resend_successors(member.node_id)
        if not member.is_confirmed and self.round:
            self.round.resend_documents(member.node_id)
        member.is_confirmed, member.core_shares = True, message.core_shares or member.core_shares
        member.step = max(-1, min(message.step, self.stage.state.step))
        member.is_drained = member.node_id in self.stage.state.drain_end_steps and not message.has_unsaved_work
        member.is_audit_only = message.is_audit_only
        member.has_unsubmitted_work = message.has_unsubmitted_work
        member.service_s, member.return_s = message.service_s, message.return_s
        member.pipeline, member.max_connection_count = message.pipeline, message.max_connection_count
        self._wiring.handle_report(member.node_id, message.pipeline)
        self.audits.on_receipts_rejected(message.pipeline.false_receipts)
        if flow_control := self.flow.get_message(member.node_id):
            self.stage.send(member.node_id, flow_control)
        self._is_roster_changed |= was_working != self._is_working(member)
        for batch_id, loss in message.losses:
            if (claim := self.claims.take_unreported_claim(member.node_id, batch_id)) and 0 <= loss < 100:
                self._training_loss.add_loss(member.node_id, loss, self.stage.state.step)
                self.audits.on_loss(claim.ticket, claim.path, loss, self.claims.get_probe_index(claim.ticket))

    def _handle_round_message(self, current: Round, node_id: int, message: Any) -> None:
        if isinstance(message, messages.TilesAggregated):
            if statements := current.handle_aggregates(node_id, message):
                self.audits.on_aggregates(current.round_id, statements)
        elif isinstance(message, Publish):
            current.forwarder.forward_tile(node_id, message)
        elif isinstance(message, messages.TilesProven):
            if statements := current.replays.handle_proofs(node_id, message):
                self.audits.on_aggregates(current.round_id, statements)
        elif isinstance(message, messages.DocumentMissing):
            current.resend_documents(node_id)
        else:
            current.handle_storage(node_id, message)
        self._unread_count += 1
        if self._unread_count * ADVANCE_COUNT >= len(current.replicas):  # Otherwise the next tick does it.
            self._advance_round(current)

    def _list_replicas(self) -> list[Member]:
        stage = self.stage
        members = (member for member in stage.members.values() if member.is_reachable)
        if stage.state.imposed_roots:
            members = (member for member in members if not member.is_audit_only)
        return [member for member in members if stage.state.rollback or stage.is_synced(member)]

    def _count_isolated(self) -> int:
        return sum(member.is_isolated for member in self.stage.members.values())

    def _is_record_empty(self) -> bool:
        state = self.stage.state
        return self._record is not None and not self._record.has_work and state.step >= 0 and not state.rollback

    def _has_admissible_work(self, replicas: Collection[Member]) -> bool:
        return any(admission.admitted for admission in self.admission.select_updates(replicas).values())

    def _is_working(self, member: Member) -> bool:
        return self._get_condition(member) == "working"

    def _get_condition(self, member: Member) -> str:
        if member.is_isolated or member.node_id in self.audits.excluded_ids:
            return "suspended"
        if member.is_silent or member.node_id in self.stage.state.drain_end_steps:
            return "idle"
        if self.stage.state.step <= 0:
            return "working"  # wired in advance, so that training starts on open connections
        if member.step < max(0, self.stage.state.step - 2):
            return "syncing"
        return "working" if member.is_accepting else "idle"

    def _is_cutoff_due(self) -> bool:
        """The first stage waits for a gradient, since an empty step would only age the microbatches in flight."""
        stage = self.stage
        if stage.now < self._cutoff_time or self._repetition.awaits_leader:
            return False
        is_early = stage.now < self._cutoff_time + stage.state.step_interval_s
        if stage.state.pause_entry_count and is_early and self._has_waiting_work():  # No later step can save it.
            return False
        is_waiting = (
            stage.layout.is_first
            and stage.state.step == stage.state.min_version
            and not stage.state.rollback
            and stage.now < self._cutoff_time + FIRST_CUTOFF_WAIT_STEPS * stage.state.step_interval_s
        )
        return not is_waiting or any(member.submitted for member in stage.members.values())

    def _find_pause_reason(self) -> str:
        """Return why no round can start, or ""."""
        state = self.stage.state
        replicas = self._list_replicas()
        host_count = count_hosts(replicas)
        # Heartbeats lag a commit, so a replica that is one step behind counts as a holder until a round has failed.
        is_overdue = self._failure and self.stage.now > self._commit_time + state.config.membership.heartbeat_timeout_s
        is_held = any(member.step == state.step or not is_overdue for member in replicas)
        if state.stop_reason and not state.rollback and not state.pause_entry_count:
            return state.stop_reason
        if (host_count < MIN_HOLDER_COUNT or not is_held) and (isolated_count := self._count_isolated()):
            return (
                f"a partition separates {isolated_count} of its replicas from the workers that train, among which it "
                f"needs step {state.step} on {MIN_HOLDER_COUNT} hosts"
            )
        if state.step >= 0 and not is_held and not state.rollback:
            return f"no connected replica has step {state.step}; the run resumes once some have downloaded it"
        if host_count < MIN_HOLDER_COUNT:
            return (
                f"replicas are ready on {host_count} hosts, and a save needs {MIN_HOLDER_COUNT} that differ in network "
                "and, unless their invite is trusted, in account"
            )
        return "" if state.is_started else "step 0 waits for the other stages and for start_worker_count workers"

    def _start_round(self) -> None:
        stage, replicas, excluded_ids = self.stage, self._list_replicas(), self.audits.list_barred_aggregators()
        if stage.state.imposed_roots:
            self.round = RollbackRound(stage, replicas, {}, [])
        else:
            failed_groups = self._failed_contributors[MAX_ATTEMPT_COUNT - 1 :]
            omitted_ids = {
                node_id for group in failed_groups if is_small_side(len(group), len(replicas)) for node_id in group
            }
            replicas = self.partitions.select_replicas(replicas)
            admissions = self.admission.select_updates(item for item in replicas if item.node_id not in omitted_ids)
            admissions, first_round = self._repetition.reduce_admissions(admissions), self._repetition.first_round
            contributors = [stage.members[node_id] for node_id, item in admissions.items() if item.admitted]
            candidates = self.partitions.select_aggregating_side(replicas, contributors)
            first_owners = first_round.list_owners() if first_round else []
            assignments = self._custody.assign_tiles(candidates, excluded_ids, first_owners) if contributors else []
            self.round = Round(stage, replicas, admissions, assignments, first_round)
        self._repetition.handle_round_started()
        # The leader schedules the next cutoff from _scheduled_time, so a late round would shorten the next step.
        late_s = stage.now - self._scheduled_time
        self._min_next_cutoff_time = stage.now + min(late_s, MIN_LATE_INTERVAL_STEPS * stage.state.step_interval_s)
        stage.emit("round_started", step=self.round.step, round_id=self.round.round_id)
        self._abandoned.handle_round_started()
        self.audits.follow_replays(self.round.replays)

    def _advance_round(self, current: Round) -> None:
        stage, self._unread_count = self.stage, 0
        current.advance_phase()
        if isinstance(current.phase, Failed):
            self._failure = current.phase.reason
            self._failed_contributors.append(set(current.admitted))
            self.partitions.handle_unsaved_round(current.unreachable)
            return self._abandon_round(self._failure)
        if not isinstance(current.phase, Prepared):
            return None
        if self._record is None:
            record = current.create_record(self.audits.get_outcomes())
            self._record, self._record_send_time = replace(record, abandoned_work=self._abandoned.stale_work), 0.0
            self._is_roster_changed |= self._is_record_empty()
            phase_times = {name: round(time_s, 3) for name, time_s in current.phase_times.items()}
            stage.emit("round_prepared", step=current.step, **phase_times)
        if not self._record_send_time or stage.now >= self._record_send_time + RESEND_INTERVAL_S:
            self._record_send_time = stage.now
            self._send_prepared()
        return None

    def _abandon_round(self, reason: str) -> None:
        self.stage.emit("round_restarted", step=self.stage.state.next_step, reason=reason)
        self.round, self._cutoff_time = None, self.stage.now + REDO_DELAY_S
        self._withdraw_record()

    def _withdraw_record(self) -> None:
        if self._record:
            self._record = None
            self._send_prepared()

    def _send_prepared(self) -> None:
        leader_id = FIRST_COORDINATOR_ID + self.stage.state.leader_index
        message = StagePrepared(self.stage.stage_index, self._record, self.stage.state.entry_count)
        if self._record and self.round and isinstance(phase := self.round.phase, Prepared):
            message = replace(message, stored=phase.tally.lab_copy.status, passed_ids=phase.passed_ids)
        self.stage.send(leader_id, message)

    def _create_view(self, node_id: int, flagged_ids: bytes) -> messages.StageView:
        stage, state, status = self.stage, self.stage.state, self._statuses.get(self.stage.stage_index)
        saved = state.last_saved
        return messages.StageView(
            state.stages[stage.stage_index].history[-RECENT_STEP_COUNT:],
            state.get_resolved_sequence(node_id),
            flagged_ids,
            bool(state.stop_reason),
            state.step_interval_s,
            self._cutoff_time - stage.now,
            min(1.0, state.next_learning_rate / stage.config.optimizer.learning_rate),
            min_version=state.min_version,
            phase=state.phase,
            settings_step=state.settings_step,
            save_receipt=stage.secret.create_save_receipt(saved.step, saved.record_digests) if saved else None,
            settings_count=len(state.earlier_configs),
            replica_count=len(stage.members),
            first_aggregators=[member.contact for member in self._custody.first_aggregators],
            round_trip_s=status.traffic.round_trip_s if status else 0.0,
            has_penalty=not stage.offenses.is_allowed(node_id, "wire"),
            awaits_checks=node_id in self.audits.excluded_ids,
        )

    def _create_status(self) -> StageStatus:
        members = self.stage.members.values()
        pause_reason = self._failure if self.round else self._find_pause_reason() or self._failure
        previous = self._statuses.get(self.stage.stage_index)
        if pause_reason and (previous is None or previous.pause_reason != pause_reason):
            self.stage.emit("paused", reason=pause_reason)
        synced = filter(self.stage.is_synced, members)
        self.stage.typical_service_s = get_reported_median([member.service_s for member in synced])
        replicas = describe_replicas(self.stage, members, self._get_condition)
        return StageStatus(
            self.stage.stage_index,
            replicas,
            pause_reason,
            get_median_return_s(members),
            self._training_loss.compute_median(self.stage.state.step, len(members)),
            empty_step=self.stage.state.next_step if self._is_record_empty() else -1,
            wait_reason=self.round.describe_wait() if self.round else "",
            prepared_step=self._record.step if self._record else -1,
            abandoned_step=self.stage.state.next_step if self._repetition.awaits_leader else -1,
            is_salvaging=self._is_salvaging(),
            traffic=describe_traffic([member for member in members if self._is_working(member)]),
            hop_failures=self._wiring.list_failures(),
            groups=self._survey.groups,
            isolated_count=self._count_isolated(),
            is_settled=self._recorder.is_settled(),
            entry_count=self.stage.state.entry_count,
        )
