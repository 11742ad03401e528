"""A node that is behind with its input keeps its event loop responsive, and its connections open."""

import asyncio
import itertools
import time

from swarmpipe.coordinator.supervisor.service import STALL_THRESHOLD_S
from swarmpipe.runtime.timeouts import LAB_TIMEOUT_S
from swarmpipe.transport import input_scheduler
from swarmpipe.transport.connection import DEAD_SWEEP_COUNT
from tests.transport.network import Echo, Note, wait_until

JOB_S = 0.01
PEER_COUNT = 1000


def test_backlogs_of_two_classes_do_not_lengthen_the_iterations(monkeypatch):
    finished_jobs, iteration_times = [], []
    monkeypatch.setattr(time, "perf_counter", lambda: JOB_S * (len(finished_jobs) + len(iteration_times)))

    async def run_case():
        schedulers, start_time = input_scheduler.create_input_schedulers(), 0.0
        for index in range(PEER_COUNT):
            queue = input_scheduler.InputQueue()
            queue.scheduler, queue.peer_key = schedulers["worker" if index % 2 else "coordinator"], index
            queue.submit_job(finished_jobs.append, b"", None)
        while start_time < time.perf_counter():
            iteration_times.append(time.perf_counter() - start_time)
            start_time = time.perf_counter() - JOB_S * (len(finished_jobs) < PEER_COUNT)
            await asyncio.sleep(0)

    asyncio.run(run_case())
    assert max(iteration_times) < 1.0


def test_connection_with_unread_input_is_acknowledged_and_stays_open(network):
    async def run_case():
        server, client = await network.start_node(1, "coordinator"), await network.start_node(100)
        await client.call(server.contact, Echo(), Echo, 30)
        connection = server.get_connection(100)
        server.input_schedulers["worker"].charge_peer(100, time.perf_counter(), 600.0)
        client.send(server.contact, Note(0))
        connection.send(Note(1))
        await wait_until(lambda: connection.stream.input_queue.queued_bytes)
        for _ in range(DEAD_SWEEP_COUNT):
            connection.check_liveness()
        assert server.get_connection(100) is connection
        assert server.list_unread_workers() == [100]

    network.run(run_case)


def measure_iterations_s(monkeypatch, roles, other_work_s=0.1):
    """Return the duration of ten iterations, each with other_work_s. The clock counts jobs and iterations."""
    finished_jobs, iteration_times = [], []
    monkeypatch.setattr(time, "perf_counter", lambda: JOB_S * len(finished_jobs) + other_work_s * len(iteration_times))

    async def run_case():
        schedulers = input_scheduler.create_input_schedulers()
        for index, role in itertools.product(range(PEER_COUNT), roles):
            queue = input_scheduler.InputQueue()
            queue.scheduler, queue.peer_key = schedulers[role], index
            queue.submit_job(finished_jobs.append, b"", None)
        while len(iteration_times) <= 10:
            iteration_times.append(time.perf_counter())
            await asyncio.sleep(0)

    asyncio.run(run_case())
    assert len(finished_jobs) > 40
    return iteration_times[-1] - iteration_times[0]


def test_backlog_of_handshakes_leaves_the_time_for_a_read_of_the_log(monkeypatch):
    assert measure_iterations_s(monkeypatch, ["anonymous"], other_work_s=0.4) < LAB_TIMEOUT_S


def test_backlog_of_workers_counts_as_a_stall_of_their_supervisor(monkeypatch):
    """The sleep between two ticks takes at least two iterations."""
    assert 2 * measure_iterations_s(monkeypatch, ["worker"]) / 10 > STALL_THRESHOLD_S
