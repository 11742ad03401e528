"""The experts' int8 products, with one kernel call for all experts; journal/expert-kernels.md."""

import functools
from collections.abc import Iterator
from typing import Any, cast

from swarmpipe.config.model import ModelConfig
from swarmpipe.model.expert_matrix import ExpertMatrix
from swarmpipe.model.integer_linear import Direction, IntegerLinear
from swarmpipe.model.integer_operands import COLUMN_ALIGNMENT, INDEX_ALIGNMENT, QUANTIZATION_WORK, IntegerOperand
from swarmpipe.model.layout import Matrix
from swarmpipe.model.native_operations import NativeOperations
from swarmpipe.model.operations import Array, Indices, Operations
from swarmpipe.model.routing import ExpertGroups
from swarmpipe.model.threads import run_ranges
from swarmpipe.model.weight_gradients import GradientSlice
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.buffer_pool import POOL
from swarmpipe.runtime.stopwatch import count_time


class GroupedMatrix(ExpertMatrix):
    _operations: NativeOperations

    def project(self, token_rows: Floats, groups: ExpertGroups) -> Floats:
        """Threads take whole experts."""
        left, weights = self._quantize_rows(token_rows, groups, groups.tokens), self._list_weights("forward")
        products, shape = (
            POOL.allocate_floats(len(groups.slots), self.column_count),
            (self.config.width, self.column_count),
        )

        def get_arguments(start: int, stop: int) -> tuple[Any, ...]:
            return left, groups.bounds, groups.slots, products, *shape, 0, start, False, *weights[start:stop]

        self._run_products(self._operations.kernels.multiply_groups, get_arguments, len(weights), groups)
        return products

    def combine(self, slot_rows: Floats, groups: ExpertGroups) -> Floats:
        """Threads take columns, so each token's sum keeps the order of its experts."""
        left, weights = self._quantize_rows(slot_rows, groups, groups.slots), self._list_weights("backward")
        sums, shape = (
            self._operations.create_zeros(groups.token_count, self.config.width),
            (self.column_count, self.config.width),
        )

        def get_arguments(start: int, stop: int) -> tuple[Any, ...]:
            return left, groups.bounds, groups.tokens, sums[:, start:stop], *shape, start, 0, True, *weights

        kernel = self._operations.kernels.multiply_groups
        self._run_products(kernel, get_arguments, self.config.width, groups, COLUMN_ALIGNMENT)
        return sums

    def create_gradient_slices(
        self, target: Floats, slot_rows: Floats, token_rows: Floats, groups: ExpertGroups
    ) -> Iterator[GradientSlice]:
        def get_arguments(start: int, stop: int) -> tuple[Any, ...]:
            return slot_rows, token_rows, groups.bounds, groups.slots, groups.tokens, target, start, stop

        kernel = self._operations.kernels.accumulate_groups
        yield functools.partial(self._run_products, kernel, get_arguments, self.config.expert_count, groups)

    def _list_weights(self, direction: Direction) -> list[Any]:
        return [cast(IntegerOperand, cast(IntegerLinear, item).get_weights(direction)).data for item in self._experts]

    def _quantize_rows(self, rows: Floats, groups: ExpertGroups, indices: Indices) -> Any:
        operations, expert_count = self._operations, self.config.expert_count
        operand = operations.create_operand(len(indices) + INDEX_ALIGNMENT * expert_count, rows.shape[1]).data

        def get_arguments(start: int, stop: int) -> tuple[Any, ...]:
            return rows, groups.bounds, indices, operand, start, stop

        work = QUANTIZATION_WORK * len(indices) * rows.shape[1]
        run_ranges(operations.kernels.quantize_groups, get_arguments, expert_count, work, operations.thread_count)
        return operand

    @count_time("products")
    def _run_products(
        self, kernel: Any, get_arguments: Any, size: int, groups: ExpertGroups, alignment: int = 1
    ) -> None:
        work = len(groups.slots) * self.column_count * self.config.width
        run_ranges(kernel, get_arguments, size, work, self._operations.thread_count, alignment)


class DeviceExpertMatrix(ExpertMatrix):
    """On a GPU. A row's quantization does not depend on the other rows, so all groups share one left operand."""

    def _multiply_groups(self, rows: Array, indices: Indices, groups: ExpertGroups, direction: Direction) -> Array:
        left: Any = self._operations.create_operand(len(indices), rows.shape[1])
        left.store_values(self._operations.gather_rows(rows, indices))
        weights = [cast(IntegerLinear, item).get_weights(direction) for item in self._experts]
        return left.multiply_groups([(span, weights[index]) for index, span in groups.list_ranges()])


def create_expert_matrix(
    operations: Operations, config: ModelConfig, matrix: Matrix, *, is_output: bool
) -> ExpertMatrix:
    integer_class = GroupedMatrix if isinstance(operations, NativeOperations) else DeviceExpertMatrix
    matrix_class = integer_class if operations.arithmetic == "int8" else ExpertMatrix
    return matrix_class(operations, config, matrix, is_output=is_output)
