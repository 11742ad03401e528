"""A consistent copy of a run's store in a directory or a bucket. Repeating it copies what is new or damaged."""

import contextlib
import os
import time
import zlib
from collections.abc import Callable
from contextlib import AsyncExitStack, ExitStack, closing
from pathlib import Path, PurePosixPath

from swarmpipe.coordinator.leader.release import is_released
from swarmpipe.operations.backup_pin import BackupPin
from swarmpipe.operations.runs import RunLocation
from swarmpipe.operations.store_check import TrackedStore, list_needed_keys, verify_store
from swarmpipe.operations.store_copy import (
    ORIGIN_FILE_NAME,
    Manifest,
    ManifestKey,
    copy_log,
    copy_objects,
    list_later_verdict_keys,
    list_manifests,
    put_manifest,
    retry_request,
)
from swarmpipe.operations.unlogged_dates import get_date_file_name, read_common_dates
from swarmpipe.protocol.encoding import encode_json
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.replication.stored_steps import STEPS_PREFIX, StepFile
from swarmpipe.reports.statements import require_state
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.entries import ObjectsReleased
from swarmpipe.runlog.lab_directories import DESCRIPTION_FILE_NAME
from swarmpipe.runlog.lab_records import put_lab_files
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.state_writing import delete_replaced_states
from swarmpipe.runlog.stored_log import fetch_entries, list_last_entry_keys, read_generation, write_marker
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import LOCK_FILE_NAME, lock_directory, write_durably
from swarmpipe.store.base import Store
from swarmpipe.store.blobs import get_file_name
from swarmpipe.store.directory import STORE_DIRECTORY_NAME
from swarmpipe.store.locations import list_store_directories, open_store
from swarmpipe.store.s3 import parse_url
from swarmpipe.transport.certificates import AUTHORITY_FILE, Credentials
from swarmpipe.verification.evidence_keys import ACCUSATIONS_PREFIX, EVIDENCE_PREFIX, VERDICTS_PREFIX

Report = Callable[[str], None]

MAX_RETRY_DELAY_S = 600.0  # of a scheduled backup that has failed
# Each backup reads the log, the latest step and one shard of the other objects. journal/backup-verification.md.
SHARD_COUNT = 16
MAX_UNSHARDED_OBJECT_COUNT = 1024


def back_up_run(location: RunLocation, destination: str, report: Report, max_age_s: float | None = None) -> int:
    """Return the latest step of the backup, which holds no key. If it fails, the previous one stays restorable."""
    _check_outside_store(location, destination)
    files, pin = _read_files(location), BackupPin(location.live)
    with _lock_destination(destination), ExitStack() as stack:
        state = require_state(archive := stack.enter_context(closing(location.open_archive())))
        run_event_loop(_check_destination(destination, archive))
        if stack.enter_context(pin.hold(state.step_interval_s)):  # The pin covers only what the log retains after it.
            state = require_state(archive := stack.enter_context(closing(location.open_archive())))
        run_event_loop(_copy_store(location, destination, archive, state, files, report))
        pin.record_success(state, max_age_s)
    return state.step


def run_schedule(location: RunLocation, destination: str, interval_s: float, report: Report) -> None:
    """Back up every interval_s until interrupted. A failure of the first backup ends it, as a wrong argument would."""
    is_first = True
    while True:
        start_time, delay_s = time.monotonic(), interval_s
        try:
            report(f"Backed up step {back_up_run(location, destination, report, 2 * interval_s)}.")
        except (UserError, UnavailableError, OSError) as error:
            if is_first:
                raise
            report(f"The backup failed, and will be repeated: {error}")
            delay_s = min(interval_s, MAX_RETRY_DELAY_S)
        is_first = False
        time.sleep(max(0.0, start_time + delay_s - time.monotonic()))


def _check_outside_store(location: RunLocation, destination: str) -> None:
    """Each of two nested stores would list the other's objects as damaged ones of its own."""
    if "://" in destination:
        urls = filter(None, (location.load_description().store, location.name if "://" in location.name else ""))
        target, stores = PurePosixPath(*parse_url(destination)), [PurePosixPath(*parse_url(url)) for url in urls]
    else:
        target = PurePosixPath(Path(destination).resolve())
        directories = Path(location.name), *(path for path in Path(target).parents if path.name == STORE_DIRECTORY_NAME)
        stores = [PurePosixPath(path.resolve()) for item in directories for path in list_store_directories(item)]
    if any(target.is_relative_to(store) or ("://" in destination and store.is_relative_to(target)) for store in stores):
        raise UserError(f"{destination} overlaps the run's own store or another one; choose another destination")


async def _check_destination(destination: str, archive: Archive) -> None:
    async with open_store(destination, writable=True) as target:
        if "://" in destination and not await list_manifests(target):
            await _check_no_outer_store(destination)
        await _find_previous_backup(target, destination, archive)


async def _check_no_outer_store(url: str) -> None:
    bucket, prefix = parse_url(url)
    for parent in PurePosixPath(prefix).parents:
        with contextlib.suppress(UnavailableError):  # The credentials may be limited to prefix.
            async with open_store(outer_url := f"s3://{PurePosixPath(bucket, parent)}") as store:
                if await list_manifests(store) or await read_generation(store) is not None:
                    raise UserError(
                        f"{url} overlaps the backup or the store in {outer_url}; choose another destination"
                    )


