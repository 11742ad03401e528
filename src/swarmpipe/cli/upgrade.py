"""The `admin upgrade` command."""

import argparse
import functools
import gc
from pathlib import Path

from swarmpipe.cli.arguments import Subparsers, add_command


def add_admin_commands(commands: Subparsers) -> None:
    parser = add_command(commands, "upgrade", "convert a stopped run of an earlier release; safe to repeat")
    parser.add_argument(
        "directory",
        metavar="DIR",
        type=Path,
        help="a backup, the output of `local`, or a lab with the directories of all coordinators and referees; "
        "or that of one admin, relay or supervisor",
    )
    parser.set_defaults(run=run_upgrade)


def run_upgrade(arguments: argparse.Namespace) -> None:
    from swarmpipe.coordinator.process import YOUNG_COLLECTION_THRESHOLD
    from swarmpipe.operations.upgrade.directories import upgrade_directory

    gc.set_threshold(YOUNG_COLLECTION_THRESHOLD)
    upgrade_directory(arguments.directory, functools.partial(print, flush=True))
