"""Neither a low connection limit nor an unauthenticated party ends a worker's membership."""

import asyncio

import msgspec
from msgspec.structs import replace

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.invite import Invite
from swarmpipe.protocol.session_messages import Heartbeat, JoinRequest
from swarmpipe.worker import identity
from swarmpipe.worker.session import Session
from swarmpipe.worker.settings import WorkerSettings
from tests.transport.network import Echo, Network, wait_until
from tests.worker.test_identity import IdentityNetwork
from tests.worker.test_session import start_coordinator


def test_session_outlasts_more_busy_peers_than_max_connections(tmp_path):
    network = Network(tmp_path)

    async def get_contact():
        return Contact(100, "host", 1)

    async def run_case():
        coordinator, worker = await start_coordinator(network, 1), await network.start_node(100, max_connections=2)
        session = Session(worker, [coordinator.contact], 1)
        task = asyncio.create_task(session.run(get_contact, lambda _: None, lambda: Heartbeat(-1, 0.0, 0.0, False)))
        await wait_until(lambda: session.round_trip.sample_count)
        connection, calls = worker.get_connection(1), []
        for node_id in range(101, 104):
            peer = await worker.connect((await network.start_node(node_id)).contact)
            calls.append(asyncio.create_task(peer.call(Echo(delay_s=60), Echo, 90)))
        assert not (connection.is_retiring or connection.is_closed)
        for running_task in (task, *calls):
            running_task.cancel()

    network.run(run_case)


def test_member_waits_while_another_lab_has_the_address_of_its_own(tmp_path, monkeypatch):
    network, other_network = IdentityNetwork(tmp_path), Network(tmp_path / "other")
    monkeypatch.setattr(identity, "MAX_BACKOFF_S", 0.01)

    async def run_case():
        await network.start()
        network.endpoints.append(stranger := await other_network.start_node(1, "coordinator"))
        invite, errors = Invite([stranger.contact], network.authority.fingerprint, bytes(16)), []
        settings = WorkerSettings(directory=tmp_path / "original", invite=invite)
        known = identity.read_identity(settings.directory)
        known.coordinators = invite.coordinators  # It would otherwise find its own lab at the address that it knows.
        (settings.directory / identity.IDENTITY_FILE_NAME).write_bytes(msgspec.json.encode(known))
        poll = asyncio.create_task(identity.wait_for_restore(settings, None, lambda: False))
        await wait_until(
            lambda: poll.done() or stranger.sent_bytes["GetAuthority"] > 3 * len(stranger.credentials.authority_pem)
        )
        start = asyncio.create_task(identity.open_identity(settings, None, errors.append))
        await wait_until(lambda: start.done() or len(errors) > 1)
        assert not (poll.done() or start.done()) and "belongs to another run" in errors[0]
        poll.cancel()
        start.cancel()

    network.run(run_case)


def test_member_takes_the_coordinator_ids_of_the_lab_that_admits_it(tmp_path):
    """A restore numbers the coordinators by their position, so an invite's ids can be out of date."""
    network = IdentityNetwork(tmp_path)

    async def run_case():
        await network.start()
        contact = network.coordinator.contact

        def admit_node(connection, request):
            return replace(network.admit_node(connection, request), coordinators=[contact])

        network.coordinator.register(JoinRequest, admit_node, ["anonymous"])
        invite = Invite([replace(contact, node_id=2)], network.authority.fingerprint, bytes(16))
        for _ in range(2):
            member, _ = await identity.open_identity(
                WorkerSettings(directory=tmp_path / "original", invite=invite), None
            )
            assert member.coordinators == [contact]

    network.run(run_case)
