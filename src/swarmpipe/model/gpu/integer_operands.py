"""The operands and products of native/gpu/integer_products.h."""

from collections.abc import Sequence

import numpy as np

from swarmpipe.model.gpu.arrays import DeviceArray, allocate_array, divide_up, open_sums, run_kernel, upload_array
from swarmpipe.model.gpu.driver import Device
from swarmpipe.model.integer_operands import BLOCK_DEPTH
from swarmpipe.model.operations import Role
from swarmpipe.runtime.arrays import Sums

TILE_SIZE = 128  # the rows and the columns of a product that one block of threads computes
GROUP_DEPTH, STAGE_DEPTH = 32, 64
SHARED_BYTES = 5 * 2 * TILE_SIZE * STAGE_DEPTH
BAND_TILE_COUNT = 4  # row tiles that run together, and so read the right operand from memory once
QUANTIZED_INDEX_COUNT = 16  # of one block of threads


def count_blocks(depth: int) -> int:
    padded_depth = GROUP_DEPTH * divide_up(depth, GROUP_DEPTH)
    return padded_depth // BLOCK_DEPTH + (padded_depth % BLOCK_DEPTH).bit_count()


class DeviceOperand:
    """Implements Operand."""

    def __init__(self, device: Device, index_count: int, depth: int, role: Role) -> None:
        self.index_count = index_count
        self.depth = depth
        self._device = device
        self._role: Role = role
        self._levels = allocate_array(device, (index_count, STAGE_DEPTH * divide_up(depth, STAGE_DEPTH)), np.int8)
        self._steps = allocate_array(device, (count_blocks(depth), index_count))

    def swap_axes(self) -> "DeviceOperand":
        del self._levels, self._steps
        return DeviceOperand(self._device, self.depth, self.index_count, self._role)

    def store_values(self, values: DeviceArray, first_index: int = 0, first_depth: int = 0) -> None:
        if first_index + len(values) > self.index_count or first_depth + values.shape[1] > self.depth:
            raise ValueError(f"shape={values.shape} at {first_index=} and {first_depth=} exceeds the operand")
        grid = divide_up(len(values), QUANTIZED_INDEX_COUNT), count_blocks(values.shape[1]), 1
        indices = slice(first_index, first_index + len(values))
        levels = self._levels[indices, first_depth:][:, : STAGE_DEPTH * divide_up(values.shape[1], STAGE_DEPTH)]
        steps = self._steps[first_depth // BLOCK_DEPTH :][: grid[1], indices]
        run_kernel(self._device, "quantize_operand", grid, [values, levels, steps], [self._role != "left"])

    def multiply_into(
        self, target: DeviceArray | Sums, right: "DeviceOperand", first_row: int = 0, *, accumulate: bool
    ) -> None:
        if first_row + len(target) > self.index_count or (target.shape[1], self.depth) != (
            right.index_count,
            right.depth,
        ):
            raise ValueError(f"a product of depth={self.depth} and {right.depth} does not have shape={target.shape}")
        row_tile_count, column_tile_count = (divide_up(size, TILE_SIZE) for size in target.shape)
        grid = min(row_tile_count, BAND_TILE_COUNT), column_tile_count, divide_up(row_tile_count, BAND_TILE_COUNT)
        with open_sums(self._device, target) as sums:
            arrays = [self._levels[first_row:], self._steps[:, first_row:], right._levels, right._steps, sums]
            run_kernel(self._device, "multiply_integers", grid, arrays, [self.depth, accumulate], 0.0, SHARED_BYTES)

    def multiply_groups(self, groups: Sequence[tuple[slice, "DeviceOperand"]]) -> DeviceArray:
        """Return the products of ranges that partition the rows, each with its own right operand of one shape."""
        first = groups[0][1]
        tiles = [
            (row, span.stop, right._levels.address, right._steps.address)
            for span, right in groups
            for row in range(span.start, span.stop, TILE_SIZE)
        ]
        products = allocate_array(self._device, (self.index_count, first.index_count))
        table = upload_array(self._device, np.array(tiles, np.uint64), np.uint64)
        arrays = [self._levels, self._steps, first._levels, first._steps, products, table]
        grid = divide_up(first.index_count, TILE_SIZE), len(tiles), 1
        run_kernel(self._device, "multiply_groups", grid, arrays, [self.depth, False], 0.0, SHARED_BYTES)
        return products
