"""Proposes ObjectsReleased, and deletes what that entry releases. Nothing else deletes from the store.

The store is listed first, and the decision is made from the state that the entry will follow. It covers only listed
objects, so it never takes a later one. What an interrupted deletion leaves is released again.

A file replaces another one only after it has been read. A damaged file delays only the deletions that rely on it.
"""

import collections
import itertools
from collections.abc import Awaitable, Callable, Collection, Sequence
from dataclasses import dataclass, field

from swarmpipe.replication.retention import (
    add_lost_steps,
    list_kept_flags,
    list_needed_steps,
    list_spare_steps,
    select_segments,
)
from swarmpipe.replication.stored_steps import (
    StepFile,
    list_stage_keys,
    select_committed_files,
    select_whole_step_files,
)
from swarmpipe.runlog.entries import Entry, Flag, ObjectsReleased, Proposal, Segment
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import LostObjectError, Store, require_object
from swarmpipe.store.blobs import MAX_OPEN_REQUESTS, confirm_file, get_file_name, is_first_part
from swarmpipe.verification.evidence_keys import (
    ACCUSATIONS_PREFIX,
    EVIDENCE_PREFIX,
    VERDICTS_PREFIX,
    fetch_verdict,
    is_verdict_open,
    parse_id,
    parse_verdict_key,
)

MAX_NAME_COUNT = 2000  # of one entry


@dataclass(frozen=True)
class Inventory:
    step: int  # the latest saved one before the listing began
    # By the name of each file, complete or not. A verdict's name is its key. It omits the keys of other programs.
    keys: dict[str, list[str]] = field(default_factory=dict)
    step_files: list[StepFile] = field(default_factory=list)  # up to step
    committed_files: list[StepFile] = field(default_factory=list)  # with the roots of the log, and no known loss
    unusable_files: list[StepFile] = field(default_factory=list)  # with those roots, but incomplete or unreadable
    uncommitted_names: list[str] = field(default_factory=list)  # of step_files that have other roots
    verdicts: dict[str, Flag] = field(default_factory=dict)  # that the log could still take, by key
    errors: dict[str, UnavailableError] = field(default_factory=dict)  # by the name of each unreadable file or verdict


async def take_inventory(
    store: Store, archive: Archive, state: RunState, verified_files: set[StepFile] | None = None
) -> Inventory:
    """verified_files are not read again, and receive those that are read.

    Evidence is listed before the verdicts, since a referee stores its verdict first.
    """
    inventory = Inventory(state.step)
    for stage_index in range(len(state.stages)):
        await _add_stage(
            inventory, store, archive, state, stage_index, set() if verified_files is None else verified_files
        )
    keys = collections.defaultdict[str, list[str]](list)
    for prefix in (ACCUSATIONS_PREFIX, EVIDENCE_PREFIX):
        for key in await store.list_keys(prefix):
            if parse_id(name := get_file_name(key)) is not None:
                keys[name].append(key)
    inventory.keys.update(keys)
    for key in filter(parse_verdict_key, await store.list_keys(VERDICTS_PREFIX)):
        inventory.keys[key] = [key]
        try:
            if is_verdict_open(state, key):
                inventory.verdicts[key] = await fetch_verdict(store, key)
        except LostObjectError as error:  # After any other error, a referee may read it and need its steps.
            inventory.errors[key] = error
    return inventory


async def _add_stage(
    inventory: Inventory,
    store: Store,
    archive: Archive,
    state: RunState,
    stage_index: int,
    verified_files: set[StepFile],
) -> None:
    """Read what a release may newly rely on: each new snapshot, and the files that replace a spare one."""

    async def read_part(key: str) -> None:
        await require_object(store, key)

    segments, interval = state.stages[stage_index].segments, state.config.membership.snapshot_steps
    keys = await list_stage_keys(store, stage_index)
    files = [file for file in keys if file.step <= inventory.step]
    committed = await select_committed_files(store, archive, files)
    usable = {file for file in committed if is_first_part(keys[file][0])}
    new_files = {file for file in usable if not segments or file.step > segments[-1][0]}
    spare_steps = list_spare_steps(sorted(file.step for file in usable if file.kind == "snapshot"), interval)
    bridged_steps = {step - offset for step in spare_steps for offset in range(interval)}
    relied_files = {file for file in new_files if file.kind == "snapshot"}
    relied_files |= {file for file in usable if file.kind == "update" and file.step in bridged_steps}
    unchecked_files = (new_files | relied_files) - verified_files
    usable -= unchecked_files - await select_whole_step_files(store, keys, unchecked_files)
    for file in sorted((relied_files & usable) - verified_files):
        try:
            await map_concurrently(read_part, keys[file], MAX_OPEN_REQUESTS)
            if file.kind == "snapshot" and not await confirm_file(store, file.name):
                raise UnavailableError(f"{file.name} has vanished from the store")
            verified_files.add(file)
        except UnavailableError as error:  # A full bucket refuses the put of confirm_file, and must still release.
            inventory.errors[file.name] = error
            usable.remove(file)
    for base, spare in itertools.pairwise(sorted(file for file in usable if file.kind == "snapshot")):
        updates = {file for file in usable if file.kind == "update" and base.step < file.step <= spare.step}
        if spare.step in spare_steps and len(updates) == spare.step - base.step and base not in verified_files:
            try:
                await map_concurrently(read_part, keys[base], MAX_OPEN_REQUESTS)
                verified_files.add(base)
            except UnavailableError as error:  # Without its update, the spare snapshot starts a segment.
                inventory.errors[base.name] = error
                usable.remove(max(updates))
    inventory.keys.update({file.name: keys[file] for file in files})
    inventory.step_files.extend(files)
    inventory.committed_files.extend(usable)
    inventory.unusable_files.extend(committed - usable)
    inventory.uncommitted_names.extend(file.name for file in files if file not in committed)


