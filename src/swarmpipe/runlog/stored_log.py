"""The log's copy in the store, its stage records, and the generations that fence a replaced lab."""

import contextlib
import itertools
import re
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.log_position import DivergedLogError, LogPosition
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.store.base import AbsentObjectError, Store, require_object

GENERATION_PREFIX = "generations/"
LOG_PREFIX = "log/"
RECORD_PREFIX = "records/"
REPLACED_CAUSE = "a restore has replaced this lab"  # in the message of FencedError, which other processes get as text
DIRECTORY_ENTRY_COUNT = 1000  # One listing finds them, and no directory gets millions of files.
_ENTRY_KEY_PATTERN = re.compile(rf"{LOG_PREFIX}\d{{7}}/\d{{10}}-\d+-[0-9a-f]{{8}}-[0-9a-f]{{64}}")
_RECORD_KEY_PATTERN = re.compile(rf"{RECORD_PREFIX}[0-9a-f]{{2}}/([0-9a-f]{{64}})")
_MARKER_KEY_PATTERN = re.compile(rf"{GENERATION_PREFIX}\d{{15}}")


class FencedError(UnavailableError):
    """The store belongs to another lab generation, so this one acknowledges nothing more."""


class EntryKey(NamedTuple):
    entry_index: int
    generation: int  # of the lab that stored it
    parent: str  # the start of the previous entry's digest
    digest: str  # of the LogPosition after it

    @classmethod
    def parse(cls, key: str) -> "EntryKey":
        entry_index, generation, parent, digest = key.rpartition("/")[2].split("-")
        return cls(int(entry_index), int(generation), parent, digest)

    def format(self) -> str:
        return f"{_get_entry_prefix(self.entry_index)}-{self.generation}-{self.parent}-{self.digest}"


def parse_entry_keys(keys: Iterable[str]) -> list[EntryKey]:
    """Skip the keys that another program has written."""
    return list(map(EntryKey.parse, filter(_ENTRY_KEY_PATTERN.fullmatch, keys)))


def _get_directory(entry_index: int) -> str:
    return f"{LOG_PREFIX}{entry_index // DIRECTORY_ENTRY_COUNT:07}/"


def _get_entry_prefix(entry_index: int) -> str:
    return f"{_get_directory(entry_index)}{entry_index:010}"


def create_entry_key(generation: int, position: LogPosition, entry: bytes) -> EntryKey:
    return EntryKey(position.entry_count, generation, position.digest[:4].hex(), position.add_entry(entry).digest.hex())


def get_record_key(digest: bytes) -> str:
    return f"{RECORD_PREFIX}{digest[:1].hex()}/{digest.hex()}"


def parse_record_key(key: str) -> bytes | None:
    """Return the digest, or None for the key of another object."""
    return bytes.fromhex(match[1]) if (match := _RECORD_KEY_PATTERN.fullmatch(key)) else None


def get_marker_key(generation: int) -> str:
    return f"{GENERATION_PREFIX}{generation:015}"


async def write_marker(store: Store, generation: int) -> None:
    """Fence every lower generation. A read of the log that follows finds each entry that those have acknowledged."""
    await store.put(get_marker_key(generation), b"")


async def read_generation(store: Store) -> int | None:
    """Return the highest generation that has a marker."""
    keys = list(filter(_MARKER_KEY_PATTERN.fullmatch, await store.list_keys(GENERATION_PREFIX)))
    return int(keys[-1].removeprefix(GENERATION_PREFIX)) if keys else None


async def check_generation(store: Store, generation: int) -> None:
    if (stored := await read_generation(store)) is None:
        raise UnavailableError("the store has lost this run's objects; check its location, or restore a backup")
    if stored != generation:
        cause = REPLACED_CAUSE if stored > generation else "it belongs to another run"
        raise FencedError(f"the store has generation={stored}, and this lab has {generation}: {cause}")


async def check_sole_entry(store: Store, position: LogPosition) -> None:
    """Of two writers that call this after they have put different entries before position, at most one passes."""
    entry_index = position.entry_count - 1
    with contextlib.suppress(DivergedLogError):
        if (await _select_entry_key(store, await _list_candidates(store, entry_index))).digest == position.digest.hex():
            return
    raise DivergedLogError(
        f"another copy of this coordinator has stored entry {entry_index}, or etcd runs on an old copy of its data; "
        "run only the current one"
    )


async def contains_other_entry(store: Store, generation: int, position: LogPosition) -> bool:
    """Return whether generation has stored the entry before position, and only with another content."""
    keys = await _list_candidates(store, position.entry_count - 1)
    digests = {key.digest for key in keys if key.generation == generation}
    return bool(digests) and position.digest.hex() not in digests


async def put_records(store: Store, records: Sequence[bytes]) -> None:
    await map_concurrently(lambda record: store.put(get_record_key(hash_bytes(record)), record), records)


async def fetch_records(store: Store, digests: Sequence[bytes]) -> list[bytes]:
    """Return the encoded records that a stored entry names."""
    return await map_concurrently(lambda digest: require_object(store, get_record_key(digest)), digests)


