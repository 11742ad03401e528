"""The utilization that the swarm's flow control settles at, and the queueing time that it costs."""

from swarmpipe.config.flow import MIN_QUEUE_FACTOR, get_queue_share
from swarmpipe.config.run import RunConfig

# At utilization u, a hop waits QUEUE_COEFFICIENT * u / (MAX_UTILIZATION - u) jobs; journal/planning.md.
QUEUE_COEFFICIENT = 0.24
MAX_UTILIZATION = 0.97
BISECTION_COUNT = 30


def find_operating_point(
    config: RunConfig, path_s: float, service_s: float, save_s: float, step_tokens: float, step_interval_s: float
) -> tuple[float, float]:
    """Return the utilization and a round trip's queueing time. path_s and service_s are sums over the stages."""

    job_s = service_s / config.pipeline.sequence_chunk_count / (2 if config.pipeline.weight_gradient_slice_count else 1)

    def get_queue_s(utilization: float) -> float:
        return QUEUE_COEFFICIENT * job_s * utilization / (MAX_UTILIZATION - utilization)

    def get_target_s(utilization: float) -> float:
        if config.pipeline.queue_factor is not None:
            return config.pipeline.queue_factor * service_s
        share = get_queue_share(config, 1 - utilization, step_tokens, step_interval_s)
        return max(
            (path_s + max(save_s, config.optimizer.step_interval_s)) * share / (1 - share), MIN_QUEUE_FACTOR * service_s
        )

    low, high = 0.0, MAX_UTILIZATION
    for _ in range(BISECTION_COUNT):
        middle = (low + high) / 2
        low, high = (middle, high) if get_queue_s(middle) < get_target_s(middle) else (low, middle)
    return low, get_queue_s(low)
