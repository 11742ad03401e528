"""The `status` command."""

import argparse
import time

from swarmpipe.cli.arguments import Subparsers, add_command, add_run_arguments, get_run_location
from swarmpipe.runtime.garbage_collection import suspend_garbage_collection


def add_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "status", "print the progress and health of a run")
    add_run_arguments(parser)
    parser.add_argument("--json", action="store_true", help="print the dashboard's status.json")
    parser.set_defaults(run=run_status)


@suspend_garbage_collection()
def run_status(arguments: argparse.Namespace) -> None:
    import msgspec

    from swarmpipe.dashboard.text import render_status
    from swarmpipe.operations.live_status import fetch_status

    location = get_run_location(arguments)
    if location.live is None:
        from swarmpipe.dashboard.collector import create_status
        from swarmpipe.dashboard.observations import Observations
        from swarmpipe.reports.statements import require_state

        state = require_state(location.open_archive())
        reasons = [f"{location.name} is a stored run, not a live one"]
        status = create_status(state, Observations(unix_time=time.time(), pause_reasons=reasons))
    else:
        status = location.live.execute(fetch_status)
    print(msgspec.json.encode(status).decode() if arguments.json else render_status(status))
