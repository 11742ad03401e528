"""Runs a long-lived process until it is asked to stop."""

import asyncio
import contextlib
import signal
import sys
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

from swarmpipe.runtime.event_loop import run_event_loop

if sys.platform == "win32":
    STOP_SIGNALS = [signal.SIGINT, signal.SIGTERM, signal.SIGBREAK]
else:
    STOP_SIGNALS = [signal.SIGINT, signal.SIGTERM]


@contextlib.contextmanager
def exit_on_hangup() -> Iterator[None]:
    """Raise SystemExit on SIGHUP or SIGTERM, so that cleanup code runs, unless that signal is ignored or handled."""
    with contextlib.ExitStack() as stack:
        for signal_number in () if sys.platform == "win32" else (signal.SIGHUP, signal.SIGTERM):
            if signal.getsignal(signal_number) == signal.SIG_DFL:
                with contextlib.suppress(ValueError):  # Only the main thread can set a handler.
                    signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
                    stack.callback(signal.signal, signal_number, signal.SIG_DFL)
        yield


def run_until_signal(
    serve: Callable[[], Coroutine[Any, Any, None]], on_shutdown: Callable[[], None] | None = None
) -> signal.Signals | None:
    """Cancel serve() on SIGINT or SIGTERM and return once it has cleaned up. A second signal kills the process.

    If on_shutdown is given, SIGTERM calls it instead, and serve() is expected to return by itself. So does SIGHUP,
    unless it is ignored. It never counts as a second signal, since a shutdown also closes the terminal.
    Return the signal that was received, if any.
    """
    stop_signal = None

    async def run_service() -> None:
        loop, task = asyncio.get_running_loop(), asyncio.create_task(serve())

        def request_stop(received_signal: int, _: object) -> None:
            nonlocal stop_signal
            stop_signal = signal.Signals(received_signal)
            for signal_number in STOP_SIGNALS:
                signal.signal(signal_number, signal.SIG_DFL)
            loop.call_soon_threadsafe(on_shutdown if on_shutdown and received_signal == signal.SIGTERM else task.cancel)

        for signal_number in STOP_SIGNALS:
            signal.signal(signal_number, request_stop)
        if sys.platform != "win32" and on_shutdown and signal.getsignal(signal.SIGHUP) == signal.SIG_DFL:
            signal.signal(signal.SIGHUP, lambda *_: loop.call_soon_threadsafe(on_shutdown))
            task.add_done_callback(lambda _: signal.signal(signal.SIGHUP, signal.SIG_DFL))
        await asyncio.wait([task])
        if not (task.cancelled() and stop_signal):  # Any other cancellation is a failure.
            task.result()

    previous_handlers = [signal.getsignal(signal_number) for signal_number in STOP_SIGNALS]
    try:
        run_event_loop(run_service())
    finally:
        for signal_number, handler in zip(STOP_SIGNALS, previous_handlers, strict=True):
            signal.signal(signal_number, handler)
    return stop_signal
