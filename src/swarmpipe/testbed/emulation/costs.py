"""The duration of each operation of an emulated stage, as a share of a middle stage's hop."""

from dataclasses import dataclass

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.planning.requirements import count_hop_operations, count_hop_passes
from swarmpipe.planning.roofline import estimate_step_overhead_s
from swarmpipe.testbed.scenario import EMULATED_KEYS, EmulationTable, Scenario

# Seconds of a 20b middle stage on 8 threads, from benchmarks/real_stage.py; journal/step-costs.md.
REFERENCE_HOP_S = 87.5 / 8  # of a desktop whose products are no faster than fp32 ones on the measured machine
ENCODE_SHARE = 1.0 / REFERENCE_HOP_S  # of a local update that is written to disk
LOAD_SHARE = 1.28 / REFERENCE_HOP_S  # the offset and the local weights
STEP_SHARE = 5.8 / 8 / REFERENCE_HOP_S  # averaging, the save and a share of a snapshot, which take one core


@dataclass(frozen=True, kw_only=True)
class StageCosts:
    """Seconds on the scaled clock, at slowdown 1."""

    layout: StageLayout  # of the emulated model
    pass_s: float  # one of count_hop_passes, for a whole microbatch
    encode_s: float
    load_s: float
    step_s: float


def compute_stage_costs(emulation: EmulationTable, stage_count: int, stage_index: int) -> StageCosts:
    middle = create_layout(emulation.create_config(max(3, stage_count)), 1)
    layout = create_layout(emulation.create_config(stage_count), stage_index)
    hop_s = emulation.hop_s / emulation.time_scale
    parameter_s = hop_s * layout.parameter_count / middle.parameter_count
    return StageCosts(
        layout=layout,
        pass_s=hop_s * count_hop_operations(layout) / count_hop_operations(middle) / count_hop_passes(layout),
        encode_s=ENCODE_SHARE * parameter_s,
        load_s=LOAD_SHARE * parameter_s,
        step_s=STEP_SHARE * parameter_s,
    )


def describe_emulated_machine(scenario: Scenario) -> tuple[RunConfig, float, float]:
    """Return the run that scenario stands for, and the operation_rate and overhead_factor of its planning.Machine."""
    emulation, run = scenario.emulation, scenario.create_run_config()
    assert emulation is not None
    emulated = emulation.create_config(run.model.stage_count)
    settings = {key: run.get_values()[key] for key in (*EMULATED_KEYS, "queue_factor", "max_staleness")}
    if tokens := run.pipeline.critical_batch_tokens:
        settings["critical_batch_tokens"] = tokens * emulated.microbatch_tokens // run.microbatch_tokens
    config = emulated.replace_values(step_interval_s=run.optimizer.step_interval_s * emulation.time_scale, **settings)
    costs = compute_stage_costs(emulation, max(3, run.model.stage_count), 1)
    step_s = (config.optimizer.local_steps * (costs.encode_s + costs.load_s) + costs.step_s) * emulation.time_scale
    return config, count_hop_operations(costs.layout) / emulation.hop_s, step_s / estimate_step_overhead_s(costs.layout)
