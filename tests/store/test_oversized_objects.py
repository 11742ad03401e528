"""A file that is longer than any object is damaged, and is never read into memory."""

import contextlib
import math
import os
import tracemalloc

import pytest

from swarmpipe.store.base import MAX_STORED_BYTES, DamagedObjectError
from swarmpipe.store.directory import ObjectDirectory
from swarmpipe.store.messages import ObjectCopy
from swarmpipe.transport.connection import DEFAULT_MAX_FRAME_BYTES
from tests.store.contract import run_async
from tests.store.mock_bucket import open_mock_store


@pytest.mark.parametrize("max_bytes", [0, math.inf])
def test_oversized_file_is_damaged_until_a_put_replaces_it(tmp_path, max_bytes):
    with contextlib.closing(ObjectDirectory(tmp_path)) as directory:
        directory.write_object("a/1", 1, b"data")
        os.truncate(directory.get_object_path("a/1"), 8 * MAX_STORED_BYTES)
        tracemalloc.start()
        copy, (_, peak_bytes) = directory.read_object("a/1", max_bytes), tracemalloc.get_traced_memory()
        tracemalloc.stop()
        assert copy == ObjectCopy(1) and directory.damaged_keys == {"a/1"} and peak_bytes < MAX_STORED_BYTES
        directory.write_object("a/1", 1, b"data")
        assert directory.read_object("a/1", 4).data == b"data" and not directory.damaged_keys


def test_object_that_fills_a_frame_is_intact(tmp_path):
    with contextlib.closing(ObjectDirectory(tmp_path)) as directory:
        directory.write_object("records/1", 1, data := bytes(DEFAULT_MAX_FRAME_BYTES))
        assert directory.read_object("records/1", math.inf).data == data


@run_async
async def test_oversized_object_in_a_bucket_is_damaged_until_a_put_replaces_it():
    with open_mock_store() as (store, server):
        await store.put("a/1", b"data")
        (path,) = server.objects
        server.objects[path] = bytes(2 * MAX_STORED_BYTES)
        tracemalloc.start()
        try:
            with pytest.raises(DamagedObjectError, match="a/1 in the store"):
                await store.get("a/1")
            _, peak_bytes = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
        assert peak_bytes < MAX_STORED_BYTES and store.list_damaged_keys() == ["a/1"]
        await store.put("a/1", b"data")
        assert await store.get("a/1") == b"data"


@run_async
async def test_object_in_a_bucket_that_fills_a_frame_is_intact():
    with open_mock_store() as (store, _):
        await store.put("records/1", data := bytes(DEFAULT_MAX_FRAME_BYTES))
        assert await store.get("records/1") == data
