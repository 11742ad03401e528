"""Held-out loss of a whole model, computed in one process."""

from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError, ThreadPoolExecutor
from functools import partial
from typing import Any

import numpy as np

from swarmpipe.config.run import RunConfig
from swarmpipe.config.types import Precision
from swarmpipe.model.layout import Tile, create_layout
from swarmpipe.model.stage import StageExecutor
from swarmpipe.runtime.arrays import Floats, Tokens


def compute_heldout_loss(
    config: RunConfig, get_weights: Callable[[int], Floats], tokens: Tokens, precision: Precision, thread_count: int = 1
) -> float:
    """Return the mean loss in nats a token of tokens[n, t + 1]."""
    losses = forward_stages(config, get_weights, tokens, precision, range(config.model.stage_count), None, thread_count)
    return float(losses.mean(dtype=np.float64))


def forward_stages(
    config: RunConfig,
    get_weights: Callable[[int], Floats | Callable[[Tile], Floats]],
    tokens: Tokens,
    precision: Precision,
    stage_indices: range,
    activations: Floats | None,
    thread_count: int = 1,
    is_cancelled: Callable[[], bool] = lambda: False,
) -> Floats:
    """Return the activations after stage_indices, or each sequence's loss after the last stage.

    activations are those before stage_indices, or None before stage 0. One stage is resident at a time. Microbatches
    are spread over thread_count threads, which does not change the result. Once is_cancelled returns True, the next
    microbatch raises CancelledError.
    """

    def load_stage(stage_index: int) -> StageExecutor:
        executor = StageExecutor(create_layout(config, stage_index), precision)
        weights = get_weights(stage_index)
        executor.load_tiles(weights) if callable(weights) else executor.load_weights(weights)
        return executor

    def run_pass(function: Callable[..., Floats], *inputs: Floats | Tokens) -> Floats:
        if is_cancelled():
            raise CancelledError
        return function(*inputs)

    batches = [
        slice(start, start + config.pipeline.microbatch_size)
        for start in range(0, len(tokens), config.pipeline.microbatch_size)
    ]
    values: list[Any] = [tokens[batch, :-1] if activations is None else activations[batch] for batch in batches]
    with ThreadPoolExecutor(thread_count) as pool:
        # One thread is the caller's own, whose CPU time the referee accounts for.
        map_batches: Callable[..., Iterator[Floats]] = pool.map if thread_count > 1 else map
        for stage_index in stage_indices:
            if stage_index < config.model.stage_count - 1:
                values = list(map_batches(partial(run_pass, load_stage(stage_index).forward), values))
            else:
                targets = (tokens[batch, 1:] for batch in batches)
                values = list(map_batches(partial(run_pass, load_stage(stage_index).compute_loss), values, targets))
    return np.concatenate(values)
