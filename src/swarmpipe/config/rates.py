"""The rule that gives a new run its rates. See long-runs.md, learning-rates.md and stable-rates.md in journal/."""

from swarmpipe.config.run import RunConfig

# These two rates are for whole matrices of this width, this many steps and microbatches of this many tokens.
LEARNING_RATE, LOCAL_LEARNING_RATE = 0.012, 0.0012
REFERENCE_WIDTH, REFERENCE_STEP_COUNT, REFERENCE_MICROBATCH_TOKENS = 64, 1000, 256
REFERENCE_DELAY_STEPS = 4  # max_staleness + 2, at the default
# The weight decay follows from this product of itself, the peak rate and the step count.
TOTAL_DECAY, MAX_WEIGHT_DECAY = 2.6, 1.4
# The rates do not depend on a length, a depth or a vocabulary beyond these.
MIN_STEP_COUNT, MAX_STEP_COUNT = 100, 100_000
MIN_BLOCK_COUNT, MAX_BLOCK_COUNT = 6, 24
MIN_VOCABULARY_SIZE, MAX_VOCABULARY_SIZE = 256, 1024

STEP_HOP_COUNT = 16  # of one replica, at the window that the swarm chooses
MIN_REPLICA_COUNT = 3
STEP_INTERVAL_RATIO = 2  # of the actual interval to step_interval_s
TOKENS_PER_PARAMETER = 20  # the usual compute-optimal budget


def compute_default_rates(config: RunConfig) -> dict[str, float]:
    """Return defaults of run keys from the shape, length and delay in config. Its own rates are not read."""
    # Updates have a fixed RMS, so the weights oscillate by the rate times the delay of a gradient, which the leader
    # keeps below max_staleness + 2 steps. delay_ratio steps therefore share the rates of one step of a shorter run.
    delay_ratio = max(1, (config.pipeline.max_staleness + 2) / REFERENCE_DELAY_STEPS)
    step_count = _clamp_value(estimate_step_count(config), MIN_STEP_COUNT, MAX_STEP_COUNT) / delay_ratio
    width_ratio, length_ratio = max(1, config.model.width / REFERENCE_WIDTH), step_count / REFERENCE_STEP_COUNT
    length_factor = length_ratio ** (-0.3 if length_ratio > 1 else -0.2)
    depth_ratio = _clamp_value(_count_blocks(config), MIN_BLOCK_COUNT, MAX_BLOCK_COUNT) / MIN_BLOCK_COUNT
    tile_fraction = min(1.0, config.model.tile_rows / config.model.width)
    # Only models without these norms were found to need lower rates in more blocks; journal/small-hops.md.
    depth_factor = 1.0 if config.model.query_key_norm else depth_ratio**-0.3
    # A token of a small vocabulary has less loss to gain, while the oscillation costs as much. This is an upper limit
    # on the rate, so it does not affect a model whose width or depth already requires a lower one.
    vocabulary_size = _clamp_value(config.model.vocabulary_size, MIN_VOCABULARY_SIZE, MAX_VOCABULARY_SIZE)
    width_factor = width_ratio**-0.8
    model_factor = min(depth_factor, (vocabulary_size / MAX_VOCABULARY_SIZE) ** (1 / 3) / width_factor)
    learning_rate = LEARNING_RATE * width_factor * tile_fraction**0.1 * length_factor * model_factor
    microbatch_factor = (config.microbatch_tokens / REFERENCE_MICROBATCH_TOKENS) ** -0.15
    local_rate = LOCAL_LEARNING_RATE / width_ratio * microbatch_factor * min(1, length_factor) * model_factor
    rates = {
        "learning_rate": learning_rate / delay_ratio,
        "local_learning_rate": local_rate / delay_ratio,
        "weight_decay": min(MAX_WEIGHT_DECAY / model_factor, TOTAL_DECAY / (learning_rate * step_count)),
        "embedding_rate_ratio": 8 * (vocabulary_size / MIN_VOCABULARY_SIZE) ** 1.1,
        "residual_rate_ratio": depth_ratio**-0.5,
        "depth_rate_ratio": depth_ratio**0.5,
    }
    return {key: float(f"{value:.3g}") for key, value in rates.items()}


def _count_block_parameters(config: RunConfig) -> int:
    return _count_blocks(config) * config.model.width * (4 * config.model.width + 3 * config.model.feed_forward_width)


def estimate_step_count(config: RunConfig) -> float:
    return (
        config.optimizer.total_steps
        or config.optimizer.total_tokens / estimate_step_tokens(config)
        or config.optimizer.total_seconds / (STEP_INTERVAL_RATIO * config.optimizer.step_interval_s)
        or TOKENS_PER_PARAMETER * _count_block_parameters(config) / estimate_step_tokens(config)
    )


def estimate_step_tokens(config: RunConfig) -> float:
    replica_count = max(MIN_REPLICA_COUNT, config.membership.start_worker_count / config.model.stage_count)
    return STEP_HOP_COUNT * replica_count * config.microbatch_tokens


def _count_blocks(config: RunConfig) -> int:
    return config.model.block_count or config.model.stage_count * config.model.blocks_per_stage


def _clamp_value(value: float, minimum: float, maximum: float) -> float:
    return min(max(value, minimum), maximum)
