"""Balances by node and account, for the whole run or for a payout period."""

from collections import Counter
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime

import msgspec

from swarmpipe.runlog.entries import StepSaved, decode_entry
from swarmpipe.runlog.replica import READ_LIMIT, apply_entry, iterate_entries, load_state
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.archive import Archive


class Period(msgspec.Struct, frozen=True):
    """Saved steps from first_step to last_step, inclusive. No last_step extends it to the end of the log."""

    first_step: int = 0
    last_step: int | None = None


WHOLE_RUN = Period()


class NodeRow(msgspec.Struct):
    """payable became final during the period. The other amounts are totals at its end."""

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
    compensation: int  # what the operator decided during the period to pay for unverified credit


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


def require_period_end(state: RunState | None, period: Period) -> RunState:
    """Return state, the first for which is_period_over or the last of the log, unless the period is not closed."""
    state = require_period(state, period)
    if period.last_step == state.step and state.has_last_step and state.phase != "finished":
        raise UserError(f"step {state.step} is the run's last, and its period closes when the last audits are settled")
    if period.last_step is not None and state.step > period.last_step:
        raise UserError(f"step {period.last_step} was skipped by a restore; the next saved step is {state.step}")
    return state


def is_period_over(state: RunState, last_step: int | None) -> bool:
    """A period ends with the entry that saves last_step. That of the run's last step includes the settlement."""
    return last_step is not None and state.step >= last_step + state.has_last_step


def iterate_states(archive: Archive) -> Iterator[RunState]:
    """Yield the state after each entry of the log. Every item is the same, mutated object."""
    state = None
    for entry, records in iterate_entries(archive):
        state = apply_entry(state, entry, records)
        yield state


def find_first_step(archive: Archive, time: datetime) -> int:
    """Return the first step saved at or after time. Later entries cannot change it, even if a clock goes backward."""
    start = 0
    while batch := archive.read_entries(start, READ_LIMIT):
        for entry in map(decode_entry, batch):
            if isinstance(entry, StepSaved) and entry.unix_time >= time.timestamp():
                return entry.step
        start += len(batch)
    if (state := require_state(archive)).phase == "finished":
        return state.step + 1
    raise UserError(
        f"no step has been saved since {time.astimezone(UTC):%Y-%m-%d %H:%M:%S} UTC, so the period is not closed; "
        "wait for the next step, or select it with --from-step and --to-step"
    )


def compute_node_rows(archive: Archive, period: Period) -> list[NodeRow]:
    if period == WHOLE_RUN:
        return create_node_rows(require_state(archive), {})
    opening: dict[int, tuple[int, int]] | None = None if period.first_step else {}
    state = None
    for state in iterate_states(archive):
        if opening is None and is_period_over(state, period.first_step - 1):
            require_period_end(state, Period(0, period.first_step - 1))
            opening = {row.node_id: (row.final, row.compensation) for row in create_node_rows(state, {})}
        if is_period_over(state, period.last_step):
            break
    return create_node_rows(require_period_end(state, period), opening or {})


def create_node_rows(state: RunState, opening: dict[int, tuple[int, int]]) -> list[NodeRow]:
    """opening has the final credit and the compensation of each node before the period."""
    rows = []
    for node in sorted(state.nodes.values(), key=lambda node: (node.account, node.node_id)):
        credit, balance = state.ledger.get_credit(node.node_id), state.ledger.get_balance(node.node_id)
        opening_credit, opening_compensation = opening.get(node.node_id, (0, 0))
        rows.append(
            NodeRow(
                account=node.account,
                node_id=node.node_id,
                payable=credit.final - opening_credit,
                final=credit.final,
                pending=credit.pending,
                void=credit.void,
                refused=sum(credit.refused.values()),
                final_hops=balance.final_hop_credit,
                final_audits=balance.final_audit_credit,
                is_flagged=balance.is_flagged,
                unverified=state.ledger.get_unverified_credit(node.node_id),
                compensation=balance.compensation - opening_compensation,
            )
        )
    return rows


def sum_by_account(node_rows: Iterable[NodeRow]) -> list[AccountRow]:
    totals: dict[str, Counter[str]] = {}
    for row in node_rows:
        totals.setdefault(row.account, Counter()).update(
            node_count=1,
            payable=row.payable,
            final=row.final,
            pending=row.pending,
            void=row.void,
            refused=row.refused,
            unverified=row.unverified,
            compensation=row.compensation,
        )
    return [AccountRow(account, **amounts) for account, amounts in totals.items()]
