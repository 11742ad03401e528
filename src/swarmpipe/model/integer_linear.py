"""A linear layer whose three products are in int8."""

import functools
import threading
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Literal

from swarmpipe.model.integer_operands import BLOCK_DEPTH
from swarmpipe.model.layers import FloatLinear, list_row_ranges
from swarmpipe.model.layout import Matrix
from swarmpipe.model.operations import Array, Chunk, Operand, Operations
from swarmpipe.model.weight_gradients import GradientSlice, GradientTerms, split_rows
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.buffer_pool import POOL

Direction = Literal["forward", "backward"]
DIRECTIONS: tuple[Direction, ...] = ("forward", "backward")


class _RowBlocks:
    """Collects row_count rows in any order, and calls store(first_row, rows) for each complete BLOCK_DEPTH of them."""

    def __init__(self, operations: Operations, row_count: int, store: Callable[[int, Array], None]) -> None:
        self._operations = operations
        self._row_count = row_count
        self._store = store
        self._parts: dict[int, dict[int, Array]] = {}  # by the first row of the block, then of the part

    def add_rows(self, first_row: int, rows: Array) -> None:
        """Keeps a view of the rows of incomplete blocks."""
        end_row = first_row + len(rows)
        if first_row % BLOCK_DEPTH == 0 and (end_row % BLOCK_DEPTH == 0 or end_row == self._row_count):
            self._store(first_row, rows)
            return
        for block_start in range(first_row - first_row % BLOCK_DEPTH, end_row, BLOCK_DEPTH):
            start, block_stop = max(block_start, first_row), min(block_start + BLOCK_DEPTH, self._row_count)
            parts = self._parts.setdefault(block_start, {})
            parts[start] = rows[start - first_row : block_stop - first_row]
            if sum(map(len, parts.values())) == block_stop - block_start:
                del self._parts[block_start]
                self._store(block_start, self._operations.join_chunks([parts[row] for row in sorted(parts)], 1))


class _IntegerTerms:
    """Quantizes the operands as their rows arrive, so a deferred gradient holds one byte a value."""

    def __init__(self, operations: Operations, row_ranges: dict[Matrix, slice], row_count: int) -> None:
        inputs = operations.create_operand(next(iter(row_ranges)).column_count, row_count, "right")
        gradients = {matrix: operations.create_operand(matrix.row_count, row_count) for matrix in row_ranges}

        def store_gradients(first_row: int, rows: Array) -> None:
            for matrix, columns in row_ranges.items():
                gradients[matrix].store_values(rows[:, columns].T, first_depth=first_row)

        self._inputs, self._gradients = inputs, gradients
        self._blocks = (
            _RowBlocks(operations, row_count, store_gradients),
            _RowBlocks(
                operations, row_count, lambda first_row, rows: inputs.store_values(rows.T, first_depth=first_row)
            ),
        )

    def add_chunk(self, chunk: Chunk, *operands: Array) -> None:
        """The operands are the gradient of the outputs, and the inputs."""
        for blocks, rows in zip(self._blocks, operands, strict=True):
            for index, part in enumerate(
                [rows] if chunk.is_whole else rows.reshape(chunk.sequence_count, -1, rows.shape[1])
            ):
                blocks.add_rows(index * chunk.token_count + chunk.start, part)

    def create_slices(self, matrix: Matrix, target: Array) -> Iterator[GradientSlice]:
        for row, rows in split_rows(target):
            yield functools.partial(self._gradients[matrix].multiply_into, rows, self._inputs, row, accumulate=True)


