"""Chooses the verifier of a check or a screen, and sends it the task."""

import contextlib
from collections import Counter
from collections.abc import Collection, Sequence

from swarmpipe.compression.activations import get_nominal_size
from swarmpipe.coordinator.stage_context import Member, StageContext
from swarmpipe.protocol.audit_messages import (
    MAX_OPEN_TASKS,
    NO_ROUTE_REASON,
    Attestation,
    AuditAssignment,
    AuditReport,
    ReceiptTask,
    ScreenTask,
    Task,
    TileTask,
    UpdateTask,
    Verdict,
)
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, REFEREE_ID, Contact
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Receipt, UpdateHeader
from swarmpipe.runtime.errors import ProtocolError

RANDOM_ATTEMPT_COUNT = 8
SLOW_SERVICE_RATIO = 3.0  # A replica whose service time exceeds the stage's median by this factor is the last choice.
MIN_TIMEOUT_S = 15.0
TIMEOUT_STEPS = 3
MIN_SCREEN_TIMEOUT_S = 4.5
SCREEN_TIMEOUT_STEPS = 2  # A round can occupy an honest uplink for a whole step, and a timeout makes a suspect.
AUDITED_PARAMETERS_PER_S = 1e6  # A replay downloads about 6 bits a parameter, at what training leaves of an uplink.
LOSSY_BYTES_PER_S = 40_000  # This is half of what one socket carries with 2% loss.
MAX_LOSSY_TIMEOUT_S = 120.0
MAX_TIMEOUT_DOUBLINGS = 4
MAX_DOUBLED_S = 600.0  # A longer timeout doubles only once, since the subject occupies one of the referee's slots.
REPORT_DELAY_S = 3.0

NO_REPORT = Verdict("deferred", "no report")


def is_eligible_verifier(stage: StageContext, subject: Member, node_id: int) -> bool:
    """The subject declares its own reachability, so that must not narrow the choice of its verifiers."""
    member = stage.members[node_id]
    return (
        member.host_id != subject.host_id
        and stage.state.nodes[node_id].account != stage.state.nodes[subject.node_id].account
        and _is_ready(stage, member)
        and stage.offenses.is_allowed(node_id, "audit")
    )


def _is_ready(stage: StageContext, member: Member) -> bool:
    is_active = (member.is_accepting or stage.state.has_training_ended) and not member.is_isolated
    return is_active and member.step >= max(stage.state.step - 1, 0)


def has_route_failed(verdict: Verdict) -> bool:
    """Return whether the referee got no answer. A subject with a session is reachable on at least one of its routes."""
    return verdict.reason == NO_ROUTE_REASON or (verdict.outcome == "unanswered" and not verdict.has_progress)


def verify_attestation(stage: StageContext, auditor_id: int, report: AuditReport, statement: Signed) -> Signed | None:
    """Return None if the report on statement has no result."""
    signed, verdict = report.attestation, report.verdict
    if verdict.outcome not in ("passed", "failed"):
        return None
    if signed is None or signed.signer_id != auditor_id:
        raise ProtocolError(f"the report of node {auditor_id} lacks its attestation")
    attestation = signed.verify(Attestation, stage.state.nodes[auditor_id].public_key)
    is_consistent = bool(verdict.witness) == (verdict.outcome == "passed")
    if attestation != Attestation(statement.compute_id(), verdict.witness) or not is_consistent:
        raise ProtocolError(f"the attestation of node {auditor_id} contradicts its report")
    return signed


