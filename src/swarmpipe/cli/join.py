"""The `join` and `doctor` commands."""

import argparse
import contextlib
import functools
import json
import math
import os
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any

from swarmpipe.cli.arguments import (
    Subparsers,
    add_command,
    parse_count,
    parse_index,
    parse_positive_number,
)
from swarmpipe.config.presets import PRESETS
from swarmpipe.runtime.errors import UserError

if TYPE_CHECKING:
    from swarmpipe.protocol.invite import Invite
    from swarmpipe.volunteer.launcher_input import LauncherInput
    from swarmpipe.volunteer.limits import Limits
    from swarmpipe.worker.settings import WorkerSettings

INVITE_HELP = "the string from the run's operator, or a file that contains it"


def add_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "join", "volunteer this machine for a run; Ctrl-C leaves it")
    add_join_arguments(parser)
    parser.set_defaults(run=run_join)

    parser = add_command(subparsers, "doctor", "check this machine's memory, disk, speed and reachability")
    parser.add_argument("invite", metavar="INVITE", nargs="?", help=INVITE_HELP)
    parser.add_argument("--model", choices=list(PRESETS), default="small", help="without an invite (default: small)")
    add_machine_arguments(parser)
    parser.set_defaults(run=run_doctor)


def add_join_arguments(parser: argparse.ArgumentParser) -> None:
    variable = os.environ.get("SWARMPIPE_INVITE")
    help_text = f"{INVITE_HELP} (default: $SWARMPIPE_INVITE)"
    parser.add_argument("invite", metavar="INVITE", nargs="?" if variable else None, default=variable, help=help_text)
    add_machine_arguments(parser)
    parser.add_argument("--no-port-mapping", action="store_true", help="do not ask the router for a port by UPnP")
    parser.add_argument(
        "--no-forwarding",
        action="store_true",
        help="carry no encrypted traffic for other volunteers; --monthly-traffic-gb implies this",
    )
    parser.add_argument(
        "--forfeit-audits",
        action="store_true",
        help="give up each held audit whose evidence is lost, which voids the pending credit and lets the node work",
    )
    parser.add_argument(
        "--auto-update",
        metavar="ROOT",
        type=lambda text: os.path.abspath(os.path.expanduser(text)),
        help="install and run the releases that are signed for this root.json; the installer sets it if you agree",
    )
    trusted = parser.add_argument_group("for the lab's own machines, with a trusted invite")
    trusted.add_argument("--account", metavar="NAME", default="", help="is paid, unlike the invite's account")
    trusted.add_argument("--host-id", metavar="NAME", default="", help="the failure domain (default: by address)")
    trusted.add_argument("--stage", metavar="N", type=parse_index, help="(default: the stage with the least capacity)")


def add_directory_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--directory",
        metavar="DIR",
        type=lambda text: Path(text).expanduser(),
        default=os.environ.get("SWARMPIPE_DIRECTORY") or "~/.swarmpipe",
        help="holds this machine's key, weights and audit evidence (default: %(default)s)",
    )


def add_machine_arguments(parser: argparse.ArgumentParser) -> None:
    add_directory_argument(parser)
    parser.add_argument("--device", default="cpu", help="cpu, cuda or cuda:N (default: cpu)")
    parser.add_argument("--port", type=parse_index, default=0, help="a forwarded inbound port; none is required")
    parser.add_argument("--listen-host", metavar="HOST", default="", help="(default: all interfaces)")
    description = "The directory keeps each cap until you give it another value. `none` removes one."
    caps = parser.add_argument_group("caps", description, argument_default=argparse.SUPPRESS)
    caps.add_argument(
        "--threads",
        metavar="N",
        type=_allow_none(parse_count),
        help="compute threads (default: half of the CPUs that affinity and cgroups allow)",
    )
    parse_cap = _allow_none(parse_positive_number)
    caps.add_argument("--max-memory-gb", metavar="GB", type=parse_cap)
    caps.add_argument("--max-disk-gb", metavar="GB", type=parse_cap)
    caps.add_argument("--upload-mbps", metavar="MBPS", type=parse_cap, help="megabits a second")
    caps.add_argument(
        "--monthly-traffic-gb", metavar="GB", type=parse_cap, help="upload plus download, spread over the month"
    )
    caps.add_argument(
        "--billing-day",
        metavar="DAY",
        type=int,
        choices=range(1, 32),
        help="the day on which that month starts (default: 1)",
    )
    caps.add_argument(
        "--max-connections", metavar="N", type=parse_count, help="for a router that allows few (default: 512)"
    )
    caps.add_argument(
        "--hours", metavar="HH:MM-HH:MM", type=_allow_none(str), help="work only in this range of local time"
    )
    priority = caps.add_mutually_exclusive_group()
    priority.add_argument(
        "--only-when-idle", action=argparse.BooleanOptionalAction, help="drain while other programs use the CPU"
    )
    priority.add_argument(
        "--dedicated",
        action="store_true",
        default=False,
        help="keep normal priority, and work on battery and under memory pressure",
    )


