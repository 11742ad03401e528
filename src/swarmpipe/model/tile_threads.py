"""Spreads the tiles of a local update or a load of weights over this process's threads.

No pass runs meanwhile, so work that can run beside the passes must not occupy these threads.
"""

import collections
import functools
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

from swarmpipe.model.layout import Tile
from swarmpipe.native.kernels import SETTINGS

T = TypeVar("T")

MIN_SHARED_TILE_SIZE = 1 << 18  # mean parameters; with fewer, the threads mostly wait for the interpreter lock
TILES_PER_TASK = 8
PENDING_TASKS_PER_THREAD = 4


@functools.cache
def _get_pool(thread_count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count, "tile")


def map_tiles(function: Callable[[Tile], T], tiles: Sequence[Tile]) -> Iterator[T]:
    """Yield function(tile) in order, holding few results at a time. No call outlasts the iteration."""
    thread_count = SETTINGS.thread_count
    if thread_count == 1 or sum(tile.size for tile in tiles) < MIN_SHARED_TILE_SIZE * len(tiles):
        yield from map(function, tiles)
        return
    pending: collections.deque[Future[list[T]]] = collections.deque()
    try:
        for start in range(0, len(tiles), TILES_PER_TASK):
            pending.append(_get_pool(thread_count).submit(list, map(function, tiles[start : start + TILES_PER_TASK])))
            if len(pending) > PENDING_TASKS_PER_THREAD * thread_count:
                yield from pending.popleft().result()
        while pending:
            yield from pending.popleft().result()
    finally:
        for future in [future for future in pending if not future.cancel()]:
            future.exception()


def visit_tiles(function: Callable[[Tile], None], tiles: Sequence[Tile]) -> None:
    for _ in map_tiles(function, tiles):
        pass
