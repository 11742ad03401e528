"""Measures, for each thread, the time that it spends in selected functions."""

import functools
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


class Stopwatch(threading.local):
    def __init__(self) -> None:
        self.seconds: dict[str, float] = defaultdict(float)  # by category
        self.is_running = False

    def take_seconds(self) -> dict[str, float]:
        seconds, self.seconds = self.seconds, defaultdict(float)
        return seconds


STOPWATCH = Stopwatch()


def count_time(category: str) -> Callable[[Callable[P, T]], Callable[P, T]]:
    """Return a decorator that adds the duration of each call to category. Of nested calls, the outermost counts."""

    def decorate(function: Callable[P, T]) -> Callable[P, T]:
        @functools.wraps(function)
        def call_function(*arguments: P.args, **keywords: P.kwargs) -> T:
            if STOPWATCH.is_running:
                return function(*arguments, **keywords)
            STOPWATCH.is_running, start_time = True, time.monotonic()
            try:
                return function(*arguments, **keywords)
            finally:
                STOPWATCH.is_running = False
                STOPWATCH.seconds[category] += time.monotonic() - start_time

        return call_function

    return decorate
