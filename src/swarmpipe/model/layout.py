"""The position of each matrix and tile in a stage's flat parameter vector, and its initial values."""

import math
from dataclasses import dataclass
from typing import Literal

import numpy as np
from blake3 import blake3

from swarmpipe.compression.tiles import get_tile_size
from swarmpipe.config.run import RunConfig
from swarmpipe.runtime.arrays import Floats

MatrixKind = Literal["block", "embedding", "head", "gain"]  # a gain is one row, stored minus 1

MIN_REPLAY_TRACE_COUNT = 4
PACKED_TRACE_BITS = 7  # of a value in native/traces.h, with its share of the centers and steps


@dataclass(frozen=True, slots=True)
class Matrix:
    """A row-major [output, input] matrix at parameters[start:stop]. name is its key in a Hugging Face Llama.

    A matrix of experts has one band of rows for each, with a row for each hidden unit: gate | up, or down transposed.
    """

    name: str
    start: int
    stop: int
    row_count: int
    column_count: int
    kind: MatrixKind

    def __hash__(self) -> int:
        return self.start

    @property
    def has_experts(self) -> bool:
        return ".experts." in self.name


@dataclass(frozen=True, slots=True)
class Tile:
    """A band of whole rows of matrices[matrix_index], at parameters[start:stop]."""

    index: int
    start: int
    stop: int
    row_count: int
    column_count: int
    kind: MatrixKind
    matrix_index: int
    stage_index: int
    is_query_or_key: bool
    is_residual_output: bool  # the attention output and down projections, which add to the residual stream

    @property
    def size(self) -> int:
        return self.stop - self.start


@dataclass(frozen=True, slots=True)
class StageLayout:
    """In order: the embedding; each block's attention, feed-forward matrices and gains; the head's gain; the head."""

    config: RunConfig
    stage_index: int
    parameter_count: int
    matrices: tuple[Matrix, ...]
    tiles: tuple[Tile, ...]

    @property
    def is_first(self) -> bool:
        return self.stage_index == 0

    @property
    def is_last(self) -> bool:
        return self.stage_index == self.config.model.stage_count - 1


def create_layout(config: RunConfig, stage_index: int) -> StageLayout:
    if not 0 <= stage_index < config.model.stage_count:
        raise ValueError(f"stage_index={stage_index} is outside stage_count={config.model.stage_count}")
    matrices: list[Matrix] = []
    tiles: list[Tile] = []
    position = 0
    for name, row_count, column_count, kind in _list_shapes(config, stage_index):
        is_query_or_key = name.endswith(("q_proj.weight", "k_proj.weight"))
        is_residual_output = name.endswith(("o_proj.weight", "down_proj.weight"))
        # Bands of nearly equal height, so that no tile is a thin remainder.
        band_count = math.ceil(row_count / config.model.tile_rows)
        for band_index in range(band_count):
            first_row = row_count * band_index // band_count
            end_row = row_count * (band_index + 1) // band_count
            start, stop = position + first_row * column_count, position + end_row * column_count
            shape = (end_row - first_row, column_count)
            roles = (is_query_or_key, is_residual_output)
            tiles.append(Tile(len(tiles), start, stop, *shape, kind, len(matrices), stage_index, *roles))
        matrices.append(Matrix(name, position, position + row_count * column_count, row_count, column_count, kind))
        position = matrices[-1].stop
    return StageLayout(config, stage_index, position, tuple(matrices), tuple(tiles))


def get_block_indices(config: RunConfig, stage_index: int) -> range:
    """Return the stage's blocks. An end stage trades blocks for its vocabulary matrix, but keeps at least one."""
    model = config.model
    attention_columns = 2 * (model.query_width + model.key_value_width)
    if model.block_count is None:
        vocabulary_blocks = model.vocabulary_size / (attention_columns + 3 * model.feed_forward_width)
        counts = [model.blocks_per_stage] * model.stage_count
        counts[0] = counts[-1] = model.end_stage_blocks or max(1, model.blocks_per_stage - round(vocabulary_blocks))
    else:
        vocabulary_blocks = model.vocabulary_size / (attention_columns + 3 * model.active_width)
        counts = [1] * model.stage_count
        extra_blocks = [vocabulary_blocks, *[0.0] * (model.stage_count - 2), vocabulary_blocks]
        for _ in range(model.block_count - model.stage_count):
            counts[min(range(model.stage_count), key=lambda index: counts[index] + extra_blocks[index])] += 1
    return range(sum(counts[:stage_index]), sum(counts[: stage_index + 1]))


