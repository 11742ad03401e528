"""Rebuilds saved steps from the disks of stopped nodes: for the final held-out loss, and as evidence in a bundle."""

import os
from collections.abc import Sequence
from pathlib import Path

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.data.dataset import Dataset
from swarmpipe.model.evaluation import compute_heldout_loss
from swarmpipe.model.evaluation_size import count_evaluated_sequences, select_evaluation_precision
from swarmpipe.model.layout import create_layout
from swarmpipe.model.stage import configure_process
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.referee.stages import CACHE_DIRECTORY_NAME
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.runlog.progress import LossPoint
from swarmpipe.runtime.arrays import Floats
from swarmpipe.testbed.history import append_history, read_history
from swarmpipe.testbed.layout import DISK_FILE_NAME, list_referee_directories, load_manifest, read_dataset_location

RECENT_STEP_COUNT = 4

Histories = Sequence[Sequence[StepSummary]]  # the latest saved steps of each stage


class MissingWeightsError(Exception):
    pass


def restore_weights(
    directory: Path, config: RunConfig, stage_index: int, history: Sequence[StepSummary]
) -> Floats | None:
    """Return the last step of history if the checkpoints in directory rebuild its weights root."""
    return Checkpoints(directory, create_layout(config, stage_index)).restore(history) if directory.is_dir() else None


def record_final_loss(directory: Path, config: RunConfig, histories: Histories) -> LossPoint | None:
    """Append to the history the held-out loss of the latest step that this machine's disks rebuild, if any."""
    for record in read_history(directory):
        if record["event"] == "heldout_loss" and histories[0] and record["step"] == histories[0][-1].step:
            return LossPoint(record["step"], record["loss"])
    dataset = Dataset.open(read_dataset_location(directory, load_manifest(directory).scenario))
    tokens = dataset.read_heldout(config, "report", count_evaluated_sequences(config))
    configure_process(thread_count=1)

    def get_weights(stage_index: int) -> Floats:
        caches = [path / CACHE_DIRECTORY_NAME / f"stage-{stage_index}" for path in list_referee_directories(directory)]
        for path in (*caches, *(get_checkpoint_directory(item, stage_index) for item in directory.glob("workers/*"))):
            weights = restore_weights(path, config, stage_index, histories[stage_index][:step_count])
            if weights is not None:
                return weights
        raise MissingWeightsError

    for step_count in range(len(histories[0]), 0, -1)[:RECENT_STEP_COUNT]:
        try:
            loss = compute_heldout_loss(
                config, get_weights, tokens, select_evaluation_precision(config), len(os.sched_getaffinity(0))
            )
        except MissingWeightsError:
            continue
        append_history(directory, "heldout_loss", step=histories[0][step_count - 1].step, loss=loss)
        return LossPoint(histories[0][step_count - 1].step, loss)
    return None


def record_disks(directory: Path, config: RunConfig, histories: Histories) -> None:
    """Write, for each worker, {stage: {step: weights root}} of the recent steps that its files rebuild."""
    for node_directory in directory.glob("workers/*"):
        roots: dict[int, dict[int, str]] = {}
        for stage_index, history in enumerate(histories):
            path = get_checkpoint_directory(node_directory, stage_index)
            for index, summary in list(enumerate(history))[-RECENT_STEP_COUNT:]:
                if restore_weights(path, config, stage_index, history[: index + 1]) is not None:
                    roots.setdefault(stage_index, {})[summary.step] = summary.weights_root.hex()
        (node_directory / DISK_FILE_NAME).write_bytes(msgspec.json.encode(roots))
