"""The trade of goodput against delay that flow control makes and `plan` models; journal/operating-point.md."""

GOODPUT_EXPONENT = 2.5
MIN_QUEUE_SHARE, MAX_QUEUE_SHARE = 0.15, 0.6
MIN_QUEUE_FACTOR = 0.4  # of the service time; updates and audits cause waiting that no smaller window removes


def get_queue_share(utilization: float) -> float:
    """Return the share of the delay, a round trip and a save, that queueing should take."""
    return min(MAX_QUEUE_SHARE, max(MIN_QUEUE_SHARE, GOODPUT_EXPONENT * (1 - utilization)))
