"""Resolves the RUN argument of a command: a directory that holds a run's state, or a live run."""

import asyncio
import shutil
import sys
import tempfile
import weakref
from collections.abc import AsyncIterator, Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec

from swarmpipe.data.locations import LocationKeyring
from swarmpipe.operations.client import LiveRun
from swarmpipe.operations.live_archive import open_live_archive
from swarmpipe.operations.store_copy import Manifest, fetch_manifest, list_manifests
from swarmpipe.operations.stored_archive import StoredArchive
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import decode_json
from swarmpipe.protocol.log_position import DivergedLogError, LogPosition
from swarmpipe.runlog.history_copy import copy_pending_records
from swarmpipe.runlog.lab_directories import (
    ARCHIVE_FILE_NAME,
    AUTHORITY_DIRECTORY_NAME,
    DESCRIPTION_FILE_NAME,
    SECRET_FILE_NAME,
    LabDirectory,
    RunDescription,
    check_directory_format,
    parse_address,
)
from swarmpipe.runlog.replica import update_archive
from swarmpipe.runlog.state_format import RECORDS_KIND
from swarmpipe.runlog.state_loading import load_stored_state
from swarmpipe.runlog.stored_log import fetch_entries, read_generation
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.archive import PENDING_REMEDY, Archive
from swarmpipe.store.base import AbsentObjectError, Store
from swarmpipe.store.locations import list_store_directories, open_store
from swarmpipe.store.s3 import parse_url
from swarmpipe.transport.certificates import Credentials

T = TypeVar("T")


@dataclass(frozen=True)
class RunLocation:
    name: str
    live: LiveRun | None
    archive_paths: list[Path]
    node_directories: list[Path]  # those that may hold checkpoints
    store_location: str = ""  # for open_store, if the store can be read without a coordinator

    def require_live(self) -> LiveRun:
        if self.live is None:
            raise UserError(f"{self.name} is not a live run; give its lab or admin directory, or its address")
        return self.live

    def load_description(self) -> RunDescription:
        directories = [self.live.admin.path] if self.live else self.node_directories
        if paths := [path for item in directories if (path := item / DESCRIPTION_FILE_NAME).exists()]:
            name, data = str(paths[0]), paths[0].read_bytes()
        elif (manifest := self.load_manifest()) and DESCRIPTION_FILE_NAME in manifest.files:
            name, data = f"{DESCRIPTION_FILE_NAME} in {self.name}", manifest.files[DESCRIPTION_FILE_NAME]
        else:
            raise UserError(f"{self.name} has no {DESCRIPTION_FILE_NAME}; give a directory of its lab, or a backup")
        try:
            return decode_json(data, RunDescription)
        except msgspec.DecodeError as error:
            raise UserError(f"{name} is damaged: {error}") from error

    def load_manifest(self) -> Manifest | None:
        """Return None unless this is a backup."""

        async def fetch_stored_manifest() -> Manifest | None:
            async with open_store(self.store_location) as store:
                return await fetch_manifest(store, self.store_location)

        return _run_in_thread(fetch_stored_manifest()) if self.store_location and not self.live else None

    def load_keyring(self) -> LocationKeyring:
        """The credentials that `admin update` gave need the directory of a coordinator or a referee."""
        for directory in self.node_directories:
            if (directory / SECRET_FILE_NAME).exists():
                return LabDirectory.open(directory).create_keyring()
        return LocationKeyring(None, self.load_description().weights)

    @asynccontextmanager
    async def open_store(self) -> AsyncIterator[Store]:
        """Yield the store of the live run, or that on disk or in the bucket if no coordinator answers."""
        async with AsyncExitStack() as stack:
            store: Store | None = None
            if self.live is not None:
                client = await stack.enter_async_context(self.live.connect())
                with suppress(*[UnavailableError] * bool(self.store_location)):
                    await read_generation(client.store)
                    store = client.store
            yield store or await stack.enter_async_context(open_store(self.store_location or self.name))

    def open_archive(self, copies_records: bool = False) -> Archive:
        """Return the log of the live run, or the longest one on disk if no coordinator answers. It never grows.

        A caller that reads every stage record passes copies_records, so that each is downloaded only once. The
        state of a backup then comes from a replay of the whole log.
        """
        if live := self.live:
            try:
                return live.execute(lambda client: open_live_archive(live, client, copies_records))
            except UnavailableError:
                if not (self.archive_paths or self.store_location):
                    raise
                notice = f"no coordinator answered; reading the log in {self.name}, which may lack later steps"
                print(f"swarmpipe: {notice}", file=sys.stderr)
        elif self._is_follower_directory():
            print(f"swarmpipe: {self.name} is one node's copy of the log, and may lack later steps", file=sys.stderr)
        return self.open_stored_archive(copies_records)

    def open_stored_archive(self, copies_records: bool = False) -> Archive:
        """Return the longest archive, or a temporary one if the store has more entries, records or index rows."""
        if not (self.archive_paths or self.store_location):
            raise UserError(f"{self.name} holds no coordinator's log")
        archive = self._open_longest_archive() if self.archive_paths else None
        if archive and not self.store_location:
            if copies_records:
                require_records(archive)
            return archive
        return _run_in_thread(self._complete_archive(archive, copies_records))

    async def _complete_archive(self, archive: Archive | None, copies_records: bool) -> Archive:
        async with open_store(self.store_location) as store:
            is_complete = archive and not archive.has_pending_ranges()
            if archive and is_complete and not await fetch_entries(store, archive.read_position(), limit=1):
                return archive
            path = Path(directory := tempfile.mkdtemp(prefix="swarmpipe-"), ARCHIVE_FILE_NAME)
            if archive:
                with closing(archive):
                    archive.copy_file(path)
            weakref.finalize(
                copy := StoredArchive(path, self.store_location), shutil.rmtree, directory, ignore_errors=True
            )
            manifests = await list_manifests(store)  # Later entries are those of an interrupted backup.
            stop_count = manifests[-1].entry_count if manifests else None
            with closing(Archive(path)) as writer:  # Its get_blob shows which records to fetch in batches.
                if copies_records:
                    await copy_pending_records(store, writer)
                else:
                    await load_stored_state(store, writer, stop_count)
                await update_archive(writer, store, stop_count)
        if stop_count == 0:
            raise UserError(f"the first backup to {self.name} has not finished; repeat `swarmpipe admin backup`")
        if not copy.count_entries():
            raise UserError(f"{self.name} holds no log")
        if stop_count and copy.count_entries() < stop_count:
            raise AbsentObjectError(f"the backup in {self.name} lacks entry {copy.count_entries()} of its log")
        return copy

    def _open_longest_archive(self) -> Archive:
        positions = {path: _read_position(path) for path in self.archive_paths}
        archive = Archive.open_pinned(max(positions, key=lambda path: positions[path].entry_count))
        for path, position in positions.items():
            if not archive.contains_position(position):
                archive.close()
                raise DivergedLogError(
                    f"{archive.path} and {path} hold different histories; give the directory of the valid one as RUN"
                )
        return archive

    def _is_follower_directory(self) -> bool:
        """Return whether this directory is a referee's, a supervisor host's, or one of several coordinators'."""
        if not Credentials.is_stored(Path(self.name)):
            return False
        lab = LabDirectory.open(Path(self.name))
        return lab.role in ("referee", "supervisor") or len(lab.description.coordinators) > 1


