"""The commands `admin backup` and `admin restore`."""

import argparse
import functools
from pathlib import Path

from swarmpipe.cli.arguments import (
    Subparsers,
    add_command,
    add_run_arguments,
    get_run_location,
    parse_path_or_url,
    parse_positive_number,
)

print_progress = functools.partial(print, flush=True)


def add_admin_commands(commands: Subparsers) -> None:
    parser = add_command(commands, "backup", "copy the run's store; a repeated backup copies only what is new")
    add_run_arguments(parser)
    help_text = "a directory or s3://BUCKET/PREFIX"
    parser.add_argument("--output-directory", metavar="DIR", type=parse_path_or_url, required=True, help=help_text)
    help_text = "keep running, and repeat the backup at this interval; `status` alerts once two are missing"
    parser.add_argument("--interval-hours", metavar="HOURS", type=parse_positive_number, help=help_text)
    parser.set_defaults(run=run_backup)

    parser = add_command(commands, "restore", "continue the run in a lab with new keys, and fence the old one")
    parser.add_argument("source", metavar="SOURCE", help="a backup, or the old lab's directory or s3:// store")
    parser.add_argument("path", metavar="FILE", type=Path, help="the run's TOML file; its [lab] table may differ")
    parser.add_argument("--output-directory", metavar="DIR", type=Path, required=True)
    parser.add_argument(
        "--authority",
        metavar="DIR",
        type=Path,
        help="an old coordinator's directory or its authority/, whose key keeps the invites valid "
        "(default: search SOURCE and the directory that the backup was read through)",
    )
    help_text = "continue SOURCE alone under a new run id, and discard every later entry of the lab's log"
    parser.add_argument("--outdated", action="store_true", help=help_text)
    parser.add_argument("--yes", action="store_true", help="confirm the consequences that the command shows without it")
    parser.set_defaults(run=run_restore)


def run_backup(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.backup import back_up_run, run_schedule

    location, destination = get_run_location(arguments), arguments.output_directory
    if arguments.interval_hours:
        run_schedule(location, destination, 3600 * arguments.interval_hours, print_progress)
    else:
        print(
            f"The backup in {destination} has the run up to step {back_up_run(location, destination, print_progress)}."
        )


def run_restore(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.provisioning import describe_startup
    from swarmpipe.operations.restore import RestoreRequest, restore_run
    from swarmpipe.runtime.event_loop import run_event_loop

    request = RestoreRequest(
        source=arguments.source,
        run_path=arguments.path,
        output_directory=arguments.output_directory,
        authority_directory=arguments.authority,
        is_outdated=arguments.outdated,
        is_confirmed=arguments.yes,
    )
    run_event_loop(restore_run(request, print_progress))
    print(describe_startup(arguments.output_directory))
