"""The recent saved steps of one stage."""

import threading
from collections.abc import Callable, Sequence

import numpy as np

from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.optimization.published import compute_saved_tile, depends_on_block_size
from swarmpipe.protocol.blobs import DIGEST_SIZE, Blob, Chunk, hash_bytes
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.checked_blobs import DamagedFileError
from swarmpipe.storage.computed_chunks import ComputedChunks

Update = tuple[float, Blob]  # a learning rate and the published tiles


def view_bytes(values: Floats) -> memoryview:
    return values.data.cast("B")


class SavedWeights:
    """The latest step and a few before it, bit for bit. Thread-safe.

    A step is computed tile by tile from an immutable base and the updates since. A base is a snapshot's file, or an
    array until that is written. A read raises DamagedFileError if a file no longer matches its root.
    """

    def __init__(self, layout: StageLayout) -> None:
        self.layout = layout
        self.step = -1
        self.is_damaged = False  # A read has failed since the weights were loaded.
        self._bases: dict[int, Sequence[Chunk]] = {}  # by step: the fp32 bytes of each tile
        self._updates: dict[int, Update] = {}  # by step, since the oldest base
        self._tile_roots = b""
        self._last_wide_step = -1  # The updates up to this step are summed with WIDE_BLOCK_SIZE.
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
        chunks = [] if values is None else [view_bytes(values[tile.start : tile.stop]) for tile in self.layout.tiles]
        self.load_snapshot(step, chunks)

    def load_snapshot(self, step: int, chunks: Sequence[Chunk], tile_roots: bytes = b"") -> None:
        """Replace the weights with the tiles in chunks, without a copy. Without verified tile_roots, hash them."""
        with self._lock:
            self.step, self._bases, self._updates, self._last_wide_step = step, {step: chunks}, {}, -1
            self._tile_roots, self.is_damaged = tile_roots, False
            if not tile_roots:
                self._hash_tiles()

    def attach_snapshot(self, snapshot: Blob) -> None:
        """Read from snapshot, the file of the held step, from now on."""
        with self._lock:
            if snapshot.root == self.root:
                self._bases[self.step] = snapshot.chunks

    def advance(self, summary: StepSummary, update: Blob, tile_roots: bytes | None = b"") -> None:
        """tile_roots spares hashing the step again, if the caller has computed them from these weights and update.

        None leaves the step without a root, for a caller that only passes through it.
        """
        with self._lock:
            assert summary.step == self.step + 1
            self._updates[summary.step] = (summary.learning_rate, update)
            self.step = summary.step
            self._release_bases()
            if tile_roots != b"":
                self._tile_roots = tile_roots or b""
            else:
                self._hash_tiles()
                if self.root != summary.weights_root:
                    self._find_last_wide_step(summary.weights_root)

    def read_tile(self, tile: Tile, step: int) -> Floats:
        """Return a flat copy of the tile."""
        return self.read_successor_tile(tile, step, [])

    def read_successor_tile(self, tile: Tile, step: int, updates: Sequence[Update]) -> Floats:
        """Return a flat copy of the tile of step after further updates."""
        return self.open_step(step, updates)(tile)

    def open_step(self, step: int, later_updates: Sequence[Update] = ()) -> Callable[[Tile], Floats]:
        """Return a thread-safe reader of flat tiles, which outlasts later steps."""
        with self._lock:
            if step < 0 or not self.oldest_step <= step <= self.step:
                raise UnavailableError(f"step={step} is outside the held steps {self.oldest_step} to {self.step}")
            base_step = max(base_step for base_step in self._bases if base_step <= step)
            base = self._bases[base_step]
            updates = [*map(self._updates.__getitem__, range(base_step + 1, step + 1)), *later_updates]
            wide_update_count = max(0, min(self._last_wide_step, step) - base_step)

        def read_tile(tile: Tile) -> Floats:
            try:
                payloads = [(update.chunks[tile.index], learning_rate) for learning_rate, update in updates]
                values = np.frombuffer(base[tile.index], np.float32)
            except DamagedFileError:
                self.is_damaged |= any(base is current for current in self._bases.copy().values())
                raise
            return compute_saved_tile(self.layout.config, tile, values, payloads, wide_update_count)

        return read_tile

    def read_weights(self, step: int) -> Floats:
        values, read_tile = np.empty(self.layout.parameter_count, np.float32), self.open_step(step)
        for tile in self.layout.tiles:
            values[tile.start : tile.stop] = read_tile(tile)
        return values

    def get_snapshot(self) -> Blob:
        """Return a view of the held step, whose root is the weights root."""
        with self._lock:
            tiles, read_tile = self.layout.tiles, self.open_step(self.step)
            return Blob(ComputedChunks(len(tiles), lambda index: view_bytes(read_tile(tiles[index]))), self._tile_roots)

    def _release_bases(self) -> None:
        """Release what only steps before oldest_step need."""
        base_step = max(step for step in self._bases if step <= self.oldest_step)
        self._bases = {step: base for step, base in self._bases.items() if step >= base_step}
        self._updates = {step: update for step, update in self._updates.items() if step > base_step}

    def _find_last_wide_step(self, weights_root: bytes) -> None:
        """Select the _last_wide_step that gives weights_root. Without one, nothing changes."""
        base_step, previous_step = max(self._bases), self._last_wide_step
        config, base, tile_roots = self.layout.config, self._bases[base_step], bytearray(self._tile_roots)
        tiles = [tile for tile in self.layout.tiles if depends_on_block_size(config, tile, base[tile.index])]
        for step in range(self.step, base_step, -1):
            self._last_wide_step = step
            for tile in tiles:
                tile_root = hash_weight_tile(view_bytes(self.read_tile(tile, self.step)))
                tile_roots[tile.index * DIGEST_SIZE : (tile.index + 1) * DIGEST_SIZE] = tile_root
            if hash_bytes(bytes(tile_roots)) == weights_root:
                self._tile_roots = bytes(tile_roots)
                return
        self._last_wide_step = previous_step

    def _hash_tiles(self) -> None:
        self._tile_roots = b"".join(map(hash_weight_tile, self.get_snapshot().chunks)) if self.step >= 0 else b""
