"""The interface of the store, the keys of its objects, and the stored form that a directory and a bucket share."""

import re
import sys
from typing import Protocol

from blake3 import blake3

from swarmpipe.protocol.blobs import DIGEST_SIZE
from swarmpipe.runtime.errors import UnavailableError

MAX_OBJECT_BYTES = 8 << 20  # One object fits in one request. Larger data is stored in parts.
MAX_STORED_BYTES = 32 << 20  # A stage record has no parts, but fits in a frame. A longer file is damaged, and not read.
_KEY_PATTERN = re.compile(r"\w[\w.-]{0,199}(/\w[\w.-]{0,199}){0,7}", re.ASCII)


class LostObjectError(UnavailableError):
    """Only a put of another copy can restore the object. A plain UnavailableError proves nothing about it."""


class DamagedObjectError(LostObjectError):
    """The store lists the object, and every copy of it fails its checksum."""


class AbsentObjectError(LostObjectError):
    """The store has no object under a key that the log or another object names."""


class Store(Protocol):
    """Immutable objects under keys of the form "a/b/c". Every writer of a key writes the same bytes.

    No key is a directory of another. Only the return of put proves durability: get may find an unacknowledged object.

    Every method may raise UnavailableError, whose message says what the store waits for, and is safe to repeat.
    After that error or a cancellation, a put or a delete may still take effect.
    """

    async def put(self, key: str, data: bytes) -> None:
        """Return once the object is durable, so that every later get and list_keys finds it. It repairs damage."""

    async def get(self, key: str) -> bytes | None:
        """Return the intact object, or None if the store proves that it has none. Raises DamagedObjectError."""

    async def get_byte_count(self, key: str) -> int | None:
        """Return the size of the object without reading or verifying it, or None if the store has none."""

    async def list_keys(self, prefix: str, start_after: str = "", limit: int = sys.maxsize) -> list[str]:
        """Return in ascending order the first limit keys above start_after. prefix is empty or ends with "/"."""

    async def delete(self, key: str) -> None:
        """Remove the object, if it exists. Only a logged decision may cause this."""

    async def close(self) -> None: ...


async def require_object(store: Store, key: str) -> bytes:
    """Raises LostObjectError."""
    if (data := await store.get(key)) is None:
        raise AbsentObjectError(f"the store lacks {key}")
    return data


def is_valid_key(key: str) -> bool:
    return _KEY_PATTERN.fullmatch(key) is not None


def check_key(key: str) -> None:
    if not is_valid_key(key):
        raise ValueError(f"{key=} does not match {_KEY_PATTERN.pattern}")


def compute_checksum(key: str, data: bytes | memoryview) -> bytes:
    """Return the trailer that follows data. It covers key, so an object under another key counts as damaged."""
    return blake3(f"{key}\0".encode()).update(data).digest()


def extract_data(key: str, stored: bytes) -> bytes | None:
    """Return stored without its trailer, or None if it is damaged."""
    data = stored[:-DIGEST_SIZE]
    return data if stored[-DIGEST_SIZE:] == compute_checksum(key, data) else None
