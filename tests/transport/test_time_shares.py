"""Expensive messages of one peer take a bounded share of the receiver's time, on any number of connections."""

import asyncio
import os
import time

import msgspec
import pytest

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport import input_scheduler
from swarmpipe.transport.certificates import ANONYMOUS_PEER, create_anonymous_context
from swarmpipe.transport.circuits import READ_BYTES
from swarmpipe.transport.connection import Connection, NodeState
from swarmpipe.transport.handshake import open_stream
from swarmpipe.transport.input_scheduler import ClassLimits, TimeLimit
from swarmpipe.transport.relay_messages import Introduction, ObservedAddress, ProbeReachability, RequestIntroduction
from swarmpipe.transport.scheduler import Scheduler
from swarmpipe.transport.stream import Stream
from tests.transport.network import Echo, Note, add_subflows, wait_until
from tests.transport.test_relay import start_hidden_node, start_relay

HANDLER_S = 0.004
MESSAGE_COUNT = 48
BURST_S = 0.01
STRICT_LIMIT, NO_LIMIT = TimeLimit(0.2, BURST_S), TimeLimit(1.0, 1.0)


class Work(msgspec.Struct, frozen=True):
    index: int


def set_limits(monkeypatch, peer=NO_LIMIT, total=NO_LIMIT):
    for name in ("ANONYMOUS_LIMITS", "WORKER_LIMITS", "LAB_LIMITS"):
        monkeypatch.setattr(input_scheduler, name, ClassLimits(peer, total))


def register_work(server, is_async=False):
    """Return the list that receives (index, start time) of each handled Work."""
    records = []

    def handle_work(connection, message):
        records.append((message.index, time.perf_counter()))
        time.sleep(HANDLER_S)

    async def handle_work_later(connection, message):
        await asyncio.sleep(0)
        handle_work(connection, message)

    server.register(Work, handle_work_later if is_async else handle_work, ["worker", "admin", "anonymous"])
    return records


def assert_strict_share(records, unpaid_count=2):
    """A slow machine only lengthens the span. The last unpaid_count handlers may precede their wait."""
    min_span_s = ((len(records) - unpaid_count) * HANDLER_S - BURST_S) / STRICT_LIMIT.share
    assert records[-1][1] - records[0][1] > 0.9 * min_span_s


async def connect_anonymously(contact):
    node = NodeState(Scheduler(None, None))
    return await open_stream(
        (contact.host, contact.port),
        lambda on_handshake: Stream(create_anonymous_context(), True, os.urandom(8), None, lambda _: 0.0, on_handshake),
        lambda stream: Connection(node, stream, ANONYMOUS_PEER, lambda _: None),
    )


@pytest.mark.parametrize("connection_count", [1, 4])
@pytest.mark.parametrize("role", ["anonymous", "worker", "admin"])
def test_peer_gets_its_share_on_any_number_of_connections(network, monkeypatch, role, connection_count):
    set_limits(monkeypatch, peer=STRICT_LIMIT)

    async def run_case():
        server, client = await network.start_node(1, "coordinator"), await network.start_node(100, role)
        records, address = register_work(server), (server.contact.host, server.contact.port)
        connections = [
            await (connect_anonymously(server.contact) if role == "anonymous" else client.open_connection(address, 1))
            for _ in range(connection_count)
        ]
        for index in range(MESSAGE_COUNT):
            connections[index % connection_count].send(Work(index))
        await wait_until(lambda: len(records) == MESSAGE_COUNT)
        assert_strict_share(records)
        for connection in connections:
            connection.close()

    network.run(run_case)


def test_peers_of_one_class_share_its_total(network, monkeypatch):
    set_limits(monkeypatch, total=STRICT_LIMIT)

    async def run_case():
        server = await network.start_node(1, "coordinator")
        records = register_work(server)
        connections = [await (await network.start_node(100 + index)).connect(server.contact) for index in range(12)]
        for index in range(MESSAGE_COUNT):
            connections[index % len(connections)].send(Work(index))
        await wait_until(lambda: len(records) == MESSAGE_COUNT)
        assert_strict_share(records)

    network.run(run_case)


def test_asynchronous_handler_is_charged_to_its_sender(network, monkeypatch):
    set_limits(monkeypatch, peer=STRICT_LIMIT)

    async def run_case():
        server, client = await network.start_node(1, "coordinator"), await network.start_node(100)
        records = register_work(server, is_async=True)
        for index in range(MESSAGE_COUNT):
            await client.call(server.contact, Work(index), type(None), 30)
        assert_strict_share(records)

    network.run(run_case)