def list_screened_tiles(layout: StageLayout) -> list[Tile]:
    """Return the tiles of the first block's value matrix: small, and multiplied directly with the stage's input."""
    matrix = next(matrix for matrix in layout.matrices if matrix.name.endswith("v_proj.weight"))
    return [tile for tile in layout.tiles if layout.matrices[tile.matrix_index] is matrix]


def get_quantized_size(layout: StageLayout, bits: float) -> int:
    return sum(get_tile_size(matrix.row_count, matrix.column_count, bits) for matrix in layout.matrices)


def get_published_bits(config: RunConfig, tile: Tile) -> float:
    bits = config.optimizer.published_vocabulary_bits
    return bits if bits and tile.kind in ("embedding", "head") else config.optimizer.published_bits


def get_published_tile_size(config: RunConfig, tile: Tile) -> int:
    return get_tile_size(tile.row_count, tile.column_count, get_published_bits(config, tile))


def get_published_size(layout: StageLayout) -> int:
    return sum(get_published_tile_size(layout.config, tile) for tile in layout.tiles)


def get_attention_state_size(layout: StageLayout) -> int:
    """Return the bytes of the queries, keys and values and of their gradient, which a backward pass holds."""
    head_bytes = 2 if layout.config.model.arithmetic in ("bf16", "int8") else 4
    return _count_rows(layout) * _count_head_columns(layout.config) * (head_bytes + 4)


def get_trace_size(layout: StageLayout) -> int:
    """Return the bytes of the intermediate values of one microbatch that its backward pass needs."""
    model = layout.config.model
    column_count = _count_head_columns(layout.config) + model.query_width + 2 * (model.width + model.active_width)
    packed_bytes = column_count * PACKED_TRACE_BITS // 8 + 5 * 4  # Each of the five arrays has a scale for each row.
    if model.active_width % 8:  # Such a width is not packed.
        packed_bytes += 2 * model.active_width * (32 - PACKED_TRACE_BITS) // 8
    routing_bytes = 4 * model.expert_count + 12 * model.active_expert_count
    return _count_rows(layout) * ((packed_bytes if model.arithmetic == "int8" else 4 * column_count) + routing_bytes)


