import asyncio
from unittest import mock

import numpy as np
import pytest

from swarmpipe.compression.tiles import encode_tile
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.session_messages import Sources, StepSummary
from swarmpipe.replication import download
from swarmpipe.replication.catch_up import StageFollower
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runtime.errors import UnavailableError
from tests.transport.network import Network

CONFIG = create_config({"model": "tiny", "stage_count": 3, "snapshot_steps": 4})
LAYOUT = create_layout(CONFIG, 1)


def train_steps(directory, step_count, retained_steps=0):
    """Return a holder's checkpoints, the history, and the weights of each step."""
    saved, generator = SavedWeights(LAYOUT), np.random.default_rng(0)
    checkpoints = Checkpoints(directory, LAYOUT, retained_steps)
    checkpoints.create_initial_step(saved)
    history, weights = [StepSummary(0, 0.0, b"", saved.root)], [saved.read_weights(0)]
    for step in range(1, step_count + 1):
        shapes = [(tile.row_count, tile.column_count) for tile in LAYOUT.tiles]
        update = Blob(
            [encode_tile(generator.standard_normal(s, np.float32), CONFIG.optimizer.published_bits) for s in shapes]
        )
        checkpoints.put_update(step, update)
        saved.advance(StepSummary(step, 0.01, update.root, b""), update)
        if checkpoints.is_snapshot_step(step):
            checkpoints.put_snapshot(saved)
        history.append(StepSummary(step, 0.01, update.root, saved.root))
        weights.append(saved.read_weights(step))
    return checkpoints, saved, history, weights


def test_recent_steps_are_rebuilt_in_memory_and_on_disk(tmp_path):
    _, saved, history, weights = train_steps(tmp_path, 14)
    np.testing.assert_allclose(saved.read_weights(11), weights[11], atol=1e-6)
    with pytest.raises(UnavailableError):
        saved.read_weights(2)
    reopened = Checkpoints(tmp_path, LAYOUT)
    assert sorted(int(path.name) for path in tmp_path.iterdir()) == [8, 12]
    for step in (8, 11, 14):
        assert np.array_equal(reopened.restore(history[: step + 1]), weights[step])


def test_corrupt_snapshot_is_rebuilt_from_the_previous_one(tmp_path):
    checkpoints, _, history, weights = train_steps(tmp_path, 14)
    path = tmp_path / "00000012" / f"{history[12].weights_root.hex()}.blob"
    path.write_bytes(path.read_bytes()[:-4] + b"flip")
    assert np.array_equal(checkpoints.restore(history), weights[14])


async def start_source(network, node_id, serve):
    endpoint = await network.start_node(node_id)
    endpoint.register(FetchChunks, lambda _, request: serve(request), ["worker"])
    return endpoint.contact


async def create_follower(network, node_id, directory):
    return StageFollower(await network.start_node(node_id), SavedWeights(LAYOUT), Checkpoints(directory, LAYOUT))


def test_joiner_ignores_corrupt_and_frozen_sources(tmp_path, monkeypatch):
    monkeypatch.setattr(download, "REQUEST_BYTES", 1)
    checkpoints, _, history, weights = train_steps(tmp_path / "holder", 14)
    network = Network(tmp_path)

    def serve(request):
        return download.select_chunks(checkpoints.get_blob(request.root), request)

    def serve_corrupt(request):
        reply = serve(request)
        return Chunks([bytes(len(chunk)) for chunk in reply.chunks], reply.digests)

    async def run_case():
        handlers = (serve, serve_corrupt, lambda request: asyncio.sleep(600))
        contacts = [await start_source(network, 100 + index, handler) for index, handler in enumerate(handlers)]
        follower = await create_follower(network, 200, tmp_path / "joiner")
        await follower.catch_up(Sources(history[4:], contacts))
        assert follower.durable_step == 14

    network.run(run_case)
    assert np.array_equal(Checkpoints(tmp_path / "joiner", LAYOUT).restore(history), weights[14])


