"""Two ways to spend bytes on shorter delays after a packet loss. Neither ships; journal/packet-loss.md."""

import asyncio
import math
import time

from swarmpipe.transport.parallel import PROBE, SEGMENT_HEADER, Subflow

REPEAT_RATIO = 1.5  # of the time after which a segment is late
write_once = Subflow.write_segment


def write_with_trailer(subflow: Subflow, segment: bytes) -> None:
    """A small packet after each segment lets TCP detect the loss of that segment's last packet without a timeout."""
    write_once(subflow, segment)
    subflow.max_segment_count += 1
    write_once(subflow, PROBE)


def write_with_repetition(subflow: Subflow, segment: bytes) -> None:
    """Send an overdue segment again on another subflow. The pacer does not count these bytes."""
    write_once(subflow, segment)
    group, sent_at = subflow._group, time.perf_counter()

    def repeat_segment() -> None:
        is_pending = subflow.unacknowledged and subflow.unacknowledged[0] <= sent_at
        is_missing = SEGMENT_HEADER.unpack_from(segment)[0] >= group._acknowledged_offset
        if is_pending and is_missing and (other := group._select_subflow(math.inf)):
            write_once(other, segment)

    if segment is not PROBE and math.isfinite(group._late_s):
        asyncio.get_running_loop().call_later(REPEAT_RATIO * group._late_s, repeat_segment)


VARIANTS = {"none": write_once, "trailer": write_with_trailer, "repetition": write_with_repetition}
