"""What every subprocess shares: its specification, its event stream and its DHT. As a script, the bootstrap node."""

import json
import os
import signal
import sys
import time

import hivemind
import msgspec
import torch
from settings import Settings


class NodeSpecification(msgspec.Struct, frozen=True):
    settings: Settings
    process_index: int
    address: str
    bootstrap_address: str | None
    output_directory: str


def initialize_process() -> NodeSpecification:
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    return msgspec.json.decode(sys.argv[1], type=NodeSpecification)


def emit_event(kind: str, **fields) -> None:
    os.write(sys.stdout.fileno(), (json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n").encode())


def wait_for_start_time() -> float:
    """Report readiness, then return the Unix time at which training starts."""
    emit_event("ready")
    return float(sys.stdin.readline())


def start_dht(specification: NodeSpecification, client_mode: bool = False) -> hivemind.DHT:
    """Start a DHT node. nat_port_map, auto_nat and use_relay default to True in hivemind, so disable them."""
    return hivemind.DHT(
        initial_peers=[specification.bootstrap_address] if specification.bootstrap_address else None,
        host_maddrs=[f"/ip4/{specification.address}/tcp/0"],
        client_mode=client_mode,
        nat_port_map=False,
        auto_nat=False,
        use_relay=False,
        use_auto_relay=False,
        use_ipfs=False,
        start=True,
    )


if __name__ == "__main__":
    dht = start_dht(initialize_process())
    emit_event("ready", address=str(dht.get_visible_maddrs()[0]))
    signal.pause()
