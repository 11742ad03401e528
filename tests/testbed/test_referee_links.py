"""One broken link of a referee neither voids honest credit nor prevents a flag or the end of the run."""

import pytest

from swarmpipe.runlog.entries import RollbackRequested
from swarmpipe.testbed.scenario import CheaterGroup
from tests.testbed.copy_cases import start_copy_case


@pytest.mark.parametrize("referee_count", [1, 2])
def test_stage_leaves_a_supervisor_without_a_link_to_its_referees(tmp_path, referee_count):
    cheaters = [CheaterGroup(strategy="random_update", stage=0, start_s=10.0)]
    with start_copy_case(tmp_path, 4, referee_count, cheaters, coordinator_count=3, audit_rate=0.5) as case:
        world, entry_count = case.world, case.oracle.entry_counts["RolesAssigned"]
        case.faults.cut_links([world.coordinators[case.state.supervisor_indices[0]]], world.referees)
        case.wait_for_flag(60.0)
        case.finish_run(60.0)
        assert case.oracle.entry_counts["RolesAssigned"] == entry_count + 1
        assert [key for key in case.state.nodes if case.state.ledger.get_credit(key).void] == case.list_cheater_ids()


@pytest.mark.parametrize("role", ["supervisor", "leader"])
def test_run_finishes_although_a_link_to_the_referee_fails_at_its_end(tmp_path, role):
    with start_copy_case(tmp_path, 4, coordinator_count=3, audit_rate=1.0) as case:
        case.wait_for_steps(3)
        world, (subject, *others) = case.world, case.list_workers(0)
        index = case.state.leader_index if role == "leader" else case.state.supervisor_indices[0]
        case.faults.cut_links([world.coordinators[index]], world.referees)
        case.faults.cut_links([subject], others)  # Only the referee can audit the last update of subject.
        case.finish_run(120.0)
        assert not any(case.state.ledger.get_credit(key).void for key in case.state.nodes)


def test_leader_without_a_link_to_the_referee_accepts_a_rollback(tmp_path):
    with start_copy_case(tmp_path, coordinator_count=3) as case:
        case.wait_for_steps(3)
        case.faults.cut_links([case.world.coordinators[case.state.leader_index]], case.world.referees)
        case.operate_run(RollbackRequested(1))
        case.wait_until(lambda: case.state.rollbacks, lambda: "the rollback", 60.0)


def test_outage_of_the_referee_moves_no_stage(tmp_path):
    with start_copy_case(tmp_path, coordinator_count=3) as case:
        case.pause_run()
        world, entry_count = case.world, case.oracle.entry_counts["RolesAssigned"]
        case.advance_time(10.0)
        restore_links = case.faults.cut_links(world.coordinators, world.referees)
        case.advance_time(25.0)
        restore_links()
        case.advance_time(25.0)
        assert case.oracle.entry_counts["RolesAssigned"] == entry_count
