"""A volunteer may reach every coordinator but the leader."""

import asyncio
from unittest import mock

from swarmpipe.operations.volunteer_messages import AppealStatement, FileAppeal, NodeAccount
from swarmpipe.operations.volunteer_service import VolunteerService
from swarmpipe.protocol.signing import Signer


def test_follower_passes_an_appeal_to_the_leader():
    signer, reply = Signer(100, bytes(32)), NodeAccount(["line"], None)
    coordinator = mock.Mock(index=0, log_error="", is_leader=False)
    coordinator.state.leader_index, coordinator.state.nodes = 1, {100: signer}
    coordinator.lab.description.coordinators = ["follower", "leader"]
    coordinator.endpoint.call = mock.AsyncMock(return_value=reply)
    request, connection = FileAppeal(signer.sign(AppealStatement("text"))), mock.Mock(peer=mock.Mock(role="anonymous"))
    assert (
        asyncio.run(
            VolunteerService(coordinator, mock.AsyncMock(return_value=coordinator.state))._handle_appeal(
                connection, request
            )
        )
        == reply
    )
    assert coordinator.endpoint.call.call_args.args[:2] == ("leader", request)
