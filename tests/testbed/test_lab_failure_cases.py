"""Failures of the lab at the end of a run, which must neither cost nor buy pay. The checker judges each."""

from swarmpipe.runlog.entries import FinishRequested
from swarmpipe.testbed.checker.check import check_run
from swarmpipe.testbed.simulation.network import Partition
from tests.testbed.trust_cases import start_case


def wait_for_entry(case, name):
    case.wait_until(lambda: case.oracle.entry_counts[name], lambda: name)


def test_outage_during_the_settlement_voids_no_credit(tmp_path):
    with start_case(tmp_path, "zero_update", {"audit_rate": 1.0}, probability=0.0) as case:
        world = case.world
        case.oracle.listeners.remove(case.boundary.check_entry)  # It expects no penalty without faults.
        case.wait_for_steps(2)
        case.operate_run(FinishRequested())
        wait_for_entry(case, "TrainingEnded")
        lab = world.coordinators + world.referees
        world.network.partitions += [Partition(lab, world.workers), Partition(world.workers, lab)]
        world.scheduler.run_until(world.scheduler.now + 95)
        world.network.partitions.clear()
        wait_for_entry(case, "RunFinished")
    assert check_run(tmp_path) == []
    assert not any(case.state.ledger.get_credit(node_id).void for node_id in case.state.nodes)


def test_dispute_survives_a_restart_of_the_lab_during_the_settlement(tmp_path):
    with start_case(tmp_path, "zero_update", {"probation_audit_rate": 0.02}, start_s=5.0) as case:
        world = case.world
        case.oracle.listeners.remove(case.boundary.check_entry)
        world.kill_machine(*world.referees, is_silent=False)
        case.wait_for_steps(8)
        case.operate_run(FinishRequested())
        wait_for_entry(case, "TrainingEnded")
        world.kill_machine(*world.coordinators, is_silent=False)
        for machine in world.coordinators + world.referees:
            world.start_machine(machine)
        wait_for_entry(case, "RunFinished")
    assert check_run(tmp_path) == []
    assert case.sum_credit(case.list_cheater_ids()) == 0


def test_dispute_waits_for_a_referee_that_is_cut_off_from_all_workers(tmp_path):
    settings = {"probation_audit_rate": 0.0, "audit_rate": 1e-9}
    with start_case(tmp_path, "zero_update", settings, start_s=7.0) as case:
        world = case.world
        case.oracle.listeners.remove(case.boundary.check_entry)
        case.wait_for_steps(1)
        world.network.partitions += [Partition(world.referees, world.workers), Partition(world.workers, world.referees)]
        case.wait_for_steps(8)
        case.operate_run(FinishRequested())
        wait_for_entry(case, "TrainingEnded")
        world.scheduler.run_until(world.scheduler.now + 120)
        world.network.partitions.clear()
        wait_for_entry(case, "RunFinished")
    assert list(case.state.flags) == case.list_cheater_ids() and not case.list_events("audit_unverified")
