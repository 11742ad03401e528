"""The `small` preset as ordinary PyTorch modules, one for each stage."""

import torch
from settings import MODEL_CONFIG, STAGE_COUNT, Settings
from torch import nn
from torch.nn import functional

WIDTH, HEAD_WIDTH = MODEL_CONFIG.model.width, MODEL_CONFIG.model.head_width


class LlamaBlock(nn.Module):
    def __init__(self):
        super().__init__()
        self.attention_norm, self.feed_forward_norm = nn.RMSNorm(WIDTH), nn.RMSNorm(WIDTH)
        self.query_key_value = nn.Linear(WIDTH, 3 * WIDTH, bias=False)
        self.attention_output = nn.Linear(WIDTH, WIDTH, bias=False)
        self.gate_up = nn.Linear(WIDTH, 2 * MODEL_CONFIG.model.feed_forward_width, bias=False)
        self.down = nn.Linear(MODEL_CONFIG.model.feed_forward_width, WIDTH, bias=False)
        frequencies = 10000 ** (-torch.arange(0, HEAD_WIDTH, 2) / HEAD_WIDTH)
        angles = torch.outer(torch.arange(MODEL_CONFIG.model.sequence_length), frequencies)
        self.cosine, self.sine = angles.cos(), angles.sin()

    def apply_rotary_embedding(self, tensor):
        first, second = tensor.chunk(2, dim=-1)
        return torch.cat((first * self.cosine - second * self.sine, second * self.cosine + first * self.sine), -1)

    def forward(self, hidden):
        projected = self.query_key_value(self.attention_norm(hidden))
        query, key, value = projected.unflatten(-1, (3, -1, HEAD_WIDTH)).permute(2, 0, 3, 1, 4)
        attended = functional.scaled_dot_product_attention(
            self.apply_rotary_embedding(query), self.apply_rotary_embedding(key), value, is_causal=True
        )
        hidden = hidden + self.attention_output(attended.transpose(1, 2).flatten(2))
        gate, up = self.gate_up(self.feed_forward_norm(hidden)).chunk(2, dim=-1)
        return hidden + self.down(functional.silu(gate) * up)


class PipelineStage(nn.Module):
    """One block. The first stage adds the embedding; the last stage returns the loss of each sequence."""

    def __init__(self, stage_index: int, settings: Settings):
        super().__init__()
        self.use_autocast = settings.precision == "bf16"
        torch.manual_seed(settings.seed * STAGE_COUNT + stage_index)
        self.embedding = nn.Embedding(MODEL_CONFIG.model.vocabulary_size, WIDTH) if stage_index == 0 else None
        self.block = LlamaBlock()
        self.head = None
        if stage_index == STAGE_COUNT - 1:
            self.head = nn.Sequential(
                nn.RMSNorm(WIDTH), nn.Linear(WIDTH, MODEL_CONFIG.model.vocabulary_size, bias=False)
            )

    def forward(self, inputs, targets=None):
        with torch.autocast("cpu", dtype=torch.bfloat16, enabled=self.use_autocast):
            hidden = self.block(inputs if self.embedding is None else self.embedding(inputs.long()))
        if self.head is None:
            return hidden
        losses = functional.cross_entropy(self.head(hidden).flatten(0, 1), targets.long().flatten(), reduction="none")
        return losses.view(targets.shape).mean(dim=1)
