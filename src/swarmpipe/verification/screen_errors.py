"""The errors at which a screen raises an alarm. benchmarks/verification/calibrate.py measures those of honest nodes."""

import math
from collections.abc import Mapping

import numpy as np

from swarmpipe.runtime.arrays import Floats

ALARM_THRESHOLDS = {"screen_activation": 0.55, "screen_gradient": 0.75, "screen_update": 0.9}

Errors = dict[str, float]


def get_severity(errors: Mapping[str, float]) -> float:
    """Return the largest ratio of an error to its threshold."""
    return max((error / ALARM_THRESHOLDS[kind] for kind, error in errors.items()), default=0.0)


def measure_norm(values: Floats) -> float:
    flat = values.reshape(-1)
    return math.sqrt(float(np.einsum("i,i->", flat, flat, dtype=np.float64)))


def measure_cosine(first: Floats, second: Floats) -> float:
    product = float(np.einsum("i,i->", first.reshape(-1), second.reshape(-1), dtype=np.float64))
    return product / max(measure_norm(first) * measure_norm(second), 1e-60)
