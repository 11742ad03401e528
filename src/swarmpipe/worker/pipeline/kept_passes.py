"""Forward passes whose traces wait in memory for their gradient; see journal/kept-activations.md."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field

from swarmpipe.compression.segments import GradientScaler
from swarmpipe.model.gpu.card import Card
from swarmpipe.model.layout import StageLayout, get_trace_size
from swarmpipe.model.stage_pass import StagePass
from swarmpipe.storage.spill import HeapBudget
from swarmpipe.worker.work_items import Hop, LocalWeights

# An audit leaves room for this many traces. A newcomer audits most of the time, and would recompute every pass.
PROTECTED_TRACE_COUNT = 3


@dataclass(slots=True)
class OpenPass:
    """A pass between its jobs. Each list has one item for each computed segment, in the order of their positions."""

    hop: Hop
    stage_pass: StagePass
    trace_weights: list[LocalWeights] = field(default_factory=list)  # of the forward pass or the recomputation
    backward_weights: list[LocalWeights] = field(default_factory=list)
    outputs: list[list[bytes]] = field(default_factory=list)
    scaler: GradientScaler = field(default_factory=GradientScaler)


class KeptPasses:
    """Traces can be recomputed, so they get only what the heap budget or the GPU leaves free. Thread-safe."""

    def __init__(self, layout: StageLayout, budget: HeapBudget) -> None:
        self.layout = layout
        self._passes: dict[int, OpenPass] = {}  # by id(hop), oldest first
        self._trace_bytes = get_trace_size(layout)
        self._limit_bytes = layout.config.pipeline.kept_activation_mib << 20
        self.card: Card | None = None  # which then holds the traces
        self._protected_bytes = 0
        self._budget = budget
        budget.shrink_cache = self._shrink

    def __len__(self) -> int:
        return len(self._passes)

    def __contains__(self, hop: Hop) -> bool:
        return id(hop) in self._passes

    @property
    def has_capacity(self) -> bool:
        free_bytes = self._protected_bytes + max(0, self._budget.count_free_bytes())
        if self.card:
            free_bytes = self.card.count_free_bytes()
        return (len(self._passes) + 1) * self._trace_bytes <= min(self._limit_bytes, free_bytes)

    @contextlib.contextmanager
    def protect_traces(self, max_bytes: int) -> Iterator[int]:
        """Yield the bytes that traces keep meanwhile, which the caller must reserve in the heap budget."""
        self._protected_bytes = max(0, min(max_bytes, PROTECTED_TRACE_COUNT * self._trace_bytes))
        try:
            yield self._protected_bytes
        finally:
            self._protected_bytes = 0

    def add(self, item: OpenPass) -> None:
        self._passes[id(item.hop)] = item

    def pop(self, hop: Hop) -> OpenPass | None:
        return self._passes.pop(id(hop), None)

    def limit_bytes(self, max_bytes: int) -> None:
        """The newest traces go first, since they would occupy their memory the longest."""
        for key in list(self._passes)[max_bytes // self._trace_bytes :]:
            self._passes.pop(key, None)

    def _shrink(self, max_bytes: int) -> None:
        if not self.card:
            self.limit_bytes(max_bytes + self._protected_bytes)
