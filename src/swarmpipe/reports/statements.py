"""Balances by node and account, for the whole run or for a payout period."""

import bisect
import functools
import math
import time
from collections.abc import Iterable, Iterator, Mapping
from datetime import UTC, datetime

import msgspec

from swarmpipe.ledger.transfers import Totals
from swarmpipe.runlog.entries import PeriodEnd
from swarmpipe.runlog.ledger_index import Save
from swarmpipe.runlog.replica import Replay, advance_state, iterate_entries, load_state
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.archive import Archive

NO_TOTALS = Totals()


class Period(msgspec.Struct, frozen=True):
    """The steps from first_step to last_step, inclusive. No last_step extends it to the end of the log."""

    first_step: int = 0
    last_step: int | None = None


WHOLE_RUN = Period()


class NodeRow(msgspec.Struct, gc=False):
    """payable became final, and compensation was decided, during the period. The others are totals at its end."""

    account: str
    node_id: int
    payable: int
    final: int
    pending: int
    void: int
    refused: int
    final_hops: int
    final_audits: int
    is_flagged: bool
    unverified: int  # the part of void that an earlier release could not verify
    compensation: int  # the operator's payment for held or void credit
    held: int  # the part of pending that waits for an open check


class AccountRow(msgspec.Struct):
    account: str
    node_count: int
    payable: int
    final: int
    pending: int
    void: int
    refused: int
    unverified: int
    compensation: int
    held: int


class Statements:
    """Answers questions about one archive's ledger, from its snapshot and its index."""

    def __init__(self, archive: Archive) -> None:
        replay = Replay(archive)
        self.state = require_period(replay.state, WHOLE_RUN)
        self.index = replay.index

    @functools.cached_property
    def saves(self) -> list[Save]:
        return self.index.list_saves()

    @functools.cached_property
    def ends(self) -> list[PeriodEnd]:
        """The end of each step's period, by step. That of an open step is its save."""
        ends = {save.step: PeriodEnd(save.entry_index, save.step) for save in self.saves}
        ends.update((end.step, end) for end in self.state.period_ends.items)
        return [ends[step] for step in sorted(ends)]

    @property
    def last_closed_step(self) -> int:
        """The latest step whose period can no longer change, or -1."""
        open_step = self.state.step if self.state.period_ends.is_step_open else None
        return next((end.step for end in reversed(self.ends) if not end.is_skipped and end.step != open_step), -1)

    def find_first_step(self, date: datetime) -> int:
        """Return the step that date stands for. The dates of earlier exports outrank every clock."""
        period_ends, unix_time = self.state.period_ends, date.timestamp()
        if unix_time in period_ends.date_steps:
            return period_ends.date_steps[unix_time]
        return period_ends.clamp_step(unix_time, self._find_step_by_clocks(date))

    def _find_step_by_clocks(self, date: datetime) -> int:
        """Return the first step at or after date. While an entry can still precede date, it must have passed."""
        state, unix_time = self.state, date.timestamp()
        save, is_past = find_boundary(self.saves, unix_time), unix_time <= time.time()
        if save and (is_past or state.phase == "finished"):
            return save.step
        if state.phase == "finished":
            if decision := next((end for end in self.ends if end.unix_time and end.unix_time >= unix_time), None):
                return decision.step
            if is_past or not _allows_decision(state):
                return self.last_closed_step + 1
        text = f"{date.astimezone(UTC):%Y-%m-%d %H:%M:%S} UTC"
        reason = f"no step has been saved since {text}" if is_past else f"this machine's clock is before {text}"
        raise UserError(f"{reason}, so the period is not closed; wait, omit its end, or select it with --to-step")

    def find_end(self, max_step: int) -> PeriodEnd | None:
        """Return the end of the latest period up to that of max_step."""
        index = bisect.bisect_right(self.ends, max_step, key=lambda end: end.step)
        return self.ends[index - 1] if index else None

    def check_last_step(self, step: int) -> None:
        """Raise UserError unless step has a closed period in this log."""
        self._check_closed(step)
        if (end := self.find_end(step)) and (end.step != step or end.is_skipped):
            next_step = next(end.step for end in self.ends if end.step > step and not end.is_skipped)
            raise UserError(
                f"step {step} was skipped by a restore; the next period that can end is that of {next_step}"
            )

    def close_period(self, first_step: int) -> Period:
        """Return the longest closed period from first_step on. After the finish, it may be empty."""
        if self.state.phase != "finished":
            self._check_closed(max(first_step, self.last_closed_step))
        return Period(first_step, self.last_closed_step)

    def find_entries(self, period: Period) -> range:
        """Return the entries after the end of the period before first_step, up to the end of that of last_step."""
        previous = self.find_end(period.first_step - 1)
        start = previous.entry_index + 1 if previous and period.first_step else 0
        if period.last_step is None:
            return range(start, self.state.entry_count)
        self._check_closed(period.last_step)
        last = self.find_end(period.last_step)
        return range(start, max(start, last.entry_index + 1 if last else 0))

    def _check_closed(self, step: int) -> None:
        state = self.state
        if step > max(state.step, self.last_closed_step):
            suffix = f", and the last period is that of step {self.last_closed_step}" * (state.phase == "finished")
            raise UserError(f"step {step} is not saved; the latest saved step is {state.step}{suffix}")
        if step == state.step and state.period_ends.is_step_open:
            raise UserError(f"step {step} is the run's last, and its period closes when the run has finished")

    def compute_node_rows(self, period: Period) -> list[NodeRow]:
        if period == WHOLE_RUN:
            return create_node_rows(self.state)
        indices = self.find_entries(period)
        opening, closing = self.index.load_totals(indices.start), self.index.load_totals(indices.stop)
        return _create_rows(self.state, opening, closing)


