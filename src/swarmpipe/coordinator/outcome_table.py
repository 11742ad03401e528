"""Finds the nodes that fail more often than their peers, from outcomes that nobody can prove; journal/blame.md."""

import math
import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Hashable, Mapping
from dataclasses import dataclass

ODDS_RATIO = 8  # Scores are log-likelihood ratios for this many times the odds of failure that the peers have.
MIN_FAILURE_RATE = 0.01  # Among peers that never fail, a score then grows from a failure rate of 3.3% on.
MAX_PAIR_SCORE = 5.5  # A step of only failures adds at most 2.
MAX_NODE_SCORE = 9.0
MAX_STEP_SCORE = 4.05  # of a node, because a crash causes failures in two steps
MIN_IGNORED_COUNT = 2  # This many accounts cannot get a node suspended, even if it has few other partners.
BASELINE_STEPS = 8
RETENTION_STEPS = 32  # A pair is forgotten after this many steps without an outcome.

Pair = tuple[int, int | None]  # A node id, and the id of the other party or None for the supervisor.


@dataclass(slots=True)
class Row:
    score: float = 0.0
    node_score: float = 0.0  # This is the pair's part of its node's score.
    step: int = 0  # The pair had its latest outcome in this step.


class FailureShares:
    """The sums of one step's failure rates, in which every pair has the same weight, however much it reports."""

    def __init__(self, shares: Mapping[Pair, float]) -> None:
        self._total, self._count = sum(shares.values()), len(shares)
        self._shares_by_party: defaultdict[int | None, list[float]] = defaultdict(list)
        for pair, share in shares.items():
            for party_id in pair:
                self._shares_by_party[party_id].append(share)

    def sum_other_pairs(self, node_id: int) -> tuple[float, int]:
        """Return the sum of the rates and the number of the pairs without node_id."""
        own = self._shares_by_party.get(node_id, ())
        return self._total - sum(own), self._count - len(own)


class OutcomeTable:
    """The outcomes of one activity by node pair, with a risk-adjusted cumulative sum (CUSUM) test for each pair.

    The baseline is the failure rate among all pairs without the tested node. An outage makes those pairs fail too, and
    so raises no score. A pair's outcomes in one step count as one sample, and those of all pairs of a node as at most
    max_sample_count.
    """

    def __init__(self, max_sample_count: float = math.inf) -> None:
        self._max_sample_count = max_sample_count
        self._rows: defaultdict[Pair, Row] = defaultdict(Row)
        self._history: deque[FailureShares] = deque(maxlen=BASELINE_STEPS)
        self._outcome_counts: Counter[Pair] = Counter()  # Both counters cover the current step.
        self._failure_counts: Counter[Pair] = Counter()

    def add_outcome(self, pair: Pair, has_failed: bool) -> None:
        self._outcome_counts[pair] += 1
        self._failure_counts[pair] += has_failed

    def close_step(self, step: int) -> None:
        ratios = self._compute_likelihood_ratios()
        partner_counts = Counter(node_id for node_id, _ in ratios)
        increments: defaultdict[int, float] = defaultdict(float)  # by node id
        for (node_id, _), ratio in ratios.items():
            increments[node_id] += max(0.0, ratio)
        for pair, ratio in ratios.items():
            row = self._rows[pair]
            divisor = max(1.0, increments[pair[0]] / MAX_STEP_SCORE, partner_counts[pair[0]] / self._max_sample_count)
            row.score, row.step = max(0.0, row.score + ratio), step
            row.node_score = row.score if row.score >= MAX_PAIR_SCORE else max(0.0, row.node_score + ratio / divisor)
        self._outcome_counts.clear()
        self._failure_counts.clear()
        self._remove_rows(lambda _, row: row.step + RETENTION_STEPS <= step)

    def list_failing_pairs(self) -> set[Pair]:
        return {pair for pair, row in self._rows.items() if row.score >= MAX_PAIR_SCORE}

    def compute_scores(self, get_account: Callable[[int], Hashable]) -> dict[int, float]:
        """Return the positive scores by node id, as shares of their limit.

        A score adds the failures that the supervisor observed to those that most partners' accounts have in common.
        """
        scores = {node_id: 0.0 for (node_id, _), row in self._rows.items() if row.score}
        by_account: defaultdict[int, defaultdict[Hashable, float]] = defaultdict(lambda: defaultdict(float))
        for (node_id, partner_id), row in self._rows.items():
            if node_id not in scores:
                continue
            if partner_id is None:
                scores[node_id] = row.score / MAX_PAIR_SCORE
            else:
                by_account[node_id][get_account(partner_id)] += row.node_score
        for node_id, account_scores in by_account.items():
            scores[node_id] += _estimate_total(account_scores.values()) / MAX_NODE_SCORE
        return {node_id: score for node_id, score in sorted(scores.items()) if score}

    def restore_score(self, node_id: int, score: float, step: int) -> None:
        """Continue from a result of compute_scores, which an earlier supervisor logged in step."""
        self._rows[node_id, None] = Row(score * MAX_PAIR_SCORE, step=step)

    def remove_node(self, node_id: int) -> None:
        """Forget the pairs of a suspended node, whose failures then no longer count against its partners."""
        self._remove_rows(lambda pair, _: node_id in pair)

    def _compute_likelihood_ratios(self) -> dict[Pair, float]:
        """Return the logarithm of each pair's ratio in the current step, and add that step to the baselines."""
        shares = {pair: self._failure_counts[pair] / count for pair, count in self._outcome_counts.items()}
        self._history.append(FailureShares(shares))
        node_ids = {node_id for node_id, _ in shares}
        costs = {node_id: math.log1p((ODDS_RATIO - 1) * self._estimate_baseline(node_id)) for node_id in node_ids}
        return {pair: math.log(ODDS_RATIO) * share - costs[pair[0]] for pair, share in shares.items()}

    def _estimate_baseline(self, node_id: int) -> float:
        """The latest step shows an outage, and the earlier ones a rate that few outcomes would miss."""
        totals, counts = zip(*(shares.sum_other_pairs(node_id) for shares in self._history), strict=True)
        return float(max(MIN_FAILURE_RATE, totals[-1] / max(1, counts[-1]), sum(totals) / max(1, sum(counts))))

    def _remove_rows(self, is_removed: Callable[[Pair, Row], bool]) -> None:
        for pair in [pair for pair, row in self._rows.items() if is_removed(pair, row)]:
            del self._rows[pair]


def _estimate_total(scores: Collection[float]) -> float:
    """Extrapolate from the lower half: either party can cause a pair's failures, but few partners are dishonest."""
    lower_half = sorted(scores)[: -max(MIN_IGNORED_COUNT, len(scores) // 2)]
    return len(scores) * statistics.fmean(lower_half or [0.0])
