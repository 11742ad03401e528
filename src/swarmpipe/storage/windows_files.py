"""The functions of posix_files.py for Windows, which neither deletes nor replaces a mapped file.

It does rename one whose handles all have FILE_SHARE_DELETE, and can delete it when the last of them closes.
"""

import _winapi
import contextlib
import ctypes
import msvcrt
import os
import secrets
import sys
from pathlib import Path
from typing import BinaryIO

assert sys.platform == "win32"

_SHARE_READ_WRITE_DELETE = 7
# Before Python 3.11.8, _winapi.CreateFile fails for paths that are not ASCII.
_create_file = ctypes.WinDLL("kernel32", use_last_error=True).CreateFileW
_create_file.restype = ctypes.c_ssize_t


def _open_descriptor(path: str, flags: int) -> int:
    access = _winapi.GENERIC_READ | (_winapi.GENERIC_WRITE if flags & os.O_RDWR else 0)
    handle = _create_file(
        os.fspath(path), ctypes.c_uint32(access), _SHARE_READ_WRITE_DELETE, None, _winapi.OPEN_EXISTING, 0, None
    )
    if handle == -1:
        error = ctypes.WinError(ctypes.get_last_error())
        error.filename = path
        raise error
    return msvcrt.open_osfhandle(handle, flags)


def open_shared(path: Path) -> BinaryIO:
    return open(path, "rb", opener=_open_descriptor)


def delete_file(path: Path) -> None:
    """Rename first: on some file systems, a deleted file keeps its name until its last handle closes."""
    if path.is_dir():
        raise IsADirectoryError(f"{path} is a directory")
    new_path = path.with_name(f".{secrets.token_hex(8)}.deleted")
    with contextlib.suppress(FileNotFoundError):
        path.rename(new_path)
        with contextlib.suppress(PermissionError):  # It then stays until its directory is deleted.
            os.close(os.open(new_path, os.O_RDONLY | os.O_TEMPORARY))


def replace_file(source: Path, destination: Path) -> None:
    try:
        os.replace(source, destination)
    except PermissionError:
        delete_file(destination)
        os.replace(source, destination)


def sync_descriptor(descriptor: int) -> None:
    os.fsync(descriptor)


def sync_name(path: Path) -> None:
    """NTFS commits its journal, which holds the rename, when the file is flushed."""
    with open(path, "r+b", opener=_open_descriptor) as file:
        os.fsync(file.fileno())


def sync_directory(path: Path) -> None:
    """Windows documents no such operation. The flush of the directory's first file commits its creation."""
