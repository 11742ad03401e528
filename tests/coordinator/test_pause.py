"""The leader's part of a pause."""

import asyncio
from unittest import mock

import pytest

from swarmpipe.coordinator.leader.service import LeaderService
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.coordinator.test_lifecycle import create_prepared, create_state
from tests.runlog.test_state import create_record, save_step


@pytest.mark.parametrize("pause_phase", ["unsent", "in transit", "arrived"])
def test_leader_commits_only_records_whose_supervisors_have_read_the_pause(pause_phase):
    state, lab = create_state(), mock.MagicMock()
    apply_entry(state, entries.RolesAssigned(0, [1, 1]))
    lab.credentials.peer.node_id = FIRST_COORDINATOR_ID

    async def propose_entry():
        service = LeaderService(lab, state, mock.Mock(), mock.Mock(), mock.Mock(), {}, mock.Mock(), float)

        def reach_phase(phase):
            if phase == pause_phase:
                apply_entry(state, entry := entries.PauseChanged(True))
                service.handle_entry(entry, [])

        reach_phase("unsent")
        messages = [create_prepared(state, create_record(state, index, [0]), state.entry_count) for index in range(2)]
        reach_phase("in transit")
        for message in messages:
            service.handle_prepared(FIRST_COORDINATOR_ID + 1, message)
        reach_phase("arrived")
        return service.leader.propose_entry(0.0, 0.0)

    assert bool(asyncio.run(propose_entry())) == (pause_phase == "unsent")


def test_repeated_pause_permits_no_second_step():
    state = create_state()
    apply_entry(state, entries.PauseChanged(True))
    assert state.find_record_fault(create_record(state, 0)) == ""
    save_step(state)
    apply_entry(state, entries.PauseChanged(True))
    assert state.find_record_fault(create_record(state, 0)) == "the operator paused the run"


@pytest.mark.parametrize("second_entry", [entries.PauseChanged(True), entries.HeldoutMeasured(1, 9.0, "diverged")])
def test_pause_for_a_divergence_permits_one_step(second_entry):
    state = create_state()
    apply_entry(state, entries.HeldoutMeasured(0, 9.0, "diverged"))
    assert state.pause_entry_count == state.entry_count
    save_step(state)
    apply_entry(state, second_entry)
    assert state.find_record_fault(create_record(state, 0)) == "diverged"
