"""The long-running processes of the lab: `coordinator`, `supervisor`, `referee` and `relay`."""

import argparse
import os
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

from swarmpipe.cli.arguments import Subparsers, add_command, parse_count, parse_positive_number

CLIENT_SECRET_VARIABLE = "SWARMPIPE_CLIENT_SECRET"


def add_commands(subparsers: Subparsers) -> None:
    parsers = {}
    for name, summary, run in [
        ("coordinator", "run a coordinator, with the dashboard and metrics", run_coordinator),
        ("supervisor", "run a process that takes stages over from the coordinators of a large run", run_supervisor),
        ("referee", "run a referee, which replays disputed work and scores held-out data", run_referee),
        ("relay", "run a relay for workers without an inbound port", run_relay),
    ]:
        parser = parsers[name] = add_command(subparsers, name, summary)
        creator = "admin add-supervisor" if name == "supervisor" else "init"
        parser.add_argument("directory", metavar="DIR", type=Path, help=f"a {name} directory that `{creator}` created")
        parser.add_argument(
            "--listen-host", metavar="HOST", help="(default: all interfaces, or loopback if its address is loopback)"
        )
        parser.set_defaults(run=run)
    for name in ("coordinator", "supervisor", "referee"):
        parsers[name].add_argument(
            "--dataset", metavar="DIR|URL", help="this machine's copy, with heldout/ (default: as in the configuration)"
        )
    parsers["coordinator"].add_argument(
        "--dashboard",
        metavar="HOST:PORT",
        help="needs a password beyond loopback (default: 127.0.0.1, the coordinator's port plus 3)",
    )
    parsers["coordinator"].add_argument(
        "--public-dashboard", metavar="HOST:PORT", help="also serve a view without accounts, nodes or addresses"
    )
    parsers["referee"].add_argument("--threads", metavar="N", type=parse_count, help="(default: every usable core)")
    parsers["referee"].add_argument("--device", default="cpu", help="cpu, cuda or cuda:N (default: cpu)")
    parsers["referee"].add_argument(
        "--retained-steps",
        metavar="N",
        type=parse_count,
        help="steps kept in the cache (default: two snapshot intervals); the run key retained_steps sets the store's",
    )
    parsers["relay"].add_argument(
        "--rate-mbps", metavar="MBPS", type=parse_positive_number, help="cap on the forwarded traffic (default: none)"
    )

    parser = add_command(subparsers, "portal", "serve the public page with its signup")
    parser.add_argument("directory", metavar="DIR", type=Path, help="that `init` or `admin add-portal` created")
    parser.add_argument(
        "--listen", metavar="HOST:PORT", default="127.0.0.1:7480", help="behind a TLS proxy (default: %(default)s)"
    )
    parser.epilog = f"{CLIENT_SECRET_VARIABLE} has the secret of [signup] client_id, unless that is a public client."
    parser.set_defaults(run=run_portal)


def run_process(serve: Callable[[], Coroutine[Any, Any, None]]) -> None:
    from swarmpipe.operations.lab_processes import log_line
    from swarmpipe.runtime.signals import run_until_signal

    if stop_signal := run_until_signal(serve):
        log_line(f"stopped by {stop_signal.name}")


def run_coordinator(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations import lab_processes
    from swarmpipe.planning.machine_costs import estimate_machine_costs
    from swarmpipe.runlog.lab_directories import parse_address

    private, public = (text and parse_address(text) for text in (arguments.dashboard, arguments.public_dashboard))
    options = (arguments.listen_host, private, public, arguments.dataset, estimate_machine_costs)
    run_process(lambda: lab_processes.run_coordinator(arguments.directory, *options))


def run_supervisor(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.lab_processes import run_supervisor_host

    run_process(lambda: run_supervisor_host(arguments.directory, arguments.listen_host, arguments.dataset))


def run_referee(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.lab_processes import run_monitored_service, select_listen_host
    from swarmpipe.runlog.lab_directories import LabDirectory

    listen_host = select_listen_host(LabDirectory.open(arguments.directory, "referee"), arguments.listen_host)

    from swarmpipe.referee.process import Referee, RefereeSettings
    from swarmpipe.runtime.machine import count_usable_cpus

    settings = RefereeSettings(
        directory=arguments.directory,
        listen_host=listen_host,
        dataset=arguments.dataset,
        thread_count=arguments.threads or count_usable_cpus(),
        device=arguments.device,
        retained_steps=arguments.retained_steps,
    )
    referee = Referee(settings)
    run_process(lambda: run_monitored_service(referee.run, referee.get_log_error))


def run_portal(arguments: argparse.Namespace) -> None:
    from swarmpipe.portal import process
    from swarmpipe.runlog.lab_directories import parse_address

    options = parse_address(arguments.listen), os.environ.get(CLIENT_SECRET_VARIABLE, "")
    run_process(lambda: process.run_portal(arguments.directory, *options))


def run_relay(arguments: argparse.Namespace) -> None:
    from swarmpipe.operations.lab_processes import select_listen_host
    from swarmpipe.runlog.lab_directories import LabDirectory
    from swarmpipe.transport import relay

    lab = LabDirectory.open(arguments.directory, "relay")
    host, port = select_listen_host(lab, arguments.listen_host), lab.get_own_contact().port
    run_process(lambda: relay.run_relay(lab.credentials, host, port, arguments.rate_mbps))