def _lock_destination(destination: str) -> contextlib.AbstractContextManager[object]:
    if "://" in destination:
        return contextlib.nullcontext()
    path = Path(destination)
    names = set(os.listdir(path)) - {"lost+found", LOCK_FILE_NAME} if path.is_dir() else set()
    if names and (STORE_DIRECTORY_NAME not in names or Credentials.is_stored(path)):
        raise UserError(f"output_directory={destination} is neither empty nor a backup of this release; choose another")
    lock = lock_directory(path)
    with contextlib.suppress(PermissionError):  # The root of a volume can belong to another user.
        path.chmod(0o700)
    return lock


def _read_files(location: RunLocation) -> dict[str, bytes]:
    if manifest := location.load_manifest():
        return manifest.files
    is_address = location.live and not Path(location.name).is_dir()
    origin = location.require_live().admin.path if is_address else Path(location.name)
    files = {DESCRIPTION_FILE_NAME: encode_json(location.load_description().remove_credentials())}
    files[ORIGIN_FILE_NAME] = os.fsencode(origin.resolve())
    for path in [path for pattern in ("", "*/", "lab/*/") for path in origin.glob(pattern + AUTHORITY_FILE)][:1]:
        files[AUTHORITY_FILE] = path.read_bytes()
    dates = read_common_dates(path.parent for path in location.archive_paths)
    return files | {get_date_file_name(date): encode_json(date) for date in dates}


async def _copy_store(
    location: RunLocation,
    destination: str,
    archive: Archive,
    state: RunState,
    files: dict[str, bytes],
    report: Report,
) -> None:
    async with AsyncExitStack() as stack:
        source = await stack.enter_async_context(location.open_store())
        target = TrackedStore(await stack.enter_async_context(open_store(destination, writable=True)))
        previous = await _find_previous_backup(target, destination, archive)
        if "://" in destination:  # the second copy of these files, which a directory has beside its store
            await retry_request(put_lab_files, target, files)
        # A lossy restore may have dropped these. Those that source has are copied again.
        await map_concurrently(target.delete, await list_later_verdict_keys(target, previous.entry_count))
        damaged_keys = await copy_objects(source, target, report)
        verification = await verify_store(
            target,
            archive,
            state,
            [source],
            report,
            entry_count=previous.entry_count,
            damaged_keys=damaged_keys,
            select_keys=lambda keys: _select_shard(keys, previous.backup_count),
        )
        if not await list_manifests(source):  # The entries after a backup's manifest are incomplete.
            await _check_not_released(source, archive.read_position())
        await _find_previous_backup(target, destination, archive)  # A bucket has no lock.
        if verification.fault:
            raise UserError(f"the backup is incomplete, and replaces no earlier one: {verification.fault}")
        for loss in verification.losses:
            report(f"Warning: neither the run's store nor the backup has {loss}.")
        await copy_log(archive, target, state.backups.generation, previous.entry_count)
        await write_marker(target, state.backups.generation)
        for name, data in files.items() if "://" not in destination else ():
            write_durably(Path(destination, name), [data])
        await put_manifest(target, Manifest(archive.read_position(), files), previous.backup_count + 1)
        await _find_previous_backup(target, destination, archive)
        await _delete_released(source, target, archive, state, previous.entry_count)


def _select_shard(keys: list[str], backup_count: int) -> list[str]:
    """SHARD_COUNT consecutive backups select every key."""
    if len(keys) <= MAX_UNSHARDED_OBJECT_COUNT:
        return keys
    return [key for key in keys if zlib.crc32(key.encode()) % SHARD_COUNT == backup_count % SHARD_COUNT]


async def _find_previous_backup(target: Store, destination: str, archive: Archive) -> ManifestKey:
    """Raises UserError unless archive continues all entries of target. It reads no object, since any may be damaged."""
    if not (manifests := await list_manifests(target)):
        if await target.list_keys("", limit=1):
            raise UserError(f"{destination} holds objects, but no manifest of a backup; choose another")
        await put_manifest(target, Manifest(LogPosition(), {}))
        manifests = await list_manifests(target)
    keys = await list_last_entry_keys(target, manifests[-1].entry_count)
    if manifests[-1].entry_count > archive.count_entries() or any(
        archive.read_position(key.entry_index + 1).digest.hex() != key.digest for key in keys
    ):
        raise UserError(f"{destination} holds a backup of another run, or of later or other steps; choose another")
    return manifests[-1]


async def _check_not_released(source: Store, position: LogPosition) -> None:
    while entries := await fetch_entries(source, position):
        for entry in entries:
            if isinstance(decode_entry(entry), ObjectsReleased):
                raise UnavailableError("the lab released objects while the backup could not pin them; repeat it")
            position = position.add_entry(entry)


async def _delete_released(source: Store, target: Store, archive: Archive, state: RunState, start: int) -> None:
    """Apply the log's decisions since entry start. What source has lost without one stays in target."""
    entries = map(decode_entry, archive.read_entries(start, state.entry_count)) if start else ()
    names = {name for entry in entries if isinstance(entry, ObjectsReleased) for name in entry.names}

    def is_key_released(key: str) -> bool:
        if key in names or (name := get_file_name(key)) in names:
            return True
        file = StepFile.parse_name(name) if key.startswith(STEPS_PREFIX) else None
        segments = state.stages[file.stage_index].segments if file and file.stage_index < len(state.stages) else []
        return bool(file and segments and is_released(file, segments))

    released_keys: set[str] = set()
    for prefix in (STEPS_PREFIX, EVIDENCE_PREFIX, VERDICTS_PREFIX, ACCUSATIONS_PREFIX):
        if keys := set(filter(is_key_released, await target.list_keys(prefix))):
            released_keys |= keys.difference(await source.list_keys(prefix))
    needed_keys = await list_needed_keys(target, archive, state, released_keys) if released_keys else set()
    await map_concurrently(target.delete, sorted(released_keys - needed_keys))
    await delete_replaced_states(target, state)
