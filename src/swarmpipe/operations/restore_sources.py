"""The copies of a run's store that a restore can continue: a backup, and the store of the lab that it replaces."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from contextlib import AsyncExitStack, closing
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from swarmpipe.operations.client import LiveRun
from swarmpipe.operations.live_archive import LOG_CACHE_FILE_NAME
from swarmpipe.operations.store_copy import ORIGIN_FILE_NAME, SUCCESSOR_PREFIX, fetch_manifest, find_missing_step
from swarmpipe.operations.unlogged_dates import DATE_FILE_PATTERN
from swarmpipe.protocol.encoding import decode, decode_json
from swarmpipe.reports.statements import require_state
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, DESCRIPTION_FILE_NAME, LabDirectory, RunDescription
from swarmpipe.runlog.replica import update_archive
from swarmpipe.runlog.stored_log import contains_position, read_generation
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import Store
from swarmpipe.store.locations import count_complete_directories, list_store_directories, open_store
from swarmpipe.transport.certificates import AUTHORITY_FILE, Credentials

SOURCE_ERRORS = (UserError, UnavailableError, OSError)


class Successor(msgspec.Struct, frozen=True):
    """A restore leaves this in the stores that it has fenced, so that a later restore finds its lab."""

    generation: int
    directory: bytes
    store: str


@dataclass
class Source:
    name: str
    store: Store
    is_backup: bool = False
    entry_count: int | None = None  # of a backup's manifest
    files: dict[str, bytes] = field(default_factory=dict)  # as in a Manifest
    directories: list[Path] = field(default_factory=list)  # of store, if it is read from disks
    quorum_size: int = 1  # of directories
    min_entry_count: int = 0  # that its lab is known to have acknowledged
    successor: Successor | None = None  # the latest
    doubt: str = ""  # why a lab's store may lack acknowledged entries

    @property
    def description(self) -> RunDescription | None:
        with contextlib.suppress(KeyError, msgspec.DecodeError):
            return decode_json(self.files[DESCRIPTION_FILE_NAME], RunDescription)
        return None

    def list_later_locations(self) -> list[str]:
        """Return where a lab may have continued this log."""
        if self.is_backup:
            return [
                os.fsdecode(self.files.get(ORIGIN_FILE_NAME, b"")),
                self.description.store if self.description else "",
            ]
        return [os.fsdecode(self.successor.directory), self.successor.store] if self.successor else []

    async def put_on_quorum(self, key: str, data: bytes) -> None:
        """Write to every directory that permits it, even to a minority. Raises UnavailableError without a quorum."""
        if not self.directories:
            return await self.store.put(key, data)
        count, reason = 0, self.doubt
        for directory in self.directories:
            try:
                async with open_store(directory, writable=True) as store:
                    await store.put(key, data)
                count += count_complete_directories(directory)
            except SOURCE_ERRORS as error:
                reason = str(error)
        if count < self.quorum_size:
            raise UnavailableError(reason)


class SourceSearch:
    """Finds the latest store of a run, from the source that the operator gave. It writes to no store."""

    given: Source
    source: Source  # whose log continues
    archive: Archive  # of that log

    def __init__(self, scratch_directory: Path, stack: AsyncExitStack) -> None:
        self.locations: list[str] = []  # of the backup, the labs and the buckets that were tried
        self.lab_stores: dict[str, Source] = {}  # by name: those of this run, which all need a fence
        self.loss_reason = ""  # why entries after archive may have been acknowledged
        self.unreached_lab = ""  # a lab of this run that is not among lab_stores
        self._scratch_directory, self._stack = scratch_directory, stack

    async def run(self, location: str, store_url: str, is_outdated: bool) -> None:
        """store_url is that of the new lab. With is_outdated, the other stores are only found, and not continued."""
        self.source = self.given = given = await open_source(location, self._stack)
        self.archive = self._given_archive = await self._read_log(given, None)
        if reason := await find_missing_step([given.store], self.archive, require_state(self.archive)):
            raise UserError(f"{given.name} cannot be restored: {reason}")
        if not given.is_backup:
            self.lab_stores[given.name] = given
        self.locations, pending, errors = [location], [*given.list_later_locations(), store_url], []
        while pending:
            if (location := pending.pop(0)) and location not in self.locations:
                self.locations.append(location)
                try:
                    pending += (other := await open_source(location, self._stack)).list_later_locations()
                    await self._add_lab_store(other, is_outdated)
                except SOURCE_ERRORS as error:
                    errors.append(str(error))
        self._assess_source(is_outdated, errors)

    async def _add_lab_store(self, other: Source, is_outdated: bool) -> None:
        if other.is_backup or other.name in self.lab_stores:
            return
        authority = self.given.files.get(AUTHORITY_FILE)  # Separate upgrades give one lab's logs other first entries.
        is_same_lab = authority and authority == other.files.get(AUTHORITY_FILE)
        if not (is_same_lab or await contains_position(other.store, self._given_archive.read_position(1))):
            raise UserError(f"{other.name} holds another run")
        self.lab_stores[other.name] = other
        if not await contains_position(other.store, self._given_archive.read_position()):
            raise UserError(
                f"{other.name} does not continue the log of {self.given.name}; to keep its own log, restore it instead"
            )
        if not is_outdated:
            state = require_state(archive := await self._read_log(other, self._given_archive))
            if reason := await find_missing_step([other.store, self.given.store], archive, state):
                raise UserError(f"{other.name}: {reason}")
            selected = require_state(self.archive)
            if (state.backups.generation, state.entry_count) >= (selected.backups.generation, selected.entry_count):
                self.source, self.archive = other, archive

    def _assess_source(self, is_outdated: bool, errors: list[str]) -> None:
        source, doubt = self.source, self.source.doubt
        successors = (item.successor for item in self.lab_stores.values() if item.successor)
        if latest := max(successors, key=lambda item: item.generation, default=None):
            directory = os.fsdecode(latest.directory)
            is_successor = source.name in (directory, latest.store)
            if not is_successor and latest.generation >= require_state(self.archive).backups.generation:
                doubt = f"the run was restored to {directory} since"
            if {directory, latest.store}.isdisjoint(self.lab_stores):
                self.unreached_lab = directory
        if self.archive.count_entries() < source.min_entry_count:
            doubt = doubt or f"a cache of its log has {source.min_entry_count} entries"
        if is_outdated:
            self.loss_reason = "--outdated ignores the lab's store"
        elif source.is_backup:
            self.loss_reason = f"the lab's store is unusable ({'; '.join(errors) or 'its location is unknown'})"
        elif doubt:
            self.loss_reason = f"the store in {source.name} may be out of date: {doubt}"
        if not self.lab_stores:
            self.unreached_lab = "the lab"

    async def _read_log(self, source: Source, prefix: Archive | None) -> Archive:
        path = Path(self._stack.enter_context(tempfile.TemporaryDirectory(dir=self._scratch_directory)), "log")
        if prefix:
            prefix.copy_file(path)
        await update_archive(
            archive := self._stack.enter_context(closing(Archive(path))), source.store, source.entry_count
        )
        if archive.count_entries() < (source.entry_count or 1):
            raise UserError(f"the log in {source.name} ends after {archive.count_entries()} entries, so it is damaged")
        return archive


def find_files(directory: Path, pattern: str) -> Iterator[Path]:
    """Search a node's directory, a backup, a lab's directory or the output of `local`."""
    for parent in ("", "admin/", "coordinator*/", "referee*/", "lab/*/"):
        yield from sorted(directory.glob(parent + pattern))


async def open_source(location: str, stack: AsyncExitStack) -> Source:
    """location is an s3:// URL, a backup, or a lab's, a coordinator's or the admin directory."""
    if "://" in location:
        source = Source(location, await stack.enter_async_context(open_store(location)))
    else:
        source = await _open_directory(Path(location), stack)
    if manifest := await fetch_manifest(source.store):
        if not manifest.position.entry_count:
            raise UserError(f"the first backup to {location} has not finished; repeat `swarmpipe admin backup`")
        source.is_backup, source.entry_count, source.files = True, manifest.position.entry_count, manifest.files
    elif not source.is_backup and await read_generation(source.store) is None:
        raise UserError(f"{location} holds no run")
    for key in await source.store.list_keys(SUCCESSOR_PREFIX):
        source.successor = decode(await source.store.get(key) or b"", Successor)
    return source


