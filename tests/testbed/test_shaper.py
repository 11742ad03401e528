"""Load can only lengthen a transfer, so these tests assert lower bounds. benchmarks/shaper_accuracy.py has both."""

import asyncio
import socket
import time

import pytest

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.shaper import LinkSettings, ShapedLink, ShapedStream
from tests.transport.network import Echo, Network, Note, wait_until


@pytest.fixture
def network(tmp_path):
    return Network(tmp_path)


async def measure_duration(awaitable):
    started_at = time.monotonic()
    await awaitable
    return time.monotonic() - started_at


async def start_shaped_node(network, node_id, upload_mbps=None, download_mbps=None, rtt_ms=0, is_lab=False):
    link = ShapedLink(LinkSettings(str(node_id), upload_mbps, download_mbps, rtt_ms, is_lab))
    endpoint = await network.start_node(node_id, link=link)
    endpoint.link = link
    return endpoint


def test_round_trip_is_the_mean_and_a_dial_costs_two(network):
    async def run_case():
        client, server = (
            await start_shaped_node(network, 100, rtt_ms=50),
            await start_shaped_node(network, 101, rtt_ms=150),
        )
        assert await measure_duration(client.connect(server.contact)) > 0.195
        assert await measure_duration(client.call(server.contact, Echo(), Echo, 30)) > 0.097

    network.run(run_case)


def test_lab_pair_has_no_delay(network):
    async def run_case():
        client, server = [await start_shaped_node(network, i, rtt_ms=600_000, is_lab=True) for i in (100, 101)]
        assert await client.call(server.contact, Echo(), Echo, 30) == Echo()

    network.run(run_case)


def test_connections_share_the_upload_rate_and_it_can_change(network):
    async def run_case():
        client = await start_shaped_node(network, 100, upload_mbps=4000)
        servers = [await start_shaped_node(network, 101 + index) for index in range(5)]
        client.link.set_upload_mbps(40)
        calls = [client.call(server.contact, Note(0, bytes(400_000)), type(None), 30) for server in servers]
        assert await measure_duration(asyncio.gather(*calls)) > 0.41
        assert client.get_upload_rate() == 5e6

    network.run(run_case)


def test_connections_share_the_download_rate(network):
    async def run_case():
        server = await start_shaped_node(network, 100, download_mbps=40)
        clients = [await start_shaped_node(network, 101 + index) for index in range(2)]
        calls = [client.call(server.contact, Note(0, bytes(1_000_000)), type(None), 30) for client in clients]
        assert await measure_duration(asyncio.gather(*calls)) > 0.41

    network.run(run_case)


@pytest.mark.parametrize("is_set_at_sender", [False, True])
def test_one_way_partition_holds_one_direction_and_loses_nothing(network, is_set_at_sender):
    async def run_case():
        sender, receiver = await start_shaped_node(network, 100), await start_shaped_node(network, 101)
        await sender.call(receiver.contact, Echo(), Echo, 30)
        sender.link.set_blocked([], ["101"]) if is_set_at_sender else receiver.link.set_blocked(["100"], [])
        expected = [Note(index, bytes(200_000)) for index in range(5)]
        for note in expected:
            sender.send(receiver.contact, note)
        receiver.send(sender.contact, Note(9))
        await wait_until(lambda: sender.notes)
        await asyncio.sleep(0.1)
        assert receiver.notes == []
        sender.link.set_blocked([], [])
        receiver.link.set_blocked([], [])
        await wait_until(lambda: receiver.notes == expected)

    network.run(run_case)


def test_partition_blocks_dials_and_hides_a_close(network):
    async def run_case():
        isolated, dialler, connected = [await start_shaped_node(network, node_id) for node_id in (100, 101, 102)]
        await isolated.call(connected.contact, Echo(), Echo, 30)
        connection = isolated.get_connection(102)
        isolated.link.set_blocked(["101", "102"], ["101", "102"])
        await connected.close()
        with pytest.raises(UnavailableError, match="did not answer"):
            await dialler.connect(isolated.contact, 0.3)
        assert not connection.is_closed
        isolated.link.set_blocked([], [])
        await dialler.connect(isolated.contact)
        await wait_until(lambda: connection.is_closed)

    network.run(run_case)


@pytest.mark.filterwarnings("ignore::ResourceWarning")
def test_bytes_that_are_due_while_the_event_loop_closes_are_dropped():
    async def open_stream(connection):
        transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, sock=connection)
        return ShapedStream(ShapedLink(LinkSettings("worker", None, None, 0, False)), transport, None)

    loop, (connection, peer) = pytest.importorskip("uvloop").new_event_loop(), socket.socketpair()
    with connection, peer:
        stream = loop.run_until_complete(open_stream(connection))
        stream.start(b"")
        loop.close()
        stream.write(b"delayed", 0.0)
        connection.close()
        assert peer.recv(16) == b""
