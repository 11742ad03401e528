"""Held-out loss of a whole model, computed in one process."""

from collections.abc import Callable

import numpy as np

from swarmpipe.arrays import Floats, Tokens
from swarmpipe.config import Precision, RunConfig
from swarmpipe.model.layout import create_layout
from swarmpipe.model.stage import StageExecutor


def compute_heldout_loss(
    config: RunConfig, get_weights: Callable[[int], Floats], tokens: Tokens, precision: Precision
) -> float:
    """Return the mean loss in nats a token of tokens[n, t + 1]. One stage is resident at a time."""

    def load_stage(stage_index: int) -> StageExecutor:
        executor = StageExecutor(create_layout(config, stage_index), precision)
        executor.load_weights(get_weights(stage_index))
        return executor

    batches = [
        tokens[start : start + config.microbatch_size] for start in range(0, len(tokens), config.microbatch_size)
    ]
    activations = list(map(load_stage(0).forward, (batch[:, :-1] for batch in batches)))
    for stage_index in range(1, config.stage_count - 1):
        activations = list(map(load_stage(stage_index).forward, activations))
    losses = map(load_stage(config.stage_count - 1).compute_loss, activations, (batch[:, 1:] for batch in batches))
    return float(np.concatenate(list(losses)).mean(dtype=np.float64))