def test_interrupted_download_resumes_in_a_new_process(tmp_path, monkeypatch):
    monkeypatch.setattr(download, "REQUEST_BYTES", 1)
    checkpoints, _, history, weights = train_steps(tmp_path / "holder", 12)
    network, served_indices, limit = Network(tmp_path), [], [3]

    def serve(request):
        if request.stop and len(served_indices) >= limit[0]:
            raise UnavailableError("the source left")
        served_indices.extend(range(request.start, request.stop))
        return download.select_chunks(checkpoints.get_blob(request.root), request)

    async def run_case():
        sources = Sources(history[9:], [await start_source(network, 100, serve)])
        with pytest.raises(UnavailableError):
            await (await create_follower(network, 200, tmp_path / "joiner")).catch_up(sources)
        limit[0] = 100
        follower = await create_follower(network, 201, tmp_path / "joiner")
        await follower.catch_up(sources)
        assert np.array_equal(follower.saved.read_weights(12), weights[12])

    network.run(run_case)
    assert sorted(served_indices) == list(range(len(LAYOUT.tiles)))


def test_returning_worker_downloads_a_snapshot_when_its_next_updates_are_deleted(tmp_path):
    checkpoints, _, history, weights = train_steps(tmp_path / "holder", 13)
    train_steps(tmp_path / "returner", 5)
    network = Network(tmp_path)

    async def run_case():
        contact = await start_source(network, 100, lambda r: download.select_chunks(checkpoints.get_blob(r.root), r))
        follower = await create_follower(network, 200, tmp_path / "returner")
        await follower.catch_up(Sources(history[4:], [contact]))
        assert np.array_equal(follower.saved.read_weights(13), weights[13])

    network.run(run_case)


def test_many_updates_share_one_open_request_a_source(tmp_path):
    checkpoints, _, history, weights = train_steps(tmp_path / "holder", 7)
    network, open_counts = Network(tmp_path), [0]

    async def serve(request):
        if not request.needs_digests:
            open_counts.append(open_counts[-1] + 1)
            await asyncio.sleep(0.02)
            open_counts.append(open_counts[-1] - 1)
        return download.select_chunks(checkpoints.get_blob(request.root), request)

    async def run_case():
        follower = await create_follower(network, 200, tmp_path / "joiner")
        await follower.catch_up(Sources(history, [await start_source(network, 100, serve)]))
        assert np.array_equal(follower.saved.read_weights(7), weights[7])

    network.run(run_case)
    assert open_counts == [0, 1] * 4 + [0]


async def start_holder(network, node_id, directory, history):
    """Return the contact and the requested roots of a replica that follows each step from the files in directory."""
    endpoint, roots = await network.start_node(node_id), set()
    holder = StageFollower(endpoint, SavedWeights(LAYOUT), Checkpoints(directory, LAYOUT))
    held_steps = holder.checkpoints.list_held_steps(history)
    for index in [index for index, summary in enumerate(history) if summary.step in held_steps]:
        await holder.catch_up(Sources(history[: index + 1], []))

    def serve(request):
        roots.add(request.root)
        return download.select_chunks(holder.checkpoints.get_blob(request.root), request)

    holder.endpoint.register(FetchChunks, lambda _, request: serve(request), ["worker"])
    return holder.endpoint.contact, roots


def test_joiner_downloads_the_latest_step_without_updates_even_after_a_commit(tmp_path):
    _, _, history, weights = train_steps(tmp_path / "holder", 15)
    network = Network(tmp_path)

    async def run_case():
        contact, roots = await start_holder(network, 100, tmp_path / "holder", history)
        joiner = await create_follower(network, 101, tmp_path / "joiner")
        await joiner.catch_up(Sources(history[:15], [contact]))
        assert roots == {history[14].weights_root}
        await joiner.catch_up(Sources(history, [contact]))
        assert np.array_equal(Checkpoints(tmp_path / "joiner", LAYOUT).restore(history), weights[15])

    network.run(run_case)


