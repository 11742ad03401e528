"""A coordinator rebuilds the ledger's index once a read has found a damaged row."""

import asyncio

import pytest

from swarmpipe.runlog import ledger_index, replica
from swarmpipe.runlog.ledger_index import LedgerIndex
from swarmpipe.runlog.replica import LogReplica
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.archive import Archive, DamagedArchiveError
from tests.ledger.run_log import RunLog
from tests.storage.test_archive import execute_script
from tests.store.contract import run_async
from tests.store.memory import MemoryStore
from tests.transport.network import wait_until


def read_index(archive):
    index = LedgerIndex(archive, entry_count := archive.count_entries())
    totals = [index.load_totals(count) for count in range(entry_count + 1)]
    return index.list_saves(), list(index.iterate_frames(0, entry_count)), totals


@pytest.mark.parametrize("kind", ["saves", "changes", "pages"])
@run_async
async def test_damaged_row_is_rebuilt_from_the_log(tmp_path, monkeypatch, kind):
    monkeypatch.setattr(replica, "REPAIR_INTERVAL_S", 0.01)
    monkeypatch.setattr(replica, "SNAPSHOT_ENTRIES", 4)
    monkeypatch.setattr(ledger_index, "MIN_CHANGE_BYTES", 1)
    log = RunLog(tmp_path, ("ada", "bob"))
    for _ in range(12):
        log.save_step(log.create_work(100, [2]))
    await (log_replica := LogReplica(log.archive, MemoryStore())).save_snapshot()
    expected = read_index(log.archive)
    execute_script(log.archive.path, f"UPDATE index_rows SET data = x'00' WHERE kind = '{kind}'")
    with pytest.raises(DamagedArchiveError):
        read_index(log.archive)
    monkeypatch.setattr(replica, "SNAPSHOT_ENTRIES", 3)
    repairs = asyncio.create_task(log_replica.run_index_repairs())
    await wait_until(lambda: not log.archive.has_damaged_index)
    repairs.cancel()
    assert read_index(log.archive) == expected


def test_flipped_key_hides_no_row(tmp_path):
    archive = Archive(path := tmp_path / "archive.sqlite")
    archive.save_snapshot(0, b"", [("changes", entry_index, b"frame") for entry_index in (65, 66)])
    archive.close()
    data = path.read_bytes()
    for offset in (data.index(b"changesB"), data.rindex(b"changesB")):  # in the table, and in its primary key
        path.write_bytes(data[:offset] + b"s" + data[offset + 1 :])
        with pytest.raises(UserError, match="differs from its row"):
            Archive(path, read_only=True)
