"""The `volunteer` commands."""

import argparse
import contextlib
import json
import os
import sys
import time
from pathlib import Path

from swarmpipe.cli import join
from swarmpipe.cli.arguments import Subparsers, add_command, add_command_group
from swarmpipe.runtime.errors import UserError

MAX_STATE_AGE_S = 30.0
DRAIN_POLL_INTERVAL_S = 0.2
MAX_ERROR_LOG_BYTES = 1 << 20


def add_commands(subparsers: Subparsers) -> None:
    commands = add_command_group(subparsers, "volunteer", "control this machine's worker, and see its pay")
    parsers = {}
    for name, summary, run in [
        ("status", "print its state and credit", run_status),
        ("pause", "take no more work, but stay synchronized; lasts across restarts", run_pause),
        ("resume", "end a pause", run_resume),
        ("drain", "save its work, answer its audits and exit; this loses no credit", run_drain),
        ("ledger", "print its credit, the reasons for what is not final, and its appeal", run_ledger),
        ("appeal", "ask the operator to review a flag or void credit", run_appeal),
        ("support-bundle", "write its logs and settings, without secrets, to a zip file", run_support_bundle),
        ("uninstall", "drain it, and no longer start it at login; its key and credit stay", run_uninstall),
        ("run", "run it with the options of `volunteer install`, without output", run_installed),
    ]:
        parsers[name] = add_command(commands, name, summary)
        join.add_directory_argument(parsers[name])
        parsers[name].set_defaults(run=run)
    parsers["appeal"].add_argument("message", metavar="MESSAGE", help="what happened, and how to reach you")
    parsers["support-bundle"].add_argument(
        "--output", metavar="FILE", type=Path, help="(default: swarmpipe-support-TIME.zip)"
    )

    parser = add_command(commands, "install", "start `join` with these options now, and at each login")
    join.add_join_arguments(parser)
    parser.set_defaults(run=run_install)


def run_status(arguments: argparse.Namespace) -> None:
    from swarmpipe.volunteer.state_files import VolunteerFiles

    files = VolunteerFiles(arguments.directory)
    if not files.is_running():
        print("`swarmpipe join` is not running. Its last state:")
    elif files.progress.exists() and (age_s := time.time() - files.progress.stat().st_mtime) > MAX_STATE_AGE_S:
        print(f"`swarmpipe join` has not recorded its state for {age_s:.0f} s; its disk may be full. Its last state:")
    print(files.progress.read_text("utf-8", "replace").rstrip() if files.progress.exists() else "state    starting")


def run_pause(arguments: argparse.Namespace) -> None:
    from swarmpipe.volunteer.state_files import VolunteerFiles

    files = VolunteerFiles(arguments.directory)
    is_running = files.is_running()
    files.pause_request.touch()
    print("Paused." if is_running else "`swarmpipe join` is not running; it will start paused.")


def run_resume(arguments: argparse.Namespace) -> None:
    from swarmpipe.volunteer.state_files import VolunteerFiles

    files = VolunteerFiles(arguments.directory)
    is_running = files.is_running()
    files.pause_request.unlink(missing_ok=True)
    print("Resumed." if is_running else "`swarmpipe join` is not running; it will work when it starts.")


def run_drain(arguments: argparse.Namespace) -> None:
    from swarmpipe.volunteer.progress import PAUSED_DRAIN_TEXT
    from swarmpipe.volunteer.state_files import VolunteerFiles

    files = VolunteerFiles(arguments.directory)
    files.request_drain()
    if files.is_running():
        print("Draining; this takes a few steps.", flush=True)
        is_pause_reported = False
        while files.is_running():
            with contextlib.suppress(OSError):
                if not is_pause_reported and PAUSED_DRAIN_TEXT in files.progress.read_text("utf-8", "replace"):
                    is_pause_reported = True
                    print(f"Still {PAUSED_DRAIN_TEXT}.", flush=True)
            time.sleep(DRAIN_POLL_INTERVAL_S)
    run_status(arguments)


def run_ledger(arguments: argparse.Namespace) -> None:
    from swarmpipe.runtime.event_loop import run_event_loop
    from swarmpipe.volunteer.account import describe_account

    print(run_event_loop(describe_account(arguments.directory)))


def run_appeal(arguments: argparse.Namespace) -> None:
    from swarmpipe.runtime.event_loop import run_event_loop
    from swarmpipe.volunteer.account import file_appeal

    print(run_event_loop(file_appeal(arguments.directory, arguments.message)))


def run_support_bundle(arguments: argparse.Namespace) -> None:
    from swarmpipe.volunteer.support_bundle import write_support_bundle

    path = arguments.output or Path(time.strftime("swarmpipe-support-%Y%m%d-%H%M%S.zip"))
    names = write_support_bundle(arguments.directory, path)
    print(f"Wrote {path} with {', '.join(names)}. It holds no key or invite, and was not sent anywhere.")


def run_install(arguments: argparse.Namespace) -> None:
    from swarmpipe.protocol.invite import format_invite
    from swarmpipe.storage.files import write_durably
    from swarmpipe.volunteer.autostart import create_service
    from swarmpipe.volunteer.state_files import VolunteerFiles
    from swarmpipe.worker.identity import check_worker_directory

    if arguments.forfeit_audits:
        raise UserError(
            "--forfeit-audits would apply at every login; give it once to `swarmpipe join`, and then install"
        )
    check_worker_directory(arguments.directory)
    invite, files = format_invite(join.read_invite(arguments.invite)), VolunteerFiles(arguments.directory)
    join.read_limits(arguments)  # refuses invalid caps while there is a terminal
    files.create_directory()
    if files.is_running():
        raise UserError(f"a worker is running in {arguments.directory}; stop it first with `swarmpipe volunteer drain`")
    write_durably(files.autostart, [join.encode_options(arguments, invite=invite)], private=True)
    location = create_service(arguments.directory).install()
    print(f"The worker is starting, and will start at each login ({location}).")
    print("`swarmpipe volunteer status` shows it, and `swarmpipe volunteer uninstall` removes it.")


def run_uninstall(arguments: argparse.Namespace) -> None:
    from swarmpipe.volunteer.autostart import create_service
    from swarmpipe.volunteer.state_files import VolunteerFiles

    create_service(arguments.directory).uninstall()
    VolunteerFiles(arguments.directory).autostart.unlink(missing_ok=True)
    print("The worker no longer starts at login.")
    run_drain(arguments)


def run_installed(arguments: argparse.Namespace) -> None:
    from swarmpipe.volunteer.state_files import VolunteerFiles

    files = VolunteerFiles(arguments.directory)
    try:
        options = json.loads(files.autostart.read_bytes())
    except (FileNotFoundError, ValueError) as error:
        raise UserError(f"cannot read {files.autostart}; run `swarmpipe volunteer install` ({error})") from error
    is_full = files.error_log.exists() and files.error_log.stat().st_size > MAX_ERROR_LOG_BYTES
    # Both stay open until the process exits, since main prints the last error. pythonw.exe has no streams at all.
    sys.stdout = open(os.devnull, "w", encoding="utf-8")  # noqa: SIM115
    sys.stderr = files.error_log.open("w" if is_full else "a", encoding="utf-8", buffering=1)
    parser = argparse.ArgumentParser()
    join.add_join_arguments(parser)  # supplies the defaults of options that are newer than the file
    namespace = argparse.Namespace(**options, directory=arguments.directory)
    join.run_join(parser.parse_args([options["invite"]], namespace))
