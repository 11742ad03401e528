"""What one replica needs of its machine. These are upper estimates, from the sizes of its arrays and files."""

from dataclasses import dataclass

from swarmpipe.compression.activations import get_nominal_size
from swarmpipe.compression.tiles import get_tile_size
from swarmpipe.config.run import RunConfig
from swarmpipe.config.types import Precision
from swarmpipe.model.layout import StageLayout, create_layout, get_deferred_size, get_kept_size_limit, get_trace_size
from swarmpipe.runtime.events import MAX_FILE_BYTES

PROCESS_BYTES = 550e6  # the interpreter, torch, the connections, and up to 256 MiB of audit evidence
LARGE_STAGE_BYTES = 3.3e9  # measured: tensors on the heap, an audit's gradients and traces, and tile buffers
WEIGHT_BYTES: dict[Precision, int] = {"fp32": 4, "bf16": 2, "int8": 2}
RECOMPUTED_PASS_COUNT = 4
RETAINED_SEGMENT_COUNT = 2  # each is a snapshot and the updates after it


@dataclass(frozen=True)
class Requirements:
    memory_bytes: float
    disk_bytes: float
    download_bytes: float  # to join for a worker; each step for the referee


def list_distinct_layouts(config: RunConfig) -> list[StageLayout]:
    """Return the first stage, a middle stage if there is one, and the last stage."""
    return [create_layout(config, index) for index in sorted({0, 1, config.stage_count - 1})]


def get_quantized_size(layout: StageLayout, bits: int) -> int:
    return sum(get_tile_size(tile.row_count, tile.column_count, bits) for tile in layout.tiles)


def get_activation_size(config: RunConfig) -> int:
    """Return the mean of an activation's and a gradient's size."""
    return (get_nominal_size(config, is_gradient=False) + get_nominal_size(config, is_gradient=True)) // 2


def count_blocks(layout: StageLayout) -> int:
    return sum(matrix.name.endswith("q_proj.weight") for matrix in layout.matrices)


def count_hop_passes(layout: StageLayout) -> int:
    """Return the passes of equal cost in one hop: forward, two gradients, and forward again unless it was kept."""
    return RECOMPUTED_PASS_COUNT - bool(layout.is_last or get_kept_size_limit(layout))


def count_hop_operations(layout: StageLayout) -> float:
    """Return the FLOP of one hop."""
    config = layout.config
    multiplied_count = sum(matrix.stop - matrix.start for matrix in layout.matrices if matrix.kind != "embedding")
    forward_count = 2 * multiplied_count + 2 * count_blocks(layout) * config.sequence_length * config.width
    return config.microbatch_tokens * forward_count * count_hop_passes(layout)


def estimate_requirements(config: RunConfig, precision: Precision) -> Requirements:
    """Return the largest needs among the stages, since a worker may be moved to any of them."""
    stages = [_estimate_stage(layout, precision) for layout in list_distinct_layouts(config)]
    return Requirements(
        max(stage.memory_bytes for stage in stages),
        max(stage.disk_bytes for stage in stages),
        max(stage.download_bytes for stage in stages),
    )


def estimate_download_bytes(layout: StageLayout) -> float:
    """A joiner fetches a snapshot, and on average half of the updates up to the next one."""
    config = layout.config
    return 4 * layout.parameter_count + config.snapshot_steps / 2 * get_quantized_size(layout, config.published_bits)


def estimate_referee_requirements(config: RunConfig) -> Requirements:
    """The referee holds the saved step of every stage, and replays one stage at a time in fp32 and fp64."""
    layouts = [create_layout(config, index) for index in range(config.stage_count)]
    snapshot_bytes = 4 * sum(layout.parameter_count for layout in layouts)
    published_bytes = sum(get_quantized_size(layout, config.published_bits) for layout in layouts)
    segment_count = RETAINED_SEGMENT_COUNT + config.referee_retained_steps / config.snapshot_steps
    return Requirements(
        memory_bytes=PROCESS_BYTES
        + sum(map(_get_resident_step_size, layouts))
        + 20 * max(layout.parameter_count for layout in layouts),
        disk_bytes=segment_count * (snapshot_bytes + config.snapshot_steps * published_bytes),
        download_bytes=published_bytes,
    )


def _get_resident_step_size(layout: StageLayout) -> int:
    """A large stage reads its saved steps from mapped files. Others hold the latest step and a lagging copy."""
    return 0 if layout.is_large else 8 * layout.parameter_count


def _estimate_stage(layout: StageLayout, precision: Precision) -> Requirements:
    config = layout.config
    snapshot_bytes, published_bytes = 4 * layout.parameter_count, get_quantized_size(layout, config.published_bits)
    # The saved step, the accumulator in fp32, and the local weights.
    weight_bytes = _get_resident_step_size(layout) + (4 + WEIGHT_BYTES[precision]) * layout.parameter_count
    trace_bytes = get_trace_size(layout) + get_deferred_size(layout) + get_kept_size_limit(layout)
    if config.holds_passes:  # the other open passes, and the weights that they keep after an update
        trace_bytes += (config.max_open_pass_count - 1) * max(get_trace_size(layout), get_deferred_size(layout))
        trace_bytes += WEIGHT_BYTES[precision] * layout.parameter_count
    round_bytes = published_bytes + get_quantized_size(layout, config.contribution_bits)
    checkpoint_bytes = RETAINED_SEGMENT_COUNT * (snapshot_bytes + config.snapshot_steps * published_bytes)
    update_bytes = get_quantized_size(layout, config.update_bits) + get_quantized_size(layout, config.offset_bits)
    return Requirements(
        memory_bytes=PROCESS_BYTES + weight_bytes + trace_bytes + round_bytes + layout.is_large * LARGE_STAGE_BYTES,
        disk_bytes=checkpoint_bytes + snapshot_bytes + config.max_unsaved_updates * update_bytes + 2 * MAX_FILE_BYTES,
        download_bytes=estimate_download_bytes(layout),
    )
