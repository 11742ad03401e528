"""The testbed's commands: `local`, `prepare-machines` and `merge`."""

import argparse
import shlex
import signal
from pathlib import Path

from swarmpipe.cli.arguments import Subparsers, add_command, parse_count, parse_index, parse_positive_number
from swarmpipe.runtime.errors import UserError


def add_commands(subparsers: Subparsers) -> None:
    local = add_command(subparsers, "local", "run a whole swarm on this machine and write a report")
    prepare = add_command(subparsers, "prepare-machines", "create the identities for `local` on several machines")
    merge = add_command(subparsers, "merge", "combine the bundles of several machines into one report")
    merge.add_argument("bundles", nargs="+", type=Path, metavar="BUNDLE", help="a bundle, or a directory of bundles")
    for parser in (local, prepare, merge):
        parser.add_argument("--output-directory", type=Path, required=True, metavar="DIR", help="new or empty")
    for parser in (local, prepare):
        parser.add_argument("--scenario", type=Path, metavar="FILE", help="default: a demo of about a minute")
        parser.add_argument(
            "--base-port", type=parse_count, metavar="PORT", help="default: free ports, or 9000 on machines"
        )
    local.add_argument("--resume", action="store_true", help="continue the stopped run in DIR")
    local.add_argument(
        "--start-timeout-s", type=parse_positive_number, default=300, metavar="S", help="for step 0; default 300"
    )
    machines = local.add_argument_group("one of several machines")
    machines.add_argument("--machine-index", type=parse_index, metavar="I")
    for group, is_required in ((machines, False), (prepare, True)):
        group.add_argument("--machine-count", type=parse_count, required=is_required, metavar="N")
        group.add_argument("--addresses", required=is_required, help="comma-separated, or a pattern with {index}")
    machines.add_argument("--prepared-directory", type=Path, metavar="DIR", help="the output of prepare-machines")
    machines.add_argument("--bundle-directory", type=Path, metavar="DIR", help="default: the output directory")
    machines.add_argument("--bundle-limit-kib", type=parse_count, metavar="KIB", help="default: 48 MiB / machine count")
    machines.add_argument(
        "--events-directory", type=Path, metavar="DIR", help="keeps events and history on a disk that survives faults"
    )
    local.set_defaults(run=run_local)
    prepare.set_defaults(run=run_prepare_machines)
    merge.set_defaults(run=run_merge)


def run_local(arguments: argparse.Namespace) -> int:
    import asyncio

    from swarmpipe.testbed import completion
    from swarmpipe.testbed.launch.launcher import Launcher
    from swarmpipe.testbed.layout import load_manifest

    directory = arguments.output_directory.resolve()
    if not arguments.resume:
        _create_run_directory(directory, arguments)
    manifest = load_manifest(directory)
    if manifest.is_merged:
        raise UserError(f"{directory} is the output of `swarmpipe merge` and holds no weights to resume from")
    if arguments.resume and arguments.scenario is not None:
        _check_scenario(arguments.scenario, directory)
    quoted_directory = shlex.quote(str(arguments.output_directory))
    try:
        final_view = asyncio.run(Launcher(directory, arguments.start_timeout_s).run_scenario())
    except asyncio.CancelledError:
        print(f"\nStopped. Continue with: swarmpipe local --resume --output-directory {quoted_directory}")
        return 128 + signal.SIGINT
    if len(manifest.addresses) > 1:
        bundle_directory = arguments.bundle_directory or directory
        completion.bundle_machine(directory, final_view.histories, bundle_directory, arguments.bundle_limit_kib)
        return 0
    report = completion.report_run(directory)
    model_directory = shlex.quote(str(arguments.output_directory / "model"))
    print(f"Export the model with: swarmpipe export {quoted_directory} --output-directory {model_directory}")
    return int(bool(report["promise_violations"]))


def run_prepare_machines(arguments: argparse.Namespace) -> None:
    from swarmpipe.testbed import scenario
    from swarmpipe.testbed.launch import preparation

    if arguments.machine_count < 2:
        raise UserError(f"machine_count={arguments.machine_count} needs no preparation; run `swarmpipe local`")
    preparation.prepare_lab(
        arguments.output_directory.resolve(),
        scenario.read_scenario(arguments.scenario or scenario.DEMO_PATH),
        preparation.parse_addresses(arguments.addresses, arguments.machine_count),
        preparation.DEFAULT_BASE_PORT if arguments.base_port is None else arguments.base_port,
    )
    print(f"Copy {arguments.output_directory} to each machine and pass it to `swarmpipe local --prepared-directory`.")


def run_merge(arguments: argparse.Namespace) -> int:
    from swarmpipe.testbed.completion import report_bundles

    return int(bool(report_bundles(arguments.bundles, arguments.output_directory)["promise_violations"]))


def _create_run_directory(directory: Path, arguments: argparse.Namespace) -> None:
    from swarmpipe.testbed import layout, scenario
    from swarmpipe.testbed.launch import preparation

    if (arguments.machine_index is None) != (arguments.prepared_directory is None):
        raise UserError("--machine-index and --prepared-directory need each other; see `swarmpipe prepare-machines`")
    if arguments.prepared_directory is None:
        if arguments.machine_count is not None or arguments.addresses is not None:
            raise UserError("--machine-count and --addresses need --machine-index and --prepared-directory")
        parsed_scenario = scenario.read_scenario(arguments.scenario or scenario.DEMO_PATH)
        manifest = preparation.prepare_lab(directory, parsed_scenario, [preparation.LOOPBACK], arguments.base_port)
    else:
        addresses = layout.load_manifest(arguments.prepared_directory).addresses
        if arguments.machine_count not in (None, len(addresses)) or (
            arguments.addresses and preparation.parse_addresses(arguments.addresses, len(addresses)) != addresses
        ):
            raise UserError(f"{arguments.prepared_directory} was prepared for another --machine-count or --addresses")
        if arguments.scenario is not None:
            _check_scenario(arguments.scenario, arguments.prepared_directory)
        manifest = preparation.install_lab(directory, arguments.prepared_directory, arguments.machine_index)
    preparation.prepare_dataset(directory, manifest)
    if arguments.events_directory is not None:
        preparation.redirect_events(directory, manifest, arguments.events_directory.resolve())


def _check_scenario(path: Path, directory: Path) -> None:
    from msgspec.structs import replace

    from swarmpipe.testbed.layout import load_manifest, read_dataset_location
    from swarmpipe.testbed.scenario import read_scenario

    saved = load_manifest(directory).scenario
    if read_scenario(path) != replace(saved, dataset=saved.dataset and read_dataset_location(directory, saved)):
        raise UserError(f"{path} differs from the scenario that {directory} was created with")
