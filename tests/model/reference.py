"""A whole Llama in one process, in float64 with autograd. It shares no arithmetic with the executor."""

import numpy as np
import torch
from torch.nn import functional


def normalize_rows(config, rows, stored_gains):
    return rows * (rows.square().mean(-1, keepdim=True) + config.model.norm_epsilon).rsqrt() * (1 + stored_gains)


def rotate_heads(config, heads):
    half = heads.shape[-1] // 2
    angles = torch.arange(heads.shape[-2])[:, None] * config.model.rope_theta ** (-torch.arange(half).double() / half)
    rotated = torch.complex(heads[..., :half], heads[..., half:]) * torch.polar(torch.ones_like(angles), angles)
    return torch.cat([rotated.real, rotated.imag], -1)


def apply_experts(model, rows, router, gate_up, down):
    """Compute every expert, and mask the inactive ones. Hooks add the load-balancing gradient."""
    logits = rows @ router.T
    ranks = logits.detach().argsort(dim=-1, descending=True, stable=True).argsort(-1)
    is_active = ranks < model.active_expert_count
    scales = logits.masked_fill(~is_active & model.is_routing_normalized, -torch.inf).softmax(-1) * is_active
    loads = is_active.double().mean((0, 1)) * model.expert_count / model.active_expert_count
    leaf, weights = logits.detach().requires_grad_(), []
    (balance_gradient,) = torch.autograd.grad((leaf.softmax(-1) * loads).sum(), leaf)
    scales.register_hook(lambda gradient: weights.append((gradient * scales.detach()).abs().sum(-1, keepdim=True)))
    logits.register_hook(lambda gradient: gradient + model.balance_weight * weights[0] * balance_gradient)
    gate, up = (rows @ gate_up.T).unflatten(-1, (model.expert_count, 2, -1)).unbind(-2)
    return (functional.silu(gate) * up * scales[..., None] * model.routing_scale).flatten(-2) @ down


def apply_block(config, rows, matrices, index):
    def get_matrix(name):
        return matrices.get(f"model.layers.{index}.{name}.weight", 0)

    def project_heads(name):
        heads = (normalized @ get_matrix(f"self_attn.{name}_proj").T).unflatten(-1, (-1, config.model.head_width))
        if config.model.query_key_norm and name != "v":
            heads = normalize_rows(config, heads, get_matrix(f"self_attn.{name}_norm"))
        return heads.transpose(1, 2).repeat_interleave(
            config.model.width // config.model.head_width // heads.shape[2], 1
        )

    normalized = normalize_rows(config, rows, get_matrix("input_layernorm"))
    queries, keys, values = map(project_heads, "qkv")
    scores = rotate_heads(config, queries) @ rotate_heads(config, keys).mT / config.model.head_width**0.5
    is_future = torch.ones(scores.shape[-2:], dtype=torch.bool).triu(1)
    attended = (scores.masked_fill(is_future, -torch.inf).softmax(-1) @ values).transpose(1, 2).flatten(2)
    rows = rows + attended @ get_matrix("self_attn.o_proj").T
    normalized = normalize_rows(config, rows, get_matrix("post_attention_layernorm"))
    if config.model.expert_count:
        names = "mlp.gate", "mlp.experts.gate_up_proj", "mlp.experts.down_proj"
        return rows + apply_experts(config.model, normalized, *map(get_matrix, names))
    gate, up, down = (get_matrix(f"mlp.{name}_proj") for name in ("gate", "up", "down"))
    return rows + (functional.silu(normalized @ gate.T) * (normalized @ up.T)) @ down.T


def compute_reference(layouts, weights, tokens):
    """Return each sequence's loss, and each stage's flat gradient of the mean loss."""
    config = layouts[0].config
    leaves = [torch.tensor(values, dtype=torch.float64, requires_grad=True) for values in weights]
    matrices = {
        matrix.name: leaf[matrix.start : matrix.stop].view(matrix.row_count, matrix.column_count)
        for layout, leaf in zip(layouts, leaves, strict=True)
        for matrix in layout.matrices
    }
    indices = torch.from_numpy(tokens.astype(np.int64))
    rows = matrices["model.embed_tokens.weight"][indices[:, :-1]]
    for index in range(sum("down_proj" in name for name in matrices)):
        rows = apply_block(config, rows, matrices, index)
    logits = normalize_rows(config, rows, matrices.get("model.norm.weight", 0)) @ matrices["lm_head.weight"].T
    losses = functional.cross_entropy(logits.mT, indices[:, 1:], reduction="none").mean(1)
    return losses.detach().numpy(), [gradient.numpy() for gradient in torch.autograd.grad(losses.mean(), leaves)]
