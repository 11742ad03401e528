"""Proposes ObjectsReleased, and deletes what that entry releases. Nothing else deletes from the store.

The store is listed first, and the decision is made from the state that the entry will follow. It covers only listed
objects, so it never takes a later one. What an interrupted deletion leaves is released again.
"""

import collections
from collections.abc import Awaitable, Callable, Collection, Sequence
from dataclasses import dataclass

from swarmpipe.replication.retention import list_kept_flags, list_needed_steps, select_segments
from swarmpipe.replication.stored_steps import STEPS_PREFIX, StepFile, get_stage_prefix, select_committed_files
from swarmpipe.runlog.entries import Entry, Flag, ObjectsReleased, Proposal, Segment
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import Store
from swarmpipe.store.blobs import confirm_file, get_file_name, is_first_part
from swarmpipe.verification.evidence_keys import (
    ACCUSATIONS_PREFIX,
    EVIDENCE_PREFIX,
    VERDICTS_PREFIX,
    fetch_verdict,
    is_verdict_open,
    parse_id,
)

MAX_NAME_COUNT = 2000  # of one entry


@dataclass(frozen=True)
class Inventory:
    step: int  # the latest saved one before the listing began
    keys: dict[str, list[str]]  # by the name of each file, complete or not. A verdict's name is its key.
    committed_files: list[StepFile]  # complete, with the roots of the log
    uncommitted_names: list[str]  # of the files up to step that have other roots
    verdicts: dict[str, Flag]  # that the log could still take, by key


async def take_inventory(store: Store, archive: Archive, state: RunState) -> Inventory:
    """Evidence is listed before the verdicts, since a referee stores its verdict first."""
    step, keys = state.step, collections.defaultdict[str, list[str]](list)
    prefixes = [*map(get_stage_prefix, range(len(state.stages))), ACCUSATIONS_PREFIX, EVIDENCE_PREFIX]
    for prefix in prefixes:
        for key in await store.list_keys(prefix):
            keys[get_file_name(key)].append(key)
    files = [StepFile.parse_name(name) for name in keys if name.startswith(STEPS_PREFIX)]
    files = [file for file in files if file.step <= step]
    committed = await select_committed_files(archive, files)
    verdict_keys = await store.list_keys(VERDICTS_PREFIX)
    keys.update({key: [key] for key in verdict_keys})
    verdicts = {key: await fetch_verdict(store, key) for key in verdict_keys if is_verdict_open(state, key)}
    complete_files = [file for file in files if file in committed and is_first_part(keys[file.name][0])]
    for file in complete_files:  # A release may rely on each snapshot that is new since the previous one.
        is_new = all(file.step > first for first, _ in state.stages[file.stage_index].segments)
        if file.kind == "snapshot" and is_new and not await confirm_file(store, file.name):
            raise UnavailableError(f"{file.name} has vanished from the store")
    uncommitted_names = [file.name for file in files if file not in committed]
    return Inventory(step, dict(keys), complete_files, uncommitted_names, verdicts)


def propose_release(
    state: RunState, inventory: Inventory, closed_names: Collection[str]
) -> tuple[ObjectsReleased, list[str]] | None:
    """Return the entry and the names of all files that it releases, or None. No I/O.

    closed_names are the accusations that had no open check at an earlier inventory, when the log may have lacked it.
    """
    if state.backups.is_pinned(state.step):
        return None
    open_verdicts = {key: flag for key, flag in inventory.verdicts.items() if state.accepts_flag(flag)}
    flags = [*list_kept_flags(state), *open_verdicts.values()]
    segments = []
    for index, steps in enumerate(list_needed_steps(state, inventory.step, flags)):
        files = [file for file in inventory.committed_files if file.stage_index == index]
        snapshots, updates = ({file.step for file in files if file.kind == kind} for kind in ("snapshot", "update"))
        interval = state.config.membership.snapshot_steps
        segments.append(select_segments(state.stages[index].segments, steps, snapshots, updates, interval))
        if not segments[-1] or segments[-1][-1][1] != inventory.step:
            return None  # The store has lost a file of the latest step, so no other is released.
    evidence_ids = {flag.evidence_id for flag in flags}
    names = [
        *inventory.uncommitted_names,
        *(name for name in list_closed_accusations(state, inventory) if name in closed_names),
        *(name for name in inventory.keys if name.startswith(EVIDENCE_PREFIX) and parse_id(name) not in evidence_ids),
        *(key for key in inventory.keys if key.startswith(VERDICTS_PREFIX) and key not in open_verdicts),
    ][:MAX_NAME_COUNT]
    files = [StepFile.parse_name(name) for name in inventory.keys if name.startswith(STEPS_PREFIX)]
    step_names = [file.name for file in files if is_released(file, segments[file.stage_index])]
    return (ObjectsReleased(segments, names), [*names, *step_names]) if names or step_names else None


def list_closed_accusations(state: RunState, inventory: Inventory) -> list[str]:
    open_ids = {check.opened.check_id for check in state.ledger.iterate_open_checks()}
    return [name for name in inventory.keys if name.startswith(ACCUSATIONS_PREFIX) and parse_id(name) not in open_ids]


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

    async def release_objects(self) -> int:
        """Return the number of deleted files. Raises UnavailableError."""
        inventory, names = await take_inventory(self._store, self._archive, self._state), list[str]()

        def propose() -> Proposal | None:
            release = propose_release(self._state, inventory, self._closed_names)
            names[:] = release[1] if release else []
            return release and (release[0], [])

        if await self._append_entry(propose):
            await map_concurrently(self._delete_file, [inventory.keys[name] for name in dict.fromkeys(names)])
        self._closed_names = set(list_closed_accusations(self._state, inventory))
        return len(names)

    async def _delete_file(self, keys: Sequence[str]) -> None:
        for key in keys:
            await self._store.delete(key)
