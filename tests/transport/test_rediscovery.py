"""A worker's contact follows a port that closes or opens, and a relay that stops, although its session continues."""

from unittest import mock

import msgspec
import pytest

from swarmpipe.protocol.contact import Contact
from swarmpipe.transport import attachment
from swarmpipe.transport.relay import Relay
from swarmpipe.worker import contact_discovery
from swarmpipe.worker.session import Session
from tests.transport.network import Echo, call_until_success, issue_credentials, wait_until
from tests.transport.test_relay import start_relay


@pytest.fixture(autouse=True)
def short_intervals(monkeypatch):
    for module in (attachment, contact_discovery):
        monkeypatch.setattr(module, "PROBE_LIFETIME_S", 0.05)
    monkeypatch.setattr(contact_discovery, "MIN_INTERVAL_S", 0.0)


async def start_discovery(node, port, relays):
    """Return the list of the contacts that the node registers."""
    session, contacts = mock.create_autospec(Session), []
    discovery = contact_discovery.ContactDiscovery(session, lambda: node.discover_contact(port, relays, ""))
    session.register_again = lambda: contacts.append(discovery._contact)
    node.start_task(discovery.run())
    contacts.append(await discovery.get_contact())
    return contacts


def test_node_whose_port_closes_is_reached_through_its_relay_until_the_port_opens(network):
    async def run_case():
        relay, node, client = await start_relay(network), await network.start_node(100), await network.start_node(101)
        contacts = await start_discovery(node, node.contact.port, [relay.contact])
        assert contacts[-1].reachability == "open"
        with mock.patch.object(node, "_reopen_listener", mock.AsyncMock()):
            node._server.close()
            await wait_until(lambda: contacts[-1].reachability != "open")
            await call_until_success(client, contacts[-1])
        await wait_until(lambda: contacts[-1].reachability == "open")

    network.run(run_case)


def test_open_node_whose_private_address_a_peer_cannot_dial_is_reached_through_its_relay(network):
    async def run_case():
        relay, node, client = await start_relay(network), await network.start_node(100), await network.start_node(101)
        contact = await node.discover_contact(node.contact.port, [relay.contact], "")
        assert await client.call(contact, Echo(b"x"), Echo, 30) == Echo(b"x") and not relay.introduction_counts
        outsider = await network.start_node(102)
        unreachable = msgspec.structs.replace(contact, port=outsider.contact.port)  # another machine in its network
        assert await outsider.call(unreachable, Echo(b"x"), Echo, 30) == Echo(b"x")

    network.run(run_case)


def test_hidden_node_changes_to_another_relay_and_keeps_its_contact_without_any(network):
    async def run_case():
        first = await start_relay(network)
        second = Relay(issue_credentials(network.authority, network.directory, 31, "relay"), None)
        network.endpoints.append(second.endpoint)
        second.contact = Contact(31, "127.0.0.1", await second.listen("127.0.0.1", 0))
        node, client = await network.start_node(100), await network.start_node(101)
        contacts = await start_discovery(node, 0, [first.contact, second.contact])
        assert contacts[-1].relay == first.contact
        await first.endpoint.close()
        await wait_until(lambda: contacts[-1].relay == second.contact)
        assert await client.call(contacts[-1], Echo(b"x"), Echo, 30) == Echo(b"x")
        await second.endpoint.close()
        with mock.patch.object(node, "discover_contact", wraps=node.discover_contact) as discover_contact:
            await wait_until(lambda: discover_contact.call_count > 2)
        assert len(contacts) == 2

    network.run(run_case)
