"""Derives a replica's share of the traffic from the microbatches that returned through it; journal/delivery.md."""

from collections import defaultdict
from collections.abc import Collection, Hashable, Iterable
from dataclasses import dataclass, field

WEIGHT_BASE = 8.0  # Each further partner account whose microbatches all fail divides the weight by this.
PRIOR_COUNT = 0.5  # of returned microbatches on each edge, so that a failure rate decays with its counts
TYPICAL_DEGREE = 6  # The failure rates of more delivering partners are scaled to this many.
# Below this penalty, a weight of 1/34, the failure counts decay at PROBING_SPEED until a microbatch returns.
PROBING_PENALTY, PROBING_SPEED = 1.7, 0.25
MAX_BACKOFF_LEVEL = 6
MAX_THROTTLED_SHARE = 1 / 3  # of a stage. Failures of more replicas indicate an outage.
MIN_COUNT = 0.02
MIN_WEIGHT = 1e-4


@dataclass(slots=True)
class EdgeCounts:
    failed: float = 0.0
    returned: float = 0.0


@dataclass(slots=True)
class DeliveryRecord:
    edges: defaultdict[Hashable, EdgeCounts] = field(default_factory=lambda: defaultdict(EdgeCounts))  # by account
    backoff_level: int = 0  # The failure counts halve in 2 ** (backoff_level - 1) steps.
    has_failed: bool = False  # in the current step, like has_returned
    has_returned: bool = False

    def compute_penalty(self, pending_accounts: Collection[Hashable] = ()) -> float:
        """Return the sum of the partners' failure rates, without those that the partners can have caused.

        That is the highest, or one for every two partners whose microbatches have all returned.
        """
        failure_counts = {account: edge.failed for account, edge in self.edges.items() if edge.failed}
        for account in pending_accounts:
            failure_counts[account] = failure_counts.get(account, 0.0) + 1
        if len(failure_counts) < 2:
            return 0.0
        rates = [
            count / (count + self.edges.get(account, EdgeCounts()).returned + PRIOR_COUNT)
            for account, count in failure_counts.items()
        ]
        degree = sum(edge.returned >= 1 for edge in self.edges.values())
        served_count = sum(min(1.0, edge.returned) for key, edge in self.edges.items() if key not in failure_counts)
        return max(0.0, sum(rates) - max(*rates, served_count / 2)) / max(1.0, degree / TYPICAL_DEGREE)

    def close_step(self) -> None:
        """A throttled replica is probed after a time that doubles with each step in which a microbatch fails."""
        penalty = self.compute_penalty()
        if self.has_failed and penalty >= 1:
            self.backoff_level = min(self.backoff_level + 1, MAX_BACKOFF_LEVEL)
        elif self.has_returned:
            self.backoff_level = max(self.backoff_level - 1, 0)
        speed = 1.0 if self.has_returned or penalty > PROBING_PENALTY else PROBING_SPEED
        retention = 0.5 ** (speed / 2 ** max(0, self.backoff_level - 1))
        for account, edge in list(self.edges.items()):
            edge.failed, edge.returned = retention * edge.failed * (edge.failed > MIN_COUNT), edge.returned / 2
            if edge.failed + edge.returned < MIN_COUNT:
                del self.edges[account]
        self.has_failed = self.has_returned = False


class DeliveryTable:
    """The outcomes on either the incoming or the outgoing edges of one stage's replicas."""

    def __init__(self) -> None:
        self._records: defaultdict[int, DeliveryRecord] = defaultdict(DeliveryRecord)  # by node id

    def add_outcome(self, node_id: int, partner_account: Hashable, has_failed: bool) -> None:
        record = self._records[node_id]
        if has_failed:
            record.edges[partner_account].failed += 1
            record.has_failed = True
        else:
            record.edges[partner_account].returned += 1
            record.has_returned = True

    def close_step(self) -> None:
        for node_id, record in list(self._records.items()):
            record.close_step()
            if not record.edges:
                del self._records[node_id]

    def compute_weights(self, node_ids: Collection[int], pending: Iterable[tuple[int, Hashable]]) -> dict[int, float]:
        """Return a factor of at most 1 for each node's capacity.

        pending has the node id and the partner account of each failure that a later report may still move elsewhere.
        """
        pending_accounts = defaultdict(list)
        for node_id, account in pending:
            pending_accounts[node_id].append(account)
        penalties = {
            node_id: self._records.get(node_id, DeliveryRecord()).compute_penalty(pending_accounts.get(node_id, ()))
            for node_id in node_ids
        }
        if not penalties:
            return {}
        baseline = 2 * sorted(penalties.values(), reverse=True)[round(MAX_THROTTLED_SHARE * len(penalties))]
        return {key: max(MIN_WEIGHT, WEIGHT_BASE ** min(0.0, baseline - item)) for key, item in penalties.items()}
