"""Calls to whichever coordinator can answer, over real sockets."""

import asyncio
import time

import pytest

from swarmpipe.runlog.client import ATTEMPT_TIMEOUT_S, CoordinatorClient
from swarmpipe.runtime.errors import UnavailableError
from tests.transport.network import ROLES, Echo, Network


def test_silent_coordinator_delays_neither_a_first_call_nor_one_during_an_election(tmp_path):
    network, received = Network(tmp_path), []

    async def run_case():
        silent, follower, successor = [await network.start_node(node_id, "coordinator") for node_id in (1, 2, 3)]
        election_time = time.monotonic() + 0.8

        def handle_request(connection, message, is_leader=False):
            received.append(message.payload)
            if not is_leader or time.monotonic() < election_time:
                raise UnavailableError("this coordinator is not the leader")
            return message

        silent.register(Echo, lambda _, message: asyncio.sleep(60, received.append(message.payload)), ROLES)
        follower.register(Echo, handle_request, ROLES)
        successor.register(Echo, lambda *arguments: handle_request(*arguments, is_leader=True), ROLES)
        endpoint = await network.start_node(21, "admin")
        client = CoordinatorClient(endpoint, [silent.contact, follower.contact, successor.contact])
        assert await client.call(Echo(b"first"), Echo) == Echo(b"first")
        assert time.monotonic() < election_time - 0.8 + ATTEMPT_TIMEOUT_S and len(received) >= 3
        with pytest.raises(UnavailableError, match=r"no coordinator answered.*not the leader"):
            await CoordinatorClient(endpoint, [follower.contact]).call(Echo(), Echo, timeout_s=0.3)

    network.run(run_case)
