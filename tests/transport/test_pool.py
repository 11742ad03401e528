import asyncio
import gc
import sys
import time
import weakref

import msgspec
import pytest

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.shaper import LinkSettings, ShapedLink
from swarmpipe.transport import endpoint as endpoint_module
from swarmpipe.transport import pool
from swarmpipe.transport.input_scheduler import ITERATION_S
from tests.transport.network import Echo, Note, wait_until


def create_link(name, rtt_ms=20):
    return ShapedLink(LinkSettings(name, None, None, rtt_ms))


def test_simultaneous_dials_drop_no_call_and_converge_on_one_connection(network, fast_sweeps, monkeypatch):
    monkeypatch.setattr(pool, "IDLE_TIMEOUT_S", 0.5)

    async def run_case():
        first, second = [await network.start_node(100 + i, link=create_link(f"n{i}")) for i in range(2)]
        closed = []
        first.on_close = closed.append
        async with asyncio.timeout(30):
            while not closed:
                calls = [a.call(b.contact, Echo(b"x", 0.01), Echo, 30) for a, b in [(first, second), (second, first)]]
                assert await asyncio.gather(*calls) == [Echo(b"x", 0.01)] * 2
        assert closed[0].is_retiring

    network.run(run_case)


def test_inbound_connection_serves_calls_in_the_other_direction(network):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        await client.call(server.contact, Echo(), Echo, 30)
        await server.call(client.contact, Echo(), Echo, 30)
        await client.call(client.contact, Note(1), type(None), 30)
        assert (server.connection_count, client.notes) == (1, [Note(1)])

    network.run(run_case)


def test_idle_connection_closes_but_one_with_a_pending_call_stays(network, fast_sweeps, monkeypatch):
    monkeypatch.setattr(pool, "IDLE_TIMEOUT_S", 0.2)

    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        connection = await client.connect(server.contact)
        await connection.call(Echo(delay_s=1.6), Echo, 30)  # longer than DEAD_SWEEP_COUNT sweeps, too
        await wait_until(lambda: client.connection_count == server.connection_count == 0)
        assert connection.is_retiring

    network.run(run_case)


def test_message_that_crosses_a_retirement_is_delivered(network, fast_sweeps):
    async def run_case():
        client, server = [await network.start_node(100 + i, link=create_link(f"n{i}", 60)) for i in range(2)]
        await client.call(server.contact, Echo(), Echo, 30)
        server.get_connection(100).retire()
        client.send(server.contact, Note(1, bytes(100_000)))
        await client.call(server.contact, Echo(delay_s=0.2), Echo, 30)
        await wait_until(lambda: client.connection_count == server.connection_count == 0)
        assert len(server.notes) == 1

    network.run(run_case)


def test_least_recently_used_connection_is_evicted(network):
    async def run_case():
        client = await network.start_node(100, max_connections=2)
        servers = [await network.start_node(101 + index) for index in range(3)]
        for index in (0, 1, 0, 2):
            await client.call(servers[index].contact, Echo(), Echo, 30)
            time.sleep(2 * time.get_clock_info("monotonic").resolution)  # 16 ms on Windows
        await wait_until(lambda: [server.connection_count for server in servers] == [1, 0, 1])

    network.run(run_case)


@pytest.mark.parametrize("is_dialled_by_restarted_node", [False, True])
def test_restarted_node_supersedes_its_silent_connection(network, is_dialled_by_restarted_node):
    async def run_case():
        old_link = create_link("old")
        client, old = await network.start_node(100), await network.start_node(101, link=old_link)
        old_connection = await client.connect(old.contact)
        old_link.set_blocked([""], [""])
        new = await network.start_node(101)
        if is_dialled_by_restarted_node:
            await new.call(client.contact, Echo(), Echo, 30)
        await client.call(new.contact, Note(1), type(None), 30)
        assert old_connection.close_reason == "superseded by a new connection"
        assert new.notes == [Note(1)]

    network.run(run_case)


def test_wrong_address_in_a_contact_does_not_break_a_working_connection(network):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        connection = await client.connect(server.contact)
        assert await client.connect(msgspec.structs.replace(server.contact, port=client.contact.port)) is connection
        for host, port in [("127.0.0.1", 70_000), ("127.0.0.1", -1), ("\0", 1)]:
            with pytest.raises(UnavailableError, match="cannot connect to node 102"):
                await client.connect(msgspec.structs.replace(server.contact, node_id=102, host=host, port=port))

    network.run(run_case)


@pytest.mark.parametrize("blocked", [(["b"], ["b"]), ([], ["b"]), (["b"], [])])
def test_silent_connection_is_replaced(network, fast_sweeps, blocked):
    async def run_case():
        link = create_link("a")
        client, server = await network.start_node(100, link=link), await network.start_node(101, link=create_link("b"))
        connection = await client.connect(server.contact)
        await connection.call(Echo(), Echo, 30)
        link.set_blocked(*blocked)
        while not connection.is_closed:
            with pytest.raises(UnavailableError):
                await client.call(server.contact, Echo(), Echo, 0.1)
        link.set_blocked([], [])
        assert await client.call(server.contact, Echo(), Echo, 30) == Echo()

    network.run(run_case)


@pytest.mark.parametrize("is_shaped", [False] if sys.platform == "win32" else [False, True])  # The testbed needs POSIX.
def test_closed_connection_frees_its_tls_state_without_the_garbage_collector(network, is_shaped):
    async def run_case():
        links = [create_link(name) if is_shaped else None for name in "ab"]
        client, server = [await network.start_node(100 + index, link=links[index]) for index in range(2)]
        await client.call(server.contact, Echo(), Echo, 30)
        streams = [weakref.ref(client.get_connection(101).stream), weakref.ref(server.get_connection(100).stream)]
        client.get_connection(101).close()
        await wait_until(lambda: not any(stream() for stream in streams), 10)

    gc.disable()
    try:
        network.run(run_case)
    finally:
        gc.enable()


def test_burst_of_dials_does_not_block_established_connections(network):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        connection = await client.connect(server.contact)
        events = []
        server.register(Note, lambda *_: events.append("message"), ["worker"])

        def answer_hello(data):
            time.sleep(ITERATION_S)
            events.append("handshake")

        for _ in range(20):
            server.accept_stream().input_queue.submit_job(answer_hello, b"", None)
        connection.send(Note(1))
        await wait_until(lambda: len(events) == 21)
        assert events[-1] == "handshake"

    network.run(run_case)


def test_socket_without_a_handshake_is_closed(network, fast_sweeps, monkeypatch):
    monkeypatch.setattr(endpoint_module, "HANDSHAKE_TIMEOUT_S", 0.1)

    async def run_case():
        server = await network.start_node(100)
        reader, writer = await asyncio.open_connection("127.0.0.1", server.contact.port)
        assert (await asyncio.wait_for(reader.read(), 30)).startswith(b"SWRM")
        writer.close()

    network.run(run_case)


def test_close_delivers_messages_that_were_just_sent(network):
    async def run_case():
        client = await network.start_node(100, link=ShapedLink(LinkSettings("a", 40, None, 50)))
        server = await network.start_node(101)
        await client.connect(server.contact)
        client.send(server.contact, Note(1, bytes(100_000)))
        await client.close()
        await wait_until(lambda: server.notes)
        with pytest.raises(UnavailableError, match="the endpoint closed"):
            await client.call(server.contact, Echo(), Echo, 30)

    network.run(run_case)
