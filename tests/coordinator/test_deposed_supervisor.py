"""Workers keep only the evidence that their current supervisor lists, so a deposed one must have no effect."""

import asyncio
from unittest import mock

import pytest

from swarmpipe.coordinator.leader.service import LeaderService
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.protocol.session_messages import Register, RegisterReply, Welcome
from swarmpipe.runlog import entries
from swarmpipe.runlog.messages import RecordAudits
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.coordinator.test_lifecycle import create_prepared, create_state
from tests.runlog.test_state import create_record
from tests.transport.network import Network, wait_until
from tests.worker.test_session import CONFIG, VIEW, start_coordinator, start_session


@pytest.mark.parametrize("order", ["current", "deposed before the arrival", "deposed after the arrival"])
@pytest.mark.parametrize("entry_type", [entries.AuditsRecorded, entries.StepSaved])
def test_leader_logs_only_what_the_current_supervisor_has_sent(entry_type, order):
    asyncio.run(check_proposal(entry_type, order))


async def check_proposal(entry_type, order):
    state, endpoint, lab = create_state(), mock.Mock(), mock.MagicMock()
    apply_entry(state, entries.RolesAssigned(0, [1, 1]))
    lab.credentials.peer.node_id = FIRST_COORDINATOR_ID
    service = LeaderService(lab, state, mock.Mock(), mock.Mock(), endpoint, {}, mock.Mock(), float)
    handlers = {call.args[0]: call.args[1] for call in endpoint.register.call_args_list}
    messages = [RecordAudits(entries.AuditsRecorded.create(1, entries.AuditOutcomes()), state.entry_count)]
    if entry_type is entries.StepSaved:
        messages = [create_prepared(state, create_record(state, index, [0])) for index in range(2)]

    def depose_supervisor():
        apply_entry(state, entry := entries.RolesAssigned(0, [1, 2]))
        service.handle_entry(entry, [])

    if order == "deposed before the arrival":
        depose_supervisor()
    for message in messages:
        handlers[type(message)](mock.Mock(peer=mock.Mock(node_id=FIRST_COORDINATOR_ID + 1)), message)
    if order == "deposed after the arrival":
        depose_supervisor()
    proposal = service.leader.propose_entry(0.0, 0.0)
    assert bool(proposal and isinstance(proposal[0], entry_type)) == (order == "current")


def test_worker_tells_each_supervisor_how_long_the_log_of_its_previous_one_was(tmp_path):
    network, coordinators, entry_counts = Network(tmp_path), [], []

    def handle_register(connection, message):
        entry_counts.append(message.entry_count)
        return RegisterReply(Welcome(CONFIG, 0, b"", message.contact, coordinators, VIEW), entry_count=7)

    async def run_case():
        coordinator = await start_coordinator(network, 1)
        coordinators.append(coordinator.contact)
        coordinator.register(Register, handle_register, ["worker"])
        session, task = await start_session(network, [coordinator], ["host"])
        await asyncio.wait_for(session.wait_until_registered(), 30)
        session.register_again()
        await wait_until(lambda: len(entry_counts) >= 2)
        task.cancel()

    network.run(run_case)
    assert entry_counts[:2] == [0, 7]
