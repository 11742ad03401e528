"""Clocks that follow a suspend and a change of the time zone."""

import sys
import time
from datetime import datetime


def get_boot_time() -> float:
    """Return seconds from an arbitrary origin. On Linux and macOS, time.monotonic stops while the machine sleeps."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    elif sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    else:
        return time.monotonic()


def get_local_time() -> datetime:
    if sys.platform != "win32":
        time.tzset()  # The C library otherwise keeps the time zone that it read first.
    return datetime.now()
