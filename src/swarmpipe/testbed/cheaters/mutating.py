"""A replica that mutates, drops, delays, repeats and invents whatever it sends, signs or commits to."""

import asyncio
import contextlib
import functools
import inspect
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

import msgspec

from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.peer_messages import FetchChunks, FetchPublished
from swarmpipe.protocol.peer_messages import Message as WireMessage
from swarmpipe.protocol.signing import Signed, Signer, Statement
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.testbed.cheaters.interception import Interceptor, Message
from swarmpipe.testbed.cheaters.mutation import Mutator, Sign, list_subclasses
from swarmpipe.transport.certificates import Credentials
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.context import ReplicaContext

COALITION_FILE_NAME = "coalition"
RULE_FRACTIONS = (0.005, 0.01, 0.02, 0.06)  # of some 400 keys; with few rules, a node stays in the run for longer
MAX_DELAY_STEPS = 4
RECENT_CONTACT_COUNT = 16


class MutateMessages(Interceptor):
    """Such replicas on one machine collude: each finds the others' keys, and can sign as any of them.

    Besides the fields, a rule can select an action on a whole message, with a key such as Forward:drop.
    """

    def __init__(self, context: ReplicaContext, *arguments: Any) -> None:
        super().__init__(context, *arguments)
        signer: Any = context.signer
        evidence: Any = context.evidence
        self._sign: Sign = functools.partial(type(signer).sign, signer)
        self._register: Callable[[Blob], Blob] = functools.partial(type(evidence).register, evidence)
        signer.sign, evidence.register = self._sign_mutated, self._register_mutated
        self._signers: dict[int, Sign] = {context.node_id: self._sign}
        self._has_loaded_keys = False
        self._contacts: deque[Contact] = deque(maxlen=RECENT_CONTACT_COUNT)
        rule_fraction = RULE_FRACTIONS[hash((self.plan.seed,)) % len(RULE_FRACTIONS)]
        self._mutator = Mutator(self.plan.seed, rule_fraction, self._signers, self._record_mutation)
        (context.directory.parent / COALITION_FILE_NAME).touch()

    def intercept_send(self, contact: Contact, message: Message) -> Iterator[Message]:
        if (mutated := self._mutate_request(contact, message)) is None:
            return
        if delay_s := self._sample_delay(type(message).__name__):
            asyncio.get_running_loop().call_later(delay_s, self.send, contact, mutated)
        else:
            yield mutated

    async def intercept_call(self, contact: Contact, message: Message) -> Message | None:
        if (mutated := self._mutate_request(contact, message)) is None:
            await asyncio.sleep(self.context.view.step_interval_s / 10)
            raise UnavailableError(f"{type(message).__name__} is dropped")
        if delay_s := self._sample_delay(type(message).__name__):
            await asyncio.sleep(delay_s)
        return mutated

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        self._mutator.observe_value(message)
        if not self.sample_cheat():
            return handler(connection, message)
        name = type(message).__name__
        if self._mutator.sample_rule(f"{name}:refuse"):
            raise UnavailableError(f"{name} is refused")
        reply = None if self._mutator.sample_rule(f"{name}:ignore") else handler(connection, message)
        return self._mutate_reply(name, reply)

    async def serve_peer(self, connection: Connection, request: FetchChunks | FetchPublished) -> Any:
        """The reply to an ignored request is None, which a budget cannot be charged for."""
        return await self._await_reply(self.handlers[type(request)][0](connection, request))

    async def _await_reply(self, reply: Awaitable[object] | object) -> object:
        return await reply if inspect.isawaitable(reply) else reply

    async def _mutate_reply(self, request_name: str, reply: Awaitable[object] | object) -> object:
        reply = await self._await_reply(reply)
        if delay_s := self._sample_delay(f"{request_name}.reply"):
            await asyncio.sleep(delay_s)
        return self._mutate_message(reply) if isinstance(reply, Message) else reply

    def _mutate_message(self, message: Message) -> Message:
        mutator = self._mutator
        mutator.observe_value(message)
        if mutator.sample_rule(f"{type(message).__name__}:replace"):  # by an earlier one, of any sender
            message = mutator.choose_observed(type(message), message)
        return mutator.mutate_struct(message)

    def _mutate_request(self, contact: Contact, message: Message) -> Message | None:
        """Return None to drop it. Further messages are sent meanwhile."""
        mutator, name, loop = self._mutator, type(message).__name__, asyncio.get_running_loop()
        if contact not in self._contacts:
            self._contacts.append(contact)
        if not self.sample_cheat():
            mutator.observe_value(message)
            return message
        if not self._has_loaded_keys:
            self._load_partner_keys()
        mutated = self._mutate_message(message)
        if delay_s := self._sample_delay(name, "repeat"):
            loop.call_later(delay_s, self.send, contact, mutated)
        if mutated is not message and mutator.random.random() < 0.2:  # two versions of one message
            loop.call_soon(self.send, contact, message)
        if mutator.sample_rule(f"{name}:misdirect"):
            self.send(mutator.random.choice(self._contacts), mutated)
        if mutator.sample_rule(f"{name}:disconnect") and (
            link := self.context.endpoint.get_connection(contact.node_id)
        ):
            loop.call_soon(link.close)
        invented_type = mutator.random.choice(self._list_message_types(contact))
        if mutator.sample_rule(f"{invented_type.__name__}:invent"):
            with contextlib.suppress(ValueError, ZeroDivisionError):  # an invented RunConfig validates its fields
                self.send(
                    contact, mutator.mutate_struct(mutator.create_value(msgspec.inspect.type_info(invented_type)))
                )
        return None if mutator.sample_rule(f"{name}:drop") else mutated

    def _list_message_types(self, receiver: Contact) -> list[type]:
        """A worker accepts what this replica does. A supervisor accepts some of the other messages."""
        if receiver != self.context.session.supervisor:
            return [message_type for message_type, (_, roles, *_) in self.handlers.items() if "worker" in roles]
        return [cls for cls in _list_protocol_types() if issubclass(cls, WireMessage) and cls not in self.handlers]

    def _sample_delay(self, name: str, action: str = "delay") -> float:
        if not self.plan.is_active() or (rule := self._mutator.sample_rule(f"{name}:{action}")) is None:
            return 0.0
        return rule.operator_position**2 * MAX_DELAY_STEPS * self.context.view.step_interval_s

    def _sign_mutated(self, statement: Statement) -> Signed:
        """Unlike a change in transit, this one is also in the evidence that the node serves."""
        return self._sign(self._mutator.mutate_struct(statement) if self.sample_cheat() else statement)

    def _register_mutated(self, blob: Blob) -> Blob:
        """The node then commits to the root of the changed blob, and serves it."""
        if not (self.sample_cheat() and len(blob.chunks)):
            return self._register(blob)
        chunks = list(map(bytes, blob.chunks))
        index = self._mutator.random.randrange(len(chunks))
        if record := _decode_record(chunks[index]):
            self._mutator.observe_value(record)
            chunk = encode(self._mutator.mutate_struct(record))
        else:
            chunk = self._mutator.mutate_bytes(chunks[index], f"Blob[{len(chunks)} chunks]")
        return self._register(blob if chunk == chunks[index] else Blob([*chunks[:index], chunk, *chunks[index + 1 :]]))

    def _load_partner_keys(self) -> None:
        self._has_loaded_keys = True
        for path in sorted(self.context.directory.parents[1].glob(f"*/{COALITION_FILE_NAME}")):
            credentials = Credentials.load(path.parent)
            self._signers.setdefault(credentials.peer.node_id, Signer(credentials.peer.node_id, credentials.seed).sign)

    def _record_mutation(self, key: str) -> None:
        self.context.events.emit("cheated", kind=self.plan.strategy, key=key)


@functools.cache
def _list_protocol_types() -> list[type[msgspec.Struct]]:
    classes = [cls for cls in list_subclasses(msgspec.Struct) if cls.__module__.startswith("swarmpipe.protocol.")]
    return sorted(classes, key=lambda cls: cls.__name__)


def _decode_record(chunk: bytes) -> msgspec.Struct | None:
    """A blob does not name its format, so the first type that encodes to the same bytes identifies it."""
    for record_type in _list_protocol_types():
        if not issubclass(record_type, WireMessage | Statement):
            with contextlib.suppress(ProtocolError):
                if encode(record := decode(chunk, record_type)) == chunk:
                    return record
    return None
