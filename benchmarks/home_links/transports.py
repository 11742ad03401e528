"""Compare parallel TCP connections with native QUIC libraries between two hosts: throughput, latency and CPU time.

    python -m benchmarks.home_links.transports tcp:16 --loss-percent 2 --jitter-ms 30 --rtt-ms 125 125

A transport is tcp:CONNECTIONS, qh3:cubic, aiopquic:ALGORITHM or pywebtransport:ALGORITHM. Install those libraries
in an environment of Python 3.12 or later; this benchmark does not import swarmpipe.
"""

import argparse
import asyncio
import importlib
import json
import os
import ssl
import statistics
import subprocess
import sys
import tempfile
import time

from benchmarks.home_links.network import add_link_arguments, get_address, open_network

PORT = 4433
BLOCK = bytes(8192)  # The receiver answers each block with one byte.
BULK_S, MESSAGE_COUNT = 10, 7


class Receiver:
    byte_count = 0

    def get_reply(self, data):
        block_count, self.byte_count = divmod(self.byte_count + len(data), len(BLOCK))
        return bytes(block_count)


async def serve_tcp(library, option, certificate):
    async def serve_stream(reader, writer):
        receiver = Receiver()
        while data := await reader.read(1 << 20):
            writer.write(receiver.get_reply(data))

    return await asyncio.start_server(serve_stream, "0.0.0.0", PORT)


async def connect_tcp(library, option, on_reply):
    import socket

    class Client(asyncio.Protocol):
        is_writable = True
        data_received = staticmethod(on_reply)

        def pause_writing(self):
            self.is_writable = False

        def resume_writing(self):
            self.is_writable = True
            has_space.set()

    has_space, loop = asyncio.Event(), asyncio.get_running_loop()
    streams = await asyncio.gather(*(loop.create_connection(Client, get_address(0), PORT) for _ in range(int(option))))
    for transport, _ in streams:
        transport.set_write_buffer_limits(0)
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, len(BLOCK))

    async def send_block():
        while not (stream := next((stream for stream in streams if stream[1].is_writable), None)):
            has_space.clear()
            await has_space.wait()
        streams.remove(stream)
        streams.append(stream)
        stream[0].write(BLOCK)

    yield send_block


def create_quic_configuration(library, option, is_client):
    configuration = importlib.import_module(f"{library}.quic.configuration").QuicConfiguration(
        is_client=is_client, alpn_protocols=["benchmark"], verify_mode=ssl.CERT_NONE, server_name="localhost"
    )
    if library == "aiopquic":
        configuration.congestion_control_algorithm = option
    return configuration


async def serve_quic(library, option, certificate):
    module, receiver = importlib.import_module(f"{library}.asyncio"), Receiver()

    class Server(module.QuicConnectionProtocol):
        def quic_event_received(self, event):
            if type(event).__name__ == "StreamDataReceived" and (reply := receiver.get_reply(event.data)):
                self._quic.send_stream_data(event.stream_id, reply)

    configuration = create_quic_configuration(library, option, is_client=False)
    configuration.load_cert_chain(*certificate)
    return await module.serve(get_address(0), PORT, configuration=configuration, create_protocol=Server)


async def connect_quic(library, option, on_reply):
    module = importlib.import_module(f"{library}.asyncio")

    class Client(module.QuicConnectionProtocol):
        def quic_event_received(self, event):
            if type(event).__name__ == "StreamDataReceived":
                on_reply(event.data)

    configuration = create_quic_configuration(library, option, is_client=True)
    async with module.connect(get_address(0), PORT, configuration=configuration, create_protocol=Client) as client:
        stream_id = client._quic.get_next_available_stream_id()

        async def send_block():
            client._quic.send_stream_data(stream_id, BLOCK)
            if library == "qh3":
                client.transmit()

        yield send_block


