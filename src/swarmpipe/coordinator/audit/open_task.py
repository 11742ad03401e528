"""A supervisor's record of one task."""

from dataclasses import dataclass, field
from typing import cast

from swarmpipe.coordinator.audit.transitions import Kind, State
from swarmpipe.coordinator.stage_context import StageContext, SubmittedUpdate
from swarmpipe.protocol.audit_messages import Task, TileTask
from swarmpipe.protocol.work import AggregateStatement
from swarmpipe.runlog.entries import AuditSample


@dataclass(eq=False)
class OpenTask:
    kind: Kind
    task_id: bytes
    task: Task
    seed: bytes
    opened_s: float
    opened_step: int
    holder_ids: list[int]  # the first must be a member for the task to proceed
    update: AuditSample | None = None  # of holder_ids[0]; it is retained while the task is open, except for a screen
    first_sequence: int | None = None  # the holder keeps the tensors of this update and later ones in memory
    blame_until_step: float = float("inf")  # after it, an honest holder may have released the evidence
    state: State = "queued"
    verifier_id: int = 0  # 0 while unassigned
    assigned_s: float = 0.0
    due_s: float = 0.0  # of the report, or of the next assignment
    tried_ids: set[int] = field(default_factory=set)
    referee_attempt_count: int = 0
    invalid_count: int = 0  # the referee's verdicts "unable"
    missing_count: int = 0  # the referee's verdicts "missing_step"
    overdue_id: int = 0  # the holder that did not answer the referee's latest attempt
    unanswered_s: float = 0.0
    counted_until_s: float = 0.0  # in the settlement, the end of the latest interval that unanswered_s includes
    was_delayed: bool = False
    is_unsubmitted: bool = False  # it checks an update that its signer used in an offset, but did not submit
    disputed_id: int = 0
    reporter_id: int = 0
    is_refutable: bool = True  # a pass by the referee shows that the reporter erred
    disputed_step: int = 0  # the latest saved step at the dispute
    is_alarm: bool = False  # the dispute comes from a screen or a statistic, not from an exact replay
    disputed_s: float = 0.0
    has_second_opinion: bool = False  # requested, whatever its result
    is_suspicion_lifted: bool = False

    @property
    def holder_id(self) -> int:
        return self.holder_ids[0]

    @property
    def pinned_inputs_root(self) -> bytes | None:
        is_tile_check = self.kind == "spot_check" and isinstance(self.task, TileTask)
        return cast(TileTask, self.task).statement.read(AggregateStatement).inputs_root if is_tile_check else None

    @property
    def pins_evidence(self) -> bool:
        return bool(self.pinned_update or self.pinned_inputs_root)

    @property
    def pinned_update(self) -> AuditSample | None:
        return None if self.kind == "screen" else self.update


def derive_seed(stage: StageContext, identity: bytes) -> bytes:
    """Every task of an update has its id as identity, so that its holder may release the tiles that none reads."""
    return stage.secret.derive("seed", identity)


def describe_update(stage: StageContext, update: SubmittedUpdate) -> AuditSample:
    header, step = update.header, stage.state.step
    return AuditSample(
        update.node_id, header.sequence, update.update_id, len(header.batch_ids), step, header.dependencies
    )


def create_task(
    stage: StageContext,
    kind: Kind,
    task: Task,
    identity: bytes,
    holder_ids: list[int],
    update: AuditSample | None = None,
) -> OpenTask:
    """Return a task that is not yet open. Tasks with the same identity have the same seed."""
    task_id = stage.secret.derive("assignment", type(task).__name__, task.node_id, identity)[:16]
    seed = derive_seed(stage, identity)
    return OpenTask(kind, task_id, task, seed, stage.now, stage.state.step, holder_ids, update)
