"""What a flag and its overturn do to an account, with the production processes."""

from swarmpipe.runlog.entries import FlagOverturned
from tests.testbed.trust_cases import start_case


def test_flagged_account_does_not_return_under_a_new_key(tmp_path):
    with start_case(tmp_path, "returning_cheater") as case:
        case.wait_for_flag()
        case.wait_for_steps(6)
        assert any(machine.is_wiped for machine in case.world.workers)
        assert len(case.list_cheater_ids()) == 1


def test_overturned_flag_of_a_memory_fault_is_final(tmp_path):
    with start_case(tmp_path, "memory_fault", {"audit_rate": 1.0}, start_s=5.0) as case:
        world = case.world
        (machine,) = (machine for machine in world.workers if machine.node.cheat)
        machine.handle_crash = lambda error: world.kill_machine(machine, is_silent=False)  # it keeps its key
        case.wait_for_flag()
        case.wait_for_steps(2)
        case.operate_run(FlagOverturned(*case.list_cheater_ids()))
        world.start_machine(machine)
        case.wait_for_steps(6)
        assert case.oracle.entry_counts["NodesFlagged"] == 1
        assert case.sum_credit(case.list_cheater_ids()) > 0
