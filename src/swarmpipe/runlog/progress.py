"""The course of a whole run in bounded memory. It follows from the log, so restarts and failovers keep it."""

from typing import TypeVar

import msgspec

MAX_POINT_COUNT = 512
RECENT_POINT_COUNT = 16


class StepPoint(msgspec.Struct, frozen=True, array_like=True, gc=False):
    step: int
    unix_time: float
    token_count: float  # saved so far
    worker_count: int  # 0 in the logs of 0.2.0, like round_trip_s
    round_trip_s: float


class LossPoint(msgspec.Struct, frozen=True, array_like=True, gc=False):
    step: int
    loss: float


Point = TypeVar("Point", StepPoint, LossPoint)


class Progress(msgspec.Struct):
    steps: list[StepPoint] = []
    losses: list[LossPoint] = []  # held-out


def append_point(points: list[Point], point: Point) -> None:
    """A full list keeps its first point, its RECENT_POINT_COUNT latest ones, and evenly spaced ones between them."""
    points.append(point)
    if len(points) > MAX_POINT_COUNT:
        step_gap = 1 + point.step // (MAX_POINT_COUNT // 2)
        buckets = {item.step // step_gap: item for item in reversed(points[:-RECENT_POINT_COUNT])}
        points[:-RECENT_POINT_COUNT] = reversed(buckets.values())
