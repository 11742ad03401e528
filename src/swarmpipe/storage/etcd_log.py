"""The replicated OrderedLog, for a run with 3 or 5 coordinators.

Keys under the prefix, with decimal values:

    format          FORMAT_VERSION
    end             the number of entries ever appended; absent at 0
    entries/INDEX   one entry, unless it is compacted
    sizes/INDEX     its length, because etcd can limit a range only by key count
    digests/INDEX   the binary digest of the LogPosition after it; the last compacted entry keeps it
    heartbeats/I    empty; its mod_revision changes with each heartbeat
"""

import asyncio
import contextlib
import time
from base64 import b64decode
from collections.abc import Iterator, Sequence

from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.etcd_client import EtcdClient, EtcdTls, Json, RevisionCompactedError
from swarmpipe.storage.files import check_format_version
from swarmpipe.storage.liveness import LivenessTracker
from swarmpipe.storage.log import CompactedError, check_entry_size, verify_page

__all__ = ["EtcdLog", "EtcdTls"]

FORMAT_VERSION = 2
ANNOUNCE_TIMEOUT_S = 1.0
REQUEST_TIMEOUT_S = 2.5
# etcd keeps every overwritten heartbeat and deleted entry until its history is compacted, which it never does by
# default. The history holds between one and two times this many revisions: at most 270 s with 3 coordinators.
RETAINED_REVISION_COUNT = 1000
_MAX_PAGE_BYTES = 1 << 20
# The gateway needs about 0.13 s for each MiB. With a fixed timeout, the hedged copies of one large request
# starve each other on a loaded machine.
_TIMEOUT_S_PER_BYTE = 15 / (1 << 20)


class EtcdLog:
    """Needs a dedicated etcd cluster, or one whose other clients tolerate a short history: compaction is global."""

    def __init__(self, endpoints: Sequence[str], prefix: str, tls: EtcdTls | None = None) -> None:
        self._client = EtcdClient(endpoints, tls)
        self._prefix = prefix.rstrip("/")
        self._format_key = self._get_key("format")
        self._end_key = self._get_key("end")
        self._is_format_checked = False
        self._liveness = LivenessTracker()
        self._compacted_revision = 0
        self._history_compaction: asyncio.Task[None] | None = None

    async def append(self, index: int, entry: bytes, digest: bytes = b"") -> bool:
        check_entry_size(entry)
        key = self._get_indexed_key("entries", index)
        # Comparing the absence of key instead would accept compacted indices and gaps.
        reply = await self._run_transaction(
            compare=[self._compare_end(index)],
            success=[
                _put_value(key, entry),
                _put_value(self._get_indexed_key("sizes", index), b"%d" % len(entry)),
                *self._put_end(LogPosition(index + 1, digest)),
            ],
            failure=[_get_range(key)],
            timeout_s=_compute_timeout(len(entry)),
        )
        return bool(reply.get("succeeded")) or _decode_values(reply, 0) == [entry]

    async def read(self, start: int, limit: int = 256, digest: bytes = b"") -> list[bytes]:
        ranges = [
            self._get_indexed_range("sizes", start, limit),
            self._get_indexed_range("digests", start - 1, limit + 1),
        ]
        reply = await self._run_transaction(success=[_get_range(self._end_key), *ranges])
        end_index, sizes = _decode_integer(reply, 0), [int(size) for size in _decode_values(reply, 1)]
        entries: list[bytes] = []
        for page in _split_pages(sizes):
            page_range = self._get_indexed_range("entries", start + len(entries), len(page))
            page_reply = await self._run_transaction(success=[page_range], timeout_s=_compute_timeout(sum(page)))
            entries += _decode_values(page_reply, 0)
        if len(entries) < min(limit, end_index - start):
            raise CompactedError(start, await self._find_first_index(end_index))
        if digest:
            digests = {_decode_index(pair): _decode_value(pair) for pair in _get_pairs(reply, 2)}
            verify_page(LogPosition(start, digest), entries, digests, end_index)
        return entries

    async def skip_entries(self, position: LogPosition) -> None:
        while (end_index := await self._read_end()) < position.entry_count:
            operations = [*self._delete_entries(position.entry_count), *self._put_end(position)]
            await self._run_transaction(compare=[self._compare_end(end_index)], success=operations)

    async def compact(self, index: int) -> None:
        """The transaction has no put, which etcd refuses when its quota is exceeded."""
        await self._run_transaction(success=self._delete_entries(min(index, await self._read_end())))

    async def announce(self, coordinator_index: int) -> list[int]:
        operations = [
            _put_value(self._get_key(f"heartbeats/{coordinator_index}"), b""),
            _get_range(self._get_key("heartbeats/0"), self._get_key("heartbeats/:")),  # ":" follows "9".
        ]
        try:
            reply = await self._run_transaction(success=operations, timeout_s=ANNOUNCE_TIMEOUT_S)
        except BaseException:
            self._liveness.record_outage()
            raise
        heartbeats = {_decode_index(pair): int(pair["mod_revision"]) for pair in _get_pairs(reply, 1)}
        self._schedule_history_compaction(int(reply["header"]["revision"]))
        return self._liveness.observe_heartbeats(heartbeats, time.monotonic(), int(reply["header"]["raft_term"]))

    async def close(self) -> None:
        if self._history_compaction is not None:
            self._history_compaction.cancel()
            await asyncio.wait([self._history_compaction])
        await self._client.close()

    async def _read_end(self) -> int:
        return _decode_integer(await self._run_transaction(success=[_get_range(self._end_key)]), 0)

    async def _find_first_index(self, end_index: int) -> int:
        """Return the lowest index that is not compacted."""
        reply = await self._run_transaction(success=[self._get_indexed_range("sizes", 0, end_index)])
        return min(map(_decode_index, _get_pairs(reply, 0)), default=end_index)

    def _compare_end(self, index: int) -> Json:
        if index == 0:
            return _compare_version(self._end_key, 0)
        return {"key": self._end_key, "target": "VALUE", "result": "EQUAL", "value": b"%d" % index}

    def _put_end(self, position: LogPosition) -> list[Json]:
        operations = [_put_value(self._end_key, b"%d" % position.entry_count)]
        if position.digest:
            operations.append(_put_value(self._get_indexed_key("digests", position.entry_count - 1), position.digest))
        return operations

    def _delete_entries(self, stop: int) -> list[Json]:
        counts = {"entries": stop, "sizes": stop, "digests": stop - 1}
        return [
            {"request_delete_range": self._get_indexed_range(name, 0, count)["request_range"]}
            for name, count in counts.items()
            if count > 0
        ]

    async def _run_transaction(self, *, timeout_s: float = REQUEST_TIMEOUT_S, **transaction: list[Json]) -> Json:
        if not self._is_format_checked:
            await self._check_format(timeout_s)
        return await self._client.call("kv/txn", transaction, timeout_s)

    async def _check_format(self, timeout_s: float) -> None:
        """Initialize an unused prefix, and refuse one that a newer release wrote."""
        reply = await self._client.call("kv/txn", {"success": [_get_range(self._format_key)]}, timeout_s)
        if not (version := _decode_integer(reply, 0)):  # With a put, etcd would refuse even the read above its quota.
            initialization = [_put_value(self._format_key, b"%d" % FORMAT_VERSION)]
            transaction = {"compare": [_compare_version(self._format_key, 0)], "success": initialization}
            await self._client.call("kv/txn", transaction, timeout_s)
        check_format_version(f"The etcd log under {self._prefix!r}", version, FORMAT_VERSION)
        self._is_format_checked = True

    def _schedule_history_compaction(self, current_revision: int) -> None:
        revision = current_revision - RETAINED_REVISION_COUNT
        is_idle = self._history_compaction is None or self._history_compaction.done()
        if is_idle and revision >= self._compacted_revision + RETAINED_REVISION_COUNT:
            self._history_compaction = asyncio.create_task(self._compact_history(revision))

    async def _compact_history(self, revision: int) -> None:
        with contextlib.suppress(UnavailableError):  # The next heartbeat retries.
            with contextlib.suppress(RevisionCompactedError):  # Another coordinator compacted first.
                await self._client.call("kv/compaction", {"revision": revision}, REQUEST_TIMEOUT_S)
            self._compacted_revision = revision

    def _get_key(self, name: str) -> bytes:
        return f"{self._prefix}/{name}".encode()

    def _get_indexed_key(self, name: str, index: int) -> bytes:
        return self._get_key(f"{name}/") + _encode_index(index)

    def _get_indexed_range(self, name: str, start: int, count: int) -> Json:
        return _get_range(self._get_indexed_key(name, start), self._get_indexed_key(name, start + count))


