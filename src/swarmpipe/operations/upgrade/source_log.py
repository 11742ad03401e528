"""Reads an earlier release's log from all of its SQLite copies at once, and never changes one."""

import sqlite3
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runtime.errors import UserError

LOG_FILE_NAMES = ("archive.sqlite", "log.sqlite", "log-cache.sqlite")
READ_LIMIT = 256


class SourceLog:
    """No process acted on an entry before its own archive had it, so the copies have all that etcd acknowledged."""

    def __init__(self, paths: Sequence[Path]) -> None:
        self._connections = {path: sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True) for path in paths}
        self._tables = {
            path: {name for (name,) in self._query(path, "SELECT name FROM sqlite_master")} for path in paths
        }
        ends = [row[0] for _, row in self._query_all("entries", "SELECT MAX(entry_index) + 1 FROM entries")]
        ends += [row[0] for _, row in self._query_all("digests", "SELECT MAX(entry_index) + 1 FROM digests")]
        self.entry_count: int = max(filter(None, ends), default=0)

    def iterate_entries(self) -> Iterator[bytes]:
        """Raises UserError if the copies differ, or if none has an entry intact. Only 0.5.0 stored digests."""
        position, condition = LogPosition(), "WHERE entry_index >= ? AND entry_index < ?"
        for start in range(0, self.entry_count, READ_LIMIT):
            bounds = start, min(start + READ_LIMIT, self.entry_count)
            rows = self._query_all("digests", f"SELECT entry_index, digest FROM digests {condition}", *bounds)
            digests = {(path, index): digest for path, (index, digest) in rows}
            rows = self._query_all(
                "entries", f"SELECT entry_index, CAST(data AS BLOB) FROM entries {condition}", *bounds
            )
            contents = {(path, index): data or b"" for path, (index, data) in rows}
            for index in range(*bounds):
                copies = {
                    data: path
                    for path in self._connections
                    if (data := contents.get((path, index)))
                    and ((path, index) not in digests or digests[path, index] == position.add_entry(data).digest)
                }
                if not copies:
                    raise UserError(f"no copy of the log has entry {index} intact; add the directory of another node")
                if len(copies) > 1:
                    raise UserError(
                        f"{' and '.join(map(str, copies.values()))} differ in entry {index}; move away the one that is "
                        "damaged or from before a restore"
                    )
                position = position.add_entry(data := next(iter(copies)))
                yield data

    def read_record(self, digest: bytes) -> bytes:
        for _, (data,) in self._query_all("blobs", "SELECT CAST(data AS BLOB) FROM blobs WHERE digest = ?", digest):
            if data and hash_bytes(data) == digest:
                return bytes(data)
        raise UserError(
            f"no copy of the log has stage record {digest.hex()[:16]} intact; add the directory of another node"
        )

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()

    def _query_all(self, table: str, query: str, *parameters: object) -> Iterator[tuple[Path, Any]]:
        for path in self._connections:
            if table in self._tables[path]:
                yield from ((path, row) for row in self._query(path, query, *parameters))

    def _query(self, path: Path, query: str, *parameters: object) -> list[Any]:
        try:
            return self._connections[path].execute(query, parameters).fetchall()
        except sqlite3.Error as error:
            raise UserError(f"cannot read {path} ({error}); if it is damaged, move it away") from error
