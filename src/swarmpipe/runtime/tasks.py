"""Background tasks and condition waits for asyncio components."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any, TypeVar

from swarmpipe.runtime.errors import ProtocolError, UnavailableError

T = TypeVar("T")
Item = TypeVar("Item")


async def complete_despite_cancellation(coroutine: Coroutine[Any, Any, T]) -> T:
    """Like asyncio.shield, but an error after the caller's cancellation is not logged as a traceback."""
    task = asyncio.create_task(coroutine)
    task.add_done_callback(lambda task: task.cancelled() or task.exception())
    return await asyncio.shield(task)


async def map_concurrently(function: Callable[[Item], Awaitable[T]], items: Sequence[Item], limit: int = 16) -> list[T]:
    """Return the results in order, with at most limit calls at a time. The first error cancels the other calls."""
    results: dict[int, T] = {}
    remaining = enumerate(items)

    async def process_items() -> None:
        for index, item in remaining:
            results[index] = await function(item)

    tasks = [asyncio.create_task(process_items()) for _ in items[:limit]]
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
    return [results[index] for index in range(len(items))]


class TaskSet:
    """Owns background tasks. A peer's failure ends only its task; any other exception surfaces in run()."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()
        self._failure: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def spawn(self, coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def spawn_service(self, coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        """Spawn a loop that the owner cannot work without. A peer's failure that escapes from it surfaces too."""
        task = self.spawn(coroutine)
        task.add_done_callback(lambda _: self._propagate_error(None if task.cancelled() else task.exception()))
        return task

    def call_service(self, function: Callable[..., None], *arguments: Any) -> None:
        """Call function now, with the error handling of spawn_service but without the cost of a task."""
        try:
            function(*arguments)
        except Exception as error:
            self._propagate_error(error)

    def cancel(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def run(self) -> None:
        """Wait until cancelled or until a task fails, then cancel all tasks."""
        try:
            await self._failure
        finally:
            self.cancel()

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        error = None if task.cancelled() else task.exception()
        if not isinstance(error, ProtocolError | UnavailableError):
            self._propagate_error(error)

    def _propagate_error(self, error: BaseException | None) -> None:
        if error and not self._failure.done():
            self._failure.set_exception(error)


class Notifier:
    """Wakes waiters whenever the state that they observe may have changed."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event.clear()

    async def wait(self, timeout_s: float | None = None) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._event.wait()

    async def wait_until(self, predicate: Callable[[], object], timeout_s: float | None = None) -> bool:
        """Return whether predicate became true within timeout_s."""
        if not predicate():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    while not predicate():
                        await self._event.wait()
        return bool(predicate())
