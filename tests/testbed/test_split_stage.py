"""A stage that a partition has left without three hosts on either side gets another replica."""

from tests.testbed.copy_cases import start_copy_case


def test_larger_side_of_a_partition_refills_a_split_stage_within_ten_steps(tmp_path):
    with start_copy_case(tmp_path, replica_counts=[6, 4], rebalance_after_s=10.0) as case:
        case.wait_for_steps(1)
        minority = case.list_workers(1)[:2]
        case.faults.cut_links(minority, [machine for machine in case.world.workers if machine not in minority])
        case.advance_time(10.0)
        step = case.state.step
        case.advance_time(10.0)
    assert case.state.step > step


def test_stage_that_is_split_only_internally_is_refilled(tmp_path):
    with start_copy_case(tmp_path, replica_counts=[6, 4], rebalance_after_s=10.0) as case:
        case.wait_for_steps(1)
        case.faults.cut_links(case.list_workers(1)[:2], case.list_workers(1)[2:])
        case.advance_time(10.0)
        step = case.state.step
        case.advance_time(90.0)
    assert case.state.step > step
