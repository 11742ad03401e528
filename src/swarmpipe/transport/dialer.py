"""The part of an Endpoint that NAT traversal uses."""

import asyncio
import socket
from collections.abc import Coroutine
from typing import Protocol

import msgspec

from swarmpipe.protocol.contact import Contact
from swarmpipe.transport.connection import Connection
from swarmpipe.transport.stream import Route


class Dialer(Protocol):
    listen_address: tuple[str, int] | None

    def get_connection(self, node_id: int) -> Connection | None: ...

    async def connect(self, contact: Contact, timeout_s: float = ...) -> Connection: ...

    async def open_connection(
        self, target: tuple[str, int] | socket.socket, node_id: int, *, is_client: bool = ..., route: Route = ...
    ) -> Connection: ...

    def send(self, contact: Contact, message: msgspec.Struct) -> None: ...

    def start_task(self, coroutine: Coroutine[object, object, None]) -> asyncio.Task[None]: ...
