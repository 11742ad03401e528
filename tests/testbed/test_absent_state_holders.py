"""Promise 1: an optimizer state survives a short absence of its holders, and a long one does not block training."""

import pytest

from tests.testbed.copy_cases import start_copy_case


def count_lost_states(case):
    lineages = [stage.optimizer for stage in case.state.stages]
    return sum(item.reset_count for item in lineages), sum(item.rollback_count for item in lineages)


@pytest.mark.parametrize("partition_s", [3.0, 6.0, 20.0])
def test_partition_of_the_only_coordinator_loses_no_state(tmp_path, partition_s):
    with start_copy_case(tmp_path, [8, 3]) as case:
        case.wait_for_steps(3)
        restore_links = case.faults.cut_links(case.world.coordinators, case.world.workers)
        case.advance_time(partition_s)
        restore_links()
        case.wait_for_steps(3)
        assert count_lost_states(case) == (0, 0)


@pytest.mark.parametrize("restarts_coordinator", [False, True])
def test_workers_that_restart_one_after_another_lose_no_state(tmp_path, restarts_coordinator):
    with start_copy_case(tmp_path, [8, 3]) as case:
        case.wait_for_steps(3)
        machines = case.world.coordinators * restarts_coordinator + case.list_workers(0)
        case.remove_machines(machines)
        case.advance_time(20.0)
        for machine in machines:
            case.restart_machines([machine])
            case.advance_time(2.0)
        case.wait_for_steps(3)
        assert count_lost_states(case) == (0, 0)


def test_holders_that_never_return_delay_one_step(tmp_path):
    with start_copy_case(tmp_path, [8, 3]) as case:
        case.wait_for_steps(3)
        case.remove_machines(case.list_workers(0)[3:])
        start_time = case.world.scheduler.now
        case.wait_for_steps(3)
        assert case.world.scheduler.now - start_time < 20.0
        case.wait_for_steps(2)
        assert all(tile.aggregator_id for tile in case.state.stages[0].optimizer.tiles)


def test_lasting_partition_among_the_workers_loses_no_state(tmp_path):
    with start_copy_case(tmp_path, [10, 3]) as case:
        case.wait_for_steps(3)
        separated = case.list_workers(0)[3:]
        restore_links = case.faults.cut_links(separated, [item for item in case.world.workers if item not in separated])
        case.advance_time(30.0)
        lineage = case.state.stages[0].optimizer
        case.wait_until(lambda: all(tile.aggregator_id for tile in lineage.tiles), lambda: "every tile's update", 30.0)
        restore_links()
        case.wait_for_steps(3)
        assert count_lost_states(case) == (0, 0)
