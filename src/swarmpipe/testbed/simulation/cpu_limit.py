"""Interrupts a simulation that has a loop without an await, and never its set-up or its cleanup."""

import contextlib
import signal
from collections.abc import Iterator
from contextvars import ContextVar
from typing import NoReturn

CPU_LIMIT_S: ContextVar[float | None] = ContextVar("cpu_limit_s", default=None)
REPEAT_INTERVAL_S = 1.0  # A task of the simulated nodes may catch the first exception.


@contextlib.contextmanager
def enforce_cpu_limit() -> Iterator[None]:
    """Raise RuntimeError in the body once it has used CPU_LIMIT_S, if that is set."""
    if (limit_s := CPU_LIMIT_S.get()) is None:
        yield
        return

    def raise_timeout(*arguments: object) -> NoReturn:
        raise RuntimeError(f"the seed has used more than CPU_LIMIT_S={limit_s:g}")

    signal.signal(signal.SIGVTALRM, raise_timeout)
    try:
        signal.setitimer(signal.ITIMER_VIRTUAL, limit_s, REPEAT_INTERVAL_S)
        yield
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
