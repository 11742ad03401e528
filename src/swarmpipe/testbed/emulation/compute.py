"""A compute thread on which each job lasts as long as it would with the emulated model."""

import functools
import math
import threading
import time
from collections.abc import Callable
from typing import Any, TypeVar

from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.model.accumulator import Accumulator
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.model.stage import StageExecutor
from swarmpipe.model.stage_pass import StagePass
from swarmpipe.model.weight_gradients import GradientSlice
from swarmpipe.runtime.arrays import Floats
from swarmpipe.testbed.emulation.costs import StageCosts, compute_stage_costs, get_pass_factor
from swarmpipe.testbed.scenario import Scenario
from swarmpipe.worker.compute import ComputeThread, Job, JobTimes
from swarmpipe.worker.memory import estimate_trace_count
from swarmpipe.worker.pipeline.kept_passes import KeptPasses
from swarmpipe.worker.pipeline.trainer import Trainer

T = TypeVar("T")

# time_scale would magnify the real time that threads take to wake each other. A job is therefore charged from when it
# could have begun, up to this long before it did. A longer delay indicates CPU starvation; journal/emulation.md.
MAX_HANDOVER_S = 0.003


class CostMeter(threading.local):
    """The emulated seconds that the current thread's operations have cost, and the kind of its current job."""

    total_s = 0.0
    pass_s = 0.0  # the part of total_s that follows a profile's gflops
    kind = ""


def create_emulated_thread_class(scenario: Scenario, slowdown: float, gflops: float | None) -> type[ComputeThread]:
    """Also makes the operations of this process charge their costs, so call it once."""
    meter, pass_factor = CostMeter(), get_pass_factor(scenario, gflops)
    _meter_operations(scenario, meter)

    class EmulatedComputeThread(ComputeThread):
        _end_time = -math.inf  # of the latest job, as scheduled
        _submit_time = math.inf  # of the latest job; one that a result triggers has the _end_time before it
        _is_completing = False

        def submit(self, job: Job) -> None:
            self._submit_time = self._end_time if self._is_completing else time.monotonic()
            super().submit(job)

        def complete(self, job: Job, result: object, times: JobTimes) -> None:
            self._is_completing = True
            try:
                super().complete(job, result, times)
            finally:
                self._is_completing = False

        def execute(self, job: Callable[[], T]) -> T:
            start_time = max(self._end_time, self._submit_time, time.monotonic() - MAX_HANDOVER_S)
            start_s = self.get_cpu_time()
            result = job()
            self._end_time = start_time + self.get_cpu_time() - start_s
            time.sleep(max(0.0, self._end_time - time.monotonic()))
            return result

        def get_cpu_time(self) -> float:
            return slowdown * (meter.total_s + (pass_factor - 1) * meter.pass_s)

        def _call_accounted(self, kind: str, function: Callable[..., T], *arguments: Any) -> T:
            meter.kind, start_s = kind, self.get_cpu_time()
            try:
                return function(*arguments)
            finally:
                self.cpu_seconds[kind] += self.get_cpu_time() - start_s

    return EmulatedComputeThread


def _meter_operations(scenario: Scenario, meter: CostMeter) -> None:
    emulation, stage_count = scenario.emulation, len(scenario.get_replica_counts())
    assert emulation is not None
    get_costs = functools.cache(functools.partial(compute_stage_costs, emulation, stage_count))
    get_trace_count = functools.cache(lambda stage_index: estimate_trace_count(get_costs(stage_index).layout))

    def charge(owner: type, method_name: str, get_cost_s: Callable[..., float]) -> None:
        """get_cost_s takes the stage's costs, followed by the arguments of the method."""
        method = getattr(owner, method_name)

        def call_method(self: StageExecutor | StagePass | Trainer, *arguments: Any, **keywords: Any) -> Any:
            cost_s = get_cost_s(get_costs(self.layout.stage_index), self, *arguments, **keywords)
            meter.total_s += cost_s
            meter.pass_s += cost_s * (owner is StagePass)
            return method(self, *arguments, **keywords)

        setattr(owner, method_name, call_method)

    def get_pass_s(kind: str, costs: StageCosts, layout: StageLayout, row_count: int) -> float:
        """A screen covers one chunk of rows in a model of any size."""
        if meter.kind == "screen":
            return costs.pass_s[kind] * ACTIVATION_CHUNK_ROWS / costs.layout.config.microbatch_tokens
        return costs.pass_s[kind] * row_count / layout.config.microbatch_tokens

    def get_forward_s(kind: str, costs: StageCosts, stage_pass: StagePass, inputs: Floats, *_: object) -> float:
        return get_pass_s(kind, costs, stage_pass.layout, inputs.shape[0] * inputs.shape[1])

    def get_backward_s(costs: StageCosts, stage_pass: StagePass, _: Floats | None) -> float:
        return get_pass_s("backward", costs, stage_pass.layout, stage_pass.count_backward_rows())

    def list_metered_slices(stage_pass: StagePass, accumulator: Accumulator) -> list[GradientSlice]:
        layout, slices = stage_pass.layout, list_slices(stage_pass, accumulator)
        gradient_s = get_pass_s(
            "weight_gradient", get_costs(layout.stage_index), layout, layout.config.microbatch_tokens
        )

        def run_slice(add_slice: GradientSlice) -> None:
            meter.total_s += gradient_s / len(slices)
            meter.pass_s += gradient_s / len(slices)
            add_slice()

        return [functools.partial(run_slice, add_slice) for add_slice in slices]

    def get_load_s(costs: StageCosts, executor: StageExecutor, tile: Tile, values: Floats) -> float:
        return costs.load_s * tile.size / executor.layout.parameter_count

    def get_step_s(costs: StageCosts, trainer: Trainer, step: int, *_: object) -> float:
        return costs.step_s if trainer.weights and trainer.weights.step != step else 0.0

    for method_name, kind in (("forward", "forward"), ("recompute", "recompute"), ("forward_loss", "forward")):
        charge(StagePass, method_name, functools.partial(get_forward_s, kind))
    charge(StagePass, "backward", get_backward_s)
    StageExecutor.max_recorded_work = 0  # The emulated model is too large for that.
    list_slices = StagePass.list_gradient_slices
    StagePass.list_gradient_slices = list_metered_slices  # type: ignore[method-assign, assignment]
    charge(StageExecutor, "load_tile", get_load_s)
    charge(Trainer, "encode_update", lambda costs, _: costs.encode_s)
    KeptPasses.has_capacity = property(lambda kept: len(kept) < get_trace_count(kept.layout.stage_index))  # type: ignore[assignment, method-assign]
    charge(Trainer, "rebase", get_step_s)
