"""Circuits through volunteers, on loopback. Forwarders are at 127.0.0.2, so they share no host with the other nodes."""

import asyncio
import os
import random
import time

import pytest

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport import attachment, forwarders, relay, traversal
from swarmpipe.transport.circuits import CircuitSwitch
from swarmpipe.transport.endpoint import Priority
from swarmpipe.transport.forwarders import ForwarderTable, Pair
from swarmpipe.transport.relay_messages import Introduction, KeepAttached
from tests.transport.network import Echo, wait_until
from tests.transport.test_relay import start_hidden_node, start_relay

HOSTS = ("192.0.2.1", "192.0.2.2")


@pytest.fixture(autouse=True)
def allow_slow_machines(monkeypatch):
    monkeypatch.setattr(relay, "FORWARDER_TIMEOUT_S", 30)
    monkeypatch.setattr(traversal, "FORWARDER_HANDSHAKE_TIMEOUT_S", 30)
    monkeypatch.setattr(attachment, "KEEPALIVE_INTERVAL_S", 1000)
    monkeypatch.setattr(forwarders, "OFFER_LIFETIME_S", 1000)


async def start_nodes(network):
    """The relay's rate allows it no circuit of its own while a forwarder exists."""
    lab_relay = await start_relay(network, rate_mbps=0.9)
    forwarder = await network.start_node(102, host="0.0.0.0", forwards_traffic=True)
    await forwarder.discover_contact(forwarder.contact.port, [lab_relay.contact], "")
    await wait_until(lambda: len(lab_relay.forwarders) == 1)
    lab_relay.forwarders.record_offer(102, ("127.0.0.2", forwarder.contact.port), time.monotonic())
    return lab_relay, forwarder, *[await start_hidden_node(network, node_id, lab_relay) for node_id in (100, 101)]


def test_volunteer_carries_and_counts_the_circuits_beyond_the_relays_rate(network):
    async def run_case():
        lab_relay, forwarder, client, server = await start_nodes(network)
        message = Echo(os.urandom(200_000))
        assert await client.call(server.contact, message, Echo, 30, Priority.TENSOR) == message
        assert forwarder.sent_bytes["Forwarded"] == pytest.approx(400_000, rel=0.05)
        assert not lab_relay.switch.forwarded_bytes

    network.run(run_case)


def test_no_volunteer_comes_between_a_worker_and_the_lab(network):
    async def run_case():
        lab_relay, forwarder, _, server = await start_nodes(network)
        admin = await start_hidden_node(network, 21, lab_relay, role="admin")
        assert await admin.call(server.contact, Echo(), Echo, 30) == Echo()
        assert lab_relay.switch.forwarded_bytes and not forwarder.sent_bytes["Forwarded"]

    network.run(run_case)


def test_relay_takes_over_within_the_dial_from_a_forwarder_that_drops_circuits(network, monkeypatch):
    async def run_case():
        lab_relay, forwarder, client, server = await start_nodes(network)
        join_circuit = CircuitSwitch.join_circuit

        def join_only_at_the_relay(switch, token, transport, early_data):
            join_circuit(switch, token if switch is lab_relay.switch else b"", transport, early_data)

        monkeypatch.setattr(CircuitSwitch, "join_circuit", join_only_at_the_relay)
        assert await client.call(server.contact, Echo(), Echo, 30) == Echo()
        assert lab_relay.introduction_counts == {"circuit": 3}
        assert lab_relay.switch.forwarded_bytes and not forwarder.sent_bytes["Forwarded"]

    network.run(run_case)


