"""The history of a balance: the log entries that changed it, and why its credit is not final."""

import math
from collections.abc import Iterator
from datetime import UTC, datetime

from swarmpipe.ledger.transfers import Totals
from swarmpipe.reports.reasons import VOID_DESCRIPTIONS, describe_refusals
from swarmpipe.reports.statements import NO_TOTALS, Period, Statements
from swarmpipe.reports.step_times import estimate_last_step, estimate_step_s, estimate_step_time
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
    yield f"{'step':>7} {'node':>6} {'final':>10} {'pending':>10} {'held':>8} {'void':>8}  change"
    for frame in statements.index.iterate_frames(indices.start, indices.stop):
        for node_id in node_ids:
            if current := frame.totals.get(node_id):
                changes = _describe_changes(totals.get(node_id, NO_TOTALS), current)
                changes += [
                    _describe_transfer(item.credit, item.target, item.reason)
                    for item in frame.transfers
                    if item.node_id == node_id
                ]
                if changes:
                    amounts = f"{current.final:>10} {current.pending:>10} {current.held:>8} {current.total_void:>8}"
                    yield f"{frame.step:>7} {node_id:>6} {amounts}  {', '.join(changes)}"
                totals[node_id] = current
    for node_id in node_ids:
        yield ""
        yield from describe_node(statements.state, node_id)


def _describe_changes(previous: Totals, current: Totals) -> list[str]:
    earned, previously_earned = (item.pending + item.final + item.total_void for item in (current, previous))
    amounts = {
        "refused": current.refused - previous.refused,
        "earned": min(earned - previously_earned, previous.unearned - current.unearned),
        "became final": current.final - previous.final,
        "held by a check": 0 if previous.held else current.held,
    }
    return [f"{amount} {label}" for label, amount in amounts.items() if amount > 0]


def _describe_transfer(credit: int, target: str, reason: str) -> str:
    return f"{credit:,} became {target} ({reason})"


def describe_node(state: RunState, node_id: int) -> list[str]:
    """Return why a node's credit is what it is. This reads no log, so a coordinator can answer a volunteer with it."""
    credit = state.ledger.get_credit(node_id)
    heading = (
        f"node {node_id} of account {state.nodes[node_id].account!r} at step {state.step}: "
        f"{credit.final:,} final, {credit.pending:,} pending ({credit.held:,} held), {credit.void:,} void"
    )
    lines = describe_flag(state, node_id) + list_balance_reasons(state, node_id)
    return [heading, *(f"  {line}" for line in lines)]


def list_balance_reasons(state: RunState, node_id: int) -> list[str]:
    balance, credit = state.ledger.get_balance(node_id), state.ledger.get_credit(node_id)
    lines = [] if node_id in state.flags else list(filter(None, [state.get_rejection(node_id)]))
    if node_id in state.convictions:
        return [*lines, f"the flag takes effect with step {state.next_step}, and voids all pending credit"]
    if amount := balance.escrow.detached_credit:
        lines.append(
            f"{amount:,} credits are held by checks from before an upgrade or a restore, or whose evidence the worker "
            "lacks. The latest copy of its directory may release them; "
            "if they stay held, ask the operator to compensate them (`swarmpipe volunteer appeal`)"
        )
    if balance.escrow.holds:
        lines.append(_describe_hold(state, node_id))
    elif credit.pending > credit.held:
        final_step = balance.last_work_step + state.config.verification.holding_steps
        if holding_s := state.config.verification.holding_s:
            remaining_s = max(0.0, balance.last_work_s + holding_s - state.training_s)
            step_s = max(estimate_step_s(state), state.config.optimizer.step_interval_s)
            final_step = state.step + math.ceil(remaining_s / step_s) + 1
        if (last_step := state.step if state.has_training_ended else estimate_last_step(state)) is not None:
            final_step = min(final_step, max(state.step, last_step))
        lines.append(
            f"the latest {balance.stake:,} credits are in escrow while the node works; if it stops now, "
            f"they are final at {_describe_step(state, final_step)}"
        )
    for reason, amount in balance.void_credits.items():
        if amount:
            is_overturned = reason == "flagged" and not balance.is_flagged
            description = VOID_DESCRIPTIONS.get(
                "overturned" if is_overturned else reason, "an earlier release voided it"
            )
            lines.append(f"{amount:,} credits void ({reason}): {description}")
    if balance.totals.compensated:
        lines.append(f"{balance.totals.compensated:,} held or void credits are compensated by the operator's decision")
    lines += describe_refusals(credit.refused)
    for notice in balance.notices:
        text = _describe_transfer(notice.credit, notice.target, notice.reason)
        lines.append(f"{_describe_step(state, notice.step)}: {text}")
    return lines


def _describe_hold(state: RunState, node_id: int) -> str:
    balance = state.ledger.get_balance(node_id)
    checks = [check.opened for check in balance.open_checks.values()]
    if not balance.totals.held and balance.has_overdue_check:
        advice = "They would hold new credit until the worker answers them"
    elif balance.totals.held and (balance.has_overdue_check or state.phase == "finished"):
        advice = (
            "Start the worker with the same directory and leave it connected: its answer releases them, however late. "
            "If that directory is lost, ask the operator to compensate them"
        )
    else:
        advice = "Audits are routine; leave the worker connected until they pass"
    first_step = min(check.step for check in checks)
    return f"open audits: {len(checks)}, since step {first_step}; {balance.totals.held:,} credits are held. {advice}"


def _describe_step(state: RunState, step: int) -> str:
    has_time = state.step >= 0 and (step <= state.step or not state.stop_reason)
    return f"step {step}" + (f" (about {format_time(estimate_step_time(state, step))})" if has_time else "")


def describe_flag(state: RunState, node_id: int) -> list[str]:
    """Return the time, reason and evidence of a node's flag, and the saved steps that contain its work."""
    if (flag := state.flags.get(node_id)) is None:
        return []
    balance = state.ledger.get_balance(node_id)
    time = f"{datetime.fromtimestamp(balance.flag_unix_time, UTC):%Y-%m-%d %H:%M:%S} UTC"
    lines = [f"flagged after step {balance.flag_step} ({time}): {flag.reason} (evidence {flag.evidence_id.hex()[:16]})"]
    if balance.is_flag_late:
        lines.append(f"the flag was logged with step {balance.flag_step}, which has its unpaid work")
    for stage_index, (first_step, last_step) in balance.saved_steps.items():
        lines.append(f"its updates are in stage {stage_index} of saved steps {first_step} to {last_step}")
    if (step := state.ledger.first_dependent_steps.get(node_id)) is not None:
        lines.append(
            f"its activations, gradients or tiles can be in every stage of saved steps {step} to {balance.flag_step}"
        )
    if balance.last_pass_step is not None:
        lines.append(f"its last passed audit was recorded in step {balance.last_pass_step}, for one earlier update")
    return lines