async def serve_webtransport(library, option, certificate):
    from pywebtransport import ServerConfig
    from pywebtransport.server import WebTransportServer

    config = ServerConfig(certfile=certificate[0], keyfile=certificate[1], congestion_control_algorithm=option)
    server, receiver = WebTransportServer(config=config), Receiver()
    await server.listen(host=get_address(0), port=PORT)
    session = await anext((await anext(server.incoming_connections())).incoming_sessions())
    await session.accept()
    stream = await anext(session.incoming_bidirectional_streams())
    while data := await stream.read(max_size=1 << 20):
        if reply := receiver.get_reply(data):
            await stream.write(data=reply)


async def connect_webtransport(library, option, on_reply):
    from pywebtransport import ClientConfig, WebTransportClient

    client = WebTransportClient(config=ClientConfig(verify_mode=ssl.CERT_NONE, congestion_control_algorithm=option))
    session = await client.connect(url=f"https://{get_address(0)}:{PORT}/")
    stream = await session.create_bidirectional_stream()

    async def read_replies():
        while data := await stream.read(max_size=1 << 20):
            on_reply(data)

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(read_replies())
        yield lambda: stream.write(data=BLOCK)


TRANSPORTS = {
    "tcp": (serve_tcp, connect_tcp),
    "qh3": (serve_quic, connect_quic),
    "aiopquic": (serve_quic, connect_quic),
    "pywebtransport": (serve_webtransport, connect_webtransport),
}


async def run_server(library, option):
    with tempfile.TemporaryDirectory() as directory:
        certificate = f"{directory}/certificate.pem", f"{directory}/key.pem"
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost"
        subprocess.run([*command.split(), "-out", certificate[0], "-keyout", certificate[1]], capture_output=True)
        _server = await TRANSPORTS[library][0](library, option, certificate)
        await asyncio.Future()


async def run_client(library, option):
    sent_count, reply_count, has_reply = 0, 0, asyncio.Event()

    def count_replies(data):
        nonlocal reply_count
        reply_count += len(data)
        has_reply.set()

    async def wait_for_replies(max_open_count):
        while sent_count - reply_count > max_open_count:
            has_reply.clear()
            await has_reply.wait()

    await asyncio.sleep(2)
    connection = TRANSPORTS[library][1](library, option, count_replies)
    send_block, result = await anext(connection), {}
    for duration_s in (BULK_S / 2, BULK_S):  # The first period is a warm-up.
        start_time, start_cpu_s, start_count = time.monotonic(), time.process_time(), reply_count
        while time.monotonic() < start_time + duration_s:
            await send_block()
            sent_count += 1
            await wait_for_replies(384)
        megabytes = (reply_count - start_count) * len(BLOCK) / 1e6
        result["mbps"] = 8 * megabytes / (time.monotonic() - start_time)
        result["sender_cpu_ms_per_mb"] = 1000 * (time.process_time() - start_cpu_s) / megabytes
    await wait_for_replies(0)
    for block_count in (16, 192):  # about a tensor of `small`, and a chunk of `20b`
        durations_s = []
        for _ in range(MESSAGE_COUNT):
            await asyncio.sleep(1)
            start_time = time.monotonic()
            for _ in range(block_count):
                await send_block()
            sent_count += block_count
            await wait_for_replies(0)
            durations_s.append(time.monotonic() - start_time)
        result[f"median_s_of_{block_count * 8}_kib"] = statistics.median(durations_s)
    print(json.dumps({key: round(value, 2) for key, value in result.items()}), flush=True)
    os._exit(0)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("transport")
    parser.add_argument("--role", help=argparse.SUPPRESS)
    add_link_arguments(parser)
    arguments = parser.parse_args()
    if arguments.role:
        asyncio.run((run_server if arguments.role == "server" else run_client)(*arguments.transport.split(":")))
    with open_network(2, arguments) as start_process:
        command = sys.executable, "-m", __spec__.name, arguments.transport, "--role"
        start_process(0, *command, "server")
        start_process(1, *command, "client").wait(300)


if __name__ == "__main__":
    main()
