"""The listing of the published releases."""

import asyncio

import pytest

from swarmpipe.protocol.encoding import encode
from swarmpipe.store.releases import INDEX_PREFIX, ReleaseIndex, fetch_latest_index, get_index_key
from tests.store.memory import MemoryStore


@pytest.mark.parametrize("name", ["notes.txt", "0000000000000001.bak"])
def test_key_of_another_program_hides_no_release(name):
    store, index = MemoryStore(), ReleaseIndex(1, "1.0.0", {}, [])
    store.objects |= {get_index_key(index.serial): encode(index), INDEX_PREFIX + name: b"text"}
    assert asyncio.run(fetch_latest_index(store)) == asyncio.run(fetch_latest_index(store, index)) == index
