"""Serves the evidence in a lab node's directory, and stores the second copy that precedes a flag's commit."""

import asyncio
import contextlib
import shutil
import time
import weakref
from collections.abc import Callable, Sequence
from pathlib import Path

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.referee_messages import EvidencePart, FetchEvidence, ListEvidence, StoreStatus
from swarmpipe.runlog.entries import Flag
from swarmpipe.runlog.messages import CopyEvidence
from swarmpipe.runlog.referees import REPLY_INTERVAL_S, SILENCE_TIMEOUT_S
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import TaskSet
from swarmpipe.transport.endpoint import Connection, Endpoint, Priority
from swarmpipe.verification.evidence_directory import (
    DOWNLOAD_TIMEOUT_S,
    fetch_evidence,
    find_evidence_path,
    has_evidence,
    list_evidence_ids,
    locate_evidence,
    prune_evidence,
)

EVIDENCE_RETRY_INTERVAL_S = 600.0
EVIDENCE_PART_BYTES = 4 << 20
REPAIR_INTERVAL_S = 10.0
MIN_COPY_RATE = 5e6  # bytes a second between two lab nodes
COORDINATOR_DISK_SHARE = 0.1  # of its free space; evidence must never fill the disk of the log


async def request_copy(endpoint: Endpoint, holder: Contact, request: CopyEvidence) -> bool:
    """Return whether holder has stored the evidence durably. It may be silent, slow or out of space."""
    deadline = time.monotonic() + 2 * SILENCE_TIMEOUT_S + request.byte_count / MIN_COPY_RATE
    with contextlib.suppress(UnavailableError):
        while time.monotonic() < deadline:
            if (outcome := (await endpoint.call(holder, request, StoreStatus, SILENCE_TIMEOUT_S)).outcome) != "pending":
                return outcome == "stored"
    return False


class EvidenceService:
    def __init__(self, directory: Path, endpoint: Endpoint, tasks: TaskSet) -> None:
        self._directory = directory
        self._endpoint = endpoint
        self._tasks = tasks
        self._copies: dict[bytes, asyncio.Task[bool]] = {}  # by evidence id, until the outcome is reported
        self._retry_times: dict[bytes, float] = {}  # of _add_copy, by evidence id
        self._locks = weakref.WeakValueDictionary[bytes, asyncio.Lock]()  # by evidence id
        endpoint.register(CopyEvidence, self._handle_copy, ["referee"])
        endpoint.register(
            ListEvidence, lambda *_: asyncio.to_thread(list_evidence_ids, directory), ["admin", "coordinator"]
        )
        endpoint.register(
            FetchEvidence,
            lambda _, request: asyncio.to_thread(self._read_part, request),
            ["coordinator", "referee", "admin"],
            Priority.BULK,
        )

    async def fetch_copy(self, flag: Flag, holders: Sequence[Contact]) -> bool:
        """Return whether the directory now has an intact copy."""
        async with self._locks.setdefault(flag.evidence_id, asyncio.Lock()):
            with contextlib.suppress(UnavailableError, OSError):
                await fetch_evidence(self._endpoint, holders, self._directory, flag)
                return True
        return False

    async def repair_copies(
        self, list_flags: Callable[[], list[Flag]], list_holders: Callable[[], Sequence[Contact]]
    ) -> None:
        """On a coordinator: copy the evidence that only one of the other lab nodes has, as after a lost disk."""
        while True:
            await asyncio.sleep(REPAIR_INTERVAL_S)
            flags = list_flags()
            locations = await locate_evidence(self._endpoint, list_holders()) if flags else {}
            for flag in flags:
                if len(holders := locations.get(flag.evidence_id, [])) == 1:
                    with contextlib.suppress(UnavailableError, OSError):
                        await self._add_copy(flag, holders[0])

    async def _add_copy(self, flag: Flag, holder: Contact) -> None:
        """Unlike _store_copy, this deletes no other evidence, which would be copied again."""
        if has_evidence(self._directory, flag) or time.monotonic() < self._retry_times.get(flag.evidence_id, 0.0):
            return
        self._retry_times[flag.evidence_id] = time.monotonic() + EVIDENCE_RETRY_INTERVAL_S
        request = FetchEvidence(flag.node_id, 0, flag.evidence_id)
        byte_count = (await self._endpoint.call(holder, request, EvidencePart, DOWNLOAD_TIMEOUT_S)).file_size
        paths = find_evidence_path(self._directory, flag.node_id, flag).parent.glob("*.evidence")
        if byte_count + sum(path.stat().st_size for path in paths) <= self._get_max_bytes():
            await self.fetch_copy(flag, [holder])

    def _get_max_bytes(self) -> int:
        return int(COORDINATOR_DISK_SHARE * shutil.disk_usage(self._directory).free)

    async def _handle_copy(self, connection: Connection, request: CopyEvidence) -> StoreStatus:
        if (evidence_id := request.flag.evidence_id) not in self._copies:
            self._copies[evidence_id] = self._tasks.spawn(self._store_copy(request))
        await asyncio.wait([task := self._copies[evidence_id]], timeout=REPLY_INTERVAL_S)
        if not task.done():
            return StoreStatus("pending")
        self._copies.pop(evidence_id, None)
        return StoreStatus("stored" if task.result() else "declined")

    async def _store_copy(self, request: CopyEvidence) -> bool:
        if self._endpoint.credentials.peer.role == "coordinator":
            try:
                max_bytes = self._get_max_bytes() - request.byte_count
                if max_bytes < 0:
                    return False
                await asyncio.to_thread(prune_evidence, self._directory, [request.flag], max_bytes)
            except OSError:
                return False
        return await self.fetch_copy(request.flag, [request.source])

    def _read_part(self, request: FetchEvidence) -> EvidencePart:
        flag = Flag(request.node_id, "", request.evidence_id)
        path = find_evidence_path(self._directory, flag.node_id, flag)
        with contextlib.suppress(OSError):
            if has_evidence(self._directory, flag):
                with path.open("rb") as file:
                    file.seek(request.offset)
                    return EvidencePart(file.read(EVIDENCE_PART_BYTES), path.stat().st_size)
        raise UnavailableError(f"this lab node has no evidence against node {request.node_id}")
