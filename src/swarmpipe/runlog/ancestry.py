"""The saved steps that a step descends from. A rollback abandons some, and a later one can return to them."""

import numpy as np

from swarmpipe.runlog.state import RunState


def list_ancestor_ranges(state: RunState, step: int) -> list[range]:
    """Return the steps whose updates are in the weights of step, latest first."""
    ranges = []
    for rollback_step in sorted(state.rollbacks, reverse=True):
        if rollback_step <= step:
            ranges.append(range(rollback_step + 1, step + 1))
            step = state.rollbacks[rollback_step]
    return [steps for steps in (*ranges, range(1, step + 1)) if steps]


def count_trained_tokens(state: RunState, step: int) -> tuple[float, bool]:
    """Return the tokens in the weights of step, and whether that is exact. A long run's counts are interpolated."""
    counts = {0: 0.0} | {point.step: point.token_count for point in state.progress.steps}
    bounds = [bound for steps in list_ancestor_ranges(state, step) for bound in (steps.start - 1, steps.stop - 1)]
    totals = np.interp(bounds, list(counts), list(counts.values()))
    return float(totals[1::2].sum() - totals[::2].sum()), all(bound in counts for bound in bounds)
