"""The credit that only the operator's decision can pay."""

import itertools

import msgspec

from swarmpipe.runlog.credit import Balance
from swarmpipe.runlog.state import RunState


class UnverifiedRow(msgspec.Struct):
    account: str
    node_id: int
    unverified: int  # void under an earlier release, because the lab could not verify it
    compensation: int  # decided so far
    reasons: str
    step: int | None  # of the oldest open check, or of the latest void credit that the balance still lists
    pass_count: int  # the node's passed audits, which tell the operator how far to trust it
    is_flagged: bool
    held: int
    compensable: int  # what `admin compensate --node` pays


def is_unanswered(state: RunState, balance: Balance) -> bool:
    """Return whether the node's held credit waits for more than a routine check in progress."""
    is_routine = bool(balance.escrow.holds) and not (balance.has_overdue_hold or balance.escrow.detached_lots)
    return state.phase == "finished" or not is_routine


def has_disputed_check(balance: Balance) -> bool:
    return any(check.is_disputed for check in balance.open_checks.values())


def list_compensable_credits(state: RunState) -> dict[int, int]:
    """Return by node id what `admin compensate --all` pays, unless a replay of the node's work has failed."""
    node_ids = (key for key in state.ledger.balances if is_unanswered(state, state.ledger.read_balance(key)))
    credits = ((node_id, state.sum_compensable_credit(node_id, includes_forfeited=False)) for node_id in node_ids)
    return {node_id: credit for node_id, credit in credits if credit}


def list_unverified_rows(state: RunState) -> list[UnverifiedRow]:
    """A convicted node is omitted until its flag has voided the escrow."""
    rows = []
    for node_id in itertools.filterfalse(state.convictions.__contains__, state.ledger.balances):
        balance = state.ledger.read_balance(node_id)
        totals, credit = balance.totals, balance.sum_compensable_credit(includes_forfeited=True)
        if (
            totals.unverified
            or balance.has_unflagged_verdict
            or credit > totals.held * (not is_unanswered(state, balance))
        ):
            reasons = ["held"] * bool(totals.held) + ["disputed"] * has_disputed_check(balance)
            reasons += ["convicted"] * balance.has_unflagged_verdict
            reasons += [key for key, value in balance.void_credits.items() if value]
            steps = sorted(check.opened.step for check in balance.open_checks.values())
            steps += [notice.step for notice in reversed(balance.notices) if notice.target != "compensated"]
            details = " ".join(reasons), next(iter(steps), None), balance.pass_count, totals.is_flagged, totals.held
            account = state.nodes[node_id].account
            rows.append(UnverifiedRow(account, node_id, totals.unverified, totals.compensated, *details, credit))
    return sorted(rows, key=lambda row: (row.account, row.node_id))
