"""A restarted referee must still verify audits of old steps, or honest nodes forfeit their pending credit."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.session_messages import Sources
from swarmpipe.referee.stages import StageCopy
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.replication.download import create_sources, select_chunks
from swarmpipe.runlog import entries, replica
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.verification.materials import MissingWeightsError
from tests.replication.test_catch_up import LAYOUT, start_source, train_steps
from tests.transport.network import Network


def archive_steps(archive, history):
    for summary in history:
        roots = summary.update_root, summary.weights_root
        record = encode(entries.StageRecord(1, summary.step, b"", *roots, [], [], b"", [], entries.AuditOutcomes()))
        archive.put_blobs([record])
        saved = entries.StepSaved(summary.step, [hash_bytes(record)] * 3, 0.0, 1.0, 1.0, 0.01)
        archive.append_entries(archive.count_entries(), [encode(saved), encode(entries.BatchesLeased([], b""))])


def test_steps_before_the_coordinators_history_are_rebuilt_after_a_restart(tmp_path, monkeypatch):
    monkeypatch.setattr(replica, "SEARCH_READ_LIMIT", 3)
    _, _, history, weights = train_steps(get_checkpoint_directory(tmp_path, 1), 15)

    async def get_sources(*_, **__):
        return Sources(history[12:], [])

    with contextlib.closing(Archive(tmp_path / "archive.sqlite")) as archive:
        archive_steps(archive, history)
        stage = StageCopy(SimpleNamespace(endpoint=mock.Mock(), call=get_sources), archive, tmp_path, LAYOUT, 64)
        asyncio.run(stage.catch_up([]))
        for step in (8, 10):
            assert np.array_equal(stage.read_weights(step), weights[step])
        with pytest.raises(MissingWeightsError, match="does not hold step 6"):  # its files were deleted
            stage.read_weights(6)


def test_steps_of_an_open_audit_outlast_the_retention(tmp_path):
    source, _, history, weights = train_steps(tmp_path / "holder", 32, retained_steps=32)
    network = Network(tmp_path)

    def serve(request):
        blobs = (BlobDirectory(path).get(request.root) for path in source.directory.iterdir())
        return select_chunks(next(filter(None, blobs), None), request)

    async def run_case():
        contacts = [await start_source(network, 100, serve)]

        async def get_sources(*_, **__):
            return Sources(history[: stage.step + 2][-10:], contacts)

        client = SimpleNamespace(endpoint=await network.start_node(101), call=get_sources)
        stage = StageCopy(client, archive, tmp_path, LAYOUT, 4)
        while stage.step < 28:
            await stage.catch_up([9])
        assert all(np.array_equal(stage.read_weights(step), weights[step]) for step in range(6, 14))
        with pytest.raises(MissingWeightsError):
            stage.read_weights(17)
        while stage.step < 32:
            await stage.catch_up([])
        with pytest.raises(MissingWeightsError):
            stage.read_weights(9)

    with contextlib.closing(Archive(tmp_path / "archive.sqlite")) as archive:
        archive_steps(archive, history)
        network.run(run_case)


def test_step_missed_during_an_outage_is_downloaded_from_the_node_that_pinned_it(tmp_path):
    source, saved, history, weights = train_steps(tmp_path / "holder", 32, retained_steps=32)
    source = Checkpoints(source.directory, LAYOUT)
    source.pinned_steps = {6, 7}
    source.put_snapshot(saved)
    network = Network(tmp_path)

    async def run_case():
        holders = [
            await start_source(network, 100, lambda request: select_chunks(source.get_blob(request.root), request))
        ]
        stage = StageCopy(SimpleNamespace(endpoint=await network.start_node(101)), archive, tmp_path, LAYOUT, 4)
        for step in (6, 7, 14):
            await stage.download_step(step, create_sources(holders))
        assert all(np.array_equal(stage.read_weights(step), weights[step]) for step in (6, 7))
        with pytest.raises(MissingWeightsError):
            stage.read_weights(14)

    with contextlib.closing(Archive(tmp_path / "archive.sqlite")) as archive:
        archive_steps(archive, history)
        network.run(run_case)
