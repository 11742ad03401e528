"""The `ledger` commands."""

import argparse
import io
import sys
import time
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Literal

from swarmpipe.cli.arguments import (
    Subparsers,
    add_command,
    add_command_group,
    add_run_arguments,
    get_run_location,
    parse_index,
)
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.garbage_collection import suspend_garbage_collection

if TYPE_CHECKING:
    from swarmpipe.operations.runs import RunLocation
    from swarmpipe.reports.statements import AccountRow, NodeRow, Period, Statements
    from swarmpipe.reports.unverified import UnverifiedRow
    from swarmpipe.runlog.state import RunState
    from swarmpipe.storage.archive import Archive

    Row = AccountRow | NodeRow | UnverifiedRow

EXPLAINED_STEP_COUNT = 200

COMPENSATION_NODE_COUNT = 50_000  # in one log entry, where each takes at most 5 bytes


def add_commands(subparsers: Subparsers) -> None:
    commands = add_command_group(subparsers, "ledger", "export, explain or pay credit")
    parser = add_command(commands, "export", "print credit per account and node")
    add_run_arguments(parser)
    add_format_argument(parser)
    rows = parser.add_mutually_exclusive_group()
    rows.add_argument("--accounts", action="store_true", help="print one row per account")
    rows.add_argument("--hops", action="store_true", help="print one row per credited hop")
    rows.add_argument("--transfers", action="store_true", help="print one row per transfer of credit between states")
    add_period_arguments(parser, "`payable` is the credit that became final in the period.")
    parser.set_defaults(run=run_export)

    parser = add_command(commands, "explain", "print the changes to a balance, and why credit is not final")
    add_run_arguments(parser)
    add_owner_arguments(parser)
    add_period_arguments(parser, f"Without a start, the last {EXPLAINED_STEP_COUNT} steps are listed.")
    parser.set_defaults(run=run_explain)

    parser = add_command(commands, "payout", "divide a budget over the credit that no payout has covered, and log it")
    add_run_arguments(parser)
    terms = parser.add_mutually_exclusive_group(required=True)
    terms.add_argument("--budget", metavar="AMOUNT", help="the most that the amounts add up to, such as 1500.00")
    terms.add_argument("--reprint", metavar="N", type=parse_index, help="write the file of payout N again")
    parser.add_argument("--currency", metavar="CODE", help="ISO 4217, such as USD; required with --budget")
    parser.add_argument("--output", metavar="FILE", type=Path, required=True, help="a new CSV file")
    parser.add_argument("--minimum", metavar="AMOUNT", default="0", help="smaller amounts carry over as credit")
    help_text = "the last step that you paid from period exports, or none; required once after an upgrade"
    parser.add_argument("--paid-through", metavar="STEP", type=parse_paid_step, help=help_text)
    parser.add_argument("--yes", action="store_true", help="confirm that the periods after --paid-through are unpaid")
    help_text = "the last file that this command wrote, or none; required once after each restore; repeatable"
    parser.add_argument("--last-payout", metavar="FILE", action="append", help=help_text)
    parser.set_defaults(run=run_payout)

    parser = add_command(commands, "unverified", "list the held or void credit that `admin compensate` can pay")
    add_run_arguments(parser)
    add_format_argument(parser)
    parser.set_defaults(run=run_unverified)


def add_compensate_command(commands: Subparsers) -> None:
    parser = add_command(commands, "compensate", "record the decision to pay for held or forfeited credit")
    add_run_arguments(parser)
    help_text = "the held credit of all nodes that have not answered a check, undetected cheaters included"
    add_owner_arguments(parser).add_argument("--all", action="store_true", help=help_text)
    parser.add_argument("--reason", metavar="TEXT", required=True, help="kept in the log")
    parser.set_defaults(run=run_compensate)


def parse_paid_step(text: str) -> int | Literal["none"]:
    return "none" if text.lower() == "none" else parse_index(text)


