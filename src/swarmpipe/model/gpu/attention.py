"""The launches of native/gpu/attention.h."""

from collections.abc import Iterator

import numpy as np

from swarmpipe.model.gpu.arrays import DeviceArray, allocate_array, divide_up, run_kernel
from swarmpipe.model.gpu.driver import Device, Grid
from swarmpipe.model.gpu.integer_operands import TILE_SIZE
from swarmpipe.model.operations import Chunk

QUERY_BLOCK = 32  # as in native/formulas.h
MAX_SCORE_COUNT = 24 << 20  # at one time: half of the heads of a chunk of 20b, so that 8 GB still hold three traces


class HeadGroups:
    """The attention of some key heads, with their query heads, in one chunk of one sequence."""

    def __init__(
        self,
        device: Device,
        heads: DeviceArray,
        chunk: Chunk,
        sequence_index: int,
        width: int,
        head_width: int,
        key_columns: slice,
    ) -> None:
        self._device, self._chunk, self._sequence_index = device, chunk, sequence_index
        self._width, self._key_width, self._head_width = width, (heads.shape[1] - width) // 2, head_width
        self._group_size = width // self._key_width
        self._key_columns = key_columns
        self._query_columns = slice(key_columns.start * self._group_size, key_columns.stop * self._group_size)
        self._queries, self._keys, self._values = self._split_heads(heads)

    def attend(self, outputs: DeviceArray) -> None:
        scores = self._compute_scores(self._keys, self._queries)
        self._apply_softmax(scores, weights := self._allocate_scores(self._keys.dtype))
        self._multiply_weights("combine_rows", weights, self._values, self._select_queries(outputs))

    def differentiate(self, gradient: DeviceArray, head_gradient: DeviceArray) -> None:
        """gradient has the dtype of the heads."""
        rows, (query_sums, key_sums, value_sums) = self._select_queries(gradient), self._split_heads(head_gradient)
        weights, gradient_weights = (self._allocate_scores(self._keys.dtype) for _ in range(2))
        scores, score_gradient = (
            self._compute_scores(self._keys, self._queries),
            self._compute_scores(self._values, rows),
        )
        self._apply_softmax(scores, weights, score_gradient, gradient_weights)
        self._multiply_weights("distribute_rows", weights, rows, value_sums)
        self._multiply_weights("distribute_rows", gradient_weights, self._queries, key_sums)
        self._multiply_weights("combine_rows", gradient_weights, self._keys, query_sums)

    def _split_heads(self, heads: DeviceArray) -> tuple[DeviceArray, DeviceArray, DeviceArray]:
        """Return the chunk's queries, and the keys and the values up to its end."""
        chunk, columns = self._chunk, self._key_columns
        rows = heads[self._sequence_index * chunk.token_count :][: chunk.stop]
        keys, values = rows[:, self._width :], rows[:, self._width + self._key_width :]
        return rows[chunk.start :, self._query_columns], keys[:, columns], values[:, columns]

    def _select_queries(self, rows: DeviceArray) -> DeviceArray:
        count = len(self._queries)
        return rows[self._sequence_index * count : (self._sequence_index + 1) * count, self._query_columns]

    def _count_heads(self, rows: DeviceArray) -> int:
        return rows.shape[1] // self._head_width

    def _allocate_scores(self, dtype: np.dtype[np.generic]) -> DeviceArray:
        return allocate_array(
            self._device, (self._count_heads(self._queries) * len(self._keys), len(self._queries)), dtype
        )

    def _compute_scores(self, keys: DeviceArray, queries: DeviceArray) -> DeviceArray:
        scores = self._allocate_scores(np.dtype(np.float32))
        grid = divide_up(len(keys), TILE_SIZE), divide_up(len(queries), TILE_SIZE), self._count_heads(queries)
        self._run_kernel(f"compute_scores_{8 * keys.dtype.itemsize}", grid, scores, keys, queries)
        return scores

    def _apply_softmax(self, *arrays: DeviceArray) -> None:
        grid = divide_up(len(self._queries), QUERY_BLOCK), self._count_heads(self._queries), 1
        self._run_kernel("apply_softmax", grid, *arrays)

    def _multiply_weights(self, name: str, weights: DeviceArray, rows: DeviceArray, target: DeviceArray) -> None:
        grid = divide_up(len(target), TILE_SIZE), divide_up(self._head_width, TILE_SIZE), self._count_heads(target)
        self._run_kernel(f"{name}_{8 * rows.dtype.itemsize}", grid, weights, rows, target)

    def _run_kernel(self, name: str, grid: Grid, *arrays: DeviceArray) -> None:
        numbers = self._chunk.start, self._chunk.stop, self._head_width, self._group_size
        run_kernel(self._device, name, grid, arrays, numbers, float(1 / np.sqrt(np.float32(self._head_width))))


def split_head_groups(
    device: Device, heads: DeviceArray, chunk: Chunk, width: int, head_width: int
) -> Iterator[HeadGroups]:
    key_width = (heads.shape[1] - width) // 2
    group_score_count = width // key_width * chunk.stop * (chunk.stop - chunk.start)
    step = max(1, MAX_SCORE_COUNT // group_score_count) * head_width
    for index in range(chunk.sequence_count):
        for start in range(0, key_width, step):
            yield HeadGroups(device, heads, chunk, index, width, head_width, slice(start, min(start + step, key_width)))
