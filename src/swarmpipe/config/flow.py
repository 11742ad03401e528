"""The trade of goodput against delay that flow control makes and `plan` models; journal/operating-point.md."""

from swarmpipe.config.pipeline import PipelineConfig

MIN_EXPONENT, MAX_EXPONENT = 1.0, 5.0
MIN_QUEUE_SHARE, MAX_QUEUE_SHARE = 0.15, 0.6
MIN_QUEUE_FACTOR = 0.4  # of the service time; updates and audits cause waiting that no smaller window removes
# Measured for tiny in 24 stages. The growth with the parameters reaches published values at 20b, about 18M tokens.
REFERENCE_BATCH_TOKENS, REFERENCE_PARAMETER_COUNT, BATCH_SCALING_EXPONENT = 20_000, 1.2e6, 0.7


def get_critical_batch_tokens(config: PipelineConfig) -> float:
    block_count = config.block_count or config.stage_count * config.blocks_per_stage
    parameter_count = block_count * config.width * (4 * config.width + 3 * config.feed_forward_width)
    scale: float = (parameter_count / REFERENCE_PARAMETER_COUNT) ** BATCH_SCALING_EXPONENT
    return config.critical_batch_tokens or REFERENCE_BATCH_TOKENS * scale


def get_queue_share(config: PipelineConfig, headroom: float, step_tokens: float) -> float:
    """Return the share of the delay, a round trip and a save, that queueing should take. headroom is 1 - utilization.

    A loss takes steps in proportion to 1 + critical batch / step_tokens, so goodput outweighs delay by that ratio.
    """
    exponent = min(MAX_EXPONENT, max(MIN_EXPONENT, get_critical_batch_tokens(config) / max(1.0, step_tokens)))
    return min(MAX_QUEUE_SHARE, max(MIN_QUEUE_SHARE, exponent * headroom))
