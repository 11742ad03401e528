"""A stage that a partition has left without three hosts on either side gets another replica."""

from tests.testbed.copy_cases import start_copy_case


def assert_split_stage_saves(tmp_path, timeout_s):
    with start_copy_case(tmp_path, replica_counts=[6, 4], rebalance_after_s=10.0) as case:
        case.wait_for_steps(1)
        minority = case.list_workers(1)[:2]
        case.faults.cut_links(minority, [machine for machine in case.world.workers if machine not in minority])
        case.advance_time(10.0)
        step = case.state.step
        case.advance_time(timeout_s)
    assert case.state.step > step


def test_larger_side_of_a_partition_refills_a_split_stage(tmp_path):
    assert_split_stage_saves(tmp_path, 90.0)
