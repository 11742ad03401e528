"""Admits or refuses each submitted update, and tracks it until a saved step resolves it."""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.sessions import Member, SubmittedUpdate
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.grants import GrantTable
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.encoding import decode, unpack_ids
from swarmpipe.protocol.session_messages import SubmitUpdate
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Admission, HopRecord, UpdateHeader
from swarmpipe.runlog.entries import NodeWork, RefusalReason, StageRecord
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import ProtocolError


@dataclass
class NodeAdmission:
    resolved_sequence: int
    admitted: list[SubmittedUpdate] = field(default_factory=list)
    refused_hops: Counter[str] = field(default_factory=Counter)


class AdmissionControl:
    """Only admitted updates are sampled, so a node's real work bounds the checks that it can cause."""

    def __init__(
        self, stage: StageEnvironment, members: Mapping[int, Member], grants: GrantTable, audits: AuditScheduler
    ) -> None:
        self._stage = stage
        self._members = members
        self._grants = grants
        self._audits = audits

    def handle_submission(self, member: Member, message: SubmitUpdate) -> None:
        stage, state, node_id = self._stage, self._stage.state, member.node_id
        header = self._verify_header(member, message.header)
        if not header.offset_root:  # Its signer could use the summed offset of 0.5.0, which is only partly checked.
            raise ProtocolError(f"update {header.sequence} of node {node_id} has no offset_root")
        if not self._accepts_sequence(member, header.sequence):
            return
        if Blob(message.hop_records).root != header.hops_root:
            raise ProtocolError(f"the hop records of update {header.sequence} do not match its hops_root")
        records = [decode(chunk, HopRecord) for chunk in message.hop_records]
        grants = self._grants.read_submission(node_id, header, [record.grant.body for record in records])
        update = SubmittedUpdate(node_id, message.header.compute_id(), header, arrival_time=stage.now, grants=grants)
        grant_key = stage.secret.grant_signer.public_key
        earlier = message.admission.verify(Admission, grant_key) if message.admission else None
        if earlier and earlier.update_id != update.update_id:
            raise ProtocolError(f"update {header.sequence} of node {node_id} has the admission of another update")
        refusal = find_refusal(state, stage.stage_index, update, set())
        if refusal not in (None, "unleased_batch"):  # A fresh grant proves a lease that this log may still lack.
            update.refusal = refusal
        elif self._audits.awaits_detachment(node_id):
            update.refusal = "stale"
        elif not self._grants.consume_grants(update, grants):
            update.refusal = "duplicate_batch"
        else:
            self._audits.on_admitted(update, message.header, records, earlier)
        if update.refusal == "duplicate_batch":
            self._grants.record_duplicates(node_id, grants)
        self._add_update(member, update)

    def handle_abandonment(self, member: Member, signed: Signed) -> None:
        """Refuse an update that only a failed supervisor may have known. No grant confirms its dependencies."""
        stage, header = self._stage, replace(self._verify_header(member, signed), dependencies=b"")
        if header.stage_index == stage.stage_index and self._accepts_sequence(member, header.sequence):
            self._add_update(member, SubmittedUpdate(member.node_id, signed.compute_id(), header, "stale"))

    def handle_step_saved(self, record: StageRecord) -> None:
        for work in record.work + record.abandoned_work:
            if member := self._members.get(work.node_id):
                is_resolved = self._stage.state.ledger.get_balance(work.node_id).is_resolved
                member.submitted = {key: update for key, update in member.submitted.items() if not is_resolved(key)}

    def refuse_flagged_updates(self) -> None:
        """Workers drop the updates that depend on a flagged node at once, so an overturn must not admit them again."""
        for member in self._members.values():
            for update in member.submitted.values():
                if self._stage.state.depends_on_flagged(update.header.dependencies):
                    update.refusal = "flagged_dependency"

    def select_updates(self, replicas: Iterable[Member]) -> dict[int, NodeAdmission]:
        """Return by node id what a cutoff resolves. Only a paused node's own updates wait; journal/suspect-waits.md."""
        stage, paused_ids = self._stage, self._audits.excluded_ids
        return admit_updates(stage.state, stage.stage_index, replicas, lambda update: update.node_id in paused_ids)

    def _verify_header(self, member: Member, signed: Signed) -> UpdateHeader:
        header = signed.verify(UpdateHeader, self._stage.state.nodes[member.node_id].public_key)
        if signed.signer_id != member.node_id:
            raise ProtocolError(f"node {member.node_id} submitted an update of node {signed.signer_id}")
        return header

    def _accepts_sequence(self, member: Member, sequence: int) -> bool:
        state = self._stage.state
        is_known = sequence in member.submitted or state.ledger.get_balance(member.node_id).is_resolved(sequence)
        return not (is_known or state.has_training_ended)

    def _add_update(self, member: Member, update: SubmittedUpdate) -> None:
        if len(member.submitted) >= 2 * self._stage.config.max_unsaved_updates:
            del member.submitted[min(member.submitted)]  # An honest replica has dropped it as stale.
        member.submitted[update.header.sequence] = update


