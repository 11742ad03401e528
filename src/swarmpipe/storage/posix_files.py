"""File operations of Linux and macOS. windows_files.py has the same functions, and files.py selects one module."""

import errno
import os
import sys
from pathlib import Path
from typing import BinaryIO

assert sys.platform != "win32"


def open_shared(path: Path) -> BinaryIO:
    """Open path for reading. It can be deleted or replaced while it is open or mapped."""
    return path.open("rb")


def delete_file(path: Path) -> None:
    """Remove the name, if it exists. Handles and mappings from open_shared stay valid."""
    path.unlink(missing_ok=True)


def replace_file(source: Path, destination: Path) -> None:
    os.replace(source, destination)


def sync_descriptor(descriptor: int) -> None:
    if sys.platform == "darwin":  # where fsync leaves the data in the drive's volatile cache
        import fcntl

        fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)
    else:
        os.fsync(descriptor)


def sync_name(path: Path) -> None:
    """Make the directory entry of a file durable."""
    sync_directory(path.parent)


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        sync_descriptor(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL:  # Some network file systems cannot sync a directory; their server does.
            raise
    finally:
        os.close(descriptor)
