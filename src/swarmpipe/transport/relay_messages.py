"""Messages between a relay and the nodes that it introduces."""

from typing import Annotated, Literal

import msgspec

DIRECT_ATTEMPT_TIMEOUT_S = 3.5  # covers the SYN retransmissions after 1 and 3 s

Port = Annotated[int, msgspec.Meta(ge=0, le=65535)]
Host = Annotated[str, msgspec.Meta(max_length=45)]
Method = Literal["reverse", "punch", "punch_ipv6", "circuit"]


class ProbeReachability(msgspec.Struct, frozen=True):
    """Node to relay: dial listen_port at the address that this request comes from."""

    listen_port: Port


class ProbeWorkerPort(ProbeReachability, frozen=True):
    """The same probe by a worker's supervisor, while no relay has answered. An excluded node may not ask for it."""


class ObservedAddress(msgspec.Struct, frozen=True):
    host: str
    port: Port
    is_dialable: bool


class KeepAttached(msgspec.Struct, frozen=True):
    """Node to relay. With a forwarding_port, the node offers to carry other nodes' circuits at that port."""

    forwarding_port: Port = 0


class RequestIntroduction(msgspec.Struct, frozen=True):
    """Dialling node to relay. port is where it listens ("reverse") or where it will dial from (the punches)."""

    node_id: int
    method: Method
    port: Port = 0
    ipv6_host: Host = ""


class Introduction(msgspec.Struct, frozen=True):
    """Relay to both nodes: the other's address, and the token of this end of a circuit.

    The relay observes host, except for "punch_ipv6". It carries the circuit itself unless forwarder has an address.
    """

    node_id: int
    method: Method
    host: str
    port: Port
    token: bytes = b""
    forwarder: tuple[str, Port] | None = None


class IntroductionAnswer(msgspec.Struct, frozen=True):
    port: Port
    ipv6_host: Host = ""


class OpenCircuit(msgspec.Struct, frozen=True):
    """Relay to forwarder. The reply has one token for each node."""

    node_ids: tuple[int, int]


class CircuitFailed(msgspec.Struct, frozen=True):
    """Node to relay: the circuit to node_id through a forwarder broke, or a call on it timed out."""

    node_id: int
    forwarder: tuple[str, Port]
