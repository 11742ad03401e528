"""Opens a copy of a run's store, a backup or a lab's, with the evidence of whether it is that lab's current store."""

import asyncio
import contextlib
import os
from collections.abc import Iterator
from contextlib import AsyncExitStack, closing
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from swarmpipe.operations.client import AdminClient, LiveRun
from swarmpipe.operations.live_archive import LOG_CACHE_FILE_NAME
from swarmpipe.operations.restore_records import RestoreRecords, Successor
from swarmpipe.operations.store_copy import MANIFEST_FILE_PATTERNS, ORIGIN_FILE_NAME, fetch_manifest
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import decode_json
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, DESCRIPTION_FILE_NAME, LabDirectory, RunDescription
from swarmpipe.runlog.lab_records import fetch_lab_files
from swarmpipe.runlog.stored_log import read_generation
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.timeouts import REQUEST_TIMEOUT_S
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import Store
from swarmpipe.store.locations import list_store_directories, open_store, select_current_directories
from swarmpipe.store.original import CheckOriginal, is_original
from swarmpipe.transport.certificates import AUTHORITY_FILE, Credentials

SOURCE_ERRORS = (UserError, UnavailableError, OSError)


class UnusableSourceError(UserError):
    """The location was read, and has no store that the restore can continue. Any other error may be temporary."""


@dataclass
class Source:
    name: str
    store: Store
    is_backup: bool = False
    entry_count: int | None = None  # of a backup's manifest, or of a lab at its fence
    files: dict[str, bytes] = field(default_factory=dict)  # as in a Manifest
    directories: dict[Path, bool] = field(default_factory=dict)  # of store on disks: whether each counts for a quorum
    quorum_size: int = 1  # of directories
    cached_positions: list[LogPosition] = field(default_factory=list)  # that its lab is known to have acknowledged
    records: RestoreRecords = field(default_factory=RestoreRecords)
    doubt: str = ""  # why this may not be the current store of its lab

    @property
    def description(self) -> RunDescription | None:
        with contextlib.suppress(KeyError, msgspec.DecodeError):
            return decode_json(self.files[DESCRIPTION_FILE_NAME], RunDescription)
        return None

    @property
    def generation(self) -> int:
        """Return that of the latest lab that has this store. A restore within a bucket gives the bucket another lab."""
        generations = [item.generation for item in self.list_successors() if is_same_url(item.store, self.name)]
        return max([self.description.generation if self.description else 0, *generations])

    def list_successors(self) -> list[Successor]:
        records = self.records
        return [records.successors[key] for key in sorted(records.successors.keys() - records.abandoned_generations)]

    def list_later_locations(self) -> list[str]:
        """Return where a lab may have continued this log."""
        locations = [os.fsdecode(self.files.get(ORIGIN_FILE_NAME, b""))] * self.is_backup
        for successor in () if self.is_backup else self.list_successors():
            locations += [os.fsdecode(successor.directory), successor.store]
        return [*locations, self.description.store if self.description else ""]

    async def put_on_quorum(self, key: str, data: bytes) -> None:
        """Write to every directory that permits it, even to a minority. Raises UnavailableError without a quorum."""
        if not self.directories:
            return await self.store.put(key, data)
        count, reason = 0, self.doubt
        for directory, is_counted in self.directories.items():
            try:
                async with open_store(directory, writable=True) as store:
                    await store.put(key, data)
                count += is_counted
            except SOURCE_ERRORS as error:
                reason = str(error)
        if count < self.quorum_size:
            raise UnavailableError(reason)


def is_same_url(first: str, second: str) -> bool:
    return "://" in first and first.rstrip("/") == second.rstrip("/")


def find_files(directory: Path, pattern: str) -> Iterator[Path]:
    """Search a node's directory, a backup, a lab's directory or the output of `local`."""
    for parent in ("", "admin/", "coordinator*/", "referee*/", "lab/*/"):
        yield from sorted(directory.glob(parent + pattern))


async def open_source(location: str, stack: AsyncExitStack) -> Source:
    """location is an s3:// URL, a backup, or a lab's, a coordinator's or the admin directory."""
    if "://" in location:
        source = Source(location.rstrip("/"), await stack.enter_async_context(open_store(location)))
    else:
        source = await _open_directory(Path(location), stack)
    if manifest := await fetch_manifest(source.store, location):
        if not manifest.position.entry_count:
            raise UserError(f"the first backup to {location} has not finished; repeat `swarmpipe admin backup`")
        source.is_backup, source.entry_count, source.files = True, manifest.position.entry_count, manifest.files
    elif not source.is_backup and await read_generation(source.store) is None:
        raise UnusableSourceError(f"{location} holds no run")
    source.records = await RestoreRecords.fetch(source.store, source.is_backup)
    if not source.is_backup:
        counts = [item.entry_count for item in source.records.successors.values() if item.entry_count]
        source.entry_count = min(counts, default=None)
        if "://" in source.name:
            recorded = Source(source.name, source.store, files=await fetch_lab_files(source.store))
            if recorded.generation >= (source.description.generation if source.description else 0):
                source.files |= recorded.files
    return source


