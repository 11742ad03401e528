"""The `volunteer` commands."""

import argparse
import contextlib
import json
import os
import sys
import threading
import time
from pathlib import Path
from typing import TYPE_CHECKING, Any

from swarmpipe.cli import join
from swarmpipe.cli.arguments import Subparsers, add_command, add_command_group, parse_index
from swarmpipe.protocol.account_names import MAX_ACCOUNT_LENGTH
from swarmpipe.runtime.errors import UserError

if TYPE_CHECKING:
    from swarmpipe.operations.volunteer_messages import AccountSummary

MAX_STATE_AGE_S = 30.0
DRAIN_POLL_INTERVAL_S = 0.2
MAX_ERROR_LOG_BYTES = 1 << 20


def add_commands(subparsers: Subparsers) -> None:
    commands = add_command_group(subparsers, "volunteer", "control this machine's worker, and see its pay")
    parsers = {}
    for name, summary, run in [
        ("status", "print its state and credit", run_status),
        ("open", "show its page in a browser: state, pay, machines, pause and caps", run_open),
        ("machines", "list the machines of its account, and what the account was paid", run_machines),
        ("remove-machine", "retire a stopped machine of the account for good; its credit stays", run_remove_machine),
        ("public-name", "appear under NAME on the leaderboard and in the model card; '' hides", run_public_name),
        ("pause", "take no more work, but stay synchronized; lasts across restarts", run_pause),
        ("resume", "end a pause", run_resume),
        ("drain", "save its work, answer its audits and exit; this loses no credit", run_drain),
        ("ledger", "print its credit, the reasons for what is not final, and its appeal", run_ledger),
        ("appeal", "ask the operator to review a flag or void credit", run_appeal),
        ("support-bundle", "write its logs and settings, without secrets, to a zip file", run_support_bundle),
        ("uninstall", "drain it, and no longer start it at login; its key and credit stay", run_uninstall),
        ("self-test", "check that this build computes the right bits, and print its version", run_self_test),
        ("run", "run it with the options of `volunteer install`, without output", run_installed),
    ]:
        parsers[name] = add_command(commands, name, summary)
        join.add_directory_argument(parsers[name])
        parsers[name].set_defaults(run=run)
    parsers["status"].add_argument("--json", action="store_true", help="print one JSON object")
    parsers["open"].add_argument("--no-browser", action="store_true", help="only print the page's address")
    parsers["open"].add_argument("--port", type=parse_index, default=0, help="on 127.0.0.1 (default: a free one)")
    parsers["remove-machine"].add_argument("node_id", metavar="NODE", type=parse_index)
    for name in ("machines", "remove-machine", "public-name"):
        parsers[name].add_argument("--invite", help="the account's invite, or its file, instead of the directory's key")
    parsers["public-name"].add_argument("name", metavar="NAME")
    parsers["run"].add_argument("--launched", action="store_true", help=argparse.SUPPRESS)  # see launcher.py
    parsers["appeal"].add_argument("message", metavar="MESSAGE", help="what happened, and how to reach you")
    parsers["support-bundle"].add_argument(
        "--output", metavar="FILE", type=Path, help="(default: swarmpipe-support-TIME.zip)"
    )

    parser = add_command(commands, "install", "start `join` with these options now, and at each login")
    join.add_join_arguments(parser)
    parser.set_defaults(run=run_install)

    parser = add_command(commands, "check-install", "refuse what `install` would, and change nothing")
    join.add_join_arguments(parser)
    parser.add_argument("--foreground", action="store_true", help="check for `join` instead")
    parser.set_defaults(run=run_check_install)


