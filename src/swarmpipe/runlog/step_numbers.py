"""Converts between step numbers, of which each restore skips a range, and the step counts that the schedule uses."""

from collections.abc import Sequence

STEP_KEYS = ("total_steps", "decay_start_step")  # A run file has step numbers, and the log has step counts.

SkippedRange = tuple[int, int]  # start and stop


def compute_step_count(step: int, skipped_ranges: Sequence[SkippedRange]) -> int:
    return step - sum(min(stop, step + 1) - start for start, stop in skipped_ranges if start <= step)


def compute_step_number(step_count: int, skipped_ranges: Sequence[SkippedRange]) -> int:
    step = step_count
    for start, stop in skipped_ranges:
        if start <= step:
            step += stop - start
    return step
