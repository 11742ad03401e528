"""The window and the hops' share of an uplink, which the swarm applies and `plan` models; journal/window.md."""

import math

from swarmpipe.config.run import RunConfig
from swarmpipe.config.uplinks import MAX_HOP_SHARE

CRITICAL_BATCH_COEFFICIENT = 12.0  # The critical batch is this many times the root of the trained tokens.
FREE_ROUND_TRIP_STEPS = 0.75  # A mean round trip up to this share of step_interval_s does not lengthen the steps.
# Of that, queues may take this much. The slowest microbatches wait several times as long as the mean, and the cutoffs
# wait for those; journal/client-configuration.md.
FREE_QUEUE_STEPS = 0.25
LINK_DELAY_FACTOR = 2.0  # The window covers this many times the links' mean delay, because that delay varies.
SAVE_STEP_SHARE = 0.75  # of step_interval_s. A longer save delays the next cutoff.
# For each of a hop's tensors. A thinner uplink sends fewer bits, or lengthens the steps; journal/mixed-fleets.md.
MIN_TENSOR_SHARE = 0.265


def get_hop_share(config: RunConfig, stage_index: int, round_s: float, other_s: float) -> float:
    """Return the share of an uplink that hops may take, if their tensors overtake a step's other uploads.

    round_s is the time of a full contribution and publication on that uplink, and other_s that of all those uploads.
    """
    if not config.pipeline.has_long_passes:
        return 1.0
    min_share = MIN_TENSOR_SHARE * (1 + (0 < stage_index < config.model.stage_count - 1))
    free_share = 1 - max(round_s / SAVE_STEP_SHARE, other_s) / config.optimizer.step_interval_s
    return max(min_share, min(MAX_HOP_SHARE, free_share))


def get_critical_batch_tokens(config: RunConfig, token_count: float) -> float:
    """Return the size of a step beyond which more steps gain more than more tokens, after token_count tokens."""
    return config.pipeline.critical_batch_tokens or CRITICAL_BATCH_COEFFICIENT * math.sqrt(token_count)


def get_window_size(
    config: RunConfig,
    capacity: float,
    service_s: float,
    link_s: float,
    token_count: float,
    step_upload_s: float = 0.0,
    core_wait_share: float = 0.0,
) -> float:
    """Return the microbatches in flight that keep the slowest stage busy, by Little's law.

    capacity is that stage's, in microbatches a second. service_s and link_s are sums over the stages. Queues add
    goodput but lengthen the steps, so they are shortened if a step exceeds both its minimum and the critical batch.
    Chunks keep a stage busy with shorter queues, so they divide that bound; journal/half-the-time.md.
    A round trip then lasts about a step, in which the uplinks carry no hops for step_upload_s.
    The core_wait_share of those times, which replicas wait for shared cores, is such a queue too.
    With max_staleness=1, each cutoff waits for the slowest round trip, so a step has about two windows.
    """
    path_s = service_s / config.pipeline.sequence_chunk_count
    queue_factor = config.pipeline.queue_factor or (1 if config.pipeline.sequence_chunk_count > 1 else 2)
    full_size = capacity * (path_s + queue_factor * service_s + LINK_DELAY_FACTOR * link_s)
    interval_s = config.optimizer.step_interval_s
    free_s = min(FREE_ROUND_TRIP_STEPS * interval_s, path_s + link_s + FREE_QUEUE_STEPS * interval_s)
    min_size = capacity * max((1 - core_wait_share) * (path_s + link_s) - step_upload_s, free_s)
    critical_size = get_critical_batch_tokens(config, token_count) / config.microbatch_tokens
    critical_size /= 2 if config.pipeline.max_staleness == 1 else 1
    return min(full_size, max(min_size, critical_size / config.pipeline.sequence_chunk_count))
