"""Hedged requests."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from swarmpipe.runtime.errors import UnavailableError, UserError

Target = TypeVar("Target")
T = TypeVar("T")

HEDGE_DELAY_S = 0.25


async def call_first_available(
    targets: Sequence[Target],
    call: Callable[[Target], Awaitable[T]],
    hedge_delay_s: float = HEDGE_DELAY_S,
    target_name: str = "coordinator",
    is_alive: Callable[[Target], Awaitable[bool]] | None = None,
) -> T:
    """Call the targets in order, each after its predecessor failed or hedge_delay_s passed. The first reply wins.

    While is_alive returns True for the latest target, it is merely slow, and the next one is not called.
    """
    waiting_targets = list(targets)
    tasks: set[asyncio.Future[T]] = set()
    errors: list[UnavailableError] = []
    is_hedge_due = True
    try:
        while waiting_targets or tasks:
            if waiting_targets and is_hedge_due:
                tasks.add(asyncio.ensure_future(call(target := waiting_targets.pop(0))))
            timeout_s = hedge_delay_s if waiting_targets else None
            done_tasks, tasks = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            failures = {task: task.exception() for task in done_tasks}
            for task, failure in failures.items():
                if not isinstance(failure, UnavailableError):
                    return task.result()
                errors.append(failure)
            is_hedge_due = bool(done_tasks or not is_alive or not await is_alive(target))
    finally:
        for task in tasks:
            task.cancel()
    if all(isinstance(error, UserError) for error in errors):  # another wire version, or another run
        raise UserError(str(errors[0]))
    raise UnavailableError(f"no {target_name} answered ({'; '.join(map(str, errors))})")