def propose_release(
    state: RunState, inventory: Inventory, closed_names: Collection[str]
) -> tuple[ObjectsReleased, list[str]] | None:
    """Return the entry and the names of all files that it releases, or None. No I/O.

    closed_names are the accusations that had no open check at an earlier inventory, when the log may have lacked it.
    Raises UnavailableError if the store has lost a file of the latest step, since only the older steps then remain.
    """
    if state.backups.is_pinned(state.step):
        return None
    open_verdicts = {key: flag for key, flag in inventory.verdicts.items() if state.accepts_flag(flag)}
    flags = [*list_kept_flags(state), *open_verdicts.values()]
    segments = []
    for index, steps in enumerate(list_needed_steps(state, inventory.step, flags)):
        files = [file for file in inventory.committed_files if file.stage_index == index]
        snapshots, updates = ({file.step for file in files if file.kind == kind} for kind in ("snapshot", "update"))
        previous, interval = state.stages[index].segments, state.config.membership.snapshot_steps
        selected = select_segments(previous, steps, snapshots, updates, interval)
        if not selected or selected[-1][1] != inventory.step:
            raise UnavailableError(f"the store cannot rebuild step {inventory.step} of stage {index}")
        unusable = [file for file in inventory.unusable_files if file.stage_index == index and file.kind == "snapshot"]
        segments.append(add_lost_steps(selected, previous, steps, [file.step for file in unusable]))
    verdict_keys = [key for key in inventory.keys if key.startswith(VERDICTS_PREFIX)]
    unread_keys = [key for key in verdict_keys if key in inventory.errors]
    evidence_names = [name for name in inventory.keys if name.startswith(EVIDENCE_PREFIX)]
    if unread_keys:  # These may name any evidence that the log does not.
        logged_ids = {flag.evidence_id for flag in state.flags.values()}
        evidence_names = [name for name in evidence_names if parse_id(name) in logged_ids]
    kept_ids = {flag.evidence_id for flag in flags}
    names = [
        *inventory.uncommitted_names,
        *(name for name in list_closed_accusations(state, inventory) if name in closed_names),
        *(name for name in evidence_names if parse_id(name) not in kept_ids),
        *(key for key in verdict_keys if key not in open_verdicts and key not in unread_keys),
    ][:MAX_NAME_COUNT]
    step_names = [file.name for file in inventory.step_files if is_released(file, segments[file.stage_index])]
    return (ObjectsReleased(segments, names), [*names, *step_names]) if names or step_names else None


def list_closed_accusations(state: RunState, inventory: Inventory) -> list[str]:
    names = [name for name in inventory.keys if name.startswith(ACCUSATIONS_PREFIX)]
    open_ids = {check.opened.check_id for check in state.ledger.iterate_open_checks()} if names else set()
    return [name for name in names if parse_id(name) not in open_ids]


def is_released(file: StepFile, segments: Sequence[Segment]) -> bool:
    """The last segment goes on to the later steps, and their snapshots may be on their way."""
    if file.kind == "snapshot":
        return file.step < segments[-1][0] and all(file.step != first for first, _ in segments)
    # The update that leads to a snapshot is kept with it, or the snapshot could not be released later.
    return file.step < segments[-1][0] and not any(first <= file.step <= last for first, last in segments)


class ObjectReleaser:
    def __init__(
        self,
        store: Store,
        archive: Archive,
        state: RunState,
        append_entry: Callable[[Callable[[], Proposal | None]], Awaitable[Entry | None]],
    ) -> None:
        self._store = store
        self._archive = archive
        self._state = state
        self._append_entry = append_entry
        self._closed_names: set[str] = set()
        self._verified_files: set[StepFile] = set()  # since the latest release without a failure or a loss
        self._logged_entry: ObjectsReleased | None = None  # the latest, while its deletions have not all succeeded
        self.loss = ""  # describes the unreadable objects that the latest release had to keep

    async def release_objects(self) -> int:
        """Return the number of deleted files. Raises UnavailableError, after deleting what can be deleted."""
        inventory = await take_inventory(self._store, self._archive, self._state, self._verified_files)
        release: tuple[ObjectsReleased, list[str]] | None = None

        def propose() -> Proposal | None:
            nonlocal release
            release = propose_release(self._state, inventory, self._closed_names)
            return (release[0], []) if release and release[0] != self._logged_entry else None

        await self._append_entry(propose)
        self._logged_entry, names = release or (None, [])
        self._closed_names = set(list_closed_accusations(self._state, inventory))
        self.loss = next((str(error) for name, error in inventory.errors.items() if name not in names), "")
        await self._delete_files([inventory.keys[name] for name in dict.fromkeys(names)])
        self._logged_entry = None
        self._verified_files.intersection_update(inventory.step_files if self.loss else ())
        return len(names)

    async def _delete_files(self, files: Sequence[Sequence[str]]) -> None:
        """An object that the store refuses to delete keeps no other file."""
        errors: list[UnavailableError] = []

        async def delete_file(keys: Sequence[str]) -> None:
            try:
                for key in keys:
                    await self._store.delete(key)
            except UnavailableError as error:
                errors.append(error)

        await map_concurrently(delete_file, files)
        if errors:
            raise errors[0]
