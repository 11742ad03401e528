"""The forward and backward pass of one Llama block over one sequence chunk, without autograd."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from swarmpipe.config.model import ModelConfig
from swarmpipe.model.integer_linear import Linear, create_linear
from swarmpipe.model.layers import Norm
from swarmpipe.model.layout import Matrix
from swarmpipe.model.operations import Array, Chunk, Operations
from swarmpipe.model.weight_gradients import Layer, WeightGradients


class Trace(NamedTuple):
    """The intermediate values of one chunk that its backward pass consumes, after Operations.pack_trace."""

    inputs: Array
    projections: Array  # [rows, q | k | v], before the norms and the rotary embedding
    attention_outputs: Array
    residual: Array
    gate_projections: Array


@dataclass(slots=True)
class AttentionState:
    """What the chunks of one pass share. Both arrays are [rows of whole sequences, q | k | v]."""

    heads: Array | None = None
    head_gradient: Array | None = None


class Block:
    def __init__(
        self, operations: Operations, config: ModelConfig, rotary: Array, matrices: Mapping[str, Matrix], index: int
    ) -> None:
        """matrices are those of the stage, by name."""

        def create_projection(*names: str) -> Linear:
            return create_linear(operations, [matrices[f"model.layers.{index}.{name}_proj.weight"] for name in names])

        def create_norm(name: str, width: int) -> Norm:
            return Norm(operations, matrices.get(f"model.layers.{index}.{name}.weight"), width, config.norm_epsilon)

        self._operations = operations
        self._config = config
        self._rotary = rotary
        self._attention_norm = create_norm("input_layernorm", config.width)
        self._query_key_value = create_projection("self_attn.q", "self_attn.k", "self_attn.v")
        self._output = create_projection("self_attn.o")
        self._feed_forward_norm = create_norm("post_attention_layernorm", config.width)
        self._gate_up = create_projection("mlp.gate", "mlp.up")
        self._down = create_projection("mlp.down")
        self._rotated_columns = slice(config.query_width + config.key_value_width)
        head_columns = {"q": slice(config.query_width), "k": slice(config.query_width, self._rotated_columns.stop)}
        self._head_norms = [
            (create_norm(f"self_attn.{name}_norm", config.head_width), columns)
            for name, columns in head_columns.items()
            if config.query_key_norm
        ]
        self.layers: list[Layer] = [self._query_key_value, self._output, self._gate_up, self._down]
        self.layers += [self._attention_norm, self._feed_forward_norm, *(norm for norm, _ in self._head_norms)]

    def forward(
        self, inputs: Array, chunk: Chunk, state: AttentionState, traces: list[Trace] | None, needs_outputs: bool
    ) -> Array:
        """Append the chunk's trace to traces. Unless needs_outputs, omit the last product and return None."""
        operations, config = self._operations, self._config
        projections = self._query_key_value.forward(self._attention_norm.forward(inputs))
        packed_projections = None if traces is None else operations.pack_trace(projections)
        self._store_heads(projections, chunk, state, is_shared=projections is packed_projections)
        del projections
        attention_outputs = operations.attend(state.heads, chunk, config.query_width, config.head_width)
        if chunk.stop == chunk.token_count:
            state.heads = None
        residual = self._output.forward(attention_outputs)
        operations.add_array(residual, inputs)
        gate_projections = self._gate_up.forward(self._feed_forward_norm.forward(residual))
        if traces is not None:
            later_values = map(operations.pack_trace, (attention_outputs, residual, gate_projections))
            traces.append(Trace(operations.pack_trace(inputs), packed_projections, *later_values))
        if not needs_outputs:
            return None
        outputs = self._down.forward(operations.apply_gate(gate_projections))
        operations.add_array(outputs, residual)
        return outputs

    def restore_heads(self, trace: Trace, chunk: Chunk, state: AttentionState) -> None:
        """Call this for every chunk before the first backward call."""
        projections = self._operations.unpack_trace(trace.projections)
        self._store_heads(projections, chunk, state, is_shared=projections is trace.projections)

    def backward(
        self, trace: Trace, chunk: Chunk, state: AttentionState, gradient: Array, gradients: WeightGradients
    ) -> Array:
        """Return the input gradient. The later chunks must have been differentiated. Overwrites trace."""
        unpack = self._operations.unpack_trace

        def differentiate_branch(norm: Norm, linear: Linear, inputs: Array, branch_gradient: Array) -> Array:
            gradients.record(linear, chunk, branch_gradient, norm.forward(inputs))
            input_gradient = linear.compute_input_gradient(branch_gradient)
            norm.backward(inputs, input_gradient, chunk, gradients)
            self._operations.add_array(input_gradient, gradient)
            return input_gradient

        hidden, gate_gradient = self._operations.differentiate_gate(
            unpack(trace.gate_projections), self._down.compute_input_gradient(gradient)
        )
        gradients.record(self._down, chunk, gradient, hidden)
        del hidden
        gradient = differentiate_branch(self._feed_forward_norm, self._gate_up, unpack(trace.residual), gate_gradient)
        del gate_gradient
        gradients.record(self._output, chunk, gradient, unpack(trace.attention_outputs))
        head_gradient = self._differentiate_attention(chunk, state, self._output.compute_input_gradient(gradient))
        if self._head_norms:
            heads = unpack(trace.projections)
            for norm, columns in self._head_norms:
                norm.backward(heads[:, columns], head_gradient[:, columns], chunk, gradients)
            del heads
        return differentiate_branch(self._attention_norm, self._query_key_value, unpack(trace.inputs), head_gradient)

    def _store_heads(self, projections: Array, chunk: Chunk, state: AttentionState, *, is_shared: bool) -> None:
        """Set the chunk's rows of state.heads. Overwrites projections, unless is_shared."""
        operations = self._operations
        heads = operations.copy_array(projections) if is_shared else projections
        for norm, columns in self._head_norms:
            norm.forward(heads[:, columns], heads[:, columns])
        operations.rotate_heads(heads[:, self._rotated_columns], self._rotary[chunk.start : chunk.stop], 1)
        if state.heads is None:
            state.heads = operations.create_heads(chunk.sequence_count * chunk.token_count, heads.shape[1])
        if chunk.is_whole:
            operations.assign_array(state.heads, heads)
        else:
            sequences = heads.reshape(chunk.sequence_count, -1, heads.shape[1])
            for target, rows in zip(_view_chunk(state.heads, chunk), sequences, strict=True):
                operations.assign_array(target, rows)

    def _differentiate_attention(self, chunk: Chunk, state: AttentionState, gradient: Array) -> Array:
        """Return the gradient of the chunk's heads before the rotary embedding."""
        operations, heads = self._operations, state.heads
        assert heads is not None
        if state.head_gradient is None:
            state.head_gradient = operations.create_zeros(*heads.shape)
        operations.differentiate_attention(heads, chunk, self._config.head_width, gradient, state.head_gradient)
        rows = _view_chunk(state.head_gradient, chunk).reshape(-1, heads.shape[1])
        operations.rotate_heads(rows[:, self._rotated_columns], self._rotary[chunk.start : chunk.stop], -1)
        if chunk.start == 0:
            state.heads = state.head_gradient = None
        return rows


def _view_chunk(rows: Array, chunk: Chunk) -> Array:
    return rows.reshape(chunk.sequence_count, chunk.token_count, -1)[:, chunk.start : chunk.stop]
