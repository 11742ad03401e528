"""One node's credit under the rules of releases up to 0.5.0. Frozen. Each change is also stated as a transfer."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import takewhile

import msgspec

from swarmpipe.ledger.transfers import CreditState, Transfer
from swarmpipe.operations.upgrade.records import CheckOpened

UNVERIFIED_REASONS = ("unverified", "restored")


class Lot(msgspec.Struct, gc=False):
    sequence: int
    hop_count: int
    hop_credit: int
    audit_credit: int = 0


@dataclass(slots=True)
class OpenCheck:
    opened: CheckOpened
    stage_index: int
    first_held_index: int  # counted from the node's first lot
    state: bytes = b""  # an encoded CheckState
    needs_review: bool = False


def sum_credit(lots: Iterable[Lot]) -> int:
    return sum([lot.hop_credit + lot.audit_credit for lot in lots])


@dataclass(slots=True)
class Balance:
    node_id: int
    transfers: list[Transfer]  # shared by all balances
    final_hops: int = 0
    final_audits: int = 0
    pending_lots: list[Lot] = field(default_factory=list)
    flagged_lots: list[Lot] = field(default_factory=list)
    void_credits: Counter[str] = field(default_factory=Counter)  # by reason, except "flagged"
    matured_count: int = 0  # The first pending lots, which only open checks hold.
    removed_count: int = 0  # of the lots that have left pending_lots
    confirmed_count: int = 0  # of the lots, counted from the first: those up to the latest update that passed
    hop_remainder: int = 0
    audit_remainder: int = 0
    forfeiture: tuple[int, str] = (-1, "")  # The updates up to this sequence are void when they are saved.
    resolved_sequence: int = -1
    deferred_sequences: list[int] = field(default_factory=list)
    dismissed_sequences: list[int] = field(default_factory=list)  # A flag closed their checks.
    last_work_step: int = 0
    pass_count: int = 0
    is_flagged: bool = False
    open_checks: dict[bytes, OpenCheck] = field(default_factory=dict)
    closed_checks: dict[bytes, int] = field(default_factory=dict)  # the closing step by check id
    compensation: int = 0
    expired_compensation: int = 0  # a part of compensation
    is_flag_uncertain: bool = False  # A former lab may have overturned the flag, and paid the credit that it voided.
    uncertain_credit: int = 0  # Unverified credit without compensation that a former lab may have paid.
    needs_review: bool = False  # Credit became unverified while the node was disputed or did not answer.

    @property
    def unverified_credit(self) -> int:
        return sum(self.void_credits[reason] for reason in UNVERIFIED_REASONS)

    @property
    def uncompensated_credit(self) -> int:
        return self.unverified_credit + self.expired_compensation - self.compensation

    def add_lots(self, lots: list[Lot], source: CreditState, void_reason: str = "") -> None:
        if void_reason:
            self.void_credits[void_reason] += sum_credit(lots)
            target: CreditState = "unverified" if void_reason in UNVERIFIED_REASONS else "void"
            self._state_transfer(lots, source, target, void_reason)
        elif self.is_flagged:
            self.flagged_lots += lots
            self._state_transfer(lots, source, "void", "flagged")
        else:
            self.pending_lots += lots
            self._state_transfer(lots, source, "pending", "overturned" if source == "void" else "")

    def add_audit_credit(self, credit: int, lot: Lot | None = None) -> None:
        """The credit joins lot, or else the latest lot in escrow."""
        if lot := lot or next(iter(self.flagged_lots[-1:] or self.pending_lots[self.matured_count :][-1:]), None):
            lot.audit_credit += credit
            target, reason = ("void", "flagged") if self.is_flagged else ("pending", "")
            self.transfers.append(Transfer(self.node_id, "unearned", target, 0, credit, reason=reason))  # type: ignore[arg-type]
        else:
            self.add_lots([Lot(self.resolved_sequence, 0, 0, credit)], "unearned")

    def confirm_update(self, sequence: int) -> None:
        earlier_count = sum(1 for _ in takewhile(lambda lot: lot.sequence <= sequence, self.pending_lots))
        self.confirmed_count = max(self.confirmed_count, self.removed_count + earlier_count)
        self.pass_count += 1

    def release_lots(self, count: int) -> None:
        lots, self.pending_lots = self.pending_lots[:count], self.pending_lots[count:]
        self.final_hops += sum([lot.hop_credit for lot in lots])
        self.final_audits += sum([lot.audit_credit for lot in lots])
        self.matured_count, self.removed_count = max(0, self.matured_count - count), self.removed_count + count
        self._state_transfer(lots, "pending", "final")

    def void_pending_lots(self, reason: str = "") -> None:
        """Without a reason, the node must be flagged."""
        lots, self.pending_lots = self.pending_lots, []
        self.matured_count, self.removed_count = 0, self.removed_count + len(lots)
        self.add_lots(lots, "pending", reason)

    def move_flagged_lots(self, reason: str = "") -> None:
        """Without a reason, they become pending."""
        lots, self.flagged_lots = self.flagged_lots, []
        self.add_lots(lots, "void", reason)

    def find_lot(self, sequence: int) -> Lot | None:
        lots = (*self.flagged_lots, *self.pending_lots)
        return next((lot for lot in lots if lot.sequence == sequence and lot.hop_count), None)

    def void_update(self, sequence: int, reason: str) -> None:
        if lot := self.find_lot(sequence):
            self.add_lots(
                [Lot(sequence, lot.hop_count, lot.hop_credit)], "void" if self.is_flagged else "pending", reason
            )
            lot.hop_count = lot.hop_credit = 0

    def void_dismissed_updates(self, needs_review: bool) -> None:
        previous_credit = self.unverified_credit
        for sequence in self.dismissed_sequences:
            self.void_update(sequence, "unverified")
            is_unresolved = sequence > self.resolved_sequence or sequence in self.deferred_sequences
            if is_unresolved and sequence > self.forfeiture[0]:
                self.forfeiture = sequence, "unverified"
        self.dismissed_sequences = []
        self.needs_review |= needs_review and self.unverified_credit > previous_credit

    def close_checks(self, step: int) -> None:
        self.closed_checks.update(dict.fromkeys(self.open_checks, step))
        self.open_checks = {}

    def forfeit_credit(self, step: int, reason: str, last_sequence: int | None = None) -> None:
        self.move_flagged_lots(reason)
        self.void_pending_lots(reason)
        self.needs_review |= reason in UNVERIFIED_REASONS and any(c.needs_review for c in self.open_checks.values())
        self.close_checks(step)
        if last_sequence is not None:
            self.forfeiture = max(last_sequence, self.forfeiture[0]), reason

    def settle_credit(self, step: int) -> None:
        if self.open_checks:
            self.forfeit_credit(step, "unverified")
        self.release_lots(len(self.pending_lots))

    def apply_compensation(self, total: int, omits_uncertain: bool) -> None:
        if (credit := total - self.compensation) > 0:
            self.transfers.append(Transfer(self.node_id, "unearned", "compensated", credit, reason="void"))
            self.compensation, self.needs_review = total, False
            if not omits_uncertain:
                self.expired_compensation = max(0, total - self.unverified_credit)
            self.uncertain_credit = min(self.uncertain_credit, self.uncompensated_credit)

    def _state_transfer(self, lots: list[Lot], source: CreditState, target: CreditState, reason: str = "") -> None:
        if lots:
            credits = sum([lot.hop_credit for lot in lots]), sum([lot.audit_credit for lot in lots])
            sequences = [lot.sequence for lot in lots if lot.hop_count]
            self.transfers.append(Transfer(self.node_id, source, target, *credits, sequences, reason))
