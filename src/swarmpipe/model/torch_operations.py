"""Stage operations on torch tensors, for CUDA and for float64. Their results are not bit-exact."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import functional

from swarmpipe.config.types import Arithmetic, Precision
from swarmpipe.model.operations import Chunk, Indices
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UserError

_OPERAND_TYPES = {"bf16": torch.bfloat16, "fp32": torch.float32, "fp64": torch.float64}
_PRODUCT_BAND_SIZE = 2**24  # elements of a weight gradient that exist outside the accumulator at one time


class TorchOperations:
    """Implements Operations."""

    arithmetic: Arithmetic = "inexact"

    def __init__(self, precision: str, device: str, thread_count: int = 1) -> None:
        torch.set_num_threads(thread_count)
        self._device = _get_device(device)
        self._operand_type = _OPERAND_TYPES[precision]
        self._value_type = torch.promote_types(self._operand_type, torch.float32)

    @staticmethod
    def select_precision(device: str) -> Precision:
        """Return "bf16" where the hardware multiplies it natively; emulation is slower than "fp32"."""
        is_native = _get_device(device).type == "cuda" and torch.cuda.get_device_capability(device)[0] >= 8
        return "bf16" if is_native else "fp32"

    def create_weights(self, row_count: int, column_count: int) -> Tensor:
        return torch.zeros(row_count, column_count, dtype=self._operand_type, device=self._device)

    def import_array(self, values: NDArray[np.floating[Any]]) -> Tensor:
        return torch.tensor(values, dtype=self._value_type, device=self._device)

    def export_array(self, values: Tensor) -> Floats:
        return values.float().cpu().numpy()

    def create_zeros(self, row_count: int, column_count: int) -> Tensor:
        return torch.zeros(row_count, column_count, dtype=self._value_type, device=self._device)

    def copy_array(self, values: Tensor) -> Tensor:
        return values.clone(memory_format=torch.contiguous_format)

    def create_heads(self, row_count: int, column_count: int) -> Tensor:
        return self.create_zeros(row_count, column_count)

    def pack_trace(self, values: Tensor) -> Tensor:
        return values

    def unpack_trace(self, trace: Tensor) -> Tensor:
        return trace

    def assign_array(self, target: Tensor, values: Tensor | Floats) -> None:
        target.copy_(values if isinstance(values, Tensor) else torch.tensor(values))

    def join_chunks(self, chunks: Sequence[Tensor], sequence_count: int) -> Tensor:
        return torch.cat([chunk.reshape(sequence_count, -1, chunk.shape[1]) for chunk in chunks], 1).flatten(0, 1)

    def add_array(self, target: Tensor, values: Tensor) -> None:
        target += values

    def gather_rows(self, weights: Tensor, indices: Indices) -> Tensor:
        return weights[torch.from_numpy(indices)].to(self._value_type)

    def accumulate_rows(self, accumulator: Floats, indices: Indices, rows: Tensor) -> None:
        torch.from_numpy(accumulator).index_add_(0, torch.from_numpy(indices), rows.float().cpu())

    def multiply(self, left: Tensor, right: Tensor) -> Tensor:
        return (left.to(self._operand_type) @ right.to(self._operand_type)).to(self._value_type)

    def accumulate_product(self, accumulator: Floats, left: Tensor, right: Tensor) -> None:
        band_rows = max(1, _PRODUCT_BAND_SIZE // right.shape[1])
        right = right.to(self._operand_type)
        for start in range(0, len(left), band_rows):
            band = torch.from_numpy(accumulator[start : start + band_rows])
            band += self.multiply(left[start : start + band_rows], right).cpu()

    def normalize(self, inputs: Tensor, gains: Tensor, epsilon: float, outputs: Tensor | None = None) -> Tensor:
        segments = inputs.reshape(len(inputs), -1, len(gains))
        rows = functional.rms_norm(segments, [len(gains)], gains, epsilon).flatten(1)
        return rows if outputs is None else outputs.copy_(rows)

    def differentiate_norm(
        self, inputs: Tensor, gains: Tensor, epsilon: float, gradient: Tensor, *, is_learned: bool
    ) -> Tensor:
        segments, terms = (rows.reshape(len(rows), -1, len(gains)) for rows in (inputs, gradient))
        scales = (segments.square().mean(2, keepdim=True) + epsilon).rsqrt()
        normalized = segments * scales
        sums = (terms * normalized).sum(1)
        terms = terms * gains
        gradient.copy_(((terms - normalized * (normalized * terms).mean(2, keepdim=True)) * scales).flatten(1))
        return sums

    def rotate_heads(self, rows: Tensor, rotary: Tensor, direction: int) -> None:
        token_count, head_width = rotary.shape
        cosine, sine = rotary[:, None].chunk(2, -1)
        first, second = rows.reshape(len(rows) // token_count, token_count, -1, head_width).chunk(2, -1)
        sine = direction * sine
        rows.copy_(torch.cat([first * cosine - second * sine, second * cosine + first * sine], -1).view(rows.shape))

    def attend(self, heads: Tensor, chunk: Chunk, width: int, head_width: int) -> Tensor:
        sequences = heads.view(chunk.sequence_count, chunk.token_count, -1, head_width)[:, : chunk.stop]
        operands = sequences.to(self._operand_type).transpose(1, 2)
        queries = operands[:, : width // head_width, chunk.start :]
        keys, values = operands[:, width // head_width :].chunk(2, 1)
        mask = None
        if chunk.start:
            mask = torch.ones(chunk.stop - chunk.start, chunk.stop, dtype=torch.bool, device=self._device)
            mask = mask.tril(chunk.start)
        outputs = functional.scaled_dot_product_attention(
            queries, keys, values, mask, is_causal=mask is None, enable_gqa=True
        )
        return outputs.transpose(1, 2).reshape(-1, width).to(self._value_type)

    def differentiate_attention(
        self, heads: Tensor, chunk: Chunk, head_width: int, gradient: Tensor, head_gradient: Tensor
    ) -> None:
        with torch.enable_grad():
            leaf = heads.detach().requires_grad_()
            head_gradient += torch.autograd.grad(
                self.attend(leaf, chunk, gradient.shape[1], head_width), leaf, gradient
            )[0]

    def apply_gate(self, projections: Tensor) -> Tensor:
        gate, up = projections.chunk(2, 1)
        return functional.silu(gate).mul_(up)

    def differentiate_gate(self, projections: Tensor, gradient: Tensor) -> tuple[Tensor, Tensor]:
        gate, up = projections.chunk(2, 1)
        silu = functional.silu(gate)
        hidden = silu * up
        gate.copy_(torch.ops.aten.silu_backward(up.mul_(gradient), gate))
        torch.mul(gradient, silu, out=up)
        return hidden, projections

    def apply_expert_gate(self, projections: Tensor, scales: Floats) -> Tensor:
        return self.apply_gate(projections) * self.import_array(scales[:, None])

    def differentiate_expert_gate(
        self, projections: Tensor, gradient: Tensor, scales: Floats
    ) -> tuple[Tensor, Tensor, Floats]:
        column = self.import_array(scales[:, None])
        hidden, projections = self.differentiate_gate(projections, gradient * column)
        return hidden.mul_(column), projections, self.export_array((hidden * gradient).sum(1))

    def compute_cross_entropy(self, logits: Tensor, targets: Indices, scale: float) -> tuple[Floats, Tensor]:
        positions = torch.arange(len(logits), device=self._device), torch.from_numpy(targets).to(self._device)
        log_probabilities = logits.log_softmax(1)
        losses = -log_probabilities[positions]
        gradient = log_probabilities.exp_()
        gradient[positions] -= 1
        return self.export_array(losses), gradient.mul_(scale)


def _get_device(device: str) -> torch.device:
    if device in ("cpu", "torch"):
        return torch.device("cpu")
    device_count = torch.cuda.device_count()
    devices = ["cpu", *(["cuda"] if device_count else []), *(f"cuda:{index}" for index in range(device_count))]
    if device not in devices:
        raise UserError(f"device={device!r} is not available with torch {torch.__version__}; expected one of {devices}")
    return torch.device(device)
