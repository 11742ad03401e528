"""The stage records and check events of releases up to 0.5.0. Frozen: fields that nothing reads are omitted or Any."""

from typing import Any, Generic, TypeVar

import msgspec

PRICE_SCALE = 100
Outcomes = TypeVar("Outcomes")


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    pass


class Update(Record, frozen=True):
    sequence: int
    update_id: bytes
    version: int
    batch_ids: list[int]
    is_sampled: bool


class Work(Record, frozen=True):
    node_id: int
    resolved_sequence: int
    updates: list[Update]
    delivered_share: float
    refused_hops: dict[str, int]
    excused_share: float = 0.0
    has_slow_uplink: bool = False
    deferred_sequences: list[int] = []

    @property
    def is_delivered(self) -> bool:
        return self.delivered_share >= 0.5 or self.has_slow_uplink


class CheckOpened(Record, frozen=True, tag=0):
    check_id: bytes
    node_id: int
    step: int
    sequence: int  # The update that the checked statement commits to, or -1.
    task: bytes = b""
    is_routine: bool = False
    sampled_sequence: int = -1  # The update whose admission drew the check, or -1.


class CheckProgress(Record, frozen=True, tag=1):
    check_id: bytes
    node_id: int
    state: bytes
    needs_review: bool = True


class CheckClosed(Record, frozen=True, tag=2):
    check_id: bytes
    node_id: int
    outcome: str
    auditor_ids: list[int] = []
    audit_amount: int = 0
    last_sequence: int = -1
    suspicion_step: int = -1
    needs_review: bool = True
    void_sequence: int = -1


class CheckOrigin(Record, frozen=True):
    """CheckOpened.task"""

    task: Any
    incarnation: int | None  # of the process that held the evidence in memory; None if it had to be on disk
    update_sequence: int = -1
    update_id: bytes = b""  # The evidence is part of this update's, which is on disk.
    is_last_update: bool = False
    is_stored: bool = False


class CheckState(Record, frozen=True):
    """CheckProgress.state"""

    is_disputed: bool = False


Penalty = tuple[int, str, list[str], int, int, int]  # node id, kind, duties, level, until_step, first_covered_id


class CheckOutcomes(Record, frozen=True, tag=3):
    """Of log format 3: releases 0.4.0 and 0.5.0."""

    checks: list[CheckOpened | CheckProgress | CheckClosed] = []
    penalties: list[Penalty] = []
    hop_price: int = PRICE_SCALE


class AuditPass(Record, frozen=True):
    node_id: int
    sequence: int  # The update may be saved before, with or after this record.
    auditor_id: int
    hop_count: int
    update_id: bytes = b""  # 0.1.0 did not store it.


class AuditedUpdate(Record, frozen=True):
    node_id: int
    sequence: int
    update_id: bytes = b""


class AuditProgress(Record, frozen=True):
    node_id: int
    sequence: int
    unanswered_s: float
    was_delayed: bool  # The referee failed to verify the update while the node was connected.


class AuditOutcomes(Record, frozen=True):
    """Of log formats 1 and 2. Release 0.3.0 stored all fields, and the earlier ones a prefix."""

    passes: list[AuditPass] = []
    expired_ids: list[int] = []
    waivers: list[AuditedUpdate] = []  # 0.2.0 paid these updates, which it could not verify, as audit credit.
    penalties: list[Penalty] = []
    samples: list[AuditedUpdate] = []
    progress: list[AuditProgress] = []
    mismatches: list[AuditedUpdate] = []  # A replay differed slightly, which voided only the update.
    unverified_ids: list[int] = []
    last_sequences: dict[int, int] = {}  # Of the expired and unverified nodes.
    hop_price: int = 0  # Steps without a price paid one credit a hop, and their escrow counted updates.


class StageRecord(Record, Generic[Outcomes], frozen=True):
    stage_index: int
    step: int
    round_id: bytes
    update_root: bytes
    weights_root: bytes
    holders: list[Any]
    work: list[Work]
    dependencies: bytes
    tiles: Any  # No later release can use the optimizer states of formats 1 and 2.
    audits: Outcomes
    scores: list[Any] = []
    abandoned_work: list[Work] = []
