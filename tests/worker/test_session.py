import asyncio
import time

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.session_messages import Heartbeat, Register, RegisterReply, StageView, Welcome
from swarmpipe.runtime.clock import get_boot_time
from swarmpipe.runtime.errors import ProtocolError, UserError
from swarmpipe.runtime.tasks import TaskSet
from swarmpipe.worker.session import HEARTBEAT_INTERVAL_S, Session
from tests.transport.network import Network, wait_until

CONFIG = create_config({"model": "tiny", "stage_count": 2, "heartbeat_timeout_s": 3})
VIEW = StageView([], -1, b"", False, 1.0, 1.0, 1.0)


async def start_coordinator(network, node_id, create_reply=None, config=CONFIG):
    """Return an endpoint that welcomes every worker by default, and lists the hosts that have registered."""
    endpoint = await network.start_node(node_id, "coordinator")
    endpoint.hosts, endpoint.contacts = [], [endpoint.contact]

    def handle_register(connection, message):
        endpoint.hosts.append(message.contact.host)
        welcome = Welcome(config, 0, b"", message.contact, endpoint.contacts, VIEW)
        return create_reply() if create_reply else RegisterReply(welcome)

    endpoint.register(Register, handle_register, ["worker"])
    endpoint.register(Heartbeat, lambda connection, message: None, ["worker"])
    return endpoint


async def start_session(network, coordinators, hosts):
    async def get_contact():
        return Contact(100, hosts[-1], 1)

    session = Session(await network.start_node(100), [endpoint.contact for endpoint in coordinators], 1)
    heartbeat = Heartbeat(-1, 0.0, 0.0, False)
    return session, asyncio.create_task(session.run(get_contact, lambda welcome: None, lambda: heartbeat))


def test_worker_registers_its_new_address_although_no_heartbeat_failed(tmp_path):
    network, hosts = Network(tmp_path), ["old"]

    async def run_case():
        coordinator = await start_coordinator(network, 1)
        session, task = await start_session(network, [coordinator], hosts)
        await wait_until(lambda: session.round_trip.sample_count)
        hosts.append("new")
        session.endpoint.get_connection(1).close()
        await wait_until(lambda: coordinator.hosts[-1] == "new")
        task.cancel()

    network.run(run_case)


def test_worker_sends_a_heartbeat_in_each_short_step(tmp_path):
    """Its supervisor would otherwise omit it from rounds, and its updates would become stale."""
    network = Network(tmp_path)

    async def run_case():
        coordinator = await start_coordinator(network, 1, config=CONFIG.replace_values(step_interval_s=0.1))
        session, task = await start_session(network, [coordinator], ["host"])
        async with asyncio.timeout(5 * HEARTBEAT_INTERVAL_S):
            await wait_until(lambda: session.round_trip.sample_count >= 8)
        task.cancel()

    network.run(run_case)


def test_worker_that_was_suspended_knows_it_until_it_has_registered_again(tmp_path):
    network = Network(tmp_path)

    async def run_case():
        coordinator = await start_coordinator(network, 1)
        session, task = await start_session(network, [coordinator], ["host"])
        await wait_until(lambda: session.round_trip.sample_count)
        time.sleep(CONFIG.membership.heartbeat_timeout_s)
        assert session.has_expired
        await wait_until(lambda: not session.has_expired)
        assert len(coordinator.hosts) >= 2
        task.cancel()

    network.run(run_case)


def test_worker_finds_its_supervisor_behind_a_frozen_coordinator_and_a_redirect(tmp_path):
    network = Network(tmp_path)

    async def run_case():
        supervisor = await start_coordinator(network, 1)
        frozen = await start_coordinator(network, 2, lambda: asyncio.sleep(600))
        other = await start_coordinator(network, 3, lambda: RegisterReply(redirect=supervisor.contact))
        session, task = await start_session(network, [frozen, other], ["host"])
        await wait_until(lambda: session.supervisor == supervisor.contact)
        task.cancel()

    network.run(run_case)


def test_rejection_ends_the_session(tmp_path):
    network = Network(tmp_path)

    async def run_case():
        coordinator = await start_coordinator(network, 1, lambda: RegisterReply(rejection="node 100 is flagged"))
        _, task = await start_session(network, [coordinator], ["host"])
        with pytest.raises(UserError, match="node 100 is flagged"):
            await task

    network.run(run_case)


def test_protocol_error_ends_one_task_silently_but_surfaces_from_a_service():
    async def fail(reason):
        raise ProtocolError(reason)

    async def run_case():
        tasks = TaskSet()
        await asyncio.wait([tasks.spawn(fail("task"))])
        tasks.spawn_service(fail("service"))
        await tasks.run()

    with pytest.raises(ProtocolError, match="service"):
        asyncio.run(run_case())


def test_session_expires_when_only_the_boot_clock_advances(tmp_path, monkeypatch):
    network = Network(tmp_path)

    async def run_case():
        coordinator = await start_coordinator(network, 1)
        session, task = await start_session(network, [coordinator], ["host"])
        await wait_until(lambda: session.round_trip.sample_count)
        assert not session.has_expired
        monkeypatch.setattr("swarmpipe.worker.session.get_boot_time", lambda: get_boot_time() + 3600)
        assert session.has_expired
        await wait_until(lambda: len(coordinator.hosts) == 2 and not session.has_expired)
        task.cancel()

    network.run(run_case)
