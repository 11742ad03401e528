"""The memory of replays. A verifier admits replays by these figures, and `plan` prints them."""

from collections.abc import Iterable

import numpy as np

from swarmpipe.model.accumulator import get_sum_type
from swarmpipe.model.layout import StageLayout, count_replay_traces, get_deferred_size, get_logits_size, get_trace_size

REPLAY_BUDGET_BYTES = 256 << 20  # They share one thread, so more concurrent replays would finish no sooner.


def estimate_replay_bytes(layout: StageLayout) -> int:
    """Return the memory of replay_passes in the run's arithmetic, besides the accumulator and one pass's buffer."""
    weight_bytes = layout.parameter_count * {"int8": 1, "bf16": 2}.get(layout.config.model.arithmetic, 4)
    return weight_bytes + count_replay_traces(layout) * get_trace_size(layout) + get_logits_size(layout)


def estimate_check_bytes(layout: StageLayout) -> int:
    """Return the whole memory of the replay of an update."""
    sum_bytes = layout.parameter_count * np.dtype(get_sum_type(layout.config.model.arithmetic)).itemsize
    return estimate_replay_bytes(layout) + sum_bytes + get_deferred_size(layout)


def count_referee_replays(layouts: Iterable[StageLayout]) -> int:
    """Return how many replays of one urgency a referee runs at one time."""
    return max(1, REPLAY_BUDGET_BYTES // max(map(estimate_check_bytes, layouts)))
