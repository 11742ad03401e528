"""Measure the shaper's rate and delay against its settings, between two processes on one core.

    python -m benchmarks.shaper_accuracy [--load none|matmul|python] [--clock-offset-s 86400]

--load runs a compute thread in both processes. --clock-offset-s shifts the server's monotonic clock (needs root).
"""

import argparse
import asyncio
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from swarmpipe.protocol.contact import Contact
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.testbed.shaper import LinkSettings, ShapedLink
from swarmpipe.transport.certificates import CertificateAuthority
from swarmpipe.transport.endpoint import Priority
from tests.transport.network import Echo, Network, Note, call_until_success

FRAME_BYTES = 100_000
PEER_COUNT = 100
RTT_MS = 100
DURATION_S = 3
TCP_OVERHEAD = 1500 / 1448
DOWNLINK_NODE_ID = 1000


def run_load(kind: str) -> None:
    if kind == "matmul":
        import torch

        torch.set_num_threads(1)
        matrix = torch.randn(256, 256)
        while True:
            (matrix @ matrix).tanh()
    while kind == "python":
        sum(range(1000))


async def serve_peers(network: Network) -> None:
    for index in range(PEER_COUNT + 1):
        link = ShapedLink(LinkSettings(f"peer-{index}", 40, 20 if index == 0 else 200, RTT_MS))
        endpoint = await network.start_node(DOWNLINK_NODE_ID + index, link=link)
        endpoint.register(Note, lambda *_: None, ["worker"])
        print(endpoint.contact.port, flush=True)
    await asyncio.to_thread(sys.stdin.read)


async def measure_call_ms(endpoint, contact, message=None, priority=Priority.CONTROL) -> float:
    started_at = time.monotonic()
    await endpoint.call(contact, message or Note(0), type(None), 60, priority)
    return 1000 * (time.monotonic() - started_at)


async def measure_rate_mbps(pairs, rate_mbps: float) -> float:
    """Queue DURATION_S of frames on (endpoint, contact) pairs, and time the last reply."""
    frame_count = round(DURATION_S * rate_mbps * 125_000 / FRAME_BYTES)
    message = Note(0, bytes(FRAME_BYTES))
    started_at = time.monotonic()
    await asyncio.gather(
        *[measure_call_ms(*pairs[i % len(pairs)], message, Priority.TENSOR) for i in range(frame_count)]
    )
    return frame_count * FRAME_BYTES / 125_000 / (time.monotonic() - started_at - RTT_MS / 1000)


def print_row(name: str, expected: float, measured: float) -> None:
    print(f"{name:52} expected {expected:7.1f}  measured {measured:7.1f}  {measured / expected - 1:+6.1%}", flush=True)


async def measure_link(network: Network, contacts: list[Contact]) -> None:
    link = ShapedLink(LinkSettings("client", 40, 200, RTT_MS))
    client = await network.start_node(100, link=link)
    downlink_peer, *peers = contacts
    dials = [await measure_call_ms(client, peer) for peer in peers[:7]]
    print_row("dial and call, ms (3 round trips)", 3 * RTT_MS, statistics.median(dials))
    await asyncio.gather(*[client.call(peer, Echo(), Echo, 60) for peer in contacts])
    samples = [await measure_call_ms(client, peers[0]) for _ in range(15)]
    print_row("round trip, 1 connection, ms", RTT_MS, statistics.median(samples))

    async def measure_staggered_call_ms(index: int) -> float:
        await asyncio.sleep(index * 0.005)
        return await measure_call_ms(client, peers[index % PEER_COUNT])

    samples = await asyncio.gather(*map(measure_staggered_call_ms, range(3 * PEER_COUNT)))
    print_row(f"round trip, {PEER_COUNT} connections, ms", RTT_MS, statistics.median(samples))
    samples = [await measure_call_ms(client, peers[0], Note(0, bytes(FRAME_BYTES))) for _ in range(9)]
    print_row("call with 100 KB, ms", RTT_MS + FRAME_BYTES * TCP_OVERHEAD / 5000, statistics.median(samples))
    for rate_mbps, count in [(40, 1), (40, PEER_COUNT), (2, 1), (200, PEER_COUNT)]:
        link.set_upload_mbps(rate_mbps)
        measured = await measure_rate_mbps([(client, peer) for peer in peers[:count]], rate_mbps)
        print_row(f"upload {rate_mbps} Mbps, {count} connections, payload Mbps", rate_mbps / TCP_OVERHEAD, measured)
    link.set_upload_mbps(40)
    transfer = asyncio.create_task(measure_rate_mbps([(client, peers[0])], 40))
    samples = [await measure_call_ms(client, peers[0]) for _ in range(15)]
    await transfer
    print_row("CONTROL round trip on a full uplink, ms", RTT_MS, statistics.median(samples))
    links = [ShapedLink(LinkSettings(f"sender-{index}", 40, 200, RTT_MS)) for index in range(20)]
    senders = [await network.start_node(101 + index, link=link) for index, link in enumerate(links)]
    await asyncio.gather(*[sender.call(downlink_peer, Echo(), Echo, 60) for sender in senders])
    for count in (1, len(senders)):
        measured = await measure_rate_mbps([(sender, downlink_peer) for sender in senders[:count]], 20)
        print_row(f"download 20 Mbps, {count} connections, payload Mbps", 20 / TCP_OVERHEAD, measured)

    async def measure_recovery_s(index: int) -> float:
        await senders[index].call(peers[index], Echo(), Echo, 60)
        links[index].set_blocked([f"peer-{index + 1}"], [f"peer-{index + 1}"])
        call = asyncio.create_task(call_until_success(senders[index], peers[index]))
        await asyncio.sleep(index + 1)
        links[index].set_blocked([], [])
        healed_at = time.monotonic()
        await call
        return time.monotonic() - healed_at

    samples = await asyncio.gather(*map(measure_recovery_s, range(len(senders))))
    print(f"first call after partitions of 1-20 s: median {statistics.median(samples):.1f} s, max {max(samples):.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--load", choices=["none", "matmul", "python"], default="none")
    parser.add_argument("--clock-offset-s", type=int, default=0)
    parser.add_argument("--serve", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    if arguments.load == "matmul":
        import torch  # noqa: F401  # before the timings start
    threading.Thread(target=run_load, args=[arguments.load], daemon=True).start()
    if arguments.serve:
        network = Network(arguments.serve)
        network.authority = CertificateAuthority.load(arguments.serve)
        network.run(lambda: serve_peers(network), run_event_loop)
    else:
        with tempfile.TemporaryDirectory() as directory:
            network = Network(Path(directory))
            network.authority.save(Path(directory))
            command = [sys.executable, "-m", __spec__.name, "--load", arguments.load, "--serve", directory]
            if arguments.clock_offset_s:
                command = ["unshare", "--time", "--fork", f"--monotonic={arguments.clock_offset_s}", *command]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
                ports = [int(server.stdout.readline()) for _ in range(PEER_COUNT + 1)]
                contacts = [Contact(DOWNLINK_NODE_ID + index, "127.0.0.1", port) for index, port in enumerate(ports)]
                network.run(lambda: measure_link(network, contacts))
    os._exit(0)  # the load thread cannot be joined


if __name__ == "__main__":
    main()
