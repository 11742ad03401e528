"""The embedded OrderedLog, for a run with one coordinator."""

import asyncio
import sqlite3
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.database import CorruptRowError, Database, Schema
from swarmpipe.storage.liveness import LivenessTracker
from swarmpipe.storage.log import CompactedError, check_entry_size, verify_page

Result = TypeVar("Result")


def _verify_entries(connection: sqlite3.Connection) -> None:
    """Compare the bounds with the rows, and each entry with the digests before and after it."""
    bounds = connection.execute("SELECT first_index, end_index FROM bounds WHERE id = 0").fetchone()
    if not bounds or not all(isinstance(bound, int) for bound in bounds):
        raise CorruptRowError(f"{bounds=} are invalid")
    first_index, end_index = bounds
    digests = {-1: LogPosition().digest, **dict(connection.execute("SELECT entry_index, digest FROM digests"))}
    query = "SELECT entry_index, data FROM entries WHERE entry_index >= ? ORDER BY entry_index"
    next_index = first_index
    for index, data in connection.execute(query, (first_index,)):
        before, after = digests.get(index - 1, b""), digests.get(index, b"")
        if index != next_index or not all(isinstance(value, bytes) for value in (data, before, after)):
            raise CorruptRowError(f"entry {next_index} is missing")
        if before and after and LogPosition(index, before).add_entry(data).digest != after:
            raise CorruptRowError(f"entry {index} does not match its digest")
        next_index += 1
    if next_index != end_index:
        raise CorruptRowError(f"{end_index=}, but the entries end at {next_index}")


_SCHEMA = Schema(
    name="log",
    application_id=int.from_bytes(b"SWPL"),
    version=2,
    statements=[
        "CREATE TABLE IF NOT EXISTS entries (entry_index INTEGER PRIMARY KEY, data BLOB NOT NULL)",
        "CREATE TABLE IF NOT EXISTS digests (entry_index INTEGER PRIMARY KEY, digest BLOB NOT NULL)",
        "CREATE TABLE IF NOT EXISTS bounds (id INTEGER PRIMARY KEY, first_index INTEGER, end_index INTEGER)",
        "INSERT OR IGNORE INTO bounds VALUES (0, 0, 0)",
        "CREATE TABLE IF NOT EXISTS heartbeats (coordinator_index INTEGER PRIMARY KEY, revision INTEGER)",
    ],
    verify=_verify_entries,
)


class SqliteLog:
    """Runs transactions on one thread, so that fsync never blocks the event loop. Clients may share one path."""

    def __init__(self, path: Path) -> None:
        self._database = Database(path, _SCHEMA)
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite-log")
        self._is_closed = False
        self._liveness = LivenessTracker()

    async def append(self, index: int, entry: bytes, digest: bytes = b"") -> bool:
        check_entry_size(entry)
        return await self._run_transaction(lambda: self._append_entry(index, entry, digest))

    async def read(self, start: int, limit: int = 256, digest: bytes = b"") -> list[bytes]:
        return await self._run_transaction(lambda: self._read_entries(start, limit, digest))

    async def skip_entries(self, position: LogPosition) -> None:
        await self._run_transaction(lambda: self._move_end(position))

    async def compact(self, index: int) -> None:
        await self._run_transaction(lambda: self._delete_entries(index))

    async def announce(self, coordinator_index: int) -> list[int]:
        heartbeats = await self._run_transaction(lambda: self._exchange_heartbeats(coordinator_index))
        return self._liveness.observe_heartbeats(heartbeats, time.monotonic())

    async def close(self) -> None:
        self._is_closed = True
        await asyncio.to_thread(self._executor.shutdown)
        self._database.close()

    async def _run_transaction(self, transaction: Callable[[], Result]) -> Result:
        if self._is_closed:  # A task can outlive the log at the shutdown of its process.
            raise UnavailableError("The SQLite log is closed")
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, transaction)
        except OSError as error:
            self._liveness.record_outage()
            raise UnavailableError(f"The SQLite log is unavailable: {error}") from error

    def _append_entry(self, index: int, entry: bytes, digest: bytes) -> bool:
        with self._database.begin_write() as connection:
            if connection.execute("UPDATE bounds SET end_index = end_index + 1 WHERE end_index = ?", (index,)).rowcount:
                connection.execute("INSERT INTO entries VALUES (?, ?)", (index, entry))
                if digest:
                    connection.execute("INSERT INTO digests VALUES (?, ?)", (index, digest))
                return True
            row = connection.execute("SELECT data FROM entries WHERE entry_index = ?", (index,)).fetchone()
            return row is not None and row[0] == entry

    def _read_entries(self, start: int, limit: int, digest: bytes) -> list[bytes]:
        with self._database.begin_read() as connection:
            first_index, end_index = connection.execute("SELECT first_index, end_index FROM bounds").fetchone()
            if start < first_index:
                raise CompactedError(start, first_index)
            query = "SELECT data FROM entries WHERE entry_index >= ? AND entry_index < ? ORDER BY entry_index"
            entries = [data for (data,) in connection.execute(query, (start, start + limit))]
            query = "SELECT entry_index, digest FROM digests WHERE entry_index >= ? AND entry_index < ?"
            digests = dict(connection.execute(query, (start - 1, start + limit)))
        if len(entries) < min(limit, end_index - start):
            raise CompactedError(start, start + len(entries) + 1)
        if digest:
            verify_page(LogPosition(start, digest), entries, digests, end_index)
        return entries

    def _move_end(self, position: LogPosition) -> None:
        with self._database.begin_write() as connection:
            query = (
                "UPDATE bounds SET first_index = :entry_count, end_index = :entry_count WHERE end_index < :entry_count"
            )
            if connection.execute(query, position._asdict()).rowcount:
                connection.execute("INSERT INTO digests VALUES (? - 1, ?)", position)

    def _delete_entries(self, index: int) -> None:
        with self._database.begin_write() as connection:
            connection.execute("UPDATE bounds SET first_index = MAX(first_index, MIN(?, end_index))", (index,))
            connection.execute("DELETE FROM entries WHERE entry_index < ?", (index,))
            connection.execute("DELETE FROM digests WHERE entry_index < (SELECT first_index - 1 FROM bounds)")

    def _exchange_heartbeats(self, coordinator_index: int) -> dict[int, int]:
        with self._database.begin_write(durable=False) as connection:
            connection.execute(
                "INSERT INTO heartbeats VALUES (?, 0) ON CONFLICT (coordinator_index) "
                "DO UPDATE SET revision = revision + 1",
                (coordinator_index,),
            )
            return dict(connection.execute("SELECT coordinator_index, revision FROM heartbeats"))
