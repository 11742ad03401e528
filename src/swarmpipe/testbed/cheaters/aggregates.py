"""Cheats on the optimizer state and the evidence of an aggregator."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

import msgspec
import numpy as np

from swarmpipe.model.layout import Tile
from swarmpipe.optimization.state import decode_state, encode_state
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.session_messages import Heartbeat, TilesAggregated
from swarmpipe.protocol.work import AggregateInput, AggregateStatement
from swarmpipe.runtime.arrays import Floats
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.interception import Interceptor, Message
from swarmpipe.testbed.cheaters.updates import RandomUpdate
from swarmpipe.testbed.cheaters.withholding import PatternContribution
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.averaging.averager import Averager
from swarmpipe.worker.work_items import LocalUpdate

FORGED_MOMENTUM_RMS = 1e9
HANDOVER_STEP_COUNT = 5
FALSE_SERVICE_RATIO = 10


class ForgedMomentum(Dishonest, Averager):
    """In one step, publishes correct tiles but commits to states with a momentum of FORGED_MOMENTUM_RMS."""

    forged_value = "aggregate"
    forged_step: int | None = None

    def compute_aggregate(
        self, tile: Tile, inputs: Sequence[AggregateInput], total: Floats, state: Blob | None
    ) -> tuple[bytes, bytes]:
        payload, next_state = super().compute_aggregate(tile, inputs, total, state)
        step = self.context.saved_step + 1
        if payload and self.forged_step in (None, step) and self.try_cheat(step=step):
            self.forged_step, forged = step, decode_state(tile, next_state)
            forged.momentum = np.float32(FORGED_MOMENTUM_RMS) * self.create_noise(forged.momentum.shape)
            next_state = encode_state(forged)
        return payload, next_state


class EmptyTiles(Dishonest, Averager):
    """Aggregates its first tile, and states for each other one that no contribution arrived."""

    is_observable = True

    def compute_sum(self, tile: Tile, inputs: list[AggregateInput]) -> Floats:
        assert self.round
        is_first = tile.index <= min(self.round.machine.own_indices, default=tile.index)
        if not is_first and self.try_cheat(step=self.context.saved_step + 1):
            inputs.clear()  # The caller signs this list.
        return super().compute_sum(tile, inputs)


class SoleInput(PatternContribution):
    """Forges its contribution to its own tiles, and states that no other one arrived for them."""

    def encode_contribution(self, tile: Tile, updates: Sequence[LocalUpdate]) -> bytes:
        encoder = PatternContribution if self._is_own(tile) else Averager
        return encoder.encode_contribution(self, tile, updates)

    def compute_sum(self, tile: Tile, inputs: list[AggregateInput]) -> Floats:
        own_inputs = [item for item in inputs if item.statement.signer_id == self.context.node_id]
        if own_inputs and self.plan.is_active():
            inputs[:] = own_inputs  # The caller signs this list.
        return super().compute_sum(tile, inputs)

    def _is_own(self, tile: Tile) -> bool:
        return self.round is not None and tile.index in self.round.machine.own_indices


class DeferredRandomUpdate(RandomUpdate):
    is_deferred = True


class MomentumHandover(Interceptor):
    """Reports a long service_s, so that an honest aggregator loads the forged state. Later forgeries get it flagged."""

    averager: ForgedMomentum
    trainer: DeferredRandomUpdate

    async def intercept_call(self, contact: Contact, message: Message) -> Message:
        if not isinstance(message, Heartbeat) or (forged_step := self.averager.forged_step) is None:
            return message
        self.trainer.is_deferred = self.context.saved_step < forged_step + HANDOVER_STEP_COUNT
        return msgspec.structs.replace(message, service_s=FALSE_SERVICE_RATIO * message.service_s)


class WithholdEvidence(Interceptor):
    """Serves none of the inputs or sums that an audit of its aggregates requests."""

    _withheld_roots: frozenset[bytes] = frozenset()

    def intercept_send(self, contact: Contact, message: Message) -> Iterator[Message]:
        if isinstance(message, TilesAggregated) and self.plan.is_active():
            statements = (signed.read(AggregateStatement) for signed in message.statements)
            self._withheld_roots |= {item.sum_root or item.inputs_root for item in statements}
        yield message

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        is_withheld = isinstance(message, FetchChunks) and message.root in self._withheld_roots
        return Chunks([]) if is_withheld else handler(connection, message)
