"""The `ledger` commands."""

import argparse
import functools
import io
import sys
import time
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
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.garbage_collection import suspend_garbage_collection

if TYPE_CHECKING:
    from swarmpipe.ledger.statements import AccountRow, NodeRow, Period, Statements
    from swarmpipe.ledger.unverified import UnverifiedRow
    from swarmpipe.operations.runs import RunLocation
    from swarmpipe.storage.archive import Archive

    Row = AccountRow | NodeRow | UnverifiedRow

EXPLAINED_STEP_COUNT = 200

COMPENSATION_NODE_COUNT = 50_000  # in one log entry, where each takes at most 14 bytes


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
    help_text = "also pay the credit that the lab before a restore may have paid"
    parser.add_argument("--include-uncertain", action="store_true", help=help_text)
    help_text = "with --all, also pay the nodes that are flagged, or were disputed or did not answer an audit"
    parser.add_argument("--skip-review", action="store_true", help=help_text)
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
        date = datetime.fromisoformat(text)
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text!r} is not a date like 2027-01-31 or 2027-01-31T12:00") from None
    return date if date.tzinfo else date.replace(tzinfo=UTC)


def get_period(arguments: argparse.Namespace, statements: "Statements") -> "Period":
    from swarmpipe.ledger.statements import Period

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
        notice = "the settlement or a later decision follows this period"
    else:
        return period
    assert period.last_step is not None
    print_notice(f"{notice}; the next period has --from-step {period.last_step + 1}")
    return period


def load_statements(location: "RunLocation", archive: "Archive") -> "Statements":
    """Return the statements of archive, with the exported dates that it has not logged yet."""
    from swarmpipe.ledger.statements import Statements
    from swarmpipe.operations.unlogged_dates import is_date_loggable, read_common_dates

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
    from swarmpipe.ledger.formats import write_rows

    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8")  # The locale's encoding may lack characters of a name.
    write_rows(rows, row_type, row_format, sys.stdout)


@suspend_garbage_collection()  # collections would take three quarters of the time to load the state
def run_export(arguments: argparse.Namespace) -> None:
    from swarmpipe.ledger.formats import write_rows
    from swarmpipe.ledger.statements import AccountRow, NodeRow, sum_by_account

    location = get_run_location(arguments)
    statements = load_statements(location, archive := location.open_archive())
    period = get_payout_period(arguments, statements)
    if arguments.before:
        record_period_end(location, statements, arguments.before)
    if arguments.hops:
        from swarmpipe.ledger.hop_batches import LocatedHopRow, locate_hops  # It imports numpy.
        from swarmpipe.ledger.hops import iterate_hops

        hops = iterate_hops(archive, period)
        rows = locate_hops(hops, statements.state, lambda: location.load_description().dataset, print_notice)
        write_rows(rows, LocatedHopRow, arguments.format, sys.stdout)
    elif arguments.accounts:
        print_rows(sum_by_account(statements.compute_node_rows(period)), AccountRow, arguments.format)
    else:
        print_rows(statements.compute_node_rows(period), NodeRow, arguments.format)


@suspend_garbage_collection()
def run_explain(arguments: argparse.Namespace) -> None:
    from swarmpipe.ledger.explanation import explain_balances, select_node_ids
    from swarmpipe.ledger.statements import Period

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
    from swarmpipe.ledger.statements import require_state
    from swarmpipe.ledger.unverified import UnverifiedRow, list_unverified_rows

    rows = list_unverified_rows(require_state(get_run_location(arguments).open_archive()))
    print_rows(rows, UnverifiedRow, arguments.format)


def run_compensate(arguments: argparse.Namespace) -> None:
    from swarmpipe.ledger.explanation import select_node_ids
    from swarmpipe.ledger.statements import require_state
    from swarmpipe.ledger.unverified import compute_compensation, list_review_ids, sum_uncertain_credit
    from swarmpipe.operations.client import AdminClient
    from swarmpipe.runlog.entries import CreditCompensated

    location = get_run_location(arguments)
    live, state = location.require_live(), require_state(location.open_archive())
    node_ids = list(state.nodes) if arguments.all else select_node_ids(state, arguments.account, arguments.node)
    if arguments.all and not arguments.skip_review and (review_ids := list_review_ids(state)):
        node_ids = [node_id for node_id in node_ids if node_id not in review_ids]
        print(
            f"{len(review_ids)} nodes are flagged, or were disputed or did not answer an audit, so their work may be "
            "forged; only --skip-review, --account or --node pays them."
        )
    omits_uncertain = arguments.all and not arguments.include_uncertain
    excused_ids = set() if arguments.all else {arguments.node, *state.appeals}
    totals = compute_compensation(state, node_ids, excused_ids, omits_uncertain)
    if not arguments.include_uncertain and (uncertain_credit := sum_uncertain_credit(state, node_ids, excused_ids)):
        notice = (
            f"The lab before a restore may have paid {uncertain_credit:,} credits of these nodes. Compare "
            "`swarmpipe ledger unverified` with your payouts; only --include-uncertain pays them."
        )
        if not arguments.all:
            raise UserError(notice)
        print(notice)
    if not totals:
        raise UserError(
            "no unverified credit of these nodes is without compensation; see `swarmpipe ledger unverified`. "
            "Expired credit needs --node, or --account and an appeal, and uncertain credit --include-uncertain"
        )
    items, unix_time = list(totals.items()), time.time()
    for start in range(0, len(items), COMPENSATION_NODE_COUNT):  # After a failure, the same command pays the rest.
        part = dict(items[start : start + COMPENSATION_NODE_COUNT])
        entry = CreditCompensated(part, arguments.reason, unix_time, omits_uncertain)
        live.execute(functools.partial(AdminClient.commit_entry, entry=entry))
    amount = sum(total - state.ledger.get_balance(node_id).compensation for node_id, total in totals.items())
    print(f"Recorded {amount:,} credits for {len(totals)} nodes. The ledger shows them in its column `compensation`.")
