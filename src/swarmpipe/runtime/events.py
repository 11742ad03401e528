"""A node's history, as JSON lines."""

import contextlib
import time
from pathlib import Path

import msgspec

EVENTS_FILE_NAME = "events.jsonl"
MAX_FILE_BYTES = 64 << 20


class EventLog:
    """Appends one line an event, unbuffered, so that a killed process loses none. Any thread may write.

    A verbose log also records every hop and is never rotated; the testbed's checker reads it.
    """

    def __init__(self, directory: Path, is_verbose: bool = False) -> None:
        self.is_verbose = is_verbose
        self.node_id = 0
        self._path = directory / EVENTS_FILE_NAME
        self._file = self._path.open("ab", buffering=0)

    def emit(self, event: str, **fields: object) -> None:
        """Record an event. A full disk drops it, because the history is never needed for recovery."""
        values = {key: value.hex() if isinstance(value, bytes) else value for key, value in fields.items()}
        line = msgspec.json.encode({"event": event, "time": time.time(), "node_id": self.node_id, **values})
        with contextlib.suppress(OSError, ValueError):
            self._file.write(line + b"\n")
            if not self.is_verbose and self._file.tell() > MAX_FILE_BYTES:
                self._file.close()
                self._path.replace(self._path.with_suffix(".1.jsonl"))
                self._file = self._path.open("ab", buffering=0)

    def emit_verbose(self, event: str, **fields: object) -> None:
        if self.is_verbose:
            self.emit(event, **fields)
