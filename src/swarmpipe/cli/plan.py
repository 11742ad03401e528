"""The `plan` command."""

import argparse
from pathlib import Path
from typing import TYPE_CHECKING

from swarmpipe.cli.arguments import Subparsers, add_command, parse_count, parse_positive_number
from swarmpipe.config.presets import PRESETS
from swarmpipe.runtime.errors import UserError

if TYPE_CHECKING:
    from swarmpipe.config.run import RunConfig
    from swarmpipe.planning.roofline import Swarm

GPU_GFLOPS = 25_000.0
DEFAULT_REPLICA_COUNT = 167
DEFAULT_UPLOAD_MBPS = 40.0
DEFAULT_RTT_S = 0.125
DEFAULT_CHURN_PER_HOUR = 0.15
CHEATER_FRACTION = 0.05  # of the arrivals, which are half of the churn


def add_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "plan", "estimate memory, traffic, step interval, goodput and duration")
    source = parser.add_mutually_exclusive_group()
    source.add_argument("path", metavar="FILE", type=Path, nargs="?", help="a configuration from `init`, or a scenario")
    source.add_argument("--model", choices=list(PRESETS), help="a preset, in place of FILE")
    parser.add_argument("--stage-count", metavar="N", type=parse_count, help="with --model (default: 24)")
    parser.add_argument("--vocabulary-size", metavar="N", type=parse_count, help="with --model (default: 256)")
    parser.add_argument("--tokens", metavar="N", type=parse_positive_number, help="(default: the run's length)")
    swarm = parser.add_argument_group("the swarm", "A scenario supplies its own defaults.")
    swarm.add_argument(
        "--fleet",
        metavar="FLEET",
        type=Path,
        help="a mixed fleet, as the [[profiles]] of a scenario. Alone, it plans that scenario or else --model 20b",
    )
    size = swarm.add_mutually_exclusive_group()
    size.add_argument("--worker-count", metavar="N", type=parse_count, help="in all stages, online or not")
    size.add_argument("--replicas", metavar="N", type=parse_count, help=f"a stage (default: {DEFAULT_REPLICA_COUNT})")
    swarm.add_argument(
        "--hours-per-day", metavar="H", type=parse_positive_number, help="that each worker offers (default: 24)"
    )
    swarm.add_argument("--monthly-traffic-gb", metavar="GB", type=parse_positive_number, help="each worker's cap")
    speed = swarm.add_mutually_exclusive_group()
    speed.add_argument(
        "--calibration",
        metavar="REPORT",
        type=Path,
        help="take the CPU costs and --core-share from the report.json of a small testbed run on the same machines",
    )
    speed.add_argument(
        "--gflops",
        metavar="RATE",
        type=parse_positive_number,
        help="of a worker, as `doctor` prints it (default: both a measured CPU and 25,000)",
    )
    swarm.add_argument(
        "--core-share",
        metavar="FRACTION",
        type=parse_positive_number,
        help="the cores of a machine over its workers, if they share cores (default: 1)",
    )
    swarm.add_argument(
        "--upload-mbps", metavar="MBPS", type=parse_positive_number, help=f"(default: {DEFAULT_UPLOAD_MBPS:g})"
    )
    parser.set_defaults(run=run_plan)