async def put_entry(store: Store, generation: int, position: LogPosition, entry: bytes) -> LogPosition:
    """Store the entry after position, whose records the store has. It may be acknowledged after check_generation."""
    await store.put(create_entry_key(generation, position, entry).format(), entry)
    return position.add_entry(entry)


async def fetch_entries(store: Store, position: LogPosition, limit: int = DIRECTORY_ENTRY_COUNT) -> list[bytes]:
    """Return at most limit entries after position, and none only at the end of the log.

    The last entry of the log may be on too few machines, so whoever builds on it first puts it again.
    """
    keys = (await _list_entry_keys(store, position.entry_count))[:limit]
    entries = await map_concurrently(lambda key: require_object(store, key.format()), keys)
    for key, entry in zip(keys, entries, strict=True):
        if (position := position.add_entry(entry)).digest.hex() != key.digest:
            raise DivergedLogError(f"entry {key.entry_index} of the store continues another history")
    return entries


async def find_entry_keys(store: Store, generation: int, position: LogPosition, entries: Sequence[bytes]) -> list[str]:
    """Return the keys that a read would use for entries of one directory. One that store lacks gets generation."""
    stored_keys = sorted(parse_entry_keys(await store.list_keys(_get_directory(position.entry_count))))
    generations, keys = {key.digest: key.generation for key in stored_keys}, []
    for entry in entries:
        key, position = create_entry_key(generation, position, entry), position.add_entry(entry)
        keys.append(key._replace(generation=generations.get(key.digest, generation)).format())
    return keys


async def list_last_entry_keys(store: Store, min_entry_count: int) -> list[EntryKey]:
    """Return the keys of the highest entry. It lists the whole log only if store has lost entry min_entry_count - 1."""
    keys = parse_entry_keys(await store.list_keys(LOG_PREFIX, _get_entry_prefix(max(0, min_entry_count - 1))))
    keys = keys or parse_entry_keys(await store.list_keys(LOG_PREFIX))
    return [key for key in keys if key.entry_index == keys[-1].entry_index]


async def append_entries(store: Store, generation: int, position: LogPosition, entries: Sequence[bytes]) -> None:
    """Extend the log of a stopped lab, which ends at position. Its coordinators catch up at their next start."""
    if not await contains_position(store, position) or await fetch_entries(store, position, 1):
        raise DivergedLogError(f"the store's log does not end after {position.entry_count} entries")
    if position.entry_count:
        last_keys = await _list_candidates(store, position.entry_count - 1)
        last_key = next(key for key in last_keys if key.digest == position.digest.hex())
        await store.put(
            last_key._replace(generation=generation).format(), await require_object(store, last_key.format())
        )
    for entry in entries:
        await check_generation(store, generation)
        position = await put_entry(store, generation, position, entry)
    await check_generation(store, generation)


async def contains_position(store: Store, position: LogPosition) -> bool:
    if position.entry_count == 0:
        return True
    keys = await _list_candidates(store, position.entry_count - 1)
    return any(key.digest == position.digest.hex() for key in _select_latest_keys(keys))


async def _list_entry_keys(store: Store, start: int) -> list[EntryKey]:
    """Return the keys of consecutive entries from start, up to the end of its directory."""
    keys = parse_entry_keys(await store.list_keys(_get_directory(start), _get_entry_prefix(start)))
    keys = keys or parse_entry_keys(await store.list_keys(LOG_PREFIX, _get_entry_prefix(start)))
    selected: list[EntryKey] = []
    for entry_index, group in itertools.groupby(keys, lambda key: key.entry_index):
        if entry_index != start + len(selected):
            break
        selected.append(await _select_entry_key(store, list(group)))
    if keys and not selected:
        raise AbsentObjectError(f"the store lacks entry {start} of the log, but has later ones")
    return selected


async def _select_entry_key(store: Store, keys: list[EntryKey]) -> EntryKey:
    """A fenced lab, or one whose ordered log lost its end, can leave an entry that nobody acknowledged."""
    if len(keys := _select_latest_keys(keys)) == 1:
        return keys[0]
    parents = {key.parent for key in await _list_candidates(store, keys[0].entry_index + 1)}
    if len(continued := [key for key in keys if key.digest[:8] in parents]) == 1:
        return continued[0]
    raise DivergedLogError(
        f"the store has several contents for entry {keys[0].entry_index} of the log; start the coordinator whose "
        f"archive has it, or if none has, delete all but one of {', '.join(key.format() for key in keys)}"
    )


def _select_latest_keys(keys: list[EntryKey]) -> list[EntryKey]:
    return [key for key in keys if key.generation == max(other.generation for other in keys)]


async def _list_candidates(store: Store, entry_index: int) -> list[EntryKey]:
    keys = parse_entry_keys(await store.list_keys(_get_directory(entry_index), _get_entry_prefix(entry_index)))
    return [key for key in keys if key.entry_index == entry_index]
