"""Measure the time from submitting a tensor to its reply, for a worker that sends --offered-mbps to its peers in turn.

    python -m benchmarks.home_links.latency --loss-percent 2 --jitter-ms 30

Only the second half of the run counts.
"""

import argparse
import asyncio
import json
import statistics
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.alternatives.redundant_segments import VARIANTS
from benchmarks.home_links.network import add_link_arguments, get_address, open_network
from swarmpipe.protocol.contact import Contact
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.transport.certificates import CertificateAuthority, Credentials
from swarmpipe.transport.endpoint import Endpoint, Priority
from swarmpipe.transport.parallel import Subflow
from tests.transport.network import Note, issue_credentials

PORT = 7000


async def run_node(arguments):
    credentials = Credentials.load(arguments.directory / f"node-{100 + arguments.host_index}")
    endpoint = Endpoint(credentials, max_connections=512 if arguments.host_index else arguments.max_connections)
    endpoint.register(Note, lambda *_: None, ["worker"])
    await endpoint.listen("0.0.0.0", PORT)
    await asyncio.sleep(3600 if arguments.host_index else 2)
    durations_s = []

    async def send_tensor(index):
        contact, start_time = Contact(100 + index, get_address(index), PORT), time.monotonic()
        await endpoint.call(contact, Note(0, bytes(arguments.tensor_bytes)), type(None), 60, Priority.TENSOR)
        durations_s.append(time.monotonic() - start_time)

    interval_s, period_s = arguments.tensor_bytes / arguments.offered_mbps / 125_000, arguments.duration_s / 2
    scheduler = endpoint._node.scheduler
    for _ in range(2):
        durations_s.clear()
        start_time, start_cpu_s = time.monotonic(), time.process_time()
        for tick in range(int(period_s / interval_s)):
            await asyncio.sleep(start_time + tick * interval_s - time.monotonic())
            if scheduler.queued_bytes < 8 * arguments.tensor_bytes:
                endpoint.start_task(send_tensor(1 + tick % arguments.peer_count))
    megabytes, percentiles = len(durations_s) * arguments.tensor_bytes / 1e6, statistics.quantiles(durations_s, n=100)
    result = {
        "mbps": 8 * megabytes / period_s,
        "limit_mbps": endpoint.get_upload_rate() / 125_000,
        "cpu_ms_per_mb": 1000 * (time.process_time() - start_cpu_s) / megabytes,
        "subflow_count": sum(connection.stream.subflow_count for connection in endpoint._node.connections),
        **{f"p{rank}_s": percentiles[rank - 1] for rank in (50, 95, 99)},
    }
    print(json.dumps({key: round(value, 2) for key, value in result.items()}))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--duration-s", type=float, default=50)
    parser.add_argument("--peer-count", type=int, default=4)
    parser.add_argument("--offered-mbps", type=float, default=28)
    parser.add_argument("--tensor-bytes", type=int, default=131_072)
    parser.add_argument("--redundancy", choices=VARIANTS, default="none")
    parser.add_argument("--max-connections", type=int, default=512, help="of the sender")
    for name, value_type in {"--host-index": int, "--directory": Path}.items():
        parser.add_argument(name, type=value_type, help=argparse.SUPPRESS)
    add_link_arguments(parser)
    arguments = parser.parse_args()
    if arguments.directory:
        Subflow.write_segment = VARIANTS[arguments.redundancy]
        return run_event_loop(run_node(arguments))
    with tempfile.TemporaryDirectory() as directory, open_network(arguments.peer_count + 1, arguments) as start_process:
        command = sys.executable, "-m", __spec__.name, *sys.argv[1:], "--directory", directory, "--host-index"
        authority, nodes = CertificateAuthority.create("benchmark"), []
        for index in range(arguments.peer_count + 1):
            issue_credentials(authority, Path(directory), 100 + index)
            nodes.append(start_process(index, *command, index))
        nodes[0].wait()


if __name__ == "__main__":
    main()
