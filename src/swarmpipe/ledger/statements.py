"""Balances by node and account, for the whole run or for a payout period."""

import bisect
import functools
import math
from collections.abc import Iterable, Iterator, Mapping
from datetime import UTC, datetime

import msgspec

from swarmpipe.runlog.credit.balance import Totals
from swarmpipe.runlog.ledger_index import Save
from swarmpipe.runlog.replica import Replay, apply_entry, iterate_entries, load_state
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.archive import Archive

NO_TOTALS = Totals()


class Period(msgspec.Struct, frozen=True):
    """Saved steps from first_step to last_step, inclusive. No last_step extends it to the end of the log."""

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
    unverified: int  # the part of void that the lab could not verify
    compensation: int  # the operator's payment for unverified credit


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


class Statements:
    """Answers questions about one archive's ledger, from its snapshot and its index."""

    def __init__(self, archive: Archive) -> None:
        replay = Replay(archive)
        self.state = require_period(replay.state, WHOLE_RUN)
        self.index = replay.index

    @functools.cached_property
    def saves(self) -> list[Save]:
        return self.index.list_saves()

    def find_first_step(self, time: datetime) -> int:
        """Return the first step saved at or after time. Until the run finishes, this machine's clock must agree."""
        save, text = find_boundary(self.saves, time.timestamp()), f"{time.astimezone(UTC):%Y-%m-%d %H:%M:%S} UTC"
        is_past = time <= datetime.now(UTC)
        if save and is_past:
            return save.step
        if self.state.phase == "finished":
            return save.step if save else self.state.step + 1
        reason = f"no step has been saved since {text}" if is_past else f"this machine's clock is before {text}"
        raise UserError(
            f"{reason}, so the period is not closed; wait for a later step, or select it with --from-step and --to-step"
        )

    def find_save(self, max_step: int) -> Save | None:
        """Return the latest save of a step up to max_step."""
        index = bisect.bisect_right(self.saves, max_step, key=lambda save: save.step)
        return self.saves[index - 1] if index else None

    def find_entries(self, period: Period) -> range:
        """Return the entries of a closed period: those after the save before it, up to the save of its last step.

        The period of the run's last step also has the settlement.
        """
        state = require_period(self.state, period)
        if period == WHOLE_RUN:
            return range(state.entry_count)
        if state.phase == "finished" and period.first_step > state.step:
            return range(state.entry_count, state.entry_count)
        for step in filter(None, (period.first_step, period.last_step)):
            if (save := self.find_save(step)) and save.step != step:
                raise UserError(f"step {step} was skipped by a restore; the saved step before it is {save.step}")
        previous, last = self.find_save(period.first_step - 1), self.find_save(period.last_step or 0)
        is_last = period.last_step == state.step and (state.has_last_step or state.has_training_ended)
        if is_last and state.phase != "finished":
            raise UserError(f"step {state.step} is the run's last, and its period closes when the audits are settled")
        stop = state.entry_count if is_last or period.last_step is None or last is None else last.entry_index + 1
        return range(previous.entry_index + 1 if previous else 0, stop)

    def compute_node_rows(self, period: Period) -> list[NodeRow]:
        if period == WHOLE_RUN:
            return create_node_rows(self.state)
        indices = self.find_entries(period)
        opening, closing = self.index.load_totals(indices.start), self.index.load_totals(indices.stop)
        return _create_rows(self.state, opening, closing)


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


def iterate_states(archive: Archive) -> Iterator[RunState]:
    """Yield the state after each entry of the log. Every item is the same, mutated object."""
    state = None
    for entry, records in iterate_entries(archive):
        state = apply_entry(state, entry, records)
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
                    void=totals.void,
                    refused=totals.refused,
                    final_hops=totals.final_hops,
                    final_audits=totals.final_audits,
                    is_flagged=totals.is_flagged,
                    unverified=totals.unverified,
                    compensation=totals.compensation - previous.compensation,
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
