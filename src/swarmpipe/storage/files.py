"""Atomic file replacement, directory locks and format version checks."""

import contextlib
import os
import secrets
import shutil
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import BinaryIO

import portalocker

from swarmpipe.protocol.blobs import Chunk
from swarmpipe.runtime.errors import UserError

if sys.platform == "win32":
    from swarmpipe.storage import windows_files as system
else:
    from swarmpipe.storage import posix_files as system

open_shared = system.open_shared
delete_file = system.delete_file
sync_directory = system.sync_directory

LOCK_FILE_NAME = ".lock"
TEMPORARY_SUFFIX = ".tmp"
WRITE_BUFFER_BYTES = 1 << 18  # a blob can have hundreds of chunks of a few kilobytes


def write_durably(path: Path, chunks: Iterable[Chunk], *, private: bool = False) -> None:
    """Replace path with chunks so that the new content survives a power cut. private selects mode 0600."""
    write_file(path, chunks, durable=True, private=private)


def write_atomically(path: Path, chunks: Iterable[Chunk], *, private: bool = False) -> None:
    """Replace path with chunks without fsync. Readers never see a partial file, but a power cut can truncate it."""
    write_file(path, chunks, durable=False, private=private)


def write_file(path: Path, chunks: Iterable[Chunk], *, durable: bool, private: bool) -> None:
    """Write a temporary file and rename it to path. A failed write keeps the old content and leaves no file behind.

    Both public writers resolve this name at call time, so fault injection needs to replace only this function.
    """
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(6)}{TEMPORARY_SUFFIX}")
    descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600 if private else 0o666)
    try:
        with open(descriptor, "wb", buffering=WRITE_BUFFER_BYTES) as file:
            file.writelines(chunks)
            file.flush()
            if durable:
                system.sync_descriptor(descriptor)
        system.replace_file(temporary_path, path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    if durable:
        system.sync_name(path)


def sync_file(path: Path) -> None:
    """Make a file from write_atomically survive a power cut."""
    with path.open("r+b") as file:  # Windows flushes only a writable handle.
        system.sync_descriptor(file.fileno())
    system.sync_name(path)


def delete_directory(path: Path) -> None:
    """Delete as much of a directory as is possible. Its files may be mapped."""
    for parent, _, names in os.walk(path):
        for name in names:
            with contextlib.suppress(OSError):
                delete_file(Path(parent, name))
    shutil.rmtree(path, ignore_errors=True)


def create_directory(path: Path) -> None:
    """Create path and its missing parents so that they survive a power cut."""
    if not path.is_dir():
        create_directory(path.parent)
        path.mkdir(exist_ok=True)
        sync_directory(path.parent)


def lock_directory(path: Path) -> BinaryIO:
    """Create and lock the directory. The lock is held until the returned file is closed or garbage-collected."""
    try:
        create_directory(path)
        file = (path / LOCK_FILE_NAME).open("ab")
    except OSError as error:
        raise UserError(f"Cannot use directory {path}: {error.strerror}") from error
    try:
        portalocker.lock(file, portalocker.LOCK_EX | portalocker.LOCK_NB)
    except portalocker.AlreadyLocked:
        file.close()
        raise UserError(f"Directory {path} is in use by another process; stop it or choose another directory") from None
    except portalocker.LockException as error:
        file.close()
        raise UserError(f"Cannot lock directory {path}: {error}") from error
    return file


def check_format_version(source: Path | str, version: int, supported_version: int) -> None:
    if version > supported_version:
        raise UserError(
            f"{source} has format version {version}, but this release supports versions up to {supported_version}; "
            "upgrade swarmpipe"
        )


def require_format_version(source: Path | str, version: int, current_version: int) -> None:
    """Like check_format_version, for the formats that only `admin upgrade` converts."""
    check_format_version(source, version, current_version)
    if version < current_version:
        raise UserError(
            f"{source} has format version {version} of an earlier release, and this release needs {current_version}; "
            "stop the run and convert its directory with `swarmpipe admin upgrade DIR`"
        )
