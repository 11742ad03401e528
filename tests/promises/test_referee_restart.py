"""A restarted referee must still judge audits of old steps, or honest nodes forfeit their pending credit."""

import asyncio
import contextlib
from types import SimpleNamespace

import numpy as np
import pytest

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.session_messages import Sources
from swarmpipe.referee.stages import StageCopy
from swarmpipe.replication.checkpoints import get_checkpoint_directory
from swarmpipe.runlog import entries, replica
from swarmpipe.storage.archive import Archive
from swarmpipe.verification.materials import MissingWeightsError
from tests.replication.test_catch_up import LAYOUT, train_steps


def archive_steps(archive, history):
    for summary in history:
        roots = summary.update_root, summary.weights_root
        record = encode(entries.StageRecord(1, summary.step, b"", *roots, [], [], b"", [], entries.AuditOutcomes()))
        archive.put_blobs([record])
        saved = entries.StepSaved(summary.step, [hash_bytes(record)] * 3, 0.0, 1.0, 1.0, 0.01)
        archive.append_entries(archive.count_entries(), [encode(saved), encode(entries.BatchesLeased([], b""))])


def test_steps_before_the_coordinators_history_are_rebuilt_after_a_restart(tmp_path, monkeypatch):
    monkeypatch.setattr(replica, "READ_LIMIT", 5)
    _, _, history, weights = train_steps(get_checkpoint_directory(tmp_path, 1), 15)

    async def get_sources(*_, **__):
        return Sources(history[12:], [])

    with contextlib.closing(Archive(tmp_path / "archive.sqlite")) as archive:
        archive_steps(archive, history)
        stage = StageCopy(SimpleNamespace(endpoint=None, call=get_sources), archive, tmp_path, LAYOUT, 64)
        asyncio.run(stage.catch_up())
        for step in (8, 10):
            assert np.array_equal(stage.read_weights(step), weights[step])
        with pytest.raises(MissingWeightsError, match="does not hold step 6"):  # its files were deleted
            stage.read_weights(6)
