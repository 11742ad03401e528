"""What a simulation runs: a scenario, and the faults that it samples besides."""

import random
from dataclasses import dataclass, field
from typing import Any, cast

from msgspec.structs import replace

from swarmpipe.testbed.cheaters.names import (
    ADJACENT_STRATEGIES,
    SKETCH_STRATEGIES,
    SKETCHED_SIZE_RATIO,
    STRATEGIES,
    TWIN_STRATEGIES,
    get_eligible_stages,
)
from swarmpipe.testbed.scenario import CheaterGroup, Scenario, SwarmTable

# The smallest model that the production arithmetic accepts. Its passes, codecs and replays are all real.
MINIMAL_MODEL = {
    "model": "tiny",
    "width": 32,
    "feed_forward_width": 32,
    "head_width": 16,
    "sequence_length": 32,
    "microbatch_size": 1,
}
LONG_PASSES = {
    "sequence_length": 64,
    "sequence_chunk_count": 2,
    "weight_gradient_slice_count": 2,
    "max_open_pass_count": 2,
}
MANY_TILES = {"tile_rows": 8}
SHORT_JOB_S = 0.02  # Checks of every update keep up with it.
# At audit_rate=1, a few steps prove that a forgery escapes. The other options show rare checks and old weights sooner.
TACTICS_RUN_OPTIONS: dict[str, list[Any]] = {
    "audit_rate": [1.0, 1.0, 0.02],
    "screening": [True, True, False],
    "screen_interval_hops": [2, 32],
    "learning_rate": [0.015, 0.03],
    "max_window_size": [1, 2],
}
TACTICS_DURATION_S = 40.0
WIDE_STAGE_FRACTION = 0.05
SKETCHED_FRACTION = 0.3
FIRST_STORED_SEED = 9_000_000  # The regression tests have such seeds, whose workloads must not change.
CONTROL_PERIOD = 64  # Of the seeds with a control, which cost ten times the others.
CONTROLLED_WORKER_COUNT = 20  # For each cheater.
CONTROLLED_DURATION_S = 100.0
CONTROLLED_LEARNING_RATE = 0.004  # At the tuned rate, the losses of two honest runs differ by 0.05.


def get_polling_constants(tick_interval_s: float) -> dict[tuple[str, str], object]:
    """Return by module and name the constants whose production values make an idle simulation expensive."""
    return {
        ("swarmpipe.coordinator.supervisor.service", "TICK_INTERVAL_S"): tick_interval_s,
        ("swarmpipe.coordinator.supervisor.service", "STALL_THRESHOLD_S"): max(0.5, 2 * tick_interval_s),
        ("swarmpipe.coordinator.leader.service", "POLL_INTERVAL_S"): 4 * tick_interval_s,
        ("swarmpipe.model.evaluation_size", "MAX_EVALUATED_SEQUENCES"): 1,
    }


@dataclass(frozen=True, kw_only=True)
class SimulationSettings:
    scenario: Scenario  # its duration_s is that of the faults
    recovery_timeout_s: float = 120.0  # for step 0, and for progress after the faults
    job_s: float = 0.1  # the mean duration of a job on a compute thread
    has_trusted_invite: bool = True  # False lets the run observe hosts and choose stages
    hidden_worker_count: int = 0  # These workers are behind NAT, and the run has a relay.
    finishes_run: bool = False  # ends with `admin finish`, which settles all credit
    has_control: bool = False  # compares goodput and loss with those of the same swarm without cheaters
    are_cheaters_absent: bool = False  # they leave at step 0
    has_real_text: bool = False  # replaces a dataset so small that a model overfits it in 20 steps
    fault_interval_s: float | None = None  # the mean; None injects no faults
    message_fault_rate: float = 0.0  # of delay spikes, and four times that of lost and late replies of the log
    reset_rate: float = 0.0  # of a connection, for each frame
    constants: dict[tuple[str, str], object] = field(default_factory=lambda: get_polling_constants(0.1))