def _allows_decision(state: RunState) -> bool:
    """Return whether an overturn, a compensation or a late answer could change a balance."""
    return bool(state.flags or state.ledger.audited_ids) or any(
        balance.sum_compensable_credit(includes_forfeited=True)
        for balance in map(state.ledger.read_balance, state.ledger.balances)
    )


def find_boundary(saves: Iterable[Save], unix_time: float) -> Save | None:
    """Return the first save at or after unix_time, ignoring those of a clock that was ahead.

    Such a clock leaves a gap, which the saves after its correction fill. Once they outnumber its saves, it is ignored.
    With a correct clock the gap is one step long, so a clock that goes back later cannot move the boundary.
    """
    boundary, vote_count, gap_start = None, 0, -math.inf
    for save in saves:
        if save.unix_time >= unix_time:
            boundary, vote_count = boundary or save, vote_count + 1
        elif save.unix_time > gap_start:
            vote_count -= 1
            if vote_count < 0:
                boundary, vote_count, gap_start = None, 0, save.unix_time
    return boundary


def require_state(archive: Archive) -> RunState:
    return require_period(load_state(archive), WHOLE_RUN)


def require_period(state: RunState | None, period: Period) -> RunState:
    """Return state, unless the log ends before period does."""
    if state is None:
        raise UserError("the run's log is empty; start its coordinators first")
    required_step = period.first_step if period.last_step is None else period.last_step
    if period != WHOLE_RUN and state.step < required_step:
        raise UserError(f"step {required_step} is not saved; the latest saved step is {state.step}")
    return state


def iterate_states(archive: Archive, state: RunState | None = None) -> Iterator[RunState]:
    """Yield the state after each entry that follows state. Every item is the same, mutated object."""
    for entry, records in iterate_entries(archive, state.entry_count if state else 0):
        state = advance_state(state, entry, records)
        yield state


def compute_node_rows(archive: Archive, period: Period) -> list[NodeRow]:
    return Statements(archive).compute_node_rows(period)


def create_node_rows(state: RunState) -> list[NodeRow]:
    """Return the rows of the whole run."""
    return _create_rows(state, {}, {node_id: state.ledger.read_balance(node_id).totals for node_id in state.nodes})


def _create_rows(state: RunState, opening: Mapping[int, Totals], closing: Mapping[int, Totals]) -> list[NodeRow]:
    rows = []
    for node_id, totals in closing.items():
        if node_id in state.nodes:
            previous = opening.get(node_id, NO_TOTALS)
            rows.append(
                NodeRow(
                    account=state.nodes.read_value(node_id).account,
                    node_id=node_id,
                    payable=totals.final - previous.final,
                    final=totals.final,
                    pending=totals.pending,
                    void=totals.total_void,
                    refused=totals.refused,
                    final_hops=totals.final - totals.final_audits,
                    final_audits=totals.final_audits,
                    is_flagged=totals.is_flagged,
                    unverified=totals.unverified,
                    compensation=totals.compensated - previous.compensated,
                    held=totals.held,
                )
            )
    return sorted(rows, key=lambda row: (row.account, row.node_id))


def sum_by_account(node_rows: Iterable[NodeRow]) -> list[AccountRow]:
    groups: dict[str, list[NodeRow]] = {}
    for row in node_rows:
        groups.setdefault(row.account, []).append(row)
    amount_names = AccountRow.__struct_fields__[2:]
    return [
        AccountRow(account, len(rows), *(sum(getattr(row, name) for row in rows) for name in amount_names))
        for account, rows in groups.items()
    ]
