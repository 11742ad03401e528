"""The `ledger` commands."""

import argparse
import io
import sys
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import TYPE_CHECKING

from swarmpipe.cli.arguments import (
    Subparsers,
    add_command,
    add_command_group,
    add_run_arguments,
    get_run_location,
    parse_index,
)
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.garbage_collection import suspend_garbage_collection

if TYPE_CHECKING:
    from swarmpipe.ledger.statements import AccountRow, NodeRow, Period, Statements
    from swarmpipe.ledger.unverified import UnverifiedRow

    Row = AccountRow | NodeRow | UnverifiedRow

EXPLAINED_STEP_COUNT = 200


def add_commands(subparsers: Subparsers) -> None:
    commands = add_command_group(subparsers, "ledger", "export or explain credit")
    parser = add_command(commands, "export", "print credit per account and node")
    add_run_arguments(parser)
    add_format_argument(parser)
    rows = parser.add_mutually_exclusive_group()
    rows.add_argument("--accounts", action="store_true", help="print one row per account")
    rows.add_argument("--hops", action="store_true", help="print one row per credited hop")
    add_period_arguments(parser, "`payable` is the credit that became final in the period.")
    parser.set_defaults(run=run_export)

    parser = add_command(commands, "explain", "print the changes to a balance, and why credit is not final")
    add_run_arguments(parser)
    add_owner_arguments(parser)
    add_period_arguments(parser, f"Without a start, the last {EXPLAINED_STEP_COUNT} steps are listed.")
    parser.set_defaults(run=run_explain)

    parser = add_command(commands, "unverified", "list the credit that the lab could not verify, and did not pay")
    add_run_arguments(parser)
    add_format_argument(parser)
    parser.set_defaults(run=run_unverified)


def add_compensate_command(commands: Subparsers) -> None:
    parser = add_command(commands, "compensate", "record the decision to pay for unverified or expired credit")
    add_run_arguments(parser)
    add_owner_arguments(parser).add_argument("--all", action="store_true", help="all unverified credit, but no expired")
    parser.add_argument("--reason", metavar="TEXT", required=True, help="kept in the log")
    parser.set_defaults(run=run_compensate)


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
        time = datetime.fromisoformat(text)
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text!r} is not a date like 2027-01-31 or 2027-01-31T12:00") from None
    return time if time.tzinfo else time.replace(tzinfo=UTC)


def get_period(arguments: argparse.Namespace, statements: "Statements") -> "Period":
    from swarmpipe.ledger.statements import Period

    first_step = statements.find_first_step(arguments.since) if arguments.since else arguments.from_step or 0
    last_step = arguments.to_step
    if arguments.before:
        save = statements.find_save(statements.find_first_step(arguments.before) - 1)
        last_step = save.step if save else -1
        has_duration = arguments.since and arguments.since < arguments.before
        if has_duration and save and save == statements.find_save(first_step - 1):
            return Period(first_step, last_step)  # No step has a time in this period, so it pays nothing.
    if last_step is not None and last_step < first_step:
        raise UserError(f"the period is empty: {first_step=} is after {last_step=}")
    return Period(first_step, last_step)


def print_rows(rows: "Sequence[Row]", row_type: "type[Row]", row_format: str) -> None:
    from swarmpipe.ledger.formats import write_rows

    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8")  # The locale's encoding may lack characters of a name.
    write_rows(rows, row_type, row_format, sys.stdout)


@suspend_garbage_collection()  # collections would take three quarters of the time to load the state
def run_export(arguments: argparse.Namespace) -> None:
    from swarmpipe.ledger.formats import write_rows
    from swarmpipe.ledger.hops import HopRow, iterate_hops
    from swarmpipe.ledger.statements import AccountRow, NodeRow, Statements, sum_by_account

    archive = get_run_location(arguments).open_archive()
    statements = Statements(archive)
    period = get_period(arguments, statements)
    if arguments.hops:
        write_rows(iterate_hops(archive, period), HopRow, arguments.format, sys.stdout)
    elif arguments.accounts:
        print_rows(sum_by_account(statements.compute_node_rows(period)), AccountRow, arguments.format)
    else:
        print_rows(statements.compute_node_rows(period), NodeRow, arguments.format)


@suspend_garbage_collection()
def run_explain(arguments: argparse.Namespace) -> None:
    from swarmpipe.ledger.explanation import explain_balances, select_node_ids
    from swarmpipe.ledger.statements import Period, Statements

    statements = Statements(get_run_location(arguments).open_archive())
    state, period = statements.state, get_period(arguments, statements)
    node_ids = select_node_ids(state, arguments.account, arguments.node)
    if arguments.from_step is None and not arguments.since:
        last_step = state.step if period.last_step is None else period.last_step
        save = statements.find_save(last_step - EXPLAINED_STEP_COUNT)
        period = Period(save.step if save else 0, period.last_step)
    for line in explain_balances(statements, node_ids, period):
        print(line)


@suspend_garbage_collection()
def run_unverified(arguments: argparse.Namespace) -> None:
    from swarmpipe.ledger.statements import require_state
    from swarmpipe.ledger.unverified import UnverifiedRow, list_unverified_rows

    rows = list_unverified_rows(require_state(get_run_location(arguments).open_archive()))
    print_rows(rows, UnverifiedRow, arguments.format)


def run_compensate(arguments: argparse.Namespace) -> None:
    from swarmpipe.ledger.explanation import select_node_ids
    from swarmpipe.ledger.statements import require_state
    from swarmpipe.ledger.unverified import compute_compensation
    from swarmpipe.runlog.entries import CreditCompensated

    location = get_run_location(arguments)
    live, state = location.require_live(), require_state(location.open_archive())
    node_ids = list(state.nodes) if arguments.all else select_node_ids(state, arguments.account, arguments.node)
    totals = compute_compensation(state, node_ids, [] if arguments.all else {arguments.node, *state.appeals})
    if not totals:
        raise UserError(
            "no unverified credit of these nodes is without compensation; see `swarmpipe ledger unverified`. "
            "Expired credit needs --node, or --account and an appeal"
        )
    live.execute(lambda client: client.commit_entry(CreditCompensated(totals, arguments.reason)))
    amount = sum(total - state.ledger.get_balance(node_id).compensation for node_id, total in totals.items())
    print(f"Recorded {amount:,} credits for {len(totals)} nodes. The ledger shows them in its column `compensation`.")
