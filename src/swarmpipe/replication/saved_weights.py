"""The recent saved steps of one stage."""

import threading
from collections.abc import Callable, Sequence

import numpy as np

from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.optimization.published import compute_saved_tile
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.computed_chunks import ComputedChunks

Update = tuple[float, Blob]  # a learning rate and the published tiles


def view_bytes(values: Floats) -> memoryview:
    return values.data.cast("B")


class SavedWeights:
    """The latest step and a few before it, bit for bit. Thread-safe.

    An update cannot be reverted exactly, so an earlier step is rebuilt from a base: a second, lagging fp32 copy.
    A large stage keeps no copy once its snapshot is on disk. Its bases are snapshots, for the latest step too.
    """

    def __init__(self, layout: StageLayout) -> None:
        self.layout = layout
        self.step = -1
        self._values: Floats = np.empty(0, np.float32)  # of the latest step; empty after attach_snapshot
        self._bases: dict[int, Floats | Blob] = {}  # by step
        self._updates: dict[int, Update] = {}  # by step, since the oldest base
        self._tile_roots = b""
        self._lock = threading.RLock()

    @property
    def root(self) -> bytes:
        return hash_bytes(self._tile_roots)

    @property
    def oldest_step(self) -> int:
        """The oldest step that read_tile can return."""
        with self._lock:
            return max(min(self._bases, default=self.step), self.step - self.layout.config.revertible_step_count)

    def reset(self, step: int = -1, values: Floats | None = None) -> None:
        """Take ownership of values as this step, or release the weights."""
        with self._lock:
            self._values = np.empty(0, np.float32) if values is None else values
            self._bases, self._updates = {}, {}
            self.step = step
            self._hash_tiles()

    def load_snapshot(self, step: int, snapshot: Blob) -> None:
        """Replace the weights with a copy of snapshot. The earlier ones are released first."""
        self.reset()
        values = np.empty(self.layout.parameter_count, np.float32)
        for tile, chunk in zip(self.layout.tiles, snapshot.chunks, strict=True):
            values[tile.start : tile.stop] = np.frombuffer(chunk, np.float32)
        self.reset(step, values)

    def attach_snapshot(self, snapshot: Blob | None) -> None:
        """Read from snapshot, the memory-mapped file of the held step, from now on."""
        with self._lock:
            if snapshot and snapshot.root == self.root:
                self._values, self._bases[self.step] = np.empty(0, np.float32), snapshot

    def advance(self, summary: StepSummary, update: Blob, tile_roots: bytes | None = b"") -> None:
        """tile_roots spares hashing the step again, if the caller has computed them from these weights and update.

        None leaves the step without a root, for a caller that only passes through it.
        """
        with self._lock:
            assert summary.step == self.step + 1
            if not self._bases and not self.layout.is_large:
                self._bases[self.step] = self._values.copy()
            self._updates[summary.step] = (summary.learning_rate, update)
            if self._values.size:
                self._apply_update(self._values, summary.step)
            self.step = summary.step
            self._advance_bases()
            if tile_roots != b"":
                self._tile_roots = tile_roots or b""
            else:
                self._hash_tiles()

    def read_tile(self, tile: Tile, step: int) -> Floats:
        """Return a flat copy of the tile."""
        return self.read_successor_tile(tile, step, [])

    def read_successor_tile(self, tile: Tile, step: int, updates: Sequence[Update]) -> Floats:
        """Return a flat copy of the tile of step after further updates."""
        with self._lock:
            if step < 0 or not self.oldest_step <= step <= self.step:
                raise UnavailableError(f"step={step} is outside the held steps {self.oldest_step} to {self.step}")
            if step == self.step and self._values.size:
                return self._compute_tile(tile, self._values, updates)
            base, earlier_updates = self._find_terms(step)
            updates = [*earlier_updates, *updates]
            if not isinstance(base, Blob):
                return self._compute_tile(tile, base, updates)
        return self._compute_tile(tile, base, updates)  # a snapshot is immutable, so threads read it at once

    def open_step(self, step: int) -> Callable[[Tile], Floats]:
        """Return a reader of flat tiles that outlasts later steps. It holds a copy, unless a snapshot is attached."""
        with self._lock:
            if not self._values.size and step >= 0 and self.oldest_step <= step <= self.step:
                base, updates = self._find_terms(step)
                return lambda tile: self._compute_tile(tile, base, updates)
        values = self.read_weights(step)
        return lambda tile: values[tile.start : tile.stop]

    def read_weights(self, step: int) -> Floats:
        values = np.empty(self.layout.parameter_count, np.float32)
        for tile in self.layout.tiles:
            values[tile.start : tile.stop] = self.read_tile(tile, step)
        return values

    def take_weights(self) -> Floats:
        """Return the weights without a copy, and release them."""
        with self._lock:
            values = self._values if self._values.size else self.read_weights(self.step)
            self.reset()
            return values

    def get_snapshot(self) -> Blob:
        """Return a view whose root is the weights root. It is valid until the next advance."""
        tiles = self.layout.tiles
        chunks = ComputedChunks(len(tiles), lambda index: view_bytes(self._get_tile(tiles[index])))
        return Blob(chunks, self._tile_roots)

    def _find_terms(self, step: int) -> tuple[Floats | Blob, list[Update]]:
        """Return the latest base of a held step, and the updates from there to step."""
        base_step = max(base_step for base_step in self._bases if base_step <= step)
        return self._bases[base_step], [self._updates[later_step] for later_step in range(base_step + 1, step + 1)]

    def _get_tile(self, tile: Tile) -> Floats:
        """Return a view of the resident copy, or else a new array."""
        return self._values[tile.start : tile.stop] if self._values.size else self.read_tile(tile, self.step)

    def _compute_tile(self, tile: Tile, base: Floats | Blob, updates: Sequence[Update]) -> Floats:
        if isinstance(base, Blob):
            values = np.frombuffer(base.chunks[tile.index], np.float32)
        else:
            values = base[tile.start : tile.stop]
        payloads = [(update.chunks[tile.index], learning_rate) for learning_rate, update in updates]
        return compute_saved_tile(self.layout.config, tile, values, payloads)

    def _apply_update(self, values: Floats, step: int) -> None:
        for tile in self.layout.tiles:
            values[tile.start : tile.stop] = self._compute_tile(tile, values, [self._updates[step]])

    def _advance_bases(self) -> None:
        """Release what only steps before oldest_step need."""
        oldest_step = self.oldest_step
        base_step = max((step for step in self._bases if step <= oldest_step), default=self.step)
        if isinstance(base := self._bases.get(base_step), np.ndarray) and base_step < oldest_step:
            base_step += 1
            self._apply_update(base, base_step)
            self._bases[base_step] = base
        self._bases = {step: base for step, base in self._bases.items() if step >= base_step}
        self._updates = {step: update for step, update in self._updates.items() if step > base_step}

    def _hash_tiles(self) -> None:
        tiles = self.layout.tiles if self.step >= 0 else ()
        self._tile_roots = b"".join(hash_weight_tile(view_bytes(self._get_tile(tile))) for tile in tiles)
