"""The failed replays that an earlier supervisor may have lost before it logged them."""

from collections.abc import Collection, Mapping

from swarmpipe.coordinator.audit.check_table import derive_seed
from swarmpipe.coordinator.audit.logged_checks import compute_timeout_s
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.protocol.audit_messages import AccusationRepeated, Attestation, AuditAssignment
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.runtime.errors import ProtocolError

ACCEPTING_STEP_COUNT = 2  # after a supervisor's start


class RepeatedAccusations:
    """The referee replays each from the accuser's copy, and flags whoever has signed something false.

    No check opens, because the subject may have released the evidence. Each auditor can cause one such replay.
    """

    def __init__(self, stage: StageEnvironment, members: Mapping[int, Member]) -> None:
        self._stage = stage
        self._members = members
        self._last_step = stage.state.step + ACCEPTING_STEP_COUNT
        self._assignments: dict[int, AuditAssignment] = {}  # by accuser id

    def handle_accusation(self, sender_id: int, message: AccusationRepeated) -> None:
        stage, state, task = self._stage, self._stage.state, message.task
        if state.step > self._last_step or sender_id in self._assignments or sender_id not in self._members:
            return
        if message.seed != derive_seed(stage, task) or task.node_id not in state.nodes or task.node_id in state.flags:
            return
        if any(state.ledger.get_balance(node_id).overturn_entry_count for node_id in (task.node_id, sender_id)):
            return  # The operator may have overturned the flag of this very accusation.
        attestation = message.attestation.verify(Attestation, state.nodes[sender_id].public_key)
        task.statement.verify_signature(state.nodes[task.node_id].public_key)
        if (message.attestation.signer_id, attestation) != (sender_id, Attestation(task.statement.compute_id(), b"")):
            raise ProtocolError(f"the accusation of node {sender_id} lacks its attestation")
        self._assignments[sender_id] = assignment = AuditAssignment(
            task_id=message.attestation.compute_id(),
            stage_index=stage.stage_index,
            task=task,
            seed=message.seed,
            contact=self._members[sender_id].contact,
            public_keys={},
            timeout_s=compute_timeout_s(stage, task),
            is_urgent=False,
            entry_count=state.entry_count,
            attestations=[message.attestation],
        )
        stage.send(REFEREE_ID, assignment)

    def resend_assignments(self, running_ids: Collection[bytes]) -> None:
        """A referee has started. No step is saved without one, so that is within ACCEPTING_STEP_COUNT."""
        for assignment in self._assignments.values() if self._stage.state.step <= self._last_step else ():
            if assignment.task_id not in running_ids:
                self._stage.send(REFEREE_ID, assignment)
