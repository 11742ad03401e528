"""Spreads the work on a stopped run's files over the cores of the CPU affinity."""

import contextlib
import gc
import multiprocessing
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import TypeVar

from swarmpipe.runtime.machine import count_usable_cpus

Task = TypeVar("Task")
Result = TypeVar("Result")


@contextlib.contextmanager
def map_in_parallel(
    function: Callable[[Task], Result], tasks: Sequence[Task], min_tasks_per_process: int
) -> Iterator[Iterator[Result]]:
    """Start the tasks and yield their results in order. With too few for two processes, iteration runs them here."""
    process_count = min(count_usable_cpus(), len(tasks) // min_tasks_per_process)
    if process_count <= 1 or multiprocessing.current_process().daemon:  # A search's process may have no children.
        yield map(function, tasks)
        return
    # The tasks build large indexes without cycles, which garbage collections would only rescan.
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"), gc.disable) as pool:
        try:
            yield pool.map(function, tasks)
        finally:
            pool.shutdown(cancel_futures=True)
