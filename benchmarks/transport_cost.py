"""Measure the transport's CPU time and memory against a minimal echo protocol on uvloop's own TLS.

    taskset -c 0,1 python -m benchmarks.transport_cost [--connection-count 1000]

The server and the client are separate processes on loopback, each on its own core.
"""

import argparse
import asyncio
import multiprocessing
import os
import struct
import tempfile
import time
from collections import deque
from pathlib import Path

import psutil

from swarmpipe.protocol.contact import Contact
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.testbed.shaper import LinkSettings, ShapedLink
from swarmpipe.transport.certificates import CertificateAuthority
from swarmpipe.transport.endpoint import Endpoint
from tests.transport.network import Note, issue_credentials

LENGTH = struct.Struct("!I")
VARIANTS = ["uvloop TLS", "endpoint", "shaped endpoint"]


class BaselineProtocol(asyncio.Protocol):
    """Length-prefixed requests with empty replies: no typing, priorities, timeouts or limits."""

    def __init__(self, is_server: bool) -> None:
        self.is_server = is_server
        self.buffer = bytearray()
        self.futures = deque()

    def connection_made(self, transport) -> None:
        self.transport = transport

    def data_received(self, data: bytes) -> None:
        self.buffer += data
        while len(self.buffer) >= 4 and len(self.buffer) >= (size := 4 + LENGTH.unpack_from(self.buffer)[0]):
            del self.buffer[:size]
            if self.is_server:
                self.transport.write(LENGTH.pack(0))
            else:
                self.futures.popleft().set_result(None)

    async def call(self, message: Note, *_) -> None:
        self.futures.append(future := asyncio.get_running_loop().create_future())
        self.transport.write(LENGTH.pack(len(message.payload)) + message.payload)
        await future


def create_endpoint(variant: str, credentials, connection_count: int) -> Endpoint:
    settings = LinkSettings(str(credentials.peer.node_id), 40, 200, 100)
    link = ShapedLink(settings) if variant == "shaped endpoint" else None
    return Endpoint(credentials, link=link, max_connections=connection_count)


async def serve_calls(variant: str, credentials, connection_count: int, pipe) -> None:
    loop = asyncio.get_running_loop()
    if variant == "uvloop TLS":
        context = credentials.create_context(is_server=True)
        server = await loop.create_server(lambda: BaselineProtocol(True), "127.0.0.1", 0, ssl=context, backlog=4096)
        pipe.send(server.sockets[0].getsockname()[1])
    else:
        endpoint = create_endpoint(variant, credentials, connection_count)
        endpoint.register(Note, lambda *_: None, ["admin"])
        pipe.send(await endpoint.listen("127.0.0.1", 0))
    max_lag_s = 0.0

    def report_usage() -> None:
        nonlocal max_lag_s
        pipe.recv()
        pipe.send((time.process_time(), max_lag_s))
        max_lag_s = 0.0

    loop.add_reader(pipe.fileno(), report_usage)
    while True:
        due_at = time.monotonic() + 0.1
        await asyncio.sleep(0.1)
        max_lag_s = max(max_lag_s, time.monotonic() - due_at)


async def measure_variant(variant: str, credentials, connection_count: int, server: psutil.Process, pipe) -> None:
    loop = asyncio.get_running_loop()
    contact = Contact(1, "127.0.0.1", pipe.recv())
    endpoint = create_endpoint(variant, credentials, connection_count)
    context = credentials.create_context(is_server=False)
    connections = []

    async def open_connection(_) -> None:
        if variant == "uvloop TLS":
            pair = await loop.create_connection(
                lambda: BaselineProtocol(False), contact.host, contact.port, ssl=context
            )
            connections.append(pair[1])
        else:
            connections.append(await endpoint.open_connection((contact.host, contact.port), contact.node_id))

    def read_usage() -> tuple[float, float, float]:
        pipe.send(None)
        return time.process_time(), *pipe.recv()

    async def measure_phase(name: str, operation, count: int, concurrency: int) -> None:
        indices = iter(range(count))

        async def run_operations() -> None:
            for index in indices:
                await operation(index)

        client_before_s, server_before_s, _ = read_usage()
        await asyncio.gather(*[run_operations() for _ in range(concurrency)])
        client_s, server_s, lag_s = read_usage()
        server_us, client_us = 1e6 * (server_s - server_before_s) / count, 1e6 * (client_s - client_before_s) / count
        memory_kib = (server.memory_info().rss - initial_rss) / 1024 / connection_count
        cpu_times = f"server {server_us:5.0f} us  client {client_us:5.0f} us"
        print(f"{variant:16} {name:14} {cpu_times}  {memory_kib:4.0f} KiB  lag {1000 * lag_s:5.0f} ms", flush=True)

    def create_call(size: int):
        message = Note(0, bytes(size))
        return lambda index: connections[index % connection_count].call(message, type(None), 600)

    initial_rss = server.memory_info().rss
    await measure_phase("handshake", open_connection, connection_count, connection_count)
    await measure_phase("100-byte call", create_call(100), 30_000, 512)
    await measure_phase("64 KB call", create_call(65_536), connection_count, 16)
    await measure_phase("64 KB again", create_call(65_536), min(500, connection_count), 16)
    await endpoint.close()


def run_on_core(core: int, function, *arguments) -> None:
    os.sched_setaffinity(0, {core})
    run_event_loop(function(*arguments))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--connection-count", type=int, default=1000)
    parser.add_argument("--variant", choices=VARIANTS, action="append")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    context = multiprocessing.get_context("fork")
    print("CPU time an operation; the server's resident memory a connection, and its largest event loop lag")
    with tempfile.TemporaryDirectory() as directory:
        authority = CertificateAuthority.create("benchmark")
        listener = issue_credentials(authority, Path(directory), 1, "admin")
        # The pool keeps any number of connections of the admin role, so one certificate can stand for many nodes.
        client = issue_credentials(authority, Path(directory), 21, "admin")
        for variant in arguments.variant or VARIANTS:
            client_pipe, server_pipe = context.Pipe()
            count = arguments.connection_count
            server = context.Process(
                target=run_on_core, args=(cores[0], serve_calls, variant, listener, count, server_pipe)
            )
            server.start()
            measurement = (cores[-1], measure_variant, variant, client, count, psutil.Process(server.pid), client_pipe)
            process = context.Process(target=run_on_core, args=measurement)
            process.start()
            process.join()
            server.kill()
            server.join()


if __name__ == "__main__":
    main()
