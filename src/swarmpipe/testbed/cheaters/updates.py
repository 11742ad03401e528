"""Cheats on local updates, contributions and aggregates."""

from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from swarmpipe.compression.tiles import decode_tile, encode_tile
from swarmpipe.config.run import RunConfig
from swarmpipe.model.accumulator import expand_sums
from swarmpipe.model.layout import Tile, get_published_bits
from swarmpipe.optimization.contributions import decode_contribution, quantize_contribution
from swarmpipe.optimization.local import encode_local_update
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.work import AggregateInput, UpdateHeader
from swarmpipe.runtime.arrays import Floats
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.worker.averaging.averager import Averager
from swarmpipe.worker.pipeline.trainer import Trainer
from swarmpipe.worker.replica import Replica
from swarmpipe.worker.work_items import Hop, LocalUpdate

HONEST_STEP_COUNT = 2
FAULT_MARKER_NAME = "memory-fault"


class FalseUpdate(Dishonest, Trainer):
    """Computes its passes honestly, and submits zeros."""

    forged_value = "update"
    _is_forged = False

    def forge_update(self) -> Floats:
        return np.zeros(self.layout.parameter_count, np.float32)

    def encode_update(self) -> Iterator[bytes]:
        self._is_forged = self.sample_cheat()
        return encode_local_update(self.layout, self.forge_update()) if self._is_forged else super().encode_update()

    def create_header(self, hops: Sequence[Hop], tiles: Blob, hop_records: Blob) -> UpdateHeader:
        header = super().create_header(hops, tiles, hop_records)
        if self._is_forged:
            self.record_cheat(sequence=header.sequence)
        return header


class RandomUpdate(FalseUpdate):
    is_gross = True

    def forge_update(self) -> Floats:
        return self.create_noise(self.accumulator.shape)


class ReturningCheater(RandomUpdate):
    """Works for HONEST_STEP_COUNT steps under each key, so that its flag discards the most work of other nodes."""

    _first_step: int | None = None

    def sample_cheat(self) -> bool:
        if self._first_step is None:
            self._first_step = self.context.saved_step
        return self.context.saved_step >= self._first_step + HONEST_STEP_COUNT and super().sample_cheat()


class MemoryFault(FalseUpdate):
    """An honest volunteer whose memory flips the sign of one sum in each matrix, in one update."""

    def sample_cheat(self) -> bool:
        return not (self.context.directory / FAULT_MARKER_NAME).exists() and super().sample_cheat()

    def forge_update(self) -> Floats:
        (self.context.directory / FAULT_MARKER_NAME).touch()
        sums = expand_sums(self.accumulator).copy()
        for matrix in self.layout.matrices:
            sums[matrix.start + np.abs(sums[matrix.start : matrix.stop]).argmax()] *= -1
        return sums


class CopyUpdate(FalseUpdate):
    """Submits the other replicas' latest saved change, with a little noise."""

    def forge_update(self) -> Floats:
        step = self.saved.step
        change = self.saved.read_weights(max(step - 1, self.saved.oldest_step)) - self.saved.read_weights(step)
        return change + np.float32(0.1 * max(float(change.std()), 1e-6)) * self.create_noise(change.shape)


class DuplicateClaim(Dishonest, Replica):
    """Submits each update a second time under a new sequence, to be paid twice for its batches."""

    forged_value = "update"

    def submit_update(self, update: LocalUpdate) -> None:
        super().submit_update(update)
        if self.sample_cheat():
            header = msgspec.structs.replace(update.header, sequence=next(self.trainer._sequences))
            self.record_cheat(sequence=header.sequence)
            signed = self.context.signer.sign(header)
            self.context.session.send(msgspec.structs.replace(update.create_submission(), header=signed))


def negate_tile(tile: Tile, payload: bytes, bits: float) -> bytes:
    return encode_tile(np.float32(-0.8) * decode_tile(payload, tile.row_count, tile.column_count, bits), bits)


def negate_contribution(config: RunConfig, tile: Tile, payload: bytes) -> bytes:
    return quantize_contribution(config, tile, np.float32(-0.8) * decode_contribution(config, tile, payload))


class BadAggregate(Dishonest, Averager):
    forged_value = "aggregate"

    def compute_aggregate(
        self, tile: Tile, inputs: Sequence[AggregateInput], total: Floats, state: Blob | None
    ) -> tuple[bytes, bytes]:
        payload, next_state = super().compute_aggregate(tile, inputs, total, state)
        if payload and self.try_cheat(step=self.context.saved_step + 1):
            payload = negate_tile(tile, payload, get_published_bits(self.config, tile))
        return payload, next_state


class BadContribution(Dishonest, Averager):
    """Submits honest updates, and contributes their opposite."""

    forged_value = "contribution"

    def encode_contribution(self, tile: Tile, updates: Sequence[LocalUpdate]) -> bytes:
        payload = super().encode_contribution(tile, updates)
        if self.try_cheat(step=self.context.saved_step + 1):
            return negate_contribution(self.config, tile, payload)
        return payload
