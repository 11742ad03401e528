"""The `admin appeals` and `admin answer` commands."""

import argparse

from swarmpipe.cli.arguments import Subparsers, add_command, add_run_arguments, get_run_location, parse_index


def add_admin_commands(commands: Subparsers) -> None:
    parser = add_command(commands, "appeals", "list the volunteers' open appeals")
    add_run_arguments(parser)
    parser.add_argument("--all", action="store_true", help="include the nodes without an open appeal")
    parser.set_defaults(run=run_appeals)

    parser = add_command(commands, "answer", "close an appeal with a text that the volunteer can read")
    add_run_arguments(parser)
    parser.add_argument("node_id", metavar="NODE", type=parse_index)
    parser.add_argument("answer", metavar="TEXT")
    parser.set_defaults(run=run_answer)


def run_appeals(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.appeal_list import describe_appeals
    from swarmpipe.reports.statements import require_state

    print(describe_appeals(require_state(get_run_location(arguments).open_archive()), arguments.all))


def run_answer(arguments: argparse.Namespace) -> None:
    from swarmpipe.runlog.entries import AppealAnswered

    entry = AppealAnswered(arguments.node_id, arguments.answer.strip().encode(errors="replace").decode())
    get_run_location(arguments).require_live().execute(lambda client: client.commit_entry(entry))
    print(f"The appeal of node {entry.node_id} is closed. A flag stands until `swarmpipe admin overturn` removes it.")
