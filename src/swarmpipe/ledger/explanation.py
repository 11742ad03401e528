"""The history of a balance: the log entries that changed it, and why its credit is not final."""

from collections.abc import Iterator
from datetime import UTC, datetime

from swarmpipe.ledger.reasons import VOID_DESCRIPTIONS, describe_refusals
from swarmpipe.ledger.statements import NO_TOTALS, Period, Statements
from swarmpipe.ledger.step_times import estimate_step_time
from swarmpipe.runlog.credit.balance import Totals
from swarmpipe.runlog.credit.lots import sum_credit
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.formatting import format_time


def select_node_ids(state: RunState, account: str | None, node_id: int | None) -> list[int]:
    """Return one node, or every node of one account."""
    node_ids = [node_id] if node_id and node_id in state.nodes else state.accounts.get_account(account or "").node_ids
    if not node_ids:
        raise UserError(f"the run has no node with {f'{node_id=}' if account is None else f'{account=}'}")
    return node_ids


def explain_balances(statements: Statements, node_ids: list[int], period: Period) -> Iterator[str]:
    """Yield a line for each change during period, and then describe each node's present balance."""
    indices = statements.find_entries(period)
    totals = statements.index.load_totals(indices.start)
    if period.first_step:
        yield f"Changes from step {period.first_step} on; --from-step selects earlier ones."
    yield f"{'step':>7} {'node':>6} {'final':>10} {'pending':>10} {'void':>8}  change"
    for frame in statements.index.iterate_frames(indices.start, indices.stop):
        for node_id in node_ids:
            if current := frame.totals.get(node_id):
                if changes := _describe_changes(totals.get(node_id, NO_TOTALS), current):
                    amounts = f"{current.final:>10} {current.pending:>10} {current.void:>8}"
                    yield f"{frame.step:>7} {node_id:>6} {amounts}  {changes}"
                totals[node_id] = current
    for node_id in node_ids:
        yield ""
        yield from describe_node(statements.state, node_id)


def _describe_changes(previous: Totals, current: Totals) -> str:
    final, void = current.final - previous.final, current.void - previous.void
    amounts = {
        "refused": current.refused - previous.refused,
        "earned": final + void + current.pending - previous.pending,
        "became final": final,
        "voided by a flag" if current.is_flagged else "voided by an audit or a restore": void,
        "restored by an overturn": -void,
        "compensated": current.compensation - previous.compensation,
    }
    return ", ".join(f"{amount} {label}" for label, amount in amounts.items() if amount > 0)


def describe_node(state: RunState, node_id: int) -> list[str]:
    """Return why a node's credit is what it is. This reads no log, so a coordinator can answer a volunteer with it."""
    credit = state.ledger.get_credit(node_id)
    heading = (
        f"node {node_id} of account {state.nodes[node_id].account!r} at step {state.step}: "
        f"{credit.final:,} final, {credit.pending:,} pending, {credit.void:,} void"
    )
    lines = describe_flag(state, node_id) + list_balance_reasons(state, node_id)
    return [heading, *(f"  {line}" for line in lines)]


def list_balance_reasons(state: RunState, node_id: int) -> list[str]:
    balance, credit = state.ledger.get_balance(node_id), state.ledger.get_credit(node_id)
    lines = [] if node_id in state.flags else list(filter(None, [state.get_rejection(node_id)]))
    if credit.open_audit_count:
        lines.append(f"open audits: {credit.open_audit_count}; the escrow stays pending until they pass")
    if credit.pending:
        final_step = balance.last_work_step + state.config.verification.holding_steps
        if total_steps := state.config.optimizer.total_steps:
            final_step = min(final_step, max(state.step, total_steps + state.skipped_step_count))
        lines.append(
            f"the latest {balance.stake:,} credits are in escrow while the node works; if it stops now and no audit is "
            f"open, they are final at {_describe_step(state, final_step)}"
        )
    for reason, lots in balance.void_lots.items():
        if amount := sum_credit(lots):
            lines.append(f"{amount:,} credits void ({reason}): {VOID_DESCRIPTIONS[reason]}")
    if balance.compensation:
        lines.append(f"{balance.compensation:,} of the void credit are compensated by the operator's decision")
    lines += describe_refusals(credit.refused)
    notices = [notice for notice in balance.notices if notice.credit or notice.kind != "expired"]
    return lines + [f"{_describe_step(state, n.step)}: {n.credit:,} credits {n.kind}" for n in notices]


def _describe_step(state: RunState, step: int) -> str:
    return f"step {step}" + (f" (about {format_time(estimate_step_time(state, step))})" if state.step >= 0 else "")


def describe_flag(state: RunState, node_id: int) -> list[str]:
    """Return the time, reason and evidence of a node's flag, and the saved steps that contain its work."""
    if (flag := state.flags.get(node_id)) is None:
        return []
    balance = state.ledger.get_balance(node_id)
    time = f"{datetime.fromtimestamp(balance.flag_unix_time, UTC):%Y-%m-%d %H:%M:%S} UTC"
    lines = [f"flagged after step {balance.flag_step} ({time}): {flag.reason} (evidence {flag.evidence_id.hex()[:16]})"]
    for stage_index, (first_step, last_step) in balance.saved_steps.items():
        lines.append(f"its updates are in stage {stage_index} of saved steps {first_step} to {last_step}")
    if (step := state.ledger.first_dependent_steps.get(node_id)) is not None:
        lines.append(
            f"its activations, gradients or tiles can be in every stage of saved steps {step} to {balance.flag_step}"
        )
    if balance.last_pass_step is not None:
        lines.append(f"its last passed audit was recorded in step {balance.last_pass_step}, for one earlier update")
    return lines
