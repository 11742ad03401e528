"""The copies of a run's store that a restore can continue: a backup, and the store of the lab that it replaces."""

import contextlib
from collections.abc import Iterator
from contextlib import AsyncExitStack, closing
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from swarmpipe.operations.client import LOG_CACHE_FILE_NAME, LiveRun
from swarmpipe.operations.store_copy import ORIGIN_FILE_NAME, SUCCESSOR_PREFIX, fetch_manifest
from swarmpipe.operations.unlogged_dates import DATE_FILE_PATTERN
from swarmpipe.protocol.encoding import decode, decode_json
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, DESCRIPTION_FILE_NAME, LabDirectory, RunDescription
from swarmpipe.runlog.stored_log import read_generation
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
