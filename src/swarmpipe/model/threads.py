"""The threads that share the kernels of one pass. Kernels release the GIL, and no result depends on the split."""

import contextlib
import functools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

MIN_TASK_WORK = 2**24  # multiply-adds, about 0.1 ms; a smaller task does not repay waking a thread
TASKS_PER_THREAD = 4  # lets the other threads make up for one that is interrupted or on a slower core


@functools.cache
def _get_pool(thread_count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count - 1, "kernel")


def run_ranges(
    function: Callable[[int, int], None], size: int, work: int, thread_count: int, alignment: int = 1
) -> None:
    """Call function(start, stop) for ranges that partition range(size), each starting at a multiple of alignment.

    work estimates the multiply-adds of the whole range. The calling thread takes part.
    """
    unit_count = -(-size // alignment)
    task_count = min(unit_count, TASKS_PER_THREAD * thread_count, work // MIN_TASK_WORK)
    if thread_count == 1 or task_count <= 1:
        function(0, size)
        return
    if task_count > thread_count:
        task_count -= task_count % thread_count
    bounds = [min(size, unit_count * index // task_count * alignment) for index in range(task_count + 1)]
    pending = [(bounds[index - 1], bounds[index]) for index in range(task_count, 0, -1)]

    def run_pending() -> None:
        while True:
            task = None
            with contextlib.suppress(IndexError):
                task = pending.pop()
            if task is None:
                return
            function(*task)

    futures = [_get_pool(thread_count).submit(run_pending) for _ in range(min(thread_count, task_count) - 1)]
    run_pending()
    for future in futures:
        if not future.cancel():
            future.result()
