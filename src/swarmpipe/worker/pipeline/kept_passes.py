"""Forward passes whose intermediate values wait in memory for their gradient; see journal/kept-activations.md."""

from dataclasses import dataclass

from swarmpipe.model.layout import StageLayout, get_kept_size_limit, get_trace_size
from swarmpipe.model.stage import StageExecutor
from swarmpipe.model.stage_pass import StagePass
from swarmpipe.worker.work_items import LocalWeights


@dataclass(frozen=True, slots=True)
class KeptPass:
    """Its backward pass uses and names the same weights, so a replay with recomputation gives the same bits."""

    executor: StageExecutor
    weights: LocalWeights
    stage_pass: StagePass


class KeptPasses:
    """Bounds the memory of the traces and of the weights that they hold. Any thread may call remove."""

    def __init__(self, layout: StageLayout) -> None:
        self._passes: dict[int, KeptPass] = {}  # by batch id
        self._trace_bytes = get_trace_size(layout)
        self._limit_bytes = get_kept_size_limit(layout)

    def has_capacity(self, executor: StageExecutor) -> bool:
        """Return whether one more pass of executor fits. Its weights count, since the next update copies them."""
        executor_count = len({executor, *self._list_executors()})
        byte_count = (len(self._passes) + 1) * self._trace_bytes + executor_count * executor.weight_bytes
        return byte_count <= self._limit_bytes

    def uses_executor(self, executor: StageExecutor) -> bool:
        return executor in self._list_executors()

    def add(self, batch_id: int, kept: KeptPass) -> None:
        self._passes[batch_id] = kept

    def get(self, batch_id: int) -> KeptPass | None:
        return self._passes.get(batch_id)

    def remove(self, batch_id: int) -> None:
        self._passes.pop(batch_id, None)

    def _list_executors(self) -> list[StageExecutor]:
        return [kept.executor for kept in self._passes.copy().values()]
