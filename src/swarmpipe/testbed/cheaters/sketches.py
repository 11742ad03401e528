"""Cheats on the sketches that prove a tile's sum."""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from swarmpipe.compression.norms import measure_rms
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.outer import get_rms_bound
from swarmpipe.optimization.proof_format import decode_sum
from swarmpipe.optimization.sketches import Projection
from swarmpipe.protocol.peer_messages import Sketches
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateInput, ContributionStatement
from swarmpipe.runtime.arrays import Floats
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.verification.sum_proofs import MAX_SKETCH_RATIO, SUM_TOLERANCE
from swarmpipe.worker.averaging.averager import Averager
from swarmpipe.worker.averaging.prover import AggregatedTile

FORGED_SUM_FACTOR = -100
SAFE_BOUND_SHARE = 0.88  # A dense tile's sketch then exceeds its bound in one case of 100,000.
TOLERANCE_SHARE = 0.8  # The rest covers the sum's rounding and the variance of a sketch.


def read_sketch(signed: Signed) -> Floats:
    return np.frombuffer(signed.read(ContributionStatement).sketch, "<f4")


class SketchCheater(Dishonest, Averager):
    def sign_sketch(self, signed: Signed, sketch: Floats) -> Signed:
        """An RMS of zero exempts the sketch from clipping."""
        statement = replace(signed.read(ContributionStatement), rms=0.0, sketch=sketch.astype("<f4").tobytes())
        return self.context.signer.sign(statement)


class FalseSketch(SketchCheater):
    """Contributes honestly, and negates its sketches, so that an honest aggregator's sum seems false."""

    is_observable = True

    async def create_sketches(self, aggregator_id: int, round_id: bytes, seed: bytes) -> Sketches:
        reply = await super().create_sketches(aggregator_id, round_id, seed)
        if (
            reply.statements
            and aggregator_id != self.context.node_id
            and self.try_cheat(step=self.context.saved_step + 1)
        ):
            return Sketches([self.sign_sketch(signed, -read_sketch(signed)) for signed in reply.statements])
        return reply


class WithheldSketch(SketchCheater):
    """Never answers, so that each aggregator waits, and then opens its input."""

    async def create_sketches(self, aggregator_id: int, round_id: bytes, seed: bytes) -> Sketches:
        if aggregator_id != self.context.node_id and self.try_cheat(step=self.context.saved_step + 1):
            await self.context.changes.wait_until(lambda: not self.find_round(round_id))
        return await super().create_sketches(aggregator_id, round_id, seed)


class ForgedSum(SketchCheater):
    """Forges a sum grossly, and signs the sketch of its own input that makes all sketches add up to it."""

    forged_value = "aggregate"

    def compute_sum(self, tile: Tile, inputs: list[AggregateInput]) -> Floats:
        is_cheating = bool(inputs) and self.try_cheat(step=self.context.saved_step + 1)
        return super().compute_sum(tile, inputs) * np.float32(FORGED_SUM_FACTOR if is_cheating else 1)

    def select_sketches(
        self, item: AggregatedTile, seed: bytes, sketches: Mapping[int, Signed]
    ) -> tuple[list[Signed | None], list[Signed]]:
        entries, false_sketches = super().select_sketches(item, seed, sketches)
        if any(entries) or not (own := sketches.get(self.context.node_id)):
            return entries, false_sketches
        total = Projection(seed, item.tile.size).compute_sketch(decode_sum(item.tile, item.sum_payload))
        forged = self.sign_sketch(own, total - sum(map(read_sketch, sketches.values())) + read_sketch(own))
        return [{**sketches, own.signer_id: forged}.get(term.statement.signer_id) for term in item.inputs], []


def create_bounded_pattern(config: RunConfig, tile: Tile, hop_counts: list[int]) -> Floats:
    """Return the same signs in every step, with nearly the largest norm that one contributor's sketch can claim."""
    signs = np.random.default_rng(tile.index).choice(np.array([-1, 1], np.float32), (tile.row_count, tile.column_count))
    return np.array(signs * SAFE_BOUND_SHARE * MAX_SKETCH_RATIO * get_rms_bound(config, 1.0, hop_counts), np.float32)


class SketchCollusion(SketchCheater):
    """In the block tiles that a partner aggregates, the input of each partner is replaced by create_bounded_pattern.

    No auditor of the tile can tell, so only the check of a contribution finds it.
    """

    def compute_sum(self, tile: Tile, inputs: list[AggregateInput]) -> Floats:
        if not self._is_forged(self.context.node_id, tile):
            return super().compute_sum(tile, inputs)
        partners = [item for item in inputs if self._is_forged(item.statement.signer_id, tile)]
        total = super().compute_sum(tile, [item for item in inputs if item not in partners])
        for item in partners:
            total += create_bounded_pattern(self.config, tile, item.hop_counts)
        return total

    async def create_sketches(self, aggregator_id: int, round_id: bytes, seed: bytes) -> Sketches:
        statements = (await super().create_sketches(aggregator_id, round_id, seed)).statements
        for position, signed in enumerate(statements):
            tile = self.tiles[signed.read(ContributionStatement).tile_index]
            if self._is_forged(aggregator_id, tile) and (own_input := self.get_own_input(tile.index)):
                self.record_forgery("contribution", step=self.context.saved_step + 1)
                pattern = create_bounded_pattern(self.config, tile, own_input.hop_counts)
                statements[position] = self.sign_sketch(signed, Projection(seed, tile.size).compute_sketch(pattern))
        return Sketches(statements)

    def _is_forged(self, node_id: int, tile: Tile) -> bool:
        is_partner = node_id == self.context.node_id or node_id in self.plan.get_partner_ids()
        is_sketched = self.round is not None and self.round.plan.is_sketched
        return is_partner and is_sketched and tile.kind == "block" and self.plan.is_active()


def create_signs(tile: Tile) -> Floats:
    """Return the same matrix of rank one in every step."""
    generator, options = np.random.default_rng(tile.index), np.array([-1, 1], np.float32)
    return np.outer(generator.choice(options, tile.row_count), generator.choice(options, tile.column_count))


class ToleratedShift(Dishonest, Averager):
    """Adds create_signs to its sums, within SUM_TOLERANCE. It needs no partner, and only an exact sum shows it."""

    def compute_sum(self, tile: Tile, inputs: list[AggregateInput]) -> Floats:
        total = super().compute_sum(tile, inputs)
        if self.round and self.round.plan.is_sketched and inputs and self.try_cheat(step=self.round.plan.step):
            total += np.float32(TOLERANCE_SHARE * SUM_TOLERANCE * measure_rms(total)) * create_signs(tile)
        return total
