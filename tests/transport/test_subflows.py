import asyncio
import os
import random
import sys
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.transport import parallel, subflow_dialer
from swarmpipe.transport.parallel import MAX_BUFFERED_BYTES, SEGMENT_BYTES, Subflow, SubflowGroup
from tests.transport.network import Echo, Note, add_subflows, call_until_success, wait_until


@pytest.mark.parametrize("run_loop", [run_event_loop, asyncio.run])
def test_messages_keep_their_order_while_either_end_adds_subflows(network, run_loop):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        await client.call(server.contact, Echo(), Echo, 30)
        ends, notes = [(client, client.get_connection(101)), (server, server.get_connection(100))], []
        for index, expected_count in enumerate((8, 16, 32)):
            notes += [Note(len(notes), os.urandom(size)) for size in (0, 3_000_000, 10, 50_000)]
            for _, connection in ends:
                for note in notes[-4:]:
                    connection.send(note)
            await add_subflows(*ends[index % 2], expected_count)
        await wait_until(lambda: len(client.notes) == len(server.notes) == len(notes))
        assert client.notes == server.notes == notes

        ends[0][1].send(Note(-1))
        ends[0][1].close()
        await wait_until(lambda: ends[1][1].is_closed)
        assert server.notes[-1] == Note(-1)

    network.run(run_case, run_loop)


def test_lost_subflow_fails_the_open_calls_and_the_next_call_dials_again(network):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        await add_subflows(client, connection := await client.connect(server.contact), 1)
        await add_subflows(client, connection, 9)
        next(iter(connection.stream.subflow_group.subflows)).transport.abort()
        with pytest.raises(UnavailableError, match="closed"):
            await connection.call(Echo(delay_s=60), Echo, 30)
        assert await call_until_success(client, server.contact) == Echo()

    network.run(run_case)


def test_subflows_stay_within_the_connection_limit_of_both_ends(network):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101, max_connections=48)
        connection = await client.connect(server.contact)
        for _ in range(10):
            client._subflows.request_subflows(connection)
            await wait_until(lambda: not client._subflows._requesting)
        assert 0 < connection.stream.subflow_count <= 6

    network.run(run_case)


def test_caller_gets_subflows_after_the_called_peers_have_used_their_share(network):
    async def run_case():
        node, verifier = await network.start_node(100, max_connections=64), await network.start_node(101)
        connection = await node.connect((await network.start_node(102)).contact)
        await add_subflows(node, connection, 16)
        assert node._subflows._count_addable(connection) == 0
        await add_subflows(verifier, await verifier.connect(node.contact), 7)

    network.run(run_case)


def test_first_connections_leave_subflows_to_later_ones(network):
    async def run_case():
        node = await network.start_node(100, max_connections=128)
        for node_id in (101, 102, 103):
            connection = await node.connect((await network.start_node(node_id)).contact)
            connection.recent_bytes = 1e9
            for _ in range(10):
                node._subflows.request_subflows(connection)
                await wait_until(lambda: not node._subflows._requesting)
            assert 8 <= connection.stream.subflow_count <= 16

    network.run(run_case)


def test_subflows_that_never_connect_are_released(network, monkeypatch):
    monkeypatch.setattr(subflow_dialer, "CONNECT_TIMEOUT_S", 0.05)

    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        request = subflow_dialer.AddSubflows(os.urandom(16), [2000])
        assert (await client.call(server.contact, request, type(request), 30)).ports
        await wait_until(lambda: server.get_connection(100).stream.subflow_count == 0)

    network.run(run_case)


def create_group():
    receiver = SimpleNamespace(parts=[], reasons=[], update_writability=Mock())
    receiver.receive_bytes, receiver.receive_close = receiver.parts.append, receiver.reasons.append
    return SubflowGroup(receiver, 0), receiver


def test_segments_wait_for_the_last_bytes_of_the_first_connection():
    group, receiver = create_group()
    for offset in random.Random(0).sample(range(2, 50), 48):
        group.receive_segment(offset, bytes([offset]))
    assert receiver.parts == []
    group.receive_prefix(bytes([0, 1]))
    assert b"".join(receiver.parts) == bytes(range(50))


def test_segments_behind_a_gap_are_bounded():
    group, receiver = create_group()
    for offset in range(1, MAX_BUFFERED_BYTES, SEGMENT_BYTES):
        group.receive_segment(offset, bytes(SEGMENT_BYTES))
    assert "wait for offset=0" in receiver.reasons[0]


class SubflowPair:
    """Both ends of a subflow, whose bytes move only in exchange_bytes."""

    def __init__(self, *groups):
        self.ends = [Subflow(group, b"preamble") for group in groups]
        self.buffers = bytearray(), bytearray()
        for group, end, buffer in zip(groups, self.ends, self.buffers, strict=True):
            group.reserved_count += 1
            end.connection_made(Mock(write=buffer.extend, is_closing=lambda: False, get_write_buffer_size=lambda: 0))
        self.exchange_bytes()

    def exchange_bytes(self):
        for end, buffer in zip(reversed(self.ends), self.buffers, strict=True):
            data = bytes(buffer)
            buffer.clear()
            end.data_received(data)


def test_sender_avoids_a_late_subflow_and_stops_before_the_receiver_overflows(monkeypatch):
    clock = SimpleNamespace(now=0.0, perf_counter=lambda: clock.now, perf_counter_ns=lambda: 0)
    monkeypatch.setattr(parallel, "time", clock)
    (sender, _), (group, receiver) = create_group(), create_group()
    _, late_pair, prompt_pair = (SubflowPair(sender, group) for _ in range(3))
    offset = 0
    while not sender.is_full:
        sender.write(offset, data := bytes(2 * SEGMENT_BYTES))
        offset += len(data)
        prompt_pair.exchange_bytes()
        clock.now += 1
        assert receiver.reasons == receiver.parts == [] and len(late_pair.buffers[0]) < 2 * SEGMENT_BYTES
    late_pair.exchange_bytes()
    assert sum(map(len, receiver.parts)) == offset and not sender.is_full


def test_false_acknowledgement_closes_the_subflow():
    subflow = SubflowPair(create_group()[0], create_group()[0]).ends[0]
    payload = parallel.ACKNOWLEDGEMENT.pack(1, 0, 0)
    subflow.data_received(parallel.SEGMENT_HEADER.pack(parallel.ACKNOWLEDGEMENT_OFFSET, len(payload)) + payload)
    subflow.transport.close.assert_called_once()


def test_idle_connection_gives_up_its_subflows_to_a_busy_one(network):
    async def run_case():
        node = await network.start_node(100, max_connections=64)
        idle, busy = [await node.connect((await network.start_node(node_id)).contact) for node_id in (101, 102)]
        await add_subflows(node, idle, 16)
        busy.recent_bytes = 1e9
        await add_subflows(node, busy, 16)
        assert idle.close_reason in ("retired", "the peer closed the connection")

    network.run(run_case)


def test_listener_that_the_event_loop_closed_is_reopened(network, fast_sweeps):
    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)
        await asyncio.sleep(0)
        listener = server._server._sockets[0]
        server._server._sockets = []
        if sys.platform == "win32":  # Its event loop reports the aborted accept.
            asyncio.get_running_loop().set_exception_handler(None)
        else:
            asyncio.get_running_loop().remove_reader(listener)
        listener.close()
        assert await call_until_success(client, server.contact) == Echo()

    network.run(run_case, asyncio.run)