def _allow_none(parse_value: Callable[[str], object]) -> Callable[[str], object]:
    return lambda text: None if text == "none" else parse_value(text)


def merge_saved_caps(arguments: argparse.Namespace) -> dict[str, Any]:
    """Complete arguments with the directory's caps, and return the caps that the command line names."""
    from swarmpipe.volunteer.saved_caps import DEFAULT_CAPS, merge_command_caps
    from swarmpipe.volunteer.state_files import VolunteerFiles

    named_caps = {name: value for name, value in vars(arguments).items() if name in DEFAULT_CAPS}
    if arguments.dedicated:
        named_caps["only_when_idle"] = False
    vars(arguments).update(merge_command_caps(VolunteerFiles(arguments.directory), named_caps))
    return named_caps


def report_saved_caps(arguments: argparse.Namespace, named_caps: Mapping[str, Any]) -> None:
    from swarmpipe.volunteer.saved_caps import DEFAULT_CAPS

    values = {name: getattr(arguments, name) for name in DEFAULT_CAPS}
    if words := [
        f"--{name.replace('_', '-')}={str(value).lower()}"
        for name, value in values.items()
        if value != named_caps.get(name, DEFAULT_CAPS[name])
    ]:
        print(f"These saved caps apply: {' '.join(words)}. `swarmpipe volunteer open` changes them.", flush=True)


def read_invite(text: str) -> "Invite":
    from swarmpipe.protocol.invite import parse_invite

    if os.path.isfile(text):
        try:
            return parse_invite(Path(text).read_text("utf-8-sig"))
        except UnicodeDecodeError:
            raise UserError(
                f"{text} is not UTF-8 text; save it as UTF-8 instead of UTF-16, or give the invite itself"
            ) from None
    try:
        return parse_invite(text)
    except UserError as error:
        raise UserError(f"INVITE is not the name of a file, and {error}") from error


def read_limits(arguments: argparse.Namespace) -> "Limits":
    from swarmpipe.volunteer.limits import DailyHours, Limits

    for name in ("max_memory_gb", "max_disk_gb", "monthly_traffic_gb"):
        if math.isinf(1e9 * ((value := getattr(arguments, name)) or 0)):
            raise UserError(f"--{name.replace('_', '-')} {value:g} is too large; `none` removes a cap")
    return Limits(
        memory_bytes=arguments.max_memory_gb and 1e9 * arguments.max_memory_gb,
        disk_bytes=arguments.max_disk_gb and 1e9 * arguments.max_disk_gb,
        monthly_traffic_bytes=arguments.monthly_traffic_gb and 1e9 * arguments.monthly_traffic_gb,
        billing_day=arguments.billing_day,
        hours=None if arguments.hours is None else DailyHours.parse(arguments.hours),
        is_dedicated=arguments.dedicated,
        needs_idle_machine=arguments.only_when_idle,
    )


