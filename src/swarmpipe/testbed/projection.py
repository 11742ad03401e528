"""The swarm that `plan` projects for a scenario."""

from swarmpipe.config.run import RunConfig
from swarmpipe.data.dataset import Dataset
from swarmpipe.planning.roofline import Machine, Swarm
from swarmpipe.testbed.emulation.costs import describe_emulated_machine
from swarmpipe.testbed.scenario import Scenario

TESTBED_GFLOPS = 200.0  # `local` gives a worker one core


def describe_scenario(scenario: Scenario, default_gflops: float | None = None) -> tuple[RunConfig, Swarm]:
    """An emulation is described as the run that it stands for. There is one machine for each profile."""
    config = scenario.create_run_config(Dataset.open(scenario.dataset).vocabulary_size if scenario.dataset else 256)
    operation_rate, overhead_factor = 1e9 * (default_gflops or TESTBED_GFLOPS), 1.0
    if scenario.emulation:
        config, operation_rate, overhead_factor = describe_emulated_machine(scenario)
    machines = [
        Machine(
            fraction=profile.fraction,
            operation_rate=1e9 * profile.gflops if profile.gflops else operation_rate,
            overhead_factor=overhead_factor,
            thread_count=1 if scenario.emulation else scenario.swarm.thread_count,
            upload_mbps=profile.upload_mbps,
            rtt_s=sum(profile.rtt_ms) / 2000,
            slowdown=profile.slowdown,
        )
        for profile in scenario.profiles
    ]
    cheater_count = sum(group.count for group in scenario.cheaters if group.start_s < scenario.duration_s)
    return config, Swarm(
        replica_counts=scenario.get_replica_counts(),
        machines=machines,
        churn_per_hour=scenario.swarm.churn_per_hour / scenario.time_scale,
        flags_per_hour=3600 * cheater_count / scenario.duration_s / scenario.time_scale,
        newcomer_s=scenario.duration_s * scenario.time_scale,
    )