def test_pair_moves_to_the_relay_after_two_circuits_with_a_timeout(network, fast_sweeps):
    async def run_case():
        lab_relay, _, client, server = await start_nodes(network)
        for _ in range(2):
            connection = await client.connect(server.contact)
            assert not lab_relay.switch.circuits
            report_bytes = client.sent_bytes["CircuitFailed"]
            with pytest.raises(UnavailableError):
                await connection.call(Echo(delay_s=0.3), Echo, 0.01, Priority.AVERAGING)
            await wait_until(lambda: client.sent_bytes["CircuitFailed"] > report_bytes)  # noqa: B023
        await client.connect(server.contact)
        assert lab_relay.switch.circuits

    network.run(run_case)


def test_node_that_does_not_forward_makes_no_offer(network):
    async def run_case():
        lab_relay, node = await start_relay(network), await network.start_node(100)
        await node.discover_contact(node.contact.port, [lab_relay.contact], "")
        hidden = await start_hidden_node(network, 101, lab_relay, forwards_traffic=True)
        await wait_until(lambda: hidden.sent_bytes["KeepAttached"])
        await hidden.call(lab_relay.contact, KeepAttached(), type(None), 30)
        assert len(lab_relay.forwarders) == 0

    network.run(run_case)


@pytest.mark.parametrize("host", ["::1", "fe80::1", "fd00::1", "::ffff:127.0.0.1", "127.0.0.1", "localhost"])
def test_peer_cannot_direct_an_ipv6_punch_at_a_local_address(host):
    with pytest.raises(UnavailableError, match="not a global IPv6 address"):
        asyncio.run(traversal._punch_hole(None, Introduction(100, "punch_ipv6", host, 9)))


def create_table(forwarder_count):
    table = ForwarderTable(random.Random(1))
    for node_id in range(forwarder_count):
        table.record_offer(node_id, (f"198.51.100.{node_id}", 1), 0)
    return table


def run_circuits(table, is_failing):
    """Assign 2,000 circuits of distinct pairs, and return the forwarders of the last 500."""
    node_ids = []
    for first_id in range(1000, 5000, 2):
        forwarder = table.assign_forwarder(Pair((first_id, first_id + 1)), HOSTS, 0)
        if is_failing(forwarder.node_id):
            table.record_failure(first_id, first_id + 1, forwarder.address, 0)
        node_ids.append(forwarder.node_id)
    return set(node_ids[-500:])


def test_failing_forwarder_is_excluded_even_after_a_new_offer():
    table = create_table(20)
    assert run_circuits(table, lambda node_id: node_id == 7) == set(range(20)) - {7}
    table.record_offer(7, ("198.51.100.7", 2), 1)
    assert len(table) == 19
    table.record_offer(7, ("198.51.100.7", 2), forwarders.EXCLUSION_S)
    assert len(table) == 20


def test_failures_everywhere_exclude_at_most_a_quarter():
    assert len(run_circuits(create_table(20), lambda node_id: True)) == 15


def test_reports_of_unassigned_circuits_are_ignored():
    table = create_table(1)
    for reporter_id in range(100, 200):
        table.record_failure(reporter_id, 99, ("198.51.100.0", 1), 0)
    assert table.assign_forwarder(Pair((100, 99)), HOSTS, 0).node_id == 0


def test_forwarder_needs_a_recent_offer_another_host_and_the_same_address_family():
    table, pair = create_table(1), Pair((100, 101))
    assert table.assign_forwarder(pair, ("198.51.100.0", HOSTS[0]), 0) is None
    assert table.assign_forwarder(pair, ("2001:db8::1", HOSTS[0]), 0) is None
    assert table.assign_forwarder(pair, HOSTS, 0) is not None
    assert table.assign_forwarder(pair, HOSTS, forwarders.OFFER_LIFETIME_S) is None


def test_offers_of_departed_forwarders_do_not_displace_a_current_one():
    table, now = create_table(200), forwarders.OFFER_LIFETIME_S
    table.record_offer(7, ("198.51.100.7", 1), now)
    assert {table.assign_forwarder(Pair((1000, peer_id)), HOSTS, now).node_id for peer_id in range(2000, 2020)} == {7}
    assert len(table) == 1
