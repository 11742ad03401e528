"""The errors at which a screen raises an alarm. benchmarks/verification/calibrate.py measures those of honest nodes."""

import math
from collections.abc import Mapping

import numpy as np

from swarmpipe.model.layout import StageLayout
from swarmpipe.runtime.arrays import Floats

ALARM_THRESHOLDS = {"screen_activation": 0.55, "screen_gradient": 0.75, "screen_update": 0.9}
INITIAL_STEP_COUNT = 12  # Until then, a local offset can dominate the change that a stage makes to its input.
MAX_SMALL_OFFSET_BYTES = 1 << 24

Errors = dict[str, float]


def has_small_offsets(layout: StageLayout) -> bool:
    """Return whether a screen can download its subject's local weights. Those of 20b would delay a save by minutes."""
    parameter_count = layout.parameter_count * layout.config.verification.emulated_size_ratio
    return parameter_count * layout.config.optimizer.offset_bits / 8 <= MAX_SMALL_OFFSET_BYTES


def get_severity(errors: Mapping[str, float]) -> float:
    """Return the largest ratio of an error to its threshold."""
    return max((error / ALARM_THRESHOLDS[kind] for kind, error in errors.items()), default=0.0)


def measure_norm(values: Floats) -> float:
    flat = values.reshape(-1)
    return math.sqrt(float(np.einsum("i,i->", flat, flat, dtype=np.float64)))


def measure_cosine(first: Floats, second: Floats) -> float:
    product = float(np.einsum("i,i->", first.reshape(-1), second.reshape(-1), dtype=np.float64))
    return product / max(measure_norm(first) * measure_norm(second), 1e-60)
