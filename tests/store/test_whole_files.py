"""A file counts only with all of its parts."""

import pytest

from swarmpipe.store import blobs
from swarmpipe.store.base import AbsentObjectError
from tests.store.contract import run_async
from tests.store.memory import MemoryStore

PART_BYTES = 100


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    monkeypatch.setattr(blobs, "PART_BYTES", PART_BYTES)


@pytest.mark.parametrize("size", [0, 92, 99, 100, 101, 200, 299, 300, 350])
@run_async
async def test_file_without_any_one_part_does_not_exist(tmp_path, size):
    await blobs.put_file(store := MemoryStore(), "a/b", [bytes(size)])
    part_keys = sorted(store.objects)
    await store.put("a/b/notes.txt", b"")
    assert await blobs.list_files(store, "a/") == ["a/b"] and await blobs.confirm_file(store, "a/b")
    assert await blobs.list_file_keys(store, "a/b") == part_keys[::-1]
    for key in part_keys:
        data = store.objects.pop(key)
        assert not await blobs.list_files(store, "a/") and not await blobs.list_file_keys(store, "a/b")
        assert not await blobs.confirm_file(store, "a/b")
        if key != part_keys[0]:
            with pytest.raises(AbsentObjectError, match=key):
                await blobs.download_file(store, "a/b", tmp_path / "copy")
        store.objects[key] = data


@run_async
async def test_listing_reads_no_part():
    await blobs.put_file(store := MemoryStore(), "a/b", [bytes(350)])
    store.get = None
    assert await blobs.list_files(store, "a/") == ["a/b"]
