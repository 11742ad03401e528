"""The `ledger` commands."""

import argparse
import sys
from datetime import UTC, datetime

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


def add_commands(subparsers: Subparsers) -> None:
    commands = add_command_group(subparsers, "ledger", "export or explain credit")
    parser = add_command(commands, "export", "print credit per account and node")
    add_run_arguments(parser)
    parser.add_argument("--format", choices=["csv", "jsonl"], default="csv", help="(default: csv)")
    rows = parser.add_mutually_exclusive_group()
    rows.add_argument("--accounts", action="store_true", help="print one row per account")
    rows.add_argument("--hops", action="store_true", help="print one row per credited hop")
    period = parser.add_argument_group("payout period", "`payable` is the credit that became final in the period.")
    start, end = period.add_mutually_exclusive_group(), period.add_mutually_exclusive_group()
    start.add_argument("--from-step", metavar="N", type=parse_index, default=0, help="the first step")
    start.add_argument("--since", metavar="DATE", type=parse_time, help="ISO 8601, inclusive; UTC unless it says")
    end.add_argument("--to-step", metavar="N", type=parse_index, help="the last step")
    end.add_argument("--before", metavar="DATE", type=parse_time, help="ISO 8601, exclusive")
    parser.set_defaults(run=run_export)

    parser = add_command(commands, "explain", "print every change to a balance, and why credit is not final")
    add_run_arguments(parser)
    owner = parser.add_mutually_exclusive_group(required=True)
    owner.add_argument("--account", metavar="NAME")
    owner.add_argument("--node", metavar="ID", type=parse_index)
    parser.set_defaults(run=run_explain)


def parse_time(text: str) -> datetime:
    try:
        time = datetime.fromisoformat(text)
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text!r} is not a date like 2027-01-31 or 2027-01-31T12:00") from None
    return time if time.tzinfo else time.replace(tzinfo=UTC)


@suspend_garbage_collection()  # collections would take three quarters of the time to replay the log
def run_export(arguments: argparse.Namespace) -> None:
    from swarmpipe.ledger.formats import write_rows
    from swarmpipe.ledger.hops import HopRow, iterate_hops
    from swarmpipe.ledger.statements import (
        AccountRow,
        NodeRow,
        Period,
        compute_node_rows,
        find_first_step,
        sum_by_account,
    )

    archive = get_run_location(arguments).open_archive()
    period = Period(
        find_first_step(archive, arguments.since) if arguments.since else arguments.from_step,
        find_first_step(archive, arguments.before) - 1 if arguments.before else arguments.to_step,
    )
    if period.last_step is not None and period.last_step < period.first_step:
        raise UserError(f"the period is empty: first_step={period.first_step} is after last_step={period.last_step}")
    if arguments.hops:
        write_rows(iterate_hops(archive, period), HopRow, arguments.format, sys.stdout)
    elif arguments.accounts:
        write_rows(sum_by_account(compute_node_rows(archive, period)), AccountRow, arguments.format, sys.stdout)
    else:
        write_rows(compute_node_rows(archive, period), NodeRow, arguments.format, sys.stdout)


@suspend_garbage_collection()
def run_explain(arguments: argparse.Namespace) -> None:
    from swarmpipe.ledger.explanation import explain_balance

    for line in explain_balance(get_run_location(arguments).open_archive(), arguments.account, arguments.node):
        print(line)