def run_plan(arguments: argparse.Namespace) -> None:
    from dataclasses import replace

    from swarmpipe.operations.new_run import create_run_config
    from swarmpipe.operations.run_file import load_run_file, read_toml
    from swarmpipe.planning.calibration import calibrate_swarm, read_calibration
    from swarmpipe.planning.fleet_report import render_fleet
    from swarmpipe.planning.part_time import create_online_swarm
    from swarmpipe.planning.report import render_plan

    if not (arguments.path or arguments.model):
        if not arguments.fleet:
            raise UserError("give FILE, --model or --fleet")
        is_scenario = "swarm" in read_toml(arguments.fleet)
        arguments.path, arguments.model = (arguments.fleet, None) if is_scenario else (None, "20b")
    if arguments.hours_per_day and arguments.hours_per_day > 24:
        raise UserError(f"--hours-per-day {arguments.hours_per_day:g} is above 24")
    if arguments.core_share and arguments.core_share > 1:
        raise UserError(f"--core-share {arguments.core_share:g} is above 1; --gflops covers all of a worker's cores")
    referee_count = 1
    if arguments.model:
        values = {"stage_count": arguments.stage_count or 24, "vocabulary_size": arguments.vocabulary_size or 256}
        config = create_run_config({"model": arguments.model, **values})
        swarms = create_desktop_swarms(config, arguments)
    elif arguments.stage_count or arguments.vocabulary_size:
        raise UserError(f"--stage-count and --vocabulary-size need --model; set them in {arguments.path} instead")
    elif "swarm" in read_toml(arguments.path):
        config, swarms = read_scenario_swarm(arguments)
    else:
        run_file = load_run_file(arguments.path)
        config, referee_count = run_file.config, len(run_file.referees)
        swarms = create_desktop_swarms(config, arguments)
    if arguments.fleet:
        swarms = {"fleet": replace_machines(next(iter(swarms.values())), arguments.fleet)}
    if arguments.calibration:
        calibration = read_calibration(arguments.calibration, config)
        swarms = {"calibrated": calibrate_swarm(next(iter(swarms.values())), calibration)}
    if arguments.core_share:
        swarms = {name: replace(swarm, core_share=arguments.core_share) for name, swarm in swarms.items()}
    options = {
        "upload_mbps": arguments.upload_mbps,
        "hours_per_day": arguments.hours_per_day,
        "monthly_bytes": arguments.monthly_traffic_gb and 1e9 * arguments.monthly_traffic_gb,
    }
    changes, fleet_tables = {key: value for key, value in options.items() if value}, []
    for name, swarm in swarms.items():
        swarm = replace(swarm, machines=[replace(machine, **changes) for machine in swarm.machines])
        if arguments.worker_count:
            count, remainder = divmod(arguments.worker_count, config.model.stage_count)
            swarm = swarm.resize_stages([count + (index < remainder) for index in range(config.model.stage_count)])
        swarms[name], daily_hours = create_online_swarm(config, swarm)
        if arguments.fleet:
            fleet_tables.append(render_fleet(config, swarms[name], daily_hours))
    print(render_plan(config, swarms, arguments.tokens, referee_count), *fleet_tables, sep="\n\n")


def replace_machines(swarm: "Swarm", fleet_path: Path) -> "Swarm":
    """A profile without gflops has the speed of swarm."""
    from dataclasses import replace

    from swarmpipe.testbed.projection import apply_profile, read_fleet

    return replace(swarm, machines=[apply_profile(swarm.main_machine, profile) for profile in read_fleet(fleet_path)])


def create_desktop_swarms(config: "RunConfig", arguments: argparse.Namespace) -> dict[str, "Swarm"]:
    from swarmpipe.planning.reference_stage import REFERENCE_STAGE
    from swarmpipe.planning.roofline import Machine, Swarm

    default_gflops = {"CPU desktops": REFERENCE_STAGE.operation_rate / 1e9, "GPU desktops": GPU_GFLOPS}
    replica_counts = [arguments.replicas or DEFAULT_REPLICA_COUNT] * config.model.stage_count
    return {
        name: Swarm(
            replica_counts=replica_counts,
            machines=[Machine(operation_rate=1e9 * gflops, upload_mbps=DEFAULT_UPLOAD_MBPS, rtt_s=DEFAULT_RTT_S)],
            churn_per_hour=DEFAULT_CHURN_PER_HOUR,
            flags_per_hour=CHEATER_FRACTION * DEFAULT_CHURN_PER_HOUR / 2 * sum(replica_counts),
            is_rebalanced=True,
        )
        for name, gflops in ({"as given": arguments.gflops} if arguments.gflops else default_gflops).items()
    }


def read_scenario_swarm(arguments: argparse.Namespace) -> tuple["RunConfig", dict[str, "Swarm"]]:
    from dataclasses import replace

    from swarmpipe.testbed.projection import describe_scenario
    from swarmpipe.testbed.scenario import read_scenario

    config, swarm = describe_scenario(scenario := read_scenario(arguments.path), arguments.gflops)
    swarm = replace(swarm, replica_counts=[arguments.replicas or count for count in swarm.replica_counts])
    return config, {"emulated run" if scenario.emulation else "scenario": swarm}
