"""Stage operations on torch tensors: for CUDA, for float64 replays, and for CPUs without native kernels."""

from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import functional

from swarmpipe.model.layout import NORM_EPSILON
from swarmpipe.model.operations import Indices
from swarmpipe.runtime.arrays import Floats

_OPERAND_TYPES = {"bf16": torch.bfloat16, "fp32": torch.float32, "fp64": torch.float64}
_PRODUCT_BAND_SIZE = 2**24  # elements of a weight gradient that exist outside the accumulator at one time


class TorchOperations:
    """Implements Operations."""

    def __init__(self, precision: str, device: str) -> None:
        self._device = torch.device(device)
        self._operand_type = _OPERAND_TYPES[precision]
        self._value_type = torch.promote_types(self._operand_type, torch.float32)

    def create_weights(self, count: int) -> Tensor:
        return torch.zeros(count, dtype=self._operand_type, device=self._device)

    def store_weights(self, target: Tensor, values: Floats) -> None:
        target.copy_(torch.tensor(values).view_as(target))

    def import_array(self, values: NDArray[np.floating[Any]]) -> Tensor:
        return torch.tensor(values, dtype=self._value_type, device=self._device)

    def export_array(self, values: Tensor) -> Floats:
        return values.float().cpu().numpy()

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

    def normalize(self, inputs: Tensor) -> Tensor:
        return functional.rms_norm(inputs, [inputs.shape[1]], eps=NORM_EPSILON)

    def differentiate_norm(self, inputs: Tensor, gradient: Tensor) -> Tensor:
        inverse = 1 / (inputs.square().mean(1, keepdim=True) + NORM_EPSILON)
        return (gradient - inputs * ((inputs * gradient).mean(1, keepdim=True) * inverse)) * inverse.sqrt()

    def attend(self, projections: Tensor, rotary: Tensor) -> Tensor:
        token_count, head_width = rotary.shape
        heads = projections.view(len(projections) // token_count, token_count, 3, -1, head_width).permute(2, 0, 3, 1, 4)
        cosine, sine = rotary.chunk(2, -1)
        first, second = heads[:2].chunk(2, -1)
        rotated = torch.cat([first * cosine - second * sine, second * cosine + first * sine], -1)
        query, key, value = (part.to(self._operand_type) for part in (rotated[0], rotated[1], heads[2]))
        outputs = functional.scaled_dot_product_attention(query, key, value, is_causal=True)
        return outputs.transpose(1, 2).reshape(len(projections), -1).to(self._value_type)

    def differentiate_attention(self, projections: Tensor, rotary: Tensor, gradient: Tensor) -> Tensor:
        with torch.enable_grad():
            leaf = projections.detach().requires_grad_()
            return torch.autograd.grad(self.attend(leaf, rotary), leaf, gradient)[0]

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

    def compute_cross_entropy(self, logits: Tensor, targets: Indices, scale: float) -> tuple[Floats, Tensor]:
        positions = torch.arange(len(logits), device=self._device), torch.from_numpy(targets).to(self._device)
        log_probabilities = logits.log_softmax(1)
        losses = -log_probabilities[positions]
        gradient = log_probabilities.exp_()
        gradient[positions] -= 1
        return self.export_array(losses), gradient.mul_(scale)
