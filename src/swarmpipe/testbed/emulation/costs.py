"""The duration of each operation of an emulated stage, as a share of a middle stage's hop."""

import math
from dataclasses import dataclass

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.planning.reference_stage import PASS_KINDS, REFERENCE_STAGE
from swarmpipe.planning.requirements import RECOMPUTED_PASS_COUNT, count_pass_operations
from swarmpipe.testbed.scenario import EMULATED_KEYS, EmulationTable, Scenario


@dataclass(frozen=True, kw_only=True)
class StageCosts:
    """Seconds on the scaled clock, at slowdown 1."""

    layout: StageLayout  # of the emulated model
    pass_s: dict[str, float]  # by each of PASS_KINDS, for a whole microbatch
    encode_s: float
    load_s: float
    step_s: float  # of averaging and saving


def get_overhead_scale(emulation: EmulationTable) -> float:
    """Slower instruction sets lengthen the passes, but hardly the work of a step; journal/step-costs.md."""
    config = emulation.create_config(3)  # Experts shorten only the passes.
    own, dense = (
        create_layout(item, 1) for item in (config, config.replace_values(expert_count=0, active_expert_count=0))
    )
    return min(1.0, emulation.hop_s * count_pass_operations(dense) / count_pass_operations(own) / REFERENCE_STAGE.hop_s)


def compute_stage_costs(emulation: EmulationTable, stage_count: int, stage_index: int) -> StageCosts:
    middle = create_layout(emulation.create_config(max(3, stage_count)), 1)
    layout = create_layout(emulation.create_config(stage_count), stage_index)
    scale, mean_s = emulation.hop_s / REFERENCE_STAGE.hop_s / emulation.time_scale, REFERENCE_STAGE.mean_s
    pass_scale = scale * count_pass_operations(layout) / count_pass_operations(middle)
    parameter_ratio = layout.parameter_count / middle.parameter_count
    parameter_scale = parameter_ratio * get_overhead_scale(emulation) / emulation.time_scale
    round_core_s = REFERENCE_STAGE.get_round_parameter_core_s(math.inf) * REFERENCE_STAGE.parameter_count
    return StageCosts(
        layout=layout,
        pass_s={kind: pass_scale * mean_s[kind] for kind in PASS_KINDS},
        encode_s=parameter_scale * mean_s["close"],
        load_s=parameter_scale * mean_s["load"],
        step_s=parameter_scale * round_core_s / REFERENCE_STAGE.thread_count,
    )


def describe_emulated_machine(scenario: Scenario) -> tuple[RunConfig, float, float]:
    """Return the run that scenario stands for, and the operation_rate and overhead_factor of its planning.Machine."""
    emulation, run = scenario.emulation, scenario.create_run_config()
    assert emulation is not None
    emulated = emulation.create_config(run.model.stage_count)
    keys = (*EMULATED_KEYS, "queue_factor", "max_staleness", "audit_rate", "probation_audit_rate")
    settings = {key: run.get_values()[key] for key in keys}
    if tokens := run.pipeline.critical_batch_tokens:
        settings["critical_batch_tokens"] = tokens * emulated.microbatch_tokens // run.microbatch_tokens
    config = emulated.replace_values(step_interval_s=run.optimizer.step_interval_s * emulation.time_scale, **settings)
    overhead_factor = get_overhead_scale(emulation) / REFERENCE_STAGE.thread_count
    middle = create_layout(emulation.create_config(max(3, run.model.stage_count)), 1)
    passes_s = emulation.hop_s - overhead_factor * REFERENCE_STAGE.hop_codec_core_s
    return config, RECOMPUTED_PASS_COUNT * count_pass_operations(middle) / passes_s, overhead_factor


def get_pass_factor(scenario: Scenario, gflops: float | None) -> float:
    """Return a hop's duration at gflops over hop_s. Its codecs take the same time at any rate."""
    if gflops is None:
        return 1.0
    assert scenario.emulation is not None
    _, operation_rate, overhead_factor = describe_emulated_machine(scenario)
    codec_share = overhead_factor * REFERENCE_STAGE.hop_codec_core_s / scenario.emulation.hop_s
    return codec_share + (1 - codec_share) * operation_rate / (1e9 * gflops)
