"""A dishonest replica that changes the messages of the production components at its endpoint."""

import functools
from collections.abc import Callable, Iterator
from typing import Any

import msgspec

from swarmpipe.protocol.contact import Contact
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.context import ReplicaContext
from swarmpipe.worker.replica import Replica

Message = msgspec.Struct


class Interceptor(Dishonest, Replica):
    """Subclasses override the intercept methods. send and call bypass them."""

    def __init__(self, context: ReplicaContext, *arguments: Any) -> None:
        super().__init__(context, *arguments)
        endpoint: Any = context.endpoint
        # The endpoint outlives a replica that moves, so the class has the only methods that are not intercepted.
        self.send: Callable[..., None] = functools.partial(type(endpoint).send, endpoint)
        self.call: Callable[..., Any] = functools.partial(type(endpoint).call, endpoint)
        endpoint.send, endpoint.call = self._send_intercepted, self._call_intercepted
        for message_type, (handler, *options) in self.handlers.items():
            self.handlers[message_type] = (functools.partial(self.intercept_incoming, handler), *options)  # type: ignore[assignment]

    def intercept_send(self, contact: Contact, message: Message) -> Iterator[Message]:
        """Yield the one-way messages that replace message."""
        yield message

    async def intercept_call(self, contact: Contact, message: Message) -> Message | None:
        """Return the request that replaces message. None drops it, and the caller gets the reply None."""
        return message

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        """Return the reply to message."""
        return handler(connection, message)

    def _send_intercepted(self, contact: Contact, message: Message, *arguments: Any, **options: Any) -> None:
        for replacement in self.intercept_send(contact, message):
            self.send(contact, replacement, *arguments, **options)

    async def _call_intercepted(self, contact: Contact, message: Message, *arguments: Any, **options: Any) -> Any:
        replacement = await self.intercept_call(contact, message)
        return None if replacement is None else await self.call(contact, replacement, *arguments, **options)
