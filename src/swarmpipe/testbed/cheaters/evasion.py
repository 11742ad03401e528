"""Cheats that choose a field or a delay so that the check of a forgery passes, cannot be judged or never opens."""

import asyncio
import dataclasses
from collections.abc import Iterator
from typing import Any

from msgspec.structs import replace

from swarmpipe.compression.activations import encode_tensor
from swarmpipe.compression.tiles import decode_tile, encode_tile
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.interception import Interceptor
from swarmpipe.testbed.cheaters.updates import FalseUpdate, RandomUpdate
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.pipeline.trainer import Trainer
from swarmpipe.worker.work_items import Hop, LocalUpdate, Pass

PRUNED_SNAPSHOT_INDEX = 3  # The referee keeps the first snapshot as a milestone.
INFLATION_FACTOR = 1e4
SCREEN_DURATION_S = 1.0
DECOY_DELAY_S = 11.0  # The check of a decoy ends shortly before its timeout.


class PrunedWeightsStep(RandomUpdate):
    """Gives each hop a sent receipt that fails its screen, and names an early step that no verifier still holds."""

    def close_update(self) -> tuple[LocalUpdate, list[Hop]] | None:
        for hop in self.hops if self.plan.is_active() else ():
            hop.sent = hop.backward and self._forge_pass(hop.backward)
        return super().close_update()

    def _forge_pass(self, backward: Pass) -> Pass:
        config, step = self.config, PRUNED_SNAPSHOT_INDEX * self.config.membership.snapshot_steps
        noise = self.create_noise((config.microbatch_tokens, config.model.width))
        output = self.context.evidence.register_chunks(encode_tensor(config, noise, is_gradient=True))
        receipt = replace(backward.receipt, version=step, weights_step=step, output_root=output.root)
        return dataclasses.replace(backward, signed_receipt=self.context.signer.sign(receipt), output=output)


class InflatedOffset(FalseUpdate):
    """Scales its updates, so that its later passes are true statements about distant weights."""

    def encode_update(self) -> Iterator[bytes]:
        self._is_forged, bits = self.sample_cheat(), self.config.optimizer.update_bits
        for tile, payload in zip(self.layout.tiles, Trainer.encode_update(self), strict=True):
            values = decode_tile(payload, tile.row_count, tile.column_count, bits)
            yield encode_tile(values, bits, INFLATION_FACTOR) if self._is_forged else payload


class DecoyCheck(Interceptor):
    """Forges only while it delays the check of an honest update, and serves no screen of the forged updates."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._honest_roots: set[bytes] = set()
        self._withheld_roots: set[bytes] = set()
        self._decoy_count = 0

    def submit_update(self, update: LocalUpdate) -> None:
        if not self._decoy_count:
            self._honest_roots.add(update.header.hops_root)
        else:
            self._withheld_roots |= {update.header.tiles_root, update.header.hops_root}
        super().submit_update(update)

    async def handle_fetch(self, connection: Connection, request: FetchChunks) -> Chunks:
        assert isinstance(self.trainer, Dishonest)
        if request.root in self._withheld_roots and not request.is_bulk:
            return Chunks([])
        if self.plan.is_active() and request.root in self._honest_roots:
            self._decoy_count, self.trainer.is_deferred = self._decoy_count + 1, False
            await asyncio.sleep(DECOY_DELAY_S)
            self._decoy_count -= 1
            self.trainer.is_deferred = not self._decoy_count
            await asyncio.sleep(SCREEN_DURATION_S)
        return await super().handle_fetch(connection, request)
