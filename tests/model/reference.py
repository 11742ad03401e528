"""A whole Llama in one process, in float64 with autograd. It shares no arithmetic with the executor."""

import numpy as np
import torch
from torch.nn import functional

from swarmpipe.model.layout import NORM_EPSILON, ROTARY_BASE


def normalize_rows(rows):
    return rows * (rows.square().mean(-1, keepdim=True) + NORM_EPSILON).rsqrt()


def rotate_heads(heads):
    half = heads.shape[-1] // 2
    angles = torch.arange(heads.shape[-2])[:, None] * ROTARY_BASE ** (-torch.arange(half).double() / half)
    rotated = torch.complex(heads[..., :half], heads[..., half:]) * torch.polar(torch.ones_like(angles), angles)
    return torch.cat([rotated.real, rotated.imag], -1)


def apply_block(rows, matrices, head_width):
    query, key, value, output, gate, up, down = matrices
    queries, keys, values = (
        (normalize_rows(rows) @ matrix.T).unflatten(-1, (-1, head_width)).transpose(1, 2)
        for matrix in (query, key, value)
    )
    scores = rotate_heads(queries) @ rotate_heads(keys).mT / head_width**0.5
    is_future = torch.ones(scores.shape[-2:], dtype=torch.bool).triu(1)
    rows = rows + (scores.masked_fill(is_future, -torch.inf).softmax(-1) @ values).transpose(1, 2).flatten(2) @ output.T
    normalized = normalize_rows(rows)
    return rows + (functional.silu(normalized @ gate.T) * (normalized @ up.T)) @ down.T


def compute_reference(layouts, weights, tokens):
    """Return each sequence's loss, and each stage's flat gradient of the mean loss."""
    leaves = [torch.tensor(values, dtype=torch.float64, requires_grad=True) for values in weights]
    embedding, *blocks, head = [
        leaf[matrix.start : matrix.stop].view(matrix.row_count, matrix.column_count)
        for layout, leaf in zip(layouts, leaves, strict=True)
        for matrix in layout.matrices
    ]
    indices = torch.from_numpy(tokens.astype(np.int64))
    rows = embedding[indices[:, :-1]]
    for start in range(0, len(blocks), 7):
        rows = apply_block(rows, blocks[start : start + 7], layouts[0].config.head_width)
    losses = functional.cross_entropy((normalize_rows(rows) @ head.T).mT, indices[:, 1:], reduction="none").mean(1)
    return losses.detach().numpy(), [gradient.numpy() for gradient in torch.autograd.grad(losses.mean(), leaves)]
