"""Reads the tokens of leased batches. Each dataset has its own thread, so one that hangs delays nothing else."""

import asyncio
import math
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from swarmpipe.runtime.errors import UserError

READ_TIMEOUT_S = 2.0  # with the wait for a lease, below the timeout of a worker's request
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.01, 5.0  # doubled for each consecutive read without a result
ERROR_RETENTION_S = 10.0
OVERDUE_ERROR = f"a read has taken over {READ_TIMEOUT_S:g} s"

T = TypeVar("T")


@dataclass
class _DatasetState:
    location_key: object
    executor: ThreadPoolExecutor = field(default_factory=lambda: ThreadPoolExecutor(1, "dataset"))
    is_blocked: bool = False  # while a read is overdue, and for retry_delay_s after one without a result
    retry_delay_s: float = MIN_RETRY_DELAY_S
    error: str = ""
    error_time: float = -math.inf


class BatchReader(Generic[T]):
    def __init__(
        self,
        emit: Callable[..., None],
        on_unblocked: Callable[[], None],
        get_location_key: Callable[[int], object] = lambda dataset_index: None,
    ) -> None:
        self._emit = emit
        self._on_unblocked = on_unblocked
        self._get_location_key = get_location_key
        self._datasets: dict[int, _DatasetState] = {}

    def is_blocked(self, dataset_index: int) -> bool:
        return self._get_dataset(dataset_index).is_blocked

    def get_errors(self) -> dict[int, str]:
        """Return the latest error of each dataset that is blocked or has failed recently."""
        min_time = time.monotonic() - ERROR_RETENTION_S
        datasets = {index: self._get_dataset(index) for index in list(self._datasets)}
        errors = {index: dataset.error for index, dataset in datasets.items() if dataset.error_time > min_time}
        return {index: OVERDUE_ERROR for index, dataset in datasets.items() if dataset.is_blocked} | errors

    async def read_batches(self, reads: Mapping[int, Sequence[Callable[[], T]]]) -> list[T]:
        """Call the functions of each dataset index, and omit the results of those that raise UserError or are late."""
        results = await asyncio.gather(*(self._read_dataset(index, functions) for index, functions in reads.items()))
        return [batch for batches in results for batch in batches]

    def _get_dataset(self, index: int) -> _DatasetState:
        """A dataset that has moved gets a new thread, since a read at its former location may never return."""
        dataset, location_key = self._datasets.get(index), self._get_location_key(index)
        if dataset is None or dataset.location_key != location_key:
            if dataset and dataset.is_blocked:
                asyncio.get_running_loop().call_soon(self._on_unblocked)  # The caller may be deferring batches.
            dataset = self._datasets[index] = _DatasetState(location_key)
        return dataset

    async def _read_dataset(self, index: int, functions: Sequence[Callable[[], T]]) -> list[T]:
        dataset, loop = self._get_dataset(index), asyncio.get_running_loop()
        if dataset.is_blocked:
            return []
        batches: list[T] = []
        errors: list[str] = []

        def call_functions() -> None:
            for function in functions:
                try:
                    if not dataset.is_blocked:
                        batches.append(function())
                except UserError as error:
                    errors.append(str(error))

        def record_error(_: object) -> None:
            if errors:
                dataset.error, dataset.error_time = errors[0], time.monotonic()
                self._emit("dataset_failed", dataset_index=index, reason=errors[0])

        future = loop.run_in_executor(dataset.executor, call_functions)
        future.add_done_callback(record_error)
        await asyncio.wait([future], timeout=READ_TIMEOUT_S)
        if future.done():
            future.result()
        if batches and future.done():
            dataset.retry_delay_s = MIN_RETRY_DELAY_S
        elif not dataset.is_blocked and (errors or not future.done()):
            dataset.is_blocked, delay_s = True, dataset.retry_delay_s
            dataset.retry_delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)
            future.add_done_callback(lambda _: loop.call_later(delay_s, self._unblock_dataset, dataset))
        return batches[:]

    def _unblock_dataset(self, dataset: _DatasetState) -> None:
        dataset.is_blocked = False
        self._on_unblocked()
