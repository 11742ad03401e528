"""A stage's saved steps on disk.

Directory S holds the snapshot of step S, and the published updates of steps S + 1 to S + snapshot_steps. A node
that joined between two snapshot steps has the snapshot of a later step there. Files are named by the roots in the log,
so a candidate that was never committed is never read. A rollback's step has a snapshot and no update.
"""

import functools
from collections import deque
from collections.abc import Collection, Sequence
from pathlib import Path

import numpy as np

from swarmpipe.model.layout import StageLayout, create_initial_weights
from swarmpipe.optimization.published import compute_saved_tile
from swarmpipe.protocol.blobs import Blob, Chunk
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.replication.saved_weights import SavedWeights, view_bytes
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.storage.computed_chunks import ComputedChunks
from swarmpipe.storage.files import delete_directory

SERVED_SEGMENT_COUNT = 3


def get_checkpoint_directory(node_directory: Path, stage_index: int) -> Path:
    return node_directory / f"stage-{stage_index}" / "checkpoints"


class Checkpoints:
    """Blocking; usable from any thread. retained_steps extends the minimum retention of two snapshots."""

    def __init__(self, directory: Path, layout: StageLayout, retained_steps: int = 0) -> None:
        self.directory = directory
        self.layout = layout
        self.pinned_steps: Collection[int] = ()  # restore can rebuild these for as long as they are listed
        self._interval = layout.config.membership.snapshot_steps
        self._retained_steps = max(retained_steps, self._interval)
        self._segments = {int(path.name): BlobDirectory(path) for path in directory.glob("[0-9]*")}
        # The steps from a snapshot up to each recent step, with the tile roots of that step.
        self._served_steps: deque[tuple[list[StepSummary], bytes]] = deque(maxlen=self._interval)

    def get_blob(self, root: bytes, includes_old_steps: bool = False) -> Blob | None:
        """Return a recent or pinned step or update, unverified: the peer that asked for it verifies it."""
        pinned_steps = set(map(self._get_segment_step, self.pinned_steps))
        for index, (step, segment) in enumerate(sorted(self._segments.copy().items(), reverse=True)):
            is_served = includes_old_steps or index < SERVED_SEGMENT_COUNT or step in pinned_steps
            if is_served and (blob := segment.get(root)):
                return blob
        for history, tile_roots in self._served_steps.copy():
            if tile_roots and history[-1].weights_root == root:
                return Blob(self._compute_tiles(history), tile_roots)
        return None

    def serve_step(self, summary: StepSummary, tile_roots: bytes, has_snapshot: bool) -> None:
        """Make get_blob return this step, if it has tile_roots. Without a snapshot, it must follow the previous one."""
        self._served_steps.append(([summary] if has_snapshot else [*self._served_steps[-1][0], summary], tile_roots))

    def put_update(self, step: int, update: Blob) -> None:
        self._open_segment(step - 1).put(update)

    def get_update(self, summary: StepSummary) -> Blob | None:
        segment = self._segments.get(self._get_segment_step(summary.step - 1))
        return segment.get_verified(summary.update_root) if segment else None

    def put_snapshot(self, saved: SavedWeights) -> None:
        """Persist the held step, which saved then reads from its file."""
        saved.attach_snapshot(self.store_snapshot(saved.step, saved.get_snapshot()))

    def store_snapshot(self, step: int, snapshot: Blob) -> Blob:
        """Persist a saved step, delete the segments that it makes obsolete, and return a view of its file."""
        self.put_candidate(step, snapshot)
        oldest_step = step - self._retained_steps
        unpinned_steps = set(self._segments.copy()) - set(map(self._get_segment_step, self.pinned_steps))
        for old_step in [old_step for old_step in unpinned_steps if old_step + self._interval <= oldest_step]:
            delete_directory(self._segments.pop(old_step).directory)
        if (stored := self._open_segment(step).get(snapshot.root)) is None:
            raise FileNotFoundError(f"the snapshot of step {step} was deleted from {self.directory}")
        return stored

    def put_candidate(self, step: int, snapshot: Blob) -> None:
        """Persist the weights of a rollback that is not committed yet. Unlike put_snapshot, it deletes nothing."""
        self._open_segment(step).put(snapshot, chunk_sizes=[4 * tile.size for tile in self.layout.tiles])

    def list_segments(self) -> list[range]:
        """Return the steps that each directory can hold."""
        return [range(step, step + self._interval) for step in sorted(self._segments.copy())]

    def list_held_steps(self, history: Sequence[StepSummary]) -> list[int]:
        """Return the steps of history for which restore would find its files. Their contents are not hashed."""

        def has_file(step: int, root: bytes) -> bool:
            segment = self._segments.get(self._get_segment_step(step))
            return segment is not None and segment.contains(root)

        steps: list[int] = []
        for summary in history:
            step = summary.step
            is_derived = steps[-1:] == [step - 1] and has_file(step - 1, summary.update_root)
            if is_derived or has_file(step, summary.weights_root):
                steps.append(step)
        return steps

    def is_snapshot_step(self, step: int) -> bool:
        return step % self._interval == 0

    def load_snapshot(self, saved: SavedWeights, history: Sequence[StepSummary]) -> bool:
        """Load the latest intact snapshot of a step in history. Return whether there is one."""
        for summary in reversed(history):
            segment = self._segments.get(self._get_segment_step(summary.step))
            blob = segment.get(summary.weights_root) if segment else None
            if blob is None or list(map(len, blob.chunks)) != [4 * tile.size for tile in self.layout.tiles]:
                continue
            saved.load_snapshot(summary.step, blob.chunks)
            if saved.root == summary.weights_root:
                return True
            saved.reset()
        return False

    def restore(self, history: Sequence[StepSummary]) -> Floats | None:
        saved = self.rebuild_step(history)
        return saved.read_weights(saved.step) if saved else None

    def rebuild_step(self, history: Sequence[StepSummary]) -> SavedWeights | None:
        """Rebuild the last step of history, a run of consecutive steps. Return None unless its hash matches."""
        saved = SavedWeights(self.layout)
        if not self.load_snapshot(saved, history):
            return None
        for summary in history[saved.step - history[0].step + 1 :]:
            if (update := self.get_update(summary)) is None:
                return None
            saved.advance(summary, update, b"" if summary is history[-1] else None)
        return saved if saved.root == history[-1].weights_root else None

    def create_initial_step(self, saved: SavedWeights) -> None:
        saved.reset(0, create_initial_weights(self.layout))
        self.put_snapshot(saved)

    def _compute_tiles(self, history: Sequence[StepSummary]) -> ComputedChunks:
        """Rebuild the last step of history tile by tile. Unlike the weights in memory, it outlasts a commit."""
        segment = self._segments.get(self._get_segment_step(history[0].step))

        @functools.cache
        def read_blob(root: bytes) -> Blob:
            if segment is None or (blob := segment.get(root)) is None:
                raise UnavailableError(f"step {history[-1].step} is no longer held here")
            return blob

        def compute_tile(index: int) -> Chunk:
            base = np.frombuffer(read_blob(history[0].weights_root).chunks[index], np.float32)
            updates = [(read_blob(item.update_root).chunks[index], item.learning_rate) for item in history[1:]]
            return view_bytes(compute_saved_tile(self.layout.config, self.layout.tiles[index], base, updates))

        return ComputedChunks(len(self.layout.tiles), compute_tile)

    def _get_segment_step(self, step: int) -> int:
        return step - step % self._interval

    def _open_segment(self, step: int) -> BlobDirectory:
        segment_step = self._get_segment_step(step)
        if segment_step not in self._segments:
            self._segments.setdefault(segment_step, BlobDirectory(self.directory / f"{segment_step:08d}"))
        return self._segments[segment_step]
