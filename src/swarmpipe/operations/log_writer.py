"""Appends the operator's entries to a live run, or to the stopped output of `local`."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.operations.client import AdminClient, LiveRun
from swarmpipe.operations.runs import RunLocation
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog.entries import OperatorEntry
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME
from swarmpipe.runlog.replica import update_archive
from swarmpipe.runlog.stored_log import append_entries
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import lock_directory
from swarmpipe.store.locations import open_store


@dataclass(frozen=True)
class LogWriter:
    archive: Archive  # The log before the first commit.
    commit_entries: Callable[[Sequence[OperatorEntry]], None]


@contextlib.contextmanager
def open_log_writer(location: RunLocation) -> Iterator[LogWriter]:
    """A live run's leader refuses outdated entries. A stopped run is locked instead. Backups and copies are refused."""
    with contextlib.ExitStack() as stack:
        if not (path := Path(location.name)).joinpath("report.json").exists():
            live = location.require_live()
            yield LogWriter(location.open_archive(), lambda entries: _commit_to_leader(live, entries))
            return
        for directory in sorted(path.glob("lab/coordinator*/")):
            stack.enter_context(lock_directory(directory))
        archive = location.open_archive()
        generation, position = location.load_description().generation, archive.read_position()

        async def append_to_store(entries: Sequence[OperatorEntry]) -> None:
            nonlocal position
            async with open_store(location.store_location, writable=True) as store:
                encoded_entries = list(map(encode, entries))
                await append_entries(store, generation, position, encoded_entries)
                for archive_path in path.glob(f"lab/coordinator*/{ARCHIVE_FILE_NAME}"):  # `check` reads these.
                    with contextlib.closing(Archive(archive_path)) as cache:
                        await update_archive(cache, store)
            for data in encoded_entries:
                position = position.add_entry(data)

        yield LogWriter(archive, lambda entries: run_event_loop(append_to_store(entries)))


def _commit_to_leader(live: LiveRun, entries: Sequence[OperatorEntry]) -> None:
    async def commit_entries(client: AdminClient) -> None:
        for entry in entries:
            await client.commit_entry(entry)

    live.execute(commit_entries)
