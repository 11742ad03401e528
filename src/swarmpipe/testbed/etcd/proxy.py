"""The process that fronts the peer ports of local etcd members, injects partitions and ends with the launcher.

It reads one ProxyConfig line from stdin, then one line of blocked (sender, receiver) pairs for each change, and
acknowledges each line with an empty line on stdout. It leads the members' process group and kills that group when
stdin closes, which also happens when the launcher receives SIGKILL.
"""

import asyncio
import contextlib
import os
import re
import signal
import sys
from functools import partial

import msgspec

# etcd abandons a silent peer connection after 5 s, so dropping it later than that is not observable.
_MAX_HOLD_S = 10.0
_READ_BYTES = 1 << 16
_MAX_HEADER_LINE_BYTES = 512
# Every request that carries Raft messages names its sender. Probes do not, and may precede one on a connection.
_SENDER_HEADER = re.compile(rb"\r\nX-PeerURLs: (\S+)\r\n", re.IGNORECASE)


class Route(msgspec.Struct, frozen=True):
    member_index: int
    listen_host: str
    listen_port: int
    member_port: int  # The member's own peer port on 127.0.0.1.


class ProxyConfig(msgspec.Struct, frozen=True):
    peer_urls: list[str]
    routes: list[Route]


class PartitionProxy:
    """Holds the bytes of a blocked direction until it is unblocked, as TCP retransmission would."""

    def __init__(self, peer_urls: list[str]) -> None:
        self._member_indices = {url.encode(): index for index, url in enumerate(peer_urls)}
        self._blocked_pairs: set[tuple[int, int]] = set()
        self._change = asyncio.Condition()

    async def set_blocked_pairs(self, pairs: set[tuple[int, int]]) -> None:
        async with self._change:
            self._blocked_pairs = pairs
            self._change.notify_all()

    async def serve_connection(self, route: Route, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        dialer_index: int | None = None

        async def forward_requests(member_writer: asyncio.StreamWriter) -> None:
            nonlocal dialer_index
            recent_data = b""
            while True:
                data = await _read_data(reader)
                if dialer_index is None:
                    recent_data = recent_data[-_MAX_HEADER_LINE_BYTES:] + data
                    if match := _SENDER_HEADER.search(recent_data):
                        dialer_index = self._member_indices.get(match[1])
                await self._forward_data(data, member_writer, dialer_index, route.member_index)

        async def forward_responses(member_reader: asyncio.StreamReader) -> None:
            while True:
                data = await _read_data(member_reader)
                await self._forward_data(data, writer, route.member_index, dialer_index)

        with contextlib.closing(writer):
            try:
                member_reader, member_writer = await asyncio.open_connection("127.0.0.1", route.member_port)
                with contextlib.closing(member_writer):
                    async with asyncio.TaskGroup() as group:
                        group.create_task(forward_requests(member_writer))
                        group.create_task(forward_responses(member_reader))
            except* (OSError, EOFError):
                pass

    async def _forward_data(
        self, data: bytes, writer: asyncio.StreamWriter, sender_index: int | None, receiver_index: int | None
    ) -> None:
        pair = (sender_index, receiver_index)
        if pair in self._blocked_pairs:
            async with asyncio.timeout(_MAX_HOLD_S), self._change:
                await self._change.wait_for(lambda: pair not in self._blocked_pairs)
        if not data:
            raise EOFError
        writer.write(data)
        await writer.drain()


async def _read_data(reader: asyncio.StreamReader) -> bytes:
    """Report a reset as end of file, so that a partition delays both alike."""
    try:
        return await reader.read(_READ_BYTES)
    except ConnectionError:
        return b""


async def run_proxy() -> None:
    config = msgspec.json.decode(sys.stdin.readline(), type=ProxyConfig)
    proxy = PartitionProxy(config.peer_urls)
    for route in config.routes:
        await asyncio.start_server(partial(proxy.serve_connection, route), route.listen_host, route.listen_port)
    try:
        print(flush=True)
        while line := await asyncio.to_thread(sys.stdin.readline):
            await proxy.set_blocked_pairs(msgspec.json.decode(line, type=set[tuple[int, int]]))
            print(flush=True)
    finally:
        os.killpg(os.getpid(), signal.SIGKILL)


if __name__ == "__main__":
    # The kernel sends SIGHUP to a process group that is orphaned while one of its members is paused.
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    asyncio.run(run_proxy())
