"""Keeps what a check of a published tile can ask for: the aggregator's inputs, and the updates that they sum."""

from collections import deque
from collections.abc import Collection
from dataclasses import dataclass

from swarmpipe.protocol.blobs import Blob
from swarmpipe.storage.spill import HeapBudget
from swarmpipe.worker.work_items import LocalUpdate

RETAINED_STEPS = 5


@dataclass
class RetainedUpdate:
    step: int  # the saved step when it was closed
    sequence: int
    header_blob: Blob
    tiles: Blob
    resolved_step: int | None = None  # from this saved step on, tiles is partial


@dataclass
class RetainedAggregate:
    step: int
    round_step: int
    tile_index: int
    blobs: list[Blob]  # its inputs first
    updates: list[RetainedUpdate]  # they include those of this node's own contribution


class RoundEvidence:
    """Only list_partial_blobs is thread-safe."""

    def __init__(self, max_item_count: int, budget: HeapBudget) -> None:
        self._budget = budget
        self._updates: deque[RetainedUpdate] = deque(maxlen=max_item_count)
        self._aggregates: deque[RetainedAggregate] = deque(maxlen=max_item_count)
        self._pinned: list[RetainedAggregate] = []
        self._resolved_sequence = -1

    def add_update(self, step: int, update: LocalUpdate) -> None:
        self._updates.append(RetainedUpdate(step, update.header.sequence, update.header_blob, update.tiles))

    def add_aggregate(self, step: int, round_step: int, tile_index: int, blobs: list[Blob]) -> None:
        updates = [item for item in self._updates if item.sequence > self._resolved_sequence]
        self._aggregates.append(RetainedAggregate(step, round_step, tile_index, blobs, updates))

    def pin_aggregates(self, inputs_roots: Collection[bytes]) -> None:
        """Keep these aggregates until a later call omits them, however long their checks take."""
        items = (*self._pinned, *self._aggregates) if inputs_roots else ()
        self._pinned = list({id(item): item for item in items if item.blobs[0].root in inputs_roots}.values())

    def list_partial_blobs(self) -> list[Blob]:
        updates = (*self._updates.copy(), *(update for item in self._pinned for update in item.updates))
        return [item.tiles for item in updates if item.resolved_step is not None]

    def list_blobs(self) -> set[Blob]:
        """Return the complete blobs."""
        blobs = {blob for item in (*self._aggregates, *self._pinned) for blob in item.blobs}
        return blobs | {item.tiles for item in self._updates if item.resolved_step is None}

    def advance(self, step: int, resolved_sequence: int) -> None:
        self._resolved_sequence = resolved_sequence
        for items in (self._updates, self._aggregates):
            while items and items[0].step + RETAINED_STEPS <= step:
                items.popleft()

    def release_tiles(
        self, saved_step: int, resolved_sequence: int, checked_indices: set[int], screened_indices: set[int]
    ) -> None:
        """Keep only checked_indices of the saved rounds. Their samples are final, so no other tile is ever checked.

        Late screens and the referee's scores read screened_indices of the updates of the latest step.
        """
        for item in self._updates:
            if item.sequence <= resolved_sequence:
                resolved_step = saved_step if item.resolved_step is None else item.resolved_step
                indices = checked_indices | screened_indices if resolved_step == saved_step else checked_indices
                item.tiles, item.resolved_step = self._budget.add_blob(item.tiles.select_chunks(indices)), resolved_step
        self._aggregates = deque(
            (item for item in self._aggregates if item.round_step > saved_step or item.tile_index in checked_indices),
            self._aggregates.maxlen,
        )
