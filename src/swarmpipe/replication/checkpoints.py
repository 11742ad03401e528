"""A stage's saved steps on disk.

Directory S holds the snapshot of step S, and the published updates of steps S + 1 to S + snapshot_steps. A node
that joined between two snapshot steps has the snapshot of a later step there. Files are named by the roots in the log,
so a candidate that was never committed is never read. A rollback's step has a snapshot and no update.
"""

import contextlib
import functools
from collections import deque
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Literal

import numpy as np

from swarmpipe.model.layout import StageLayout, create_initial_tile
from swarmpipe.optimization.published import compute_saved_tile, depends_on_block_size
from swarmpipe.protocol.blobs import Blob, Chunk, get_digest, hash_bytes
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.replication.saved_weights import SavedWeights, view_bytes
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.blob_directory import delete_blob_files
from swarmpipe.storage.checked_blobs import CheckedBlobDirectory, DamagedFileError
from swarmpipe.storage.computed_chunks import ComputedChunks
from swarmpipe.storage.files import delete_file

HashedFiles = Literal["none", "changed", "all"]  # "changed": since their latest hash


def get_checkpoint_directory(node_directory: Path, stage_index: int) -> Path:
    return node_directory / f"stage-{stage_index}" / "checkpoints"


def find_stored_blob(node_directory: Path, root: bytes) -> Blob | None:
    """Return a step or an update of any stage, unverified. It needs no layout, and so no session. Blocking."""
    segments = map(CheckedBlobDirectory, sorted(node_directory.glob("stage-*/checkpoints/[0-9]*")))
    return next(filter(None, (segment.read_unverified(root) for segment in segments)), None)


