"""Cheats that sign two receipts for one pass: the honest one enters the update, and the neighbour gets the other."""

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from msgspec.structs import replace

from swarmpipe.compression.activations import encode_tensor
from swarmpipe.compression.segments import join_segments
from swarmpipe.model.stage_pass import StagePass
from swarmpipe.model.weight_gradients import GradientSlice
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Backward, BackwardSegment
from swarmpipe.protocol.session_messages import Wiring
from swarmpipe.protocol.work import Receipt
from swarmpipe.runtime.arrays import Floats
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.interception import Interceptor, Message
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.pipeline.trainer import Trainer
from swarmpipe.worker.work_items import Hop


class EquivocatedGradient(Interceptor):
    """Sends one fixed row as the gradient of every token, which biases all earlier stages in one direction."""

    forged_value = "gradient"
    scale = 1.0

    def is_target(self, contact: Contact) -> bool:
        return self.plan.is_active()

    def intercept_send(self, contact: Contact, message: Message) -> Iterator[Message]:
        if not (isinstance(message, BackwardSegment) and self.is_target(contact)):
            yield message

    async def intercept_call(self, contact: Contact, message: Message) -> Message:
        if not (isinstance(message, Backward) and self.is_target(contact)):
            return message
        receipt = message.receipt.read(Receipt)
        if not self.try_cheat(batch_id=receipt.batch_id):
            return message
        chunks = self._encode_forgery()
        signed_receipt = self.context.signer.sign(replace(receipt, output_root=Blob(chunks).root))
        return replace(message, receipt=signed_receipt, chunks=chunks, segment_index=0)

    def _encode_forgery(self) -> list[bytes]:
        config = self.context.config
        segment_count = config.pipeline.sequence_chunk_count
        row = np.float32(self.scale) * np.random.default_rng(0).standard_normal(config.model.width, np.float32)
        segment = encode_tensor(config, np.tile(row, (config.microbatch_tokens // segment_count, 1)), is_gradient=True)
        return join_segments(config, [segment] * segment_count)


class ZeroGradientToPartner(EquivocatedGradient):
    """Routes its activations to its partners, and returns zero gradients to them."""

    scale = 0.0

    def is_target(self, contact: Contact) -> bool:
        return contact.node_id in self.plan.get_partner_ids() and super().is_target(contact)

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        if isinstance(message, Wiring):
            message = replace(
                message, successors=list(filter(self.is_target, message.successors)) or message.successors
            )
        return handler(connection, message)


class SkippedZeroGradient(Dishonest, Trainer):
    """Skips the weight gradient of a zero gradient. Its replay gives the same zeros, so its audits pass."""

    _is_gradient_zero = False

    def compute_backward(self, hop: Hop, gradient: Floats | None) -> Floats | None:
        self._is_gradient_zero = gradient is not None and not gradient.any()
        return super().compute_backward(hop, gradient)

    def finish_pass(self, hop: Hop, stage_pass: StagePass) -> tuple[list[GradientSlice], float]:
        slices, loss = super().finish_pass(hop, stage_pass)
        return [] if self._is_gradient_zero and self.try_cheat(batch_id=hop.batch_id) else slices, loss
