"""The failed replays that an earlier supervisor may have lost before it logged them."""

from collections.abc import Collection, Mapping

from msgspec.structs import replace

from swarmpipe.coordinator.audit.check_table import create_assignment, verify_attestation
from swarmpipe.coordinator.audit.logged_checks import compute_timeout_s, precedes_overturned_flag
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.protocol.audit_messages import (
    ACCUSATION_STEPS,
    AccusationRepeated,
    AuditAssignment,
    AuditReport,
    ReceiptTask,
    UpdateTask,
    Verdict,
)
from swarmpipe.protocol.contact import REFEREE_ID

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
        stage, state, task, signed = self._stage, self._stage.state, message.task, message.attestation
        if state.step > self._last_step or sender_id in self._assignments or sender_id not in self._members:
            return
        assignment = create_assignment(stage, signed.compute_id(), task, self._members[sender_id].contact, 0.0)
        if message.seed != assignment.seed or task.node_id not in state.nodes or state.is_convicted(task.node_id):
            return
        has_version = isinstance(task, UpdateTask | ReceiptTask)
        min_step = state.step - (0 if has_version else ACCUSATION_STEPS)  # An accuser keeps its copy no longer.
        if any(precedes_overturned_flag(state, node_id, task, min_step) for node_id in (task.node_id, sender_id)):
            return  # The operator may have overturned the flag of this very accusation.
        task.statement.verify_signature(state.nodes[task.node_id].public_key)
        verify_attestation(stage, sender_id, AuditReport(b"", 0, Verdict("failed"), signed), task.statement)
        timeout_s = compute_timeout_s(stage, task)
        self._assignments[sender_id] = replace(assignment, timeout_s=timeout_s, is_urgent=False, attestations=[signed])
        stage.send(REFEREE_ID, self._assignments[sender_id])

    def resend_assignments(self, running_ids: Collection[bytes]) -> None:
        """A referee has started. No step is saved without one, so that is within ACCEPTING_STEP_COUNT."""
        for assignment in self._assignments.values() if self._stage.state.step <= self._last_step else ():
            if assignment.task_id not in running_ids:
                self._stage.send(REFEREE_ID, assignment)
