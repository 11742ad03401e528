"""Serves the state and the ledger's index that a coordinator has derived from the log, so no command replays it."""

import contextlib
import secrets
import weakref

from swarmpipe.coordinator.process import Coordinator
from swarmpipe.operations.messages import PrepareIndexRows, PrepareSnapshot, ReadPrepared
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog.history_copy import copy_index_rows
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import complete_despite_cancellation
from swarmpipe.storage.archive import DamagedArchiveError
from swarmpipe.store.base import MAX_OBJECT_BYTES
from swarmpipe.transport.endpoint import Connection, Priority


class ArchiveService:
    """A result can exceed a frame, so each connection's latest one is kept until its last part is read."""

    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._index_id = secrets.token_bytes(16)
        self._results = weakref.WeakKeyDictionary[Connection, bytes]()
        coordinator.endpoint.register(PrepareSnapshot, self._prepare_snapshot, ["admin"])
        coordinator.endpoint.register(PrepareIndexRows, self._prepare_index_rows, ["admin"])
        coordinator.endpoint.register(ReadPrepared, self._read_part, ["admin"], Priority.BULK)

    async def _prepare_snapshot(self, connection: Connection, request: PrepareSnapshot) -> int:
        await self._coordinator.log.catch_up()
        archive = (replica := self._coordinator.replica).archive
        with contextlib.suppress(OSError):  # With a full disk, the command replays the entries after an older snapshot.
            await complete_despite_cancellation(replica.save_snapshot())

        def encode_snapshot() -> bytes:
            snapshot = archive.load_snapshot()
            return encode((snapshot, archive.read_position(snapshot.entry_count if snapshot else 0), self._index_id))

        self._results[connection] = result = await archive.run_in_thread(encode_snapshot)
        return len(result)

    async def _prepare_index_rows(self, connection: Connection, request: PrepareIndexRows) -> int:
        if request.index_id != self._index_id:
            raise UnavailableError("the coordinator has restarted during the command; repeat it")
        archive, bounds = (
            self._coordinator.replica.archive,
            (request.kind, request.start, request.stop, request.is_last_only),
        )
        with contextlib.suppress(DamagedArchiveError, OSError):  # query_index then raises DamagedArchiveError.
            await copy_index_rows(self._coordinator.store, archive, *bounds)

        def encode_rows() -> bytes:
            try:
                return encode(archive.query_index(*bounds, max_bytes=MAX_OBJECT_BYTES))
            except DamagedArchiveError:
                return encode(None)

        self._results[connection] = result = await archive.run_in_thread(encode_rows)
        return len(result)

    def _read_part(self, connection: Connection, request: ReadPrepared) -> bytes:
        if (result := self._results.get(connection)) is None:
            raise UnavailableError("the connection was replaced during a download; repeat the command")
        if request.offset + MAX_OBJECT_BYTES >= len(result):
            del self._results[connection]
        return result[request.offset : request.offset + MAX_OBJECT_BYTES]
