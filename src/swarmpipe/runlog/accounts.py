"""The nodes, credit and flags of each account. Each entry updates only the accounts that it concerns."""

import heapq
from collections.abc import Iterable

import msgspec

from swarmpipe.ledger.transfers import Totals
from swarmpipe.protocol.account_names import canonicalize_account_name, clean_account_name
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
    max_node_count: int = 0  # The highest limit of its invites.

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
    """Releases up to 0.5.0 admitted nodes under several spellings of one name. Their credit keeps its spelling."""

    table: Table[str, Account] = msgspec.field(default_factory=Table)  # by spelling
    spellings: Table[str, list[str]] = msgspec.field(default_factory=Table)  # by canonical name, oldest first
    invite_ids: Table[str, list[bytes]] = msgspec.field(default_factory=Table)  # by canonical name, oldest first
    credit: CreditSum = msgspec.field(default_factory=CreditSum)  # Of all accounts.
    leaders: list[str] = []  # By decreasing final credit. It never decreases, so no unchanged account can enter.
    public_names: Table[str, str] = msgspec.field(default_factory=Table)  # of the accounts that chose to appear
    public_leaders: list[str] = []  # the leaders among those accounts

    def list_spellings(self, name: str) -> list[str]:
        key = canonicalize_account_name(name)
        return self.spellings.read_value(key) if key in self.spellings else []

    def list_invite_ids(self, name: str) -> list[bytes]:
        key = canonicalize_account_name(name)
        return self.invite_ids.read_value(key) if key in self.invite_ids else []

    def resolve_name(self, name: str) -> str:
        """Return the spelling under which a new node earns. Only one that has nodes, or else the first, gets more."""
        spellings = self.list_spellings(name)
        used = [item for item in spellings if self.table.read_value(item).node_ids] if spellings[1:] else []
        return name if name in used else next(iter(used or spellings), clean_account_name(name))

    def get_account(self, name: str) -> Account:
        """Return the sum of all spellings of name. The caller must not mutate the result."""
        parts = [self.table.read_value(spelling) for spelling in self.list_spellings(name)]
        if len(parts) == 1:
            return parts[0]
        flag_steps = sorted((item for part in parts for item in part.flag_steps.items()), key=lambda item: item[1])
        credit = CreditSum(*map(sum, zip(*(msgspec.structs.astuple(part.credit) for part in parts), strict=True)))
        node_ids = sorted(node_id for part in parts for node_id in part.node_ids)
        return Account(node_ids, dict(flag_steps), credit, max((part.max_node_count for part in parts), default=0))

    def open_account(self, name: str) -> Account:
        """Return the part of the account that has exactly this spelling."""
        if name not in self.table:
            self.table[name] = Account()
            self.spellings.setdefault(canonicalize_account_name(name), []).append(name)
        return self.table[name]

    def add_changes(self, changes: list[tuple[str, Totals, Totals]]) -> None:
        """Each change is the account of a node, with that node's previous and current totals."""
        for name, previous, current in changes:
            self.open_account(name).credit.add_change(previous, current)
            self.credit.add_change(previous, current)
        self.leaders = heapq.nlargest(LEADER_COUNT, {*self.leaders, *(name for name, _, _ in changes)}, self._get_rank)
        self._rank_public_accounts(name for name, _, _ in changes if name in self.public_names)

    def set_public_name(self, name: str, public_name: str) -> None:
        """An empty public_name hides the account."""
        if public_name:
            self.open_account(name)
            self.public_names[name] = public_name
            self._rank_public_accounts([name])
        elif self.public_names.pop(name, "") and name in self.public_leaders:
            self.public_leaders.remove(name)
            self._rank_public_accounts(self.public_names)

    def _rank_public_accounts(self, names: Iterable[str]) -> None:
        self.public_leaders = heapq.nlargest(LEADER_COUNT, {*self.public_leaders, *names}, self._get_rank)

    def _get_rank(self, name: str) -> tuple[int, int, str]:
        credit = self.table.read_value(name).credit
        return credit.final, credit.pending, name
