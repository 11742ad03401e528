"""The trade of goodput against delay that flow control makes and `plan` models; journal/operating-point.md."""

from swarmpipe.config.rates import count_block_parameters
from swarmpipe.config.run import RunConfig

MIN_BATCH_RATIO, MAX_EXPONENT = 1.0, 5.0
MIN_QUEUE_SHARE, MAX_QUEUE_SHARE = 0.15, 0.6
MIN_QUEUE_FACTOR = 0.4  # of the service time; updates and audits cause waiting that no smaller window removes
# Measured for tiny in 24 stages. The growth with the parameters reaches published values at 20b, about 18M tokens.
REFERENCE_BATCH_TOKENS, REFERENCE_PARAMETER_COUNT, BATCH_SCALING_EXPONENT = 20_000, 1.2e6, 0.7


def get_critical_batch_tokens(config: RunConfig) -> float:
    scale: float = (count_block_parameters(config) / REFERENCE_PARAMETER_COUNT) ** BATCH_SCALING_EXPONENT
    return config.pipeline.critical_batch_tokens or REFERENCE_BATCH_TOKENS * scale


def get_short_run_factor(config: RunConfig, step_tokens: float, step_interval_s: float) -> float:
    """Return the factor, at most 1, by which a run of fewer tokens than parameters has a smaller critical batch."""
    step_count = config.optimizer.total_steps or config.optimizer.total_seconds / step_interval_s
    if not step_count or config.pipeline.critical_batch_tokens or config.model.initial_weights:
        return 1.0
    factor: float = min(1.0, step_count * step_tokens / count_block_parameters(config)) ** BATCH_SCALING_EXPONENT
    return factor


def get_queue_share(config: RunConfig, headroom: float, step_tokens: float, step_interval_s: float) -> float:
    """Return the share of the delay, a round trip and a save, that queueing should take. headroom is 1 - utilization.

    A loss takes steps in proportion to 1 + critical batch / step_tokens, so goodput outweighs delay by that ratio.
    """
    step_tokens = max(1.0, step_tokens)
    batch_ratio = max(MIN_BATCH_RATIO, get_critical_batch_tokens(config) / step_tokens)
    exponent = min(MAX_EXPONENT, batch_ratio * get_short_run_factor(config, step_tokens, step_interval_s))
    return min(MAX_QUEUE_SHARE, max(MIN_QUEUE_SHARE, exponent * headroom))
