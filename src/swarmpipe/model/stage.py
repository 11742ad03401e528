"""The weights of one pipeline stage, and its passes over whole sequences."""

import functools
from collections.abc import Callable, Sequence

from swarmpipe.config.types import Arithmetic
from swarmpipe.model.accumulator import Accumulator
from swarmpipe.model.block import Block
from swarmpipe.model.expert_matrix import ExpertMatrix
from swarmpipe.model.hardware import configure_process, create_operations
from swarmpipe.model.integer_linear import DIRECTIONS, Direction, IntegerLinear, create_linear
from swarmpipe.model.integer_operands import BLOCK_DEPTH
from swarmpipe.model.layers import Embedding, Norm, join_columns
from swarmpipe.model.layout import StageLayout, Tile, get_block_indices
from swarmpipe.model.operations import Operations
from swarmpipe.model.recorded_pass import record_pass
from swarmpipe.model.rotary import create_rotary_table
from swarmpipe.model.stage_pass import CHUNK_ALIGNMENT, StageModel, StagePass
from swarmpipe.model.tile_threads import visit_tiles
from swarmpipe.model.weight_gradients import Layer
from swarmpipe.runtime.arrays import Floats, Tokens

__all__ = ["StageExecutor", "configure_process"]


class StageExecutor:
    """Owns a stage's local weights in compute precision. Every pass is a pure function of them and its arguments.

    Inputs are integer tokens [n, t] on the first stage and Floats[n, t, width] elsewhere, with t <= sequence_length.
    Arguments are never modified, except for the accumulator. Results have the same bits on every CPU and GPU.
    Without operations, it computes on this machine's CPU.
    """

    max_recorded_work = 1 << 30  # Beyond this product of parameters and tokens, the interpreter's time is negligible.

    def __init__(self, layout: StageLayout, arithmetic: Arithmetic, *, operations: Operations | None = None) -> None:
        config, operations = layout.config, operations or create_operations(arithmetic)
        self.layout = layout
        self.operations = operations
        self.arithmetic = arithmetic
        matrices = {matrix.name: matrix for matrix in layout.matrices}
        table = create_rotary_table(config.model.sequence_length, config.model.head_width, config.model.rope_theta)
        rotary, block_indices = operations.import_array(table), get_block_indices(config, layout.stage_index)
        blocks = [Block(operations, config.model, rotary, matrices, index) for index in block_indices]
        layers: list[Layer] = [layer for block in blocks for layer in block.layers]
        embedding = head = None
        if layout.is_first:
            layers.append(embedding := Embedding(operations, layout.matrices[:1]))
        if layout.is_last:
            norm = Norm(operations, matrices.get("model.norm.weight"), config.model.width, config.model.norm_epsilon)
            layers += (head := (norm, create_linear(operations, layout.matrices[-1:])))
        self._layers = {matrix: layer for layer in layers for matrix in layer.matrices}
        self._model = StageModel(layout, operations, embedding, blocks, head)

    def load_tile(self, tile: Tile, values: Floats) -> None:
        """In int8, a load must cover every tile. Threads may load different tiles at once."""
        matrix = self.layout.matrices[tile.matrix_index]
        first_row = (tile.start - matrix.start) // tile.column_count
        self._layers[matrix].load_rows(matrix, first_row, values.reshape(tile.row_count, tile.column_count))

    def load_tiles(self, read_tile: Callable[[Tile], Floats], directions: Sequence[Direction] = DIRECTIONS) -> None:
        """read_tile must be thread-safe. Until the next load, passes may run only in these directions."""
        for matrix, layer in self._layers.items():
            if isinstance(layer, IntegerLinear | ExpertMatrix):
                is_loss_head = matrix.kind == "head" and "forward" in directions  # forward_loss differentiates it
                layer.start_load(DIRECTIONS if is_loss_head else directions)
        visit_tiles(lambda tile: self.load_tile(tile, read_tile(tile)), self.layout.tiles)

    def load_weights(self, weights: Floats) -> None:
        self.load_tiles(lambda tile: weights[tile.start : tile.stop])

    def start_pass(self, token_count: int, *, keeps_traces: bool, accumulator: Accumulator | None = None) -> StagePass:
        """Return a pass over sequences of token_count tokens. backward needs keeps_traces.

        With an accumulator, the pass omits the weight gradients that it does not cover.
        """
        return StagePass(self._model, token_count, keeps_traces, accumulator)

    def create_pass_factory(self) -> Callable[[bool], StagePass]:
        """Return a function of keeps_traces that starts a training pass over one microbatch."""
        config = self.layout.config
        is_small = self.layout.parameter_count * config.microbatch_tokens <= self.max_recorded_work
        start_recorded_pass = is_small and not config.pipeline.holds_passes and record_pass(self._model)
        return start_recorded_pass or functools.partial(StagePass, self._model, config.model.sequence_length)

    def forward(self, inputs: Floats | Tokens) -> Floats:
        """Return the output of the stage's last block."""
        stage_pass = self.start_pass(inputs.shape[1], keeps_traces=False)
        return join_columns([stage_pass.forward(inputs[:, chunk]) for chunk in self._split_tokens(inputs)])

    def compute_loss(self, inputs: Floats, targets: Tokens) -> Floats:
        """Return each sequence's mean loss in nats a token."""
        stage_pass = self.start_pass(inputs.shape[1], keeps_traces=False)
        stage_pass.forward_loss(inputs, targets)
        losses: Floats = stage_pass.get_token_losses().mean(1)
        return losses

    def compute_logits(self, outputs: Floats) -> Floats:
        """Return [n, vocabulary_size] for n rows of the result of the last stage's forward."""
        assert self._model.head is not None, "only the last stage has a head"
        (norm, head), operations = self._model.head, self._model.operations
        return operations.export_array(head.forward(norm.forward(operations.import_array(outputs))))

    def backward(self, inputs: Floats | Tokens, output_gradient: Floats, accumulator: Accumulator) -> Floats | None:
        """Recompute, add the weight gradient to accumulator and return the input gradient (None on the first stage)."""
        chunks = self._split_tokens(inputs)
        stage_pass = self.start_pass(inputs.shape[1], keeps_traces=True, accumulator=accumulator)
        for chunk in chunks:
            stage_pass.recompute(inputs[:, chunk])
        gradient = output_gradient.reshape(*inputs.shape[:2], -1)
        return _finish_backward(stage_pass, [gradient[:, chunk] for chunk in chunks], accumulator)

    def backward_loss(self, inputs: Floats, targets: Tokens, accumulator: Accumulator) -> tuple[Floats, float]:
        """Add the weight gradient of the mean loss to accumulator. Return its input gradient and the mean loss."""
        chunks = self._split_tokens(inputs)
        stage_pass = self.start_pass(inputs.shape[1], keeps_traces=True, accumulator=accumulator)
        for chunk in chunks:
            stage_pass.forward_loss(inputs[:, chunk], targets[:, chunk])
        input_gradient = _finish_backward(stage_pass, [None] * len(chunks), accumulator)
        assert input_gradient is not None, "the last stage is not the first"
        return input_gradient, stage_pass.get_loss()

    def _split_tokens(self, inputs: Floats | Tokens) -> list[slice]:
        """Chunks bound the temporaries."""
        token_count = inputs.shape[1]
        if token_count <= BLOCK_DEPTH or token_count % CHUNK_ALIGNMENT:
            return [slice(None)]
        return [slice(start, start + BLOCK_DEPTH) for start in range(0, token_count, BLOCK_DEPTH)]


def _finish_backward(
    stage_pass: StagePass, gradients: Sequence[Floats | None], accumulator: Accumulator
) -> Floats | None:
    outputs = [output for gradient in reversed(gradients) if (output := stage_pass.backward(gradient)) is not None]
    for add_slice in stage_pass.list_gradient_slices(accumulator):
        add_slice()
    return join_columns(outputs[::-1]) if outputs else None
