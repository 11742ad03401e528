"""One ext4 file system for each machine, so that a power loss discards what the kernel had not written.

It needs root, and a mount namespace that ends with the run.
"""

import fcntl
import os
import shutil
import struct
import subprocess
import tempfile
import time
from pathlib import Path

IMAGE_BYTES = 4 << 30  # sparse
MOUNT_OPTIONS = "loop,noauto_da_alloc,commit=600"  # Only fsync makes a write durable.
SHUTDOWN_IOCTL, WITHOUT_LOG_FLUSH = 0x8004587D, struct.pack("I", 2)
UNMOUNT_TIMEOUT_S = 10
EVENTS_NAME = "events.jsonl"  # It is the checker's record, so it survives every fault.


def run_program(*arguments):
    subprocess.run(arguments, check=True)


def unmount_disk(directory):
    """The files of a killed process can stay open briefly after it was reaped."""
    deadline = time.monotonic() + UNMOUNT_TIMEOUT_S
    while subprocess.call(["umount", directory]):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{directory} is still in use after {UNMOUNT_TIMEOUT_S=}")
        time.sleep(0.2)


def get_image_path(directory):
    return Path("disks", f"{directory.name}.img")


def replace_contents(directory, source=None):
    """Replace everything but the events with a durable copy of source, or with nothing."""
    for path in directory.iterdir():
        if path.name != EVENTS_NAME:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    if source:
        ignore = shutil.ignore_patterns(EVENTS_NAME)
        shutil.copytree(source, directory, symlinks=True, ignore=ignore, dirs_exist_ok=True)
    run_program("sync", "--file-system", directory)


def attach_disk(directory):
    """Move the contents of directory to a new file system, which is mounted there."""
    directory.mkdir(parents=True, exist_ok=True)
    (image_path := get_image_path(directory)).parent.mkdir(exist_ok=True)
    with image_path.open("xb") as file:
        file.truncate(IMAGE_BYTES)
    run_program("mkfs.ext4", "-q", "-d", directory, image_path)
    shutil.rmtree(directory)
    directory.mkdir()
    run_program("mount", "-o", MOUNT_OPTIONS, image_path, directory)
    (directory / "lost+found").rmdir()
    directory.chmod(0o700)
    run_program("sync", "--file-system", directory)


def detach_disk(directory):
    """Leave an ordinary directory with the same contents, except the installed builds."""
    copy_path = Path(tempfile.mkdtemp(dir="disks"), "copy")
    shutil.copytree(directory, copy_path, symlinks=True, ignore=shutil.ignore_patterns("program"))
    unmount_disk(directory)
    get_image_path(directory).unlink()
    copy_path.replace(directory)


def cut_power(directory):
    """No process may have a file of directory open."""
    events = path.read_bytes() if (path := directory / EVENTS_NAME).exists() else None
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, SHUTDOWN_IOCTL, WITHOUT_LOG_FLUSH)
    os.close(descriptor)
    unmount_disk(directory)
    run_program("mount", "-o", MOUNT_OPTIONS, get_image_path(directory), directory)
    if events:
        path.write_bytes(events)
