"""Each function raises FloatingPointError for a value or scale that is not finite or exceeds its format's bound,
and for a malformed chunk.
"""

import numpy as np
from numpy.typing import NDArray

from swarmpipe.runtime.arrays import Floats, Payload

def sum_row_squares(values: Floats, sums: Floats, /) -> None: ...
def add_noise_gradient(gradient: Floats, inputs: Floats, factor: float, /) -> None: ...
def encode_tile(values: Floats, payload: bytearray, bits: float, /) -> None: ...
def decode_tile(target: Floats, payload: Payload, bits: float, factor: float, accumulate: bool, /) -> None: ...
def sum_tiles(target: Floats, base: Floats, payloads: bytes, factors: Floats, bits: float, /) -> None: ...
def encode_activations(values: Floats, payload: bytearray, bits: int, /) -> None: ...
def decode_activations(values: Floats, payload: bytes, bits: int, /) -> None: ...
def measure_excess(exact: Floats, payload: bytes, excesses: Floats, bits: int, /) -> None: ...
def encode_variable(
    values: Floats,
    payload: memoryview,
    offsets: NDArray[np.int64],
    context_rows: int,
    step_ratio: float,
    is_gradient: bool,
    /,
) -> None: ...
def decode_variable(values: Floats, payload: bytes, offsets: NDArray[np.int64], context_rows: int, /) -> None: ...
def measure_variable_excess(
    exact: Floats,
    payload: bytes,
    offsets: NDArray[np.int64],
    excesses: Floats,
    context_rows: int,
    step_ratio: float,
    is_gradient: bool,
    /,
) -> None: ...
