"""When a stage starts a round, and what it tells the leader of the result."""

from collections.abc import Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.leader.decisions import is_step_empty
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.admission import (
    AbandonedUpdates,
    AdmissionControl,
    NodeAdmission,
    has_unresolved_update,
)
from swarmpipe.coordinator.supervisor.aggregators import TileCustody
from swarmpipe.coordinator.supervisor.holders import count_hosts
from swarmpipe.coordinator.supervisor.repetition import Repetition
from swarmpipe.coordinator.supervisor.rollback import RollbackRound
from swarmpipe.coordinator.supervisor.round import Failed, Prepared, Round
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.protocol.peer_messages import Publish
from swarmpipe.protocol.referee_messages import CandidateStatus
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import StageRecord
from swarmpipe.runlog.messages import StagePrepared, StageStatus
from swarmpipe.runtime.timeouts import RESEND_INTERVAL_S

REDO_DELAY_S = 0.2
FIRST_CUTOFF_WAIT_STEPS = 20
MIN_LATE_INTERVAL_STEPS = 0.5  # The cutoff after a late one leaves the replicas this long for new updates.
ADVANCE_COUNT = 16  # of a round, while each replica sends one message; advancing it reads all replicas and tiles
MAX_ATTEMPT_COUNT = 3  # of a step, after which a round that fails with a few contributors is repeated without them
MIN_CONTRIBUTOR_FRACTION = 0.25  # Of the replicas. Fewer may be colluders that feign a partition.

ROUND_MESSAGE_TYPES = (
    Publish,
    messages.DocumentMissing,
    messages.TilesAggregated,
    messages.TilesProven,
    messages.TilesMissing,
    messages.StepStored,
    messages.StorageProof,
)


