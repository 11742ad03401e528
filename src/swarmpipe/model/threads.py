"""The threads that share the kernels of one pass. Kernels release the GIL, and no result depends on the split."""

import collections
import contextlib
import functools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

MIN_TASK_WORK = 2**24  # multiply-adds, about 0.1 ms; a smaller task does not repay waking a thread
TASKS_PER_THREAD = 2  # lets the other threads make up for one that is interrupted or on a slower core


@functools.cache
def _get_pool(thread_count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count - 1, "kernel")


def run_ranges(
    function: Callable[[int, int], None], size: int, work: int, thread_count: int, alignment: int = 1
) -> None:
    """Call function(start, stop) for ranges that partition range(size), each starting at a multiple of alignment.

    work estimates the multiply-adds of the whole range. The calling thread takes part.
    """
    min_size = -(-size * MIN_TASK_WORK // (max(work, 1) * alignment)) * alignment
    if thread_count == 1 or 2 * min_size > size:
        function(0, size)
        return
    pending: collections.deque[tuple[int, int]] = collections.deque()
    stop = 0
    while stop < size:  # Ranges shrink towards the end, so that the threads finish together.
        start, share = stop, (size - stop) // (TASKS_PER_THREAD * thread_count * alignment) * alignment
        pending.append((start, stop := min(size, start + max(share, min_size))))
    helper_count = min(thread_count, len(pending)) - 1

    def run_pending() -> None:
        while True:
            task = None
            with contextlib.suppress(IndexError):
                task = pending.popleft()
            if task is None:
                return
            function(*task)

    futures = [_get_pool(thread_count).submit(run_pending) for _ in range(helper_count)]
    run_pending()
    for future in futures:
        if not future.cancel():
            future.result()
