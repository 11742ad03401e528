"""The statistical test for failures that nobody can prove."""

import itertools
import random
from collections.abc import Callable, Iterable

import pytest

from swarmpipe.coordinator.offenses import EDGE_SAMPLE_COUNT
from swarmpipe.coordinator.outcome_table import RETENTION_STEPS, OutcomeTable, Pair

NODE_IDS, PARTNER_IDS = range(12), range(100, 106)
OBSERVED_PAIRS: list[Pair] = [(node_id, None) for node_id in NODE_IDS]
REPORTED_PAIRS: list[Pair] = list(itertools.product(NODE_IDS, PARTNER_IDS))


def run_steps(table: OutcomeTable, steps: Iterable[int], pairs: list[Pair], has_failed: Callable[..., bool]) -> None:
    for step in steps:
        for pair in pairs:
            table.add_outcome(pair, has_failed(*pair))
        table.close_step(step)


def list_unreliable_ids(table: OutcomeTable, get_account: Callable[[int], object] = str) -> list[int]:
    return [node_id for node_id, score in table.compute_scores(get_account).items() if score >= 1]


def test_third_failed_step_marks_node_despite_long_history() -> None:
    table = OutcomeTable()
    run_steps(table, range(100), OBSERVED_PAIRS, lambda *_: False)
    run_steps(table, range(100, 102), OBSERVED_PAIRS, lambda node_id, _: node_id == 3)
    assert list_unreliable_ids(table) == []
    run_steps(table, [102], OBSERVED_PAIRS, lambda node_id, _: node_id == 3)
    assert list_unreliable_ids(table) == [3]


def test_many_failures_in_one_step_count_once() -> None:
    table = OutcomeTable()
    for _ in range(1000):
        table.add_outcome((3, None), has_failed=True)
    table.close_step(0)
    assert table.list_failing_pairs() == set()


def test_outage_marks_no_node() -> None:
    table = OutcomeTable()
    run_steps(table, range(100), OBSERVED_PAIRS, lambda *_: True)
    assert list_unreliable_ids(table) == []


def test_random_failures_mark_no_node() -> None:
    table, generator = OutcomeTable(), random.Random(0)
    for step in range(2000):
        run_steps(table, [step], REPORTED_PAIRS, lambda *_: generator.random() < 0.02)
        assert list_unreliable_ids(table) == []


def test_half_of_partners_cannot_frame_node() -> None:
    table = OutcomeTable()
    run_steps(table, range(100), REPORTED_PAIRS, lambda node_id, partner_id: node_id == 3 and partner_id < 103)
    assert table.list_failing_pairs() == {(3, 100), (3, 101), (3, 102)}
    assert list_unreliable_ids(table) == []


def test_two_of_three_partners_cannot_frame_node() -> None:
    table = OutcomeTable()
    run_steps(table, range(100), [(3, 100), (3, 101), (3, 102)], lambda _, partner_id: partner_id < 102)
    assert list_unreliable_ids(table) == []


def test_partners_of_one_account_count_once() -> None:
    table = OutcomeTable()
    run_steps(table, range(8), REPORTED_PAIRS, lambda node_id, partner_id: node_id == 3 and partner_id < 104)
    assert list_unreliable_ids(table) == [3]
    assert list_unreliable_ids(table, lambda partner_id: max(103, partner_id)) == []


def test_pair_without_outcomes_is_forgotten() -> None:
    table = OutcomeTable()
    run_steps(table, range(3), REPORTED_PAIRS, lambda *pair: pair == (3, 100))
    table.close_step(1 + RETENTION_STEPS)
    assert table.list_failing_pairs() == {(3, 100)}
    table.close_step(2 + RETENTION_STEPS)
    assert table.list_failing_pairs() == set()


def test_new_partners_in_each_step_do_not_hide_failures() -> None:
    table = OutcomeTable()
    for step in range(3):
        assert list_unreliable_ids(table) == []
        run_steps(table, [step], [(3, 100 + 6 * step + index) for index in range(6)], lambda *_: True)
    assert list_unreliable_ids(table) == [3]


def test_one_outcome_per_step_needs_five_failed_steps() -> None:
    table = OutcomeTable()
    for step in range(5):
        assert list_unreliable_ids(table) == []
        run_steps(table, [step], [(3, 100 + step)], lambda *_: True)
    assert list_unreliable_ids(table) == [3]


def test_frequent_failures_of_all_nodes_mark_none_although_outcomes_are_few() -> None:
    table, generator = OutcomeTable(), random.Random(0)
    pairs = [pair for pair in REPORTED_PAIRS if pair[1] < 103]
    for step in range(2000):
        run_steps(table, [step], generator.sample(pairs, 8), lambda *_: generator.random() < 0.2)
        assert list_unreliable_ids(table) == []


def test_failure_rate_of_five_percent_marks_node() -> None:
    table, generator = OutcomeTable(EDGE_SAMPLE_COUNT), random.Random(0)
    run_steps(table, range(300), 2 * REPORTED_PAIRS, lambda node_id, _: node_id == 3 and generator.random() < 0.05)
    assert list_unreliable_ids(table) == [3]


@pytest.mark.parametrize(
    ("failed_steps", "failed_count", "expected_ids"),
    [(range(195, 200), 1, []), (range(0, 200, 10), 5, [3])],
    ids=["short_stalls", "every_tenth_step"],
)
def test_edges_are_judged_by_their_mean_failure_rate(
    failed_steps: range, failed_count: int, expected_ids: list[int]
) -> None:
    table = OutcomeTable(EDGE_SAMPLE_COUNT)
    for step in range(200):
        for pair, index in itertools.product(REPORTED_PAIRS, range(5)):
            table.add_outcome(pair, pair[0] == 3 and step in failed_steps and index < failed_count)
        table.close_step(step)
    assert list_unreliable_ids(table) == expected_ids
