"""The event loop of a node process."""

import asyncio
import sys
from collections.abc import Coroutine
from typing import Any, TypeVar

Result = TypeVar("Result")


def run_event_loop(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Run coroutine on uvloop, or on asyncio's own loop on Windows, where uvloop does not exist."""
    if sys.platform == "win32":
        return asyncio.run(coroutine)
    import uvloop

    return uvloop.run(coroutine)
