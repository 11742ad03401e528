"""Runs a long-lived process until it is asked to stop."""

import asyncio
import contextlib
import functools
import os
import signal
import sys
import threading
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
                    signal.signal(signal_number, _raise_exit)
                    stack.callback(signal.signal, signal_number, signal.SIG_DFL)
                    _keep_handler_from_children(signal_number)
        yield


def _raise_exit(signal_number: int, _: object) -> None:
    sys.exit(128 + signal_number)


@functools.cache
def _keep_handler_from_children(signal_number: int) -> None:
    """A forked child loses a signal that reaches a Python handler before the child has first run.

    The signal is therefore blocked during a fork, until the child has the default handler again.
    """
    if sys.platform == "win32":
        return
    thread_state = threading.local()

    def block_signal() -> None:
        thread_state.mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal_number])

    def restore_mask() -> None:
        signal.pthread_sigmask(signal.SIG_SETMASK, thread_state.mask)

    def reset_child() -> None:
        if signal.getsignal(signal_number) is _raise_exit:
            signal.signal(signal_number, signal.SIG_DFL)
        restore_mask()

    os.register_at_fork(before=block_signal, after_in_parent=restore_mask, after_in_child=reset_child)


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
