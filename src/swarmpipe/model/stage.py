"""Forward and backward passes of one pipeline stage."""

from typing import Literal

import numpy as np
import torch
from torch.nn import functional

from swarmpipe.arrays import Floats, Tokens
from swarmpipe.config import Precision
from swarmpipe.model.layout import NORM_EPSILON, ROTARY_BASE, StageLayout, Tile


def select_precision(device: str = "cpu") -> Precision:
    return "fp32"


def configure_process(thread_count: int = 1) -> None:
    torch.set_num_threads(thread_count)


class StageExecutor:
    def __init__(self, layout: StageLayout, precision: Precision | Literal["fp64"], device: str = "cpu") -> None:
        self.layout = layout
        self.precision = precision
        self._weights = torch.zeros(layout.parameter_count, dtype=torch.float64 if precision == "fp64" else None)

    def load_tile(self, tile: Tile, values: Floats) -> None:
        self._weights.numpy()[tile.start : tile.stop] = values

    def load_weights(self, weights: Floats) -> None:
        self._weights.numpy()[:] = weights

    def forward(self, inputs: Floats | Tokens) -> Floats:
        return self._run(self._convert(inputs), self._weights).float().numpy()

    def compute_loss(self, inputs: Floats, targets: Tokens) -> Floats:
        logits = self._run(self._convert(inputs), self._weights)
        return functional.cross_entropy(logits.mT, self._convert(targets), reduction="none").mean(1).float().numpy()

    def backward(self, inputs: Floats | Tokens, output_gradient: Floats, accumulator: Floats) -> Floats | None:
        x, weights = self._convert(inputs), self._weights.detach().requires_grad_()
        outputs = self._run(x.requires_grad_(not self.layout.is_first), weights)
        torch.autograd.backward(outputs, self._convert(output_gradient).view_as(outputs))
        assert weights.grad is not None
        accumulator += weights.grad.numpy()
        return None if x.grad is None else x.grad.float().numpy()

    def backward_loss(self, inputs: Floats, targets: Tokens, accumulator: Floats) -> tuple[Floats, float]:
        x, weights = self._convert(inputs).requires_grad_(), self._weights.detach().requires_grad_()
        loss = functional.cross_entropy(self._run(x, weights).flatten(0, 1), self._convert(targets).flatten())
        input_gradient, weight_gradient = torch.autograd.grad(loss, [x, weights])
        accumulator += weight_gradient.numpy()
        return input_gradient.float().numpy(), loss.item()

    def _convert(self, array: Floats | Tokens) -> torch.Tensor:
        if array.dtype.kind == "f":
            return torch.tensor(array, dtype=self._weights.dtype)
        return torch.from_numpy(array.astype(np.int64))

    def _run(self, x: torch.Tensor, weights: torch.Tensor) -> torch.Tensor:
        config = self.layout.config
        parts = weights.split_with_sizes([m.stop - m.start for m in self.layout.matrices])
        matrices = [part.view(m.row_count, -1) for part, m in zip(parts, self.layout.matrices, strict=True)]
        if self.layout.is_first:
            x = functional.embedding(x, matrices.pop(0))
        half = config.head_width // 2
        angles = torch.arange(x.shape[1])[:, None] * ROTARY_BASE ** (-torch.arange(half).double() / half)
        cos, sin = angles.cos().to(x.dtype), angles.sin().to(x.dtype)

        def normalize(x: torch.Tensor) -> torch.Tensor:
            return functional.rms_norm(x, [config.width], eps=NORM_EPSILON)

        def rotate(x: torch.Tensor) -> torch.Tensor:
            a, b = x.chunk(2, -1)
            return torch.cat([a * cos - b * sin, b * cos + a * sin], -1)

        for index in range(config.blocks_per_stage):
            wq, wk, wv, wo, gate, up, down = matrices[7 * index : 7 * index + 7]
            h = normalize(x)
            q, k, v = ((h @ w.T).view(*x.shape[:2], -1, 2 * half).transpose(1, 2) for w in (wq, wk, wv))
            a = functional.scaled_dot_product_attention(rotate(q), rotate(k), v, is_causal=True)
            x = x + a.transpose(1, 2).flatten(2) @ wo.T
            h = normalize(x)
            x = x + (functional.silu(h @ gate.T) * (h @ up.T)) @ down.T
        return normalize(x) @ matrices[-1].T if self.layout.is_last else x
