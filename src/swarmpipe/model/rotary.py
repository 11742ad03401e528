"""The table of the rotary embedding, from exactly rounded operations: pow, sin and cos differ between platforms."""

import functools
import math
from decimal import Context, Decimal

import numpy as np
from numpy.typing import NDArray

SERIES_ORDER = 28  # the Taylor series at pi is then within 1e-15


@functools.lru_cache(maxsize=2)
def create_rotary_table(token_count: int, head_width: int, theta: float) -> NDArray[np.float64]:
    """Return [token, cosines | sines]. Callers share the result and must not modify it."""
    context = Context(prec=30)
    exponents = (context.divide(-index, head_width) for index in range(0, head_width, 2))
    turn_rates = [float(context.power(Decimal(theta), exponent)) / math.tau for exponent in exponents]
    turns = np.outer(np.arange(token_count), turn_rates)
    angles = (turns - np.rint(turns)) * math.tau
    cosines, sine_ratios = np.ones_like(angles), np.ones_like(angles)
    for order in range(SERIES_ORDER, 0, -2):
        cosines = 1 - cosines * angles * angles / (order * (order - 1))
        sine_ratios = 1 - sine_ratios * angles * angles / (order * (order + 1))
    return np.hstack([cosines, sine_ratios * angles])
