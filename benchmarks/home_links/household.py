"""Measure the delay that a worker's endpoint with a full send queue adds to other traffic behind the same modem.

    python -m benchmarks.home_links.household --buffer-ms 1000

Host 0 sends tensors to its peers, and 100 small UDP packets a second to a meter. In the middle third of the run, a
video call sends a constant --call-mbps as well. The first WARMUP_S are reported separately. yield_s is the last time in
the first 10 s of the call at which the median of 25 packets exceeds MAX_DELAY_MS.
With --download-mbps, all traffic has the other direction: host 0 fetches tiles, as in a join, and runs the meter.
"""

import argparse
import asyncio
import contextlib
import json
import math
import socket
import statistics
import struct
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.home_links.network import add_link_arguments, get_address, open_network
from swarmpipe.protocol.contact import Contact
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.transport.certificates import CertificateAuthority, Credentials
from swarmpipe.transport.endpoint import Endpoint, Priority
from tests.transport.network import Note, issue_credentials

PORT, TENSOR_BYTES, TILE_BYTES = 7000, 500_000, 3_000_000
DIGESTS_BYTES = 30_720  # which a joiner first requests from each source
WARMUP_S, MAX_DELAY_MS = 30, 50
TIMESTAMP = struct.Struct("!d")


async def run_node(arguments):
    endpoint = Endpoint(Credentials.load(arguments.directory / f"node-{100 + arguments.host_index}"))
    is_download = math.isfinite(arguments.download_mbps)
    request = Note(TILE_BYTES) if is_download else Note(0, bytes(TENSOR_BYTES))
    call_bytes, priority = (TILE_BYTES, Priority.CONTROL) if is_download else (TENSOR_BYTES, Priority.TENSOR)
    endpoint.register(Note, lambda _, note: bytes(note.index), ["worker"], Priority.BULK)
    await endpoint.listen("0.0.0.0", PORT)
    start_time, completion_times = time.monotonic(), []
    await asyncio.sleep(3600 if arguments.host_index else 2)

    async def send_tensors(index):
        contact = Contact(100 + index, get_address(index), PORT)
        with contextlib.suppress(UnavailableError):
            await endpoint.call(contact, Note(DIGESTS_BYTES * is_download), bytes, 120)
        while True:
            with contextlib.suppress(UnavailableError):
                await endpoint.call(contact, request, bytes, 120, priority)
                completion_times.append(time.monotonic() - start_time)

    for index in (1 if is_download else 2) * list(range(1, arguments.peer_count + 1)):
        endpoint.start_task(send_tensors(index))
    start_cpu_s = time.process_time()
    await asyncio.sleep(arguments.duration_s)
    result = {
        name: round(sum(start <= time < stop for time in completion_times) * call_bytes / 125_000 / (stop - start), 1)
        for name, (start, stop) in list_periods(arguments.duration_s).items()
    }
    cpu_ms = 1e9 * (time.process_time() - start_cpu_s) / len(completion_times) / call_bytes
    print(json.dumps({"mbps": result, "cpu_ms_per_mb": round(cpu_ms)}))


def list_periods(duration_s):
    limits = (0, WARMUP_S, duration_s / 3, 2 * duration_s / 3, duration_s)
    return {name: limits[index : index + 2] for index, name in enumerate(("warmup", "before_call", "call", "after"))}


def run_caller(arguments):
    sender, start_time = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
    call_start, call_stop = list_periods(arguments.duration_s)["call"]
    for tick in range(int(100 * (arguments.duration_s + 5))):
        time.sleep(max(0, start_time + tick / 100 - time.monotonic()))
        sender.sendto(TIMESTAMP.pack(time.monotonic()), (get_address(arguments.host_index), PORT))
        for _ in range(round(arguments.call_mbps) * (call_start <= tick / 100 < call_stop)):
            sender.sendto(bytes(1222), (get_address(arguments.host_index), PORT))


def run_meter(arguments):
    receiver, samples = socket.socket(type=socket.SOCK_DGRAM), []
    receiver.bind(("", PORT))
    while not samples or samples[-1][0] - samples[0][0] < arguments.duration_s:
        if len(packet := receiver.recv(2000)) == TIMESTAMP.size:
            samples.append((sent_at := TIMESTAMP.unpack(packet)[0], time.monotonic() - sent_at))
    base_s, result = min(delay_s for _, delay_s in samples), {}
    samples = [(sent_at - samples[0][0], 1000 * (delay_s - base_s)) for sent_at, delay_s in samples]
    for name, (start, stop) in list_periods(arguments.duration_s).items():
        delays = [delay for time, delay in samples if start <= time < stop]
        percentiles = [*statistics.quantiles(delays, n=100), max(delays)]
        result[name] = {f"p{rank}_ms": round(percentiles[rank - 1]) for rank in (50, 95, 100)}
    call_start = arguments.duration_s / 3
    delays = [delay for time, delay in samples if 0 < time - call_start < 10]
    late_times = [
        index / 100 for index in range(25, len(delays)) if statistics.median(delays[index - 25 : index]) > MAX_DELAY_MS
    ]
    print(json.dumps(result | {"yield_s": round(max(late_times, default=0), 1)}))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--duration-s", type=float, default=150)
    parser.add_argument("--peer-count", type=int, default=6)
    parser.add_argument("--call-mbps", type=float, default=3)
    for name, value_type in {"--role": str, "--host-index": int, "--directory": Path}.items():
        parser.add_argument(name, type=value_type, help=argparse.SUPPRESS)
    add_link_arguments(parser)
    arguments = parser.parse_args()
    if arguments.role == "node":
        return run_event_loop(run_node(arguments))
    if arguments.role:
        return {"caller": run_caller, "meter": run_meter}[arguments.role](arguments)
    with tempfile.TemporaryDirectory() as directory, open_network(arguments.peer_count + 2, arguments) as start_process:
        command = sys.executable, "-m", __spec__.name, *sys.argv[1:], "--directory", directory, "--role"
        authority, nodes = CertificateAuthority.create("benchmark"), []
        for index in range(arguments.peer_count + 1):
            issue_credentials(authority, Path(directory), 100 + index)
            nodes.append(start_process(index, *command, "node", "--host-index", index))
        caller_index, meter_index = sorted(
            (0, arguments.peer_count + 1), reverse=math.isfinite(arguments.download_mbps)
        )
        start_process(caller_index, "nice", "-n", -15, *command, "caller", "--host-index", meter_index)
        start_process(meter_index, "nice", "-n", -15, *command, "meter").wait()
        nodes[0].wait()


if __name__ == "__main__":
    main()
