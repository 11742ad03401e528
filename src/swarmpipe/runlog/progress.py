"""The course of a whole run in bounded memory. It follows from the log, so restarts and failovers keep it."""

import math
from collections.abc import Iterable
from typing import TypeVar

import msgspec

from swarmpipe.runlog.entries import DatasetLoss, HeldoutMeasured

MAX_POINT_COUNT = 512
RECENT_POINT_COUNT = 16
RECENT_LOSS_COUNT = 256  # the reference of a divergence; a slow rise, as from overfitting, moves it


class StepPoint(msgspec.Struct, frozen=True, array_like=True, gc=False):
    step: int
    unix_time: float
    token_count: float  # saved so far
    worker_count: int  # 0 if the log lacks it, like round_trip_s
    round_trip_s: float
    training_loss: float = 0.0
    follows_pause: bool = False  # or a rollback, which also stops training
    step_interval_s: float = 0.0


class LossPoint(msgspec.Struct, frozen=True, array_like=True, gc=False):
    step: int
    loss: float


Point = TypeVar("Point", StepPoint, LossPoint)


class Progress(msgspec.Struct):
    steps: list[StepPoint] = []
    was_paused: bool = False  # since the last of steps
    losses: list[LossPoint] = []  # held-out
    dataset_losses: list[DatasetLoss] = []  # at the last of losses
    loss_count: int = 0
    # The lowest loss of the previous and of the current block of RECENT_LOSS_COUNT losses, by the index of the block.
    # Unlike the minimum of a sliding window, each is known while its step is new, so the referees can retain it.
    block_minima: dict[int, LossPoint] = {}
    sequence_count: int = 0  # of the sample of the last of losses
    sample_shifts: dict[int, float] = {}  # by the first step on each new sample: what that sample added to its loss
    scores: dict[str, list[LossPoint]] = {}  # of each benchmark, by step

    def add_scores(self, step: int, scores: dict[str, float]) -> None:
        """A score replaces an earlier one of its step."""
        for name, score in scores.items():
            points = self.scores[name] = [point for point in self.scores.get(name, []) if point.step != step]
            append_point(points, LossPoint(step, score))
            points.sort(key=lambda point: point.step)

    def list_comparable_losses(self) -> list[LossPoint]:
        """Return losses, shifted to the latest sample. block_minima are shifted too."""
        points = self.losses
        for step, shift in self.sample_shifts.items():
            points = [LossPoint(point.step, point.loss + shift) if point.step < step else point for point in points]
        return points

    def record_sample(self, entry: HeldoutMeasured) -> None:
        self.sequence_count = entry.sequence_count
        if entry.previous_sample_loss is not None and math.isfinite(shift := entry.loss - entry.previous_sample_loss):
            self.sample_shifts[entry.step] = shift
            self.block_minima = {i: LossPoint(point.step, point.loss + shift) for i, point in self.block_minima.items()}

    def add_loss(self, point: LossPoint, baseline_step: int) -> None:
        comparable = self.list_comparable_losses()
        best_points = filter(None, (find_lowest_loss(comparable, min_step) for min_step in (0, baseline_step)))
        kept_points = [self.losses[comparable.index(best)] for best in best_points]
        append_point(self.losses, point, RECENT_LOSS_COUNT, kept_points)
        index, self.loss_count = self.loss_count // RECENT_LOSS_COUNT, self.loss_count + 1
        self.block_minima.pop(index - 2, None)
        if lowest := find_lowest_loss([self.block_minima.get(index, point), point], baseline_step):
            self.block_minima[index] = lowest


def find_lowest_loss(points: Iterable[LossPoint], min_step: int) -> LossPoint | None:
    candidates = (point for point in points if point.step >= min_step and math.isfinite(point.loss))
    return min(candidates, key=lambda point: point.loss, default=None)


def append_point(
    points: list[Point], point: Point, recent_count: int = RECENT_POINT_COUNT, kept_points: Iterable[Point] = ()
) -> None:
    """A full list keeps its first point, kept_points, its recent_count latest ones, and evenly spaced others."""
    points.append(point)
    if len(points) > MAX_POINT_COUNT:
        step_gap = 1 + point.step // (MAX_POINT_COUNT // 2)
        buckets: dict[int, Point] = {item.step // step_gap: item for item in reversed(points[:-recent_count])}
        selected_points = {*kept_points, *buckets.values()}
        points[:-recent_count] = [item for item in points[:-recent_count] if item in selected_points]
