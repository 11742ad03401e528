"""The tiles of an update stay off the disk, and a later process recomputes them for the check of a contribution."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest

from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import TaskSet
from swarmpipe.testbed.node.injection import Injector, drop_unsynced_writes
from swarmpipe.worker.audit.recomputation import Recomputation
from swarmpipe.worker.compute import ComputeThread
from tests.verification.miniature import Miniature
from tests.verification.test_evidence_store import LATE_STEP, apply_retention, get_store, restart_store


@pytest.fixture(autouse=True)
def track_syncs(tmp_path):
    with Injector(tmp_path, "worker").install_hooks():
        yield


def create_swarm(directory, stage_index=1, **options):
    """The saved step of stage_index is on disk."""
    swarm = Miniature(directory, tile_rows=16, **options)
    trainer = swarm.trainers[stage_index]
    checkpoints = Checkpoints(get_checkpoint_directory(directory, stage_index), trainer.layout)
    checkpoints.put_snapshot(trainer.saved)
    checkpoints.serve_step(StepSummary(0, 0.0, b"", trainer.saved.root), b"", has_snapshot=True)
    get_store(swarm, stage_index).find_history = checkpoints.find_history
    return swarm


def create_update(swarm, stage_index=1):
    """Return the id, the root and the tiles of an update whose passes subtract two offsets."""
    update = swarm.create_updates()[stage_index]
    apply_retention(get_store(swarm, stage_index))
    return update.update_id, update.tiles.root, list(update.tiles.chunks)


def restore_tiles(swarm, root, stage_index=1):
    """Return the tiles that a fetch would get, and the events of three concurrent ones."""
    store, events = get_store(swarm, stage_index), []

    async def run_fetches():
        log, compute = SimpleNamespace(emit=lambda event, **_: events.append(event)), ComputeThread()
        recomputation = Recomputation(swarm.directory, store, compute, log, TaskSet())
        try:
            await asyncio.gather(*(recomputation.restore_tiles(root) for _ in range(3)))
        finally:
            compute.stop()

    asyncio.run(run_fetches())
    return (blob := store.get(root)) and list(map(bytes, blob.chunks)), events


def is_on_disk(swarm, payload):
    return any(payload in path.read_bytes() for path in swarm.directory.glob("evidence-1/**/*.blob"))


@pytest.mark.parametrize(
    ("stage_index", "options"),
    [(0, {}), (1, {}), (2, {}), (1, {"precision": "int8", "sequence_chunk_count": 2, "offset_bits": 1})],
)
def test_tiles_of_a_checked_contribution_survive_power_cuts(tmp_path, stage_index, options):
    update_id, root, expected = create_update(swarm := create_swarm(tmp_path, stage_index, **options), stage_index)
    for step in (LATE_STEP, 2 * LATE_STEP):
        drop_unsynced_writes(tmp_path)
        store = restart_store(swarm, stage_index)
        for later_step in (step, step + 10):  # The second call releases the other updates.
            apply_retention(store, later_step, 2, contributed_ids=[update_id])
        assert store.get(root) is None and store.list_evidence_ids() == [update_id]
        assert 0 in store.list_pinned_steps(stage_index, 0)
        assert restore_tiles(swarm, root, stage_index) == (expected, ["tiles_recomputed"])


def test_tiles_are_in_memory_only_while_they_are_unsaved_or_checked(tmp_path):
    update_id, root, expected = create_update(swarm := create_swarm(tmp_path))
    assert not is_on_disk(swarm, expected[0])
    swarm.trainers[1].rebase(0, 2)
    apply_retention(get_store(swarm), 1, 2, contributed_ids=[update_id])
    assert restore_tiles(swarm, root) == (expected, [])
    apply_retention(get_store(swarm), 1, 2, checked_ids=[update_id])
    assert restore_tiles(swarm, root) == (None, []), "a peer's request alone must not cost a replay"
    apply_retention(get_store(swarm), 1, 2, contributed_ids=[update_id])  # as after a failover
    assert restore_tiles(swarm, root) == (expected, ["tiles_recomputed"])


@pytest.mark.parametrize("cause", ["memory", "step"])
def test_tiles_that_a_later_process_could_not_recompute_are_stored(tmp_path, cause):
    swarm = create_swarm(tmp_path)
    if cause == "memory":
        get_store(swarm).heap_budget.max_bytes = 0
    else:
        get_store(swarm).find_history = lambda step: None
    _, root, expected = create_update(swarm)
    drop_unsynced_writes(tmp_path)
    restart_store(swarm)
    assert restore_tiles(swarm, root) == (expected, [])


@pytest.mark.parametrize("cause", ["forgery", "lost step"])
def test_tiles_that_differ_from_their_replay_are_withheld_after_one_attempt(tmp_path, cause):
    swarm = create_swarm(tmp_path, strategies={1: "random_update"} if cause == "forgery" else {})
    _, root, _ = create_update(swarm)
    if cause == "lost step":
        shutil.rmtree(get_checkpoint_directory(tmp_path, 1))
    restart_store(swarm)
    assert [restore_tiles(swarm, root) for _ in range(2)] == [(None, ["recomputation_failed"]), (None, [])]


def test_passing_error_withholds_nothing(tmp_path, monkeypatch):
    def fail_allocation(*arguments):
        raise MemoryError

    _, root, expected = create_update(swarm := create_swarm(tmp_path))
    restart_store(swarm)
    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr("swarmpipe.worker.audit.recomputation.replay_passes", fail_allocation)
        restore_tiles(swarm, root)
    assert restore_tiles(swarm, root)[0] == expected
