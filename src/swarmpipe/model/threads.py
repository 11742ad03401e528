"""Splits a kernel call over the threads of native/thread_pool.h. No result depends on the split."""

from collections.abc import Callable, Iterator
from typing import Any

GetArguments = Callable[[int, int], tuple[Any, ...]]

MIN_TASK_WORK = 2**23  # multiply-adds, about 0.05 ms
MAX_TASKS_PER_THREAD = 32  # the inverse of the smallest task, for half of which the other threads idle at the end


def run_ranges(
    kernel: Callable[..., None],
    get_arguments: GetArguments,
    size: int,
    work: int,
    thread_count: int,
    alignment: int = 1,
) -> None:
    """Call kernel(*get_arguments(start, stop)) for ranges that partition range(size) at multiples of alignment.

    work estimates the multiply-adds of the whole range.
    """
    if thread_count == 1 or work < 2 * MIN_TASK_WORK:
        kernel(*get_arguments(0, size))
    else:
        kernel([get_arguments(*bounds) for bounds in split_range(size, work, thread_count, alignment)], thread_count)


def split_range(size: int, work: int, thread_count: int, alignment: int) -> Iterator[tuple[int, int]]:
    """Yield ranges that shrink towards the end, so that threads of unequal speed finish together."""
    min_size = max(1, size * MIN_TASK_WORK // work, size // (MAX_TASKS_PER_THREAD * thread_count))
    stop = 0
    while (start := stop) < size:
        unit_count = max(min_size, (size - start) // (2 * thread_count)) // alignment
        yield start, (stop := min(size, start + max(1, unit_count) * alignment))
