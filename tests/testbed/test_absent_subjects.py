"""The referee judges an accusation from the auditor's copy of the evidence, if its subject has left for good."""

import pytest

from swarmpipe.coordinator.audit.check import read_progress
from tests.testbed.trust_cases import start_case


@pytest.mark.parametrize("strategy", ["random_update", "label_flip", "bad_aggregate"])
def test_forger_that_leaves_after_a_failed_audit_is_flagged(tmp_path, strategy):
    with start_case(tmp_path, strategy, {"screening": False, "audit_rate": 1.0}, replica_count=6) as case:
        world, (referee,), (cheater_id,) = case.world, case.world.referees, case.list_cheater_ids()
        world.kill_machine(referee, is_silent=False)

        def is_accused():
            checks = case.state.ledger.get_balance(cheater_id).open_checks.values()
            return any(read_progress(check).attestations for check in checks)

        case.wait_until(is_accused, lambda: "a failed audit", 30.0)
        world.kill_machine(world.machines[case.state.nodes[cheater_id].account], is_silent=False)
        world.start_machine(referee)
        case.wait_for_flag()
    assert list(case.state.flags) == [cheater_id]
