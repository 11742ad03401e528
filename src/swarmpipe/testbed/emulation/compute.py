"""A compute thread on which each job lasts as long as it would with the emulated model."""

import functools
import threading
import time
from collections.abc import Callable
from typing import Any, TypeVar

from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.model.stage import StageExecutor, Traces
from swarmpipe.runtime.arrays import Floats
from swarmpipe.testbed.emulation.costs import StageCosts, compute_stage_costs
from swarmpipe.testbed.scenario import Scenario
from swarmpipe.worker.compute import ComputeThread
from swarmpipe.worker.pipeline.trainer import Trainer

T = TypeVar("T")


class CostMeter(threading.local):
    """The emulated seconds that the current thread's operations have cost, and the kind of its current job."""

    total_s = 0.0
    kind = ""


def create_emulated_thread_class(scenario: Scenario, slowdown: float) -> type[ComputeThread]:
    """Also makes the operations of this process charge their costs, so call it once."""
    meter = CostMeter()
    _meter_operations(scenario, meter)

    class EmulatedComputeThread(ComputeThread):
        def execute(self, job: Callable[[], T]) -> T:
            start_time, start_s = time.monotonic(), self.get_cpu_time()
            result = job()
            time.sleep(max(0.0, start_time + self.get_cpu_time() - start_s - time.monotonic()))
            return result

        def get_cpu_time(self) -> float:
            return slowdown * meter.total_s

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

    def charge(owner: type, method_name: str, get_cost_s: Callable[..., float]) -> None:
        """get_cost_s takes the stage's costs, followed by the arguments of the method."""
        method = getattr(owner, method_name)

        def call_method(self: StageExecutor | Trainer, *arguments: Any, **keywords: Any) -> Any:
            meter.total_s += get_cost_s(get_costs(self.layout.stage_index), self, *arguments, **keywords)
            return method(self, *arguments, **keywords)

        setattr(owner, method_name, call_method)

    def get_pass_s(costs: StageCosts, layout: StageLayout, inputs: Floats) -> float:
        """A screen covers one chunk of rows in a model of any size."""
        if meter.kind == "screen":
            return costs.pass_s * ACTIVATION_CHUNK_ROWS / costs.layout.config.microbatch_tokens
        return costs.pass_s * int(inputs.shape[0] * inputs.shape[1]) / layout.config.microbatch_tokens

    def charge_passes(method_name: str, pass_count: int) -> None:
        charge(
            StageExecutor,
            method_name,
            lambda costs, executor, inputs, *_: pass_count * get_pass_s(costs, executor.layout, inputs),
        )

    def get_backward_s(
        costs: StageCosts, executor: StageExecutor, inputs: Floats, _: Floats, __: object, traces: Traces | None = None
    ) -> float:
        return (3 if traces is None else 2) * get_pass_s(costs, executor.layout, inputs)

    def get_load_s(costs: StageCosts, executor: StageExecutor, tile: Tile, values: Floats) -> float:
        return costs.load_s * tile.size / executor.layout.parameter_count

    def get_step_s(costs: StageCosts, trainer: Trainer, step: int, *_: object) -> float:
        return costs.step_s if trainer.weights and trainer.weights.step != step else 0.0

    charge_passes("forward", 1)
    charge_passes("compute_loss", 1)
    charge_passes("backward_loss", 3)
    charge(StageExecutor, "backward", get_backward_s)
    charge(StageExecutor, "load_tile", get_load_s)
    charge(Trainer, "encode_update", lambda costs, _: costs.encode_s)
    charge(Trainer, "rebase", get_step_s)