class IntegerLinear:
    """Has the methods of FloatLinear. Each direction has its own copy of the weights, quantized along its sums.

    Quantization couples BLOCK_DEPTH rows, so every load must replace all of its matrices.
    """

    def __init__(self, operations: Operations, matrices: Sequence[Matrix]) -> None:
        self.matrices = matrices
        self._operations = operations
        self._row_ranges = list_row_ranges(matrices)
        self._row_count = self._row_ranges[matrices[-1]].stop
        self._weights: dict[Direction, Operand] = {}
        self._lock = threading.Lock()
        self._unloaded_starts = set(range(0, self._row_count, BLOCK_DEPTH))  # the first rows of blocks
        self._open_blocks: dict[int, tuple[Floats, dict[int, int]]] = {}  # values, and row counts by first row
        self.start_load(DIRECTIONS)

    def start_load(self, directions: Collection[Direction]) -> None:
        """Keep a copy only for directions, and forget the rows of an interrupted load."""
        self._open_blocks.clear()
        unused = [self._weights.pop(direction) for direction in self._weights.keys() - set(directions)]
        for direction in set(directions) - self._weights.keys():
            shape = self._row_count, self.matrices[0].column_count
            index_count, depth = shape if direction == "forward" else shape[::-1]
            self._weights[direction] = (
                unused.pop().swap_axes() if unused else self._operations.create_operand(index_count, depth, "weights")
            )
            self._unloaded_starts.update(range(0, self._row_count, BLOCK_DEPTH))

    def load_rows(self, matrix: Matrix, first_row: int, values: Floats) -> None:
        """Thread-safe. The caller that completes a block of BLOCK_DEPTH rows quantizes it."""
        first_row += self._row_ranges[matrix].start
        for block_start in range(first_row - first_row % BLOCK_DEPTH, first_row + len(values), BLOCK_DEPTH):
            start = max(block_start, first_row)
            part = values[start - first_row : block_start + BLOCK_DEPTH - first_row]
            if (block := self._collect_block(block_start, start - block_start, part)) is not None:
                block = self._operations.import_array(block)
                if rows := self._weights.get("forward"):
                    rows.store_values(block, first_index=block_start)
                if columns := self._weights.get("backward"):
                    columns.store_values(block.T, first_depth=block_start)
                self._unloaded_starts.discard(block_start)

    def _collect_block(self, block_start: int, offset: int, part: Floats) -> Floats | None:
        """Return the block once it has all its rows."""
        row_count = min(BLOCK_DEPTH, self._row_count - block_start)
        if len(part) == row_count:
            return part
        with self._lock:
            if block_start not in self._open_blocks:
                self._open_blocks[block_start] = POOL.allocate_floats(row_count, part.shape[1]), {}
                self._unloaded_starts.add(block_start)
            block, row_counts = self._open_blocks[block_start]
        block[offset : offset + len(part)] = part
        with self._lock:
            row_counts[offset] = len(part)
            return self._open_blocks.pop(block_start)[0] if sum(row_counts.values()) == row_count else None

    def forward(self, inputs: Array) -> Array:
        return self._multiply(inputs, "forward")

    def compute_input_gradient(self, gradient: Array) -> Array:
        return self._multiply(gradient, "backward")

    def create_terms(self, matrices: Sequence[Matrix], row_count: int) -> GradientTerms:
        return _IntegerTerms(self._operations, {matrix: self._row_ranges[matrix] for matrix in matrices}, row_count)

    def get_weights(self, direction: Direction) -> Operand:
        if self._unloaded_starts:
            raise ValueError(f"first_row={min(self._unloaded_starts)} from {self.matrices[0].name} on is not loaded")
        return self._weights[direction]

    def _multiply(self, values: Array, direction: Direction) -> Array:
        left, weights = self._operations.create_operand(*values.shape), self.get_weights(direction)
        left.store_values(values)
        product = self._operations.allocate_floats(len(values), weights.index_count)
        left.multiply_into(product, weights, accumulate=False)
        return product


Linear = FloatLinear | IntegerLinear


def create_linear(operations: Operations, matrices: Sequence[Matrix]) -> Linear:
    if operations.arithmetic == "int8":
        return IntegerLinear(operations, matrices)
    return FloatLinear(operations, matrices)
