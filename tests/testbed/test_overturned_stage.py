"""Admission refuses an overturned node's passes up to its flag's step, so a stage of such nodes needs empty steps."""

from unittest import mock

import pytest

from swarmpipe.coordinator.leader.decisions import Leader
from swarmpipe.runlog.entries import Flag, FlagOverturned
from tests.testbed.copy_cases import start_copy_case


@pytest.mark.parametrize("flag_count", [2, 3])
def test_saving_continues_after_the_flags_of_a_whole_stage_are_overturned(tmp_path, flag_count):
    with start_copy_case(tmp_path) as case:
        case.wait_for_steps(2)
        machines = case.list_workers(1)[:flag_count]
        node_ids = [machine.worker.node_id for machine in machines]
        case.remove_machines(machines)
        propose_flags = Leader._propose_flags

        def propose_false_flags(leader):
            leader.pending_flags = {key: Flag(key, "a faulty referee", bytes(32)) for key in node_ids}
            return propose_flags(leader)

        with mock.patch.object(Leader, "_propose_flags", propose_false_flags):
            case.wait_until(lambda: len(case.state.flags) == flag_count, lambda: "the flags")
        for node_id in node_ids:
            case.operate_run(FlagOverturned(node_id))
        step = case.state.step
        case.restart_machines(machines)
        case.advance_time(40.0)
    assert case.state.step >= step + 2
    assert all(stage.worker_count for stage in case.state.stages)
