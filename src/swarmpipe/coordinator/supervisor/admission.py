"""Admits or refuses each submitted update, and selects the admitted ones that may enter the next step."""

import itertools
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Set
from dataclasses import dataclass, field

from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.stage_context import Member, StageContext, SubmittedUpdate
from swarmpipe.coordinator.supervisor.delay_budget import ALL_SUSPECTS_ID, ALL_SUSPECTS_RATIO, DelayBudget
from swarmpipe.coordinator.supervisor.grants import GrantTable
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.encoding import decode, unpack_ids
from swarmpipe.protocol.session_messages import SubmitUpdate
from swarmpipe.protocol.work import Admission, HopRecord, UpdateHeader, is_arithmetic_allowed
from swarmpipe.runlog.entries import RefusalReason
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import ProtocolError


@dataclass
class NodeAdmission:
    resolved_sequence: int
    admitted: list[SubmittedUpdate] = field(default_factory=list)
    refused_hops: Counter[str] = field(default_factory=Counter)
    deferred_sequences: list[int] = field(default_factory=list)  # below resolved_sequence


class AdmissionControl:
    """Only admitted updates are sampled, so a node's real work bounds the checks that it can cause."""

    def __init__(
        self, stage: StageContext, grants: GrantTable, audits: AuditScheduler, statuses: Mapping[int, StageStatus]
    ) -> None:
        self._statuses = statuses
        self._stage = stage
        self._grants = grants
        self._audits = audits
        self._unscreened: list[SubmittedUpdate] = []  # of the latest round, whose screens were open at its cutoff
        self._restarted_step: int | None = None  # After this saved step, one of those screens has ended a round.
        self._overdue: list[SubmittedUpdate] = []  # Their screens were still running at a round's deadline.
        self.delays = DelayBudget()
        self._delay_time = stage.now

    def handle_submission(self, member: Member, message: SubmitUpdate) -> None:
        stage, state, node_id = self._stage, self._stage.state, member.node_id
        header = message.header.verify(UpdateHeader, state.nodes[node_id].public_key)
        if message.header.signer_id != node_id:
            raise ProtocolError(f"node {node_id} submitted an update of node {message.header.signer_id}")
        is_known = header.sequence in member.submitted or state.ledger.get_balance(node_id).is_resolved(header.sequence)
        if is_known or state.has_training_ended:
            return
        if Blob(message.hop_records).root != header.hops_root:
            raise ProtocolError(f"the hop records of update {header.sequence} do not match its hops_root")
        records = [decode(chunk, HopRecord) for chunk in message.hop_records]
        grants = self._grants.read_submission(node_id, header, [record.grant.body for record in records])
        update = SubmittedUpdate(node_id, message.header.compute_id(), header, arrival_time=stage.now)
        grant_key = stage.secret.grant_signer.public_key
        earlier = message.admission.verify(Admission, grant_key) if message.admission else None
        if earlier and earlier.update_id != update.update_id:
            raise ProtocolError(f"update {header.sequence} of node {node_id} has the admission of another update")
        refusal = find_refusal(state, stage.stage_index, update, set())
        if refusal not in (None, "unleased_batch"):  # A fresh grant proves a lease that this log may still lack.
            update.refusal = refusal
        elif not self._grants.consume_grants(update, grants):
            update.refusal = "duplicate_batch"
        else:
            self._audits.on_admitted(update, message.header, records, earlier)
        if len(member.submitted) >= 2 * stage.config.max_unsaved_updates:
            del member.submitted[min(member.submitted)]  # An honest replica has dropped it as stale.
        member.submitted[header.sequence] = update

    def refuse_flagged_updates(self) -> None:
        """Workers drop the updates that depend on a flagged node at once, so an overturn must not admit them again."""
        for member in self._stage.members.values():
            for update in member.submitted.values():
                if self._stage.state.depends_on_flagged(update.header.dependencies):
                    update.refusal = "flagged_dependency"

    def select_updates(self, replicas: Iterable[Member]) -> dict[int, NodeAdmission]:
        """Return by node id what a cutoff resolves. The other updates stay submitted for a later step."""
        state, stage_index = self._stage.state, self._stage.stage_index

        def is_blocked(update: SubmittedUpdate) -> bool:
            """At its last cutoff, an update enters the round with its screen open, and the record waits for that."""
            if update.node_id in self._audits.excluded_ids:
                return True
            if not self._audits.is_screen_open(update):
                return False
            if self._restarted_step == state.step or self._exceeds_delay_budget(update):
                return True
            return not self._is_last_cutoff(self._stage.members[update.node_id])

        return admit_updates(state, stage_index, replicas, is_blocked, self._list_suspects())

    def on_round_started(self, admitted: Mapping[int, list[SubmittedUpdate]]) -> None:
        self._unscreened = list(filter(self._audits.is_screen_open, itertools.chain(*admitted.values())))

    def awaits_screen(self) -> bool:
        """Return whether the screen of an update in the latest round can still get a report."""
        return any(map(self._audits.is_screen_open, self._unscreened))

    def take_screen_failure(self, deadline: float) -> bool:
        """Return whether the latest round must be repeated without its unscreened updates.

        That is so if the subject of such a screen is suspect or absent, or if the screen is still running at deadline.
        No later round of that step admits an update with an open screen, so this happens once.
        """
        stage, node_ids = self._stage, {update.node_id for update in self._unscreened}
        self._unscreened = list(filter(self._audits.is_screen_open, self._unscreened))
        live_ids = {key for key in node_ids if key in stage.members and not stage.members[key].is_silent}
        if is_overdue := stage.now >= deadline and self.awaits_screen():
            self._overdue = self._unscreened
        if has_failed := is_overdue or node_ids != live_ids - self._audits.suspect_ids:
            self._restarted_step, self._unscreened = stage.state.step, []
        return has_failed

    def has_expiring_update(self, cutoff_time: float) -> bool:
        """Return whether a suspect, or a screen from before cutoff_time, affects an update at its last cutoff.

        A node whose delay budget is exhausted does not count.
        """
        suspect_ids = self._list_suspects()
        exhausted_ids = set(filter(self.delays.is_exhausted, suspect_ids))
        has_budget = suspect_ids != exhausted_ids and not self.delays.is_exhausted(ALL_SUSPECTS_ID)
        for member in self._list_expiring_members() if has_budget else ():
            for update in self._list_expiring_updates(member):
                if depends_on_suspect(update, suspect_ids) and not depends_on_suspect(update, exhausted_ids):
                    return True
        screened = (update for update in self._list_awaited_screens() if update.arrival_time <= cutoff_time)
        return not all(map(self._exceeds_delay_budget, screened))

    def track_delays(self, cutoff_time: float, screen_wait_s: float) -> None:
        """Duplicate the late screens that a cutoff needs, and charge the time after cutoff_time to the delay budgets.

        Every stage charges every suspect, whether or not it waits, so the stages' budgets of a node do not add up.
        """
        now = self._stage.now
        delay_s, self._delay_time = now - max(cutoff_time, self._delay_time), now
        late_updates = list(filter(self._is_screen_late, self._list_awaited_screens()))
        if delay_s > 0:
            suspect_ids, delay = self._list_suspects(), delay_s / screen_wait_s
            if not all(map(self.delays.is_exhausted, suspect_ids)):
                self.delays.add_delay([ALL_SUSPECTS_ID], delay / ALL_SUSPECTS_RATIO)
            self.delays.add_delay(suspect_ids.union(update.node_id for update in late_updates), delay)

    def list_blocking_suspects(self) -> set[int]:
        """Return the suspects that hold back work of this stage until more steps are saved."""
        stage, dependency_ids = self._stage, set[int]()
        if suspect_ids := self._list_suspects():
            for update in (update for member in stage.members.values() for update in member.submitted.values()):
                if not find_refusal(stage.state, stage.stage_index, update, set()):
                    dependency_ids.update(unpack_ids(update.header.dependencies))
        return suspect_ids & dependency_ids

    def _is_last_cutoff(self, member: Member) -> bool:
        return bool(self._list_expiring_updates(member))

    def _list_expiring_members(self) -> list[Member]:
        return [item for item in self._stage.members.values() if not item.is_isolated and self._is_last_cutoff(item)]

    def _list_expiring_updates(self, member: Member) -> list[SubmittedUpdate]:
        """Return the updates of member that are stale after the next step, and that a verdict could still admit."""
        state = self._stage.state
        version = state.step - state.config.pipeline.max_staleness
        return [update for update in member.submitted.values() if update.header.version == version]

    def _list_awaited_screens(self) -> list[SubmittedUpdate]:
        """Return the updates with a running screen whose node has an update at its last cutoff."""
        updates = (update for member in self._list_expiring_members() for update in member.submitted.values())
        return list(filter(self._audits.is_screen_open, updates))

    def _is_screen_late(self, update: SubmittedUpdate) -> bool:
        return self._stage.now > update.arrival_time + self._stage.state.step_interval_s / 4

    def _exceeds_delay_budget(self, update: SubmittedUpdate) -> bool:
        is_late = self._is_screen_late(update) and self.delays.is_exhausted(update.node_id)
        return (is_late or update in self._overdue) and self._audits.is_screen_open(update)

    def _list_suspects(self) -> set[int]:
        """A status is earlier than the log, but is missing after a restart, and old if its link is down."""
        stage_index = self._stage.stage_index
        other_statuses = (status for index, status in self._statuses.items() if index != stage_index)
        return self._audits.suspect_ids.union(*(status.suspect_ids for status in other_statuses))


