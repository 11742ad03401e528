"""A partition among workers in which one replica of each stage reaches both sides."""

import itertools

import pytest

from tests.testbed.copy_cases import start_copy_case

MAX_SAVE_DELAY_S = 18.0  # of docs/reference/guarantees.md, for a complete partition
DURATION_S = 120.0


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="replay-4: a survey finds one side, so none is isolated")
def test_bridged_partition_delays_no_save_longer_than_a_complete_one(tmp_path):
    with start_copy_case(tmp_path, replica_counts=[7, 7]) as case:
        case.wait_for_steps(2)
        first, second = case.list_workers(0), case.list_workers(1)
        case.faults.cut_links(first[:3] + second[:3], first[3:6] + second[3:6])
        case.advance_time(DURATION_S)
        save_times = [*case.oracle.save_times, case.world.scheduler.now]
    assert max(later - earlier for earlier, later in itertools.pairwise(save_times)) <= MAX_SAVE_DELAY_S
