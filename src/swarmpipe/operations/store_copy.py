"""Copies one store to another, and defines the manifest that marks the end of a complete backup."""

import asyncio
import contextlib
import re
import sys
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from swarmpipe.operations.unlogged_dates import DATE_FILE_PATTERN
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runlog.lab_directories import DESCRIPTION_FILE_NAME
from swarmpipe.runlog.lab_records import fetch_lab_files
from swarmpipe.runlog.replica import READ_LIMIT
from swarmpipe.runlog.stored_log import GENERATION_PREFIX, LOG_PREFIX, put_entry
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import DamagedObjectError, LostObjectError, Store, require_object
from swarmpipe.transport.certificates import AUTHORITY_FILE

T = TypeVar("T")

MANIFEST_PREFIX = "backups/"
SUCCESSOR_PREFIX = "successors/"
ORIGIN_FILE_NAME = "origin"  # the directory that a backup was read through
MANIFEST_FILE_PATTERNS = (DESCRIPTION_FILE_NAME, AUTHORITY_FILE, ORIGIN_FILE_NAME, DATE_FILE_PATTERN)
UNCOPIED_PREFIXES = (LOG_PREFIX, GENERATION_PREFIX, MANIFEST_PREFIX, SUCCESSOR_PREFIX)
PROGRESS_OBJECT_COUNT = 2000
RETRY_TIMEOUT_S = 30.0  # after the first failure of a request
RETRY_DELAY_S = 2.0
_MANIFEST_KEY_PATTERN = re.compile(rf"{MANIFEST_PREFIX}(\d{{10}})-(?:n(\d{{10}})-)?[0-9a-f]{{16}}")


class Manifest(msgspec.Struct, frozen=True):
    """Entries and objects after position belong to a backup that did not finish."""

    position: LogPosition
    files: dict[str, bytes]  # by name: those beside the store in a backup's directory. None is secret.


class ManifestKey(NamedTuple):
    """The highest is that of the latest backup."""

    entry_count: int
    backup_count: int  # that have finished in this store. Release 0.6.0 did not count them.
    key: str


async def list_manifests(store: Store) -> list[ManifestKey]:
    matches = filter(None, map(_MANIFEST_KEY_PATTERN.fullmatch, await store.list_keys(MANIFEST_PREFIX)))
    return sorted(ManifestKey(int(match[1]), int(match[2] or 0), match[0]) for match in matches)


async def put_manifest(store: Store, manifest: Manifest, backup_count: int = 0) -> None:
    """Replace the earlier manifests. A later one, of a concurrent backup, stays the latest."""
    data, entry_count = encode(manifest), manifest.position.entry_count
    key = f"{MANIFEST_PREFIX}{entry_count:010}-n{backup_count:010}-{hash_bytes(data)[:8].hex()}"
    await retry_request(store.put, key, data)
    earlier_keys = [item.key for item in await list_manifests(store) if item < (entry_count, backup_count, key)]
    await map_concurrently(store.delete, earlier_keys)


async def fetch_manifest(store: Store, location: str) -> Manifest | None:
    """Return the manifest of the latest complete backup in store, which was opened from location.

    A damaged one is rebuilt, without the digest of its position, from its key and from the other copies of its files.
    """
    if not (manifests := await list_manifests(store)):
        return None
    with contextlib.suppress(DamagedObjectError):
        return decode(await require_object(store, manifests[-1].key), Manifest)
    paths = [] if "://" in location else [path for item in MANIFEST_FILE_PATTERNS for path in Path(location).glob(item)]
    if not (files := {path.name: path.read_bytes() for path in paths}):
        notice = (
            f"the manifest of {location} is damaged, so the directory of its lab and any date that was exported "
            "while no leader ran are unknown; a backup of the lab repairs it"
        )
        print(f"swarmpipe: {notice}", file=sys.stderr)
    return Manifest(LogPosition(manifests[-1].entry_count), files or await fetch_lab_files(store))


async def retry_request(request: Callable[..., Awaitable[T]], *arguments: object) -> T:
    """Repeat a request while its store is unavailable, for RETRY_TIMEOUT_S. A LostObjectError is final."""
    deadline = None
    while True:
        try:
            return await request(*arguments)
        except UnavailableError as error:
            deadline = deadline or time.monotonic() + RETRY_TIMEOUT_S
            if isinstance(error, LostObjectError) or time.monotonic() >= deadline:
                raise
        await asyncio.sleep(RETRY_DELAY_S)


async def map_with_progress(
    function: Callable[[str], Awaitable[None]], keys: Sequence[str], verb: str, report: Callable[[str], None]
) -> None:
    for start in range(0, len(keys), PROGRESS_OBJECT_COUNT):
        count = start + len(await map_concurrently(function, keys[start : start + PROGRESS_OBJECT_COUNT]))
        if len(keys) > PROGRESS_OBJECT_COUNT:
            report(f"{verb} {count:,} of {len(keys):,} objects.")


async def list_later_verdict_keys(store: Store, entry_count: int) -> list[str]:
    """Return the verdicts that follow a log of entry_count entries. Another history may reuse their node ids."""
    from swarmpipe.verification.evidence_keys import VERDICTS_PREFIX, parse_verdict_key  # It imports numpy.

    keys = await store.list_keys(VERDICTS_PREFIX)
    return [key for key in keys if (flag := parse_verdict_key(key)) and flag.entry_count > entry_count]


async def copy_objects(
    source: Store, target: Store, report: Callable[[str], None], entry_count: int | None = None
) -> list[str]:
    """Copy what target does not list, except the log. Return the keys of which source has no intact copy.

    entry_count is that of the log of source, if it is a backup.
    Raises UnavailableError for any other failure. Only verify_store shows whether target has what the log needs.
    """
    skipped_keys, damaged_keys = set(await target.list_keys("")), list[str]()
    skipped_keys.update(await list_later_verdict_keys(source, entry_count) if entry_count else ())
    keys = [
        key for key in await source.list_keys("") if key not in skipped_keys and not key.startswith(UNCOPIED_PREFIXES)
    ]

    async def copy_object(key: str) -> None:
        try:
            if (data := await retry_request(source.get, key)) is not None:  # Otherwise it was released meanwhile.
                await retry_request(target.put, key, data)
        except DamagedObjectError:
            damaged_keys.append(key)

    await map_with_progress(copy_object, keys, "Copied", report)
    return sorted(damaged_keys)


async def copy_log(archive: Archive, target: Store, generation: int, start: int) -> None:
    """Store the entries of archive from start. target must have their records."""
    position = archive.read_position(start)
    while entries := archive.read_entries(position.entry_count, READ_LIMIT):
        items = []
        for entry in entries:
            items.append((position, entry))
            position = position.add_entry(entry)
        await map_concurrently(lambda item: retry_request(put_entry, target, generation, *item), items)