def count_replay_traces(layout: StageLayout) -> int:
    """Return the traces that a replay holds. Each group of that many passes loads its weights again.

    They may take a byte a parameter, so a stage of experts, whose passes are short beside a load, has larger groups.
    """
    return max(MIN_REPLAY_TRACE_COUNT, layout.parameter_count // get_trace_size(layout))


def get_logits_size(layout: StageLayout) -> int:
    """Return the bytes of the logits of one sequence chunk, which their gradient overwrites."""
    row_count = layout.config.microbatch_tokens // layout.config.pipeline.sequence_chunk_count
    return layout.is_last * 4 * row_count * layout.config.model.vocabulary_size


def get_deferred_size(layout: StageLayout) -> int:
    """Return the bytes that one microbatch holds from its backward pass until its weight gradient is added."""
    config, model = layout.config, layout.config.model
    # With experts, the router keeps these columns, and the experts' own operands are floats until they are grouped.
    feed_forward_columns = model.width + (model.expert_count or model.width + 3 * model.feed_forward_width)
    count = _count_rows(layout) * (
        _count_head_columns(config) + model.query_width + 2 * model.width + feed_forward_columns
    )
    count += layout.is_last * config.microbatch_tokens * (model.width + model.vocabulary_size)
    operand_count = bool(model.expert_count) * _count_rows(layout) * (2 * model.width + 3 * model.active_width)
    expert_bytes = operand_count * (2 if model.arithmetic in ("bf16", "int8") else 4)
    embedding_bytes = layout.is_first * 4 * config.microbatch_tokens * model.width
    return count * (1 if model.arithmetic == "int8" else 4) + expert_bytes + embedding_bytes


def count_active_parameters(layout: StageLayout) -> int:
    """Return the parameters that multiply each token. The embedding is only a lookup."""
    model = layout.config.model
    return sum(
        matrix.column_count * matrix.row_count * model.active_width // model.feed_forward_width
        if matrix.has_experts
        else matrix.column_count * matrix.row_count
        for matrix in layout.matrices
        if matrix.kind != "embedding"
    )


def count_parameters(config: RunConfig) -> int:
    return sum(create_layout(config, stage_index).parameter_count for stage_index in range(config.model.stage_count))


def create_initial_weights(layout: StageLayout) -> Floats:
    weights = np.empty(layout.parameter_count, np.float32)
    for tile in layout.tiles:
        weights[tile.start : tile.stop] = create_initial_tile(layout, tile)
    return weights


def create_initial_tile(layout: StageLayout, tile: Tile) -> Floats:
    """Return flat, uniform random weights, bit-identical on every CPU.

    Each value is a 16-bit integer from the BLAKE3 output stream of (seed, matrix name), times a per-matrix scale.
    """
    matrix = layout.matrices[tile.matrix_index]
    stream = blake3(f"swarmpipe initial weights v1 {layout.config.model.seed} {matrix.name}".encode())
    integers = np.frombuffer(stream.digest(2 * tile.size, seek=2 * (tile.start - matrix.start)), "<i2")
    values: Floats = integers + np.float32(0.5)
    values *= np.float32(_get_initial_rms(layout.config, tile, matrix) * math.sqrt(3) / 2**15)
    return values


def _count_rows(layout: StageLayout) -> int:
    """Return the tokens of a microbatch times the stage's blocks."""
    return layout.config.microbatch_tokens * len(get_block_indices(layout.config, layout.stage_index))


def _count_head_columns(config: RunConfig) -> int:
    return config.model.query_width + 2 * config.model.key_value_width


def _get_initial_rms(config: RunConfig, tile: Tile, matrix: Matrix) -> float:
    if tile.kind == "embedding":
        return config.model.initial_embedding_rms
    block_scale = config.model.initial_residual_scale if tile.is_residual_output else config.model.initial_input_scale
    scales = {
        "block": 1.0 if tile.is_query_or_key else block_scale,
        "head": config.model.initial_head_scale,
        "gain": 0.0,
    }
    input_count = config.model.active_width if matrix.has_experts and tile.is_residual_output else tile.column_count
    return scales[tile.kind] / math.sqrt(3 * input_count)


def _list_shapes(config: RunConfig, stage_index: int) -> list[tuple[str, int, int, MatrixKind]]:
    width, hidden_width = config.model.width, config.model.feed_forward_width
    shapes: list[tuple[str, int, int, MatrixKind]] = []
    if stage_index == 0:
        shapes.append(("model.embed_tokens.weight", config.model.vocabulary_size, width, "embedding"))
    for block_index in get_block_indices(config, stage_index):
        prefix = f"model.layers.{block_index}"
        for projection in "qkv":
            row_count = config.model.key_value_width if projection in "kv" else config.model.query_width
            shapes.append((f"{prefix}.self_attn.{projection}_proj.weight", row_count, width, "block"))
        shapes.append((f"{prefix}.self_attn.o_proj.weight", width, config.model.query_width, "block"))
        if config.model.expert_count:
            shapes.append((f"{prefix}.mlp.gate.weight", config.model.expert_count, width, "block"))  # the router
            shapes.append((f"{prefix}.mlp.experts.gate_up_proj.weight", 2 * hidden_width, width, "block"))
            shapes.append((f"{prefix}.mlp.experts.down_proj.weight", hidden_width, width, "block"))
        else:
            shapes += [(f"{prefix}.mlp.{name}_proj.weight", hidden_width, width, "block") for name in ("gate", "up")]
            shapes.append((f"{prefix}.mlp.down_proj.weight", width, hidden_width, "block"))
        if config.model.norm_gains:
            shapes += [(f"{prefix}.{name}_layernorm.weight", 1, width, "gain") for name in ("input", "post_attention")]
        if config.model.query_key_norm:
            shapes += [(f"{prefix}.self_attn.{name}_norm.weight", 1, config.model.head_width, "gain") for name in "qk"]
    if stage_index == config.model.stage_count - 1:
        if config.model.norm_gains:
            shapes.append(("model.norm.weight", 1, width, "gain"))
        shapes.append(("lm_head.weight", config.model.vocabulary_size, width, "head"))
    return shapes
