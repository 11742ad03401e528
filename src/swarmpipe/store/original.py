"""Distinguishes the store directory that a coordinator has used from its copies, which have the same objects.

A copy may lack later objects, and a marker in it fences nothing. No copying tool preserves the inode numbers and the
change time of files, so the coordinator records them. An image of the whole file system does preserve them.
"""

import contextlib
from pathlib import Path

import msgspec

from swarmpipe.storage.files import write_durably
from swarmpipe.store.directory import INDEX_FILE_NAME

ANCHOR_FILE_NAME = "original"
IDENTITY_FILE_NAME = "original.id"


class CheckOriginal(msgspec.Struct, frozen=True):
    """To a coordinator. Reply: the result of is_original for its store directory."""


def mark_original(store_path: Path) -> None:
    if is_original(store_path):  # Between the two writes, the directory would look like a copy.
        return
    write_durably(store_path / ANCHOR_FILE_NAME, [])
    write_durably(store_path / IDENTITY_FILE_NAME, [_read_identity(store_path)])


def is_original(store_path: Path) -> bool:
    """Return whether mark_original was called on these very files. A rename within a file system keeps the result."""
    with contextlib.suppress(FileNotFoundError):
        return (store_path / IDENTITY_FILE_NAME).read_bytes() == _read_identity(store_path)
    return False


def is_copy(store_path: Path) -> bool:
    """Return whether mark_original was called on other files, of which these are a copy."""
    return (store_path / IDENTITY_FILE_NAME).exists() and not is_original(store_path)


def _read_identity(store_path: Path) -> bytes:
    anchor, index = (store_path / ANCHOR_FILE_NAME).stat(), (store_path / INDEX_FILE_NAME).stat()
    return f"{anchor.st_ino} {anchor.st_ctime_ns} {index.st_ino}\n".encode()