class StageSaver:
    """is_changed is set when the next StageStatus should be sent early."""

    def __init__(
        self,
        stage: StageEnvironment,
        members: Mapping[int, Member],
        offenses: OffenseTracker,
        statuses: Mapping[int, StageStatus],
        admission: AdmissionControl,
        audits: AuditScheduler,
        cutoff_time: float,
    ) -> None:
        self.round: Round | None = None
        self.cutoff_time = self._scheduled_time = max(cutoff_time, stage.now)
        self.is_changed = False
        self.abandoned = AbandonedUpdates(stage, members)
        self.custody = TileCustody(stage, members, offenses)
        self._stage, self._admission, self._audits = stage, admission, audits
        self._members = members
        self._offenses = offenses
        self._statuses = statuses
        self._repetition = Repetition(stage, members)
        self._record: StageRecord | None = None
        self._record_send_time = self._min_next_cutoff_time = self._commit_time = 0.0
        self._unread_count = 0  # of the round's messages since it was advanced
        self._failure = ""
        self._timeout_count = 0  # the rounds since the latest saved step that have failed after their timeout
        self._aggregation_s = 0.0  # the duration of the latest complete Aggregating phase
        self._failed_contributors: list[set[int]] = []  # by failed round since the latest saved step
        self._left_out_steps: dict[Member, int] = {}  # A member that a round did not reach first needs this step.

    def tick(self) -> None:
        stage = self._stage
        if self._is_record_empty() and is_step_empty(stage.state, self._statuses) and self._has_admissible_work():
            self.round, self.is_changed, self._left_out_steps = None, True, {}
            self._failed_contributors.clear()
            self._withdraw_record()
        if self.round and self._waits_for_minority(self.round):
            self._abandon_round("its contributors are late, and as many other replicas have updates by now")
        if stage.state.stop_reason and not self._members:  # The members return with the updates that the pause held.
            self.cutoff_time = stage.now + stage.config.membership.heartbeat_timeout_s
        can_start = self.round is None and self._is_cutoff_due() and not self._find_pause_reason()
        if can_start and not self.custody.awaits_holders(self._list_replicas(), self._scheduled_time):
            self._start_round()
        if self.round:
            self._advance_round(self.round)

    def handle_message(self, node_id: int, message: Any) -> None:
        """Handle one of ROUND_MESSAGE_TYPES."""
        if not ((current := self.round) and message.round_id == current.round_id and node_id in current.replicas):
            return
        if isinstance(message, messages.TilesAggregated):
            if statements := current.handle_aggregates(node_id, message):
                self._audits.on_aggregates(current.round_id, statements)
        elif isinstance(message, Publish):
            current.forwarder.forward_tile(node_id, message)
        elif isinstance(message, messages.TilesProven):
            if statements := current.replays.handle_proofs(node_id, message):
                self._audits.on_aggregates(current.round_id, statements)
        elif isinstance(message, messages.DocumentMissing):
            current.resend_documents(node_id)
        else:
            current.handle_storage(node_id, message)
        self._unread_count += 1
        if self._unread_count * ADVANCE_COUNT >= len(current.replicas):  # Otherwise the next tick does it.
            self._advance_round(current)

    def handle_candidate_status(self, status: CandidateStatus) -> None:
        if self.round:
            self.round.handle_candidate_status(status)
            self._advance_round(self.round)

    def remove_replica(self, node_id: int) -> None:
        self.is_changed = True
        if self.round:
            self.round.remove_replica(node_id)
        if self._record and any(holder.node_id == node_id for holder in self._record.holders):
            self._withdraw_record()

    def handle_step_saved(self, entry: entries.StepSaved, records: Sequence[StageRecord]) -> None:
        stage, record = self._stage, records[self._stage.stage_index]
        self.abandoned.handle_step_saved(record)
        if self.round and self.round.round_id == record.round_id:
            self.round.attribute_failures()
            left_out = [member for member, step in self._left_out_steps.items() if step == entry.step]
            self._left_out_steps = dict.fromkeys(self.round.unreachable.union(left_out), entry.step)
            self.custody.record_aggregators(self.round.assignments[i].owner for i in self.round.statements)
        self.round, self._record, self._failure, self._timeout_count = None, None, "", 0
        self._repetition = Repetition(stage, self._members, record)
        self._failed_contributors.clear()
        if entry.step == 0:
            self.custody.select_first_aggregators()
        self._commit_time, self._scheduled_time = stage.now, stage.now + entry.cutoff_delay_s
        self.cutoff_time = max(self._scheduled_time, self._min_next_cutoff_time)

    def handle_entry(self, entry: entries.Entry) -> None:
        """Call this after the roster has dismissed the nodes that entry excludes."""
        stage, state = self._stage, self._stage.state
        if entries.list_flags(entry):
            self._handle_flags()
        if isinstance(entry, entries.RollbackRequested | entries.RollbackCancelled | entries.TrainingEnded):
            self.round, self._failure, self.cutoff_time = None, "", stage.now
            self._repetition = Repetition(stage, self._members)
            self._withdraw_record()
        if isinstance(entry, entries.FlagOverturned) and self._record and state.find_record_fault(self._record):
            self._withdraw_record()  # The round creates another, without the checks that the flag has closed.
        if isinstance(entry, entries.RolesAssigned):
            self._record_send_time = 0.0
        if state.pause_entry_count == state.entry_count:
            self._extend_step_for_pause()

    def complete_status(self, status: StageStatus) -> StageStatus:
        next_step = self._stage.state.next_step
        return replace(
            status,
            pause_reason=self._failure if self.round else self._find_pause_reason() or self._failure,
            empty_step=next_step if self._is_record_empty() else -1,
            wait_reason=self.round.describe_wait() if self.round else "",
            prepared_step=self._record.step if self._record else -1,
            abandoned_step=next_step if self._repetition.awaits_leader else -1,
            is_salvaging=self._is_salvaging(),
            isolated_count=self._count_isolated(),
        )

    def is_status_outdated(self) -> bool:
        published = self._statuses.get(self._stage.stage_index) if self._repetition.awaits_leader else None
        return published is not None and published.is_salvaging != self._is_salvaging()

    def _handle_flags(self) -> None:
        self._admission.refuse_flagged_updates()
        if self.round and not self._stage.state.imposed_roots and self.round.has_flagged_input():
            self._repetition.first_round, self.is_changed = self.round, True
            self._abandon_round("the round depends on a flagged node")
        self.cutoff_time = max(self.cutoff_time, self._repetition.handle_flags(self._scheduled_time))

    def _is_salvaging(self) -> bool:
        return self._repetition.awaits_leader and self._stage.now < self.cutoff_time

    def _extend_step_for_pause(self) -> None:
        """Move the cutoff behind the microbatches in flight, or a worker that leaves during the pause loses hops."""
        stage, status = self._stage, self._statuses.get(0)
        if self.round:
            self._abandon_round("the run is paused")
        delay_s = max(stage.state.step_interval_s, status.traffic.round_trip_s if status else 0.0)
        self.cutoff_time = self._scheduled_time = stage.now + delay_s

    def _has_waiting_work(self) -> bool:
        admissions = self._admission.select_updates(members := self._list_replicas())
        return any(member.has_unsubmitted_work or has_unresolved_update(member, admissions) for member in members)

    def _list_replicas(self) -> list[Member]:
        stage = self._stage
        members = (member for member in self._members.values() if member.is_reachable)
        if stage.state.imposed_roots:
            members = (member for member in members if not member.is_audit_only)
        return [member for member in members if stage.state.rollback or member.is_synced(stage.state)]

    def _count_isolated(self) -> int:
        return sum(member.is_isolated for member in self._members.values())

    def _is_record_empty(self) -> bool:
        state = self._stage.state
        return self._record is not None and not self._record.has_work and state.step >= 0 and not state.rollback

    def _has_admissible_work(self) -> bool:
        return any(item.admitted for item in self._admission.select_updates(self._list_replicas()).values())

    def _is_cutoff_due(self) -> bool:
        """The first stage waits for a gradient, since an empty step would only age the microbatches in flight."""
        stage = self._stage
        if stage.now < self.cutoff_time or self._repetition.awaits_leader:
            return False
        is_early = stage.now < self.cutoff_time + stage.state.step_interval_s
        if stage.state.pause_entry_count and is_early and self._has_waiting_work():  # No later step can save it.
            return False
        is_waiting = (
            stage.layout.is_first
            and stage.state.step == stage.state.min_version
            and not stage.state.rollback
            and stage.now < self.cutoff_time + FIRST_CUTOFF_WAIT_STEPS * stage.state.step_interval_s
        )
        return not is_waiting or any(member.submitted for member in self._members.values())

    def _find_pause_reason(self) -> str:
        """Return why no round can start, or ""."""
        state = self._stage.state
        replicas = self._list_replicas()
        host_count = count_hosts(replicas)
        # Heartbeats lag a commit, so a replica that is one step behind counts as a holder until a round has failed.
        is_overdue = self._failure and self._stage.now > self._commit_time + state.config.membership.heartbeat_timeout_s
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

    def _select_participants(self) -> tuple[list[Member], dict[int, NodeAdmission]]:
        """Return the replicas and the admissions of a round that would start now."""
        replicas, failed_groups = self._list_replicas(), self._failed_contributors[MAX_ATTEMPT_COUNT - 1 :]
        min_count = max(MIN_HOLDER_COUNT, MIN_CONTRIBUTOR_FRACTION * len(replicas))
        omitted_ids = {node_id for group in failed_groups if len(group) < min_count for node_id in group}
        connected = [member for member in replicas if member.step >= self._left_out_steps.get(member, -1)]
        replicas = connected if count_hosts(connected) >= MIN_HOLDER_COUNT else replicas
        admissions = self._admission.select_updates(item for item in replicas if item.node_id not in omitted_ids)
        return replicas, self._repetition.reduce_admissions(admissions)

    def _waits_for_minority(self, current: Round) -> bool:
        """A round's deadlines follow the pace of most of its contributors, which may be few of the replicas.

        Each restart at least doubles the contributors, so a stage that is merely slow still finishes a round.
        """
        min_count = 2 * len(current.admitted)
        if not current.is_overdue() or min_count > sum(bool(member.submitted) for member in self._members.values()):
            return False
        return min_count <= sum(bool(item.admitted) for item in self._select_participants()[1].values())

    def _start_round(self) -> None:
        stage, replicas, excluded_ids = self._stage, self._list_replicas(), self._audits.list_barred_aggregators()
        if stage.state.imposed_roots:
            self.round = RollbackRound(
                stage, self._members, self._offenses, replicas, {}, [], None, self._timeout_count
            )
        else:
            (replicas, admissions), first_round = self._select_participants(), self._repetition.first_round
            contributors = [self._members[node_id] for node_id, item in admissions.items() if item.admitted]
            # After a timeout, a partition may have cut the aggregators off from the replicas that get microbatches.
            is_side = max(len(contributors), MIN_HOLDER_COUNT) >= MIN_CONTRIBUTOR_FRACTION * len(replicas)
            candidates = contributors if is_side and self._timeout_count > (len(contributors) == 1) else replicas
            first_owners = first_round.list_owners() if first_round else []
            assignments = self.custody.assign_tiles(candidates, excluded_ids, first_owners) if contributors else []
            self.round = Round(
                stage,
                self._members,
                self._offenses,
                replicas,
                admissions,
                assignments,
                first_round,
                self._timeout_count,
                self._aggregation_s,
                is_retry=bool(self._failed_contributors),
            )
        self._repetition.handle_round_started()
        # The leader schedules the next cutoff from _scheduled_time, so a late round would shorten the next step.
        late_s = stage.now - self._scheduled_time
        self._min_next_cutoff_time = stage.now + min(late_s, MIN_LATE_INTERVAL_STEPS * stage.state.step_interval_s)
        stage.emit("round_started", step=self.round.step, round_id=self.round.round_id)
        self.abandoned.handle_round_started()
        self._audits.follow_replays(self.round.replays)

    def _advance_round(self, current: Round) -> None:
        stage, self._unread_count = self._stage, 0
        current.advance_phase()
        if current.aggregation_s is not None:
            self._aggregation_s = current.aggregation_s
        if isinstance(current.phase, Failed):
            self._failure = current.phase.reason
            self._timeout_count += current.phase.is_timeout
            self._failed_contributors.append(set(current.admitted))
            self._left_out_steps = dict.fromkeys(current.unreachable, current.step)
            return self._abandon_round(self._failure)
        if not isinstance(current.phase, Prepared):
            return None
        if self._record is None:
            record = current.create_record(self._audits.get_outcomes())
            self._record, self._record_send_time = replace(record, abandoned_work=self.abandoned.stale_work), 0.0
            self.is_changed |= self._is_record_empty()
            phase_times = {name: round(time_s, 3) for name, time_s in current.phase_times.items()}
            stage.emit("round_prepared", step=current.step, **phase_times)
        if not self._record_send_time or stage.now >= self._record_send_time + RESEND_INTERVAL_S:
            self._record_send_time = stage.now
            self._send_prepared()
        return None

    def _abandon_round(self, reason: str) -> None:
        self._stage.emit("round_restarted", step=self._stage.state.next_step, reason=reason)
        self.round, self.cutoff_time = None, self._stage.now + REDO_DELAY_S
        self._withdraw_record()

    def _withdraw_record(self) -> None:
        if self._record:
            self._record = None
            self._send_prepared()

    def _send_prepared(self) -> None:
        leader_id = FIRST_COORDINATOR_ID + self._stage.state.leader_index
        message = StagePrepared(self._stage.stage_index, self._record, self._stage.state.entry_count)
        if self._record and self.round and isinstance(phase := self.round.phase, Prepared):
            message = replace(message, stored=phase.tally.lab_copy.status, passed_ids=phase.passed_ids)
        self._stage.send(leader_id, message)