def depends_on_suspect(update: SubmittedUpdate, suspect_ids: Set[int]) -> bool:
    return bool(suspect_ids) and not suspect_ids.isdisjoint(unpack_ids(update.header.dependencies))


def has_unresolved_update(member: Member, admissions: Mapping[int, NodeAdmission]) -> bool:
    """Return whether member has submitted an update that admissions do not resolve."""
    admission = admissions.get(member.node_id) or NodeAdmission(-1)
    return bool(admission.deferred_sequences) or max(member.submitted, default=-1) > admission.resolved_sequence


def find_refusal(
    state: RunState, stage_index: int, update: SubmittedUpdate, planned_ids: set[int]
) -> RefusalReason | None:
    """Return why update may not enter the next step beside the batches in planned_ids."""
    header = update.header
    if state.depends_on_flagged(header.dependencies):
        return "flagged_dependency"
    balance = state.ledger.get_balance(update.node_id)
    if balance.is_forfeited(header.sequence):
        return "forfeited"
    account = state.nodes[update.node_id].account
    if header.version >= state.min_version and not is_arithmetic_allowed(state.config, header.arithmetic, account):
        return "wrong_arithmetic"
    return update.refusal or state.find_refusal(stage_index, header.version, header.batch_ids, planned_ids)


def admit_updates(
    state: RunState,
    stage_index: int,
    members: Iterable[Member],
    is_blocked: Callable[[SubmittedUpdate], bool] = lambda _: False,
    suspect_ids: Set[int] = frozenset(),
) -> dict[int, NodeAdmission]:
    """Resolve each member's updates up to its first blocked one. Of two with a common batch, the first wins.

    An update that depends on suspect_ids is deferred, but does not delay its member's later updates.
    """
    admissions: dict[int, NodeAdmission] = {}
    planned_ids: set[int] = set()
    for member in members:
        deferred_sequences: list[int] = []
        for sequence, update in sorted(member.submitted.items()):
            reason = find_refusal(state, stage_index, update, planned_ids)
            # A fresh grant proves a lease, so this log is behind. The update waits for the entry, or becomes stale.
            if reason == "unleased_batch" or (not reason and is_blocked(update)):
                break
            if not reason and depends_on_suspect(update, suspect_ids):
                deferred_sequences.append(sequence)
                continue
            admission = admissions.setdefault(member.node_id, NodeAdmission(sequence))
            admission.resolved_sequence, admission.deferred_sequences = sequence, list(deferred_sequences)
            if reason:
                admission.refused_hops[reason] += len(update.header.batch_ids)
            else:
                admission.admitted.append(update)
                planned_ids.update(update.header.batch_ids)
    return admissions
