"""Decides whether a store can rebuild its log and its retained steps, after repairing it from other copies."""

import contextlib
import itertools
import sys
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

from swarmpipe.model.layout import create_layout
from swarmpipe.operations.store_copy import UNCOPIED_PREFIXES, map_with_progress, retry_request
from swarmpipe.replication.retention import is_step_retained, list_kept_flags
from swarmpipe.replication.stored_steps import (
    STEPS_PREFIX,
    MissingStepError,
    get_stage_prefix,
    list_step_keys,
    list_stored_steps,
)
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.entries import ObjectsReleased, StepSaved
from swarmpipe.runlog.replica import read_stored_object
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.stored_log import DIRECTORY_ENTRY_COUNT, RECORD_PREFIX, find_entry_keys, get_record_key
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import LostObjectError, Store, require_object
from swarmpipe.store.blobs import get_file_name, is_first_part, select_whole_files
from swarmpipe.store.messages import PAGE_KEY_COUNT
from swarmpipe.store.releases import fetch_latest_index, get_build_key, list_absent_index_keys
from swarmpipe.verification.evidence_keys import get_evidence_name, get_weights_name


class TrackedStore:
    """Remembers which objects of a store are intact, so that none is read twice. Its listings omit the lost ones."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self.intact_keys: set[str] = set()
        self.lost_keys: set[str] = set()

    async def put(self, key: str, data: bytes) -> None:
        await self._store.put(key, data)
        self.intact_keys.add(key)
        self.lost_keys.discard(key)

    async def get(self, key: str) -> bytes | None:
        if (data := await self._store.get(key)) is not None:
            self.intact_keys.add(key)
        return data

    async def get_byte_count(self, key: str) -> int | None:
        return await self._store.get_byte_count(key)

    async def list_keys(self, prefix: str, start_after: str = "", limit: int = sys.maxsize) -> list[str]:
        keys = await self._store.list_keys(prefix, start_after, min(sys.maxsize, limit + len(self.lost_keys)))
        return [key for key in keys if key not in self.lost_keys][:limit]

    async def delete(self, key: str) -> None:
        self.intact_keys.discard(key)
        await self._store.delete(key)

    async def close(self) -> None:
        """The store belongs to the caller."""


@dataclass
class Verification:
    fault: str = ""  # why the store cannot rebuild its log or its latest step
    losses: list[str] = field(default_factory=list)  # every other retained step, file or object that it lacks


async def verify_store(
    store: TrackedStore,
    archive: Archive,
    state: RunState,
    sources: Sequence[Store],
    report: Callable[[str], None],
    *,
    entry_count: int,
    listed_entry_count: int = 0,
    damaged_keys: Iterable[str] = (),
    select_keys: Callable[[list[str]], list[str]] = list,
) -> Verification:
    """Read store, and replace each lost object from sources or archive. Raises UnavailableError if it cannot tell.

    It reads the first entry_count entries, every stage record of archive, the latest step, and select_keys of the other
    objects. damaged_keys is the result of copy_objects, which must have run for each of sources. The first
    listed_entry_count entries and their records count among the other objects, provided that store lists them.
    """
    verifier = _Verifier(store, archive, sources, report)
    log_keys, saved_steps, evidence_names = await _list_log_keys(store, archive, state, entry_count)
    # A new coordinator reads entry 0 before it looks for a stored state.
    listed_keys = await _select_listed_keys(store, [key for index, key in log_keys if 0 < index < listed_entry_count])
    skipped_keys = set(listed_keys).difference(select_keys(listed_keys))
    if lost_keys := await verifier.repair_objects([key for _, key in log_keys if key not in skipped_keys]):
        return Verification(f"its log needs {len(lost_keys)} lost objects: {verifier.errors[lost_keys[0]]}")
    other_keys = await _list_keys_outside(store, (*UNCOPIED_PREFIXES, RECORD_PREFIX))
    await verifier.repair_objects([*damaged_keys, *select_keys(other_keys)])
    result, flags = Verification(), list_kept_flags(state)
    flags = [flag for flag in flags if get_evidence_name(flag.evidence_id) in evidence_names]
    for stage_index in range(len(state.stages)) if saved_steps else ():
        try:
            await verifier.repair_step(state, stage_index)
        except MissingStepError as error:
            prefix = get_stage_prefix(stage_index)
            causes = [cause for key, cause in sorted(verifier.errors.items()) if key.startswith(prefix)]
            return Verification("; ".join([str(error), *causes[-1:]]))
        retained_steps = {step for step in saved_steps if is_step_retained(state, stage_index, step)}
        stored_steps = await list_stored_steps(store, archive, stage_index, state.step)
        if steps := retained_steps - stored_steps:
            result.losses.append(f"stage {stage_index} of the retained steps {_format_ranges(steps)}")
        for flag in flags:  # Evidence needs a file of its own for the weights that the store cannot rebuild.
            if any(index == stage_index and step not in stored_steps for index, step in flag.weight_steps):
                evidence_names.add(get_weights_name(flag.evidence_id))
    file_keys = [key for key in other_keys if not key.startswith(STEPS_PREFIX) and key not in store.lost_keys]
    listed_names = set(map(get_file_name, filter(is_first_part, file_keys)))
    names = listed_names.difference(await select_whole_files(store, file_keys))
    result.losses += [f"a part of the file {name}" for name in sorted(names)]
    absent_names = (evidence_names | await _list_build_names(store)) - listed_names
    result.losses += [f"the file {name}" for name in sorted(absent_names)]
    result.losses += [f"the object {key}" for key in sorted({*store.lost_keys, *await list_absent_index_keys(store)})]
    return result


async def find_missing_step(stores: Sequence[Store], archive: Archive, state: RunState) -> str:
    """Return why no store has some stage of the latest step, or "". It reads no part, so it finds no damage."""
    for stage_index in range(len(state.stages)) if state.step >= 0 else ():
        errors = []
        for store in stores:
            try:
                await list_step_keys(store, archive, create_layout(state.config, stage_index), state.step)
                break
            except MissingStepError as error:
                errors.append(str(error))
        else:
            return errors[0]
    return ""


async def list_needed_keys(store: Store, archive: Archive, state: RunState, released_keys: set[str]) -> set[str]:
    """Return those of released_keys that a retained step needs, because store has lost one of its own files."""
    remainder, keys = TrackedStore(store), set[str]()
    remainder.lost_keys = released_keys
    for index in range(len(state.stages)):
        steps = await list_stored_steps(store, archive, index, state.step)
        for step in steps - await list_stored_steps(remainder, archive, index, state.step):
            if is_step_retained(state, index, step):
                keys.update(await list_step_keys(store, archive, create_layout(state.config, index), step))
    return keys & released_keys


class _Verifier:
    def __init__(
        self, store: TrackedStore, archive: Archive, sources: Sequence[Store], report: Callable[[str], None]
    ) -> None:
        self._store, self._archive, self._sources, self._report = store, archive, sources, report
        self.errors: dict[str, str] = {}  # by the key of each object of which no copy is intact

    async def repair_objects(self, keys: Sequence[str]) -> list[str]:
        """Return those of keys that stay lost."""
        unread_keys = [key for key in dict.fromkeys(keys) if key not in self._store.intact_keys]
        await map_with_progress(self._repair_object, unread_keys, "Verified", self._report)
        return [key for key in unread_keys if key in self.errors]

    async def repair_step(self, state: RunState, stage_index: int) -> None:
        """Verify the files of the latest step. An earlier snapshot replaces a lost one. Raises MissingStepError."""
        layout = create_layout(state.config, stage_index)
        while await self.repair_objects(await list_step_keys(self._store, self._archive, layout, state.step)):
            pass

    async def _repair_object(self, key: str) -> None:
        try:
            await retry_request(require_object, self._store, key)
            return
        except LostObjectError as error:
            cause = str(error)
        try:
            data = await self._fetch_copy(key)
        except LostObjectError as error:
            data, cause = None, str(error)
        if data is None:
            self.errors[key] = cause
            self._store.lost_keys.add(key)
        else:
            await retry_request(self._store.put, key, data)
            self._report(f"Repaired {key} from another copy.")

    async def _fetch_copy(self, key: str) -> bytes | None:
        """Raises LostObjectError if some source has a damaged copy, and none an intact one."""
        damage = None
        for source in self._sources:
            try:
                if (data := await retry_request(source.get, key)) is not None:
                    return data
            except LostObjectError as error:
                damage = error
        data = await self._archive.run_in_thread(read_stored_object, self._archive, key)
        if data is None and damage:
            raise damage
        return data


async def _select_listed_keys(store: Store, keys: list[str]) -> list[str]:
    prefixes = sorted({f"{get_file_name(key)}/" for key in keys})
    listed_keys = set[str]().union(*await map_concurrently(store.list_keys, prefixes))
    return [key for key in keys if key in listed_keys]


async def _list_keys_outside(store: Store, prefixes: tuple[str, ...]) -> list[str]:
    """It lists at most one page under each of prefixes, which can have millions of keys."""
    keys, start_after = list[str](), ""
    while page := await store.list_keys("", start_after, PAGE_KEY_COUNT):
        keys += [key for key in page if not key.startswith(prefixes)]
        # "~" exceeds every character of a key, and S3Store drops the last one from its offset.
        start_after = max([page[-1], *(f"{prefix}~~" for prefix in prefixes if page[-1].startswith(prefix))])
    return keys


async def _list_build_names(store: Store) -> set[str]:
    """Return the files of the release that is served."""
    with contextlib.suppress(LostObjectError):  # The backup whose shard has the index repairs or reports it.
        if index := await retry_request(fetch_latest_index, store):
            return set(map(get_build_key, index.build_names))
    return set()


async def _list_log_keys(
    store: Store, archive: Archive, state: RunState, entry_count: int
) -> tuple[list[tuple[int, str]], list[int], set[str]]:
    """Return (entry index, key) of the first entry_count entries and all records, the saved steps and kept evidence."""
    keys, steps = list[tuple[int, str]](), list[int]()
    evidence_names = {get_evidence_name(flag.evidence_id) for flag in list_kept_flags(state)}
    for start in range(0, state.entry_count, DIRECTORY_ENTRY_COUNT):
        entries = archive.read_entries(start, min(DIRECTORY_ENTRY_COUNT, state.entry_count - start))
        if stored_entries := entries[: max(0, entry_count - start)]:
            position = archive.read_position(start)
            keys += enumerate(await find_entry_keys(store, state.backups.generation, position, stored_entries), start)
        for index, entry in enumerate(map(decode_entry, entries), start):
            if isinstance(entry, StepSaved):
                keys += [(index, get_record_key(digest)) for digest in entry.record_digests]
                steps.append(entry.step)
            elif isinstance(entry, ObjectsReleased):
                evidence_names.difference_update(entry.names)
    return keys, steps, evidence_names


def _format_ranges(steps: Iterable[int]) -> str:
    groups = itertools.groupby(enumerate(sorted(steps)), lambda item: item[1] - item[0])
    ranges = ([step for _, step in group] for _, group in groups)
    return ", ".join(f"{items[0]} to {items[-1]}" if items[1:] else str(items[0]) for items in ranges)
