"""Cheats that sign two receipts for one pass: the honest one enters the update, and the neighbour gets the other."""

import dataclasses
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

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
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.interception import Interceptor, Message
from swarmpipe.testbed.cheaters.resubmission import Resubmitter
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.compute import Urgency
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
        receipt, output = await self.forge_pass(receipt, Blob(self._encode_forgery()))
        chunks = list(map(bytes, output.chunks))
        return replace(message, receipt=self.context.signer.sign(receipt), chunks=chunks, segment_index=0)

    async def forge_pass(self, receipt: Receipt, forgery: Blob) -> tuple[Receipt, Blob]:
        """Return the receipt and the gradient to send."""
        return replace(receipt, output_root=forgery.root), forgery

    def _encode_forgery(self) -> list[bytes]:
        config = self.context.config
        segment_count = config.pipeline.sequence_chunk_count
        row = np.float32(self.scale) * np.random.default_rng(0).standard_normal(config.model.width, np.float32)
        segment = encode_tensor(config, np.tile(row, (config.microbatch_tokens // segment_count, 1)), is_gradient=True)
        return join_segments(config, [segment] * segment_count)


class SubstitutedGradient(Resubmitter, EquivocatedGradient):
    """Sends the true backward pass of a gradient that it never received, so the replay of that receipt passes."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._hops: dict[int, Hop] = {}  # By batch id, from the arrival of the true gradient.

    def is_target(self, contact: Contact) -> bool:
        return not self.context.layout.is_last and super().is_target(contact)

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        batch_id = message.receipt.read(Receipt).batch_id if isinstance(message, Backward) else -1
        if self.plan.is_active() and (open_hop := self.pipeline.state.open_hops.get(batch_id)):
            self._hops[batch_id] = open_hop.hop
        return handler(connection, message)

    async def forge_pass(self, receipt: Receipt, forgery: Blob) -> tuple[Receipt, Blob]:
        if (true_hop := self._hops.pop(receipt.batch_id, None)) is None:
            raise UnavailableError(f"the gradient of batch {receipt.batch_id} is not repeated")

        def differentiate_forgery() -> tuple[Receipt, Blob]:
            trainer = self.trainer
            hop = dataclasses.replace(true_hop, gradient=self.evidence.register(forgery), backward=None)
            with mock.patch.multiple(trainer, hops=[], finish_pass=lambda *_: ([], 0.0)):  # It enters no update.
                for index in reversed(range(self.context.config.pipeline.sequence_chunk_count)):
                    trainer.run_backward(hop, index)
            assert hop.backward and hop.backward.output
            return hop.backward.receipt, hop.backward.output

        return await self.compute.run(Urgency.PASS, "backward", differentiate_forgery)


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
    """Skips the weight gradient of a zero gradient. Its audits pass only with gradient_dither = 0."""

    forged_value = "hop"
    _is_gradient_zero = False

    def _decode_segment(self, blob: Blob | None, index: int, chunks: list[bytes] | None) -> Floats:
        """A backward pass decodes its gradient last."""
        segment = super()._decode_segment(blob, index, chunks)
        self._is_gradient_zero = not (self.layout.is_last or segment.any())
        return segment

    def finish_pass(self, hop: Hop, stage_pass: StagePass) -> tuple[list[GradientSlice], float]:
        slices, loss = super().finish_pass(hop, stage_pass)
        return [] if self._is_gradient_zero and self.try_cheat(batch_id=hop.batch_id) else slices, loss
