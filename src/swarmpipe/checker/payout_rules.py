"""Verifies that the logged payouts keep their budgets, and cover no credit twice."""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.ledger.payouts import Payout, PayoutRow
from swarmpipe.protocol.account_names import canonicalize_account_name
from swarmpipe.reports.statements import NodeRow
from swarmpipe.runlog import entries


class PayoutRules:
    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._rows: list[PayoutRow] = []  # of the payout in progress
        self._number = 0
        self._unconfirmed_credits: dict[str, int] = {}  # the totals of the latest payout, until its file is written
        self._covered_credits: dict[str, int] = {}  # by account
        self._paid_limits: dict[str, int] = {}  # by account: the total_credit of its latest row with an amount

    def check_entry(self, entry: entries.Entry) -> None:
        if isinstance(entry, entries.PayoutLogged):
            self._rows = self._rows if entry.part_index else []
            self._rows += [replace(row, account=canonicalize_account_name(row.account)) for row in entry.rows]
            if entry.is_last:
                self._check_payout(entry.payout)
        elif isinstance(entry, entries.PayoutWritten) and entry.number == self._number:
            self._covered_credits |= self._unconfirmed_credits

    def check_totals(self, node_rows: Iterable[NodeRow]) -> None:
        earned_credits = Counter[str]()
        for row in node_rows:
            earned_credits[canonicalize_account_name(row.account)] += row.final + row.compensation
        for account, credit in self._paid_limits.items():
            if credit > earned_credits[account]:
                self._report(f"payouts cover {credit} credits of {account=}, which has {earned_credits[account]}")

    def _check_payout(self, payout: Payout) -> None:
        self._findings.coverage["payouts"] += 1
        if payout.number <= self._number:
            self._report(f"payout {payout.number} follows payout {self._number}")
        if (amount := sum(row.amount for row in self._rows)) > payout.budget:
            self._report(f"payout {payout.number} has {amount=}, above its budget={payout.budget}")
        if missing_accounts := self._covered_credits.keys() - {row.account for row in self._rows}:
            self._report(f"payout {payout.number} omits the total of account {min(missing_accounts)!r}")
        for row in self._rows:
            if (
                row.total_credit - row.credit < self._covered_credits.get(row.account, 0)
                or row.amount > 0 >= row.credit
            ):
                self._report(f"payout {payout.number} pays credit of account {row.account!r} a second time")
            self._covered_credits[row.account] = row.total_credit - row.credit
            if row.amount:
                self._paid_limits[row.account] = row.total_credit
        self._number, self._unconfirmed_credits = payout.number, {row.account: row.total_credit for row in self._rows}

    def _report(self, message: str) -> None:
        self._findings.add_violation(Promise.CREDIT_AND_EXCLUSION, message)
