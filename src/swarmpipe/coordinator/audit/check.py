"""A supervisor's record of one open check, and its form in the log."""

from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from swarmpipe.protocol.audit_messages import Attestation, CheckTask, Outcome
from swarmpipe.protocol.contact import REFEREE_ID, Contact
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.signing import Signed
from swarmpipe.runlog.credit.balance import OpenCheck
from swarmpipe.runlog.entries import CheckOpened
from swarmpipe.runlog.state import RunState

EARLIER_INCARNATION = 0  # No process has this number.


class Queued(NamedTuple):
    """The check waits until due_s, and then for its subject to be connected and to have a free upload slot."""

    due_s: float = 0.0


class WithPeer(NamedTuple):
    """Another replica replays the statement. It can pass the check or dispute it, but cost the subject nothing."""

    due_s: float
    auditor_id: int
    timeout_s: float


class WithReferee(NamedTuple):
    """The referee replays the statement, and its verdict is final."""

    due_s: float
    start_s: float
    is_proxied: bool = False  # It fetches the evidence through the supervisor.


Phase = Queued | WithPeer | WithReferee


class Progress(msgspec.Struct, array_like=True):
    """The state of a check that survives a failover."""

    is_disputed: bool = False  # An alarm or an attestation contradicts the statement, so its subject is a suspect.
    was_delayed: bool = False  # The referee failed to judge it while the subject was connected.
    unanswered_s: float = 0.0  # The subject was absent or silent for this long while the lab was reachable.
    settlement_s: float = 0.0  # The part of unanswered_s since training ended, without that of uploads in progress.
    is_screen_unresolved: bool = False  # Its screen has no accepted result, so its subject is a suspect.
    screener_id: int = 0  # This node raised an alarm on the statement.
    # Check.create_progress sets the other fields.
    is_overdue: bool = False
    attestations: list[Signed] = []  # Only the referee can decide between these.
    entry_count: int = 0  # The log's length at the time of this state.
    is_excusable: bool = True  # False replaces Origin.incarnation with None.
    excused_s: float = 0.0  # The value of unanswered_s at the latest call of record_delay.

    def record_delay(self) -> None:
        """The referee has failed to judge the check while the subject was connected."""
        self.was_delayed, self.excused_s = True, self.unanswered_s

    @property
    def defers_consumers(self) -> bool:
        """A forger could otherwise prevent every alarm by serving no screen."""
        return self.is_disputed or self.is_screen_unresolved


class Origin(msgspec.Struct, frozen=True, array_like=True):
    task: CheckTask
    # The process that held the evidence in memory. None means that the subject had to store it before submitting.
    incarnation: int | None
    update_sequence: int = -1  # The update that is paid for the statement, if one was admitted when the check opened.
    update_id: bytes = b""  # The evidence is part of this update's, which the subject synced before its submission.
    is_last_update: bool = False  # Every node gets this check when training ends, so no timeout may void its credit.
    is_stored: bool = False  # The subject synced the evidence before it sent the statement.
    is_sampled: bool = False  # The admission of update_id drew this check, so that update is paid only after a pass.
    contact: Contact | None = None  # With can_void_credit, the subject's, which a new supervisor may never see.

    @property
    def can_void_credit(self) -> bool:
        """Whether a subject that never returns loses credit."""
        return self.incarnation is None or self.is_sampled

    @property
    def survives_restart(self) -> bool:
        """Whether every later process of the subject has the evidence on disk."""
        return self.is_stored or bool(self.update_id)


