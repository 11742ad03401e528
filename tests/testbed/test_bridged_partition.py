"""A partition among workers in which some replicas of each stage reach both sides."""

import itertools

import pytest

from tests.testbed.copy_cases import start_copy_case

MAX_SAVE_DELAY_S = 18.0  # of docs/reference/guarantees.md, for a complete partition
DURATION_S = 120.0


def measure_save_delays(directory, side_count, bridge_count, duration_s=DURATION_S):
    with start_copy_case(directory, replica_counts=[2 * side_count + bridge_count] * 2) as case:
        case.wait_for_steps(2)
        first, second = case.list_workers(0)[: 2 * side_count], case.list_workers(1)[: 2 * side_count]
        case.faults.cut_links(first[:side_count] + second[:side_count], first[side_count:] + second[side_count:])
        case.advance_time(duration_s)
        save_times = [*case.oracle.save_times, case.world.scheduler.now]
    return [later - earlier for earlier, later in itertools.pairwise(save_times)]


@pytest.mark.parametrize(("bridge_count", "duration_s"), [(1, DURATION_S), (3, 50.0)])
def test_bridged_partition_delays_no_save_longer_than_a_complete_one(tmp_path, bridge_count, duration_s):
    delays_s = measure_save_delays(tmp_path, 3, bridge_count, duration_s)
    assert max(delays_s) <= MAX_SAVE_DELAY_S and sum(delays_s[-5:]) <= MAX_SAVE_DELAY_S
