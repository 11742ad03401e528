"""The nodes, credit and flags of each account. Each entry updates only the accounts that it concerns."""

import heapq

import msgspec

from swarmpipe.ledger.transfers import Totals
from swarmpipe.runlog.tables import Table

LEADER_COUNT = 20


class CreditSum(msgspec.Struct, array_like=True, gc=False):
    final: int = 0
    pending: int = 0
    void: int = 0
    refused: int = 0
    held: int = 0
    compensation: int = 0

    def add_change(self, previous: Totals, current: Totals) -> None:
        self.final += current.final - previous.final
        self.pending += current.pending - previous.pending
        self.void += current.total_void - previous.total_void
        self.refused += current.refused - previous.refused
        self.held += current.held - previous.held
        self.compensation += current.compensated - previous.compensated


class Account(msgspec.Struct, array_like=True, gc=False):
    node_ids: list[int] = []
    flag_steps: dict[int, int] = {}  # The step of each flag that is not overturned, by node id, oldest first.
    credit: CreditSum = msgspec.field(default_factory=CreditSum)

    @property
    def unflagged_count(self) -> int:
        """The nodes that count against an invite's max_node_count."""
        return len(self.node_ids) - len(self.flag_steps)

    def compute_suspension_end(self, first_step_count: int) -> int:
        """Return the saved step that ends the latest suspension, or -1. Each incident doubles first_step_count.

        A flag during a suspension belongs to the same incident, since it concerns work from before the suspension.
        """
        end_step, step_count = -1, first_step_count
        for step in self.flag_steps.values():
            if step >= end_step:
                end_step, step_count = step + step_count, 2 * step_count
        return end_step


class Accounts(msgspec.Struct):
    table: Table[str, Account] = msgspec.field(default_factory=Table)
    credit: CreditSum = msgspec.field(default_factory=CreditSum)  # Of all accounts.
    leaders: list[str] = []  # By decreasing final credit. It never decreases, so no unchanged account can enter.

    def get_account(self, name: str) -> Account:
        """The caller must not mutate the result."""
        return self.table.read_value(name) if name in self.table else Account()

    def open_account(self, name: str) -> Account:
        return self.table[name] if name in self.table else self.table.setdefault(name, Account())

    def add_changes(self, changes: list[tuple[str, Totals, Totals]]) -> None:
        """Each change is the account of a node, with that node's previous and current totals."""
        for name, previous, current in changes:
            self.open_account(name).credit.add_change(previous, current)
            self.credit.add_change(previous, current)
        self.leaders = heapq.nlargest(LEADER_COUNT, {*self.leaders, *(name for name, _, _ in changes)}, self._get_rank)

    def _get_rank(self, name: str) -> tuple[int, int, str]:
        credit = self.table[name].credit
        return credit.final, credit.pending, name
