"""The learning-rate schedule, and the relative rate of each kind of matrix."""

import math

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import Tile

# A run that outlasts total_seconds continues at this fraction of the peak rate.
MIN_RATE_FACTOR = 0.03
HEAD_REFERENCE_VOCABULARY_SIZE = 256
HEAD_RATE_EXPONENT = 0.75  # fitted at vocabulary sizes 256 and 1,024 only


def get_warmup_factor(config: RunConfig, step: int) -> float:
    return min(1.0, max(step, 1) / (config.optimizer.warmup_steps + 1))


def get_rate_factor(config: RunConfig, step: int, training_s: float = 0.0, token_count: float = 0.0) -> float:
    """Return the fraction of the peak rate, in (0, 1], for the round that produces `step`.

    training_s and token_count are the run's progress before that round. The length that is nearest its end decides.
    """
    optimizer, decays = config.optimizer, [1.0]
    if optimizer.total_steps:
        decay_steps = optimizer.decay_fraction * optimizer.total_steps
        if optimizer.decay_start_step:
            decay_steps = optimizer.total_steps + 1 - optimizer.decay_start_step
        decays.append((optimizer.total_steps + 1 - step) / decay_steps)
    for total, progress in ((optimizer.total_seconds, training_s), (optimizer.total_tokens, token_count)):
        if total:
            decays.append((total - progress) / (optimizer.decay_fraction * total))
    return min(get_warmup_factor(config, step), max(min(decays), MIN_RATE_FACTOR))


def get_local_rate(config: RunConfig, tile: Tile, rate_factor: float) -> float:
    """Return the rate at which one local update moves the local weights of `tile`.

    Gradient delay limits the stable rate, which doubles from the first stage to the last.
    Local steps remain useful while the outer rate decays, so they follow only the square root of the schedule.
    A unit-RMS update of a vocabulary matrix concentrates on the frequent tokens. That makes the embedding diverge
    after a few hundred steps, so it takes no local steps, and the head's rate falls with the vocabulary size.
    """
    if tile.kind == "embedding":
        return 0.0
    relative_delay = 1 - tile.stage_index / (config.model.stage_count - 1) / 2
    rate = config.optimizer.local_learning_rate / config.optimizer.local_steps * math.sqrt(rate_factor)
    if tile.kind == "head":
        rate *= min(1.0, HEAD_REFERENCE_VOCABULARY_SIZE / config.model.vocabulary_size) ** HEAD_RATE_EXPONENT
    return rate * get_tile_rate_ratio(config, tile) / relative_delay


def get_outer_rate_ratio(config: RunConfig, tile: Tile) -> float:
    """Return the outer rate of `tile` as a multiple of learning_rate. Later stages have less delay."""
    ratio = get_tile_rate_ratio(config, tile)
    if tile.kind != "block":
        return ratio
    # Linear, since pow() may round differently on another platform. The mean over the stages is 1.
    slope = (config.optimizer.depth_rate_ratio - 1) / (config.optimizer.depth_rate_ratio + 1)
    return ratio * (1 + slope * (2 * tile.stage_index / (config.model.stage_count - 1) - 1))


def get_tile_rate_ratio(config: RunConfig, tile: Tile) -> float:
    """Return the local and outer rates of `tile` as a multiple of the configured rates."""
    if tile.is_query_or_key:
        return config.optimizer.query_key_rate_ratio
    if tile.is_residual_output:
        return config.optimizer.residual_rate_ratio
    return {"embedding": config.optimizer.embedding_rate_ratio, "head": config.optimizer.head_rate_ratio}.get(
        tile.kind, 1.0
    )
