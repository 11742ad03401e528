"""The CPUs and memory that this process may use: the machine's, less what affinity and cgroups withhold."""

import contextlib
import ctypes
import math
import os
import platform
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import psutil

CGROUP_MEMBERSHIP = Path("/proc/self/cgroup")
CGROUP_ROOT = Path("/sys/fs/cgroup")


class Memory(NamedTuple):
    total_bytes: int
    available_bytes: int


def count_usable_cpus() -> int:
    process = psutil.Process()
    counts = [len(process.cpu_affinity()) if hasattr(process, "cpu_affinity") else psutil.cpu_count() or 1]  # macOS
    for directory in _list_cgroups("cpu"):
        with contextlib.suppress(ValueError):  # no such files, or the quota "max"
            quota_us, period_us = map(int, _read_words(directory, "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"))
            if quota_us > 0:
                counts.append(math.ceil(quota_us / period_us))
    return min(counts)


def read_memory() -> Memory:
    memory = psutil.virtual_memory()
    total_bytes, available_bytes = memory.total, memory.available
    for directory in _list_cgroups("memory"):
        with contextlib.suppress(ValueError):  # no such files, or the limit "max"
            (limit_bytes,) = map(int, _read_words(directory, "memory.max", "memory.limit_in_bytes"))
            words = _read_words(directory, "memory.stat")
            statistics = dict(zip(words[::2], words[1::2], strict=True))
            used_bytes = int(statistics.get("anon") or statistics.get("total_rss", "0"))  # without the page cache
            total_bytes, available_bytes = min(total_bytes, limit_bytes), min(available_bytes, limit_bytes - used_bytes)
    return Memory(total_bytes, available_bytes)


def measure_private_memory() -> int:
    """Exclude mapped files where the system reports them, since it reclaims those pages at will."""
    if sys.platform == "darwin":  # psutil reports only the resident size, which includes mapped files.
        usage = (ctypes.c_uint64 * 12)()  # struct rusage_info_v0
        ctypes.CDLL(None).proc_pid_rusage(os.getpid(), 0, usage)
        return int(usage[9])  # ri_phys_footprint
    memory = psutil.Process().memory_info()
    return min(memory.rss - getattr(memory, "shared", 0), getattr(memory, "private", memory.rss))


def _list_cgroups(controller: str) -> Iterator[Path]:
    """Yield this process's cgroups of versions 1 and 2, and their ancestors, whose limits apply too."""
    for line in _read_words(CGROUP_MEMBERSHIP.parent, CGROUP_MEMBERSHIP.name, separator="\n"):
        controllers, _, group = line.partition(":")[2].partition(":/")
        if line and (not controllers or controller in controllers.split(",")):
            for path in (Path(group), *Path(group).parents):
                yield CGROUP_ROOT / (controllers and controller) / path


def _read_words(directory: Path, *names: str, separator: str | None = None) -> list[str]:
    """Return the words of those files that exist."""
    words: list[str] = []
    for name in names:
        with contextlib.suppress(OSError):
            words += (directory / name).read_text().split(separator)
    return words


def release_free_memory() -> None:
    """Return the free pages inside glibc's heap to the system."""
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).malloc_trim(0)
