"""Cheats on the messages that carry a microbatch between stages."""

import asyncio
import time
from collections.abc import Callable
from typing import Any

import msgspec

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import pack_ids, unpack_ids
from swarmpipe.protocol.hop_rules import extend_path, sign_path_link
from swarmpipe.protocol.peer_messages import Backward, Forward, ForwardAck, Repair
from swarmpipe.protocol.session_messages import Wiring
from swarmpipe.protocol.work import Receipt
from swarmpipe.testbed.cheaters.interception import Interceptor, Message
from swarmpipe.transport.endpoint import Connection, Priority

MAX_PATH_BYTES = 4096
MAX_REMEMBERED_FORWARD_COUNT = 256
UNKNOWN_NODE_ID = 2**31
CALL_TIMEOUT_S = 5.0
POLL_INTERVAL_S = 0.02
LATE_MARGIN_FRACTION = 0.25  # of the step interval, left for the receiver's backward pass


class OversizedRepair(Interceptor):
    """Sends a Repair with a self-signed receipt of MAX_PATH_BYTES. The substitute's own id then exceeds that limit."""

    is_observable = True

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._forwards: dict[int, Forward] = {}
        self._successors: list[Contact] = []

    async def intercept_call(self, contact: Contact, message: Message) -> Message:
        if isinstance(message, Forward):
            self._forwards[message.ticket.batch_id] = message
            if len(self._forwards) > MAX_REMEMBERED_FORWARD_COUNT:
                del self._forwards[next(iter(self._forwards))]
        return message

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        if isinstance(message, Wiring):
            self._successors = message.successors
        elif isinstance(message, Backward):
            self._send_repair(message)
        return handler(connection, message)

    def _send_repair(self, gradient: Backward) -> None:
        context, receipt = self.context, gradient.receipt.read(Receipt)
        forward = self._forwards.pop(receipt.batch_id, None)
        substitutes = [contact for contact in self._successors if contact.node_id not in unpack_ids(receipt.path)]
        if forward and substitutes and self.try_cheat(step=context.saved_step):
            path = receipt.path + pack_ids([context.node_id] * ((MAX_PATH_BYTES - len(receipt.path)) // 4))
            receipt = msgspec.structs.replace(receipt, stage_index=context.stage_index + 2, path=path)
            repair = Repair(forward, msgspec.structs.replace(gradient, receipt=context.signer.sign(receipt)))
            substitute = substitutes[self.generator.integers(len(substitutes))]
            context.tasks.spawn(self.call(substitute, repair, type(None), CALL_TIMEOUT_S, Priority.TENSOR))


class UnknownPathNode(Interceptor):
    """Appends UNKNOWN_NODE_ID to the path of the backward receipt that it sends, and submits the correct receipt."""

    is_observable = True

    async def intercept_call(self, contact: Contact, message: Message) -> Message:
        if not isinstance(message, Backward):
            return message
        receipt = message.receipt.read(Receipt)
        if not self.try_cheat(batch_id=receipt.batch_id):
            return message
        receipt = msgspec.structs.replace(receipt, path=receipt.path + pack_ids([UNKNOWN_NODE_ID]))
        return msgspec.structs.replace(message, receipt=self.context.signer.sign(receipt))


class DuplicateForward(Interceptor):
    """Sends each activation to all of its successors."""

    is_observable = True

    async def intercept_call(self, contact: Contact, message: Message) -> Message:
        context, state = self.context, self.pipeline.state
        open_hop = state.open_hops.get(message.ticket.batch_id) if isinstance(message, Forward) else None
        result = open_hop.hop.forward if open_hop else None
        if open_hop and result and result.output and self.try_cheat(step=context.saved_step):
            for successor in (item.contact for item in state.router.successors.values() if item.contact != contact):
                path = extend_path(result.receipt.path, successor.node_id)
                tag_key, signatures = bytes(32), open_hop.hop.path_signatures  # The signature suffices.
                signatures = sign_path_link(context.signer, tag_key, open_hop.ticket, path, signatures)
                chunks = list(map(bytes, result.output.chunks))
                copy = msgspec.structs.replace(message, chunks=chunks, segment_index=0, path_signatures=signatures)
                context.tasks.spawn(self.call(successor, copy, ForwardAck, CALL_TIMEOUT_S, Priority.TENSOR))
        return message


class LateGradient(Interceptor):
    """Computes correctly, and delivers each gradient just before the last cutoff that it is fresh for."""

    async def intercept_call(self, contact: Contact, message: Message) -> Message:
        context = self.context
        if isinstance(message, Backward) and self.try_cheat(step=context.saved_step):
            last_step = message.receipt.read(Receipt).version + context.config.pipeline.max_staleness
            while (context.saved_step, time.monotonic()) < (last_step, self._get_delivery_time()):
                await asyncio.sleep(POLL_INTERVAL_S)
        return message

    def _get_delivery_time(self) -> float:
        return self.context.last_submit_time - LATE_MARGIN_FRACTION * self.context.view.step_interval_s