class Verifiers:
    def __init__(self, stage: StageContext) -> None:
        self._stage = stage
        self._task_counts: Counter[tuple[int, bool]] = Counter()  # by verifier id and is_screen

    def select_verifier(self, subject_id: int, unusable_ids: Collection[int], is_screen: bool = False) -> int:
        """Return a random replica on another host and account, or the referee if none is eligible.

        Checks never displace a screen to the referee, which has no local weights and so raises more false alarms.
        """
        stage, subject = self._stage, self._stage.get_subject(subject_id)
        assert subject is not None

        def is_eligible(node_id: int) -> bool:
            is_free = self._task_counts[node_id, is_screen] < MAX_OPEN_TASKS and node_id not in unusable_ids
            return is_free and is_eligible_verifier(stage, subject, node_id)

        def is_slow(node_id: int) -> bool:
            return 0 < SLOW_SERVICE_RATIO * stage.typical_service_s < stage.members[node_id].service_s

        can_use_referee = stage.is_referee_available and REFEREE_ID not in unusable_ids
        needs_referee = subject.is_isolated or self._is_minority_active(is_screen)
        if not (node_ids := list(stage.members)) or (can_use_referee and needs_referee):
            return REFEREE_ID
        if sampled_ids := list(filter(is_eligible, stage.random.choices(node_ids, k=RANDOM_ATTEMPT_COUNT))):
            return min(sampled_ids, key=is_slow)
        return stage.random.choice(list(filter(is_eligible, node_ids)) or [REFEREE_ID])

    def start_attempt(
        self,
        verifier_id: int,
        task_id: bytes,
        task: Task,
        *,
        is_urgent: bool,
        failure_count: int = 0,
        attestations: Sequence[Signed] = (),
        max_step: int | None = None,
        update_sequence: int = -1,
        is_proxied: bool = False,
        source: Contact | None = None,
    ) -> float:
        """Send the assignment, and return when its report is overdue. source replaces the subject's contact."""
        stage, nodes, is_referee = self._stage, self._stage.state.nodes, verifier_id == REFEREE_ID
        first_s = self._get_timeout_s(task)
        timeout_s = min(first_s * (1 << min(failure_count, MAX_TIMEOUT_DOUBLINGS)), max(2 * first_s, MAX_DOUBLED_S))
        signer_ids = () if is_referee else _list_signer_ids(task)
        subject = stage.get_subject(task.node_id)
        contact = source or (subject.contact if subject else None)
        assert contact is not None
        session_stage_index = nodes[source.node_id].stage_index if source else stage.stage_index
        assignment = AuditAssignment(
            task_id=task_id,
            stage_index=stage.stage_index,
            task=task,
            seed=stage.secret.derive("seed", task.statement.compute_id() if source else task_id),
            contact=contact,
            public_keys={key: nodes[key].public_key for key in signer_ids if key in nodes},
            timeout_s=timeout_s,
            is_urgent=is_urgent,
            entry_count=stage.state.entry_count,
            attestations=list(attestations) if is_referee else [],
            max_step=max_step,
            update_sequence=update_sequence,
            proxy_id=FIRST_COORDINATOR_ID + stage.state.supervisor_indices[session_stage_index] if is_proxied else 0,
        )
        stage.send(verifier_id, assignment)
        self._task_counts[verifier_id, isinstance(task, ScreenTask)] += 1
        return stage.now + timeout_s + REPORT_DELAY_S

    def end_attempt(self, verifier_id: int, task: Task, verdict: Verdict | None) -> None:
        """verdict is None if the task was withdrawn."""
        stage = self._stage
        self._task_counts[verifier_id, isinstance(task, ScreenTask)] -= 1
        if verdict is None:
            return
        if verifier_id in stage.members:
            stage.offenses.record_outcome("auditing", verifier_id, has_failed=verdict is NO_REPORT)
        stage.emit(
            "audit_verdict",
            task=type(task).__name__,
            kind="screen" if isinstance(task, ScreenTask) else "check",
            check_id=b"" if isinstance(task, ScreenTask) else task.statement.compute_id(),
            subject_id=task.node_id,
            verifier_id=verifier_id,
            outcome=verdict.outcome,
            reason=verdict.reason,
            errors=verdict.errors,
            hop_count=len(task.statement.read(UpdateHeader).batch_ids) if isinstance(task, UpdateTask) else 0,
        )

    def _is_minority_active(self, is_screen: bool) -> bool:
        """Return whether most replicas are isolated or paused. The few colluders can then be all of the others.

        For a screen, only isolation counts, or every pause of the run would send its screens to the referee.
        """
        replicas = [member for member in self._stage.members.values() if member.step >= 0 or member.is_isolated]
        active_count = sum(not item.is_isolated if is_screen else _is_ready(self._stage, item) for item in replicas)
        return 2 * active_count < len(replicas)

    def _get_timeout_s(self, task: Task) -> float:
        if isinstance(task, ScreenTask):
            return max(MIN_SCREEN_TIMEOUT_S, SCREEN_TIMEOUT_STEPS * self._stage.state.step_interval_s)
        timeout_s = max(MIN_TIMEOUT_S, TIMEOUT_STEPS * self._stage.state.step_interval_s)
        if isinstance(task, UpdateTask):
            hop_bytes = sum(get_nominal_size(self._stage.config, is_gradient=value) for value in (False, True))
            tensor_bytes = hop_bytes * len(task.statement.read(UpdateHeader).batch_ids)
            timeout_s = max(timeout_s, min(MAX_LOSSY_TIMEOUT_S, tensor_bytes / LOSSY_BYTES_PER_S))
        if isinstance(task, UpdateTask | ReceiptTask):
            return max(timeout_s, self._stage.layout.parameter_count / AUDITED_PARAMETERS_PER_S)
        return timeout_s


def _list_signer_ids(task: Task) -> Sequence[int]:
    if isinstance(task, UpdateTask):
        return unpack_ids(task.statement.read(UpdateHeader).dependencies)
    if isinstance(task, ReceiptTask):
        with contextlib.suppress(ProtocolError):
            return [task.node_id, *unpack_ids(task.statement.read(Receipt).path)]
    return [task.node_id, *(task.admitted if isinstance(task, TileTask) else ())]
