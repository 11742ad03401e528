"""Admits or refuses each submitted update, and selects the admitted ones that may enter the next step."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.stage_context import Member, StageContext, SubmittedUpdate
from swarmpipe.coordinator.supervisor.grants import GrantTable
from swarmpipe.protocol.encoding import encode_blob
from swarmpipe.protocol.session_messages import SubmitUpdate
from swarmpipe.protocol.work import UpdateHeader, is_arithmetic_allowed
from swarmpipe.runlog.entries import RefusalReason
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import ProtocolError


@dataclass
class NodeAdmission:
    resolved_sequence: int
    admitted: list[SubmittedUpdate] = field(default_factory=list)
    refused_hops: Counter[str] = field(default_factory=Counter)


class AdmissionControl:
    """Only admitted updates are sampled, so a node's real work bounds the checks that it can cause."""

    def __init__(self, stage: StageContext, grants: GrantTable, audits: AuditScheduler) -> None:
        self._stage = stage
        self._grants = grants
        self._audits = audits

    def handle_submission(self, member: Member, message: SubmitUpdate) -> None:
        stage, state, node_id = self._stage, self._stage.state, member.node_id
        header = message.header.verify(UpdateHeader, state.nodes[node_id].public_key)
        if message.header.signer_id != node_id:
            raise ProtocolError(f"node {node_id} submitted an update of node {message.header.signer_id}")
        is_known = header.sequence in member.submitted or header.sequence <= state.resolved_sequences.get(node_id, -1)
        if is_known or state.has_training_ended:
            return
        grants = self._grants.read_submission(node_id, header, message.grants)
        update = SubmittedUpdate(node_id, encode_blob(message.header).root, header)
        refusal = find_refusal(state, stage.stage_index, update, set())
        if refusal not in (None, "unleased_batch"):  # A fresh grant proves a lease that this log may still lack.
            update.refusal = refusal
        elif not self._grants.consume_grants(update, grants):
            update.refusal = "duplicate_batch"
        else:
            update.is_sampled = self._audits.on_submitted(update, message.clearance)
        if len(member.submitted) >= 2 * stage.config.max_unsaved_updates:
            del member.submitted[min(member.submitted)]  # An honest replica has dropped it as stale.
        member.submitted[header.sequence] = update

    def select_updates(self, replicas: Iterable[Member]) -> dict[int, NodeAdmission]:
        """Return by node id what a cutoff resolves. The other updates stay submitted for a later step."""
        members = (member for member in replicas if member.node_id not in self._audits.excluded_ids)
        return admit_updates(self._stage.state, self._stage.stage_index, members)


def find_refusal(
    state: RunState, stage_index: int, update: SubmittedUpdate, planned_ids: set[int]
) -> RefusalReason | None:
    """Return why update may not enter the next step beside the batches in planned_ids."""
    header = update.header
    if state.depends_on_flagged(header.dependencies):
        return "flagged_dependency"
    if state.ledger.get_balance(update.node_id).is_forfeited(header.sequence):
        return "forfeited"
    if update.is_mismatched:
        return "mismatch"
    if not is_arithmetic_allowed(state.config, header.arithmetic, state.nodes[update.node_id].account):
        return "wrong_arithmetic"
    return update.refusal or state.find_refusal(stage_index, header.version, header.batch_ids, planned_ids)


def admit_updates(state: RunState, stage_index: int, members: Iterable[Member]) -> dict[int, NodeAdmission]:
    """Resolve every submitted update of members. Of two with a common batch, the earlier member's wins."""
    admissions: dict[int, NodeAdmission] = {}
    planned_ids: set[int] = set()
    for member in members:
        for sequence, update in sorted(member.submitted.items()):
            admission = admissions.setdefault(member.node_id, NodeAdmission(sequence))
            admission.resolved_sequence = sequence
            if reason := find_refusal(state, stage_index, update, planned_ids):
                admission.refused_hops[reason] += len(update.header.batch_ids)
            else:
                admission.admitted.append(update)
                planned_ids.update(update.header.batch_ids)
    return admissions
