"""Measure NAT traversal, the relay and CONTROL latency on kernel-limited links. Needs root (see topology.py).

python -m benchmarks.nat.measure
"""

import asyncio
import itertools
import os
import statistics
import tempfile
import time
from pathlib import Path
from unittest import mock

from benchmarks.nat.nodes import NatSwarm, create_swarm
from benchmarks.nat.topology import KINDS
from swarmpipe.transport import endpoint, stream
from swarmpipe.transport.endpoint import Priority
from tests.transport.network import Echo, Note, call_until_success

HOME_MBPS = 40
RELAY_MBPS = 200
HOMES_PER_SIDE = 3


async def measure_duration(awaitable) -> float:
    started_at = time.monotonic()
    await awaitable
    return time.monotonic() - started_at


async def upload_frames(client, server, duration_s: float) -> float:
    """Keep eight 1 MB frames queued, and return the payload rate in Mbps."""
    message = Note(0, bytes(1_000_000))
    server.register(Note, lambda *_: None, ["worker"])
    await client.connect(server.contact)
    started_at = time.monotonic()

    async def send_frames() -> int:
        for frame_count in itertools.count():
            if time.monotonic() > started_at + duration_s:
                return frame_count
            await client.call(server.contact, message, type(None), 120, Priority.AVERAGING)

    return 8 * sum(await asyncio.gather(*[send_frames() for _ in range(8)])) / (time.monotonic() - started_at)


async def measure_control_ms(client, server) -> str:
    await asyncio.sleep(1)
    samples = []
    for _ in range(15):
        samples.append(1000 * await measure_duration(client.call(server.contact, Echo(), Echo, 120)))
        await asyncio.sleep(0.05)
    return f"CONTROL round trip median {statistics.median(samples):.0f} ms, max {max(samples):.0f} ms"


def measure_dials(swarm: NatSwarm) -> None:
    nodes = swarm.start_nodes(KINDS * 2 * HOMES_PER_SIDE)
    clients, servers = nodes[: len(nodes) // 2], nodes[len(nodes) // 2 :]
    for kinds in itertools.product(KINDS, KINDS):
        pairs = [pair for pair in itertools.product(clients, servers) if tuple(n.home.kind for n in pair) == kinds]
        durations = [client.loop.run(measure_duration(client.connect(server.contact))) for client, server in pairs]
        relayed_count = sum(c.get_connection(s.contact.node_id).stream.is_relayed for c, s in pairs)
        times = f"median {1000 * statistics.median(durations):.0f} ms, max {1000 * max(durations):.0f} ms"
        print(f"{kinds[0]:10} -> {kinds[1]:10} {len(pairs)} connected, {relayed_count} relayed, {times}")


def measure_uplink(swarm: NatSwarm, name: str, kind: str, connection_count: int, **options) -> None:
    [client] = swarm.start_nodes([kind], HOME_MBPS, **options)
    servers = swarm.start_nodes([kind] * connection_count)
    started_at = time.monotonic()
    uploads = [client.loop.start(upload_frames(client, server, 8)) for server in servers]
    time.sleep(3)  # pacing measures the rate, then drains the queue
    latency = client.loop.run(measure_control_ms(client, servers[0]))
    estimate_mbps = client.get_upload_rate() / 125_000
    for upload in uploads:
        upload.result()
    rate_mbps = client.sent_bytes["Note"] / 125_000 / (time.monotonic() - started_at)
    print(f"{name:44} {rate_mbps:.1f} Mbps (get_upload_rate {estimate_mbps:.0f}), {latency}")


def measure_relay_cap(swarm: NatSwarm) -> None:
    nodes = swarm.start_nodes(["symmetric"] * 16)
    uploads = [
        client.loop.start(upload_frames(client, server, 4)) for client, server in zip(nodes[:8], nodes[8:], strict=True)
    ]
    latency = nodes[0].loop.start(measure_control_ms(nodes[0], nodes[8]))
    time.sleep(1)
    byte_count, started_at = swarm.relay.switch.forwarded_bytes.total(), time.monotonic()
    time.sleep(2)
    total_mbps = (swarm.relay.switch.forwarded_bytes.total() - byte_count) / 125_000 / (time.monotonic() - started_at)
    rates = [upload.result() for upload in uploads]
    shares = f"{min(rates):.1f}-{max(rates):.1f} each"
    print(f"8 circuits, relay capped at {RELAY_MBPS} Mbps: {total_mbps:.0f} Mbps, {shares}, {latency.result()}")


def measure_recovery(swarm: NatSwarm) -> None:
    for outage_s in (3, 8, 12, 15):
        client, server = swarm.start_nodes(["preserving", "open"])
        client.loop.run(client.connect(server.contact))
        swarm.topology.set_connected(server.home, False)
        call = client.loop.start(call_until_success(client, server.contact))
        time.sleep(outage_s)
        swarm.topology.set_connected(server.home, True)
        healed_at = time.monotonic()
        call.result()
        print(f"first call after a partition of {outage_s} s: {time.monotonic() - healed_at:.1f} s")
    client, server = swarm.start_nodes(["preserving", "preserving"])
    client.loop.run(client.connect(server.contact))
    swarm.topology.change_address(server.home)
    duration_s = client.loop.run(measure_duration(call_until_success(client, server.contact)))
    print(f"first call to an idle node after its address changed: {duration_s:.1f} s")


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        create_swarm(f"swarmpipe-{os.getpid()}", Path(directory), RELAY_MBPS) as swarm,
    ):
        measure_dials(swarm)
        with mock.patch.object(stream, "KERNEL_UNSENT_BYTES", 2**30):
            measure_uplink(swarm, "1 connection, without TCP_NOTSENT_LOWAT", "preserving", 1)
        measure_uplink(swarm, "1 connection", "preserving", 1)
        with mock.patch.object(endpoint, "SAMPLE_INTERVAL_S", 3600):
            measure_uplink(swarm, "4 connections, without pacing", "preserving", 4)
        measure_uplink(swarm, "4 connections, paced", "preserving", 4)
        measure_uplink(swarm, "4 connections, upload_mbps=38", "preserving", 4, upload_mbps=38)
        measure_uplink(swarm, "1 relayed connection", "symmetric", 1)
        measure_relay_cap(swarm)
        measure_recovery(swarm)


if __name__ == "__main__":
    main()