def has_unresolved_update(member: Member, admissions: Mapping[int, NodeAdmission]) -> bool:
    """Return whether member has submitted an update that admissions do not resolve."""
    admission = admissions.get(member.node_id) or NodeAdmission(-1)
    return max(member.submitted, default=-1) > admission.resolved_sequence


def find_refusal(
    state: RunState, stage_index: int, update: SubmittedUpdate, planned_ids: set[int]
) -> RefusalReason | None:
    """Return why update may not enter the next step beside the batches in planned_ids."""
    header = update.header
    overturned_ids = state.ledger.list_overturned_ids(header.version)
    is_unchecked = overturned_ids and overturned_ids & {update.node_id, *unpack_ids(header.dependencies)}
    if is_unchecked or state.depends_on_flagged(header.dependencies):
        return "flagged_dependency"
    balance = state.ledger.get_balance(update.node_id)
    if balance.is_forfeited(header.sequence):
        return "forfeited"
    if header.version >= state.min_version and header.arithmetic != state.config.model.arithmetic:
        return "wrong_arithmetic"
    return update.refusal or state.find_refusal(stage_index, header.version, header.batch_ids, planned_ids)


def admit_updates(
    state: RunState,
    stage_index: int,
    members: Iterable[Member],
    is_blocked: Callable[[SubmittedUpdate], bool] = lambda _: False,
) -> dict[int, NodeAdmission]:
    """Resolve each member's updates up to its first blocked one. Of two with a common batch, the first wins."""
    admissions: dict[int, NodeAdmission] = {}
    planned_ids: set[int] = set()
    for member in members:
        for sequence, update in sorted(member.submitted.items()):
            reason = find_refusal(state, stage_index, update, planned_ids)
            # A fresh grant proves a lease, so this log is behind. The update waits for the entry, or becomes stale.
            if reason == "unleased_batch" or (not reason and is_blocked(update)):
                break
            admission = admissions.setdefault(member.node_id, NodeAdmission(sequence))
            admission.resolved_sequence = sequence
            if reason:
                admission.refused_hops[reason] += len(update.header.batch_ids)
            else:
                admission.admitted.append(update)
                planned_ids.update(update.header.batch_ids)
    return admissions


def count_hops(headers: Iterable[UpdateHeader]) -> int:
    return sum(len(header.batch_ids) for header in headers)


class AbandonedUpdates:
    """The updates of ended sessions. A new session can submit them again, so they are refused only once stale."""

    def __init__(self, stage: StageEnvironment, members: Mapping[int, Member]) -> None:
        self.stale_work: list[NodeWork] = []  # at the start of the latest round
        self._stage = stage
        self._members = members
        self._headers: dict[int, dict[int, UpdateHeader]] = {}  # by node id and sequence
        self._submitted_keys: set[tuple[int, int]] = set()  # of the members' updates at the start of the latest round

    def add_session(self, member: Member) -> None:
        if headers := sorted(self._merge_headers(member.node_id, member).items()):
            self._headers[member.node_id] = dict(headers[-2 * self._stage.config.max_unsaved_updates :])

    def count_unsaved_hops(self) -> dict[int, int]:
        """Return by node id the unresolved hops of current and ended sessions."""
        members = self._members
        node_ids = self._headers.keys() | {key for key, member in members.items() if member.submitted}
        return {key: count_hops(self._merge_headers(key, members.get(key)).values()) for key in sorted(node_ids)}

    def handle_round_started(self) -> None:
        """A refusal resolves all earlier sequences, so it waits for the node's earlier submitted updates."""
        stage, self.stale_work = self._stage, []
        self._submitted_keys = {(key, sequence) for key, item in self._members.items() for sequence in item.submitted}
        self._remove_updates(self._submitted_keys)
        for node_id, headers in self._headers.items():
            member, sequence = self._members.get(node_id), max(headers)
            version = max(header.version for header in headers.values())
            is_stale = stage.state.find_refusal(stage.stage_index, version, [], set()) == "stale"
            if is_stale and not (member and min(member.submitted, default=sequence) < sequence):
                self.stale_work.append(NodeWork(node_id, sequence, [], 0.0, {"stale": count_hops(headers.values())}))

    def handle_step_saved(self, record: StageRecord) -> None:
        """A round also resolves the updates of the sessions that ended after its start."""
        ledger, refused_ids = self._stage.state.ledger, {work.node_id for work in record.abandoned_work}
        self._remove_updates(
            [
                (node_id, sequence)
                for node_id, headers in self._headers.items()
                for sequence in filter(ledger.get_balance(node_id).is_resolved, headers)
                if node_id in refused_ids or (node_id, sequence) in self._submitted_keys
            ]
        )

    def _merge_headers(self, node_id: int, member: Member | None) -> dict[int, UpdateHeader]:
        submitted = {sequence: update.header for sequence, update in member.submitted.items()} if member else {}
        return self._headers.get(node_id, {}) | submitted

    def _remove_updates(self, keys: Iterable[tuple[int, int]]) -> None:
        for node_id, sequence in keys:
            self._headers.get(node_id, {}).pop(sequence, None)
        self._headers = {node_id: headers for node_id, headers in self._headers.items() if headers}
