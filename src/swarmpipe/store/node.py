"""A coordinator's part of the store: serves its directory, copies its peers' changes, and repairs damage."""

import asyncio
import contextlib
import math
from collections.abc import Sequence
from pathlib import Path

from swarmpipe.protocol.contact import COORDINATORS, Contact
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import TaskSet, map_concurrently
from swarmpipe.store.directory import ObjectDirectory
from swarmpipe.store.members import LISTING_BYTES, LocalMember, RemoteMember, select_priority
from swarmpipe.store.messages import (
    MAX_TRANSFER_COUNT,
    PAGE_KEY_COUNT,
    ChangePage,
    Cursor,
    GetStoreFault,
    GetVersions,
    ListChanges,
    ListObjects,
    ObjectCopy,
    ReadObject,
    WriteObject,
    compute_timeout_s,
    is_present,
)
from swarmpipe.transport.endpoint import Connection, Endpoint

POLL_INTERVAL_S = 1.0
RETRY_DELAY_S = 0.1  # while the node does not vote
FIRST_POLL_TIMEOUT_S = 2.0  # for which a restarted node waits for a silent peer that it does not need
SCRUB_BYTES_PER_S = 16 << 20  # 4.5 TB take three days
SCRUB_OBJECTS_PER_S = 100
SCRUB_PAUSE_S = 600.0  # before each pass


