import asyncio
import shutil
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.log_position import DivergedLogError
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.sqlite_log import SqliteLog
from tests.storage.support import limit_file_size, open_logs


def execute_script(path, script):
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript(script)


def test_content_survives_reopening(tmp_path):
    path = tmp_path / "odd name?#" / "archive"
    with closing(Archive(path)) as archive:
        assert (archive.count_entries(), archive.load_snapshot(), archive.get_blob(bytes(32))) == (0, None, None)
        archive.append_entries(0, [b"a", b""])
        archive.append_entries(1, [b"", b"c"])
        archive.put_blobs([b"blob", b"blob"])
        archive.save_snapshot(1, b"old", table_rows=[(0, 2, b"old"), (1, "key", b"old")])
        archive.save_snapshot(3, b"new", (), [(0, 1, b"one"), (0, 2, b"two"), (1, "key", b"")], is_incremental=True)
    with closing(Archive(path, read_only=True)) as archive:
        assert archive.count_entries() == 3
        assert archive.read_entries(1, 10) == [b"", b"c"]
        assert archive.read_entries(0, 1) == [b"a"]
        assert archive.get_blob(hash_bytes(b"blob")) == b"blob"
        assert archive.load_snapshot() == (3, b"new", {0: {2: b"two", 1: b"one"}})
        with pytest.raises(OSError, match="readonly"):
            archive.append_entries(3, [b"d"])


def test_gaps_and_conflicts_are_refused(tmp_path):
    with closing(Archive(tmp_path / "archive")) as archive:
        archive.append_entries(0, [b"a"])
        with pytest.raises(ValueError, match="start=2"):
            archive.append_entries(2, [b"c"])
        with pytest.raises(DivergedLogError, match="Entry 0 differs"):
            archive.append_entries(0, [b"x", b"b"])
        assert archive.read_entries(0, 10) == [b"a"]


def test_threads_share_one_archive(tmp_path):
    entries = [b"%d" % index for index in range(40)]
    with closing(Archive(tmp_path / "archive")) as archive, ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda count: archive.append_entries(0, entries[:count]), range(41)))
        assert archive.read_entries(0, 100) == entries


def test_corrupt_blob_and_snapshot_are_missing_until_rewritten(tmp_path):
    with closing(Archive(tmp_path / "archive")) as archive:
        archive.put_blobs([b"blob"])
        archive.save_snapshot(0, b"state")
        execute_script(tmp_path / "archive", "UPDATE blobs SET data = x'00'; UPDATE snapshot SET data = x'00'")
        assert (archive.get_blob(hash_bytes(b"blob")), archive.load_snapshot()) == (None, None)
        archive.put_blobs([b"blob"])
        assert archive.get_blob(hash_bytes(b"blob")) == b"blob"


def test_torn_last_transaction_is_rolled_back_whole(tmp_path):
    with closing(Archive(tmp_path / "archive")) as archive:
        archive.append_entries(0, [b"confirmed"])
        confirmed_size = (tmp_path / "archive-wal").stat().st_size
        archive.append_entries(1, [bytes(5000)] * 4)
        journal = (tmp_path / "archive-wal").read_bytes()
        for size in [*range(confirmed_size, len(journal), 2999), len(journal)]:
            shutil.copy(tmp_path / "archive", tmp_path / f"copy{size}")
            (tmp_path / f"copy{size}-wal").write_bytes(journal[:size].ljust(len(journal), b"\xff"))
            with closing(Archive(tmp_path / f"copy{size}", read_only=True)) as copy:
                assert copy.read_entries(0, 1) == [b"confirmed"]
                assert copy.count_entries() == (5 if size == len(journal) else 1)


def test_archive_recovers_from_a_full_disk(tmp_path):
    entries = [bytes(1 << 20)] * 2
    with closing(Archive(tmp_path / "archive")) as archive:
        with limit_file_size(1 << 20), pytest.raises(OSError, match="archive"):
            archive.append_entries(0, entries)
        assert archive.count_entries() == 0
        archive.append_entries(0, entries)
        assert archive.read_entries(0, 10) == entries


def test_sqlite_log_recovers_from_a_full_disk(tmp_path):
    async def run():
        async with open_logs([SqliteLog(tmp_path / "log")]) as (log,):
            with limit_file_size(1 << 20), pytest.raises(UnavailableError):
                await log.append(0, bytes(1 << 20))
            assert await log.append(0, b"next")
            assert await log.read(0) == [b"next"]

    asyncio.run(run())


@pytest.mark.parametrize("open_file", [Archive, SqliteLog])
def test_newer_and_foreign_files_are_refused_and_a_corrupt_one_is_moved_away(tmp_path, open_file):
    if coroutine := open_file(tmp_path / "newer").close():
        asyncio.run(coroutine)
    (tmp_path / "truncated").write_bytes((tmp_path / "newer").read_bytes()[:5000])
    execute_script(tmp_path / "newer", "PRAGMA user_version = 3")
    execute_script(tmp_path / "foreign", "CREATE TABLE other (value)")
    for name, expected in [("newer", "format version 3"), ("foreign", "not a swarmpipe")]:
        with pytest.raises(UserError, match=expected):
            open_file(tmp_path / name)
    with pytest.raises(UserError, match="corrupt"):
        Archive(tmp_path / "truncated", read_only=True)
    if coroutine := open_file(tmp_path / "truncated").close():
        asyncio.run(coroutine)
    assert (tmp_path / "truncated.corrupt").stat().st_size == 5000


def test_read_only_archive_is_not_created(tmp_path):
    with pytest.raises(UserError, match="Cannot open the archive"):
        Archive(tmp_path / "missing", read_only=True)
    assert list(tmp_path.iterdir()) == []


def test_pinned_reader_keeps_its_content_and_does_not_block_checkpoints(tmp_path):
    with closing(Archive(tmp_path / "archive")) as writer:
        writer.append_entries(0, [b"first"])
        writer.save_snapshot(1, b"state 1", table_rows=[(0, "key", b"row 1")])
        with closing(Archive.open_pinned(tmp_path / "archive")) as reader:
            for index in range(1, 31):
                writer.append_entries(index, [bytes(1 << 20)])
            writer.save_snapshot(31, b"state 31", table_rows=[(0, "key", b"row 31")])
            assert (tmp_path / "archive-wal").stat().st_size <= 8 << 20
            assert (reader.count_entries(), reader.read_entries(0, 9)) == (1, [b"first"])
            assert reader.load_snapshot() == (1, b"state 1", {0: {"key": b"row 1"}})
