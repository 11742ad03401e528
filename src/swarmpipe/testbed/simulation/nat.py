"""Workers behind NAT, which a peer can dial only through the relay to which they are attached."""

from collections.abc import Collection, Sequence

from swarmpipe.protocol.contact import FIRST_RELAY_ID, Contact
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.simulation.network import Interface, Network, SimulatedConnection, SimulatedEndpoint
from swarmpipe.testbed.simulation.scheduler import Machine, Process
from swarmpipe.testbed.simulation.uplink import Uplink
from swarmpipe.transport.attachment import MAX_REATTACH_DELAY_S
from swarmpipe.transport.certificates import Peer
from swarmpipe.transport.errors import RefusedError
from swarmpipe.transport.relay_messages import KeepAttached

RELAY_CONTACT = Contact(FIRST_RELAY_ID, "10.0.0.2", 9000)


class ModelRelay:
    """Carries the connections between hidden machines. The others are dialled in reverse, and outlast it."""

    def __init__(self, network: Network, hidden_machines: Collection[Machine]) -> None:
        self.hidden_machines = hidden_machines
        self._network = network
        self._machine = Machine("relay")
        self._attach_times: dict[Machine, float] = {}
        self._circuits: list[SimulatedConnection] = []
        network.interfaces[self._machine] = Interface(
            address=RELAY_CONTACT.host, uplink=Uplink(network.scheduler), round_trip_s=0.002, upload_rate=float("inf")
        )

    def start_process(self) -> None:
        scheduler = self._network.scheduler

        async def serve_requests() -> None:
            endpoint = SimulatedEndpoint(self._network, None)
            endpoint.peer = Peer(FIRST_RELAY_ID, "relay", b"")
            endpoint.register(KeepAttached, lambda *_: None, ["referee"])
            await endpoint.listen(RELAY_CONTACT.host, RELAY_CONTACT.port)

        if self._machine.process is None:
            self._machine.process = Process(scheduler, self._machine)
            self._machine.process.create_task(serve_requests())
            self._attach_times = {
                machine: scheduler.now + scheduler.random.uniform(0, MAX_REATTACH_DELAY_S)
                for machine in self.hidden_machines
                if machine.process
            }

    def kill_process(self) -> None:
        if process := self._machine.process:
            self._machine.process = None
            process.kill()
            self._network.remove_endpoints(self._machine, is_silent=False)
        while self._circuits:
            self._circuits.pop().close("the relay closed the circuit")

    def dial_hidden_node(self, endpoint: SimulatedEndpoint, contact: Contact) -> SimulatedConnection:
        """The relay's refusal stays a RefusedError, so a caller that takes it for the node's answer fails a seed."""
        network, remote = self._network, self._network.listeners.get((contact.host, contact.port))
        if self._machine.process is None:
            raise UnavailableError(f"cannot connect to relay {FIRST_RELAY_ID}")
        is_running = remote and not remote.is_closed and remote.peer.node_id == contact.node_id
        if not (remote and is_running) or network.scheduler.now < self._attach_times.get(remote.process.machine, 0.0):
            raise RefusedError(f"node {contact.node_id} is not attached to this relay")
        connection = endpoint.dial_address(contact.host, contact.port)
        if endpoint.process.machine in self.hidden_machines:
            self._circuits.append(connection)
        return connection


class NatEndpoint(SimulatedEndpoint):
    relay: ModelRelay

    async def discover_contact(self, listen_port: int, relays: Sequence[Contact], advertised_host: str) -> Contact:
        if self.process.machine in self.relay.hidden_machines:
            return Contact(self.peer.node_id, self.interface.address, listen_port, "relayed", RELAY_CONTACT)
        return await super().discover_contact(listen_port, relays, advertised_host)

    def _find_connection(self, contact: Contact) -> SimulatedConnection:
        if contact.relay and not self.get_connection(contact.node_id) and contact.node_id != self.peer.node_id:
            return self.relay.dial_hidden_node(self, contact)
        return super()._find_connection(contact)