def add_format_argument(parser: argparse.ArgumentParser) -> None:
    help_text = "csv escapes account names for spreadsheets, and jsonl has the exact ones (default: csv)"
    parser.add_argument("--format", choices=["csv", "jsonl"], default="csv", help=help_text)


def add_owner_arguments(parser: argparse.ArgumentParser) -> argparse._MutuallyExclusiveGroup:
    owner = parser.add_mutually_exclusive_group(required=True)
    owner.add_argument("--account", metavar="NAME")
    owner.add_argument("--node", metavar="ID", type=parse_index)
    return owner


def add_period_arguments(parser: argparse.ArgumentParser, description: str) -> None:
    period = parser.add_argument_group("period", description)
    start, end = period.add_mutually_exclusive_group(), period.add_mutually_exclusive_group()
    start.add_argument("--from-step", metavar="N", type=parse_index, help="the first step")
    start.add_argument("--since", metavar="DATE", type=parse_time, help="ISO 8601, inclusive; UTC unless it says")
    end.add_argument("--to-step", metavar="N", type=parse_index, help="the last step")
    end.add_argument("--before", metavar="DATE", type=parse_time, help="ISO 8601, exclusive")


def parse_time(text: str) -> datetime:
    try:
        date = datetime.fromisoformat(text)
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text!r} is not a date like 2027-01-31 or 2027-01-31T12:00") from None
    return date if date.tzinfo else date.replace(tzinfo=UTC)


def get_period(arguments: argparse.Namespace, statements: "Statements") -> "Period":
    from swarmpipe.reports.statements import Period

    since, before, last_step = arguments.since, arguments.before, arguments.to_step
    if since and before and since >= before:
        raise UserError(f"the period is empty: --since {since.isoformat()} is not before {before.isoformat()}")
    first_step = statements.find_first_step(since) if since else arguments.from_step or 0
    if before:
        last_step = statements.find_first_step(before) - 1
    elif last_step is not None:
        statements.check_last_step(last_step)
    if last_step is not None and last_step < first_step - bool(since or before):  # Dates may enclose no step.
        raise UserError(f"the period is empty: {first_step=} is after {last_step=}")
    return Period(first_step, last_step)


def get_payout_period(arguments: argparse.Namespace, statements: "Statements") -> "Period":
    """Return a closed period, unless the arguments select none. Print the next one's start if it is not obvious."""
    period, state = get_period(arguments, statements), statements.state
    if period.last_step is None and (arguments.since or arguments.from_step is not None):
        period = statements.close_period(period.first_step)
        notice = "this period has no end, so it ends at the latest closed step"
    elif period.last_step is not None and state.step <= period.last_step < statements.last_closed_step:
        notice = "the finish, a late answer or a later decision follows this period"
    else:
        return period
    assert period.last_step is not None
    print_notice(f"{notice}; the next period has --from-step {period.last_step + 1}")
    return period


def load_statements(location: "RunLocation", archive: "Archive") -> "Statements":
    """Return the statements of archive, with the exported dates that it has not logged yet."""
    from swarmpipe.operations.unlogged_dates import is_date_loggable, read_common_dates
    from swarmpipe.reports.statements import Statements

    statements = Statements(archive)
    for entry in read_common_dates(path.parent for path in location.archive_paths):
        if is_date_loggable(period_ends := statements.state.period_ends, entry):
            period_ends.date_steps[entry.unix_time] = entry.first_step
    return statements


def record_period_end(location: "RunLocation", statements: "Statements", date: datetime) -> None:
    """Log the step that date stands for, so that a corrected clock cannot move it. Without a leader, write a file."""
    from swarmpipe.operations.unlogged_dates import read_common_dates, write_date
    from swarmpipe.runlog.entries import PeriodClosed

    entry = PeriodClosed(date.timestamp(), statements.find_first_step(date))
    directories = [path.parent for path in location.archive_paths]
    if entry.unix_time in statements.state.period_ends.date_steps and entry not in read_common_dates(directories):
        return
    if location.live:
        try:
            location.live.execute(lambda client: client.commit_entry(entry))
            return
        except UnavailableError:
            if not location.archive_paths:
                raise
    write_date(directories, entry)
    if location.live or statements.state.phase != "finished":
        print_notice(f"the log cannot record this date now; the next period has --from-step {entry.first_step}")