def test_downloaded_step_is_durable_only_once_its_snapshot_is_written(tmp_path):
    _, _, history, weights = train_steps(tmp_path / "holder", 15)
    network = Network(tmp_path)

    async def run_case():
        sources = Sources(history, [(await start_holder(network, 100, tmp_path / "holder", history))[0]])
        joiner = await create_follower(network, 101, tmp_path / "joiner")
        with (
            mock.patch.object(Checkpoints, "store_snapshot", side_effect=OSError("full")),
            pytest.raises(OSError, match="full"),
        ):
            await joiner.catch_up(sources)
        assert joiner.durable_step == -1
        await joiner.catch_up(sources)
        assert np.array_equal(Checkpoints(tmp_path / "joiner", LAYOUT).restore(history), weights[15])

    network.run(run_case)


@pytest.mark.parametrize("held_step", [None, 13], ids=["joiner", "lagging replica"])
def test_step_is_recovered_from_a_joiner_that_has_no_earlier_one(tmp_path, held_step):
    _, saved, history, weights = train_steps(tmp_path / "holder", 15)
    Checkpoints(tmp_path / "joiner", LAYOUT).put_snapshot(saved)
    network = Network(tmp_path)

    async def run_case():
        sources = Sources(history[6:], [(await start_holder(network, 100, tmp_path / "joiner", history))[0]])
        endpoint, checkpoints = await network.start_node(101), Checkpoints(tmp_path / "other", LAYOUT)
        follower = StageFollower(endpoint, SavedWeights(LAYOUT), checkpoints)
        if held_step:
            train_steps(tmp_path / "other", held_step)
            follower.checkpoints = Checkpoints(tmp_path / "other", LAYOUT)
            with pytest.raises(UnavailableError):
                await follower.catch_up(sources)
            assert follower.durable_step == held_step, "one failure may be transient"
        await follower.catch_up(sources)
        assert np.array_equal(follower.saved.read_weights(15), weights[15])

    network.run(run_case)


def test_returning_worker_hashes_only_snapshot_steps_and_the_latest_available_step(tmp_path):
    _, saved, history, weights = train_steps(tmp_path / "holder", 7)
    train_steps(tmp_path / "returner", 1)
    network, hashed_steps = Network(tmp_path), []

    async def run_case():
        contact, _ = await start_holder(network, 100, tmp_path / "holder", history)
        follower = await create_follower(network, 101, tmp_path / "returner")
        follower.on_step = lambda summary: hashed_steps.append(summary.step)
        with pytest.raises(UnavailableError):
            await follower.catch_up(Sources([*history, StepSummary(8, 0.01, bytes(32), bytes(32))], [contact]))
        assert hashed_steps == [0, 4, 7]
        assert follower.checkpoints.get_blob(history[6].weights_root) is None
        served = follower.checkpoints.get_blob(saved.root)
        assert (served.root, b"".join(served.chunks)) == (saved.root, weights[7].tobytes())

    network.run(run_case)


@pytest.mark.parametrize("is_snapshot_smaller", [False, True])
def test_returning_worker_fetches_the_smaller_of_updates_and_snapshot(tmp_path, is_snapshot_smaller):
    checkpoints, _, history, _ = train_steps(tmp_path / "returner", 3)
    max_update_count = 4 * LAYOUT.parameter_count // sum(map(len, checkpoints.get_update(history[3]).chunks))
    step = 3 + max_update_count + is_snapshot_smaller
    checkpoints, _, history, weights = train_steps(tmp_path / "holder", step, retained_steps=step)
    network, roots = Network(tmp_path), set()

    def serve(request):
        roots.add(request.root)
        return download.select_chunks(checkpoints.get_blob(request.root), request)

    async def run_case():
        await StageFollower(await network.start_node(99), SavedWeights(LAYOUT), checkpoints).catch_up(
            Sources(history, [])
        )
        follower = await create_follower(network, 101, tmp_path / "returner")
        await follower.catch_up(Sources(history, [await start_source(network, 100, serve)]))
        assert np.array_equal(follower.checkpoints.restore(history), weights[step])

    network.run(run_case)
    update_roots = {summary.update_root for summary in history[4:]}
    assert roots == ({history[step].weights_root} if is_snapshot_smaller else update_roots)
