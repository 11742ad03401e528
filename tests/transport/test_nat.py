"""Traversal of real kernel NATs in network namespaces."""

import itertools
import os

import pytest

from benchmarks.nat.topology import is_supported
from swarmpipe.transport import traversal
from tests.transport.network import Echo, call_until_success

pytestmark = pytest.mark.skipif(not is_supported(), reason="needs root, network namespaces and nftables")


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


def test_contact_stays_valid_after_the_public_address_changes(swarm, fast_sweeps, monkeypatch):
    monkeypatch.setattr(traversal, "KEEPALIVE_INTERVAL_S", 0.2)
    client, server = swarm.start_nodes(["preserving", "preserving"])
    client.loop.run(client.connect(server.contact))
    swarm.topology.change_address(server.home)
    client.loop.run(call_until_success(client, server.contact))
    assert client.get_connection(server.contact.node_id).remote_host == server.home.public_address