class StoreNode:
    """After each start, the node votes only once it has copied its peers' changes since its previous run.

    A complete directory needs enough peers for a majority. An empty one, or an old image, has forgotten changes that
    it acknowledged, so it needs a peer from every majority. A peer's cursor reveals an old image, which lacks that row.
    It also first asks each of those peers for the files that its index names and its disk lacks.
    A complete directory records a file that it cannot write as damaged, since only a majority can free a full store.
    """

    def __init__(self, path: Path, endpoint: Endpoint, peers: Sequence[Contact]) -> None:
        self._directory = ObjectDirectory(path)
        self.member = LocalMember(self._directory)
        self.damaged_keys = self._directory.damaged_keys
        self._endpoint = endpoint
        self._peers = peers
        self._unasked_peers = set(peers)
        self._copied_peers: dict[Contact, bool] = {}  # whether each was complete
        self._copy_lock = asyncio.Lock()  # Every peer lists each change, and one transfer suffices.
        self.member.refusal = "it is starting"
        endpoint.register(ListChanges, self._handle_changes, COORDINATORS)
        endpoint.register(GetStoreFault, lambda *_: self.describe_fault(), COORDINATORS)
        member, register, roles = self.member, endpoint.register, COORDINATORS
        register(WriteObject, lambda _, request: member.write_object(request), roles)
        register(ListObjects, lambda _, request: member.list_objects(request), roles)
        register(GetVersions, lambda _, request: member.get_versions(request), roles)
        register(ReadObject, lambda _, read: member.read_object(read), roles, lambda r: select_priority(r.max_bytes))

    def describe_fault(self) -> str:
        keys = self.damaged_keys.copy()
        damage = f"{len(keys)} objects are damaged, such as {min(keys)}" if keys else ""
        return self.member.refusal or self.member.write_error or damage

    async def run(self) -> None:
        tasks = TaskSet()
        for peer in self._peers:
            tasks.spawn_service(self._follow_peer(peer))
        tasks.spawn_service(self._maintain_vote())
        tasks.spawn_service(self._scrub_objects())
        await tasks.run()

    async def _maintain_vote(self) -> None:
        timer = asyncio.get_running_loop().call_later(FIRST_POLL_TIMEOUT_S, self._unasked_peers.clear)
        try:
            while True:
                with contextlib.suppress(UnavailableError):
                    await self._update_vote()
                for peer in () if self.member.refusal else self._peers:
                    with contextlib.suppress(UnavailableError):
                        await self._repair_objects(peer)
                await asyncio.sleep(RETRY_DELAY_S if self.member.refusal else POLL_INTERVAL_S)
        finally:
            timer.cancel()

    async def _update_vote(self) -> None:
        if not self.member.refusal:
            return
        copied_peers, peer_count = self._copied_peers, len(self._peers)
        has_all, complete_count = len(copied_peers) == peer_count, sum(copied_peers.values())
        if not self._directory.is_complete and (has_all or complete_count > peer_count // 2):
            await self.member.run_in_thread(self._directory.set_complete, True)
        has_majority = has_all or (2 * (complete_count + 1) > peer_count + 1 and not self._unasked_peers)
        if self._directory.is_complete and has_majority and copied_peers is self._copied_peers:
            self.member.refusal = ""
        else:
            addresses = " and ".join(f"{peer.host}:{peer.port}" for peer in self._peers if peer not in copied_peers)
            cause = "it has restarted" if self._directory.is_complete else "its disk is new, empty or old"
            cause += f" and lacks {len(self.damaged_keys)} files" if self.damaged_keys else ""
            self.member.refusal = f"{cause}, so it must first catch up with {addresses}"

    async def _verify_cursor(self, cursor: Cursor) -> bool:
        """Return whether this disk has the row up to which a peer has copied it. Otherwise stop voting."""
        if await self.member.run_in_thread(self._directory.contains_cursor, cursor):
            return True
        self._copied_peers, self.member.refusal = {}, "its disk is empty or old"
        await self.member.run_in_thread(self._directory.set_complete, False)
        return False

    async def _handle_changes(self, connection: Connection, request: ListChanges) -> ChangePage:
        directory, run_in_thread, node_id = self._directory, self.member.run_in_thread, connection.peer.node_id
        if (cursor := directory.get_cursor(node_id)) == request.lost_cursor:
            with contextlib.suppress(UnavailableError):  # A full or read-only disk can still refill a peer.
                await run_in_thread(directory.save_cursor, node_id, cursor := Cursor(), True)
        is_valid = await self._verify_cursor(request.cursor)
        is_complete = directory.is_complete
        changes, end = await run_in_thread(directory.list_changes, request.cursor if is_valid else Cursor())
        return ChangePage(changes, end, cursor, is_complete)

    async def _follow_peer(self, peer: Contact) -> None:
        directory, run_in_thread = self._directory, self.member.run_in_thread
        lost_cursor = None
        while True:
            try:
                copied_peers, cursor = self._copied_peers, directory.get_cursor(peer.node_id)
                request, timeout_s = ListChanges(cursor, lost_cursor), compute_timeout_s(LISTING_BYTES)
                page = await self._endpoint.call(peer, request, ChangePage, timeout_s)
                if not await self._verify_cursor(page.requester_cursor):
                    lost_cursor = page.requester_cursor
                    continue
                self._unasked_peers.discard(peer)
                is_last = len(page.changes) < PAGE_KEY_COUNT
                if is_last and not self.member.refusal:
                    await asyncio.sleep(POLL_INTERVAL_S)  # Most of these changes are on their way from their writers.
                await self._copy_changes(peer, dict(page.changes))
                if page.end != cursor:
                    await run_in_thread(directory.save_cursor, peer.node_id, page.end)
                if not is_last:
                    continue
                if self.member.refusal and peer not in copied_peers:
                    await self._repair_objects(peer)
                copied_peers[peer] = page.is_complete
            except UnavailableError:
                self._unasked_peers.discard(peer)
                await asyncio.sleep(0 if self.member.refusal else POLL_INTERVAL_S)
            await asyncio.sleep(RETRY_DELAY_S if self.member.refusal else 0)

    async def _copy_changes(self, peer: Contact, versions: dict[str, int], is_repair: bool = False) -> None:
        directory, run_in_thread = self._directory, self.member.run_in_thread
        copied: list[tuple[str, int]] = []

        async def list_new_keys() -> dict[str, int]:
            """Return their stored versions."""
            stored = await run_in_thread(directory.get_versions, versions) if versions else []
            pairs, lost_keys = zip(versions, stored, strict=True), self.damaged_keys if is_repair else ()
            return {key: old for key, old in pairs if key in lost_keys or versions[key] > old}

        async def copy_file(key: str) -> None:
            copy = await self._fetch_copy(peer, key) if is_present(versions[key]) else ObjectCopy(versions[key])
            version = max(versions[key], copy.version)
            try:
                await run_in_thread(directory.write_object, key, version, copy.data, False, byte_count=copy.byte_count)
            except UnavailableError:
                if not (self.member.refusal and directory.is_complete):
                    raise
                await run_in_thread(directory.write_object, key, version, None, False)
            copied.append((key, version))

        if await list_new_keys():
            async with self._copy_lock:
                try:
                    stored = await list_new_keys()
                    file_keys = {
                        key: old for key, old in stored.items() if is_present(old) or is_present(versions[key])
                    }
                    copied += [(key, versions[key]) for key in stored if key not in file_keys]
                    await map_concurrently(copy_file, list(file_keys), MAX_TRANSFER_COUNT)
                finally:
                    if copied:
                        await run_in_thread(directory.record_changes, copied.copy())

    async def _fetch_copy(self, peer: Contact, key: str) -> ObjectCopy:
        member = RemoteMember(self._endpoint, peer)
        copy = await member.read_object(ReadObject(key, needs_vote=False))
        if copy.data is None and copy.byte_count:
            copy = await member.read_object(ReadObject(key, copy.byte_count, needs_vote=False))
        return copy

    async def _repair_objects(self, peer: Contact) -> None:
        damaged_keys = sorted(self.damaged_keys.copy())
        for start in range(0, len(damaged_keys), PAGE_KEY_COUNT):
            keys = [key for key in damaged_keys[start : start + PAGE_KEY_COUNT] if key in self.damaged_keys]
            versions = await self.member.run_in_thread(self._directory.get_versions, keys)
            await self._copy_changes(peer, dict(zip(keys, versions, strict=True)), is_repair=True)

    async def _scrub_objects(self) -> None:
        """Read every object in turn, so that damage is repaired before a second copy has it. A restart resumes."""
        directory, run_in_thread = self._directory, self.member.run_in_thread
        node_id, changes = self._endpoint.credentials.peer.node_id, list[tuple[str, int]]()
        while True:
            await asyncio.sleep(1 / SCRUB_OBJECTS_PER_S if changes else SCRUB_PAUSE_S)
            try:
                changes, end = await run_in_thread(directory.list_changes, directory.get_cursor(node_id))
                for key in [key for key, version in changes if is_present(version)]:
                    copy = await run_in_thread(directory.read_object, key, math.inf, byte_count=SCRUB_BYTES_PER_S)
                    await asyncio.sleep(1 / SCRUB_OBJECTS_PER_S + copy.byte_count / SCRUB_BYTES_PER_S)
                await run_in_thread(directory.save_cursor, node_id, end if changes else Cursor())
            except UnavailableError:
                changes = []