async def _open_directory(directory: Path, stack: AsyncExitStack) -> Source:
    """Prefer the running lab to its directories, which may be copies from before its first start."""
    if not directory.is_dir():
        raise UserError(f"{directory} is not a directory")
    files: dict[str, bytes] = {}
    for pattern in (DESCRIPTION_FILE_NAME, AUTHORITY_FILE, ORIGIN_FILE_NAME, DATE_FILE_PATTERN):
        for path in find_files(directory, pattern):
            with contextlib.suppress(OSError):
                files.setdefault(path.name, path.read_bytes())
    paths = list(find_files(directory, DESCRIPTION_FILE_NAME))
    if not paths or (paths[0].parent == directory and not Credentials.is_stored(directory)):
        return Source(str(directory), await _open_stored(directory, stack), is_backup=True, files=files)
    known_count = _count_cached_entries(directory)
    description = LabDirectory.open(paths[0].parent).description
    if description.store:
        return Source(description.store, await stack.enter_async_context(open_store(description.store)), files=files)
    with contextlib.suppress(*SOURCE_ERRORS):
        admin = LabDirectory.open(paths[0].parent, "admin")
        client = await stack.enter_async_context(LiveRun(admin, description.coordinators).connect())
        await read_generation(client.store)
        return Source(str(directory), client.store, files=files)
    if not list_store_directories(directory) and list_store_directories(directory.parent):
        directory = directory.parent  # of the admin directory
    source = Source(str(directory), await _open_stored(directory, stack), files=files)
    source.directories, source.quorum_size = list_store_directories(directory), len(description.coordinators) // 2 + 1
    if (count := count_complete_directories(directory)) < source.quorum_size:
        source.doubt = f"{count} of its {len(description.coordinators)} directories are here and complete"
    source.min_entry_count = known_count
    return source


async def _open_stored(directory: Path, stack: AsyncExitStack) -> Store:
    if not list_store_directories(directory) and any(find_files(directory, ARCHIVE_FILE_NAME)):
        raise UserError(f"{directory} has no store; if an earlier release wrote it, run `swarmpipe admin upgrade`")
    return await stack.enter_async_context(open_store(directory))


def _count_cached_entries(directory: Path) -> int:
    """Return the length of the longest cache of the log. A store with fewer entries is an old copy."""
    counts = [0]
    for path in (path for name in (ARCHIVE_FILE_NAME, LOG_CACHE_FILE_NAME) for path in find_files(directory, name)):
        with contextlib.suppress(*SOURCE_ERRORS), closing(Archive(path, read_only=True)) as cache:
            counts.append(cache.count_entries())
    return max(counts)
