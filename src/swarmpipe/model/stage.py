"""Forward and backward passes of one pipeline stage."""

from collections.abc import Iterator
from typing import Literal, TypeAlias

import numpy as np

from swarmpipe.config.types import Precision
from swarmpipe.model.accumulator import Accumulator
from swarmpipe.model.block import MATRICES_PER_BLOCK, Block, Linear, Trace
from swarmpipe.model.hardware import configure_process, create_operations, select_precision
from swarmpipe.model.layout import ROTARY_BASE, StageLayout, Tile
from swarmpipe.model.operations import Array, Indices, Operations
from swarmpipe.runtime.arrays import Floats, Tokens

__all__ = ["StageExecutor", "Traces", "configure_process", "select_precision"]

GROUP_TOKEN_COUNT = 512  # sequences are processed in groups of about this many tokens, which bounds transient memory
MAX_LOGIT_COUNT = 2**25  # logits that exist at one time

Traces: TypeAlias = list[list[Trace]]  # by group, then by block


class StageExecutor:
    """Owns a stage's local weights in compute precision. Every pass is a pure function of them and its arguments.

    Inputs are integer tokens [n, t] on the first stage and Floats[n, t, width] elsewhere, with t <= sequence_length.
    Up to rounding, a sequence's results do not depend on the other sequences.
    Arguments are never modified, except for the accumulator and traces.
    operations overrides the implementation that precision and device select.
    """

    def __init__(
        self,
        layout: StageLayout,
        precision: Precision | Literal["fp64"],
        device: str = "cpu",
        *,
        operations: Operations | None = None,
    ) -> None:
        self.layout = layout
        self.precision = precision
        self._operations = operations = operations or create_operations(precision, device)
        self._weights = operations.create_weights(layout.parameter_count)
        self.weight_bytes: int = self._weights.nbytes
        matrices = [matrix for matrix in layout.matrices if matrix.kind == "block"]
        self._blocks = [
            Block(operations, self._weights, matrices[start : start + MATRICES_PER_BLOCK])
            for start in range(0, len(matrices), MATRICES_PER_BLOCK)
        ]
        self._embedding = Linear(operations, self._weights, layout.matrices[:1]) if layout.is_first else None
        self._head = Linear(operations, self._weights, layout.matrices[-1:]) if layout.is_last else None
        pair_count = layout.config.head_width // 2
        angles = np.outer(range(layout.config.sequence_length), ROTARY_BASE ** (-np.arange(pair_count) / pair_count))
        self._rotary = operations.import_array(np.hstack([np.cos(angles), np.sin(angles)]))

    def load_tile(self, tile: Tile, values: Floats) -> None:
        self._operations.store_weights(self._weights[tile.start : tile.stop], values)

    def load_weights(self, weights: Floats) -> None:
        for tile in self.layout.tiles:
            self.load_tile(tile, weights[tile.start : tile.stop])

    def forward(self, inputs: Floats | Tokens, traces: Traces | None = None) -> Floats:
        """Return the output of the stage's last block. Append what backward needs to traces, which may view inputs."""
        outputs = self._create_activations(inputs)
        for group in self._split_groups(inputs):
            if traces is None:
                rows = self._compute_outputs(inputs[group])
            else:
                traces.append(self._compute_traces(inputs[group]))
                rows = self._blocks[-1].compute_outputs(traces[-1][-1])
            self._store_rows(outputs[group], rows)
        return outputs

    def compute_loss(self, inputs: Floats, targets: Tokens) -> Floats:
        """Return each sequence's mean loss in nats a token."""
        losses = np.empty(len(inputs), np.float32)
        for group in self._split_groups(inputs):
            token_losses = self._apply_head(self._compute_outputs(inputs[group]), targets[group], 1.0, None)
            losses[group] = token_losses.reshape(-1, inputs.shape[1]).mean(1)
        return losses

    def backward(
        self, inputs: Floats | Tokens, output_gradient: Floats, accumulator: Accumulator, traces: Traces | None = None
    ) -> Floats | None:
        """Add the weight gradient to accumulator and return the input gradient, or None on the first stage.

        traces, from forward with the same inputs and weights, are consumed instead of being recomputed.
        """
        input_gradient = self._create_activations(inputs)
        input_gradient[:] = output_gradient.reshape(input_gradient.shape)
        for group in self._split_groups(inputs):
            group_traces = self._compute_traces(inputs[group]) if traces is None else traces.pop(0)
            gradient = self._import_rows(input_gradient[group])
            self._backpropagate(group_traces, inputs.shape[1], gradient, accumulator)
            if self._embedding is None:
                self._store_rows(input_gradient[group], gradient)
            else:
                indices = self._flatten_tokens(inputs[group])
                for _, target in self._embedding.list_gradients(accumulator):
                    self._operations.accumulate_rows(target, indices, gradient)
        return None if self.layout.is_first else input_gradient

    def backward_loss(self, inputs: Floats, targets: Tokens, accumulator: Accumulator) -> tuple[Floats, float]:
        """Add the weight gradient of the mean loss to accumulator. Return its input gradient and the mean loss."""
        input_gradient = self._create_activations(inputs)
        loss_sum = 0.0
        for group in self._split_groups(inputs):
            traces = self._compute_traces(inputs[group])
            rows = self._blocks[-1].compute_outputs(traces[-1])
            loss_sum += float(self._apply_head(rows, targets[group], 1 / targets.size, accumulator).sum())
            self._backpropagate(traces, inputs.shape[1], rows, accumulator)
            self._store_rows(input_gradient[group], rows)
        return input_gradient, loss_sum / targets.size

    def _split_groups(self, inputs: Floats | Tokens) -> Iterator[slice]:
        config = self.layout.config
        row_shape = () if self.layout.is_first else (config.width,)
        if inputs.ndim < 2 or inputs.shape[2:] != row_shape or not 0 < inputs.shape[1] <= config.sequence_length:
            raise ValueError(f"inputs of shape={inputs.shape} do not fit stage_index={self.layout.stage_index}")
        group_size = max(1, GROUP_TOKEN_COUNT // inputs.shape[1])
        return (slice(start, start + group_size) for start in range(0, len(inputs), group_size))

    def _create_activations(self, inputs: Floats | Tokens) -> Floats:
        return np.empty((*inputs.shape[:2], self.layout.config.width), np.float32)

    def _flatten_tokens(self, tokens: Floats | Tokens) -> Indices:
        indices = tokens.astype(np.int64, order="C").reshape(-1)
        if not 0 <= indices.min() <= indices.max() < self.layout.config.vocabulary_size:
            raise ValueError(f"a token is outside vocabulary_size={self.layout.config.vocabulary_size}")
        return indices

    def _import_rows(self, inputs: Floats | Tokens) -> Array:
        if self._embedding is not None and inputs.ndim == 2:
            return self._operations.gather_rows(self._embedding.weights, self._flatten_tokens(inputs))
        return self._operations.import_array(np.asarray(inputs, np.float32).reshape(-1, self.layout.config.width))

    def _store_rows(self, target: Floats, rows: Array) -> None:
        target[:] = self._operations.export_array(rows).reshape(target.shape)

    def _compute_outputs(self, inputs: Floats | Tokens) -> Array:
        rows = self._import_rows(inputs)
        for block in self._blocks:
            rows = block.compute_outputs(block.compute_trace(rows, self._rotary[: inputs.shape[1]]))
        return rows

    def _compute_traces(self, inputs: Floats | Tokens) -> list[Trace]:
        rotary = self._rotary[: inputs.shape[1]]
        traces = [self._blocks[0].compute_trace(self._import_rows(inputs), rotary)]
        for previous, block in zip(self._blocks, self._blocks[1:], strict=False):
            traces.append(block.compute_trace(previous.compute_outputs(traces[-1]), rotary))
        return traces

    def _backpropagate(self, traces: list[Trace], token_count: int, gradient: Array, accumulator: Accumulator) -> None:
        for block in reversed(self._blocks):
            block.backward(traces.pop(), self._rotary[:token_count], gradient, accumulator)

    def _apply_head(self, rows: Array, targets: Tokens, scale: float, accumulator: Accumulator | None) -> Floats:
        """Return each row's loss. With an accumulator, also replace rows by the gradient of scale * sum(losses)."""
        if self._head is None:
            raise ValueError(f"stage_index={self.layout.stage_index} is not the last stage and has no head")
        indices = self._flatten_tokens(targets)
        losses = np.empty(len(rows), np.float32)
        band_rows = max(1, MAX_LOGIT_COUNT // self.layout.config.vocabulary_size)
        for start in range(0, len(rows), band_rows):
            band = slice(start, start + band_rows)
            logits = self._head.forward(self._operations.normalize(rows[band]))
            losses[band], gradient = self._operations.compute_cross_entropy(logits, indices[band], scale)
            if accumulator is not None:
                rows[band] = self._head.backward_normalized(rows[band], gradient, accumulator)
        return losses
