"""The credit of one node, and its audits that the log knows."""

from collections.abc import Iterable
from itertools import takewhile
from typing import Literal

import msgspec

from swarmpipe.runlog.credit.lots import Lot, PackedLots, sum_credit
from swarmpipe.runlog.entries import CheckOpened, NodeWork

MAX_NOTICE_COUNT = 16

CreditState = Literal["pending", "final", "void"]
VoidReason = Literal["flagged", "expired", "mismatch", "unverified", "restored", "waived"]
NoticeKind = VoidReason | Literal["overturned", "compensated"]
# The lab could not verify this credit, so the operator may compensate it.
UNVERIFIED_REASONS: tuple[VoidReason, ...] = ("unverified", "restored")


class OpenCheck(msgspec.Struct, array_like=True):
    opened: CheckOpened
    stage_index: int  # The stage whose supervisor opened it, even if the node has moved since.
    first_held_index: int  # The oldest lot that was in escrow at the opening, counted from the node's first lot.
    state: bytes = b""  # From the latest CheckProgress, like needs_review.
    needs_review: bool = False
    unanswered_s: float = 0.0  # The time counted toward the deadline. It is read only while state is empty.


class Notice(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A change of a balance other than earning and releasing credit."""

    step: int
    kind: NoticeKind
    credit: int


class Totals(msgspec.Struct, frozen=True, array_like=True, gc=False):
    final_hops: int = 0
    final_audits: int = 0
    pending: int = 0
    void: int = 0
    refused: int = 0
    unverified: int = 0
    compensation: int = 0
    is_flagged: bool = False

    @property
    def final(self) -> int:
        return self.final_hops + self.final_audits


class Balance(msgspec.Struct, array_like=True, gc=False):
    """Final credit never decreases. pending_lots starts with matured_count lots that only open audits hold back."""

    final_hop_count: int = 0
    final_hop_credit: int = 0
    final_audit_credit: int = 0
    pending_lots: PackedLots = msgspec.field(default_factory=PackedLots)
    void_lots: dict[VoidReason, list[Lot]] = {}
    compensation: int = 0
    refused_hops: dict[str, int] = {}
    hop_remainder: int = 0  # earned, but less than one credit; in units of 1 / PRICE_SCALE
    audit_remainder: int = 0
    stake: int = 0  # the credit in escrow: that of the pending lots that have not matured
    matured_count: int = 0
    removed_count: int = 0  # of the lots that have left pending_lots
    forfeiture: tuple[int, VoidReason] | None = None  # updates up to this sequence are void when they are saved
    resolved_sequence: int = -1
    last_work_step: int = 0
    saved_steps: dict[int, tuple[int, int]] = {}  # stage index -> the first and last step with an update of the node
    last_pass_step: int | None = None
    update_count: int = 0
    pass_count: int = 0
    is_flagged: bool = False
    flag_step: int = 0  # the latest saved step at the flag
    flag_unix_time: float = 0.0  # of that step
    notices: list[Notice] = []  # the latest
    confirmed_count: int = 0  # of the lots, counted from its first: those up to the latest update that passed an audit
    open_checks: dict[bytes, OpenCheck] = {}  # By check id.
    closed_checks: dict[bytes, int] = {}  # The closing step by check id, for as long as the checked work can be fresh.
    dismissed_sequences: list[int] = []  # The updates whose checks a flag closed. An overturn leaves them unverified.
    overturn_entry_count: int = 0  # The log's length after the latest overturn.
    expired_compensation: int = 0  # The part of compensation that is for expired credit.
    totals: Totals = Totals()  # As of the end of the latest entry.
    needs_pass: bool = False  # A check has expired, and no update has passed one since.
    expiry_step: int = -1  # The latest in which a check expired. Updates up to this version are refused.
    uncertain_credit: int = 0  # The unverified credit without compensation that a former lab may have paid.
    uncertain_expired_credit: int = 0  # Likewise, of the expired credit.
    is_flag_uncertain: bool = False  # A former lab may have overturned the flag, and paid the credit that it voided.
    # Since its latest compensation, credit became unverified while the node was disputed or did not answer.
    needs_review: bool = False
    deferred_sequences: list[int] = []  # These updates are below resolved_sequence, but unresolved.

    def is_resolved(self, sequence: int) -> bool:
        """Return whether a saved step has admitted or refused the update, or it can no longer be submitted."""
        return sequence <= self.resolved_sequence and sequence not in self.deferred_sequences

    def resolve_updates(self, work: NodeWork) -> None:
        later_sequences = [sequence for sequence in self.deferred_sequences if sequence > work.resolved_sequence]
        self.deferred_sequences = work.deferred_sequences + later_sequences
        self.resolved_sequence = max(self.resolved_sequence, work.resolved_sequence)

    def apply_flag(self, step: int, unix_time: float) -> None:
        self.is_flagged, self.flag_step, self.flag_unix_time = True, step, unix_time
        lots = self.take_pending_lots()
        self.void_lots.setdefault("flagged", []).extend(lots)
        self.add_notice(step, "flagged", sum_credit(lots))

    def close_checks(self, step: int) -> None:
        self.closed_checks.update(dict.fromkeys(self.open_checks, step))
        self.open_checks = {}

    def confirm_lots(self, step: int, sequence: int) -> None:
        """Record that the update with this sequence has passed a check."""
        self.pass_count += 1
        self.last_pass_step, self.needs_pass = step, False
        # Lots mature in the order of saving, in which a deferred update follows later ones.
        earlier_count = sum(1 for _ in takewhile(lambda lot: lot.sequence <= sequence, self.pending_lots))
        self.confirmed_count = max(self.confirmed_count, self.removed_count + earlier_count)

    def add_lot(self, lot: Lot, void_reason: VoidReason | None = None) -> None:
        if reason := void_reason or ("flagged" if self.is_flagged else None):
            self.void_lots.setdefault(reason, []).append(lot)
        else:
            self.pending_lots.append_lot(lot)
            self.stake += lot.credit

    def add_audit_credit(self, credit: int) -> None:
        if flagged_lots := self.void_lots.get("flagged"):
            flagged_lots[-1].audit_credit += credit
        elif self.matured_count == (count := len(self.pending_lots)):
            self.add_lot(Lot(self.resolved_sequence, 0, 0, credit))
        else:
            (lot,) = self.pending_lots.iterate_lots(count - 1, count)
            lot.audit_credit += credit
            self.pending_lots.replace_lot(count - 1, lot)
            self.stake += credit

    def add_notice(self, step: int, kind: NoticeKind, credit: int) -> None:
        if self.notices and (self.notices[-1].step, self.notices[-1].kind) == (step, kind):
            credit += self.notices.pop().credit
        self.notices = [*self.notices[1 - MAX_NOTICE_COUNT :], Notice(step, kind, credit)]

    def mature_lots(self, count: int) -> None:
        """Take the oldest lots out of escrow, until count pending lots have matured."""
        if count > self.matured_count:
            self.stake -= sum_credit(self.pending_lots.iterate_lots(self.matured_count, count))
            self.matured_count = count

    def release_lots(self, count: int) -> None:
        """Make the oldest count pending lots final."""
        self.mature_lots(count)
        for lot in self.pending_lots.take_lots(count):
            self.final_hop_count += lot.hop_count
            self.final_hop_credit += lot.hop_credit
            self.final_audit_credit += lot.audit_credit
        self.matured_count -= count
        self.removed_count += count

    def take_pending_lots(self) -> list[Lot]:
        lots = self.pending_lots.take_lots(len(self.pending_lots))
        self.removed_count += len(lots)
        self.stake = self.matured_count = 0
        return lots

    def void_update(self, sequence: int, reason: VoidReason) -> int:
        """Void the hops of one update that is not final, and return their credit."""
        flagged_lots = self.void_lots.get("flagged", [])
        for index, lot in enumerate([*flagged_lots, *self.pending_lots], -len(flagged_lots)):
            if lot.sequence == sequence and lot.hop_count:
                credit = lot.hop_credit
                self.add_lot(Lot(sequence, lot.hop_count, credit), reason)
                lot.hop_count = lot.hop_credit = 0
                if index >= 0:
                    self.pending_lots.replace_lot(index, lot)
                self.stake = sum_credit(self.pending_lots.iterate_lots(self.matured_count, len(self.pending_lots)))
                return credit
        return 0

    def is_forfeited(self, sequence: int) -> bool:
        return self.forfeiture is not None and sequence <= self.forfeiture[0]

    def sum_void_credit(self, reasons: Iterable[VoidReason] | None = None) -> int:
        return sum(sum_credit(self.void_lots.get(reason, ())) for reason in reasons or self.void_lots)

    def compute_totals(self) -> Totals:
        return Totals(
            self.final_hop_credit,
            self.final_audit_credit,
            self.stake
            + (sum_credit(self.pending_lots.iterate_lots(0, self.matured_count)) if self.matured_count else 0),
            self.sum_void_credit() if self.void_lots else 0,
            sum(self.refused_hops.values()),
            self.sum_void_credit(UNVERIFIED_REASONS) if self.void_lots else 0,
            self.compensation,
            self.is_flagged,
        )

    def sum_compensable_credit(self, includes_expired: bool) -> int:
        """Return the total of compensation after a decision to pay the unverified credit, and perhaps the expired."""
        expired = self.sum_void_credit(["expired"]) if includes_expired else self.expired_compensation
        return self.sum_void_credit(UNVERIFIED_REASONS) + expired

    def sum_uncompensated_credit(self) -> int:
        """Return the unverified credit that no decision has paid."""
        return self.sum_compensable_credit(includes_expired=False) - self.compensation

    def sum_uncompensated_expired_credit(self) -> int:
        return max(0, self.sum_void_credit(["expired"]) - self.expired_compensation)

    def get_void_reasons(self) -> dict[int, VoidReason]:
        """Return the reason by sequence of each update whose hops are void."""
        return {lot.sequence: reason for reason, lots in self.void_lots.items() for lot in lots if lot.hop_count}

    def get_unfinalized_states(self) -> dict[int, CreditState]:
        """Return the state by sequence of each credited update that is not final."""
        states: dict[int, CreditState] = dict.fromkeys(self.get_void_reasons(), "void")
        states.update({lot.sequence: "pending" for lot in self.pending_lots if lot.hop_count})
        return states
