"""Divides a budget over the credit that no earlier payout has covered. Money is an integer count of minor units."""

from collections.abc import Mapping, Sequence

import msgspec


class Payout(msgspec.Struct, frozen=True):
    number: int  # The first is 1.
    entry_count: int  # The length of the log that its rows were computed from.
    step: int
    unix_time: float
    currency: str
    decimal_count: int  # of the currency's minor unit
    budget: int
    minimum: int
    output_path: str  # The same command, repeated after an interruption, writes this file again.


class PayoutRow(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A payout has a row for each account that was ever paid, so the latest one alone says what is covered."""

    account: str
    credit: int = 0
    amount: int = 0
    total_credit: int = 0  # covered by this payout and all earlier payments
    total_amount: int = 0  # of all payouts in this currency


class LoggedPayout(msgspec.Struct):
    payout: Payout
    entry_indices: list[int] = []  # Its rows stay in the log, in one part for each of these entries.
    is_confirmed: bool = False  # Its file is known to have been written.


class PayoutBook(msgspec.Struct):
    """Orders the payouts. A payout counts once its last part is logged, and it must know all that precede it."""

    items: list[LoggedPayout] = []
    partial: LoggedPayout | None = None  # The first part of another payout replaces it.
    min_entry_count: int = 0  # A payout that was computed from a shorter log is outdated.
    is_written: bool = True  # The command of the latest payout has confirmed its file.
    has_imported_history: bool = False  # No payout has said what was paid before the upgrade.
    has_lost_history: bool = False  # Likewise, for what other labs of the run paid before a restore.
    has_lost_entries: bool = False  # That restore was lossy.

    def find_rejection(self, payout: Payout, part_index: int) -> str:
        """Return why this part may not be logged next, or ""."""
        partial = self.partial
        is_next = part_index == 0 or (partial and (partial.payout, len(partial.entry_indices)) == (payout, part_index))
        if is_next and payout.entry_count >= self.min_entry_count:
            return ""
        return "another payout or a restore was logged meanwhile, so this command has paid nothing"

    def add_part(self, payout: Payout, part_index: int, is_last: bool, entry_index: int) -> None:
        logged = self.partial if self.partial and part_index else LoggedPayout(payout)
        logged.entry_indices.append(entry_index)
        self.partial = None if is_last else logged
        if is_last:
            self.items.append(logged)
            self.min_entry_count, self.is_written = entry_index + 1, False
            self.has_imported_history = self.has_lost_history = self.has_lost_entries = False

    def confirm_file(self, number: int) -> None:
        if self.items and self.items[-1].payout.number == number:
            self.is_written = self.items[-1].is_confirmed = True

    def record_restore(self, entry_index: int, is_lossy: bool) -> None:
        """Later payouts may exist, even in a lab of which a lossless restore knows nothing. Only their files tell."""
        self.has_lost_entries |= is_lossy
        self.min_entry_count, self.is_written, self.has_lost_history = entry_index + 1, True, True


def select_latest_payouts(items: Sequence[LoggedPayout]) -> dict[str, LoggedPayout]:
    """Return by currency the payout that has its totals."""
    return {item.payout.currency: item for item in items}


def divide_budget(
    earned_credits: Mapping[str, int], previous_rows: Mapping[str, PayoutRow], budget: int, minimum: int
) -> list[PayoutRow]:
    """Return the rows of the next payout. earned_credits has the final credit and compensation of each account.

    Every credit is worth the same, and amounts are rounded down. An account below minimum keeps its credit for a later
    payout, and its share of this budget stays unspent.
    """
    rows = {name: PayoutRow(name, 0, 0, row.total_credit, row.total_amount) for name, row in previous_rows.items()}
    unpaid = {
        name: credit - rows[name].total_credit if name in rows else credit for name, credit in earned_credits.items()
    }
    total_credit = sum(credit for credit in unpaid.values() if credit > 0)
    for name, credit in unpaid.items():
        if credit > 0 and (amount := budget * credit // total_credit) >= max(1, minimum):
            total_amount = amount + (rows[name].total_amount if name in rows else 0)
            rows[name] = PayoutRow(name, credit, amount, earned_credits[name], total_amount)
    return [rows[name] for name in sorted(rows)]
