"""The forward and backward pass of one Llama block, without autograd."""

from collections.abc import Sequence
from typing import NamedTuple

from swarmpipe.model.accumulator import Accumulator, PartialAccumulator
from swarmpipe.model.layout import Matrix
from swarmpipe.model.operations import Array, Operations
from swarmpipe.runtime.arrays import Floats

MATRICES_PER_BLOCK = 7


class Linear:
    """One or more adjacent matrices with the same input, applied as a single matrix."""

    def __init__(self, operations: Operations, parameters: Array, matrices: Sequence[Matrix]) -> None:
        self._operations = operations
        self._span = slice(matrices[0].start, matrices[-1].stop)
        self.weights = parameters[self._span].reshape(-1, matrices[0].column_count)
        first_rows = {matrix: (matrix.start - self._span.start) // matrix.column_count for matrix in matrices}
        self._row_ranges = {matrix: slice(row, row + matrix.row_count) for matrix, row in first_rows.items()}

    def list_gradients(self, accumulator: Accumulator) -> list[tuple[slice, Floats]]:
        """Return the ranges of output rows that accumulator covers, each with its gradient."""
        if isinstance(accumulator, PartialAccumulator):
            gradients = accumulator.gradients
            return [(rows, gradients[matrix]) for matrix, rows in self._row_ranges.items() if matrix in gradients]
        return [(slice(None), accumulator[self._span].reshape(self.weights.shape))]

    def forward(self, inputs: Array) -> Array:
        return self._operations.multiply(inputs, self.weights.T)

    def compute_input_gradient(self, gradient: Array) -> Array:
        return self._operations.multiply(gradient, self.weights)

    def accumulate_gradient(self, inputs: Array, gradient: Array, accumulator: Accumulator) -> None:
        for rows, target in self.list_gradients(accumulator):
            self._operations.accumulate_product(target, gradient.T[rows], inputs)

    def backward_normalized(self, inputs: Array, gradient: Array, accumulator: Accumulator) -> Array:
        """Backpropagate through forward(normalize(inputs))."""
        self.accumulate_gradient(self._operations.normalize(inputs), gradient, accumulator)
        return self._operations.differentiate_norm(inputs, self.compute_input_gradient(gradient))


class Trace(NamedTuple):
    """The intermediate values that a block's backward pass consumes."""

    inputs: Array
    attention_projections: Array
    attention_outputs: Array
    residual: Array
    gate_projections: Array


class Block:
    def __init__(self, operations: Operations, parameters: Array, matrices: Sequence[Matrix]) -> None:
        self._operations = operations
        self._query_key_value = Linear(operations, parameters, matrices[:3])
        self._output = Linear(operations, parameters, matrices[3:4])
        self._gate_up = Linear(operations, parameters, matrices[4:6])
        self._down = Linear(operations, parameters, matrices[6:])

    def compute_trace(self, inputs: Array, rotary: Array) -> Trace:
        """Run the forward pass up to the gate. The backward pass does not need the rest."""
        operations = self._operations
        projections = self._query_key_value.forward(operations.normalize(inputs))
        attention_outputs = operations.attend(projections, rotary)
        residual = self._output.forward(attention_outputs)
        residual += inputs
        gate_projections = self._gate_up.forward(operations.normalize(residual))
        return Trace(inputs, projections, attention_outputs, residual, gate_projections)

    def compute_outputs(self, trace: Trace) -> Array:
        outputs = self._down.forward(self._operations.apply_gate(trace.gate_projections))
        outputs += trace.residual
        return outputs

    def backward(self, trace: Trace, rotary: Array, gradient: Array, accumulator: Accumulator) -> None:
        """Add the weight gradient to accumulator, and replace gradient by the input gradient. Overwrites trace."""
        operations = self._operations
        hidden, gate_gradient = operations.differentiate_gate(
            trace.gate_projections, self._down.compute_input_gradient(gradient)
        )
        self._down.accumulate_gradient(hidden, gradient, accumulator)
        del hidden
        gradient += self._gate_up.backward_normalized(trace.residual, gate_gradient, accumulator)
        self._output.accumulate_gradient(trace.attention_outputs, gradient, accumulator)
        projection_gradient = operations.differentiate_attention(
            trace.attention_projections, rotary, self._output.compute_input_gradient(gradient)
        )
        gradient += self._query_key_value.backward_normalized(trace.inputs, projection_gradient, accumulator)
