"""The rule that gives a new run its rates and initial scales. journal/learning-rates.md has the fits."""

import math

from swarmpipe.config.run import RunConfig

# The two rates below are for whole matrices of this width, and this many steps of this size.
REFERENCE_WIDTH = 64
REFERENCE_STEP_COUNT = 100
REFERENCE_STEP_TOKEN_COUNT = 8192
REFERENCE_MICROBATCH_TOKEN_COUNT = 256

# No exponent is applied beyond these.
SHALLOW_BLOCK_COUNT, DEEP_BLOCK_COUNT = 6, 24
MAX_STEP_TOKEN_COUNT = 1 << 17
MAX_STEP_COUNT = 100_000
MAX_VOCABULARY_SIZE = 1024
MAX_EMBEDDING_LENGTH_RATIO = 10

# Of each key, the values at SHALLOW_BLOCK_COUNT and DEEP_BLOCK_COUNT. Those between are interpolated geometrically.
DEPTH_VALUES = {
    "learning_rate": (0.011, 0.0071),
    "local_learning_rate": (1.1e-3, 1.26e-3),
    "embedding_rate_ratio": (8.0, 14.0),
    "head_rate_ratio": (2.0, 2.6),
    "query_key_rate_ratio": (1.5, 1.8),
    "residual_rate_ratio": (1.0, 0.36),
    "depth_rate_ratio": (1.0, 2.3),
    "gradient_weight": (0.5, 0.42),
    "weight_decay": (1.5, 1.0),
    "initial_embedding_rms": (0.6, 1.0),
    "initial_input_scale": (1.0, 0.65),
    "initial_residual_scale": (1.0, 0.4),
    "initial_head_scale": (1.0, 1.6),
}
# A published update of fewer bits applies less of its direction at once, and the rest in later steps.
LOOKAHEADS = {0.5: 0.6, 1: 0.5, 2: 0.0, 4: 0.0, 8: 0.0}

STEP_HOP_COUNT = 16  # of one replica, at the window that the swarm chooses
MIN_REPLICA_COUNT = 3
STEP_INTERVAL_RATIO = 2  # of the actual interval to step_interval_s
TOKENS_PER_PARAMETER = 20  # for a run without an end


def compute_default_rates(config: RunConfig) -> dict[str, float]:
    """Return defaults of run keys from the shape, tiles, bits and length in config. Its own rates are not read."""
    depth_ratio = _clamp_value(_count_blocks(config), SHALLOW_BLOCK_COUNT, DEEP_BLOCK_COUNT) / SHALLOW_BLOCK_COUNT
    # A trained model takes far smaller steps (model/pretrained.py), which were tuned with the shallow ratios.
    depth = 0.0 if config.model.initial_weights else math.log(depth_ratio, DEEP_BLOCK_COUNT / SHALLOW_BLOCK_COUNT)
    rates = {key: shallow * (deep / shallow) ** depth for key, (shallow, deep) in DEPTH_VALUES.items()}

    width_ratio = config.model.width / REFERENCE_WIDTH
    size_ratio = min(_estimate_step_tokens(config), MAX_STEP_TOKEN_COUNT) / REFERENCE_STEP_TOKEN_COUNT
    microbatch_ratio = config.microbatch_tokens / REFERENCE_MICROBATCH_TOKEN_COUNT
    length_ratio = (
        _clamp_value(estimate_step_count(config), REFERENCE_STEP_COUNT, MAX_STEP_COUNT) / REFERENCE_STEP_COUNT
    )
    tile_fraction = min(1.0, config.model.tile_rows / config.model.width)
    rates["learning_rate"] *= width_ratio**-0.8 * tile_fraction**0.16 * size_ratio**0.1 * length_ratio**-0.2
    rates["local_learning_rate"] *= width_ratio**-1 * microbatch_ratio**-0.15 * length_ratio**-0.2
    rates["embedding_rate_ratio"] *= (_clamp_value(config.model.vocabulary_size, 256, MAX_VOCABULARY_SIZE) / 256) ** 0.8
    rates["embedding_rate_ratio"] *= min(length_ratio, MAX_EMBEDDING_LENGTH_RATIO) ** -0.3
    rates["lookahead"] = LOOKAHEADS[config.optimizer.published_bits]
    defaults = {key: float(f"{value:.3g}") for key, value in rates.items()}
    return defaults | {"min_offset_hop_count": 1 if config.model.initial_weights else 4}


def count_block_parameters(config: RunConfig) -> int:
    return _count_blocks(config) * config.model.width * (4 * config.model.width + 3 * config.model.feed_forward_width)


def estimate_step_count(config: RunConfig) -> float:
    return (
        config.optimizer.total_steps
        or config.optimizer.total_seconds / (STEP_INTERVAL_RATIO * config.optimizer.step_interval_s)
        or TOKENS_PER_PARAMETER * count_block_parameters(config) / _estimate_step_tokens(config)
    )


def _estimate_step_tokens(config: RunConfig) -> float:
    replica_count = max(MIN_REPLICA_COUNT, config.membership.start_worker_count / config.model.stage_count)
    return STEP_HOP_COUNT * replica_count * config.microbatch_tokens


def _count_blocks(config: RunConfig) -> int:
    return config.model.block_count or config.model.stage_count * config.model.blocks_per_stage


def _clamp_value(value: float, minimum: float, maximum: float) -> float:
    return min(max(value, minimum), maximum)
