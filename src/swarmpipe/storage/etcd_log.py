"""The replicated OrderedLog, for a run with 3 or 5 coordinators.

Keys under the prefix, with decimal values:

    format          FORMAT_VERSION
    end             written once by each append, so etcd's version of this key is the number of entries ever appended
    first           the lowest index that is not compacted
    entries/INDEX   one entry
    sizes/INDEX     its length, because etcd can limit a range only by key count
    heartbeats/I    coordinator I's archived_count; its mod_revision changes with each heartbeat
"""

import asyncio
import contextlib
import time
from base64 import b64decode
from collections.abc import Iterator, Sequence

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.etcd_client import EtcdClient, EtcdTls, Json, RevisionCompactedError
from swarmpipe.storage.files import check_format_version
from swarmpipe.storage.liveness import Heartbeat, LivenessTracker
from swarmpipe.storage.log import CompactedError, check_entry_size

__all__ = ["EtcdLog", "EtcdTls"]

FORMAT_VERSION = 1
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
        self._first_key = self._get_key("first")
        self._is_format_checked = False
        self._liveness = LivenessTracker()
        self._compacted_revision = 0
        self._history_compaction: asyncio.Task[None] | None = None

    async def append(self, index: int, entry: bytes) -> bool:
        check_entry_size(entry)
        key = self._get_indexed_key("entries", index)
        # Comparing the absence of key instead would accept compacted indices and gaps.
        reply = await self._run_transaction(
            compare=[_compare_version(self._end_key, index)],
            success=[
                _put_value(key, entry),
                _put_value(self._get_indexed_key("sizes", index), b"%d" % len(entry)),
                _put_value(self._end_key, b"%d" % (index + 1)),
            ],
            failure=[_get_range(key)],
            timeout_s=_compute_timeout(len(entry)),
        )
        return bool(reply.get("succeeded")) or _decode_values(reply, 0) == [entry]

    async def read(self, start: int, limit: int = 256) -> list[bytes]:
        sizes = [int(size) for size in await self._read_range("sizes", start, limit, REQUEST_TIMEOUT_S)]
        entries: list[bytes] = []
        for page in _split_pages(sizes):
            entries += await self._read_range("entries", start + len(entries), len(page), _compute_timeout(sum(page)))
        return entries

    async def compact(self, index: int) -> None:
        reply = await self._run_transaction(success=[_get_range(self._end_key)])
        index = min(index, _decode_integer(reply, 0))
        deletions = [
            {
                "request_delete_range": {
                    "key": self._get_indexed_key(name, 0),
                    "range_end": self._get_indexed_key(name, index),
                }
            }
            for name in ("entries", "sizes")
        ]
        await self._run_transaction(
            compare=[{"key": self._first_key, "target": "VALUE", "result": "LESS", "value": _encode_index(index)}],
            success=[_put_value(self._first_key, _encode_index(index)), *deletions],
        )

    async def announce(self, coordinator_index: int, archived_count: int) -> dict[int, int]:
        operations = [
            _put_value(self._get_key(f"heartbeats/{coordinator_index}"), b"%d" % archived_count),
            _get_range(self._get_key("heartbeats/0"), self._get_key("heartbeats/:")),  # ":" follows "9".
        ]
        try:
            reply = await self._run_transaction(success=operations, timeout_s=ANNOUNCE_TIMEOUT_S)
        except BaseException:
            self._liveness.record_outage()
            raise
        heartbeats = {
            int(b64decode(pair["key"]).rpartition(b"/")[2]): Heartbeat(
                int(pair["mod_revision"]), int(_decode_value(pair))
            )
            for pair in _get_pairs(reply, 1)
        }
        self._schedule_history_compaction(int(reply["header"]["revision"]))
        return self._liveness.observe_heartbeats(heartbeats, time.monotonic(), int(reply["header"]["raft_term"]))

    async def close(self) -> None:
        if self._history_compaction is not None:
            self._history_compaction.cancel()
            await asyncio.wait([self._history_compaction])
        await self._client.close()

    async def _read_range(self, name: str, start: int, count: int, timeout_s: float) -> list[bytes]:
        key_range = _get_range(self._get_indexed_key(name, start), self._get_indexed_key(name, start + count))
        reply = await self._run_transaction(success=[_get_range(self._first_key), key_range], timeout_s=timeout_s)
        first_index = _decode_integer(reply, 0)
        if start < first_index:
            raise CompactedError(start, first_index)
        return _decode_values(reply, 1)

    async def _run_transaction(self, *, timeout_s: float = REQUEST_TIMEOUT_S, **transaction: list[Json]) -> Json:
        if not self._is_format_checked:
            await self._check_format(timeout_s)
        return await self._client.call("kv/txn", transaction, timeout_s)

    async def _check_format(self, timeout_s: float) -> None:
        """Initialize an unused prefix, and refuse one that a newer release wrote."""
        transaction = {
            "compare": [_compare_version(self._format_key, 0)],
            "success": [
                _put_value(self._format_key, b"%d" % FORMAT_VERSION),
                _put_value(self._first_key, _encode_index(0)),
            ],
            "failure": [_get_range(self._format_key)],
        }
        reply = await self._client.call("kv/txn", transaction, timeout_s)
        if not reply.get("succeeded"):
            check_format_version(f"The etcd log under {self._prefix!r}", _decode_integer(reply, 0), FORMAT_VERSION)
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


def _decode_value(pair: Json) -> bytes:
    return b64decode(pair.get("value", ""))


def _decode_values(reply: Json, operation_index: int) -> list[bytes]:
    return [_decode_value(pair) for pair in _get_pairs(reply, operation_index)]


def _decode_integer(reply: Json, operation_index: int) -> int:
    """Return the value of the key that a range operation read, or 0 if it does not exist."""
    pairs = _get_pairs(reply, operation_index)
    return int(_decode_value(pairs[0])) if pairs else 0