def print_notice(text: str) -> None:
    print(f"swarmpipe: {text}", file=sys.stderr)


def print_rows(rows: "Sequence[Row]", row_type: "type[Row]", row_format: str) -> None:
    from swarmpipe.reports.formats import write_rows

    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8")  # The locale's encoding may lack characters of a name.
    write_rows(rows, row_type, row_format, sys.stdout)


@suspend_garbage_collection()  # collections would take three quarters of the time to load the state
def run_export(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.period_replay import prepare_replay
    from swarmpipe.reports.formats import write_rows
    from swarmpipe.reports.statements import AccountRow, NodeRow, sum_by_account

    location = get_run_location(arguments)
    archive = location.open_archive()
    statements = load_statements(location, archive)
    period = get_payout_period(arguments, statements)
    if arguments.before:
        record_period_end(location, statements, arguments.before)
    start = prepare_replay(location, statements, period) if arguments.hops or arguments.transfers else None
    if arguments.hops:
        from swarmpipe.reports.hop_batches import LocatedHopRow, locate_hops  # It imports numpy.
        from swarmpipe.reports.hops import iterate_hops

        hops = iterate_hops(archive, period, start)
        rows = locate_hops(
            hops, statements.state, lambda: (location.load_description().dataset, location.load_keyring()), print_notice
        )
        write_rows(rows, LocatedHopRow, arguments.format, sys.stdout)
    elif arguments.transfers:
        from swarmpipe.reports.hops import TransferRow, iterate_transfers

        write_rows(iterate_transfers(archive, period, start), TransferRow, arguments.format, sys.stdout)
    elif arguments.accounts:
        print_rows(sum_by_account(statements.compute_node_rows(period)), AccountRow, arguments.format)
    else:
        print_rows(statements.compute_node_rows(period), NodeRow, arguments.format)


@suspend_garbage_collection()
def run_explain(arguments: argparse.Namespace) -> None:
    from swarmpipe.reports.explanation import explain_balances, select_node_ids
    from swarmpipe.reports.statements import Period

    location = get_run_location(arguments)
    statements = load_statements(location, location.open_archive())
    state, period = statements.state, get_period(arguments, statements)
    node_ids = select_node_ids(state, arguments.account, arguments.node)
    if arguments.from_step is None and not arguments.since:
        last_step = state.step if period.last_step is None else period.last_step
        end = statements.find_end(last_step - EXPLAINED_STEP_COUNT)
        period = Period(end.step if end else 0, period.last_step)
    for line in explain_balances(statements, node_ids, period):
        print(line)


@suspend_garbage_collection()
def run_unverified(arguments: argparse.Namespace) -> None:
    from swarmpipe.reports.statements import require_state
    from swarmpipe.reports.unverified import UnverifiedRow, list_unverified_rows

    rows = list_unverified_rows(require_state(get_run_location(arguments).open_archive()))
    print_rows(rows, UnverifiedRow, arguments.format)


@suspend_garbage_collection()
def run_payout(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.log_writer import open_log_writer
    from swarmpipe.operations.payouts import PayoutRequest, list_omissions, make_payout, reprint_payout
    from swarmpipe.reports.payout_files import format_amount
    from swarmpipe.reports.statements import Statements

    if arguments.budget is not None and arguments.currency is None:
        raise UserError("--budget needs --currency, such as USD")
    with open_log_writer(get_run_location(arguments)) as writer:
        statements, last_payouts = Statements(writer.archive), arguments.last_payout
        book = statements.state.ledger.payouts
        latest_number = book.items[-1].payout.number if book.items else 0
        if arguments.reprint is not None:
            payout, rows = reprint_payout(statements, arguments.reprint, arguments.output, writer.commit_entries)
        else:
            request = PayoutRequest(
                budget=arguments.budget,
                currency=arguments.currency,
                output_path=arguments.output,
                minimum=arguments.minimum,
                paid_through=arguments.paid_through,
                is_confirmed=arguments.yes,
                last_payouts=last_payouts and [Path(text) for text in last_payouts if text != "none"],
            )
            payout, rows = make_payout(statements, request, writer.commit_entries)
    amount, budget = (format_amount(n, payout.decimal_count) for n in (sum(row.amount for row in rows), payout.budget))
    print(
        f"Payout {payout.number}, up to step {payout.step}: {amount} of {budget} "
        f"{payout.currency} to {sum(row.amount > 0 for row in rows):,} accounts, for "
        f"{sum(row.credit for row in rows):,} credits. Wrote {arguments.output}."
    )
    if payout.number <= latest_number:
        print("This payout was logged earlier. Pay its file only if you have not paid it yet.")
        return
    for account, credit, reason in list_omissions(statements.state, rows):
        print(f"Not paid: {credit:,} credits of {account!r}: {reason}.")


def _omit_failed_replays(
    location: "RunLocation", state: "RunState", credits: Iterable[dict[int, int]], pays_disputed: bool
) -> None:
    """Delete from credits each node whose verdict only the store has, and unless pays_disputed each accused node."""
    from swarmpipe.coordinator.audit.logged_checks import has_failed_replay
    from swarmpipe.operations.saved_steps import read_store
    from swarmpipe.verification.evidence_keys import VERDICTS_PREFIX, parse_verdict_key

    keys = read_store(location, lambda store: store.list_keys(VERDICTS_PREFIX))
    judged_ids = {flag.node_id for flag in map(parse_verdict_key, keys) if flag and state.accepts_flag(flag)}
    for amounts in credits:
        for node_id in list(amounts):
            checks = state.ledger.read_balance(node_id).open_checks.values()
            if node_id in judged_ids:
                print(f"Omitted the {amounts.pop(node_id):,} credits of node {node_id}, which a referee has convicted.")
            elif not pays_disputed and any(map(has_failed_replay, checks)):
                print(
                    f"Omitted node {node_id}, because a replay of its work has failed. "
                    f"Only --node {node_id} pays its {amounts.pop(node_id):,} credits."
                )


@suspend_garbage_collection()
def run_compensate(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.log_writer import open_log_writer
    from swarmpipe.reports.explanation import select_node_ids
    from swarmpipe.reports.statements import require_state
    from swarmpipe.reports.unverified import list_compensable_credits
    from swarmpipe.runlog.entries import CreditCompensated

    if not arguments.reason.strip():
        raise UserError("--reason is empty")
    with open_log_writer(location := get_run_location(arguments)) as writer:
        state, credits = require_state(writer.archive), dict[bool, dict[int, int]]()
        if arguments.all:
            credits[False] = list_compensable_credits(state)
        for node_id in () if arguments.all else select_node_ids(state, arguments.account, arguments.node):
            includes_forfeited = node_id == arguments.node or node_id in state.appeals
            if credit := state.sum_compensable_credit(node_id, includes_forfeited):
                credits.setdefault(includes_forfeited, {})[node_id] = credit
        if any(credits.values()):
            _omit_failed_replays(location, state, credits.values(), pays_disputed=arguments.node is not None)
        if not any(credits.values()):
            raise UserError(
                "these nodes have no credit to compensate; see `swarmpipe ledger unverified`. "
                "Forfeited credit needs --node, or --account and an appeal"
            )
        for includes_forfeited, amounts in credits.items():
            node_ids = list(amounts)
            for start in range(0, len(node_ids), COMPENSATION_NODE_COUNT):
                part = node_ids[start : start + COMPENSATION_NODE_COUNT]
                credit = sum(amounts[node_id] for node_id in part)
                entry = CreditCompensated(part, includes_forfeited, arguments.reason, time.time(), credit)
                writer.commit_entries([entry])
                print(
                    f"Recorded {credit:,} credits for {len(part)} nodes. "
                    "The ledger shows them in its column `compensation`."
                )
