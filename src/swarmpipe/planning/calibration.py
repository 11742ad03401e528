"""A machine's CPU costs, measured from the report of a small testbed run on it; see journal/planning.md."""

import statistics
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import create_layout
from swarmpipe.planning.requirements import count_hop_operations
from swarmpipe.planning.roofline import (
    SHARED_CORE_UTILIZATION,
    Swarm,
    estimate_hop_overhead_s,
    estimate_step_overhead_s,
)
from swarmpipe.planning.traffic import get_screen_share
from swarmpipe.protocol.encoding import decode_json
from swarmpipe.runtime.errors import UserError

WARMUP_FRACTION = 0.25  # of the run's duration; windows and step intervals are still adapting
MIN_STEP_COUNT = 4  # after the warm-up
SHAPE_KEYS = ("width", "feed_forward_width", "expert_count", "active_expert_count", "sequence_length")
PASS_KINDS = ("forward", "backward")
KERNELS = ("products", "attention", "other_kernels")  # the categories of core_s that a kept pass has


class Step(msgspec.Struct):
    seconds: float
    tokens: float


class Sample(msgspec.Struct):
    seconds: float
    worker_count: int
    worker: dict[str, float]  # means


class Report(msgspec.Struct):
    """The keys of report.json that a calibration reads."""

    duration_s: float
    config: RunConfig
    steps: list[Step]
    resources: list[Sample]
    compute_s: dict[str, float]
    core_s: dict[str, float] = {}


@dataclass(frozen=True, kw_only=True)
class Calibration:
    operation_rate: float  # FLOP for each CPU second of the forward and backward passes
    overhead_factor: float  # all other CPU time of a worker, over the roofline's estimate of it
    core_share: float  # 1 unless the workers waited for a core longer than they ran


def read_calibration(path: Path, planned_config: RunConfig) -> Calibration:
    try:
        report = decode_json(path.read_bytes(), Report)
    except (OSError, msgspec.DecodeError) as error:
        raise UserError(f"{path} is not a report.json of the testbed: {error}") from error
    for key in SHAPE_KEYS:
        if (value := report.config.get_values()[key]) != (expected := planned_config.get_values()[key]):
            raise UserError(f"{path} has {key}={value}; expected {expected}, since CPU costs depend on a stage's shape")
    steps = [step for step in report.steps if step.seconds >= WARMUP_FRACTION * report.duration_s]
    if len(steps) < MIN_STEP_COUNT or steps[-1].tokens <= steps[0].tokens:
        raise UserError(
            f"{path} has fewer than {MIN_STEP_COUNT} steps with saved tokens after its warm-up; raise duration_s"
        )
    all_samples = [sample for sample in report.resources if "cpu" in sample.worker]
    samples = [sample for sample in all_samples if steps[0].seconds < sample.seconds <= steps[-1].seconds]
    pass_s = sum(report.compute_s.get(kind, 0.0) for kind in PASS_KINDS)
    if not samples or not pass_s:
        raise UserError(f"{path} has no sample of the workers' CPU time after its warm-up; raise duration_s")

    config, elapsed_s = report.config, steps[-1].seconds - steps[0].seconds
    layouts = [create_layout(config, index) for index in range(config.model.stage_count)]
    batch_rate = (steps[-1].tokens - steps[0].tokens) / config.microbatch_tokens / elapsed_s
    worker_count = statistics.fmean(sample.worker_count for sample in samples)
    # Each stage runs its hops and their audits, and each of its replicas one screen a step.
    stage_step_rate = worker_count / config.model.stage_count * (len(steps) - 1) / elapsed_s
    stage_hop_rate = batch_rate * (1 + config.verification.audit_rate) + stage_step_rate * get_screen_share(config)
    estimated_overhead_cores = sum(
        stage_hop_rate * estimate_hop_overhead_s(layout)
        + stage_step_rate * estimate_step_overhead_s(layout, worker_count / len(layouts))
        for layout in layouts
    )
    busy_cores = _compute_mean_cores(samples, "cpu")
    pass_fraction = min(pass_s / report.duration_s / _compute_mean_cores(all_samples, "cpu"), 1.0)
    is_shared = _compute_mean_cores(samples, "run_queue_wait") > busy_cores
    recomputed_share = report.core_s.get("recomputation", 0.0) / (
        sum(report.core_s.get(key, 0.0) for key in KERNELS) or 1.0
    )
    batch_operations = sum(count_hop_operations(layout, 1.0) for layout in layouts) * (1 + recomputed_share)
    return Calibration(
        operation_rate=stage_hop_rate * batch_operations / (pass_fraction * busy_cores),
        overhead_factor=(1 - pass_fraction) * busy_cores / estimated_overhead_cores,
        # The measured use already excludes the idle time that SHARED_CORE_UTILIZATION stands for.
        core_share=min(busy_cores / worker_count / SHARED_CORE_UTILIZATION, 1.0) if is_shared else 1.0,
    )


def calibrate_swarm(swarm: Swarm, calibration: Calibration) -> Swarm:
    machines = [
        replace(
            machine,
            operation_rate=calibration.operation_rate,
            overhead_factor=calibration.overhead_factor,
            thread_count=1,
        )
        for machine in swarm.machines
    ]
    return replace(swarm, machines=machines, core_share=calibration.core_share)


def _compute_mean_cores(samples: list[Sample], key: str) -> float:
    """Return the sum over all workers, averaged over time."""
    return statistics.fmean(sample.worker_count * sample.worker.get(key, 0.0) for sample in samples)
