"""Keeps what a check of a published tile can ask for: the aggregator's inputs, and the updates that they sum."""

from collections import deque
from collections.abc import Collection
from dataclasses import dataclass

from swarmpipe.protocol.blobs import Blob
from swarmpipe.storage.mapped_chunks import MappedChunks
from swarmpipe.worker.work_items import LocalUpdate

RETAINED_STEPS = 5


@dataclass
class RetainedUpdate:
    step: int  # the saved step when it was closed
    sequence: int
    header_blob: Blob
    tiles: Blob  # once it is partial, the released tiles are empty chunks
    is_partial: bool = False


@dataclass
class RetainedAggregate:
    step: int
    round_step: int
    tile_index: int
    blobs: list[Blob]


class RoundEvidence:
    """Only get_partial_tiles is thread-safe."""

    def __init__(self, max_item_count: int) -> None:
        self._updates: deque[RetainedUpdate] = deque(maxlen=max_item_count)
        self._aggregates: deque[RetainedAggregate] = deque(maxlen=max_item_count)

    def add_update(self, step: int, update: LocalUpdate) -> None:
        self._updates.append(RetainedUpdate(step, update.header.sequence, update.header_blob, update.tiles))

    def add_aggregate(self, step: int, round_step: int, tile_index: int, blobs: list[Blob]) -> None:
        self._aggregates.append(RetainedAggregate(step, round_step, tile_index, blobs))

    def get_partial_tiles(self, root: bytes) -> Blob | None:
        return next((item.tiles for item in self._updates.copy() if item.is_partial and item.tiles.root == root), None)

    def list_blobs(self) -> set[Blob]:
        """Return the complete blobs."""
        blobs = {blob for item in self._aggregates for blob in item.blobs}
        return blobs | {item.tiles for item in self._updates if not item.is_partial}

    def advance(self, step: int) -> None:
        for items in (self._updates, self._aggregates):
            while items and items[0].step + RETAINED_STEPS <= step:
                items.popleft()

    def release_tiles(self, saved_step: int, resolved_sequence: int, checked_indices: Collection[int]) -> None:
        """Keep only checked_indices of the saved rounds. Their samples are final, so no other tile is ever checked."""
        for item in self._updates:
            chunks = item.tiles.chunks
            if item.sequence <= resolved_sequence and not isinstance(chunks, MappedChunks):  # those use no memory
                kept = tuple(chunks[index] if index in checked_indices else b"" for index in range(len(chunks)))
                item.tiles, item.is_partial = Blob(kept, item.tiles.digests), True
        self._aggregates = deque(
            (item for item in self._aggregates if item.round_step > saved_step or item.tile_index in checked_indices),
            self._aggregates.maxlen,
        )
