"""A monotonic clock that includes suspend."""

import sys
import time


def get_boot_time() -> float:
    """Return seconds from an arbitrary origin. On Linux and macOS, time.monotonic stops while the machine sleeps."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    elif sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    else:
        return time.monotonic()
