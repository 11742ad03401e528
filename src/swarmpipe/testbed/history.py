"""The testbed's ground truth: what was started, stopped and injected, and when."""

import bisect
import contextlib
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec

from swarmpipe.testbed.layout import HISTORY_FILE_NAME

Record = dict[str, Any]

get_true_time = time.time  # bound at import, so clock_skew does not affect it
STORE_ACTION_PREFIX = "store_"  # of a recorded action that has the target "store"


def append_history(directory: Path, event: str, **fields: object) -> None:
    """Append one record with a single write, so that the launcher and the nodes can share the file."""
    with (directory / HISTORY_FILE_NAME).open("ab", buffering=0) as file:
        file.write(msgspec.json.encode({"event": event, "time": get_true_time(), **fields}) + b"\n")


def iterate_records(path: Path) -> Iterator[Record]:
    """Yield the records of a JSON Lines file, if it exists, except lines that a crash or a full disk truncated."""
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        for line in file:
            try:
                yield msgspec.json.decode(line)
            except msgspec.DecodeError:
                continue


def read_history(directory: Path) -> list[Record]:
    return sorted(iterate_records(directory / HISTORY_FILE_NAME), key=lambda record: record["time"])


class ScenarioClock:
    """Converts Unix times to seconds since step 0. The clock stands still between a stop and a resume."""

    def __init__(self, history: Sequence[Record]) -> None:
        # Each machine of a run records the same start.
        starts = {record["seconds"]: record for record in history if record["event"] == "clock_started"}.values()
        self._start_times: list[float] = [record["origin_time"] + record["seconds"] for record in starts]
        self._origin_times: list[float] = [record["origin_time"] for record in starts]
        self.is_started = bool(starts)
        self.elapsed_s: float = max((record["seconds"] for record in history if "seconds" in record), default=0.0)

    def convert_time(self, unix_time: float) -> float:
        index = max(bisect.bisect_right(self._start_times, unix_time) - 1, 0)
        seconds = unix_time - self._origin_times[index]
        if index + 1 < len(self._origin_times):
            seconds = min(seconds, self._start_times[index + 1] - self._origin_times[index + 1])
        return round(seconds, 3)
