"""Open bugs of reachability, and of a lab that is short of CPU time."""

import asyncio
import ipaddress
import os
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport import attachment
from tests.faults.swarm import Swarm
from tests.testbed.local_runs import start_command
from tests.transport.network import Echo, Network
from tests.transport.test_relay import start_relay

OVERLOAD_SCENARIO_PATH = Path(__file__).parents[2] / "scenarios/scale/overload_1000.toml"
OVERLOAD_WORKER_COUNT = 1008


@pytest.mark.xfail(raises=UnavailableError, strict=True, reason="client-8: a node at a global address has no relay")
def test_peer_without_a_route_to_a_global_address_reaches_it_through_a_relay(tmp_path, monkeypatch):
    """An IPv6-only peer has no route to an IPv4 address. A closed port stands for that here."""
    network = Network(tmp_path)
    global_addresses = vars(ipaddress) | {"ip_address": lambda _: SimpleNamespace(is_global=True)}
    monkeypatch.setattr(attachment, "ipaddress", SimpleNamespace(**global_addresses))

    async def run_case():
        relay, node, peer = await start_relay(network), await network.start_node(100), await network.start_node(101)
        contact = await node.discover_contact(node.contact.port, [relay.contact], "")
        async with await asyncio.start_server(lambda *_: None, "127.0.0.1", 0) as server:
            closed_port = server.sockets[0].getsockname()[1]
        assert await peer.call(msgspec.structs.replace(contact, port=closed_port), Echo(b"x"), Echo, 30) == Echo(b"x")

    network.run(run_case)


@pytest.mark.known_bug
@pytest.mark.skipif(os.cpu_count() < 32, reason="1,008 worker processes need 32 cores")
@pytest.mark.timeout(900)
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="K40, overload-2: overload causes registrations")
def test_overloaded_swarm_keeps_its_sessions_and_saves(tmp_path):
    swarm = Swarm(tmp_path / "run")
    with start_command(
        "local", "--scenario", OVERLOAD_SCENARIO_PATH, "--output-directory", swarm.directory
    ) as launcher:
        launcher.communicate()
    swarm.read_records()
    assert len(swarm.find_records("member_joined")) < 3 * OVERLOAD_WORKER_COUNT
    assert max(record["step"] for record in swarm.find_records("step_saved")) >= 10
