"""Error measures and their tolerances. benchmarks/verification/calibrate.py measures the honest errors."""

import math
from collections.abc import Mapping, Sequence

import numpy as np

from swarmpipe.compression.activations import measure_tensor_excess
from swarmpipe.compression.tiles import measure_tile_excess
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout
from swarmpipe.optimization.local import compute_matrix_scales, get_tile_rows
from swarmpipe.runtime.arrays import Floats, Payload, Sums

# For inexact work and screens. Every inexact device gets the bf16 tolerance, whatever its precision.
TOLERANCES = {
    "activation": 0.008,
    "activation_row": 0.03,
    "gradient": 0.03,
    "gradient_row": 0.15,
    "loss": 0.004,
    "update": 0.25,
    "update_excess": 0.02,
    "screen_activation": 0.55,
    "screen_gradient": 0.75,
    "screen_update": 0.9,
}

# The referee adds this multiple of the error of its own bf16 replay, so an ill-conditioned input cannot frame a node.
CONTROL_FACTOR = 3.0
# If that replay's own error exceeds this share of a tolerance, the input convicts nobody.
MAX_CONTROL_SEVERITY = 0.4
MAX_ERROR = 1e9  # This stands for an error that is not finite.

Errors = dict[str, float]


def get_severity(errors: Mapping[str, float]) -> float:
    """Return the largest ratio of an error to its tolerance."""
    return max((error / TOLERANCES[kind] for kind, error in errors.items()), default=0.0)


def measure_norm(values: Floats) -> float:
    flat = values.reshape(-1)
    return math.sqrt(float(np.einsum("i,i->", flat, flat, dtype=np.float64)))


def measure_relative_error(claimed: Floats, exact: Floats) -> float:
    return measure_norm(claimed - exact) / max(measure_norm(exact), 1e-30)


def measure_cosine(first: Floats, second: Floats) -> float:
    product = float(np.einsum("i,i->", first.reshape(-1), second.reshape(-1), dtype=np.float64))
    return product / max(measure_norm(first) * measure_norm(second), 1e-60)


def measure_output_errors(config: RunConfig, kind: str, chunks: Sequence[Payload], exact: Floats) -> Errors:
    """Return the error beyond half a quantization step, relative to exact[rows, width]: overall and in the worst row.

    A row is measured against at least the RMS row norm, since a small gradient row is a difference of large terms.
    """
    excess = measure_tensor_excess(config, chunks, exact, is_gradient=kind == "gradient").astype(np.float64)
    squared_norms = np.einsum("ij,ij->i", exact, exact, dtype=np.float64)
    mean_square = max(float(squared_norms.mean()), 1e-60)
    return {
        kind: math.sqrt(float(np.mean(excess**2)) / mean_square),
        f"{kind}_row": float(np.max(excess / np.sqrt(np.maximum(squared_norms, mean_square)))),
    }


def measure_update_excess(layout: StageLayout, payloads: Sequence[Payload], accumulator: Sums) -> float:
    """Return the error of a whole update beyond its quantization cells, relative to the float32 sums of its replay.

    The difference of two quantized updates is no substitute: it grows with the square root of a small error.
    """
    scales, excess_norms, exact_norms = compute_matrix_scales(layout, accumulator), [], []
    for tile, payload in zip(layout.tiles, payloads, strict=True):
        exact = (get_tile_rows(accumulator, tile) * np.float64(scales[tile.matrix_index])).astype(np.float32)
        excess_norms.append(measure_norm(measure_tile_excess(payload, exact, layout.config.optimizer.update_bits)))
        exact_norms.append(measure_norm(exact))
    return math.hypot(*excess_norms) / max(math.hypot(*exact_norms), 1e-30)
