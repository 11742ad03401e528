"""The `invite` commands."""

import argparse
import sys
import time
from pathlib import Path

from swarmpipe.cli.arguments import (
    Subparsers,
    add_command,
    add_command_group,
    add_run_arguments,
    get_run_location,
    parse_count,
)


def add_commands(subparsers: Subparsers) -> None:
    commands = add_command_group(subparsers, "invite", "create, import, list or revoke invites")
    parser = add_command(commands, "create", "print a new invite; it is a secret and cannot be shown again")
    add_run_arguments(parser)
    parser.add_argument("--account", metavar="NAME", required=True, help="receives the credit of every node")
    add_limit_argument(parser)
    parser.add_argument(
        "--trusted", action="store_true", help="for the lab's machines: a node may name its account, host and stage"
    )
    parser.set_defaults(run=run_create)

    parser = add_command(commands, "import", "create an invite for each row of a CSV file whose account has none")
    add_run_arguments(parser)
    parser.add_argument("path", metavar="FILE", type=Path, help="has the column account, and optionally max_nodes")
    parser.add_argument("--output", metavar="FILE", type=Path, required=True, help="those rows with their invites")
    add_limit_argument(parser)
    parser.add_argument("--encoding", default="utf-8", help="of FILE (default: utf-8)")
    parser.add_argument("--include-revoked", action="store_true", help="also invite accounts that were revoked")
    parser.set_defaults(run=run_import)

    parser = add_command(commands, "list", "print the invites and their use")
    add_run_arguments(parser)
    parser.set_defaults(run=run_list)

    parser = add_command(commands, "signups", "print each signup's account, identity, consent and state")
    add_run_arguments(parser)
    parser.add_argument("--format", choices=["csv", "jsonl"], default="csv", help="(default: csv)")
    parser.set_defaults(run=run_signups)

    parser = add_command(commands, "revoke", "disconnect the nodes of an invite and admit no more; their credit stands")
    add_run_arguments(parser)
    selector = parser.add_mutually_exclusive_group(required=True)
    selector.add_argument("--id", help="as `invite list` prints it")
    selector.add_argument("--account", metavar="NAME", help="revoke all of its invites, and refuse its signups")
    parser.set_defaults(run=run_revoke)


def add_limit_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--max-nodes", metavar="N", type=parse_count, default=4, help="limit on an account's nodes (default: 4)"
    )


def run_create(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.invites import print_new_invite

    live = get_run_location(arguments).require_live()
    options = (live.admin, arguments.account, arguments.max_nodes, arguments.trusted)
    live.execute(lambda client: print_new_invite(client, *options))


def run_import(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.invite_import import import_invites
    from swarmpipe.operations.invite_table import read_invite_table

    table = read_invite_table(arguments.path, arguments.encoding, arguments.max_nodes)
    live = get_run_location(arguments).require_live()
    options = (live.admin, table, arguments.output, arguments.include_revoked)
    result = live.execute(lambda client: import_invites(client, *options))
    limit = "from the column max_nodes" if table.has_limits else f"of {arguments.max_nodes} (no column max_nodes)"
    print(f"Wrote {result.written_count:,} invites with node limits {limit} to {arguments.output}. Keep it private.")
    for names, reason in [
        (result.invited_accounts, "already have an invite"),
        (result.revoked_accounts, "were revoked; --include-revoked invites them again"),
    ]:
        if names:
            print(f"Omitted {len(names):,} accounts, such as {names[0]!r}, that {reason}.")


def run_list(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.invites import list_invites

    print(get_run_location(arguments).require_live().execute(list_invites))


def run_signups(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.signup_list import SignupRow, iterate_signups
    from swarmpipe.reports.formats import write_rows
    from swarmpipe.reports.statements import require_state

    state = require_state(get_run_location(arguments).open_archive())
    rows = iterate_signups(state, time.time(), is_escaped=arguments.format == "csv")
    write_rows(rows, SignupRow, arguments.format, sys.stdout)


def run_revoke(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.invites import revoke_invites

    live = get_run_location(arguments).require_live()
    invite_ids = live.execute(lambda client: revoke_invites(client, arguments.id, arguments.account))
    print(f"Revoked {', '.join(invite_ids) or 'the signup, which had no invite yet'}.")
