"""Rebuilds the latest saved step from the bytes on the workers' disks. It never modifies a file."""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.checker.log_rules import REQUIRED_HOST_COUNT
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.optimization.published import apply_published_tile
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.replication.checkpoints import get_checkpoint_directory
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import StageRecord
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.testbed.checker.truth import GroundTruth
from swarmpipe.testbed.layout import DISK_FILE_NAME, get_node_directory
from swarmpipe.testbed.node.injection import UNSYNCED_MODE_BIT


@dataclass(frozen=True)
class StageStep:
    step: int
    learning_rate: float
    update_root: bytes
    weights_root: bytes
    holder_ids: list[int]  # those that were unflagged when the step was saved


class DiskRules:
    def __init__(self, directory: Path, config: RunConfig, truth: GroundTruth, findings: Findings) -> None:
        self.histories = [
            deque[StageStep](maxlen=2 * config.membership.snapshot_steps + 1) for _ in range(config.model.stage_count)
        ]
        self._directory = directory
        self._config = config
        self._truth = truth
        self._findings = findings
        self._learning_rate = 0.0

    def add_step(self, entry: entries.StepSaved, records: Sequence[StageRecord], flagged_ids: set[int]) -> None:
        for history, record in zip(self.histories, records, strict=False):
            holder_ids = [holder.node_id for holder in record.holders if holder.node_id not in flagged_ids]
            history.append(
                StageStep(entry.step, self._learning_rate, record.update_root, record.weights_root, holder_ids)
            )
        self._learning_rate = entry.next_learning_rate

    def check_end(self) -> None:
        for stage_index, history in enumerate(map(list, self.histories)):
            if not history:
                continue
            host_count = self._count_hosts(stage_index, history)
            if self._truth.manifest.is_merged and len(history) > 1:
                # A machine lists its disks against the log as it was when it stopped, which may lack the last commit.
                host_count = max(host_count, self._count_hosts(stage_index, history[:-1]))
            if host_count < REQUIRED_HOST_COUNT:
                self._findings.add_violation(
                    Promise.DURABILITY,
                    f"the disks of the holders {history[-1].holder_ids} rebuild step {history[-1].step} of stage "
                    f"{stage_index} on {host_count} hosts; {REQUIRED_HOST_COUNT} are required",
                )

    def _count_hosts(self, stage_index: int, history: Sequence[StageStep]) -> int:
        """A copy that the testbed wiped, or whose machine is missing, counts as intact."""
        truth = self._truth
        host_ids = set()
        for node_id in filter(truth.names.__contains__, history[-1].holder_ids):
            is_exempt = node_id in truth.retired_ids or not truth.is_worker_recorded(node_id)
            if is_exempt or self._is_rebuilt(truth.names[node_id], stage_index, history):
                host_ids.add(truth.host_ids[node_id])
                self._findings.coverage["copies on disk"] += not is_exempt
        return len(host_ids)

    def _is_rebuilt(self, name: str, stage_index: int, history: Sequence[StageStep]) -> bool:
        node_directory, latest = get_node_directory(self._directory, name), history[-1]
        if not self._truth.manifest.is_merged:
            return rebuild_weights(node_directory, create_layout(self._config, stage_index), history) is not None
        path = node_directory / DISK_FILE_NAME
        roots = msgspec.json.decode(path.read_bytes(), type=dict[int, dict[int, str]]) if path.exists() else {}
        return roots.get(stage_index, {}).get(latest.step) == latest.weights_root.hex()


def rebuild_weights(node_directory: Path, layout: StageLayout, history: Sequence[StageStep]) -> Floats | None:
    """Return the last step of history if fsynced files, a snapshot and the updates since, give its weights root."""
    checkpoint_directory = get_checkpoint_directory(node_directory, layout.stage_index)
    segments = [BlobDirectory(path) for path in checkpoint_directory.glob("*/")]

    def read_blob(root: bytes) -> Blob | None:
        for segment in segments:
            if (blob := segment.get(root)) and not segment.get_path(root).stat().st_mode & UNSYNCED_MODE_BIT:
                return blob
        return None

    for index in reversed(range(len(history))):
        if (snapshot := read_blob(history[index].weights_root)) is None:
            continue
        values = np.concatenate([np.frombuffer(chunk, np.float32) for chunk in snapshot.chunks])
        for later in history[index + 1 :]:
            if (update := read_blob(later.update_root)) is None:
                return None
            try:
                for tile, payload in zip(layout.tiles, update.chunks, strict=True):
                    tile_values = values[tile.start : tile.stop]
                    apply_published_tile(layout.config, tile, tile_values, payload, later.learning_rate)
            except ProtocolError:
                return None
        if hash_weights(layout, values) == history[-1].weights_root:
            return values
    return None


def hash_weights(layout: StageLayout, values: Floats) -> bytes:
    return hash_bytes(b"".join(hash_weight_tile(values[tile.start : tile.stop].tobytes()) for tile in layout.tiles))