def run_status(arguments: argparse.Namespace) -> None:
    from swarmpipe.volunteer.state_files import VolunteerFiles, read_optional_text

    files = VolunteerFiles(arguments.directory)
    if getattr(arguments, "json", False):
        return print(json.dumps(files.describe_worker(), indent=2))
    if not files.is_running():
        print("`swarmpipe join` is not running. Its last state:")
    elif files.progress.exists() and (age_s := time.time() - files.progress.stat().st_mtime) > MAX_STATE_AGE_S:
        print(f"`swarmpipe join` has not recorded its state for {age_s:.0f} s; its disk may be full. Its last state:")
    print(files.progress.read_text("utf-8", "replace").rstrip() if files.progress.exists() else "state    starting")
    if notice := read_optional_text(files.update_notice):
        print(f"updates  {notice}")
    if not files.is_running() and (advice := files.describe_start()):
        print(advice)


def run_open(arguments: argparse.Namespace) -> None:
    import asyncio
    import webbrowser

    from swarmpipe.runtime.signals import run_until_signal
    from swarmpipe.volunteer.page import serve_page

    async def show_page() -> None:
        async with serve_page(arguments.directory, arguments.port, join.parse_caps) as url:
            print(f"The page is at {url}\nCtrl-C closes it; the worker continues.", flush=True)
            if not arguments.no_browser:  # A text browser blocks, and a thread of asyncio would delay the exit.
                threading.Thread(target=webbrowser.open, args=(url,), daemon=True).start()
            await asyncio.Event().wait()

    run_until_signal(show_page)


def _manage_account(arguments: argparse.Namespace, **fields: Any) -> "AccountSummary":
    from swarmpipe.operations.volunteer_messages import AccountAction
    from swarmpipe.runtime.event_loop import run_event_loop
    from swarmpipe.volunteer.account import manage_account

    invite = join.read_invite(arguments.invite) if arguments.invite else None
    return run_event_loop(manage_account(arguments.directory, invite, AccountAction(**fields)))


def run_machines(arguments: argparse.Namespace) -> None:
    from swarmpipe.volunteer.account import describe_machines

    print(describe_machines(_manage_account(arguments)))


def run_remove_machine(arguments: argparse.Namespace) -> None:
    summary = _manage_account(arguments, removed_node_id=arguments.node_id)
    print(f"Node {arguments.node_id} is removed, and its credit stays. {summary.active_count} machines are active.")


def run_public_name(arguments: argparse.Namespace) -> None:
    if len(arguments.name) > MAX_ACCOUNT_LENGTH:
        raise UserError(f"NAME has {len(arguments.name)} characters; expected at most {MAX_ACCOUNT_LENGTH}")
    name = _manage_account(arguments, public_name=arguments.name.encode(errors="replace").decode()).public_name
    print(f"The account appears as {name!r}." if name else "The account is not listed.")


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


def _check_install(arguments: argparse.Namespace, is_foreground: bool) -> dict[str, Any]:
    """Return the caps that the command line names."""
    from swarmpipe.runtime.event_loop import run_event_loop
    from swarmpipe.volunteer.autostart import create_service
    from swarmpipe.volunteer.builds import read_root
    from swarmpipe.volunteer.installation import check_installation

    if arguments.forfeit_audits and not is_foreground:
        raise UserError(
            "--forfeit-audits would apply at every login; give it once to `swarmpipe join`, and then install"
        )
    named_caps = join.merge_saved_caps(arguments)
    settings = join.create_settings(arguments, join.read_invite(arguments.invite))
    if arguments.auto_update:
        read_root(Path(arguments.auto_update))
    if not is_foreground:
        create_service(arguments.directory).check_command()
    run_event_loop(check_installation(settings, join.read_limits(arguments), is_foreground))
    return named_caps


def run_check_install(arguments: argparse.Namespace) -> None:
    """The installer calls it in a build that it has only unpacked, before it replaces any file."""
    _check_install(arguments, arguments.foreground)


