"""The log of a backup or a stopped lab, as a command reads it."""

import math
import weakref
from pathlib import Path

from swarmpipe.operations.blocking_context import BlockingContext
from swarmpipe.runlog.history_copy import copy_index_rows
from swarmpipe.runlog.stored_log import fetch_records
from swarmpipe.storage.archive import Archive
from swarmpipe.store.locations import open_store


class StoredArchive(Archive):
    """Reads the pending records and index rows from the store at store_location when they are needed."""

    def __init__(self, path: Path, store_location: str) -> None:
        super().__init__(path)
        self._store = BlockingContext(lambda: open_store(store_location))
        weakref.finalize(self, self._store.close)

    def get_blob(self, digest: bytes) -> bytes | None:
        return super().get_blob(digest) or self._store.execute(lambda store: fetch_records(store, [digest]))[0]

    def query_index(
        self, kind: str, start: int, stop: int, is_last_only: bool = False, max_bytes: float = math.inf
    ) -> list[tuple[int, bytes]]:
        if self.list_pending_ranges(kind, start, stop, is_last_only):
            self._store.execute(lambda store: copy_index_rows(store, self, kind, start, stop, is_last_only))
        return super().query_index(kind, start, stop, is_last_only, max_bytes)

    def close(self) -> None:
        self._store.close()
        super().close()
