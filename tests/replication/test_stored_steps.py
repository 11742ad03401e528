import asyncio
import random

import numpy as np
import pytest

from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.encoding import encode
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.stored_steps import (
    MissingStepError,
    list_step_keys,
    load_step,
    put_snapshot,
    put_update,
)
from swarmpipe.runlog.entries import AuditOutcomes, StageRecord, StepSaved
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.checked_blobs import DamagedFileError
from swarmpipe.store import blobs
from swarmpipe.store.base import DamagedObjectError
from tests.replication.test_catch_up import LAYOUT, train_steps
from tests.store.memory import MemoryStore


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    monkeypatch.setattr(blobs, "PART_BYTES", 10_000)


async def create_stored_run(directory, step_count, snapshot_steps):
    """Return a store with every update and the given snapshots, the archive of the log, and each step's weights."""
    checkpoints, _, history, weights = train_steps(directory / "holder", step_count, retained_steps=step_count)
    store, archive = MemoryStore(), Archive(directory / "archive.sqlite")
    for item in history:
        record = StageRecord(1, item.step, b"", item.update_root, item.weights_root, [], [], b"", [], AuditOutcomes())
        archive.put_blobs([blob := encode(record)])
        archive.append_entries(item.step, [encode(StepSaved(item.step, [hash_bytes(blob)] * 3, 0, 1, 1, 0.01))])
        if item.step:
            await put_update(store, 1, item.step, checkpoints.get_update(item))
        if item.step in snapshot_steps:
            await put_snapshot(store, LAYOUT, item.step, checkpoints.get_snapshot(item))
    return store, archive, weights


@pytest.mark.parametrize("size", [0, 1, 9_999, 10_000, 10_001, 20_000, 95_000])
def test_file_of_any_size_is_read_back(tmp_path, size):
    async def run_case():
        store, data = MemoryStore(), random.Random(size).randbytes(size)
        await blobs.put_file(store, "a/b", [data[:7], b"", data[7:]])
        assert await blobs.download_file(store, "a/b", tmp_path / "copy")
        assert (tmp_path / "copy").read_bytes() == data
        assert list(store.objects)[-1] == "a/b/000000"
        await store.delete("a/b/000000")
        assert not await blobs.has_file(store, "a/b")
        assert not await blobs.download_file(store, "a/b", tmp_path / "other")

    asyncio.run(run_case())


def test_listed_keys_suffice_to_rebuild_each_step(tmp_path):
    async def run_case():
        store, archive, weights = await create_stored_run(tmp_path, 10, snapshot_steps=(0, 4))
        for step in range(11):
            copy = MemoryStore()
            copy.objects = {key: store.objects[key] for key in await list_step_keys(store, archive, LAYOUT, step)}
            saved = await load_step(copy, archive, Checkpoints(tmp_path / f"cache-{step}", LAYOUT), step)
            assert np.array_equal(saved.read_weights(step), weights[step])
        with pytest.raises(MissingStepError, match="does not retain step 3"):
            await load_step(copy, archive, Checkpoints(tmp_path / "cache", LAYOUT), 3)
        with pytest.raises(MissingStepError, match="has no step 11"):
            await load_step(store, archive, Checkpoints(tmp_path / "cache", LAYOUT), 11)

    asyncio.run(run_case())


def test_damaged_chunk_is_never_stored():
    store, update = MemoryStore(), Blob([b"a", b"b"])
    with pytest.raises(DamagedFileError):
        asyncio.run(put_update(store, 0, 1, Blob([b"a", b"c"], update.digests)))
    assert not store.objects


@pytest.mark.parametrize("fault", ["released", "incomplete", "damaged"])
def test_previous_snapshot_replaces_one_that_proves_unreadable(tmp_path, monkeypatch, fault):
    async def run_case():
        store, archive, weights = await create_stored_run(tmp_path, 6, snapshot_steps=(0, 4))
        keys, get = [key for key in sorted(store.objects) if "0004/snapshot" in key], store.get

        async def get_after_fault(key):
            if key == keys[1] and fault == "damaged":
                raise DamagedObjectError(f"{key} is damaged")
            for lost_key in {"released": keys, "incomplete": keys[1:]}.get(fault, ()) if key == keys[0] else ():
                store.objects.pop(lost_key, None)
            return await get(key)

        monkeypatch.setattr(store, "get", get_after_fault)
        saved = await load_step(store, archive, Checkpoints(tmp_path / "cache", LAYOUT), 6)
        assert np.array_equal(saved.read_weights(6), weights[6])

    asyncio.run(run_case())


def test_damaged_update_is_reported_as_damage(tmp_path, monkeypatch):
    async def run_case():
        store, archive, _ = await create_stored_run(tmp_path, 6, snapshot_steps=(0, 4))
        get = store.get

        async def get_unless_damaged(key):
            if "0005/update" in key:
                raise DamagedObjectError(f"{key} is damaged")
            return await get(key)

        monkeypatch.setattr(store, "get", get_unless_damaged)
        with pytest.raises(DamagedObjectError, match="0005/update"):
            await load_step(store, archive, Checkpoints(tmp_path / "cache", LAYOUT), 6)

    asyncio.run(run_case())