def run_install(arguments: argparse.Namespace) -> None:
    from swarmpipe.protocol.invite import format_invite
    from swarmpipe.storage.files import write_durably
    from swarmpipe.volunteer.builds import install_service
    from swarmpipe.volunteer.saved_caps import save_command_caps
    from swarmpipe.volunteer.state_files import VolunteerFiles

    named_caps = _check_install(arguments, is_foreground=False)
    join.report_saved_caps(arguments, named_caps)
    invite, files = format_invite(join.read_invite(arguments.invite)), VolunteerFiles(arguments.directory)
    files.create_directory()
    save_command_caps(files, named_caps)
    write_durably(files.autostart, [join.encode_options(arguments, invite=invite)], private=True)
    files.finished.unlink(missing_ok=True)
    location = install_service(arguments.directory)
    print(f"The worker is starting, and will start at each login ({location}).")
    print("`swarmpipe volunteer status` shows it, and `swarmpipe volunteer uninstall` removes it.")


def run_uninstall(arguments: argparse.Namespace) -> None:
    from swarmpipe.volunteer.autostart import create_service, uninstall_former_service
    from swarmpipe.volunteer.state_files import VolunteerFiles

    uninstall_former_service(arguments.directory)
    create_service(arguments.directory).uninstall()
    VolunteerFiles(arguments.directory).autostart.unlink(missing_ok=True)
    print("The worker no longer starts at login.")
    run_drain(arguments)


def run_self_test(arguments: argparse.Namespace) -> None:
    """The launcher of an earlier release expects exactly the version on stdout."""
    import importlib.metadata

    from swarmpipe.model.self_test import verify_kernels
    from swarmpipe.worker.identity import IDENTITY_FILE_NAME, read_identity

    for name in ("launcher", "page", "runner"):  # A build with a broken launcher could never update itself.
        importlib.import_module(f"swarmpipe.volunteer.{name}")
    verify_kernels()
    if (arguments.directory / IDENTITY_FILE_NAME).exists():
        read_identity(arguments.directory)
    print(importlib.metadata.version("swarmpipe"))


def _create_join_arguments(options: dict[str, Any], directory: Path) -> argparse.Namespace:
    from swarmpipe.volunteer.saved_caps import DEFAULT_CAPS

    parser = argparse.ArgumentParser()
    join.add_join_arguments(parser)  # supplies the defaults of options that are newer than their writer
    return parser.parse_args([options["invite"]], argparse.Namespace(**DEFAULT_CAPS | options, directory=directory))


def run_installed(arguments: argparse.Namespace) -> int | None:
    from swarmpipe.volunteer.launcher_input import LauncherInput
    from swarmpipe.volunteer.state_files import VolunteerFiles

    if arguments.launched:
        from swarmpipe.volunteer.builds import update_command
        from swarmpipe.volunteer.saved_caps import record_launcher_caps

        update_command(arguments.directory)
        launcher = LauncherInput()
        record_launcher_caps(VolunteerFiles(arguments.directory), launcher.options)
        join.run_worker(_create_join_arguments(launcher.options, arguments.directory), launcher)
        return None
    files = VolunteerFiles(arguments.directory)
    try:
        options = json.loads(files.autostart.read_bytes())
    except (FileNotFoundError, ValueError) as error:
        raise UserError(f"cannot read {files.autostart}; run `swarmpipe volunteer install` ({error})") from error
    if files.finished.exists():
        print("The run has finished, and your credit is settled. `swarmpipe volunteer uninstall` removes the worker.")
        return None
    root_path = files.program.absolute() / "root.json"
    if Path(options.get("auto_update") or "").parts[-2:] == root_path.parts[-2:] and root_path.exists():
        options["auto_update"] = str(root_path)  # The directory may have moved, and another run's may have its path.
    is_full = files.error_log.exists() and files.error_log.stat().st_size > MAX_ERROR_LOG_BYTES
    # Both stay open until the process exits, since main prints the last error. pythonw.exe has no streams at all.
    sys.stdout = open(os.devnull, "w", encoding="utf-8")  # noqa: SIM115
    sys.stderr = files.error_log.open("w" if is_full else "a", encoding="utf-8", buffering=1)
    join.prepare_process(join_arguments := _create_join_arguments(options, arguments.directory))
    return join.start_worker(join_arguments)
