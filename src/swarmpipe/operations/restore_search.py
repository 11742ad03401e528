"""Finds the stores of a run's labs, selects the log to continue, and decides whether that log is proven complete."""

import os
import tempfile
from collections.abc import Iterable
from contextlib import AsyncExitStack, closing
from pathlib import Path

from swarmpipe.operations.restore_sources import (
    SOURCE_ERRORS,
    Source,
    UnusableSourceError,
    is_same_url,
    open_source,
)
from swarmpipe.operations.store_check import find_missing_step
from swarmpipe.reports.statements import require_state
from swarmpipe.runlog.lab_records import fetch_missing_positions
from swarmpipe.runlog.replica import update_archive
from swarmpipe.runlog.state_loading import load_stored_state
from swarmpipe.runlog.stored_log import contains_position
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import LostObjectError
from swarmpipe.transport.certificates import AUTHORITY_FILE


class SourceSearch:
    """Starts from the source that the operator gave. It writes to no store."""

    given: Source
    source: Source  # whose log continues
    archive: Archive  # of that log

    def __init__(self, scratch_directory: Path, stack: AsyncExitStack) -> None:
        self.locations: list[str] = []  # of the backup, the labs and the buckets that were tried
        self.lab_stores: dict[str, Source] = {}  # by name: those of this run, which all get a marker
        self.request_errors: list[str] = []  # of the locations that may have a usable store nevertheless
        self._errors: list[str] = []  # of all unusable locations
        self._seen_generations: set[int] = set()  # of the labs that are known from outside the stores
        self._scratch_directory, self._stack = scratch_directory, stack

    @property
    def sources(self) -> list[Source]:
        return [self.given] * self.given.is_backup + list(self.lab_stores.values())

    @property
    def authority_pems(self) -> set[bytes]:
        return {item.files[AUTHORITY_FILE] for item in self.sources if AUTHORITY_FILE in item.files}

    async def run(self, location: str, store_url: str, is_outdated: bool, unpublished_generation: int) -> None:
        """store_url is that of the new lab. With is_outdated, the other stores are only found, and not continued.

        unpublished_generation is that of a lab that is known never to have run.
        """
        self._unpublished_generation = unpublished_generation
        self.source = self.given = given = await self._open_source(location)
        self.archive = self._given_archive = await self._read_log(given, None)
        if reason := await find_missing_step([given.store], self.archive, require_state(self.archive)):
            raise UserError(f"{given.name} cannot be restored: {reason}")
        if not given.is_backup:
            self.lab_stores[given.name] = given
            given.doubt = "--outdated says so" if is_outdated else given.doubt or await self._find_doubt(given)
        self.locations, pending = [location], [*given.list_later_locations(), store_url]
        while pending:
            if (location := pending.pop(0)) and location not in self.locations:
                self.locations.append(location)
                try:
                    if await self._add_lab_store(other := await self._open_source(location)):
                        pending += other.list_later_locations()
                        await self._select_log(other, is_outdated)
                except SOURCE_ERRORS as error:
                    self._errors.append(str(error))
                    if not isinstance(error, UnusableSourceError | LostObjectError):
                        self.request_errors.append(str(error))

    def add_generations(self, generations: Iterable[int]) -> None:
        """Record that labs with these generations exist, as the certificates of their authorities show."""
        self._seen_generations.update(generations)

    def get_max_generation(self) -> int:
        """Return the highest generation that a lab or a restore of the run is known to have taken."""
        generations = [key for item in self.sources for key in (item.generation, *item.records.generations)]
        return max([require_state(self.archive).backups.generation, *generations, *self._seen_generations])

    def get_latest_generation(self) -> int:
        """Return that of the latest lab that may exist. Every generation counts, unless its restore is proven void."""
        generations, void_generations, published_generations = set[int](), set[int](), set[int]()
        for item in self.sources:
            generations |= item.records.generations
            published_generations.update(item.records.successors)
            void_generations |= set() if item.is_backup or item.doubt else item.records.started_generations
        void_generations -= published_generations
        void_generations.update(*(item.records.abandoned_generations for item in self.sources))
        own_generations = [item.generation for item in self.sources]
        return max([*(generations - void_generations), *own_generations, *self._seen_generations])

    def find_current_store(self) -> Source | None:
        """Return the store that the latest lab is proven to use, so that only a marker in it fences that lab."""
        generation = self.get_latest_generation()
        stores = (item for item in self.lab_stores.values() if item.generation == generation and not item.doubt)
        return next(stores, None)

    def describe_missing_proof(self) -> str:
        """Return why a lab may have acknowledged entries that archive lacks, or ""."""
        source, generation = self.source, self.get_latest_generation()
        if source is self.find_current_store():
            return ""
        errors = "; ".join(self._errors or [f"{item.name}: {item.doubt}" for item in self.sources if item.doubt])
        if source.doubt and (generation == source.generation or not source.description):
            return f"the store in {source.name} may be out of date: {source.doubt}"
        if generation > source.generation:
            successors = (item.records.successors.get(generation) for item in self.sources)
            if successor := next(filter(None, successors), None):
                return f"the run was restored to {os.fsdecode(successor.directory)} since" + f" ({errors})" * bool(
                    errors
                )
            return f"a marker or a certificate shows a later restore, with {generation=}, whose lab was not found"
        return f"the lab's store is unusable ({errors or 'its location is unknown'})"

    async def _open_source(self, location: str) -> Source:
        source = await open_source(location, self._stack)
        source.records.abandoned_generations.add(self._unpublished_generation)
        return source

    async def _add_lab_store(self, other: Source) -> bool:
        """Return whether other is a further store of this run. Nothing is ever written to that of another run."""
        if other.is_backup:
            return False
        if known := self.lab_stores.get(other.name):  # A lab's directory and its bucket are one store.
            known.cached_positions += other.cached_positions
            known.doubt = known.doubt or await self._find_doubt(known)
            return False
        given, authority = self.given, self.given.files.get(AUTHORITY_FILE)
        is_same_lab = authority and authority == other.files.get(AUTHORITY_FILE)  # Two upgrades give it two logs.
        if not (is_same_lab or await contains_position(other.store, self._given_archive.read_position(1))):
            raise UnusableSourceError(f"{other.name} holds another run")
        if not other.description and given.description and is_same_url(given.description.store, other.name):
            other.files = given.files
        other.doubt = other.doubt or await self._find_doubt(other)
        self.lab_stores[other.name] = other
        return True

    async def _find_doubt(self, source: Source) -> str:
        """Return the evidence, other than its files' identity, that source is not the current store of its lab."""
        if "://" in source.name:
            urls = [source.description.store] if source.description else []
            successors = (item.records.successors.get(source.generation) for item in (*self.sources, source))
            urls += [successor.store for successor in successors if successor]
            if not any(is_same_url(url, source.name) for url in urls):
                return "nothing shows that the lab uses this URL; give the lab's directory or a backup as the source"
        for position in source.cached_positions:
            if not await contains_position(source.store, position):
                return f"a cache of its log has {position.entry_count} entries, and it lacks the last of them"
        for position in await fetch_missing_positions(source.store, source.generation):
            if not await contains_position(source.store, position):
                return "a coordinator has found that it lacks entries that the lab had acknowledged"
        return ""

    async def _select_log(self, other: Source, is_outdated: bool) -> None:
        given = self.given
        if not await contains_position(other.store, self._given_archive.read_position()):
            if other.generation <= given.generation:
                other.doubt = f"it lacks entries of {given.name}"
            raise UnusableSourceError(
                f"{other.name} does not continue the log of {given.name}; if its log is later, restore it instead"
            )
        if not is_outdated:
            state = require_state(archive := await self._read_log(other, self._given_archive))
            if reason := await find_missing_step([other.store, given.store], archive, state):
                raise UnusableSourceError(f"{other.name}: {reason}")
            if _get_order(other, archive) >= _get_order(self.source, self.archive):
                self.source, self.archive = other, archive

    async def _read_log(self, source: Source, prefix: Archive | None) -> Archive:
        path = Path(self._stack.enter_context(tempfile.TemporaryDirectory(dir=self._scratch_directory)), "log")
        if prefix:
            prefix.copy_file(path)
        archive = self._stack.enter_context(closing(Archive(path)))
        await load_stored_state(source.store, archive, source.entry_count)
        await update_archive(archive, source.store, source.entry_count)
        if archive.count_entries() < (source.entry_count or 1):
            raise UnusableSourceError(
                f"the log in {source.name} ends after {archive.count_entries()} entries, so it is damaged"
            )
        return archive


def _get_order(source: Source, archive: Archive) -> tuple[int, int, bool]:
    return source.generation, archive.count_entries(), not (source.is_backup or source.doubt)
