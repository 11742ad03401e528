"""The groups of a link survey, and the side that is selected from them."""

import pytest

from swarmpipe.coordinator.supervisor.sides import ProbeResult, group_replicas, select_side
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus

SAVED_STEP = 5


def create_results(*sides):
    """Every node has probed all others, and reached those with which it shares a side."""
    node_ids = set().union(*sides)
    reached = {key: set().union(*(side for side in sides if key in side)) for key in node_ids}
    return {key: ProbeResult(reached[key] - {key}, node_ids - reached[key]) for key in node_ids}


def select_from_results(results, lagging_ids=(), paused_ids=()):
    """A node's stage index is its id divided by 100."""
    statuses = []
    for index in range(max(results) // 100 + 1):
        own = {key: result for key, result in results.items() if key // 100 == index}
        steps = {key: SAVED_STEP - (key in lagging_ids) for key in own}
        replicas = [
            ReplicaStatus(Contact(key, "", 1), str(key), steps[key], 1.0, "working", is_paused=key in paused_ids)
            for key in own
        ]
        statuses.append(StageStatus(index, replicas, "", 0.0, 0.0, groups=group_replicas(own)))
    return select_side(statuses, SAVED_STEP)


SMALL_SIDE = {1, 2, 3, 101, 102, 103}
LARGE_SIDE = {*range(4, 61), *range(104, 108)}
INCOMPLETE_SIDE = LARGE_SIDE - {104, 105}


def test_side_with_three_hosts_in_every_stage_is_preferred_to_a_larger_one():
    assert select_from_results(create_results(SMALL_SIDE, INCOMPLETE_SIDE), SMALL_SIDE) == SMALL_SIDE


def test_colluders_that_feign_a_partition_are_not_selected():
    assert select_from_results(create_results(SMALL_SIDE, LARGE_SIDE)) == LARGE_SIDE


def test_colluders_that_refuse_only_their_own_stage_are_not_selected():
    results = create_results({1, 2, 3, *range(104, 108)}, LARGE_SIDE)
    assert select_from_results(results) == LARGE_SIDE


def test_side_with_the_saved_step_is_preferred():
    assert select_from_results(create_results(SMALL_SIDE, LARGE_SIDE), LARGE_SIDE) == SMALL_SIDE


def test_side_whose_replicas_of_one_stage_are_all_paused_is_not_preferred():
    results = create_results(SMALL_SIDE, LARGE_SIDE)
    assert select_from_results(results, SMALL_SIDE, paused_ids=range(104, 108)) == SMALL_SIDE
    assert select_from_results(results, paused_ids=range(104, 107)) == LARGE_SIDE


def test_largest_side_is_selected_for_a_refill_unless_it_has_too_few_replicas():
    assert select_from_results(create_results(SMALL_SIDE - {1}, INCOMPLETE_SIDE)) == INCOMPLETE_SIDE
    assert select_from_results(create_results({1, 2, 101, 102, 103}, {3, 4, 104})) is None


def test_node_that_falsely_reports_every_link_does_not_merge_the_sides():
    results = create_results(SMALL_SIDE, INCOMPLETE_SIDE)
    results[4] = ProbeResult(set(results) - {4}, set())
    assert select_from_results(results) == SMALL_SIDE


def test_minority_that_refuses_one_replica_does_not_isolate_it():
    results = create_results({1, 2, 3, 101, 102, 103}, {2, 3, 4, 5, 101, 102, 103})
    assert select_from_results(results) == set(results)


@pytest.mark.parametrize("refused_ids", [{4}, {4, 5, 6}])
def test_minority_that_refuses_replicas_isolates_none_although_it_could_be_a_side(refused_ids):
    honest_ids = {*range(4, 10), 101, 102, 103}
    results = create_results(honest_ids, honest_ids - refused_ids | {1, 2, 3})
    assert select_from_results(results) == set(results)


def test_empty_stage_isolates_no_other_stage():
    results = create_results({*range(1, 12), 201, 202, 203})
    assert select_from_results(results) == set(results)
