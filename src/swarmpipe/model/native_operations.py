"""Stage operations on numpy arrays, with the single-threaded x86-64 kernels of native/layers.c."""

import importlib
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmpipe.arrays import Floats
from swarmpipe.model.layout import NORM_EPSILON
from swarmpipe.model.operations import Indices

Weights = NDArray[np.float32 | np.uint16]  # uint16 holds bfloat16


class NativeOperations:
    """Implements Operations. The CPU must support instruction_set; "avx512_bf16" rounds operands to bfloat16."""

    def __init__(self, instruction_set: str) -> None:
        self._kernels = importlib.import_module(f"swarmpipe.native.layers_{instruction_set}")
        self._is_bfloat16 = instruction_set == "avx512_bf16"

    def create_weights(self, count: int) -> Weights:
        return np.zeros(count, np.uint16 if self._is_bfloat16 else np.float32)

    def store_weights(self, target: Weights, values: Floats) -> None:
        self._kernels.convert_weights(values, target.view(np.uint8))

    def import_array(self, values: NDArray[np.floating[Any]]) -> Floats:
        return values.astype(np.float32, order="C")

    def export_array(self, values: Floats) -> Floats:
        return values

    def gather_rows(self, weights: Weights, indices: Indices) -> Floats:
        rows = weights[indices]
        return (rows.astype(np.uint32) << 16 if self._is_bfloat16 else rows).view(np.float32)

    def accumulate_rows(self, accumulator: Floats, indices: Indices, rows: Floats) -> None:
        self._kernels.add_rows(accumulator, indices, rows)

    def multiply(self, left: Floats, right: Weights) -> Floats:
        product = np.empty((len(left), right.shape[1]), np.float32)
        self._kernels.multiply(left, right, product, False)
        return product

    def accumulate_product(self, accumulator: Floats, left: Floats, right: Floats) -> None:
        self._kernels.multiply(left, right, accumulator, True)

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
