"""Introductions and circuits on loopback. A listen_port at which nobody answers stands for a NAT."""

import asyncio
import os
import time

import msgspec
import pytest

from swarmpipe.protocol.contact import Contact
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.testbed.shaper import LinkSettings, ShapedLink
from swarmpipe.transport import circuits
from swarmpipe.transport.circuits import CIRCUIT_MAGIC
from swarmpipe.transport.endpoint import Priority
from swarmpipe.transport.relay import Relay
from tests.transport.network import Echo, Note, issue_credentials, wait_until


async def start_relay(network, port=0, rate_mbps=None):
    relay = Relay(issue_credentials(network.authority, network.directory, 30, "relay"), rate_mbps)
    network.endpoints.append(relay.endpoint)
    relay.contact = Contact(30, "127.0.0.1", await relay.listen("127.0.0.1", port))
    return relay


async def start_hidden_node(network, node_id, relay, **options):
    endpoint = await network.start_node(node_id, **options)
    contact = await endpoint.discover_contact(0, [relay.contact], "")
    assert contact.reachability == "punchable"
    endpoint.contact = msgspec.structs.replace(contact, reachability="relayed")
    return endpoint


def test_repeated_discovery_skips_the_probe_and_survives_an_outage_of_the_relay(network):
    async def run_case():
        relay, node = await start_relay(network), await network.start_node(100)
        contact = await node.discover_contact(0, [relay.contact], "")
        probe_byte_count = node.sent_bytes["ProbeReachability"]
        assert await node.discover_contact(0, [relay.contact], "") == contact
        assert node.sent_bytes["ProbeReachability"] == probe_byte_count
        await relay.endpoint.close()
        assert await node.discover_contact(0, [relay.contact], "") == msgspec.structs.replace(contact, host="")

    network.run(run_case)


def test_open_node_is_recognized_and_reaches_a_hidden_one_in_reverse(network):
    async def run_case():
        relay, client = await start_relay(network), await network.start_node(100)
        assert await client.discover_contact(5, [], "example") == Contact(100, "example", 5)
        dead_relay = Contact(31, "127.0.0.1", 0)
        contact = await client.discover_contact(client.contact.port, [dead_relay, relay.contact], "")
        assert contact == msgspec.structs.replace(client.contact, relay=relay.contact), "its address is private"
        fallback = await client.discover_contact(client.contact.port, [dead_relay], "")
        assert fallback == Contact(100, "", client.contact.port, "open", dead_relay)
        server = await start_hidden_node(network, 101, relay)
        assert await client.call(server.contact, Echo(b"x"), Echo, 30) == Echo(b"x")
        assert await server.call(server.contact, Echo(b"x"), Echo, 30) == Echo(b"x")
        assert relay.introduction_counts == {"reverse": 1}
        with pytest.raises(UnavailableError, match="node 102 is not attached"):
            await client.connect(msgspec.structs.replace(server.contact, node_id=102))

    network.run(run_case)


@pytest.mark.parametrize("run_loop", [run_event_loop, asyncio.run])
def test_circuit_carries_capped_and_counted_traffic(network, fast_sweeps, run_loop):
    async def run_case():
        relay = await start_relay(network, rate_mbps=80)
        client, server = [await start_hidden_node(network, node_id, relay) for node_id in (100, 101)]
        message = Echo(os.urandom(2_000_000))
        started_at = time.monotonic()
        assert await client.call(server.contact, message, Echo, 30, Priority.TENSOR) == message
        assert time.monotonic() - started_at > 0.35
        await wait_until(lambda: min(client.relayed_byte_count, server.relayed_byte_count) > 2_000_000)
        assert relay.switch.forwarded_bytes == pytest.approx({100: 2_000_000, 101: 2_000_000}, rel=0.01)
        await server.close()
        await wait_until(lambda: client.get_connection(101) is None and not relay.switch.circuits)

    network.run(run_case, run_loop)


def test_circuit_works_under_the_shaper(network):
    async def run_case():
        relay = await start_relay(network)
        links = [ShapedLink(LinkSettings(name, 40, 200, 20)) for name in "ab"]
        client, server = [await start_hidden_node(network, 100 + i, relay, link=links[i]) for i in range(2)]
        await client.call(server.contact, Note(1, bytes(100_000)), type(None), 30)
        assert len(server.notes) == 1

    network.run(run_case)


def test_nodes_reattach_after_a_relay_restart(network):
    async def run_case():
        relay = await start_relay(network)
        client, server = [await start_hidden_node(network, node_id, relay) for node_id in (100, 101)]
        circuit = await client.connect(server.contact)
        await relay.endpoint.close()
        await wait_until(lambda: circuit.is_closed)
        relay = await start_relay(network, relay.contact.port)
        await wait_until(lambda: relay.endpoint.get_connection(101))
        assert await client.call(server.contact, Echo(), Echo, 30) == Echo()

    network.run(run_case)


def test_circuits_need_a_token_and_are_bounded(network, monkeypatch):
    monkeypatch.setattr(circuits, "MAX_NODE_CIRCUIT_COUNT", 1)

    async def run_case():
        relay = await start_relay(network)
        reader, writer = await asyncio.open_connection("127.0.0.1", relay.contact.port)
        writer.write(CIRCUIT_MAGIC + bytes(16))
        assert await asyncio.wait_for(reader.read(), 30) == b""
        writer.close()
        client, first, second = [await start_hidden_node(network, node_id, relay) for node_id in (100, 101, 102)]
        await client.connect(first.contact)
        with pytest.raises(UnavailableError, match="node 100 already has 1 circuits"):
            await client.connect(second.contact)
        with pytest.raises(UserError, match="role=worker, not relay"):
            Relay(client.credentials, None)

    network.run(run_case)


def test_peer_without_a_route_to_a_global_address_reaches_it_through_a_relay(network, monkeypatch):
    """An IPv6-only peer has no route to an IPv4 address. A closed port stands for that here."""
    monkeypatch.setattr("ipaddress.IPv4Address.is_global", True)

    async def run_case():
        relay, node, peer = await start_relay(network), await network.start_node(100), await network.start_node(101)
        contact = await node.discover_contact(node.contact.port, [relay.contact], "")
        async with await asyncio.start_server(lambda *_: None, "127.0.0.1", 0) as server:
            closed_port = server.sockets[0].getsockname()[1]
        assert await peer.call(msgspec.structs.replace(contact, port=closed_port), Echo(b"x"), Echo, 30) == Echo(b"x")

    network.run(run_case)
