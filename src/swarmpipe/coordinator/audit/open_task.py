"""A supervisor's record of one audit, screen or recheck."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from swarmpipe.protocol.audit_messages import Task


@dataclass
class OpenTask:
    """A sampled update (sequence is set) stays open until it is resolved. Any other task is a spot check and lapses."""

    task_id: bytes
    task: Task
    seed: bytes
    opened_s: float
    step: int  # the latest saved step when the audited work was submitted
    holder_ids: list[int]  # the first must be a member for the task to proceed
    signer_ids: Iterable[int] = ()  # whose public keys an auditor needs, besides those of holder_ids
    update_id: bytes = b""  # of holder_ids[0]; its evidence is retained while the task is open
    sequence: int | None = None
    deadline_s: float = float("inf")  # of a sampled update
    hop_count: int = 0
    first_sequence: int | None = None  # the holder keeps the tensors of this update and later ones in memory
    needs_referee: bool = False
    verifier_id: int = 0  # 0 while unassigned
    due_s: float = 0.0  # of the report, or of the next assignment
    tried_ids: set[int] = field(default_factory=set)
    referee_attempt_count: int = 0
    invalid_count: int = 0  # the referee's verdicts "unable"
    was_referee_down: bool = False  # a busy referee does not count, since accomplices can occupy its slots
    is_contested: bool = False  # a verifier found a fault, or did not get the evidence
    disputed_id: int = 0
    reporter_id: int = 0
    disputed_step: int = 0  # the latest saved step at the dispute
    is_alarm: bool = False  # the dispute comes from a screen or a statistic, not from an exact replay
