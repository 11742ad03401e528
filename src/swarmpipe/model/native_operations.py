"""Stage operations on numpy arrays, with the x86-64 kernels of native/layers.c."""

import importlib
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmpipe.model.layout import NORM_EPSILON
from swarmpipe.model.operations import Indices
from swarmpipe.runtime.arrays import Floats

Weights = NDArray[np.float32 | np.uint16]  # uint16 holds bfloat16

MIN_THREAD_WORK = 2**28  # multiply-adds, about 2 ms; a smaller share of a product does not repay starting a thread


class NativeOperations:
    """Implements Operations. The CPU must support instruction_set; "avx512_bf16" rounds operands to bfloat16.

    Large products are split by rows over thread_count threads, which does not change their result.
    """

    def __init__(self, instruction_set: str, thread_count: int = 1) -> None:
        self._thread_count = thread_count
        self._kernels = importlib.import_module(f"swarmpipe.native.layers_{instruction_set}")
        self._is_bfloat16 = instruction_set == "avx512_bf16"

    def create_weights(self, count: int) -> Weights:
        return np.zeros(count, np.uint16 if self._is_bfloat16 else np.float32)

    def store_weights(self, target: Weights, values: Floats) -> None:
        self._kernels.convert_weights(values, target.view(np.uint8))

    def import_array(self, values: NDArray[np.floating[Any]]) -> Floats:
        return np.ascontiguousarray(values, np.float32)

    def export_array(self, values: Floats) -> Floats:
        return values

    def gather_rows(self, weights: Weights, indices: Indices) -> Floats:
        rows = weights[indices]
        return (rows.astype(np.uint32) << 16 if self._is_bfloat16 else rows).view(np.float32)

    def accumulate_rows(self, accumulator: Floats, indices: Indices, rows: Floats) -> None:
        self._kernels.add_rows(accumulator, indices, rows)

    def multiply(self, left: Floats, right: Weights) -> Floats:
        product = np.empty((len(left), right.shape[1]), np.float32)
        self._multiply_into(product, left, right, accumulate=False)
        return product

    def accumulate_product(self, accumulator: Floats, left: Floats, right: Floats) -> None:
        self._multiply_into(accumulator, left, right, accumulate=True)

    def normalize(self, inputs: Floats) -> Floats:
        outputs = np.empty_like(inputs)
        self._kernels.normalize(inputs, outputs, NORM_EPSILON)
        return outputs

    def differentiate_norm(self, inputs: Floats, gradient: Floats) -> Floats:
        self._kernels.differentiate_norm(inputs, gradient, NORM_EPSILON)
        return gradient

    def attend(self, projections: Floats, rotary: Floats) -> Floats:
        outputs = np.empty((len(projections), projections.shape[1] // 3), np.float32)
        self._kernels.attend(projections, rotary, outputs)
        return outputs

    def differentiate_attention(self, projections: Floats, rotary: Floats, gradient: Floats) -> Floats:
        self._kernels.differentiate_attention(projections, rotary, gradient)
        return projections

    def apply_gate(self, projections: Floats) -> Floats:
        hidden = np.empty((len(projections), projections.shape[1] // 2), np.float32)
        self._kernels.apply_gate(projections, hidden)
        return hidden

    def differentiate_gate(self, projections: Floats, gradient: Floats) -> tuple[Floats, Floats]:
        self._kernels.differentiate_gate(projections, gradient)
        return gradient, projections

    def compute_cross_entropy(self, logits: Floats, targets: Indices, scale: float) -> tuple[Floats, Floats]:
        losses = np.empty(len(logits), np.float32)
        self._kernels.compute_cross_entropy(logits, targets, losses, scale)
        return losses, logits

    def _multiply_into(self, target: Floats, left: Floats, right: Weights, *, accumulate: bool) -> None:
        band_count = min(self._thread_count, len(left), len(left) * right.size // MIN_THREAD_WORK)
        if band_count <= 1:
            self._kernels.multiply(left, right, target, accumulate)
            return
        with ThreadPoolExecutor(band_count) as pool:
            bands = zip(np.array_split(left, band_count), np.array_split(target, band_count), strict=True)
            for future in [pool.submit(self._kernels.multiply, rows, right, band, accumulate) for rows, band in bands]:
                future.result()