def sample_settings(seed: int) -> SimulationSettings:
    """Return a small swarm under frequent faults. Small swarms have no spare copies, so they expose the most."""
    generator = random.Random(seed)
    if seed % CONTROL_PERIOD == CONTROL_PERIOD - 1:
        return _sample_controlled_settings(seed, generator)
    stage_count = generator.choices([2, 3, 4], [12, 5, 1])[0]
    replica_counts = [generator.choice([3, 3, 4]) for _ in range(stage_count)]
    cheaters, shapes = _sample_cheaters(generator, stage_count), random.Random(f"shapes {seed}")
    if shapes.random() < WIDE_STAGE_FRACTION:
        replica_counts[shapes.randrange(stage_count)] = shapes.choice([9, 14])
    for group in cheaters:
        replica_counts[cast(int, group.stage)] += 1 if group.count == 1 else 2 * group.count + 1
    has_faults = not cheaters or generator.random() < 0.3
    run = {
        **MINIMAL_MODEL,
        "stage_count": stage_count,
        "step_interval_s": 2.0,
        "total_seconds": 0.0,
        "max_staleness": generator.choice([1, 2, 2, 3]),
        "local_steps": generator.choice([1, 2]),
        "max_window_size": generator.choice([1, 2, 3]),
        "rebalance_after_s": generator.choice([0.0, 1e6]),
        "audit_rate": generator.choice([0.02, 0.02, 0.2, 0.2, 1.0]),
        "screening": generator.random() < 0.5,
        "probe_rate": 0.05,
    }
    run |= _sample_shape(shapes)
    if (sketches := random.Random(f"sketches {seed}")).random() < SKETCHED_FRACTION and seed < FIRST_STORED_SEED:
        run |= {"emulated_size_ratio": SKETCHED_SIZE_RATIO, "contribution_bits": 8}
        if cheaters and sketches.random() < SKETCHED_FRACTION:
            cheaters = [replace(group, strategy=sketches.choice(SKETCH_STRATEGIES)) for group in cheaters]
    has_tactics = any(group.strategy == "combine_tactics" for group in cheaters)
    if has_tactics:
        run |= {key: generator.choice(options) for key, options in TACTICS_RUN_OPTIONS.items()}
    has_trusted_invite = bool(cheaters) or generator.random() < 0.6
    if not has_trusted_invite:  # a joiner may get a stage that only later proves to be the wrong one
        run["rebalance_after_s"] = 0.0
    swarm = SwarmTable(
        replicas_per_stage=replica_counts,
        host_count=generator.choice([None, 3]) if has_trusted_invite and not cheaters else None,
        coordinator_count=generator.choice([1, 3, 3, 5]) if has_faults else 1,
        supervisor_count=random.Random(f"supervisors {seed}").choice([0, 0, 0, 1, 2]),
        referee_count=random.Random(f"referees {seed}").choice([1, 1, 2, 3]),
    )
    is_scripted = any(not group.strategy.startswith("mutate_") for group in cheaters)
    duration_s = 26.0 if is_scripted or generator.random() < 0.05 else 14.0  # some rules allow damage for six steps
    duration_s = TACTICS_DURATION_S if has_tactics else duration_s
    retained_entry_count = generator.choice([4, 1000])
    return SimulationSettings(
        scenario=Scenario(seed=seed, duration_s=duration_s, run=run, swarm=swarm, cheaters=cheaters),
        job_s=SHORT_JOB_S if has_tactics else 0.1,
        has_real_text=has_tactics,
        has_trusted_invite=has_trusted_invite,
        finishes_run=generator.random() < 0.3,
        fault_interval_s=generator.choice([1.5, 3.0, 8.0]) if has_faults else None,
        message_fault_rate=generator.choice([0.0, 0.0, 0.005, 0.02]) * has_faults,
        reset_rate=generator.choice([0.0, 0.0, 0.002]) * has_faults,
        constants={
            **get_polling_constants(0.1),
            ("swarmpipe.coordinator.replicated_log", "RETAINED_ENTRY_COUNT"): retained_entry_count,
            ("swarmpipe.runlog.replica", "SNAPSHOT_ENTRIES"): retained_entry_count,
        },
    )


def list_strategies(settings: SimulationSettings) -> list[str]:
    return sorted({group.strategy for group in settings.scenario.cheaters})


def _sample_shape(generator: random.Random) -> dict[str, Any]:
    """Return run keys. With tile_rows=8, an aggregator has more tiles than it does in the 20B run."""
    values = {"arithmetic": generator.choice(["int8", "int8", "bf16", "fp32"])}
    return values | (LONG_PASSES if generator.random() < 0.4 else {}) | (MANY_TILES if generator.random() < 0.1 else {})


def _sample_controlled_settings(seed: int, generator: random.Random) -> SimulationSettings:
    """Return a longer run without faults, in which 5% of the workers follow any one strategy."""
    strategy = generator.choice([generator.choice(STRATEGIES), "combine_tactics", "mutate_messages"])
    run = {**MINIMAL_MODEL, "step_interval_s": 2.0, "stage_count": 4, "max_window_size": 2, "rebalance_after_s": 1e6}
    run["learning_rate"] = CONTROLLED_LEARNING_RATE
    stage_index = generator.choice(get_eligible_stages(strategy, 4))
    cheater = CheaterGroup(strategy=strategy, stage=stage_index, start_s=generator.uniform(0, 20))
    swarm = SwarmTable(replicas_per_stage=CONTROLLED_WORKER_COUNT // 4)
    return SimulationSettings(
        scenario=Scenario(seed=seed, duration_s=CONTROLLED_DURATION_S, run=run, swarm=swarm, cheaters=[cheater]),
        job_s=SHORT_JOB_S,
        has_control=True,
        has_real_text=True,
        constants=get_polling_constants(0.1) | {("swarmpipe.model.evaluation_size", "MAX_EVALUATED_SEQUENCES"): 64},
    )


def _sample_cheaters(generator: random.Random, stage_count: int) -> list[CheaterGroup]:
    """Return none, a scripted cheater, or mutating ones. Two of those in one stage are a quarter of it."""
    scripted = [name for name in STRATEGIES if name not in ADJACENT_STRATEGIES + TWIN_STRATEGIES]
    scripted += 3 * scripted[scripted.index("oversized_repair") : scripted.index("mutate_messages")]  # on the protocol
    strategy = generator.choices(
        ["", generator.choice(scripted), "mutate_messages", "mutate_and_forge", "combine_tactics"], [5, 3, 7, 2, 3]
    )[0]
    if not strategy:
        return []
    placements = [(1, 1), (2, 1), (1, 2)]  # the number of stages with cheaters, and of cheaters in each
    group_count, count = generator.choices(placements, [12, 5, 1])[0] if strategy.startswith("mutate_") else (1, 1)
    if strategy == "combine_tactics":
        count = generator.choice([1, 1, 2])
    return [
        CheaterGroup(strategy=strategy, count=count, stage=stage_index, start_s=generator.uniform(0, 6))
        for stage_index in generator.sample(get_eligible_stages(strategy, stage_count), group_count)
    ]
