"""One matrix of all the experts of a block. Each expert is a Linear over a band of its rows, [expert columns, width].

These loops define the bits on every device. grouped_products.py computes the same bits faster in int8.
"""

import dataclasses
import functools
from collections.abc import Collection, Iterator, Sequence

import numpy as np

from swarmpipe.config.model import ModelConfig
from swarmpipe.model.integer_linear import Direction, IntegerLinear, create_linear
from swarmpipe.model.layers import assign_chunk, view_chunk
from swarmpipe.model.layout import Matrix
from swarmpipe.model.operations import Array, Chunk, Indices, Operations
from swarmpipe.model.routing import ExpertGroups, group_slots
from swarmpipe.model.weight_gradients import GradientSlice, GradientTerms
from swarmpipe.runtime.arrays import Floats

OPPOSITE_DIRECTIONS: dict[Direction, Direction] = {"forward": "backward", "backward": "forward"}


class ExpertMatrix:
    """Implements weight_gradients.Layer. Token rows are [tokens, width], and slot rows [slots, expert columns]."""

    def __init__(self, operations: Operations, config: ModelConfig, matrix: Matrix, *, is_output: bool) -> None:
        """A forward pass calls combine on the matrix that is_output, and project on the other."""
        self.matrices: Sequence[Matrix] = [matrix]
        self.config = config
        self.column_count = matrix.row_count // config.expert_count  # of slot rows
        self._operations = operations
        self._is_output = is_output
        size = self.column_count * matrix.column_count
        bands = [
            dataclasses.replace(matrix, start=start, stop=start + size, row_count=self.column_count)
            for start in range(matrix.start, matrix.stop, size)
        ]
        self._experts = [create_linear(operations, [band]) for band in bands]

    def start_load(self, directions: Collection[Direction]) -> None:
        for expert in self._experts:
            if isinstance(expert, IntegerLinear):
                expert.start_load([OPPOSITE_DIRECTIONS[item] for item in directions] if self._is_output else directions)

    def load_rows(self, matrix: Matrix, first_row: int, values: Floats) -> None:
        row_count = self.column_count
        for index in range(first_row // row_count, -(-(first_row + len(values)) // row_count)):
            expert, start = self._experts[index], max(first_row, index * row_count)
            rows = values[start - first_row : (index + 1) * row_count - first_row]
            expert.load_rows(expert.matrices[0], start - index * row_count, rows)

    def project(self, token_rows: Array, groups: ExpertGroups) -> Array:
        """Return slot rows: each is its token's row times the transpose of its expert's band."""
        products = self._multiply_groups(token_rows, groups.tokens, groups, "forward")
        return self._operations.gather_rows(products, np.argsort(groups.slots))

    def combine(self, slot_rows: Array, groups: ExpertGroups) -> Array:
        """Return token rows: the sum over each token's slots, in order, of the slot's row times its expert's band."""
        operations, products = self._operations, self._multiply_groups(slot_rows, groups.slots, groups, "backward")
        sums = operations.create_zeros(groups.token_count, self.config.width)
        for positions in np.argsort(groups.slots).reshape(groups.token_count, -1).T.copy():
            operations.add_array(sums, operations.gather_rows(products, positions))
        return sums

    def create_terms(self, matrices: Sequence[Matrix], row_count: int) -> GradientTerms:
        return _ExpertTerms(self._operations, self, row_count)

    def create_gradient_slices(
        self, target: Floats, slot_rows: Array, token_rows: Array, groups: ExpertGroups
    ) -> Iterator[GradientSlice]:
        """Yield functions that add slot_rows.T @ token_rows over each expert's slots to its band of target."""

        def add_gradient(index: int, span: slice) -> None:
            expert, row_count, gather_rows = self._experts[index], span.stop - span.start, self._operations.gather_rows
            terms = expert.create_terms(expert.matrices, row_count)
            operands = gather_rows(slot_rows, groups.slots[span]), gather_rows(token_rows, groups.tokens[span])
            terms.add_chunk(Chunk(1, row_count, 0, row_count), *operands)
            band = target[index * self.column_count : (index + 1) * self.column_count]
            for add_slice in terms.create_slices(expert.matrices[0], band):
                add_slice()

        for index, span in groups.list_ranges():
            yield functools.partial(add_gradient, index, span)

    def _multiply_groups(self, rows: Array, indices: Indices, groups: ExpertGroups, direction: Direction) -> Array:
        """Return the product of each of rows[indices], which are in the order of groups, with its expert's band."""
        operations, is_forward = self._operations, direction == "forward"
        products = operations.allocate_floats(len(indices), self.column_count if is_forward else self.config.width)
        for index, span in groups.list_ranges():
            multiply = self._experts[index].forward if is_forward else self._experts[index].compute_input_gradient
            operations.assign_array(products[span], multiply(operations.gather_rows(rows, indices[span])))
        return products


class _ExpertTerms:
    """An expert's rows are known only after the last chunk, so they wait in bfloat16, unless products are in fp32."""

    def __init__(self, operations: Operations, layer: ExpertMatrix, row_count: int) -> None:
        self._operations = operations
        self._layer = layer
        self._experts = np.empty((row_count, layer.config.active_expert_count), np.int64)
        self._slot_rows = operations.create_heads(self._experts.size, layer.column_count)
        self._token_rows = operations.create_heads(row_count, layer.config.width)

    def add_chunk(self, chunk: Chunk, *operands: Array) -> None:
        """The operands are slot rows, token rows and Routing.experts."""
        slot_rows, token_rows, experts = operands
        view_chunk(self._experts, chunk)[:] = experts.reshape(chunk.sequence_count, chunk.stop - chunk.start, -1)
        assign_chunk(self._operations, self._slot_rows, chunk, slot_rows)
        assign_chunk(self._operations, self._token_rows, chunk, token_rows)

    def create_slices(self, matrix: Matrix, target: Floats) -> Iterator[GradientSlice]:
        groups = group_slots(self._experts, self._layer.config.expert_count)
        return self._layer.create_gradient_slices(target, self._slot_rows, self._token_rows, groups)
