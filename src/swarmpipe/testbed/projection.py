"""The swarm that `plan` projects for a scenario, or for its profiles."""

from dataclasses import replace
from pathlib import Path
from typing import Annotated

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.data.dataset import Dataset
from swarmpipe.operations.run_file import read_toml
from swarmpipe.planning.roofline import Machine, Swarm
from swarmpipe.runtime.errors import UserError
from swarmpipe.testbed.emulation.costs import describe_emulated_machine
from swarmpipe.testbed.scenario import Profile, Scenario, validate_fractions

TESTBED_GFLOPS = 200.0  # `local` gives a worker one core


def describe_scenario(scenario: Scenario, default_gflops: float | None = None) -> tuple[RunConfig, Swarm]:
    """An emulation is described as the run that it stands for. There is one machine for each profile."""
    config = scenario.create_run_config(Dataset.open(scenario.dataset).vocabulary_size if scenario.dataset else 256)
    operation_rate, overhead_factor = 1e9 * (default_gflops or TESTBED_GFLOPS), 1.0
    if scenario.emulation:
        config, operation_rate, overhead_factor = describe_emulated_machine(scenario)
    machine = Machine(
        operation_rate=operation_rate,
        overhead_factor=overhead_factor,
        thread_count=1 if scenario.emulation else scenario.swarm.thread_count,
        upload_mbps=0.0,
        rtt_s=0.0,
    )
    cheater_count = sum(group.count for group in scenario.cheaters if group.start_s < scenario.duration_s)
    return config, Swarm(
        replica_counts=scenario.get_replica_counts(),
        machines=[apply_profile(machine, profile) for profile in scenario.profiles],
        churn_per_hour=scenario.swarm.churn_per_hour / scenario.time_scale,
        flags_per_hour=3600 * cheater_count / scenario.duration_s / scenario.time_scale,
        newcomer_s=scenario.duration_s * scenario.time_scale,
        is_rebalanced=scenario.create_run_config().membership.rebalance_after_s < scenario.duration_s / 2,
    )


def apply_profile(machine: Machine, profile: Profile) -> Machine:
    """A replica downloads about as much as it uploads, so the slower direction counts."""
    return replace(
        machine,
        fraction=profile.fraction,
        operation_rate=1e9 * profile.gflops if profile.gflops else machine.operation_rate,
        upload_mbps=min(profile.upload_mbps, profile.download_mbps),
        rtt_s=sum(profile.rtt_ms) / 2000,
        slowdown=profile.slowdown,
        hours_per_day=profile.hours_per_day,
        monthly_bytes=profile.monthly_traffic_gb and 1e9 * profile.monthly_traffic_gb,
    )


class Fleet(msgspec.Struct):
    """The other keys of a scenario are ignored."""

    profiles: Annotated[list[Profile], msgspec.Meta(min_length=1)]


def read_fleet(path: Path) -> list[Profile]:
    try:
        profiles = msgspec.convert(read_toml(path), Fleet).profiles
        validate_fractions(profiles)
    except ValueError as error:
        raise UserError(f"invalid fleet {path}: {error}") from error
    return profiles
