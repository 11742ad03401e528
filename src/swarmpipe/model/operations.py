"""The array operations that a stage is composed of. native_operations.py and gpu/operations.py implement them."""

from collections.abc import Sequence
from typing import Any, Literal, NamedTuple, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from swarmpipe.config.types import Arithmetic
from swarmpipe.runtime.arrays import Floats

# A numpy array or a GPU's. Callers use only len, shape, dtype, nbytes, slices without a step, reshape, .T and, to
# read the values, numpy.asarray.
Array: TypeAlias = Any
Indices = NDArray[np.int64]
Role = Literal["left", "right", "weights"]  # weights are a right operand that outlasts the pass


class Chunk(NamedTuple):
    """Tokens start to stop of sequence_count sequences of token_count tokens. Its rows are ordered by sequence."""

    sequence_count: int
    token_count: int
    start: int
    stop: int

    @property
    def row_count(self) -> int:
        return self.sequence_count * (self.stop - self.start)

    @property
    def is_whole(self) -> bool:
        return self.stop - self.start == self.token_count


class Operand(Protocol):
    """[index_count, depth] values in int8, as the left or the right operand of left @ right.T."""

    index_count: int

    def swap_axes(self) -> "Operand":
        """Give up the memory of weights for their transpose, whose values must then be stored."""

    def store_values(self, values: Array, first_index: int = 0, first_depth: int = 0) -> None:
        """values[index, depth] must end at the operand's depth or at a multiple of BLOCK_DEPTH."""

    def multiply_into(self, target: Array, right: Any, first_row: int = 0, *, accumulate: bool) -> None:
        """target (+)= self[first_row : first_row + len(target)] @ right.T"""


class Operations(Protocol):
    """Activations are [rows, columns] in float32. Only the operands of products are rounded."""

    arithmetic: Arithmetic

    def create_weights(self, row_count: int, column_count: int) -> Array: ...

    def create_sums(self, parameter_count: int) -> Array:
        """Return a flat accumulator of zeros. The operations also accept one in the host's memory."""

    def clear_sums(self, sums: Array) -> None: ...

    def allocate_floats(self, *shape: int) -> Array: ...

    def import_array(self, values: NDArray[np.floating[Any]]) -> Array:
        """The result may share memory with values."""

    def export_array(self, values: Array) -> Floats: ...

    def create_zeros(self, row_count: int, column_count: int) -> Array: ...

    def copy_array(self, values: Array) -> Array:
        """Return a contiguous copy."""

    def create_heads(self, row_count: int, column_count: int) -> Array:
        """Return storage for the argument of attend, which assign_array fills."""

    def assign_array(self, target: Array, values: Array) -> None:
        """target may be weights or heads, and values may be a numpy array."""

    def pack_trace(self, values: Array) -> Array:
        """Return values in a form that only unpack_trace reads. "int8" quantizes them, and the others return them."""

    def unpack_trace(self, trace: Array) -> Array: ...

    def join_chunks(self, chunks: Sequence[Array], sequence_count: int) -> Array:
        """Return the rows of whole sequences from those of their chunks."""

    def add_array(self, target: Array, values: Array) -> None: ...

    def gather_rows(self, weights: Array, indices: Indices) -> Array: ...

    def accumulate_rows(self, accumulator: Array, indices: Indices, rows: Array) -> None:
        """accumulator[indices[i]] += rows[i]"""

    def multiply(self, left: Array, right: Array) -> Array: ...

    def accumulate_product(self, accumulator: Array, left: Array, right: Array) -> None:
        """accumulator += left @ right"""

    def create_operand(self, index_count: int, depth: int, role: Role = "left") -> Operand: ...

    def normalize(self, inputs: Array, gains: Array, epsilon: float, outputs: Array | None = None) -> Array:
        """Return the RMSNorm of each segment of len(gains) columns, in outputs if given, which may be inputs."""

    def differentiate_norm(
        self, inputs: Array, gains: Array, epsilon: float, gradient: Array, *, is_learned: bool
    ) -> Array:
        """Replace gradient by that of inputs. If is_learned, return rows whose sum is the gradient of gains."""

    def rotate_heads(self, rows: Array, rotary: Array, direction: int) -> None:
        """Apply the rotary embedding (1) or its transpose (-1) in place. rotary is [tokens, cosines | sines]."""

    def attend(self, heads: Array, chunk: Chunk, width: int, head_width: int) -> Array:
        """Return the causal attention of the chunk's rows. heads is [all rows, q | k | v], and q has width columns."""

    def differentiate_attention(
        self, heads: Array, chunk: Chunk, head_width: int, gradient: Array, head_gradient: Array
    ) -> None:
        """In head_gradient, set the chunk's queries, and add to the keys and values up to its end."""

    def apply_gate(self, projections: Array) -> Array:
        """Return silu(gate) * up of [rows, gate | up]."""

    def differentiate_gate(self, projections: Array, gradient: Array) -> tuple[Array, Array]:
        """Return apply_gate(projections) and the gradient of projections. May overwrite both arguments."""

    def apply_expert_gate(self, projections: Array, scales: Floats) -> Array:
        """Return apply_gate(projections), of any width, with each row times its scale."""

    def differentiate_expert_gate(
        self, projections: Array, gradient: Array, scales: Floats
    ) -> tuple[Array, Array, Floats]:
        """Like differentiate_gate, and also return the gradient of log(scales)."""

    def compute_cross_entropy(self, logits: Array, targets: Indices, scale: float) -> tuple[Floats, Array]:
        """Return each row's loss and the gradient of scale * sum(losses). May overwrite logits."""
