"""A copy of a saved step has the snapshot from which a referee rebuilds it, even if its source lacks that file."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import numpy as np

from swarmpipe.operations.runs import RunLocation
from swarmpipe.operations.saved_steps import SavedStep
from swarmpipe.referee.stages import StageCopy
from swarmpipe.replication.checkpoints import get_checkpoint_directory
from swarmpipe.storage.archive import Archive
from tests.promises.test_referee_restart import archive_steps
from tests.replication.test_catch_up import CONFIG, LAYOUT, train_steps


@contextlib.contextmanager
def open_stage_without_latest_snapshot(tmp_path, referee_name):
    """The directory "source" rebuilds step 9 only from the snapshot of step 4."""
    checkpoints, _, history, weights = train_steps(get_checkpoint_directory(tmp_path / "source", 1), 9)
    (checkpoints.directory / "00000008" / f"{history[8].weights_root.hex()}.blob").unlink()
    if referee_name != "source":
        state = SimpleNamespace(config=CONFIG, step=9, stages={1: SimpleNamespace(history=history)})
        SavedStep(RunLocation("lab", None, [], [tmp_path / "source"]), state).copy_checkpoints(
            1, tmp_path / referee_name
        )
    with contextlib.closing(Archive(tmp_path / "archive.sqlite")) as archive:
        archive_steps(archive, history)
        yield StageCopy(mock.Mock(), archive, tmp_path / referee_name, LAYOUT, 64), weights[9]


def test_referee_rebuilds_the_step_of_a_copy(tmp_path):
    with open_stage_without_latest_snapshot(tmp_path, "copy") as (stage, expected):
        assert np.array_equal(stage.read_weights(9), expected)


def test_referee_rebuilds_a_missing_snapshot_from_the_previous_segment(tmp_path):
    with open_stage_without_latest_snapshot(tmp_path, "source") as (stage, expected):
        asyncio.run(stage.repair_step(9, []))
        assert np.array_equal(stage.read_weights(9), expected)
