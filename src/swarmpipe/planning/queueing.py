"""The utilization that the swarm's flow control settles at, and the queueing time that it costs."""

from swarmpipe.config.run import RunConfig

# At utilization u, a hop waits QUEUE_COEFFICIENT * u / (MAX_UTILIZATION - u) jobs; journal/planning.md.
QUEUE_COEFFICIENT = 0.24
MAX_UTILIZATION = 0.97
BISECTION_COUNT = 30


def find_operating_point(config: RunConfig, path_s: float, service_s: float, window_s: float) -> tuple[float, float]:
    """Return the utilization and a round trip's queueing time.

    path_s and service_s are sums over the stages, and window_s is the window over the slowest stage's capacity.
    """
    job_s = service_s / config.pipeline.sequence_chunk_count / (2 if config.pipeline.weight_gradient_slice_count else 1)

    def get_queue_s(utilization: float) -> float:
        return QUEUE_COEFFICIENT * job_s * utilization / (MAX_UTILIZATION - utilization)

    low, high = 0.0, MAX_UTILIZATION
    for _ in range(BISECTION_COUNT):
        middle = (low + high) / 2
        low, high = (middle, high) if middle * (path_s + get_queue_s(middle)) < window_s else (low, middle)
    return low, get_queue_s(low)


def estimate_kept_fraction(trace_count: int, open_hop_count: float) -> float:
    """Return the share of the forward passes that find room for their trace, by Erlang's loss formula."""
    refused_fraction = 1.0
    for count in range(1, trace_count + 1):
        refused_fraction = open_hop_count * refused_fraction / (count + open_hop_count * refused_fraction)
    return 1 - refused_fraction
