"""Which changes of a member's contact end its session."""

import pytest

from swarmpipe.protocol.contact import FIRST_RELAY_ID, Contact
from tests.coordinator.scripted_stage import ScriptedStage


@pytest.mark.parametrize("reachability", ["open", "punchable", "relayed"])
@pytest.mark.parametrize(("port", "keeps_session"), [(1, True), (2, False)])
def test_another_relay_keeps_the_session_and_another_address_ends_it(reachability, port, keeps_session):
    stage = ScriptedStage()
    node_id, script = next(iter(stage.members.items()))

    def register_member(port, relay_id):
        contact = Contact(node_id, "", port, reachability, Contact(relay_id, "", 1))
        stage.supervisor.roster.register(contact, script.get_host_id(), script.incarnation)
        assert stage.supervisor.members[node_id].contact == contact
        return stage.supervisor.members[node_id]

    assert (register_member(1, FIRST_RELAY_ID) is register_member(port, FIRST_RELAY_ID + 1)) == keeps_session
