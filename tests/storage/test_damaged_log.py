"""A damaged SQLite log is discarded when it is opened, so that its coordinator continues from the store."""

import contextlib
import sqlite3

import pytest

from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.storage.sqlite_log import SqliteLog
from tests.store.contract import run_async


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE bounds SET end_index = 7",
        "UPDATE bounds SET end_index = 4",
        "UPDATE bounds SET first_index = 64",
        "UPDATE bounds SET end_index = NULL",
        "DELETE FROM bounds",
        "UPDATE digests SET digest = zeroblob(32) WHERE entry_index = 4",
        "UPDATE entries SET entry_index = 5 WHERE entry_index = 4",
    ],
)
@run_async
async def test_damaged_log_continues_from_the_store(tmp_path, statement):
    log, position = SqliteLog(path := tmp_path / "log.sqlite"), LogPosition()
    for index in range(5):
        position = position.add_entry(b"entry")
        assert await log.append(index, b"entry", position.digest)
    await log.close()
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        connection.execute(statement)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((log := SqliteLog(path)).close)
        await log.skip_entries(position)
        assert await log.read(5, 2, position.digest) == []
        assert await log.append(5, b"next", position.add_entry(b"next").digest)
        assert await log.read(5, 2, position.digest) == [b"next"]
