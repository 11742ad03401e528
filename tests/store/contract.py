"""What every form of the store must do."""

import asyncio
import functools
import os
import random

from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.store.base import MAX_OBJECT_BYTES


def run_async(test):
    @functools.wraps(test)
    def run_test(*args, **kwargs):
        run_event_loop(test(*args, **kwargs))

    return run_test


async def check_contract(store, can_delete=True):
    large = random.Random(0).randbytes(MAX_OBJECT_BYTES)
    objects = {"a/empty": b"", "a/large": large, "a/b/c": b"1", "a/b-c": b"2", "a/b0": b"3", "ab/d": b"4"}
    assert await store.get("a/b/c") is None and await store.list_keys("") == []
    for _ in range(2):
        await asyncio.gather(*(store.put(key, data) for key, data in objects.items()))
    assert {key: await store.get(key) for key in objects} == objects
    assert await store.list_keys("") == sorted(objects)
    assert [await store.get_byte_count(key) for key in (*objects, "a/never")] == [*map(len, objects.values()), None]
    for limit in range(1, len(objects) + 2):
        assert await store.list_keys("", limit=limit) == sorted(objects)[:limit]
    for start_after in ("", "a/b", "a/b-c", "a/b/", "a/b/c", "a/c", "a/z", "b"):
        expected = sorted(key for key in objects if key.startswith("a/") and key > start_after)
        assert await store.list_keys("a/", start_after) == expected, start_after
    for _ in range(2 * can_delete):
        await store.delete("a/b/c")
        await store.delete("a/never")
        assert await store.get("a/b/c") is None and await store.list_keys("a/b/") == []
        await store.put("a/b/c", b"1")
        assert await store.get("a/b/c") == b"1"


async def check_paged_listing(store):
    keys = [f"many/{index // 700}/{index:05}" for index in range(2100)]
    await map_concurrently(lambda key: store.put(key, b""), keys)
    for key in keys[995:1005]:
        await store.delete(key)
    del keys[995:1005]
    assert await store.list_keys("many/") == keys
    assert await store.list_keys("many/", keys[49]) == keys[50:]
    assert await store.list_keys("many/", keys[49], 1500) == keys[50:1550]


def set_environment(environment):
    os.environ.update(environment)
