"""The array operations that a stage is composed of. native_operations.py and torch_operations.py implement them."""

from typing import Any, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from swarmpipe.runtime.arrays import Floats

# A numpy array or a torch tensor. Callers use only slices, reshape, .T, += and nbytes.
Array: TypeAlias = Any
Indices = NDArray[np.int64]


class Operations(Protocol):
    """Activations are [rows, columns] in float32 (float64 for "fp64"). Only matrix operands are rounded to bfloat16."""

    def create_weights(self, count: int) -> Array: ...

    def store_weights(self, target: Array, values: Floats) -> None: ...

    def import_array(self, values: NDArray[np.floating[Any]]) -> Array:
        """The result may share memory with values."""

    def export_array(self, values: Array) -> Floats: ...

    def gather_rows(self, weights: Array, indices: Indices) -> Array: ...

    def accumulate_rows(self, accumulator: Floats, indices: Indices, rows: Array) -> None:
        """accumulator[indices[i]] += rows[i]"""

    def multiply(self, left: Array, right: Array) -> Array: ...

    def accumulate_product(self, accumulator: Floats, left: Array, right: Array) -> None:
        """accumulator += left @ right"""

    def normalize(self, inputs: Array) -> Array: ...

    def differentiate_norm(self, inputs: Array, gradient: Array) -> Array:
        """Return the gradient of inputs. May overwrite gradient."""

    def attend(self, projections: Array, rotary: Array) -> Array:
        """Return causal attention of [rows, q | k | v]. May overwrite projections with state for the backward pass.

        rotary is [tokens of a sequence, cosines | sines].
        """

    def differentiate_attention(self, projections: Array, rotary: Array, gradient: Array) -> Array:
        """Return the gradient of the projections that were passed to attend. May overwrite projections."""

    def apply_gate(self, projections: Array) -> Array:
        """Return silu(gate) * up of [rows, gate | up]."""

    def differentiate_gate(self, projections: Array, gradient: Array) -> tuple[Array, Array]:
        """Return apply_gate(projections) and the gradient of projections. May overwrite both arguments."""

    def compute_cross_entropy(self, logits: Array, targets: Indices, scale: float) -> tuple[Floats, Array]:
        """Return each row's loss and the gradient of scale * sum(losses). May overwrite logits."""