@dataclass(eq=False)
class Check:
    opened: CheckOpened
    origin: Origin
    progress: Progress = field(default_factory=Progress)
    phase: Phase = field(default_factory=Queued)
    attestations: list[Signed] = field(default_factory=list)
    failures: list[tuple[int, Outcome]] = field(default_factory=list)  # These verifiers left the check undecided.
    is_durable: bool = False  # It awaits an absent subject. Routine checks start without that.
    is_restored: bool = False  # An earlier supervisor may have assigned it to any replica.
    awaits_screen: bool = False  # CheckTable derives progress.is_screen_unresolved from this.
    has_repeated_screen: bool = False  # A second screen can end that suspicion without this check.

    @classmethod
    def create(cls, origin: Origin, step: int, sequence: int) -> "Check":
        statement = origin.task.statement
        is_routine = origin.incarnation is not None
        opened = CheckOpened(statement.compute_id(), statement.signer_id, step, sequence, encode(origin), is_routine)
        if origin.is_sampled:
            opened = replace(opened, sampled_sequence=origin.update_sequence)
        return cls(opened, origin, is_durable=not is_routine)

    @classmethod
    def restore(cls, logged: OpenCheck, state: RunState) -> "Check":
        """An attestation does not outlast a flag of its signer, even one that was overturned."""
        progress, origin = read_progress(logged), decode(logged.opened.task, Origin)
        origin = origin if progress.is_excusable else replace(origin, incarnation=None)
        check = cls(logged.opened, origin, progress, is_durable=bool(logged.state) or not logged.opened.is_routine)
        check.is_restored, check.awaits_screen = True, progress.is_screen_unresolved
        for signed in progress.attestations:
            balance = state.ledger.get_balance(signed.signer_id)
            if not balance.is_flagged and balance.overturn_entry_count <= progress.entry_count:
                check.attestations.append(signed)
        if progress.is_overdue:
            check.failures.append((REFEREE_ID, "unanswered"))
        return check

    @property
    def check_id(self) -> bytes:
        return self.opened.check_id

    @property
    def node_id(self) -> int:
        return self.opened.node_id

    @property
    def task(self) -> CheckTask:
        return self.origin.task

    @property
    def referee_outcomes(self) -> list[Outcome]:
        return [outcome for verifier_id, outcome in self.failures if verifier_id == REFEREE_ID]

    @property
    def is_overdue(self) -> bool:
        return self.failures[-1:] == [(REFEREE_ID, "unanswered")]

    @property
    def blocks_consumers(self) -> bool:
        """Whether the consumers of its subject wait for this check's verdict."""
        return self.progress.is_disputed or (self.progress.is_screen_unresolved and not self.has_repeated_screen)

    @property
    def is_contested(self) -> bool:
        """Whether an attestation contradicts the statement or another attestation."""
        return self.has_failed_replay or len(set(self.read_witnesses().values())) > 1

    @property
    def has_failed_replay(self) -> bool:
        """Whether an auditor has attested that the statement is false."""
        return b"" in self.read_witnesses().values()

    @property
    def evidence_id(self) -> bytes:
        """The key under which the subject must keep the evidence."""
        return self.origin.update_id or self.task.get_evidence_id()

    @property
    def needs_review(self) -> bool:
        """Whether the subject, and not the lab, can be why the check has no result."""
        progress = self.progress
        return progress.is_disputed or self.is_overdue or progress.unanswered_s > progress.excused_s

    def remove_excuse(self) -> None:
        """Neither a crash nor an absence of the subject cancels the check from now on."""
        if self.origin.incarnation is not None:
            self.origin, self.is_durable, self.progress.is_excusable = (
                replace(self.origin, incarnation=None),
                True,
                False,
            )

    def create_progress(self, entry_count: int) -> Progress:
        attestations = list(self.attestations) if self.is_contested else []
        return replace(self.progress, is_overdue=self.is_overdue, attestations=attestations, entry_count=entry_count)

    def read_witnesses(self) -> dict[int, bytes]:
        """Return the attested witness of each auditor."""
        return {signed.signer_id: signed.read(Attestation).witness for signed in self.attestations}


def read_progress(logged: OpenCheck | None) -> Progress:
    if logged is None:
        return Progress()
    return decode(logged.state, Progress) if logged.state else Progress(unanswered_s=logged.unanswered_s)


def list_logged_suspects(state: RunState) -> set[int]:
    """Return the nodes of all stages whose consumers must wait, as far as the log shows."""
    checks = (logged for logged in state.ledger.iterate_open_checks() if logged.state)
    suspect_ids = {logged.opened.node_id for logged in checks if read_progress(logged).defers_consumers}
    return suspect_ids.union(state.ledger.suspicion_steps)
