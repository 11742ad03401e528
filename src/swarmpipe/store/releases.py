"""The published releases in the store. The one with the highest serial is served."""

import re

import msgspec

from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.store.base import Store

RELEASES_PREFIX = "releases/"
INDEX_PREFIX = f"{RELEASES_PREFIX}indices/"
_MARKER_PREFIX = "published/"  # It precedes INDEX_PREFIX, so a listing that has a marker has its index.
_INDEX_KEY_PATTERN = re.compile(rf"{INDEX_PREFIX}\d{{16}}")


class ReleaseIndex(msgspec.Struct, frozen=True):
    """It is stored after its builds."""

    serial: int  # the version of its TUF metadata
    version: str
    small_files: dict[str, bytes]  # the metadata and the installers, by name
    build_names: list[str]  # Each starts with the hash of its content.


def get_index_key(serial: int) -> str:
    return f"{INDEX_PREFIX}{serial:016d}"


def get_build_key(name: str) -> str:
    return f"{RELEASES_PREFIX}builds/{name}"


async def put_index(store: Store, index: ReleaseIndex) -> None:
    """The marker shows that the index must exist, since the log names no release."""
    await store.put(key := get_index_key(index.serial), encode(index))
    await store.put(key.replace(INDEX_PREFIX, _MARKER_PREFIX), b"")


async def list_absent_index_keys(store: Store) -> list[str]:
    keys = {key.replace(_MARKER_PREFIX, INDEX_PREFIX) for key in await store.list_keys(_MARKER_PREFIX)}
    return sorted(filter(_INDEX_KEY_PATTERN.fullmatch, keys.difference(await list_index_keys(store))))


async def list_index_keys(store: Store, start_after: str = "") -> list[str]:
    """Skip the keys that another program has written."""
    return list(filter(_INDEX_KEY_PATTERN.fullmatch, await store.list_keys(INDEX_PREFIX, start_after)))


async def fetch_latest_index(store: Store, known: ReleaseIndex | None = None) -> ReleaseIndex | None:
    if not (keys := await list_index_keys(store, get_index_key(known.serial) if known else "")):
        return known
    return await fetch_index(store, keys[-1])


async def fetch_index(store: Store, key: str) -> ReleaseIndex:
    if (data := await store.get(key)) is None:
        raise UnavailableError(f"the store lacks {key}")
    return decode(data, ReleaseIndex)
