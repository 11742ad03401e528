"""Both log backends and the archive verify the chained hash of their entries."""

import asyncio
import itertools
import sqlite3
import uuid
from contextlib import closing
from functools import reduce

import pytest

from swarmpipe.protocol.log_position import DivergedLogError, LogPosition
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.archive import Archive, DamagedArchiveError
from swarmpipe.storage.etcd_log import EtcdLog
from swarmpipe.storage.log import CompactedError
from swarmpipe.storage.sqlite_log import SqliteLog
from swarmpipe.testbed.etcd.cluster import DEFAULT_FLAGS
from tests.storage.support import open_etcd_logs, open_logs, retry_until_available, start_cluster
from tests.storage.test_archive import execute_script

ENTRIES = [b"zero", b"one", b"two", b"three"]


def compute_position(entries):
    return reduce(LogPosition.add_entry, entries, LogPosition())


@pytest.fixture(params=["sqlite", "etcd"])
def run_with_log(request, tmp_path):
    if request.param == "sqlite":
        log = SqliteLog(tmp_path / "log")
    else:
        log = EtcdLog(request.getfixturevalue("cluster").client_urls, uuid.uuid4().hex)

    async def run_case(case):
        async with open_logs([log]):
            await case(log)

    return lambda case: asyncio.run(run_case(case))


async def append_entries(log, entries, start=0):
    for index in range(start, len(entries)):
        digest = compute_position(entries[: index + 1]).digest
        assert await retry_until_available(log.append, index, entries[index], digest)


async def read_after(log, entries):
    return await retry_until_available(log.read, len(entries), 256, compute_position(entries).digest)


@pytest.mark.parametrize("compacted_count", [0, 3])
def test_log_refuses_a_reader_with_a_longer_or_another_history(run_with_log, compacted_count):
    async def run_case(log):
        await append_entries(log, ENTRIES)
        await retry_until_available(log.compact, compacted_count)
        assert await read_after(log, ENTRIES[:3]) == ENTRIES[3:]
        assert await read_after(log, ENTRIES) == []
        for history in ([*ENTRIES, b"lost"], [b"other", *ENTRIES[1:]], [b"other", *ENTRIES[1:3]]):
            with pytest.raises(DivergedLogError, match="the log lacks entry"):
                await read_after(log, history)

    run_with_log(run_case)


def test_log_entry_that_does_not_match_its_digest_counts_as_missing(run_with_log):
    async def run_case(log):
        await append_entries(log, ENTRIES[:2])
        assert await retry_until_available(log.append, 2, b"twp", compute_position(ENTRIES[:3]).digest)
        with pytest.raises(CompactedError) as error:
            await read_after(log, ENTRIES[:1])
        assert error.value.first_index == 3

    run_with_log(run_case)


def test_log_continues_entries_without_digests(run_with_log):
    async def run_case(log):
        for index in range(2):
            assert await retry_until_available(log.append, index, ENTRIES[index])
        await append_entries(log, ENTRIES, start=2)
        assert await read_after(log, []) == ENTRIES

    run_with_log(run_case)


@pytest.mark.parametrize("written_count", [0, 1])
def test_restored_log_starts_at_the_end_of_the_archive(run_with_log, written_count):
    async def run_case(log):
        await append_entries(log, ENTRIES[:written_count])
        await retry_until_available(log.skip_entries, compute_position(ENTRIES[:3]))
        with pytest.raises(DivergedLogError):
            await read_after(log, [b"other", *ENTRIES[1:3]])
        await append_entries(log, ENTRIES, start=3)
        await retry_until_available(log.skip_entries, compute_position(ENTRIES[:3]))  # by a later coordinator
        assert await read_after(log, ENTRIES[:3]) == ENTRIES[3:]
        with pytest.raises(CompactedError) as error:
            await read_after(log, [])
        assert error.value.first_index == 3

    run_with_log(run_case)


@pytest.mark.parametrize("index", [0, 2, 3])
@pytest.mark.parametrize(
    "damage",
    [
        "UPDATE entries SET data = CAST('twp' AS BLOB)",
        "UPDATE entries SET data = 7",
        "DELETE FROM entries",
        "UPDATE digests SET digest = zeroblob(32)",
        "DELETE FROM digests",
    ],
)
def test_damaged_archive_entry_is_never_returned_and_only_the_original_repairs_it(tmp_path, damage, index):
    with closing(Archive(tmp_path / "archive")) as archive:
        archive.append_entries(0, ENTRIES)
        execute_script(archive.path, f"{damage} WHERE entry_index = {index}")
        with pytest.raises(DamagedArchiveError, match=f"log entry {index}"):
            archive.read_entries(0, 10)
        assert archive.find_damaged_index() == index
        assert archive.repair_entries(index, [b"other"]) == 0
        assert archive.repair_entries(index, [ENTRIES[index]]) == 1
        assert (archive.find_damaged_index(), archive.read_entries(0, 10)) == (None, ENTRIES)
        assert archive.read_position() == compute_position(ENTRIES)


def test_full_database_can_be_read_and_compacted(tmp_path):
    async def run_case(urls):
        async with open_etcd_logs(urls, urls) as (log, restarted_log):
            await append_entries(log, ENTRIES)
            with pytest.raises(UnavailableError, match="NOSPACE"):
                for index in itertools.count(len(ENTRIES)):
                    await retry_until_available(log.append, index, bytes(1 << 16), timeout_s=10)
            assert await retry_until_available(restarted_log.read, 0, len(ENTRIES)) == ENTRIES
            await retry_until_available(restarted_log.compact, 2)
            with pytest.raises(CompactedError):
                await retry_until_available(restarted_log.read, 0)

    with start_cluster(tmp_path, flags=[*DEFAULT_FLAGS, f"--quota-backend-bytes={1 << 18}"]) as cluster:
        asyncio.run(run_case(cluster.client_urls))


def test_commits_flush_the_cache_of_the_disk(tmp_path, monkeypatch):
    connections, connect = [], sqlite3.connect

    def record_connection(*arguments, **options):
        connections.append(connect(*arguments, **options))
        return connections[-1]

    monkeypatch.setattr(sqlite3, "connect", record_connection)
    with closing(Archive(tmp_path / "archive")):
        assert connections[0].execute("PRAGMA fullfsync").fetchone() == (1,)


def test_missing_last_row_of_the_sqlite_log_is_not_its_end(tmp_path):
    async def run_case():
        async with open_logs([SqliteLog(tmp_path / "log")]) as (log,):
            await append_entries(log, ENTRIES)
            execute_script(tmp_path / "log", "DELETE FROM entries WHERE entry_index = 3")
            with pytest.raises(CompactedError):
                await read_after(log, ENTRIES[:2])

    asyncio.run(run_case())
