import asyncio
from unittest import mock

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.session_messages import Heartbeat, Register, RegisterReply
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.relay_messages import ObservedAddress, ProbeWorkerPort
from swarmpipe.worker import contact_discovery
from swarmpipe.worker.session import Session

OLD_CONTACT, NEW_CONTACT = Contact(100, "192.0.2.1", 7000), Contact(100, "192.0.2.2", 7000)


def test_frozen_relay_delays_no_registration_and_a_new_address_is_registered_later(monkeypatch):
    async def run_case():
        session, replies, is_registered = mock.create_autospec(Session), asyncio.Queue(), asyncio.Event()
        session.register_again = is_registered.set
        discovery = contact_discovery.ContactDiscovery(session, replies.get)
        task = asyncio.create_task(discovery.run())
        replies.put_nowait(OLD_CONTACT)
        assert [await discovery.get_contact(), await discovery.get_contact()] == [OLD_CONTACT] * 2
        assert not is_registered.is_set()
        replies.put_nowait(NEW_CONTACT)
        await is_registered.wait()
        assert await discovery.get_contact() == NEW_CONTACT
        task.cancel()

    monkeypatch.setattr(contact_discovery, "MIN_INTERVAL_S", 0.0)
    asyncio.run(asyncio.wait_for(run_case(), 30))


def test_worker_registers_without_a_relay_and_again_once_one_answers(monkeypatch):
    async def run_case():
        session, is_registered = mock.create_autospec(Session), asyncio.Event()
        session.register_again, fallback = is_registered.set, Contact(100, "", 7000, "open", Contact(30, "relay", 1))
        discovery = contact_discovery.ContactDiscovery(session, mock.AsyncMock(side_effect=[fallback, NEW_CONTACT]))
        task = asyncio.create_task(discovery.run())
        assert await discovery.get_contact() == fallback
        await is_registered.wait()
        task.cancel()

    monkeypatch.setattr(contact_discovery, "MIN_INTERVAL_S", 0.0)
    asyncio.run(asyncio.wait_for(run_case(), 30))


@pytest.mark.parametrize(
    ("local_host", "is_forwarded", "expected"),
    [(OLD_CONTACT.host, False, True), ("10.0.0.2", False, False), ("10.0.0.2", True, True)],
)
def test_worker_behind_nat_accepts_no_work_before_a_relay_has_answered(local_host, is_forwarded, expected):
    async def run_case():
        endpoint, heartbeats = mock.Mock(), asyncio.Queue()
        welcome = mock.Mock(
            coordinators=[], contact=OLD_CONTACT, config=create_config({"model": "tiny", "stage_count": 2})
        )

        async def call_supervisor(contact, message, *_):
            if isinstance(message, ProbeWorkerPort):
                return ObservedAddress(OLD_CONTACT.host, 1, is_forwarded and message.listen_port == 7000)
            return RegisterReply(welcome=welcome) if isinstance(message, Register) else heartbeats.put_nowait(message)

        endpoint.call, endpoint.get_connection().stream.local_host = call_supervisor, local_host
        get_contact = mock.AsyncMock(return_value=Contact(100, "", 7000, "open", Contact(30, "relay", 1)))
        session = Session(endpoint, [Contact(1, "coordinator", 1)], 1)
        heartbeat = Heartbeat(step=0, is_accepting=True, service_s=0.0, return_s=0.0)
        task = asyncio.create_task(session.run(get_contact, lambda _: None, lambda: heartbeat))
        assert (await heartbeats.get()).is_accepting == expected
        task.cancel()

    asyncio.run(asyncio.wait_for(run_case(), 30))


def test_session_ends_if_the_lab_stops_during_a_repeated_registration():
    async def run_case():
        endpoint, failures, supervisor = mock.Mock(), asyncio.Queue(), Contact(1, "coordinator", 1)
        config = create_config({"model": "tiny", "stage_count": 2})
        replies = [RegisterReply(welcome=mock.Mock(coordinators=[supervisor], contact=OLD_CONTACT, config=config))]

        async def call_supervisor(contact, message, *_):
            if not isinstance(message, Register):
                return session.register_again()
            if replies:
                return replies.pop()
            endpoint.get_connection.return_value = None
            failures.put_nowait(session.supervisor)
            raise UnavailableError("connection refused")

        endpoint.call, session = call_supervisor, Session(endpoint, [supervisor], 1)
        task = asyncio.create_task(session.run(mock.AsyncMock(return_value=OLD_CONTACT), mock.Mock(), mock.Mock()))
        assert [await failures.get(), await failures.get()] == [supervisor, None]
        task.cancel()

    asyncio.run(asyncio.wait_for(run_case(), 30))
