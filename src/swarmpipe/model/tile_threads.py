"""Spreads the work of a step or a local update over this process's threads, one tile at a time."""

import collections
import functools
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

from swarmpipe.model.layout import Tile
from swarmpipe.native.kernels import SETTINGS
from swarmpipe.runtime.stopwatch import STOPWATCH

T = TypeVar("T")

MIN_SHARED_TILE_SIZE = 1 << 18  # mean parameters; with fewer, the threads mostly wait for the interpreter lock
PENDING_TILES_PER_THREAD = 4


@functools.cache
def _get_pool(thread_count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count, "tile")


def map_tiles(function: Callable[[Tile], T], tiles: Sequence[Tile]) -> Iterator[T]:
    """Yield function(tile) in order, holding few results at a time. No call outlasts the iteration."""
    thread_count = SETTINGS.thread_count
    if thread_count == 1 or sum(tile.size for tile in tiles) < MIN_SHARED_TILE_SIZE * len(tiles):
        yield from map(function, tiles)
        return
    pending: collections.deque[Future[T]] = collections.deque()
    cpu_seconds: list[float] = []

    def call_function(tile: Tile) -> T:
        start_s, result = time.thread_time(), function(tile)
        cpu_seconds.append(time.thread_time() - start_s)
        return result

    try:
        for tile in tiles:
            pending.append(_get_pool(thread_count).submit(call_function, tile))
            if len(pending) > PENDING_TILES_PER_THREAD * thread_count:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        for future in [future for future in pending if not future.cancel()]:
            future.exception()
        STOPWATCH.delegated_cpu_s += sum(cpu_seconds)


def visit_tiles(function: Callable[[Tile], None], tiles: Sequence[Tile]) -> None:
    for _ in map_tiles(function, tiles):
        pass