def require_records(archive: Archive) -> None:
    """Raises UserError if archive needs its store for earlier records."""
    if archive.list_pending_ranges(RECORDS_KIND):
        raise UserError(f"{archive.path} cannot be replayed: {PENDING_REMEDY}")


def locate_run(run: str, admin_directory: Path = Path("lab/admin")) -> RunLocation:
    """run is the output of `local`, `init` or `admin backup`, a node's directory, a bucket, or an address."""
    path = Path(run)
    if "://" in run:
        parse_url(run)
        return RunLocation(run, None, [], [], run)
    if not path.is_dir():
        if ":" not in run:
            raise UserError(f"RUN={run!r} is neither a directory nor the HOST:PORT of a coordinator")
        return RunLocation(run, _locate_address(run, admin_directory), [], [])
    lab_directory = path / "lab" if (path / "lab").is_dir() else path
    is_single_node = (path / DESCRIPTION_FILE_NAME).exists()
    lab_nodes = [path] if is_single_node else sorted(lab_directory.glob("*/"))
    for directory in (path, *lab_nodes):
        check_directory_format(directory)
    archive_paths = [node / ARCHIVE_FILE_NAME for node in lab_nodes if (node / ARCHIVE_FILE_NAME).exists()]
    admin_directory = path if is_single_node else lab_directory / "admin"
    is_finished = (path / "report.json").exists()
    store_location = run if list_store_directories(path) else _find_store_url(lab_nodes)
    has_log, live = archive_paths or store_location, None
    if admin_directory.is_dir() and not is_finished and not (is_single_node and has_log):
        admin = LabDirectory.open(admin_directory, "admin")
        live = LiveRun(admin, admin.description.coordinators)
    elif not has_log:
        raise UserError(f"{run} holds no run; expected the output directory of `swarmpipe local` or `swarmpipe init`")
    return RunLocation(run, live, archive_paths, lab_nodes + sorted(path.glob("workers/*/")), store_location)


def _run_in_thread(coroutine: Coroutine[None, None, T]) -> T:
    """The caller may run an event loop."""
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(asyncio.run, coroutine).result()


def _find_store_url(directories: list[Path]) -> str:
    """Only a coordinator's machine is expected to have the bucket's credentials."""
    paths = [directory for directory in directories if (directory / AUTHORITY_DIRECTORY_NAME).is_dir()]
    return LabDirectory.open(paths[0]).description.store if paths and Credentials.is_stored(paths[0]) else ""


def open_archive(run: str) -> Archive:
    return locate_run(run).open_archive()


def _locate_address(address: str, admin_directory: Path) -> LiveRun:
    host, port = parse_address(address)
    if not admin_directory.is_dir():
        raise UserError(
            f"a live run needs its admin credentials, and {admin_directory} is absent; set --admin-directory"
        )
    admin = LabDirectory.open(admin_directory, "admin")
    contacts = admin.description.coordinators
    if matches := [contact for contact in contacts if (contact.host, contact.port) == (host, port)]:
        return LiveRun(admin, matches + [contact for contact in contacts if contact not in matches])
    # An alias or a tunnel: any coordinator of the run may answer there.
    return LiveRun(admin, [Contact(contact.node_id, host, port) for contact in contacts])


def _read_position(archive_path: Path) -> LogPosition:
    with closing(Archive(archive_path, read_only=True)) as archive:
        return archive.read_position()