def _compute_timeout(byte_count: int) -> float:
    return REQUEST_TIMEOUT_S + byte_count * _TIMEOUT_S_PER_BYTE


def _split_pages(sizes: Sequence[int]) -> Iterator[list[int]]:
    """Yield consecutive runs of sizes that total at most _MAX_PAGE_BYTES, or hold a single size."""
    page: list[int] = []
    for size in sizes:
        if page and sum(page) + size > _MAX_PAGE_BYTES:
            yield page
            page = []
        page.append(size)
    if page:
        yield page


def _encode_index(index: int) -> bytes:
    """Pad index so that etcd's lexicographic order is the numeric order."""
    return b"%020d" % index


def _compare_version(key: bytes, version: int) -> Json:
    return {"key": key, "target": "VERSION", "result": "EQUAL", "version": version}


def _put_value(key: bytes, value: bytes) -> Json:
    return {"request_put": {"key": key, "value": value}}


def _get_range(key: bytes, range_end: bytes = b"") -> Json:
    return {"request_range": {"key": key, "range_end": range_end}}


def _get_pairs(reply: Json, operation_index: int) -> list[Json]:
    """Return the key-value pairs of a range operation. The gateway omits empty, zero and false fields."""
    return list(reply["responses"][operation_index]["response_range"].get("kvs", ()))


def _decode_index(pair: Json) -> int:
    return int(b64decode(pair["key"]).rpartition(b"/")[2])


def _decode_value(pair: Json) -> bytes:
    return b64decode(pair.get("value", ""))


def _decode_values(reply: Json, operation_index: int) -> list[bytes]:
    return [_decode_value(pair) for pair in _get_pairs(reply, operation_index)]


def _decode_integer(reply: Json, operation_index: int) -> int:
    """Return the value of the key that a range operation read, or 0 if it does not exist."""
    pairs = _get_pairs(reply, operation_index)
    return int(_decode_value(pairs[0])) if pairs else 0
