"""What one replica needs of its machine. These are upper estimates, from the sizes of its arrays and files."""

import functools
from dataclasses import dataclass

from swarmpipe.compression.activations import get_nominal_size
from swarmpipe.config.run import RunConfig
from swarmpipe.config.types import Precision
from swarmpipe.model.layout import (
    StageLayout,
    count_active_parameters,
    create_layout,
    get_published_size,
    get_quantized_size,
)
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.optimization.state import get_state_size
from swarmpipe.protocol.work import MAX_UPDATE_HOPS, get_checked_steps
from swarmpipe.runtime.events import MAX_FILE_BYTES
from swarmpipe.verification.memory import estimate_check_bytes
from swarmpipe.worker.averaging.tile_states import RETAINED_PLAN_COUNT
from swarmpipe.worker.memory import (
    LIMIT_SHARE,
    MAX_INPUT_RATIO,
    MAX_MEMORY_SHARE,
    estimate_memory_bytes,
    estimate_unspillable_bytes,
)

RECOMPUTED_PASS_COUNT = 4
EXPERT_BLOCK_COST = 1.35  # an operation's time in 20b-moe over that in 20b; journal/expert-kernels.md
HOP_BYTES_PER_S = 40e6 / 8  # of inputs; a worker under a disk cap exceeds this rate only if the cap leaves room


@dataclass(frozen=True)
class Requirements:
    memory_bytes: float
    auditing_memory_bytes: float  # of a machine that also replays updates; a smaller one leaves them to others
    disk_bytes: float
    download_bytes: float  # to join for a worker; each step for the referee


def list_distinct_layouts(config: RunConfig) -> list[StageLayout]:
    """Return the first stage, a middle stage if there is one, and the last stage."""
    return [create_layout(config, index) for index in sorted({0, 1, config.model.stage_count - 1})]


def get_activation_size(config: RunConfig) -> int:
    """Return the mean of an activation's and a gradient's size."""
    return (get_nominal_size(config, is_gradient=False) + get_nominal_size(config, is_gradient=True)) // 2


def count_blocks(layout: StageLayout) -> int:
    return sum(matrix.name.endswith("q_proj.weight") for matrix in layout.matrices)


def count_hop_passes(layout: StageLayout, kept_fraction: float) -> float:
    """Return the passes of equal cost in one hop: forward, two gradients, and forward again unless it was kept."""
    return RECOMPUTED_PASS_COUNT - (1.0 if layout.is_last else kept_fraction)


def count_pass_operations(layout: StageLayout) -> float:
    """Return the FLOP of one forward pass. Those of a block with experts count more, since they take longer."""
    config, model = layout.config, layout.config.model
    head_products = layout.is_last * model.vocabulary_size * model.width
    attention_products = count_blocks(layout) * model.sequence_length * model.query_width
    block_products = count_active_parameters(layout) - head_products + attention_products
    return (
        2
        * config.microbatch_tokens
        * (head_products + (EXPERT_BLOCK_COST if model.expert_count else 1) * block_products)
    )


def count_hop_operations(layout: StageLayout, kept_fraction: float = 0.0) -> float:
    return count_pass_operations(layout) * count_hop_passes(layout, kept_fraction)


def estimate_requirements(config: RunConfig, precision: Precision) -> Requirements:
    """Return the largest needs among the stages, since a worker may be moved to any of them."""
    stages = [_estimate_stage(layout, precision) for layout in list_distinct_layouts(config)]
    return Requirements(
        max(stage.memory_bytes for stage in stages),
        max(stage.auditing_memory_bytes for stage in stages),
        max(stage.disk_bytes for stage in stages),
        max(stage.download_bytes for stage in stages),
    )


def estimate_download_bytes(layout: StageLayout) -> float:
    """A joiner fetches the latest step, and the update of the step that is saved meanwhile."""
    return 4 * layout.parameter_count + get_published_size(layout)


@functools.lru_cache(maxsize=1)
def count_storable_passes(config: RunConfig, disk_bytes: float) -> int:
    """Return the passes whose inputs fit within disk_bytes, and at least those that estimate_requirements includes."""
    spare_bytes = max(0.0, disk_bytes - estimate_requirements(config, "int8").disk_bytes)
    return int((_estimate_pass_bytes(config) + spare_bytes) // get_activation_size(config))


def _estimate_pass_bytes(config: RunConfig) -> float:
    return min(
        config.max_unsaved_updates * MAX_UPDATE_HOPS * 2 * get_activation_size(config),
        (config.pipeline.max_staleness + 2) * config.optimizer.step_interval_s * HOP_BYTES_PER_S,
    )


def _estimate_aggregation_bytes(layout: StageLayout) -> float:
    """Return the disk for tiles. In a stage of few replicas, one can be the aggregator or auditor of every tile."""
    state_bytes = sum(map(get_state_size, layout.tiles))
    retained_bytes = (1 + RETAINED_PLAN_COUNT + 1) * state_bytes  # the new, the recent and one older that the log names
    evidence_bytes = state_bytes + MAX_INPUT_RATIO * get_contribution_size(layout)  # the parent states and the inputs
    spilled_bytes = evidence_bytes + state_bytes
    return retained_bytes + evidence_bytes + spilled_bytes


def _estimate_stage(layout: StageLayout, precision: Precision) -> Requirements:
    config = layout.config
    snapshot_bytes, published_bytes = (
        4 * layout.parameter_count,
        get_published_size(layout),
    )
    checkpoint_bytes = count_segments(config) * (snapshot_bytes + config.membership.snapshot_steps * published_bytes)
    update_bytes = get_quantized_size(layout, config.optimizer.update_bits) + get_quantized_size(
        layout, config.optimizer.offset_bits
    )
    # The evidence of a pass keeps the terms of its offset after they are saved.
    update_count = config.max_unsaved_updates + config.revertible_step_count * config.optimizer.local_steps
    evidence_bytes = update_count * update_bytes + _estimate_pass_bytes(config)
    memory_bytes = estimate_memory_bytes(layout, precision) + estimate_unspillable_bytes(layout)
    return Requirements(
        memory_bytes=memory_bytes / LIMIT_SHARE,  # the least cap whose heap budget holds the unspillable bytes
        auditing_memory_bytes=(memory_bytes + estimate_check_bytes(layout)) / MAX_MEMORY_SHARE,
        disk_bytes=checkpoint_bytes
        + snapshot_bytes
        + evidence_bytes
        + _estimate_aggregation_bytes(layout)
        + 2 * MAX_FILE_BYTES,
        download_bytes=estimate_download_bytes(layout),
    )


def count_segments(config: RunConfig) -> int:
    """Return how many snapshots a node keeps, each with its updates: two, and those of a check that is in progress."""
    return 2 + len(get_checked_steps(config, 0)) // config.membership.snapshot_steps
