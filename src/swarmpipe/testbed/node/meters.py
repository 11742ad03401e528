"""Adds the time that a process has spent on its CPU, its disk and its shaped uplink to its `usage` events."""

import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

from swarmpipe.runtime.events import EventLog
from swarmpipe.storage import files
from swarmpipe.testbed.shaper import ShapedLink
from swarmpipe.transport.frames import FRAME_HEADER


@contextlib.contextmanager
def install_meters(link: ShapedLink) -> Iterator[None]:
    """Uplink time is charged when a frame is queued, by message type. Replies have no type name."""
    uplink_s: defaultdict[bytes, float] = defaultdict(float)
    disk_s = 0.0
    emit, get_frame_weight = EventLog.emit, link.get_frame_weight

    def get_metered_weight(header: bytes, body: bytes) -> float:
        weight = get_frame_weight(header, body)
        if link.upload_rate:
            uplink_s[header[FRAME_HEADER.size :]] += weight * len(body) / link.upload_rate
        return weight

    def meter_disk(function: Callable[..., None]) -> Callable[..., None]:
        def call_function(*arguments: Any, **options: Any) -> None:
            nonlocal disk_s
            start_time = time.monotonic()
            function(*arguments, **options)
            disk_s += time.monotonic() - start_time

        return call_function

    def emit_metered(log: EventLog, event: str, **fields: object) -> None:
        if event == "usage":
            fields["uplink_s"] = {name.decode() or "reply": round(value, 3) for name, value in uplink_s.items()}
            fields |= {"disk_s": round(disk_s, 3), "process_cpu_s": round(time.process_time(), 3)}
        emit(log, event, **fields)

    with (
        mock.patch.object(link, "get_frame_weight", get_metered_weight),
        mock.patch.object(EventLog, "emit", emit_metered),
        mock.patch.multiple(files, write_file=meter_disk(files.write_file), sync_file=meter_disk(files.sync_file)),
    ):
        yield
