"""The memory of one replica, and how much of the rest may hold blobs that would otherwise be written to disk."""

from swarmpipe.config.types import Precision
from swarmpipe.model.layout import (
    StageLayout,
    get_deferred_size,
    get_kept_size_limit,
    get_quantized_size,
    get_trace_size,
)
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.runtime.machine import read_memory

PROCESS_BYTES = 550e6  # the interpreter, torch, the connections, and up to 256 MiB of audit evidence
# For each value of an activation; measured: the tensors of 48 hops, forward passes between chunks, and temporaries.
HOP_BYTES_PER_VALUE = 133
WEIGHT_BYTES: dict[Precision, int] = {"fp32": 4, "bf16": 2, "int8": 2}
MEMORY_SHARE = 0.695  # of the machine, for this process; just under 12 GB of 16 GiB
MAX_MEMORY_SHARE = 0.85  # if the volunteer's limit allows it; journal/disk-wear.md
LIMIT_SHARE = 0.95  # of that limit, since a worker that exceeds it exits


def estimate_memory_bytes(layout: StageLayout, precision: Precision) -> float:
    """Return the peak of a replica whose heap budget is zero."""
    config = layout.config
    sum_bytes = 2 if precision == "int8" else 4
    weight_bytes = (sum_bytes + WEIGHT_BYTES[precision]) * layout.parameter_count
    trace_bytes = get_trace_size(layout) + get_deferred_size(layout) + get_kept_size_limit(layout)
    if config.pipeline.holds_passes:  # the other open passes, and the weights that they keep after an update
        trace_bytes += (config.pipeline.max_open_pass_count - 1) * max(
            get_trace_size(layout), get_deferred_size(layout)
        )
        trace_bytes += WEIGHT_BYTES[precision] * layout.parameter_count
    round_bytes = get_quantized_size(layout, config.optimizer.published_bits) + get_contribution_size(layout)
    hop_bytes = HOP_BYTES_PER_VALUE * config.microbatch_tokens * config.model.width
    return PROCESS_BYTES + weight_bytes + trace_bytes + round_bytes + hop_bytes


def get_heap_budget_bytes(layout: StageLayout, precision: Precision, max_memory_bytes: float | None) -> int:
    """Return the bytes for local updates, offsets, an aggregator's inputs and an audit's downloads."""
    total_bytes = read_memory().total_bytes
    usable_bytes = MEMORY_SHARE * total_bytes
    if max_memory_bytes:
        usable_bytes = min(LIMIT_SHARE * max_memory_bytes, MAX_MEMORY_SHARE * total_bytes)
    return max(0, int(usable_bytes - estimate_memory_bytes(layout, precision)))
