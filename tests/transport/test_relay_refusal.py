"""A relay's refusal of a dial is no answer of the dialled node."""

import msgspec
import pytest

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.errors import RefusedError
from tests.transport.network import Echo
from tests.transport.test_relay import start_hidden_node, start_relay


def test_call_to_a_node_that_is_not_attached_is_not_refused_by_that_node(network):
    async def run_case():
        relay, client = await start_relay(network), await network.start_node(100)
        contact = msgspec.structs.replace((await start_hidden_node(network, 101, relay)).contact, node_id=102)
        with pytest.raises(UnavailableError, match="node 102 is not attached") as raised:
            await client.call(contact, Echo(b"x"), Echo, 30)
        assert not isinstance(raised.value, RefusedError)

    network.run(run_case)
