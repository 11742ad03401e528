"""The event loop of a node process."""

import asyncio
import contextlib
import sys
from collections.abc import Coroutine
from typing import Any, TypeVar

Result = TypeVar("Result")

# The loop releases the GIL several times a message, and then waits this long for a thread that runs Python code.
GIL_SWITCH_INTERVAL_S = 0.001
OPEN_FILE_COUNT = 65536  # the usual soft limit, 256 or 1,024, is below the connection count of a large run


def run_event_loop(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Run coroutine on uvloop, or on asyncio's own loop on Windows, where uvloop does not exist."""
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
    if sys.platform == "win32":
        return asyncio.run(coroutine)
    import resource

    import uvloop

    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if 0 <= soft_limit < OPEN_FILE_COUNT:
        with contextlib.suppress(ValueError):  # macOS reports an infinite hard limit but enforces a lower one
            limit = hard_limit if 0 <= hard_limit < OPEN_FILE_COUNT else OPEN_FILE_COUNT
            resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
    return uvloop.run(coroutine)
