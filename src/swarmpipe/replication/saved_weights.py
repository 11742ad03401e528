"""The latest saved step of one stage."""

import threading
from collections import deque

import numpy as np

from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.optimization.published import apply_published_tile, revert_published_tile
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.computed_chunks import ComputedChunks


def view_bytes(values: Floats) -> memoryview:
    return values.data.cast("B")


class SavedWeights:
    """One fp32 copy, advanced in place. Recent earlier steps are rebuilt by reverting updates. Thread-safe.

    A large stage releases the copy once its snapshot is on disk. Each read then applies the later updates to one tile.
    """

    def __init__(self, layout: StageLayout) -> None:
        self.layout = layout
        self.step = -1
        self._values: Floats = np.empty(0, np.float32)
        self._snapshot: Blob | None = None  # replaces _values
        self._later_updates: list[tuple[float, Blob]] = []  # since _snapshot, with their learning rates
        self._tile_roots = b""
        self._recent: deque[tuple[float, Blob]] = deque(maxlen=layout.config.revertible_step_count)
        self._lock = threading.RLock()

    @property
    def root(self) -> bytes:
        return hash_bytes(self._tile_roots)

    @property
    def oldest_step(self) -> int:
        """The oldest step that read_tile can return."""
        return self.step - len(self._recent)

    def reset(self, step: int = -1, values: Floats | None = None) -> None:
        """Take ownership of values as this step, or release the weights."""
        with self._lock:
            self._values = np.empty(0, np.float32) if values is None else values
            self._snapshot, self._later_updates = None, []
            self._recent.clear()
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
                self._values, self._snapshot, self._later_updates = np.empty(0, np.float32), snapshot, []

    def advance(self, summary: StepSummary, update: Blob) -> None:
        with self._lock:
            assert summary.step == self.step + 1
            if self._snapshot:
                self._later_updates.append((summary.learning_rate, update))
            else:
                for tile, payload in zip(self.layout.tiles, update.chunks, strict=True):
                    apply_published_tile(self.layout.config, tile, self._get_tile(tile), payload, summary.learning_rate)
            self._recent.append((summary.learning_rate, update))
            self.step = summary.step
            self._hash_tiles()

    def read_tile(self, tile: Tile, step: int) -> Floats:
        """Return a flat copy of the tile: exact for the latest step, within rounding error for earlier ones."""
        with self._lock:
            if step < 0 or not self.oldest_step <= step <= self.step:
                raise UnavailableError(f"step={step} is outside the held steps {self.oldest_step} to {self.step}")
            values = self._get_tile(tile) if self._snapshot else self._get_tile(tile).copy()
            for index in range(1, self.step - step + 1):
                learning_rate, update = self._recent[-index]
                revert_published_tile(self.layout.config, tile, values, update.chunks[tile.index], learning_rate)
            return values

    def read_weights(self, step: int) -> Floats:
        values = np.empty(self.layout.parameter_count, np.float32)
        for tile in self.layout.tiles:
            values[tile.start : tile.stop] = self.read_tile(tile, step)
        return values

    def take_weights(self) -> Floats:
        """Return the weights without a copy, and release them."""
        with self._lock:
            values = self.read_weights(self.step) if self._snapshot else self._values
            self.reset()
            return values

    def get_snapshot(self) -> Blob:
        """Return a view whose root is the weights root. It is valid until the next advance."""
        tiles = self.layout.tiles
        chunks = ComputedChunks(len(tiles), lambda index: view_bytes(self._get_tile(tiles[index])))
        return Blob(chunks, self._tile_roots)

    def _get_tile(self, tile: Tile) -> Floats:
        """Return a view of the resident copy, or else a new array."""
        if self._snapshot is None:
            return self._values[tile.start : tile.stop]
        values = np.frombuffer(self._snapshot.chunks[tile.index], np.float32).copy()
        for learning_rate, update in self._later_updates:
            apply_published_tile(self.layout.config, tile, values, update.chunks[tile.index], learning_rate)
        return values

    def _hash_tiles(self) -> None:
        tiles = self.layout.tiles if self.step >= 0 else ()
        self._tile_roots = b"".join(hash_weight_tile(view_bytes(self._get_tile(tile))) for tile in tiles)