class Checkpoints:
    """Blocking; usable from any thread. retained_steps extends the minimum retention of two snapshots."""

    def __init__(self, directory: Path, layout: StageLayout, retained_steps: int = 0, is_durable: bool = True) -> None:
        self.directory = directory
        self.layout = layout
        self.pinned_steps: Collection[int] = ()  # restore can rebuild these for as long as they are listed
        self._is_durable = is_durable  # False for a cache
        self._interval = layout.config.membership.snapshot_steps
        self._retained_steps = max(retained_steps, self._interval)
        self._segments = {int(path.name): CheckedBlobDirectory(path) for path in directory.glob("[0-9]*")}
        # The steps from a snapshot up to each recent step, with the tile roots of that step.
        self._served_steps: deque[tuple[list[StepSummary], bytes]] = deque(maxlen=self._interval)

    def get_blob(self, root: bytes) -> Blob | None:
        """Return a step or an update, unverified: the peer that asked for it verifies it."""
        for _, segment in sorted(self._segments.copy().items(), reverse=True):
            if blob := segment.read_unverified(root):
                return blob
        for history, tile_roots in self._served_steps.copy():
            if tile_roots and history[-1].weights_root == root:
                return Blob(self._compute_tiles(history, tile_roots), tile_roots)
        return None

    def serve_step(self, summary: StepSummary, tile_roots: bytes, has_snapshot: bool) -> None:
        """Make get_blob return this step, if it has tile_roots. Without a snapshot, it must follow the previous one."""
        self._served_steps.append(([summary] if has_snapshot else [*self._served_steps[-1][0], summary], tile_roots))

    def find_history(self, step: int) -> list[StepSummary] | None:
        """Return the argument of rebuild_step for a recent step of serve_step, whose files are on this disk."""
        return next((history for history, _ in reversed(self._served_steps.copy()) if history[-1].step == step), None)

    def holds_served_step(self) -> bool:
        """Return whether intact files rebuild the step of the latest serve_step."""
        history, _ = self._served_steps[-1]
        return history[-1].step in self.list_held_steps(history, "changed")

    def get_path(self, step: int, root: bytes) -> Path:
        """Return the path of the snapshot of step, or of the update that follows step."""
        return self._open_segment(step).get_path(root)

    def put_update(self, step: int, update: Blob) -> None:
        self._open_segment(step - 1).put(update, durable=self._is_durable)

    def delete_update(self, step: int, root: bytes) -> None:
        delete_file(self._open_segment(step - 1).get_path(root))

    def get_update(self, summary: StepSummary, trusts_cache: bool = True) -> Blob | None:
        segment = self._segments.get(self._get_segment_step(summary.step - 1))
        return segment.read_verified(summary.update_root, hash_bytes, trusts_cache) if segment else None

    def get_snapshot(self, summary: StepSummary, trusts_cache: bool = True) -> Blob | None:
        segment = self._segments.get(self._get_segment_step(summary.step))
        return segment.read_verified(summary.weights_root, hash_weight_tile, trusts_cache) if segment else None

    def put_snapshot(self, saved: SavedWeights) -> None:
        """Persist the held step, which saved then reads from its file."""
        saved.attach_snapshot(self.store_snapshot(saved.step, saved.get_snapshot()))

    def store_snapshot(self, step: int, snapshot: Blob) -> Blob:
        """Persist a saved step, delete the segments that it makes obsolete, and return a view of its file."""
        self.put_candidate(step, snapshot)
        oldest_step = step - self._retained_steps
        unpinned_steps = set(self._segments.copy()) - set(map(self._get_segment_step, self.pinned_steps))
        for old_step in [old_step for old_step in unpinned_steps if old_step + self._interval <= oldest_step]:
            delete_blob_files(self._segments.pop(old_step).directory)
        if (stored := self._open_segment(step).read_verified(snapshot.root, hash_weight_tile)) is None:
            raise OSError(f"the snapshot of step {step} in {self.directory} cannot be read back")
        return stored

    def put_candidate(self, step: int, snapshot: Blob) -> None:
        """Persist the weights of a rollback that is not committed yet. Unlike put_snapshot, it deletes nothing."""
        sizes = [4 * tile.size for tile in self.layout.tiles]
        self._open_segment(step).put(snapshot, durable=self._is_durable, chunk_sizes=sizes)

    def list_held_steps(self, history: Sequence[StepSummary], hashed_files: HashedFiles = "none") -> list[int]:
        """Return the steps of history for which restore would find its files. A file with known damage is missing."""

        def has_file(step: int, root: bytes) -> bool:
            segment = self._segments.get(self._get_segment_step(step))
            return segment is not None and segment.contains(root)

        def has_update(summary: StepSummary) -> bool:
            if hashed_files == "none":
                return has_file(summary.step - 1, summary.update_root)
            return self.get_update(summary, hashed_files == "changed") is not None

        def has_snapshot(summary: StepSummary) -> bool:
            if hashed_files == "none":
                return has_file(summary.step, summary.weights_root)
            return self.get_snapshot(summary, hashed_files == "changed") is not None

        steps: list[int] = []
        for summary in history:
            if (steps[-1:] == [summary.step - 1] and has_update(summary)) or has_snapshot(summary):
                steps.append(summary.step)
        return steps

    def is_snapshot_step(self, step: int) -> bool:
        return step % self._interval == 0

    def load_snapshot(self, saved: SavedWeights, history: Sequence[StepSummary]) -> bool:
        """Load the latest intact snapshot of a step in history. Return whether there is one."""
        for summary in reversed(history):
            if snapshot := self.get_snapshot(summary):
                saved.load_snapshot(summary.step, snapshot.chunks, snapshot.digests)
                return True
        return False

    def restore(self, history: Sequence[StepSummary]) -> Floats | None:
        with contextlib.suppress(DamagedFileError):
            if saved := self.rebuild_step(history):
                return saved.read_weights(saved.step)
        return None

    def rebuild_step(self, history: Sequence[StepSummary]) -> SavedWeights | None:
        """Rebuild the last step of history, a run of consecutive steps. Return None unless its hash matches."""
        saved = SavedWeights(self.layout)
        if not self.load_snapshot(saved, history):
            return None
        for summary in history[saved.step - history[0].step + 1 :]:
            if (update := self.get_update(summary)) is None:
                return None
            try:
                saved.advance(summary, update, b"" if summary is history[-1] else None)
            except DamagedFileError:
                return None
        return saved if saved.root == history[-1].weights_root else None

    def create_initial_step(self, saved: SavedWeights) -> None:
        """No stage is ever whole in memory, since a referee starts all of its stages at once."""
        layout, tiles = self.layout, self.layout.tiles
        saved.load_snapshot(0, ComputedChunks(len(tiles), lambda i: view_bytes(create_initial_tile(layout, tiles[i]))))
        self.put_snapshot(saved)

    def _compute_tiles(self, history: Sequence[StepSummary], tile_roots: bytes) -> ComputedChunks:
        """Rebuild the last step of history tile by tile. Unlike the weights in memory, it outlasts a commit."""
        segment = self._segments.get(self._get_segment_step(history[0].step))

        @functools.cache
        def read_blob(root: bytes) -> Blob:
            if segment is None or (blob := segment.read_unverified(root)) is None:
                raise UnavailableError(f"step {history[-1].step} is no longer held here")
            return blob

        def compute_tile(index: int) -> Chunk:
            config, tile = self.layout.config, self.layout.tiles[index]
            base = read_blob(history[0].weights_root).chunks[index]
            updates = [(read_blob(item.update_root).chunks[index], item.learning_rate) for item in history[1:]]
            for wide_update_count in (0, *range(len(updates), 0, -1)):
                values = compute_saved_tile(config, tile, np.frombuffer(base, np.float32), updates, wide_update_count)
                chunk, tile_root = view_bytes(values), get_digest(tile_roots, index)
                if not depends_on_block_size(config, tile, base) or hash_weight_tile(chunk) == tile_root:
                    break
            return chunk

        return ComputedChunks(len(self.layout.tiles), compute_tile)

    def _get_segment_step(self, step: int) -> int:
        return step - step % self._interval

    def _open_segment(self, step: int) -> CheckedBlobDirectory:
        segment_step = self._get_segment_step(step)
        if segment_step not in self._segments:
            self._segments.setdefault(segment_step, CheckedBlobDirectory(self.directory / f"{segment_step:08d}"))
        return self._segments[segment_step]
