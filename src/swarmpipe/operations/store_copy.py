"""Copies one store to another, and defines the manifest that marks the end of a complete backup."""

from collections.abc import Callable, Sequence

import msgspec

from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.replication.stored_steps import MissingStepError, list_step_keys
from swarmpipe.runlog.replica import READ_LIMIT
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.stored_log import GENERATION_PREFIX, LOG_PREFIX, put_entry, read_generation
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import Store
from swarmpipe.store.blobs import get_file_name, is_first_part

MANIFEST_PREFIX = "backups/"
SUCCESSOR_PREFIX = "successors/"
ORIGIN_FILE_NAME = "origin"  # the directory that a backup was read through
_UNCOPIED_PREFIXES = (LOG_PREFIX, GENERATION_PREFIX, MANIFEST_PREFIX, SUCCESSOR_PREFIX)
PROGRESS_OBJECT_COUNT = 2000


class Manifest(msgspec.Struct, frozen=True):
    """Entries and objects after position belong to a backup that did not finish."""

    position: LogPosition
    files: dict[str, bytes]  # by name: those beside the store in a backup's directory. None is secret.


async def put_manifest(store: Store, manifest: Manifest) -> None:
    """Replace the earlier manifests."""
    data, earlier_keys = encode(manifest), set(await store.list_keys(MANIFEST_PREFIX))
    await store.put(key := f"{MANIFEST_PREFIX}{manifest.position.entry_count:010}-{hash_bytes(data)[:8].hex()}", data)
    await map_concurrently(store.delete, sorted(earlier_keys - {key}))


async def fetch_manifest(store: Store) -> Manifest | None:
    """Return the manifest of the latest complete backup in store."""
    keys = await store.list_keys(MANIFEST_PREFIX)
    return decode(data, Manifest) if keys and (data := await store.get(keys[-1])) else None


async def copy_objects(source: Store, target: Store, report: Callable[[str], None]) -> list[str]:
    """Copy what target lacks, except the log. Return the keys of which source has no intact copy."""
    present_keys, damaged_keys = set(await target.list_keys("")), list[str]()
    keys = [
        key for key in await source.list_keys("") if key not in present_keys and not key.startswith(_UNCOPIED_PREFIXES)
    ]
    incomplete_names: set[str] = set()

    async def copy_object(key: str) -> None:
        if is_first_part(key) and get_file_name(key) in incomplete_names:
            return
        try:
            data = await source.get(key)
        except UnavailableError:
            await read_generation(source)  # It raises if the whole store is unavailable.
            try:
                data = await source.get(key)
            except UnavailableError:
                data = None
                damaged_keys.append(key)
        if data is None:  # Unless it is damaged, an entry before this copy has released it.
            incomplete_names.add(get_file_name(key))
        else:
            await target.put(key, data)

    copied_count = 0
    for group in ([key for key in keys if not is_first_part(key)], list(filter(is_first_part, keys))):
        for start in range(0, len(group), PROGRESS_OBJECT_COUNT):
            copied_count += len(await map_concurrently(copy_object, group[start : start + PROGRESS_OBJECT_COUNT]))
            if len(keys) > PROGRESS_OBJECT_COUNT:
                report(f"Copied {copied_count:,} of {len(keys):,} objects.")
    return sorted(damaged_keys)


async def copy_log(archive: Archive, target: Store, generation: int, start: int) -> None:
    """Store the entries of archive from start. target must have their records."""
    position = archive.read_position(start)
    while entries := archive.read_entries(position.entry_count, READ_LIMIT):
        items = []
        for entry in entries:
            items.append((position, entry))
            position = position.add_entry(entry)
        await map_concurrently(lambda item: put_entry(target, generation, *item), items)


async def find_missing_step(stores: Sequence[Store], archive: Archive, state: RunState) -> str:
    """Return why no store has some stage of the latest step, or ""."""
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


def describe_damage(keys: Sequence[str]) -> str:
    return f"the store has no intact copy of {len(keys)} objects, such as {keys[0]}"
