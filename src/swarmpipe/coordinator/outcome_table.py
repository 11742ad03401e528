"""Finds the nodes that fail more often than their peers, from outcomes that nobody can prove; journal/blame.md."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Hashable
from dataclasses import dataclass

TOLERATED_FAILURE_SHARE = 0.05  # If 5% of the nodes use this allowance, a path of 24 stages loses 6% of its work.
MAX_SCORE = 2.0  # A step adds less than 1, so a crash, whose failures span two steps, stays below this score.
MIN_IGNORED_COUNT = 2  # This many accounts cannot get a node suspended, even if it has few other partners.
RETENTION_STEPS = 32  # A pair is forgotten after this many steps without an outcome.

Pair = tuple[int, int | None]  # A node id, and the id of the other party or None for the supervisor.


@dataclass(slots=True)
class Row:
    score: float = 0.0  # This is the pair's part of its node's score.
    step: int = 0  # The pair had its latest outcome in this step.
    partner_count: int = 1  # The node had outcomes with this many partners in that step.


class OutcomeTable:
    """The outcomes of one activity by node pair, with a cumulative sum (CUSUM) test for each pair.

    Each step adds the pair's share of failures to its score, less the share among all pairs without that node. An
    outage makes those pairs fail too, and so raises no score. The partners in a node's n outcomes of one step share a
    weight of n / (n + 1), because a share of one or two outcomes is noisy.
    """

    def __init__(self) -> None:
        self._rows: defaultdict[Pair, Row] = defaultdict(Row)
        self._outcome_counts: Counter[Pair] = Counter()  # Both counters cover the current step.
        self._failure_counts: Counter[Pair] = Counter()

    def add_outcome(self, pair: Pair, has_failed: bool) -> None:
        self._outcome_counts[pair] += 1
        self._failure_counts[pair] += has_failed

    def close_step(self, step: int) -> None:
        shares = {pair: self._failure_counts[pair] / count for pair, count in self._outcome_counts.items()}
        shares_by_node: defaultdict[int | None, list[float]] = defaultdict(list)
        for pair, share in shares.items():
            for party_id in pair:
                shares_by_node[party_id].append(share)
        total = sum(shares.values())
        baselines = {key: (total - sum(own)) / max(1, len(shares) - len(own)) for key, own in shares_by_node.items()}
        partner_counts = Counter(node_id for node_id, partner_id in shares if partner_id is not None)
        sample_sizes = Counter(node_id for node_id, _ in self._outcome_counts.elements())
        for (node_id, partner_id), share in shares.items():
            row = self._rows[node_id, partner_id]
            row.step, row.partner_count = step, 1 if partner_id is None else partner_counts[node_id]
            weight = 1 if partner_id is None else (1 - 1 / (sample_sizes[node_id] + 1)) / row.partner_count
            row.score = max(0.0, row.score + weight * (share - baselines[node_id] - TOLERATED_FAILURE_SHARE))
        self._outcome_counts.clear()
        self._failure_counts.clear()
        self._remove_rows(lambda _, row: row.step + RETENTION_STEPS <= step)

    def list_failing_pairs(self) -> set[Pair]:
        return {pair for pair, row in self._rows.items() if row.score * row.partner_count >= MAX_SCORE}

    def list_unreliable_ids(self, get_account: Callable[[int], Hashable]) -> list[int]:
        """Return the nodes whose score reaches MAX_SCORE with the supervisor, or with most partners' accounts."""
        scores: defaultdict[int, defaultdict[Hashable, float]] = defaultdict(lambda: defaultdict(float))
        node_ids = {node_id for (node_id, _), row in self._rows.items() if row.score}
        for (node_id, partner_id), row in self._rows.items():
            if node_id in node_ids:
                scores[node_id][None if partner_id is None else get_account(partner_id)] += row.score
        return sorted(
            node_id
            for node_id, by_account in scores.items()
            if by_account.pop(None, 0.0) >= MAX_SCORE or _estimate_total(by_account.values()) >= MAX_SCORE
        )

    def remove_node(self, node_id: int) -> None:
        """Forget the pairs of a suspended node, whose failures then no longer count against its partners."""
        self._remove_rows(lambda pair, _: node_id in pair)

    def _remove_rows(self, is_removed: Callable[[Pair, Row], bool]) -> None:
        for pair in [pair for pair, row in self._rows.items() if is_removed(pair, row)]:
            del self._rows[pair]


def _estimate_total(scores: Collection[float]) -> float:
    """Extrapolate from the lower half: either party can cause a pair's failures, but few partners are dishonest."""
    lower_half = sorted(scores)[: -max(MIN_IGNORED_COUNT, len(scores) // 2)]
    return len(scores) * statistics.fmean(lower_half or [0.0])
