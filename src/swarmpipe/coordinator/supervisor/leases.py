"""Batch leases at the first stage's supervisor."""

import statistics
from collections import Counter, deque

from swarmpipe.coordinator.leader.decisions import MAX_POOL_SIZE
from swarmpipe.runlog.messages import BatchLease

MIN_POOL_SIZE = 64
MIN_NODE_QUOTA = 64
MAX_MEDIAN_RATIO = 8


class LeasePool:
    """Batches that the log has leased to this supervisor. Those that it never issues are reissued by the log later.

    One node gets at most node_quota batches a step, which bounds the open leases while no step is saved. It also gets
    at most MAX_MEDIAN_RATIO times the median node's, so that one that ignores its window cannot flood the pipeline.
    """

    def __init__(self, node_quota: int) -> None:
        self.step = -1
        self._node_quota = node_quota
        self._node_counts: Counter[int] = Counter()
        self._previous_median = 0.0
        self._batch_ids: deque[int] = deque()
        self._issued_counts = [0, 0]  # in the previous step and in this one

    def count_needed(self, saved_step: int) -> int:
        """Return how many batches to lease now: about half a step's worth, once the pool is old or nearly empty."""
        size = min(MAX_POOL_SIZE, max(MIN_POOL_SIZE, max(self._issued_counts) // 2))
        return size if self.step < saved_step or len(self._batch_ids) < size // 2 else 0

    def add_lease(self, lease: BatchLease) -> None:
        if lease.step > self.step:
            self.step, self._issued_counts = lease.step, [self._issued_counts[1], 0]
            self._previous_median = self._get_median_count()
            self._batch_ids.clear()
            self._node_counts.clear()
        if lease.step == self.step:
            self._batch_ids.extend(lease.batch_ids)

    def reset_quotas(self) -> None:
        self._node_counts.clear()

    def take_batches(self, node_id: int, count: int, saved_step: int) -> list[int]:
        if self.step < saved_step:
            return []
        fair_quota = MIN_NODE_QUOTA + int(MAX_MEDIAN_RATIO * max(self._previous_median, self._get_median_count()))
        quota = min(self._node_quota, fair_quota)
        count = max(0, min(count, len(self._batch_ids), quota - self._node_counts[node_id]))
        self._issued_counts[1] += count
        self._node_counts[node_id] += count
        return [self._batch_ids.popleft() for _ in range(count)]

    def _get_median_count(self) -> float:
        return statistics.median(self._node_counts.values() or [0])
