"""The keys of objects, and the stored form that a directory and a bucket share."""

import re

from blake3 import blake3

from swarmpipe.protocol.blobs import DIGEST_SIZE

_KEY_PATTERN = re.compile(r"\w[\w.-]{0,199}(/\w[\w.-]{0,199}){0,7}", re.ASCII)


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