async def _open_directory(directory: Path, stack: AsyncExitStack) -> Source:
    """Prefer the running lab to its directories, which may be copies."""
    if not directory.is_dir():
        raise UnusableSourceError(f"{directory} is not a directory")
    files: dict[str, bytes] = {}
    for pattern in MANIFEST_FILE_PATTERNS:
        for path in find_files(directory, pattern):
            with contextlib.suppress(OSError):
                files.setdefault(path.name, path.read_bytes())
    paths = list(find_files(directory, DESCRIPTION_FILE_NAME))
    if not paths or (paths[0].parent == directory and not Credentials.is_stored(directory)):
        store, directories = await _open_stored(directory, stack), list_store_directories(directory)
        return Source(str(directory), store, True, files=files, directories=dict.fromkeys(directories, True))
    positions, node = _read_cached_positions(directory), LabDirectory.open(paths[0].parent)
    description = node.description
    if description.store:
        store = await stack.enter_async_context(open_store(description.store))
        return Source(description.store.rstrip("/"), store, files=files, cached_positions=positions)
    if node.role == "admin":
        with contextlib.suppress(*SOURCE_ERRORS):
            client = await stack.enter_async_context(LiveRun(node, description.coordinators).connect())
            await read_generation(client.store)
            doubt = await _find_live_doubt(client)
            return Source(str(directory), client.store, files=files, cached_positions=positions, doubt=doubt)
        if node.path == directory:
            directory = directory.resolve().parent
            positions += _read_cached_positions(directory)
    source = Source(str(directory), await _open_stored(directory, stack), files=files, cached_positions=positions)
    for path in (store_paths := list_store_directories(directory)):
        if (path.parent / AUTHORITY_FILE).read_bytes() != node.credentials.authority_pem:
            raise UnusableSourceError(f"{path.parent} belongs to another lab than {node.path}")
    node_ids = _find_node_ids(store_paths)
    current_paths = {node_ids[path]: path for path in select_current_directories(node_ids)}.values()  # one for each
    source.directories = {path: path in current_paths and is_original(path) for path in store_paths}
    source.quorum_size = len(description.coordinators) // 2 + 1
    if (count := sum(source.directories.values())) < source.quorum_size:
        source.doubt = f"{count} of its {len(description.coordinators)} directories are here, complete and original"
        if copy_paths := [path for path in source.directories if not is_original(path)]:
            source.doubt += f" ({copy_paths[0]} is a copy, or no coordinator of this release has run on it)"
        elif old_paths := [str(path) for path in store_paths if path not in current_paths]:
            names = " or ".join(old_paths)  # An old directory can discount a current one.
            source.doubt += f" ({names} is incomplete or old, or its coordinator has another directory)"
    return source


def _find_node_ids(store_paths: list[Path]) -> dict[Path, int]:
    """Return the coordinator of each store directory. Of one coordinator's, only those with the latest key remain.

    Originals precede copies. A coordinator that has moved to a copy has two originals, which only cursors distinguish.
    """
    peers = {}
    for path in store_paths:
        with contextlib.suppress(UserError):
            peers[path] = Credentials.load(path.parent).peer
    ranks = {path: (peer.generation, is_original(path)) for path, peer in peers.items()}
    max_ranks = {peers[path].node_id: ranks[path] for path in sorted(peers, key=ranks.__getitem__)}
    return {path: peer.node_id for path, peer in peers.items() if ranks[path] == max_ranks[peer.node_id]}


async def _find_live_doubt(client: AdminClient) -> str:
    """A coordinator also serves a copy, so most must have the proof that stopped directories need."""

    async def check_original(contact: Contact) -> bool:
        with contextlib.suppress(UnavailableError):
            return await client.endpoint.call(contact, CheckOriginal(), bool, REQUEST_TIMEOUT_S)
        return False

    count, total_count = sum(await asyncio.gather(*map(check_original, client.contacts))), len(client.contacts)
    if count > total_count // 2:
        return ""
    return (
        f"{count} of its {total_count} coordinators answer, and run on their original directories; a copy counts once "
        "the lab has saved a step on it"
    )


async def _open_stored(directory: Path, stack: AsyncExitStack) -> Store:
    if not list_store_directories(directory):
        if any(find_files(directory, ARCHIVE_FILE_NAME)):
            raise UnusableSourceError(
                f"{directory} has no store; if an earlier release wrote it, run `swarmpipe admin upgrade`"
            )
        raise UnusableSourceError(f"{directory} holds no store")
    return await stack.enter_async_context(open_store(directory))


def _read_cached_positions(directory: Path) -> list[LogPosition]:
    """Return the end of each cache of the log. A store that lacks one is an old copy."""
    positions = []
    for path in (path for name in (ARCHIVE_FILE_NAME, LOG_CACHE_FILE_NAME) for path in find_files(directory, name)):
        with contextlib.suppress(*SOURCE_ERRORS), closing(Archive(path, read_only=True)) as cache:
            positions.append(cache.read_position())
    return positions
