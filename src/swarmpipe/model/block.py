"""The forward and backward pass of one Llama block over one sequence chunk, without autograd."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from swarmpipe.config.model import ModelConfig
from swarmpipe.model.feed_forward import GateInputs, count_slots, create_feed_forward
from swarmpipe.model.integer_linear import Linear, create_linear
from swarmpipe.model.layers import Norm, assign_chunk, view_chunk
from swarmpipe.model.layout import Matrix
from swarmpipe.model.operations import Array, Chunk, Indices, Operations
from swarmpipe.model.routing import Routing
from swarmpipe.model.weight_gradients import Layer, WeightGradients


class Trace(NamedTuple):
    """The intermediate values of one chunk that its backward pass consumes, after Operations.pack_trace."""

    inputs: Array
    projections: Array  # [rows, q | k | v], before the norms and the rotary embedding
    attention_outputs: Array
    residual: Array
    gate_projections: Array
    routing: Routing | None


@dataclass(slots=True)
class BlockState:
    """What the chunks of one pass share. The heads and their gradient are [rows of whole sequences, q | k | v]."""

    heads: Array | None = None
    head_gradient: Array | None = None
    slot_counts: Indices | None = None  # by expert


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
        self._feed_forward = create_feed_forward(operations, config, matrices, f"model.layers.{index}.mlp")
        self._rotated_columns = slice(config.query_width + config.key_value_width)
        head_columns = {"q": slice(config.query_width), "k": slice(config.query_width, self._rotated_columns.stop)}
        self._head_norms = [
            (create_norm(f"self_attn.{name}_norm", config.head_width), columns)
            for name, columns in head_columns.items()
            if config.query_key_norm
        ]
        self.layers: list[Layer] = [self._query_key_value, self._output, *self._feed_forward.layers]
        self.layers += [self._attention_norm, self._feed_forward_norm, *(norm for norm, _ in self._head_norms)]

    def forward(
        self, inputs: Array, chunk: Chunk, state: BlockState, traces: list[Trace] | None, needs_outputs: bool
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
        gate_inputs = self._feed_forward.project_inputs(self._feed_forward_norm.forward(residual))
        if traces is not None:
            packed = [operations.pack_trace(item) for item in (inputs, attention_outputs, residual, gate_inputs[0])]
            traces.append(Trace(packed[0], packed_projections, packed[1], packed[2], packed[3], gate_inputs.routing))
        if not needs_outputs:
            return None
        outputs = self._feed_forward.compute_outputs(gate_inputs)
        operations.add_array(outputs, residual)
        return outputs

    def restore_state(self, trace: Trace, chunk: Chunk, state: BlockState) -> None:
        """Call this for every chunk before the first backward call."""
        projections = self._operations.unpack_trace(trace.projections)
        self._store_heads(projections, chunk, state, is_shared=projections is trace.projections)
        if trace.routing is not None:
            state.slot_counts = count_slots(trace.routing) + (0 if state.slot_counts is None else state.slot_counts)

    def backward(
        self, trace: Trace, chunk: Chunk, state: BlockState, gradient: Array, gradients: WeightGradients
    ) -> Array:
        """Return the input gradient. The later chunks must have been differentiated. Overwrites trace."""
        unpack = self._operations.unpack_trace

        def join_branch(norm: Norm, inputs: Array, branch_gradient: Array) -> Array:
            norm.backward(inputs, branch_gradient, chunk, gradients)
            self._operations.add_array(branch_gradient, gradient)
            return branch_gradient

        inputs, gate_inputs = unpack(trace.residual), GateInputs(unpack(trace.gate_projections), trace.routing)
        branch_gradient = self._feed_forward.backward(
            self._feed_forward_norm.forward(inputs), gate_inputs, gradient, chunk, gradients, state.slot_counts
        )
        del gate_inputs
        gradient = join_branch(self._feed_forward_norm, inputs, branch_gradient)
        gradients.record(self._output, chunk, gradient, unpack(trace.attention_outputs))
        head_gradient = self._differentiate_attention(chunk, state, self._output.compute_input_gradient(gradient))
        if self._head_norms:
            heads = unpack(trace.projections)
            for norm, columns in self._head_norms:
                norm.backward(heads[:, columns], head_gradient[:, columns], chunk, gradients)
            del heads
        inputs = unpack(trace.inputs)
        gradients.record(self._query_key_value, chunk, head_gradient, self._attention_norm.forward(inputs))
        return join_branch(self._attention_norm, inputs, self._query_key_value.compute_input_gradient(head_gradient))

    def _store_heads(self, projections: Array, chunk: Chunk, state: BlockState, *, is_shared: bool) -> None:
        """Set the chunk's rows of state.heads. Overwrites projections, unless is_shared."""
        operations = self._operations
        heads = operations.copy_array(projections) if is_shared else projections
        for norm, columns in self._head_norms:
            norm.forward(heads[:, columns], heads[:, columns])
        operations.rotate_heads(heads[:, self._rotated_columns], self._rotary[chunk.start : chunk.stop], 1)
        if state.heads is None:
            state.heads = operations.create_heads(chunk.sequence_count * chunk.token_count, heads.shape[1])
        assign_chunk(operations, state.heads, chunk, heads)

    def _differentiate_attention(self, chunk: Chunk, state: BlockState, gradient: Array) -> Array:
        """Return the gradient of the chunk's heads before the rotary embedding."""
        operations, heads = self._operations, state.heads
        assert heads is not None
        if state.head_gradient is None:
            state.head_gradient = operations.create_zeros(*heads.shape)
        operations.differentiate_attention(heads, chunk, self._config.head_width, gradient, state.head_gradient)
        rows = view_chunk(state.head_gradient, chunk).reshape(-1, heads.shape[1])
        operations.rotate_heads(rows[:, self._rotated_columns], self._rotary[chunk.start : chunk.stop], -1)
        if chunk.start == 0:
            state.heads = state.head_gradient = None
        return rows
