"""Reads the held-out tokens of further datasets, so that a read that hangs delays only its own dataset."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Generic, TypeVar

from swarmpipe.runtime.errors import UnavailableError

READ_TIMEOUT_S = 20.0

T = TypeVar("T")


class HeldoutReader(Generic[T]):
    def __init__(self, get_location_key: Callable[[int], object] = lambda dataset_index: None) -> None:
        self.overdue_s = 0.0  # the total wait for reads that timed out
        self._get_location_key = get_location_key
        self._location_keys: dict[int, object] = {}
        self._executors: dict[int, ThreadPoolExecutor] = {}
        self._overdue_reads: dict[int, asyncio.Future[T]] = {}  # by dataset index

    async def read_tokens(self, dataset_index: int, read: Callable[[], T]) -> T:
        """Raises UnavailableError after READ_TIMEOUT_S, and then at once until a read in the background succeeds."""
        location_key = self._get_location_key(dataset_index)
        if dataset_index not in self._executors or self._location_keys[dataset_index] != location_key:
            # A read at the former location may never return.
            self._location_keys[dataset_index], self._executors[dataset_index] = location_key, ThreadPoolExecutor(1)
            self._overdue_reads.pop(dataset_index, None)
        overdue = self._overdue_reads.get(dataset_index)
        if overdue is None or (overdue.done() and not overdue.exception()):
            self._overdue_reads.pop(dataset_index, None)
            future = self._start_read(dataset_index, read)
            if (await asyncio.wait([future], timeout=READ_TIMEOUT_S))[0]:
                return future.result()
            self._overdue_reads[dataset_index] = future
            self.overdue_s += READ_TIMEOUT_S
        elif overdue.done():
            self._overdue_reads[dataset_index] = self._start_read(dataset_index, read)
        raise UnavailableError(f"a read of the dataset with {dataset_index=} took over {READ_TIMEOUT_S:g} s")

    def _start_read(self, dataset_index: int, read: Callable[[], T]) -> asyncio.Future[T]:
        future = asyncio.get_running_loop().run_in_executor(self._executors[dataset_index], read)
        future.add_done_callback(lambda done: done.cancelled() or done.exception())  # It may have no waiter.
        return future
