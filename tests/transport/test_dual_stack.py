import asyncio
import socket

import pytest

from swarmpipe.protocol.contact import Contact
from swarmpipe.transport import handshake
from tests.transport.network import Echo, Network


def has_ipv6_loopback():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return False
    return True


pytestmark = pytest.mark.skipif(not has_ipv6_loopback(), reason="needs the address ::1")


@pytest.fixture(autouse=True)
def resolve_to_both_loopback_addresses(monkeypatch):
    async def get_addresses(loop, host, port, **options):
        hosts = ["::1", "127.0.0.1"] if host == "coordinator.test" else [host]
        return [address for host in hosts for address in socket.getaddrinfo(host, port, **options)]

    monkeypatch.setattr(asyncio.BaseEventLoop, "getaddrinfo", get_addresses)
    monkeypatch.setattr(handshake, "NEXT_ADDRESS_DELAY_S", 0.1)


@pytest.fixture
def port():
    """A port that is bound in both address families without listening, so the kernel gives it to no other process."""
    with socket.socket(socket.AF_INET6) as reservation:
        reservation.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        reservation.bind(("::", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        yield reservation.getsockname()[1]


@pytest.mark.parametrize(("working_host", "silent_host"), [("127.0.0.1", "::1"), ("::1", "127.0.0.1")])
def test_name_is_reachable_while_one_address_family_drops_packets(tmp_path, port, working_host, silent_host):
    network = Network(tmp_path)

    async def run_case():
        await network.start_node(1, host=working_host, port=port)
        client, address = await network.start_node(2), (silent_host, port)
        family = socket.AF_INET6 if ":" in silent_host else socket.AF_INET
        # The kernel drops SYN packets once the accept queue is full.
        with socket.create_server(address, family=family, backlog=0), socket.create_connection(address):
            assert await client.call(Contact(1, "coordinator.test", port), Echo(b"a"), Echo, 10) == Echo(b"a")

    network.run(run_case, asyncio.run)
