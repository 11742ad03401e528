"""Hedged requests to the coordinators."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from swarmpipe.protocol.contact import Contact
from swarmpipe.runtime.errors import UnavailableError, UserError

T = TypeVar("T")

HEDGE_DELAY_S = 0.25


async def call_first_available(
    contacts: Sequence[Contact], call: Callable[[Contact], Awaitable[T]], hedge_delay_s: float = HEDGE_DELAY_S
) -> T:
    """Call the contacts in order, each after its predecessor failed or hedge_delay_s passed. The first reply wins."""
    waiting_contacts = list(contacts)
    tasks: set[asyncio.Future[T]] = set()
    errors: list[UnavailableError] = []
    try:
        while waiting_contacts or tasks:
            if waiting_contacts:
                tasks.add(asyncio.ensure_future(call(waiting_contacts.pop(0))))
            timeout_s = hedge_delay_s if waiting_contacts else None
            done_tasks, tasks = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            failures = {task: task.exception() for task in done_tasks}
            for task, failure in failures.items():
                if not isinstance(failure, UnavailableError):
                    return task.result()
                errors.append(failure)
    finally:
        for task in tasks:
            task.cancel()
    if all(isinstance(error, UserError) for error in errors):  # another wire version, or another run
        raise UserError(str(errors[0]))
    raise UnavailableError(f"no coordinator answered ({'; '.join(map(str, errors))})")
