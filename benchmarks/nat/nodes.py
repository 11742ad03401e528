"""Endpoints and a relay inside a Topology. Each namespace gets one thread with its own event loop."""

import asyncio
import contextlib
import threading
from collections.abc import Coroutine, Iterator
from pathlib import Path
from typing import Any

import uvloop

from benchmarks.nat.topology import INTERNET_ADDRESS, Home, Topology
from swarmpipe.protocol.contact import FIRST_RELAY_ID, FIRST_WORKER_ID, Contact
from swarmpipe.testbed.node.namespaces import enter_namespace
from swarmpipe.transport.relay import Relay
from tests.transport.network import Network, issue_credentials

RELAY_CONTACT = Contact(FIRST_RELAY_ID, INTERNET_ADDRESS, 7000)


class NamespaceLoop:
    def __init__(self, namespace: str) -> None:
        self._loop = uvloop.new_event_loop()
        self._loop.call_soon(enter_namespace, namespace)
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def start(self, coroutine: Coroutine[Any, Any, Any]) -> Any:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    def run(self, coroutine: Coroutine[Any, Any, Any]) -> Any:
        return self.start(coroutine).result()

    def close(self) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()


class NatSwarm:
    def __init__(self, topology: Topology, directory: Path, stack: contextlib.ExitStack, rate_mbps: float | None):
        self.topology = topology
        self._network = Network(directory)
        self._stack = stack
        credentials = issue_credentials(self._network.authority, directory, FIRST_RELAY_ID, "relay")
        self.relay = Relay(credentials, rate_mbps)
        loop = stack.enter_context(contextlib.closing(NamespaceLoop(topology.internet)))
        loop.run(self.relay.listen(INTERNET_ADDRESS, RELAY_CONTACT.port))
        stack.callback(lambda: loop.run(self.relay.endpoint.close()))

    def start_nodes(self, kinds: list[str | Home], link_mbps: float | None = None, **options: Any) -> list[Any]:
        """Return one endpoint for each home or kind of home, with the extra attributes home, loop and contact."""
        nodes = []
        for kind in kinds:
            home = kind if isinstance(kind, Home) else self.topology.add_home(kind, link_mbps)
            loop = self._stack.enter_context(contextlib.closing(NamespaceLoop(home.namespace)))
            node_id = FIRST_WORKER_ID + len(self._network.endpoints)
            node = loop.run(self._network.start_node(node_id, host="0.0.0.0", **options))
            node.home, node.loop = home, loop
            self._stack.callback(lambda node=node: node.loop.run(node.close()))
            nodes.append(node)
        discoveries = [node.loop.start(node.discover_contact(node.contact.port, [RELAY_CONTACT], "")) for node in nodes]
        for node, discovery in zip(nodes, discoveries, strict=True):
            node.contact = discovery.result()
        return nodes


@contextlib.contextmanager
def create_swarm(prefix: str, directory: Path, relay_mbps: float | None = None) -> Iterator[NatSwarm]:
    with Topology(prefix) as topology, contextlib.ExitStack() as stack:
        yield NatSwarm(topology, directory, stack, relay_mbps)
