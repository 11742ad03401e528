"""Dials that go to the wrong node, or that arrive faster than a node answers them."""

import asyncio
import contextlib
import socket
import sys
import time

import msgspec
import pytest

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.input_scheduler import ClassLimits, InputQueue, InputScheduler, TimeLimit
from tests.transport.network import Echo, wait_until


def test_dial_for_another_node_id_is_never_a_connection_of_the_node_that_answers(network):
    async def run_case():
        coordinator, referee = await network.start_node(1, "coordinator"), await network.start_node(20, "admin")
        await referee.call(coordinator.contact, Echo(), Echo, 30)
        connection, closed = coordinator.get_connection(20), []
        coordinator.on_close = closed.append
        for _ in range(8):
            with pytest.raises(UnavailableError, match="its certificate has node_id=1; expected 100"):
                await referee.connect(msgspec.structs.replace(coordinator.contact, node_id=100))
        await wait_until(lambda: not coordinator._inbound_handshakes)
        await referee.call(coordinator.contact, Echo(), Echo, 30)
        assert not closed and coordinator.get_connection(20) is connection

    network.run(run_case)


@pytest.mark.skipif(sys.platform != "linux", reason="it needs a second loopback address and Linux's backlog")
def test_waiting_sockets_are_accepted_in_few_iterations_and_evict_only_their_own_network(network):
    async def run_case():
        server = await network.start_node(100, max_connections=4)
        address, handshakes = ("127.0.0.1", server.contact.port), server._inbound_handshakes
        with contextlib.ExitStack() as stack:
            stack.enter_context(socket.create_connection(address, source_address=("127.0.0.2", 0)))
            await wait_until(lambda: handshakes)
            (first_stream,) = handshakes
            for _ in range(60):
                stack.enter_context(socket.create_connection(address))
            for _ in range(20):
                await asyncio.sleep(0)
            assert len(handshakes) == 61
            second_stream = list(handshakes)[1]
            for _ in range(60):
                stack.enter_context(socket.create_connection(address))
            await wait_until(lambda: second_stream.is_closed)
            assert not first_stream.is_closed

    network.run(run_case)


def test_overloaded_node_finishes_open_handshakes_first_and_then_answers_the_newest(network):
    async def run_case():
        limit, order = TimeLimit(1.0, 1.0), []
        scheduler = InputScheduler(ClassLimits(limit, limit))
        scheduler.charge_peer(None, time.perf_counter(), 2.0)
        for name, turn_count in [(b"established", 100), (b"old", 0), (b"opening", 1), (b"new", 0)]:
            queue = InputQueue()
            queue.scheduler, queue.turn_count = scheduler, turn_count
            queue.submit_job(order.append, name, None)
        await wait_until(lambda: len(order) == 4)
        assert order == [b"opening", b"new", b"old", b"established"]

    network.run(run_case)


def test_light_peer_needs_no_round_of_the_heavy_ones_for_each_of_its_turns(network, monkeypatch):
    monkeypatch.setattr("swarmpipe.transport.input_scheduler.MAX_STALL_S", 0.0)

    async def run_case():
        scheduler, order = InputScheduler(ClassLimits(TimeLimit(0.25, 1.0), TimeLimit(0.9, 0.0))), []

        def submit_jobs(peer_key, job_count, duration_s):
            """Each job arrives after the turn of the previous one, like the flights of a handshake."""

            def run_job(data):
                order.append(peer_key)
                scheduler.charge_peer(peer_key, time.perf_counter(), duration_s)
                if order.count(peer_key) < job_count:
                    asyncio.get_running_loop().call_soon(queue.submit_job, run_job, b"", None)

            queue = InputQueue()
            queue.scheduler, queue.peer_key = scheduler, peer_key
            queue.submit_job(run_job, b"", None)

        for index in range(30):
            submit_jobs(index, 1000, 0.005)
        await wait_until(lambda: len(order) > 30 * 8)
        submit_jobs("light", 4, 0.0)
        await wait_until(lambda: order.count("light") == 4)
        indices = [index for index, peer_key in enumerate(order) if peer_key == "light"]
        assert indices[-1] - indices[0] < 30

    network.run(run_case)
