"""Traversal of real kernel NATs in network namespaces."""

import itertools
import os

import pytest

from benchmarks.nat.topology import is_supported, run_in_namespace
from swarmpipe.transport import attachment, port_mapping
from tests.transport.network import Echo, add_subflows, call_until_success

pytestmark = pytest.mark.skipif(not is_supported(), reason="needs root, namespaces, nftables and miniupnpd")


@pytest.fixture
def swarm(tmp_path):
    from benchmarks.nat.nodes import create_swarm

    with create_swarm(f"swarmpipe-test-{os.getpid()}", tmp_path) as swarm:
        yield swarm


def test_every_pair_of_router_kinds_connects_by_the_cheapest_method(swarm):
    kinds = ["open", "preserving", "symmetric", "rejecting"]
    nodes = swarm.start_nodes(kinds * 2)
    assert [node.contact.reachability for node in nodes[:4]] == ["open", "punchable", "relayed", "punchable"]
    assert [node.contact.host for node in nodes] == [node.home.public_address for node in nodes]
    pairs = list(itertools.product(nodes[:4], nodes[4:]))
    message = Echo(os.urandom(100_000))
    calls = [client.loop.start(client.call(server.contact, message, Echo, 30)) for client, server in pairs]
    assert [call.result() for call in calls] == [message] * len(pairs)
    for client, server in pairs:
        pair = {client.home.kind, server.home.kind}
        if "open" in pair or "rejecting" not in pair:
            is_relayed = client.get_connection(server.contact.node_id).stream.is_relayed
            assert is_relayed == ("open" not in pair and "symmetric" in pair), pair


@pytest.mark.parametrize("kinds", [("preserving", "preserving"), ("open", "symmetric"), ("symmetric+ipv6",) * 2])
def test_subflows_pass_the_routers_as_their_connection_did(swarm, kinds):
    client, server = swarm.start_nodes(list(kinds), forwards_traffic=True)
    connection = client.loop.run(client.connect(server.contact))
    for expected_count in (1, 9):
        client.loop.run(add_subflows(client, connection, expected_count))
    message = Echo(os.urandom(1_000_000))
    assert client.loop.run(connection.call(message, Echo, 30)) == message


def set_translation(home, statement):
    rules = f'flush chain ip router postrouting; add rule ip router postrouting oifname "wan" {statement}'
    run_in_namespace(home.edge_namespace, "nft", rules)


@pytest.mark.parametrize("keeps_nat_entry", [False, True])
def test_contact_stays_valid_after_the_public_address_changes(swarm, fast_sweeps, monkeypatch, keeps_nat_entry):
    monkeypatch.setattr(attachment, "KEEPALIVE_INTERVAL_S", 0.2)
    client, server = swarm.start_nodes(["preserving", "preserving"])
    if keeps_nat_entry:  # the kernel deletes the entries of a removed address only for masquerade, not for snat
        set_translation(server.home, f"snat to {server.home.public_address}")
    client.loop.run(client.connect(server.contact))
    set_translation(server.home, "masquerade")
    swarm.topology.change_address(server.home)
    client.loop.run(call_until_success(client, server.contact))
    assert client.get_connection(server.contact.node_id).remote_host == server.home.public_address


def is_relayed(client, server):
    assert client.loop.run(client.call(server.contact, Echo(b"x"), Echo, 30)) == Echo(b"x")
    return client.get_connection(server.contact.node_id).stream.is_relayed


def test_upnp_opens_a_symmetric_router_until_the_node_closes(swarm, monkeypatch):
    monkeypatch.setattr(port_mapping, "SEARCH_TIMEOUT_S", 3)
    monkeypatch.setattr(port_mapping, "REQUEST_TIMEOUT_S", 30)
    server, client = swarm.start_nodes(["symmetric+upnp", "symmetric"], maps_port=True)
    (unmapped,) = swarm.start_nodes(["symmetric+upnp"])
    assert [node.contact.reachability for node in (server, client, unmapped)] == ["open", "relayed", "relayed"]
    assert not is_relayed(client, server)
    assert not swarm.relay.introduction_counts

    def is_mapped():
        return "dnat" in run_in_namespace(server.home.edge_namespace, "nft", "list", "ruleset")

    assert is_mapped()
    server.loop.run(server.close())
    assert not is_mapped()


def test_mapped_nodes_behind_one_router_reach_each_other(swarm, monkeypatch):
    """The router does not loop its public address back to the LAN."""
    monkeypatch.setattr(port_mapping, "SEARCH_TIMEOUT_S", 3)
    monkeypatch.setattr(port_mapping, "REQUEST_TIMEOUT_S", 30)
    home = swarm.topology.add_home("preserving+upnp")
    client, server = swarm.start_nodes([home, home], maps_port=True)
    assert client.contact.reachability == server.contact.reachability == "open"
    assert is_relayed(client, server)


def test_ipv6_connects_symmetric_routers_through_their_firewalls(swarm):
    client, server, ipv4_server = swarm.start_nodes(["symmetric+ipv6", "symmetric+ipv6", "symmetric"])
    assert not is_relayed(client, server)
    assert client.get_connection(server.contact.node_id).remote_host.startswith("2001:db8:")
    assert is_relayed(client, ipv4_server)
