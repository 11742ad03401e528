"""Lets any number of concurrent callers share the calls of one coroutine function."""

import asyncio
from collections.abc import Awaitable, Callable


class CoalescedCall:
    """Each caller waits for a call that began after its own request. At most one call runs, and one waits."""

    def __init__(self, function: Callable[[], Awaitable[None]]) -> None:
        self._function = function
        self._lock = asyncio.Lock()
        self._next_task: asyncio.Task[None] | None = None

    async def request_call(self) -> None:
        """Raise what the function raised. A caller's cancellation does not cancel the call."""
        if self._next_task is None:
            self._next_task = asyncio.create_task(self._run_call())
            self._next_task.add_done_callback(lambda task: task.cancelled() or task.exception())
        await asyncio.shield(self._next_task)

    async def _run_call(self) -> None:
        async with self._lock:
            self._next_task = None
            await self._function()