def test_flood_does_not_precede_the_message_of_another_peer(network):
    async def run_case():
        server, client = await network.start_node(1, "coordinator"), await network.start_node(100)
        records = register_work(server)
        connection, flooding = await client.connect(server.contact), await connect_anonymously(server.contact)
        for index in range(200):
            flooding.send(Work(index))
        await wait_until(lambda: records)
        await connection.call(Work(-1), type(None), 30)
        assert [index for index, _ in records].index(-1) < 100
        flooding.close()

    network.run(run_case)


@pytest.mark.parametrize("subflow_count", [0, 8])
def test_delayed_input_arrives_complete_and_in_order(network, monkeypatch, subflow_count):
    set_limits(monkeypatch, peer=TimeLimit(0.2, 0.0))

    async def run_case():
        server, client = await network.start_node(101), await network.start_node(100)
        connection = await client.connect(server.contact)
        if subflow_count:
            await add_subflows(client, connection, subflow_count)
        notes = [Note(index, os.urandom(300_000 if index % 100 == 0 else 10)) for index in range(2000)]
        for note in notes:
            connection.send(note)
        await connection.call(Echo(), Echo, 60)
        assert server.notes == notes

    network.run(run_case)


def test_input_that_waits_when_its_sender_closes_is_still_handled(network, monkeypatch):
    set_limits(monkeypatch, peer=STRICT_LIMIT)

    async def run_case():
        server, client = await network.start_node(101), await network.start_node(100)
        records, connection = register_work(server), await client.connect(server.contact)
        for index in range(20):
            connection.send(Work(index))
        await client.close()
        await wait_until(lambda: len(records) == 20 and not server.connection_count)

    network.run(run_case)


def test_anonymous_connection_closes_when_too_much_of_its_input_waits(network):
    async def run_case():
        server = await network.start_node(1, "coordinator")
        register_work(server)
        connection = await connect_anonymously(server.contact)
        for index in range(20_000):
            connection.send(Work(index))
        with pytest.raises(UnavailableError, match="closed"):
            await connection.call(Work(-1), type(None), 30)

    network.run(run_case)


def test_circuit_forwards_within_the_share_of_its_sender(network, monkeypatch):
    set_limits(monkeypatch, peer=STRICT_LIMIT)

    async def run_case():
        relay, records = await start_relay(network), []
        client, server = [await start_hidden_node(network, node_id, relay) for node_id in (100, 101)]
        connection, charge_bytes = await client.connect(server.contact), relay.switch.charge_bytes

        def charge_bytes_slowly(end, byte_count):
            if end.node_id == 100:
                records.append((byte_count, time.perf_counter()))
                time.sleep(HANDLER_S)
            charge_bytes(end, byte_count)

        relay.switch.charge_bytes = charge_bytes_slowly
        message = Echo(os.urandom(MESSAGE_COUNT * READ_BYTES))
        assert await connection.call(message, Echo, 60) == message
        assert_strict_share(records)

    network.run(run_case)


def test_relay_limits_the_introductions_of_one_worker_to_another(network, monkeypatch):
    monkeypatch.setattr("swarmpipe.transport.relay.INTRODUCTION_LIMIT", TimeLimit(1e-6, 0.01))

    async def run_case():
        relay = await start_relay(network)
        flooder, other, target = [await start_hidden_node(network, node_id, relay) for node_id in (100, 101, 102)]
        request = RequestIntroduction(102, "circuit")
        with pytest.raises(UnavailableError, match="too many introductions"):
            for _ in range(20):
                await flooder.call(relay.contact, request, Introduction, 30)
        assert await other.call(target.contact, Echo(), Echo, 30) == Echo()

    network.run(run_case)


def test_port_probes_are_limited_for_each_node(network, monkeypatch):
    monkeypatch.setattr("swarmpipe.transport.relay.INTRODUCTION_COST_S", 0.01)  # a burst of 4, and then one in 16 s

    async def run_case():
        relay = await start_relay(network)
        flooder, other = [await start_hidden_node(network, node_id, relay) for node_id in (100, 101)]
        probes = (
            flooder.call(relay.contact, ProbeReachability(flooder.contact.port), ObservedAddress, 30) for _ in range(20)
        )
        replies = await asyncio.gather(*probes, return_exceptions=True)
        assert sum("too many probes" in str(reply) for reply in replies) >= 10
        await other.call(relay.contact, ProbeReachability(other.contact.port), ObservedAddress, 30)

    network.run(run_case)
