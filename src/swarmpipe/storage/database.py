"""A versioned SQLite file with serialized transactions."""

import errno
import os
import sqlite3
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import check_format_version, create_directory, sync_directory

_BUSY_TIMEOUT_S = 5.0
_MAX_IDLE_WAL_BYTES = 8 << 20  # twice the size at which SQLite checkpoints


class Schema(NamedTuple):
    name: str
    application_id: int
    version: int
    statements: Sequence[str]
    fill: Callable[[sqlite3.Connection], None] | None = None  # follows statements in a new file, in one transaction
    verify: Callable[[sqlite3.Connection], None] | None = None  # at each opening; raises CorruptRowError
    reads_earlier_versions: bool = False  # Then a conversion that fails at the opening is left to the next write.


class CorruptRowError(sqlite3.DatabaseError):
    """Raised in a transaction, for damage that SQLite does not notice. The file then counts as corrupt."""


class _DiscardedError(UserError):
    """The file was corrupt, and has been moved away."""


class Database:
    """Usable from any thread. I/O failures raise OSError; a corrupt, foreign or newer file raises UserError.

    Every such file can be rebuilt from the store's objects, so a writer moves a corrupt one away and starts a new one.
    """

    def __init__(self, path: Path, schema: Schema, *, read_only: bool = False) -> None:
        self._path = path
        self._schema = schema
        self._is_discardable = not read_only
        self._is_verified = False
        self._lock = threading.Lock()
        try:
            self._connect(schema, read_only)
        except _DiscardedError:
            self._connect(schema, read_only)

    def _connect(self, schema: Schema, read_only: bool) -> None:
        path = self._path
        try:
            if not read_only:
                create_directory(path.parent)
            # A reader creates the -shm file. Where it cannot, the absence of a -wal file shows that no writer is open.
            is_immutable = read_only and not os.access(path.parent, os.W_OK) and not Path(f"{path}-wal").exists()
            with self._translate_errors():
                self._connection = sqlite3.connect(
                    f"{path.absolute().as_uri()}?mode={'ro' if read_only else 'rwc'}&immutable={int(is_immutable)}",
                    uri=True,
                    timeout=_BUSY_TIMEOUT_S,
                    isolation_level=None,
                    check_same_thread=False,
                )
            try:
                with self._translate_errors():
                    self._connection.execute(
                        "PRAGMA fullfsync = ON"
                    )  # On macOS, fsync leaves data in the disk's cache.
                    self._connection.execute(f"PRAGMA journal_size_limit = {_MAX_IDLE_WAL_BYTES}")
                self.version = self._check_schema(schema, allow_empty=not read_only)
                if self.version < schema.version and not read_only:
                    with suppress(*[OSError] * bool(self.version and schema.reads_earlier_versions)):
                        self._create_schema(schema)
                if schema.verify:
                    with self.begin_read() as connection:
                        schema.verify(connection)
                self._is_verified = True
            except BaseException:
                self.close()
                raise
        except OSError as error:
            raise UserError(f"Cannot open the {schema.name}: {error}") from error

    @contextmanager
    def begin_read(self) -> Iterator[sqlite3.Connection]:
        with self._lock, self._translate_errors(), self._connection:
            self._connection.execute("BEGIN")
            yield self._connection

    def begin_write(self, *, durable: bool = True) -> AbstractContextManager[sqlite3.Connection]:
        """Commit on exit, with fsync if durable; roll back on an exception."""
        if self.version < self._schema.version:
            self._create_schema(self._schema)
        return self._begin_immediate(durable)

    @contextmanager
    def _begin_immediate(self, durable: bool) -> Iterator[sqlite3.Connection]:
        with self._lock, self._translate_errors(), self._connection:
            self._connection.execute(f"PRAGMA synchronous = {'FULL' if durable else 'NORMAL'}")
            self._connection.execute("BEGIN IMMEDIATE")
            yield self._connection

    def close(self) -> None:
        with self._lock:
            self._connection.close()

    def _check_schema(self, schema: Schema, *, allow_empty: bool) -> int:
        """Return the file's version, or 0 if it is not initialized."""
        with self.begin_read() as connection:
            (application_id,) = connection.execute("PRAGMA application_id").fetchone()
            (version,) = connection.execute("PRAGMA user_version").fetchone()
            (table_count,) = connection.execute("SELECT COUNT(*) FROM sqlite_master").fetchone()
        if allow_empty and table_count == 0:
            return 0
        if application_id != schema.application_id:
            raise UserError(f"{self._path} is not a swarmpipe {schema.name}")
        check_format_version(self._path, version, schema.version)
        return int(version)

    def _create_schema(self, schema: Schema) -> None:
        with self._lock, self._translate_errors():
            self._connection.execute("PRAGMA journal_mode = WAL")
        with self._begin_immediate(durable=True) as connection:
            (version,) = connection.execute("PRAGMA user_version").fetchone()
            if not self.version or version < schema.version:  # Another writer may have converted it meanwhile.
                for statement in schema.statements:
                    connection.execute(statement)
                if schema.fill and self.version == 0:
                    schema.fill(connection)
                connection.execute(f"PRAGMA application_id = {schema.application_id}")
                connection.execute(f"PRAGMA user_version = {schema.version}")
        sync_directory(self._path.parent)
        self.version = schema.version

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:  # SQLite's message can quote damaged text.
            if isinstance(error, sqlite3.OperationalError):
                code = getattr(error, "sqlite_errorcode", None)  # It is absent if a text value is not UTF-8.
                is_schema_damaged = code == sqlite3.SQLITE_ERROR and not self._is_verified
                if code is not None and not is_schema_damaged:
                    number = errno.ENOSPC if code == sqlite3.SQLITE_FULL else errno.EIO
                    raise OSError(number, str(error), str(self._path)) from error
            elif type(error) not in (sqlite3.DatabaseError, CorruptRowError, UnicodeDecodeError):
                raise  # The other subclasses report programming errors.
            if not self._is_discardable:
                raise UserError(f"{self._path} is corrupt: {error}; move it away with its -wal file") from error
            for suffix in ("-wal", "-shm", ""):
                with suppress(FileNotFoundError):
                    os.replace(f"{self._path}{suffix}", f"{self._path}.corrupt{suffix}")
            raise _DiscardedError(f"{self._path} was corrupt: {error}; the next start rebuilds it") from error
