"""Coordinators that are too slow to answer get more load from each waiting worker, and then admit almost none.

`python -m benchmarks.lab_cost.returns --host-count 6 --starve 12` shows the collapse in minutes. This is its feedback.
"""

import asyncio
import contextlib

import pytest

from swarmpipe.protocol.session_messages import Register
from swarmpipe.runtime.timeouts import LAB_TIMEOUT_S, MAX_BACKOFF_S
from tests.transport.network import Network, wait_until
from tests.transport.test_input_backlog import measure_iterations_s
from tests.worker.test_session import start_coordinator, start_session


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a waiting worker dials every coordinator")
def test_worker_does_not_multiply_its_load_on_slow_coordinators(tmp_path):
    network, connections = Network(tmp_path), set()

    async def delay_reply(connection, message):
        connections.add(connection)
        await asyncio.Event().wait()

    async def run_case():
        coordinators = [await start_coordinator(network, node_id) for node_id in range(1, 6)]
        for endpoint in coordinators:
            endpoint.register(Register, delay_reply, ["worker"])
        _, task = await start_session(network, coordinators, ["host"])
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAX_BACKOFF_S):
                await wait_until(lambda: len(connections) > 2)
        task.cancel()

    network.run(run_case)
    assert 1 <= len(connections) <= 2


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="K63: workers and the lab each get 0.25 s of an iteration"
)
def test_backlogs_of_all_classes_leave_the_time_for_a_read_of_the_log(monkeypatch):
    assert measure_iterations_s(monkeypatch, ["anonymous", "worker", "coordinator"]) < LAB_TIMEOUT_S / 2
