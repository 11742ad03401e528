"""One microbatch in one stage, computed in sequence chunks."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from swarmpipe.model.accumulator import Accumulator
from swarmpipe.model.block import Block, BlockState, Trace
from swarmpipe.model.integer_linear import Linear
from swarmpipe.model.integer_operands import BLOCK_DEPTH
from swarmpipe.model.layers import Embedding, Norm, join_columns
from swarmpipe.model.layout import StageLayout
from swarmpipe.model.operations import Array, Chunk, Indices, Operations
from swarmpipe.model.weight_gradients import GradientSlice, WeightGradients
from swarmpipe.runtime.arrays import Floats, Tokens
from swarmpipe.runtime.stopwatch import count_time

CHUNK_ALIGNMENT = 32  # tokens; the kernels' sums over tokens are defined in blocks of this size
HEAD_BAND_ROWS = BLOCK_DEPTH  # rows of logits that exist at one time, unless the pass keeps their gradient


@dataclass(frozen=True)
class StageModel:
    layout: StageLayout
    operations: Operations
    embedding: Embedding | None
    blocks: Sequence[Block]
    head: tuple[Norm, Linear] | None


@dataclass(slots=True)
class _OpenChunk:
    chunk: Chunk
    tokens: Indices | None  # on the first stage
    traces: list[Trace]  # by block
    gradient: Array | None = None  # of the last block's output, on the last stage


class StagePass:
    """Chunks are [n, t] tokens on the first stage and Floats[n, t, width] elsewhere.

    They go forward in sequence order and backward in reverse, in multiples of CHUNK_ALIGNMENT or as one. In an
    exact arithmetic, no result depends on their sizes. The pass never modifies an argument, but may keep a view of it.
    Each call uses the weights that the executor has at that time.
    """

    def __init__(
        self,
        model: StageModel,
        token_count: int,
        keeps_traces: bool,
        accumulator: Accumulator | None = None,
    ) -> None:
        self.layout = model.layout
        self._model = model
        self._token_count = token_count
        self._keeps_traces = keeps_traces
        self._gradients = WeightGradients(accumulator)
        self._states = [BlockState() for _ in model.blocks]
        self._latest_chunk: Chunk | None = None
        self._open_chunks: list[_OpenChunk] = []
        self._losses: list[Floats] = []

    @property
    def has_traces(self) -> bool:
        """Whether every token has gone forward, and backward has a chunk left to differentiate."""
        return bool(self._open_chunks and self._latest_chunk and self._latest_chunk.stop == self._token_count)

    def forward(self, inputs: Floats | Tokens) -> Floats:
        """Return the output of the stage's last block for the next chunk."""
        return self._export_rows(self._run_blocks(inputs), len(inputs))

    @count_time("recomputation")
    def recompute(self, inputs: Floats | Tokens) -> None:
        """Do only the part of forward that backward needs."""
        self._run_blocks(inputs, needs_outputs=False)

    def forward_loss(self, inputs: Floats, targets: Tokens) -> None:
        """Run the next chunk through the last stage. With keeps_traces, also differentiate the head."""
        model = self._model
        if model.head is None:
            raise ValueError(f"stage_index={model.layout.stage_index} is not the last stage and has no head")
        norm, head = model.head
        indices = self._convert_tokens(targets).reshape(-1)
        outputs = self._run_blocks(inputs)
        rows, losses = norm.forward(outputs), []
        band_rows = len(rows) if self._keeps_traces else HEAD_BAND_ROWS
        for start in range(0, len(rows), band_rows):
            band, scale = slice(start, start + band_rows), 1 / (len(inputs) * self._token_count)
            band_losses, logits = model.operations.compute_cross_entropy(head.forward(rows[band]), indices[band], scale)
            losses.append(band_losses)
        if self._keeps_traces:
            open_chunk = self._open_chunks[-1]
            self._gradients.record(head, open_chunk.chunk, logits, rows)
            open_chunk.gradient = head.compute_input_gradient(logits)
            norm.backward(outputs, open_chunk.gradient, open_chunk.chunk, self._gradients)
        self._losses.append(join_columns(losses).astype(np.float32, copy=False).reshape(len(inputs), -1))

    def get_token_losses(self) -> Floats:
        """Return [n, tokens so far], in nats."""
        return join_columns(self._losses)

    def get_loss(self) -> float:
        """Return the mean of get_token_losses."""
        losses = self.get_token_losses()
        return math.fsum(losses.reshape(-1).tolist()) / losses.size

    def count_backward_rows(self) -> int:
        """Return the rows of the chunk that the next backward call differentiates."""
        return self._open_chunks[-1].chunk.row_count

    def get_backward_inputs(self) -> Floats:
        """Return the input rows of the chunk that the next backward call differentiates. Do not modify them."""
        operations = self._model.operations
        return operations.export_array(operations.unpack_trace(self._open_chunks[-1].traces[0].inputs))

    def backward(self, output_gradient: Floats | None) -> Floats | None:
        """Return the input gradient of the last chunk without one, or None on the first stage.

        output_gradient is None after forward_loss.
        """
        model = self._model
        if not self.has_traces:
            raise ValueError(f"backward needs the traces of all token_count={self._token_count} tokens")
        if self._open_chunks[-1].chunk is self._latest_chunk:
            for item in self._open_chunks:
                for block, trace, state in zip(model.blocks, item.traces, self._states, strict=True):
                    block.restore_state(trace, item.chunk, state)
        open_chunk = self._open_chunks.pop()
        chunk, gradient = open_chunk.chunk, open_chunk.gradient
        if output_gradient is not None:
            gradient = model.operations.import_array(
                output_gradient.reshape(chunk.row_count, model.layout.config.model.width)
            )
        for block, state in zip(reversed(model.blocks), reversed(self._states), strict=True):
            gradient = block.backward(open_chunk.traces.pop(), chunk, state, gradient, self._gradients)
        if model.embedding is None:
            return self._export_rows(gradient, chunk.sequence_count)
        self._gradients.record(model.embedding, chunk, gradient, open_chunk.tokens)
        return None

    def list_gradient_slices(self, accumulator: Accumulator) -> list[GradientSlice]:
        """Return functions that together add the weight gradient. Call each once, before those of the next pass."""
        if self._open_chunks:
            raise ValueError(f"{len(self._open_chunks)} chunks still await backward")
        return self._gradients.list_slices(accumulator)

    def _run_blocks(self, inputs: Floats | Tokens, needs_outputs: bool = True) -> Array:
        """Return the output of the last block, or None unless needs_outputs."""
        model, chunk = self._model, self._start_chunk(inputs)
        if model.embedding is None:
            tokens, rows = (
                None,
                model.operations.import_array(np.asarray(inputs, np.float32).reshape(-1, inputs.shape[2])),
            )
        else:
            tokens = self._convert_tokens(inputs)
            rows = model.embedding.forward(tokens.reshape(-1))
        traces: list[Trace] = []
        for block, state in zip(model.blocks, self._states, strict=True):
            is_needed = needs_outputs or block is not model.blocks[-1]
            rows = block.forward(rows, chunk, state, traces if self._keeps_traces else None, is_needed)
        if self._keeps_traces:
            self._open_chunks.append(_OpenChunk(chunk, tokens, traces))
        return rows

    def _start_chunk(self, inputs: Floats | Tokens) -> Chunk:
        layout, latest = self.layout, self._latest_chunk
        start = latest.stop if latest else 0
        if (
            inputs.ndim < 2
            or inputs.shape[2:] != (() if layout.is_first else (layout.config.model.width,))
            or not start < start + inputs.shape[1] <= self._token_count <= layout.config.model.sequence_length
            or (inputs.shape[1] < self._token_count and (inputs.shape[1] | self._token_count) % CHUNK_ALIGNMENT)
            or (latest and len(inputs) != latest.sequence_count)
        ):
            raise ValueError(f"inputs of shape={inputs.shape} do not fit token {start} of stage {layout.stage_index}")
        self._latest_chunk = Chunk(len(inputs), self._token_count, start, start + inputs.shape[1])
        return self._latest_chunk

    def _convert_tokens(self, tokens: Floats | Tokens) -> Indices:
        indices, vocabulary_size = np.ascontiguousarray(tokens, np.int64), self.layout.config.model.vocabulary_size
        if not 0 <= indices.min() <= indices.max() < vocabulary_size:
            raise ValueError(f"a token is outside vocabulary_size={vocabulary_size}")
        return indices

    def _export_rows(self, rows: Array, sequence_count: int) -> Floats:
        return self._model.operations.export_array(rows).reshape(sequence_count, -1, self.layout.config.model.width)
