"""Lasting partitions among workers, in which only the smaller side has three hosts in every stage."""

import itertools

import pytest

from tests.testbed.copy_cases import start_copy_case


def wait_for_work(case, machines, timeout_s):
    """Wait until a later step has saved work of each of machines, and three steps have had work in every stage."""
    node_ids, trained_steps = {machine.worker.node_id for machine in machines}, []

    def record_work(entry, records):
        if records and all(record.has_work for record in records):
            trained_steps.append(entry.step)
            node_ids.difference_update(work.node_id for record in records for work in record.work if work.updates)

    case.oracle.listeners.append(record_work)
    case.wait_until(lambda: len(trained_steps) >= 3 and not node_ids, lambda: f"work of {node_ids}", timeout_s)


@pytest.mark.parametrize("replica_counts", [[16, 3], [4, 16]])
def test_three_hosts_in_every_stage_train_and_the_others_return_after_the_partition(tmp_path, replica_counts):
    with start_copy_case(tmp_path, replica_counts=replica_counts) as case:
        case.wait_for_steps(2)
        side = [*case.list_workers(0)[:3], *case.list_workers(1)[:3]]
        others = [machine for machine in case.world.workers if machine not in side]
        heal_links = case.faults.cut_links(side, others)
        case.advance_time(40.0)
        wait_for_work(case, side, 60.0)
        heal_links()
        wait_for_work(case, others, 120.0)
        case.boundary.check_credit()
    assert not (case.state.flags or case.oracle.findings.list_violations())


def test_three_connected_hosts_of_sixteen_save_while_the_other_links_of_their_stage_are_down(tmp_path):
    with start_copy_case(tmp_path, replica_counts=[3, 16]) as case:
        case.wait_for_steps(2)
        replicas = case.list_workers(1)
        for index in range(3, len(replicas)):
            case.faults.cut_links([replicas[index]], replicas[:index])
        case.advance_time(20.0)
        wait_for_work(case, replicas[:3], 60.0)


def measure_max_save_gap_s(case, duration_s):
    case.advance_time(duration_s)
    save_times = [*case.oracle.save_times, case.world.scheduler.now]
    return max(later - earlier for earlier, later in itertools.pairwise(save_times))


def test_bridged_partition_delays_no_save_longer_than_a_complete_one(tmp_path):
    with start_copy_case(tmp_path, replica_counts=[7, 7]) as case:
        case.wait_for_steps(2)
        first, second = case.list_workers(0), case.list_workers(1)
        case.faults.cut_links(first[:3] + second[:3], first[3:6] + second[3:6])
        assert measure_max_save_gap_s(case, 120.0) <= 18.0
    assert case.state.step >= 2 + 120 / 6  # Only the first round waits for its timeout of 6 s.


def test_partition_with_a_small_side_delays_no_save_beyond_57_seconds(tmp_path):
    with start_copy_case(tmp_path, replica_counts=[3, 23]) as case:
        case.wait_for_steps(2)
        case.advance_time(1.0)
        case.faults.cut_links(case.list_workers(0) + case.list_workers(1)[:3], case.list_workers(1)[3:])
        assert measure_max_save_gap_s(case, 114.0) <= 57.0
