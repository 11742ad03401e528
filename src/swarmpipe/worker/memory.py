"""The memory of one replica, and how much of the rest may hold blobs that would otherwise be written to disk."""

import math

from swarmpipe.config.types import Precision
from swarmpipe.model.layout import (
    StageLayout,
    get_attention_state_size,
    get_deferred_size,
    get_logits_size,
    get_published_size,
    get_quantized_size,
    get_trace_size,
)
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.runtime.machine import measure_private_memory, read_memory

PROCESS_BYTES = 550e6  # the interpreter, the connections, and up to 256 MiB of audit evidence
HOP_BYTES_PER_VALUE = 2.5  # for each value of an activation: the four encoded tensors of a hop
BASE_HOP_COUNT = 24  # unsaved hops; further ones count against the heap budget
WEIGHT_BYTES: dict[Precision, int] = {"fp32": 4, "bf16": 2, "int8": 2}
MEMORY_SHARE = 0.695  # of the machine, for this process; just under 12 GB of 16 GiB
MAX_MEMORY_SHARE = 0.85  # if the volunteer's limit allows it; journal/disk-wear.md
UPDATE_LIFETIME_STEPS, OFFSET_LIFETIME_STEPS = 1.5, 2.0  # at the peak; journal/disk-wear.md
LIMIT_SHARE = 0.95  # of that limit, since a worker that exceeds it exits
MAX_INPUT_RATIO = 4  # an aggregator's inputs, in contributions, if only a quarter of the replicas aggregate


def estimate_memory_bytes(layout: StageLayout, precision: Precision) -> float:
    """Return the memory of a replica outside its heap budget."""
    config = layout.config
    sum_bytes = 2 if precision == "int8" else 4
    weight_bytes = (sum_bytes + WEIGHT_BYTES[precision]) * layout.parameter_count
    pass_count = config.pipeline.max_open_pass_count
    trace_bytes = pass_count * (get_attention_state_size(layout) + get_deferred_size(layout)) + get_trace_size(layout)
    trace_bytes += get_logits_size(layout)
    round_bytes = get_published_size(layout) + get_contribution_size(layout)
    return PROCESS_BYTES + weight_bytes + trace_bytes + round_bytes + BASE_HOP_COUNT * get_hop_bytes(layout)


def estimate_unspillable_bytes(layout: StageLayout) -> int:
    """Return what a replica holds even if its heap budget is zero: a new update, its offset and a round's inputs."""
    optimizer = layout.config.optimizer
    update_bytes = get_quantized_size(layout, optimizer.update_bits) + get_quantized_size(layout, optimizer.offset_bits)
    return update_bytes + MAX_INPUT_RATIO * get_contribution_size(layout)


def get_hop_bytes(layout: StageLayout) -> int:
    return int(HOP_BYTES_PER_VALUE * layout.config.microbatch_tokens * layout.config.model.width)


def estimate_trace_count(layout: StageLayout, total_bytes: float = 16 << 30) -> int:
    """Return the traces that a machine of total_bytes keeps beside its updates and offsets, outside an audit."""
    optimizer, arithmetic = layout.config.optimizer, layout.config.model.arithmetic
    blob_bytes = UPDATE_LIFETIME_STEPS * get_quantized_size(layout, optimizer.update_bits)
    blob_bytes += OFFSET_LIFETIME_STEPS * get_quantized_size(layout, optimizer.offset_bits)
    fixed_bytes = estimate_memory_bytes(layout, arithmetic)
    free_bytes = max(0.0, MEMORY_SHARE * total_bytes - fixed_bytes - optimizer.local_steps * blob_bytes)
    return int(min(free_bytes, layout.config.pipeline.kept_activation_mib << 20) // get_trace_size(layout))


def get_heap_budget_bytes(layout: StageLayout, precision: Precision, max_memory_bytes: float | None) -> int:
    """Return the bytes for local updates, offsets, an aggregator's inputs, an audit and the kept traces."""
    usable_bytes = _get_limit_bytes(max_memory_bytes) if max_memory_bytes else MEMORY_SHARE * read_memory().total_bytes
    return max(0, int(usable_bytes - estimate_memory_bytes(layout, precision)))


def measure_replay_limit(layout: StageLayout, precision: Precision, max_memory_bytes: float | None) -> int:
    """Return the bytes that one replay may take, if it displaces the whole heap budget.

    A replay is brief, so it may use the machine up to MAX_MEMORY_SHARE, and what the process leaves of PROCESS_BYTES.
    """
    unused_bytes = max(0, int(PROCESS_BYTES) - measure_private_memory())
    return max(0, int(_get_limit_bytes(max_memory_bytes) + unused_bytes - estimate_memory_bytes(layout, precision)))


def _get_limit_bytes(max_memory_bytes: float | None) -> float:
    return min(LIMIT_SHARE * (max_memory_bytes or math.inf), MAX_MEMORY_SHARE * read_memory().total_bytes)
