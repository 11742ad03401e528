"""A supervisor that answers late delays a worker, and costs it neither its session nor its hops."""

import asyncio

import pytest

from swarmpipe.protocol.session_messages import Claim, FlowControl, Heartbeat
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.worker.pipeline.open_hop import Phase
from tests.testbed.honest_cases import start_honest_case
from tests.transport.network import Echo, Network, wait_until
from tests.worker import pipeline_network
from tests.worker.test_pipeline import list_phases
from tests.worker.test_session import start_coordinator, start_session


def delay_claims(network, delay_s):
    receive = network.receive_at_supervisor
    network.receive_at_supervisor = lambda sender, message, answer: network.schedule(
        delay_s * isinstance(message, Claim), receive, sender, message, answer
    )


def test_workers_keep_their_sessions_while_heartbeats_time_out(tmp_path):
    with start_honest_case(tmp_path) as case:
        case.wait_for_steps(1)
        (coordinator,) = case.world.coordinators
        for _ in range(5):
            coordinator.process.is_frozen = True
            case.advance_time(4.5)
            coordinator.process.resume()
            case.advance_time(0.5)
        case.wait_for_steps(1)
    assert len(case.list_events("registered")) == len(case.world.workers)


def test_worker_leaves_a_silent_supervisor_for_its_successor_and_ends_its_calls(tmp_path):
    network = Network(tmp_path)

    async def run_case():
        first, second = await start_coordinator(network, 1), await start_coordinator(network, 2)
        first.contacts.append(second.contact)
        session, task = await start_session(network, [first], ["host"])
        await wait_until(lambda: session.round_trip.sample_count)
        first.register(Heartbeat, lambda *_: asyncio.sleep(600), ["worker"])
        with pytest.raises(UnavailableError, match="the supervisor was replaced"):
            await session.call(Echo(delay_s=600), Echo, 60)
        assert session.supervisor == second.contact
        task.cancel()

    network.run(run_case)


def test_hop_that_is_still_fresh_outlasts_its_deadline_while_the_successor_holds_it(tmp_path):
    network = pipeline_network.Network(tmp_path, [1, 1, 1], 1)
    delay_claims(network, 12.0)
    network.run_until()
    assert network.list_saved_batches() == [[0]] * 3


def test_last_stage_refuses_microbatches_while_its_claims_are_late(tmp_path):
    network = pipeline_network.Network(tmp_path, [1, 1], 8)
    first, last, claim_counts = network.nodes[100], network.nodes[200], []
    first.receive(first, FlowControl(8.0, 2.0))
    delay_claims(network, 4.5)
    network.run_until(lambda: claim_counts.append(list_phases(last).count(Phase.CLAIMING)))
    assert max(claim_counts) <= 5
    assert network.list_saved_batches() == [list(range(8))] * 2