def get_thread_count(arguments: argparse.Namespace) -> int:
    from swarmpipe.runtime.machine import count_usable_cpus

    return arguments.threads or max(1, count_usable_cpus() // 2)


def encode_options(arguments: argparse.Namespace, **extra_options: str) -> bytes:
    """Return the options of `join` as JSON, without the invite and the directory."""
    options = {name: value for name, value in vars(arguments).items() if name not in ("run", "invite", "directory")}
    return json.dumps(options | extra_options, indent=2).encode()


def parse_caps(values: Mapping[str, object]) -> dict[str, object]:
    """Return the caps for the edited inputs of the page's form. Raises UserError like `join`."""
    from swarmpipe.volunteer.saved_caps import DEFAULT_CAPS

    parser = argparse.ArgumentParser(exit_on_error=False)
    add_machine_arguments(parser)
    names, words = DEFAULT_CAPS.keys() & values.keys(), []
    for name in sorted(names):
        option, value = f"--{name.replace('_', '-')}", values[name]
        if value is True and name == "only_when_idle":
            words.append(option)
        elif value is not False and value not in (None, ""):
            words.append(f"{option}={str(value).strip()}")
    try:
        arguments = parser.parse_args(words, argparse.Namespace(**DEFAULT_CAPS))
    except argparse.ArgumentError as error:
        raise UserError(str(error)) from error
    read_limits(arguments)
    return {name: getattr(arguments, name) for name in names}


def run_join(arguments: argparse.Namespace) -> int | None:
    from swarmpipe.volunteer.saved_caps import apply_command_caps
    from swarmpipe.volunteer.state_files import VolunteerFiles

    read_invite(arguments.invite)
    prepare_process(arguments)
    named_caps = merge_saved_caps(arguments)
    read_limits(arguments)
    report_saved_caps(arguments, named_caps)
    return apply_command_caps(VolunteerFiles(arguments.directory), named_caps, lambda: start_worker(arguments))


def prepare_process(arguments: argparse.Namespace) -> None:
    """With --auto-update, it returns only in the directory's current build."""
    from swarmpipe.volunteer.yielding import lower_priority

    if not arguments.dedicated:
        lower_priority()  # before an import starts a thread
    if arguments.auto_update:
        from swarmpipe.volunteer.launcher import run_current_build

        run_current_build(arguments.directory, Path(arguments.auto_update))


def start_worker(arguments: argparse.Namespace) -> int | None:
    """Return the exit status."""
    from swarmpipe.protocol.invite import format_invite
    from swarmpipe.volunteer.state_files import VolunteerFiles

    if not arguments.auto_update:
        VolunteerFiles(arguments.directory).update_notice.unlink(missing_ok=True)
        run_worker(arguments)
        return None

    from swarmpipe.volunteer.launcher import run_launcher

    options = encode_options(arguments, invite=format_invite(read_invite(arguments.invite)))
    return run_launcher(arguments.directory, Path(arguments.auto_update), options)


def run_worker(arguments: argparse.Namespace, launcher: "LauncherInput | None" = None) -> None:
    """Run until a drain or the end of the run, and restart whenever the page changes the caps."""
    from swarmpipe.runtime.signals import run_until_signal
    from swarmpipe.storage.files import write_atomically
    from swarmpipe.volunteer.runner import VolunteerRunner, release_worker_memory
    from swarmpipe.volunteer.state_files import VolunteerFiles, read_options
    from swarmpipe.worker.identity import check_worker_directory

    invite, files = read_invite(arguments.invite), VolunteerFiles(arguments.directory)
    check_worker_directory(arguments.directory)
    files.create_directory()
    is_first_start = launcher is None
    while True:
        vars(arguments).update(read_options(files.caps))
        runner = VolunteerRunner(create_settings(arguments, invite), read_limits(arguments))
        if not files.is_running():
            with contextlib.suppress(OSError):  # on a full disk, `volunteer` commands show the previous options
                write_atomically(files.settings, [encode_options(arguments)])
        if launcher:
            launcher.set_handlers(runner.request_update, runner.request_drain)
        serve = functools.partial(runner.run, discards_earlier_drain=is_first_start)
        is_first_start = False  # A drain request that arrives between two runners is for this process.
        if run_until_signal(serve, runner.request_drain) or not runner.has_new_caps():
            return
        release_worker_memory()


def create_settings(arguments: argparse.Namespace, invite: "Invite") -> "WorkerSettings":
    from importlib.metadata import version

    from swarmpipe.worker.settings import WorkerSettings

    limits = read_limits(arguments)
    return WorkerSettings(
        directory=arguments.directory,
        invite=invite,
        listen_host=arguments.listen_host,
        listen_port=arguments.port,
        maps_port=not arguments.no_port_mapping,
        forwards_traffic=not arguments.no_forwarding and limits.monthly_traffic_bytes is None,
        forfeits_audits=arguments.forfeit_audits,
        upload_mbps=arguments.upload_mbps,
        max_connections=arguments.max_connections,
        max_memory_bytes=limits.memory_bytes,
        thread_count=get_thread_count(arguments),
        device=arguments.device,
        account=arguments.account,
        host_id=arguments.host_id,
        stage_index=arguments.stage,
        release=version("swarmpipe"),
    )


def run_doctor(arguments: argparse.Namespace) -> None:
    merge_saved_caps(arguments)
    invite, limits = arguments.invite and read_invite(arguments.invite), read_limits(arguments)

    from swarmpipe.config.defaults import create_config
    from swarmpipe.runtime.event_loop import run_event_loop
    from swarmpipe.runtime.formatting import format_table
    from swarmpipe.volunteer.suitability import (
        Finding,
        check_resources,
        check_speed,
        check_work,
        measure_operation_rate,
        probe_run,
    )
    from swarmpipe.worker.settings import WorkerSettings

    if invite:
        settings = WorkerSettings(
            directory=arguments.directory, invite=invite, listen_host=arguments.listen_host, listen_port=arguments.port
        )
        config, findings = run_event_loop(probe_run(settings))
    else:
        config = create_config({"model": arguments.model, "stage_count": 3})
        findings = [
            Finding("warn", "run", f"no INVITE, so the network is unchecked and {config.model.preset} is assumed")
        ]
    if config is not None:
        findings += check_resources(config, arguments.directory, arguments.device, limits)
        thread_count = get_thread_count(arguments)
        operation_rate = measure_operation_rate(config, thread_count, arguments.device)
        findings.append(check_speed(config, operation_rate, thread_count, arguments.device))
        findings += check_work(config, operation_rate, arguments.upload_mbps, limits)
    print(format_table(findings, "<<<"), flush=True)
    if subjects := [finding.subject for finding in findings if finding.level == "fail"]:
        raise UserError(f"this machine cannot join; failed checks: {', '.join(subjects)}")
