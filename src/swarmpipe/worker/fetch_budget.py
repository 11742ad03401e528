"""Limits the share of a worker's uplink that its peers can take with their fetches. No I/O and no clock."""

import math

BURST_BYTES_PER_PARAMETER = 8  # A joiner can download a snapshot and all later updates from one source.
BURST_S = 10.0  # Any peer can also use the whole uplink for this long, which covers the checks of a small stage.
MAX_OUTSIDE_BUDGETS = 8  # The peers outside the stage's round, such as joiners, share this many peers' budgets.


class FetchBudget:
    """A token bucket for each peer. Checks and downloads choose their sources evenly among a stage's replicas."""

    def __init__(self, parameter_count: int, max_budget_count: float = math.inf) -> None:
        self._max_budget_count = max_budget_count
        self._burst_bytes = BURST_BYTES_PER_PARAMETER * parameter_count
        self._used_bytes: dict[int, float] = {}  # The key is the peer's id.
        self._refill_time = 0.0

    def get_wait_s(self, peer_id: int, now: float, upload_rate: float, replica_count: int) -> float:
        """Return the delay of a peer that has used its burst, and 1 / replica_count of upload_rate since."""
        share = min(1.0, self._max_budget_count / max(1, len(self._used_bytes)))
        refill_rate = share * upload_rate / max(1, replica_count)
        refill_bytes, self._refill_time = (now - self._refill_time) * refill_rate, now
        self._used_bytes = {key: used - refill_bytes for key, used in self._used_bytes.items() if used > refill_bytes}
        excess_bytes = self._used_bytes.get(peer_id, 0.0) - share * (self._burst_bytes + BURST_S * upload_rate)
        return excess_bytes / refill_rate if excess_bytes >= 1 else 0.0

    def charge_peer(self, peer_id: int, byte_count: int) -> None:
        self._used_bytes[peer_id] = self._used_bytes.get(peer_id, 0.0) + byte_count
