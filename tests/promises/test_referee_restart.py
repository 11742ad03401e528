"""A referee with an empty cache verifies audits of old steps, from the store or else from their subject."""

import asyncio
import shutil
from types import SimpleNamespace

import numpy as np
import pytest

from swarmpipe.referee.stages import StageCopy
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.download import create_sources, select_chunks
from swarmpipe.runlog import replica
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.verification.materials import MissingWeightsError
from tests.replication.test_catch_up import CONFIG, LAYOUT, start_source
from tests.replication.test_stored_steps import create_stored_run
from tests.transport.network import Network


async def create_stage(directory, store, archive, last_step):
    history = replica.read_summaries(archive, 1, range(last_step - 5, last_step + 1))
    state = SimpleNamespace(step=last_step, get_config=lambda _: CONFIG, stages=[SimpleNamespace(history=history)] * 2)
    stage = StageCopy(store, archive, state, directory / "cache", 1, 0, Notifier())
    await stage.catch_up()
    return stage


async def read_weights(stage, step):
    return np.concatenate(list(map(await stage.open_step(step), LAYOUT.tiles)))


def test_steps_are_rebuilt_from_the_store_and_its_missing_snapshot_is_added(tmp_path, monkeypatch):
    monkeypatch.setattr(replica, "SEARCH_READ_LIMIT", 3)

    async def run_case():
        store, archive, weights = await create_stored_run(tmp_path, 30, snapshot_steps=(0, 16))
        stage = await create_stage(tmp_path, store, archive, 30)
        for step in (30, 29, 17, 15, 0):
            assert np.array_equal(await read_weights(stage, step), weights[step])
        await stage.store_base(30)
        assert {int(key.split("/")[2]) for key in store.objects if "snapshot" in key} == {0, 16, 28}

    asyncio.run(run_case())


def test_released_step_is_downloaded_from_the_node_that_pinned_it(tmp_path):
    network = Network(tmp_path)

    async def run_case():
        store, archive, weights = await create_stored_run(tmp_path, 32, snapshot_steps=(28,))
        source = Checkpoints(tmp_path / "holder", LAYOUT)
        shutil.rmtree(source.directory / "00000012")
        holder = await start_source(network, 100, lambda request: select_chunks(source.get_blob(request.root), request))
        stage, endpoint = await create_stage(tmp_path, store, archive, 32), await network.start_node(101)
        for step in (6, 14):
            with pytest.raises(MissingWeightsError, match=f"does not retain step {step}"):
                await stage.open_step(step)
            await stage.download_step(endpoint, step, create_sources([holder]))
        for step in (4, 6):
            assert np.array_equal(await read_weights(stage, step), weights[step])
        with pytest.raises(MissingWeightsError):
            await stage.open_step(14)

    network.run(run_case)


def test_download_of_a_released_step_continues_after_further_snapshots(tmp_path):
    network = Network(tmp_path)

    async def run_case():
        store, archive, weights = await create_stored_run(tmp_path, 32, snapshot_steps=(20,))
        source, requested_roots = Checkpoints(tmp_path / "holder", LAYOUT), []
        history = replica.read_summaries(archive, 1, range(33))
        withheld_roots = {history[7].update_root}

        def serve_chunks(request):
            requested_roots.append(request.root)
            return select_chunks(None if request.root in withheld_roots else source.get_blob(request.root), request)

        sources = create_sources([await start_source(network, 100, serve_chunks)])
        stage, endpoint = await create_stage(tmp_path, store, archive, 22), await network.start_node(101)
        await stage.download_step(endpoint, 7, sources)
        stage._state.step, stage._state.stages[1].history = 32, history[22:]
        await stage.catch_up()
        withheld_roots.clear()
        requested_roots.clear()
        await stage.download_step(endpoint, 7, sources)
        assert set(requested_roots) & {history[4].weights_root, history[5].update_root} == set()
        assert np.array_equal(await read_weights(stage, 7), weights[7])

    network.run(run_case)
