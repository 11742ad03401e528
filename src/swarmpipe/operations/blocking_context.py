"""Lets a blocking reader use an asynchronous resource, such as a client or a store."""

import asyncio
import contextlib
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from typing import Generic, TypeVar

from swarmpipe.runtime.event_loop import run_event_loop

Resource = TypeVar("Resource")
T = TypeVar("T")


class BlockingContext(Generic[Resource]):
    """Opens the resource on a thread of its own at the first call, since a caller's thread may run an event loop."""

    def __init__(self, open_resource: Callable[[], contextlib.AbstractAsyncContextManager[Resource]]) -> None:
        self._open_resource = open_resource
        self._lock = threading.Lock()  # A coordinator keeps one result for each connection.
        self._start: Future[Resource] | None = None

    def execute(self, operation: Callable[[Resource], Awaitable[T]]) -> T:
        async def run_operation(resource: Resource) -> T:
            return await operation(resource)

        with self._lock:
            if self._start is None:
                self._start = Future()
                threading.Thread(target=run_event_loop, args=[self._serve(self._start)], daemon=True).start()
            return asyncio.run_coroutine_threadsafe(run_operation(self._start.result()), self._loop).result()

    def close(self) -> None:
        start, self._start = self._start, None
        if start and not start.exception():
            self._loop.call_soon_threadsafe(self._is_closed.set)

    async def _serve(self, start: Future[Resource]) -> None:
        self._loop, self._is_closed = asyncio.get_running_loop(), asyncio.Event()
        async with contextlib.AsyncExitStack() as stack:
            try:
                start.set_result(await stack.enter_async_context(self._open_resource()))
            except Exception as error:
                start.set_exception(error)
            else:
                await self._is_closed.wait()
