"""Reuses the memory of large temporary arrays. Fresh pages took a sixth of a 20b hop; journal/integer-products.md."""

import collections
import math
import threading
import weakref
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from swarmpipe.runtime.arrays import Floats

ALIGNMENT_BYTES = 64
MIN_POOLED_BYTES = 1 << 20  # malloc reuses smaller blocks, on Windows too
MAX_OVERSIZE = 1.2  # of a reused buffer, relative to the request
MAX_FOOTPRINT = 1.1  # of all buffers, relative to the most bytes that were in use at one time


class BufferPool:
    """Thread-safe. A buffer returns to the pool when the last view of its array is freed."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._released: collections.deque[memoryview] = collections.deque()  # finalizers must not take the lock
        self._free: list[memoryview] = []  # oldest first
        self._used_bytes = self._peak_bytes = 0

    def allocate_bytes(self, size: int) -> NDArray[np.uint8]:
        """Return an aligned array with undefined content."""
        if size < MIN_POOLED_BYTES:
            return allocate_aligned(size)
        with self._lock:
            buffer = self._take_buffer(size)
        array = np.frombuffer(buffer, np.uint8, size)
        weakref.finalize(array, self._released.append, buffer)
        return array

    def allocate_array(self, shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
        if (size := np.dtype(dtype).itemsize * math.prod(shape)) < MIN_POOLED_BYTES:
            return np.empty(shape, dtype)
        return self.allocate_bytes(size).view(dtype).reshape(shape)

    def allocate_floats(self, *shape: int) -> Floats:
        is_small = 4 * math.prod(shape) < MIN_POOLED_BYTES
        return np.empty(shape, np.float32) if is_small else self.allocate_array(shape, np.float32)

    def release_free_buffers(self) -> None:
        with self._lock:
            self._collect_released()
            self._free.clear()

    def _collect_released(self) -> None:
        while self._released:
            self._free.append(self._released.popleft())
            self._used_bytes -= len(self._free[-1])

    def _take_buffer(self, size: int) -> memoryview:
        self._collect_released()
        fits = [
            (len(item), -index) for index, item in enumerate(self._free) if size <= len(item) <= MAX_OVERSIZE * size
        ]
        buffer = self._free.pop(-min(fits)[1]) if fits else allocate_aligned(size).data
        self._used_bytes += len(buffer)
        self._peak_bytes = max(self._peak_bytes, self._used_bytes)
        while self._used_bytes + sum(map(len, self._free)) > MAX_FOOTPRINT * self._peak_bytes:
            del self._free[0]
        return buffer


def allocate_aligned(size: int) -> NDArray[np.uint8]:
    allocation = np.empty(size + ALIGNMENT_BYTES, np.uint8)
    return allocation[-allocation.ctypes.data % ALIGNMENT_BYTES :][:size]


POOL = BufferPool()  # one for the process, so that audits and training share its bound
