"""By default, a worker has one port for IPv4 and IPv6."""

import argparse
import asyncio
import socket
from types import SimpleNamespace
from unittest import mock

import pytest

from swarmpipe.cli.join import add_machine_arguments
from swarmpipe.transport.endpoint import Endpoint


def test_default_listener_accepts_both_families_on_one_port():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("needs an IPv6 loopback address")
    add_machine_arguments(parser := argparse.ArgumentParser())
    arguments = parser.parse_args([])
    endpoint = SimpleNamespace(_accept_socket=asyncio.Protocol, _start_timers=mock.Mock())

    async def connect_to_listener():
        port = await Endpoint.listen(endpoint, arguments.listen_host, arguments.port)
        for host in ("127.0.0.1", "::1"):
            with socket.create_connection((host, port)) as connection:
                assert connection.getpeername()[:2] == (host, port)
        endpoint._server.close()

    asyncio.run(connect_to_listener())
