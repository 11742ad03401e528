"""Finds the nodes that fail more often than their peers, from outcomes that nobody can prove; journal/blame.md."""

from collections import Counter, defaultdict
from collections.abc import Callable, Hashable
from dataclasses import dataclass

TOLERATED_FAILURE_SHARE = 0.1  # A node may fail this much more often than the others.
MAX_SCORE = 2.0  # A step adds less than 1, so a crash, whose failures span two steps, stays below this score.
RETENTION_STEPS = 32  # A pair is forgotten after this many steps without an outcome.

Pair = tuple[int, int | None]  # A node id, and the id of the other party or None for the supervisor.


@dataclass(slots=True)
class Row:
    score: float = 0.0
    step: int = 0  # The latest step with an outcome.


class OutcomeTable:
    """The outcomes of one activity by node pair, with a cumulative sum (CUSUM) test for each pair.

    Each step adds the pair's share of failures to its score, less the share among all pairs without that node. An
    outage makes those pairs fail too, and so raises no score.
    """

    def __init__(self) -> None:
        self._rows: defaultdict[Pair, Row] = defaultdict(Row)
        self._outcome_counts: Counter[Pair] = Counter()  # Both counters cover the current step.
        self._failure_counts: Counter[Pair] = Counter()

    def add_outcomes(self, pair: Pair, outcome_count: int, failure_count: int) -> None:
        if outcome_count:
            self._outcome_counts[pair] += outcome_count
            self._failure_counts[pair] += failure_count

    def close_step(self, step: int) -> None:
        shares = {pair: self._failure_counts[pair] / count for pair, count in self._outcome_counts.items()}
        shares_by_node: defaultdict[int | None, list[float]] = defaultdict(list)
        for pair, share in shares.items():
            for party_id in pair:
                shares_by_node[party_id].append(share)
        total = sum(shares.values())
        baselines = {key: (total - sum(own)) / max(1, len(shares) - len(own)) for key, own in shares_by_node.items()}
        for pair, share in shares.items():
            row = self._rows[pair]
            row.score, row.step = max(0.0, row.score + share - baselines[pair[0]] - TOLERATED_FAILURE_SHARE), step
        self._outcome_counts.clear()
        self._failure_counts.clear()
        self._remove_rows(lambda _, row: row.step + RETENTION_STEPS <= step)

    def list_failing_pairs(self) -> set[Pair]:
        return {pair for pair, row in self._rows.items() if row.score >= MAX_SCORE}

    def list_unreliable_ids(self, get_account: Callable[[int], Hashable]) -> list[int]:
        """Return the nodes that fail with the supervisor, or with most of their partners' accounts and at least two.

        Either party can cause a pair's failures, but an honest node has few dishonest partners.
        """
        failing_pairs = self.list_failing_pairs()
        verdicts: dict[int, dict[Hashable, bool]] = {node_id: {} for node_id, _ in failing_pairs}
        for node_id, partner_id in self._rows if verdicts else ():
            if node_id in verdicts and partner_id is not None:
                by_account, account = verdicts[node_id], get_account(partner_id)
                by_account[account] = by_account.get(account, True) and (node_id, partner_id) in failing_pairs
        return sorted(
            node_id
            for node_id, by_account in verdicts.items()
            if (node_id, None) in failing_pairs or sum(by_account.values()) > max(1, len(by_account) / 2)
        )

    def remove_node(self, node_id: int) -> None:
        """Forget the pairs of a suspended node, whose failures then no longer count against its partners."""
        self._remove_rows(lambda pair, _: node_id in pair)

    def _remove_rows(self, is_removed: Callable[[Pair, Row], bool]) -> None:
        for pair in [pair for pair, row in self._rows.items() if is_removed(pair, row)]:
            del self._rows[pair]
