"""Batch leases at the first stage's supervisor."""

import statistics
from collections import Counter, deque
from collections.abc import Callable

from swarmpipe.coordinator.leader.decisions import MAX_POOL_SIZE
from swarmpipe.runlog.messages import BatchLease

MIN_POOL_SIZE = 64
MIN_NODE_QUOTA = 64
MAX_MEDIAN_RATIO = 8
MAX_DEFERRED_RATIO = 16  # to a lease's size; it bounds the open leases while a dataset is unreadable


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
        self._deferred_ids: list[int] = []  # of blocked datasets
        self._issued_counts = [0, 0]  # in the previous step and in this one

    def count_needed(self, saved_step: int) -> int:
        """Return how many batches to lease now: about half a step's worth, once the pool is old or nearly empty."""
        size = min(MAX_POOL_SIZE, max(MIN_POOL_SIZE, max(self._issued_counts) // 2))
        is_short = len(self._batch_ids) < size // 2 and len(self._deferred_ids) < MAX_DEFERRED_RATIO * size
        return size if self.step < saved_step or is_short else 0

    def add_lease(self, lease: BatchLease) -> None:
        if lease.step > self.step:
            self.step, self._issued_counts = lease.step, [self._issued_counts[1], 0]
            self._previous_median = self._get_median_count()
            self._batch_ids.clear()
            self._deferred_ids.clear()
            self._node_counts.clear()
        if lease.step == self.step:
            self._batch_ids.extend(lease.batch_ids)

    def reset_quotas(self) -> None:
        self._node_counts.clear()

    def restore_deferred(self) -> None:
        self._batch_ids.extendleft(reversed(self._deferred_ids))
        self._deferred_ids.clear()

    def take_batches(
        self, node_id: int, count: int, saved_step: int, is_blocked: Callable[[int], bool] = lambda _: False
    ) -> list[int]:
        if self.step < saved_step:
            return []
        fair_quota = MIN_NODE_QUOTA + int(MAX_MEDIAN_RATIO * max(self._previous_median, self._get_median_count()))
        quota = min(self._node_quota, fair_quota)
        batch_ids: list[int] = []
        while self._batch_ids and len(batch_ids) < min(count, quota - self._node_counts[node_id]):
            batch_id = self._batch_ids.popleft()
            (self._deferred_ids if is_blocked(batch_id) else batch_ids).append(batch_id)
        self._issued_counts[1] += len(batch_ids)
        self._node_counts[node_id] += len(batch_ids)
        return batch_ids

    def _get_median_count(self) -> float:
        return statistics.median(self._node_counts.values() or [0])
