"""A damaged or unreadable checkpoint file counts as missing: it is never read as weights, and is fetched again."""

import errno
import os

import numpy as np
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.peer_messages import FetchChunks
from swarmpipe.protocol.session_messages import Sources, StepSummary
from swarmpipe.replication.catch_up import StageFollower
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.download import select_chunks
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage import files
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES
from swarmpipe.transport.connection import DEFAULT_MAX_FRAME_BYTES
from tests.replication.test_catch_up import LAYOUT, create_follower, start_holder, start_source, train_steps
from tests.transport.network import Network


def find_file(directory, root):
    (path,) = directory.glob(f"*/{root.hex()}.blob")
    return path


def flip_bit(path, offset):
    with path.open("r+b") as file:
        position = file.seek(offset, os.SEEK_END if offset < 0 else os.SEEK_SET)
        value = file.read(1)[0]
        file.seek(position)
        file.write(bytes([value ^ 1]))


def create_large_step(directory, vocabulary_size):
    values = {"model": "tiny", "stage_count": 2, "width": 128, "vocabulary_size": vocabulary_size}
    layout = create_layout(create_config(values | {"tile_rows": vocabulary_size, "initial_weights": "model"}), 0)
    saved, checkpoints = SavedWeights(layout), Checkpoints(directory, layout)
    checkpoints.create_initial_step(saved)
    return saved, checkpoints, [StepSummary(0, 0.0, b"", saved.root)]


@pytest.mark.parametrize("damage", ["version", "read_error"])
def test_restarted_node_fetches_a_damaged_update_again(tmp_path, monkeypatch, damage):
    _, _, history, weights = train_steps(tmp_path / "holder", 7)
    train_steps(tmp_path / "returner", 7)
    path, open_shared = find_file(tmp_path / "returner", history[6].update_root), files.open_shared
    network, inode = Network(tmp_path), path.stat().st_ino

    def open_unless_damaged(other_path):
        if other_path == path and path.stat().st_ino == inode:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return open_shared(other_path)

    flip_bit(path, 9) if damage == "version" else monkeypatch.setattr(files, "open_shared", open_unless_damaged)

    async def run_case():
        follower = await create_follower(network, 101, tmp_path / "returner")
        assert follower.checkpoints.list_held_steps(history) == list(range(6))
        contact, _ = await start_holder(network, 100, tmp_path / "holder", history)
        await follower.catch_up(Sources(history, [contact]))

    network.run(run_case)
    assert np.array_equal(Checkpoints(tmp_path / "returner", LAYOUT).restore(history), weights[7])


@pytest.mark.parametrize("damage", ["flip", "truncation"])
def test_open_snapshot_that_is_damaged_yields_no_weights(tmp_path, damage):
    saved, checkpoints, history = create_large_step(tmp_path, MAX_HEAP_BYTES // (4 * 128))
    path = find_file(tmp_path, saved.root)
    flip_bit(path, -1) if damage == "flip" else os.truncate(path, path.stat().st_size - 1)
    with pytest.raises(UnavailableError, match="damaged or unreadable"):
        saved.read_weights(0)
    assert saved.is_damaged and checkpoints.list_held_steps(history) == []


def test_snapshot_that_failed_to_load_is_no_longer_listed(tmp_path):
    checkpoints, _, history, _ = train_steps(tmp_path, 6)
    flip_bit(find_file(tmp_path, history[4].weights_root), -1)
    assert checkpoints.restore(history[4:]) is None
    assert checkpoints.list_held_steps(history[4:]) == []


def test_early_step_is_rebuilt_from_updates_if_nobody_serves_its_snapshot(tmp_path, monkeypatch):
    checkpoints, _, history, weights = train_steps(tmp_path / "holder", 7)
    monkeypatch.setattr(StageFollower, "_is_snapshot_smaller", lambda *_: True)
    network = Network(tmp_path)

    async def run_case():
        contact = await start_source(network, 100, lambda r: select_chunks(checkpoints.get_blob(r.root), r))
        follower = await create_follower(network, 101, tmp_path / "joiner")
        await follower.catch_up(Sources(history[:4], [contact]))
        assert np.array_equal(follower.saved.read_weights(3), weights[3])

    network.run(run_case)


def test_step_is_rebuilt_from_a_snapshot_between_two_snapshot_steps(tmp_path):
    complete, _, history, weights = train_steps(tmp_path / "complete", 15)
    checkpoints, network = Checkpoints(tmp_path / "holder", LAYOUT), Network(tmp_path)
    checkpoints.put_snapshot(complete.rebuild_step(history[:14]))
    for summary in history[14:]:
        checkpoints.put_update(summary.step, complete.get_update(summary))

    async def run_case():
        contact = await start_source(network, 100, lambda r: select_chunks(checkpoints.get_blob(r.root), r))
        follower = await create_follower(network, 101, tmp_path / "joiner")
        await follower.catch_up(Sources(history[6:], [contact]))
        assert np.array_equal(follower.saved.read_weights(15), weights[15])

    network.run(run_case)


def test_tile_above_the_default_frame_limit_is_downloaded(tmp_path):
    saved, checkpoints, history = create_large_step(tmp_path / "holder", 3 * DEFAULT_MAX_FRAME_BYTES // (8 * 128))
    network = Network(tmp_path)

    async def run_case():
        holder = StageFollower(await network.start_node(100), saved, checkpoints)
        holder.endpoint.register(FetchChunks, lambda _, r: select_chunks(checkpoints.get_blob(r.root), r), ["worker"])
        joiner_checkpoints = Checkpoints(tmp_path / "joiner", saved.layout)
        joiner = StageFollower(await network.start_node(101), SavedWeights(saved.layout), joiner_checkpoints)
        await joiner.catch_up(Sources(history, [holder.endpoint.contact]))
        assert joiner.durable_step == 0

    network.run(run_case)
