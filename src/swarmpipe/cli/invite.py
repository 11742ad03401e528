"""The `invite` commands."""

import argparse

from swarmpipe.cli.arguments import (
    Subparsers,
    add_command,
    add_command_group,
    add_run_arguments,
    get_run_location,
    parse_count,
)


def add_commands(subparsers: Subparsers) -> None:
    commands = add_command_group(subparsers, "invite", "create, list or revoke invites")
    parser = add_command(commands, "create", "print a new invite; it is a secret and cannot be shown again")
    add_run_arguments(parser)
    parser.add_argument("--account", metavar="NAME", required=True, help="receives the credit of every node")
    parser.add_argument(
        "--max-nodes", metavar="N", type=parse_count, default=4, help="limit on the account's nodes (default: 4)"
    )
    parser.add_argument(
        "--trusted", action="store_true", help="for the lab's machines: a node may name its account, host and stage"
    )
    parser.set_defaults(run=run_create)

    parser = add_command(commands, "list", "print the invites and their use")
    add_run_arguments(parser)
    parser.set_defaults(run=run_list)

    parser = add_command(commands, "revoke", "disconnect the nodes of an invite and admit no more; their credit stands")
    add_run_arguments(parser)
    selector = parser.add_mutually_exclusive_group(required=True)
    selector.add_argument("--id", help="as `invite list` prints it")
    selector.add_argument("--account", metavar="NAME", help="revoke all of its invites")
    parser.set_defaults(run=run_revoke)


def run_create(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.invites import create_invite

    live = get_run_location(arguments).require_live()
    options = (live.admin, arguments.account, arguments.max_nodes, arguments.trusted)
    print(live.execute(lambda client: create_invite(client, *options)))


def run_list(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.invites import list_invites

    print(get_run_location(arguments).require_live().execute(list_invites))


def run_revoke(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.invites import revoke_invites

    live = get_run_location(arguments).require_live()
    invite_ids = live.execute(lambda client: revoke_invites(client, arguments.id, arguments.account))
    print(f"Revoked {', '.join(invite_ids)}.")
