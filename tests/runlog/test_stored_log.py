"""Reading the log's copy from a store that also has entries which nobody acknowledged."""

import pytest

from swarmpipe.protocol.log_position import DivergedLogError, LogPosition
from swarmpipe.runlog import stored_log
from swarmpipe.runlog.stored_log import append_entries, fetch_entries, put_entry, write_marker
from swarmpipe.runtime.errors import UnavailableError
from tests.store.contract import run_async
from tests.store.memory import MemoryStore

ENTRIES = [b"%d" % index for index in range(7)]


@pytest.fixture(autouse=True)
def use_small_directories(monkeypatch):
    monkeypatch.setattr(stored_log, "DIRECTORY_ENTRY_COUNT", 3)


async def create_store(entry_count):
    await write_marker(store := MemoryStore(), 9)
    await append_entries(store, 9, LogPosition(), ENTRIES[:entry_count])
    return store


async def read_log(store):
    entries, position = [], LogPosition()
    while page := await fetch_entries(store, position):
        for entry in page:
            entries.append(entry)
            position = position.add_entry(entry)
    return entries, position


@pytest.mark.parametrize("entry_count", range(6))
@run_async
async def test_entry_of_a_lost_ordered_log_is_skipped_once_another_has_a_successor(entry_count):
    _, position = await read_log(store := await create_store(entry_count))
    await put_entry(store, 9, position, b"on a minority")
    position = await put_entry(store, 9, position, ENTRIES[entry_count])
    with pytest.raises(DivergedLogError, match=f"several contents for entry {entry_count}"):
        await read_log(store)
    await put_entry(store, 9, position, ENTRIES[entry_count + 1])
    assert (await read_log(store))[0] == ENTRIES[: entry_count + 2]


@run_async
async def test_restore_keeps_the_entry_that_it_adopted_against_that_of_an_interrupted_one():
    _, position = await read_log(store := await create_store(2))
    end = await put_entry(store, 9, position, b"late")
    await write_marker(store, 11)
    await append_entries(store, 11, end, [b"second restore"])
    await put_entry(store, 10, position, b"first restore")
    assert (await read_log(store))[0] == [*ENTRIES[:2], b"late", b"second restore"]
    with pytest.raises(DivergedLogError, match="does not end after 3"):
        await append_entries(store, 11, end, [b"again"])


@pytest.mark.parametrize("lost_indices", [[0], [2], [3], [3, 4, 5]])
@run_async
async def test_gap_is_not_taken_for_the_end(lost_indices):
    keys = await (store := await create_store(7)).list_keys("log/")
    for index in lost_indices:
        await store.delete(keys[index])
    with pytest.raises(UnavailableError, match=f"lacks entry {lost_indices[0]} of the log"):
        await read_log(store)
