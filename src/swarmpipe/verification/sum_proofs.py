"""The proof that a tile's sum is near the sum of its clipped inputs; docs/design/rounds.md has the rules.

Each input is shown by its contributor's signed sketch, or is opened. An aggregator passes its own proof through
verify_sum before it signs it, so no contributor can frame it.
"""

import contextlib
import functools
import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from swarmpipe.compression.norms import measure_rms
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.contributions import decode_contribution
from swarmpipe.optimization.outer import get_rms_bound, measure_concentration, sum_contributions
from swarmpipe.optimization.proof_format import SKETCH_BYTES, decode_sum, encode_sum
from swarmpipe.optimization.sketches import Projection
from swarmpipe.protocol.blobs import Chunk
from swarmpipe.protocol.work import AggregateInput, ContributionStatement
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError

MAX_SKETCH_RATIO = 1.25  # of a clipped sketch's norm to its input's clip bound; a larger one must be opened
# Of the sum's norm, unless every input is opened. encode_sum changes real sums by 0.7%, and at most by 1.3%.
SUM_TOLERANCE = 0.015


@dataclass(frozen=True)
class SketchedInput:
    statement: ContributionStatement  # with a sketch
    hop_counts: Sequence[int]


class SumChecker:
    """Checks the sum of one tile under one seed."""

    def __init__(self, config: RunConfig, tile: Tile, seed: bytes) -> None:
        self._config = config
        self._tile = tile
        self._seed = seed
        self._projection = _create_projection(seed, tile.size)

    def add_sketch(self, statement: ContributionStatement, payload: Payload) -> ContributionStatement:
        """Return statement with the RMS and the sketch of payload. Raises ProtocolError if payload is malformed."""
        values = decode_contribution(self._config, self._tile, payload)
        sketch = self._projection.compute_sketch(values).astype("<f4").tobytes()
        return replace(statement, seed=self._seed, rms=measure_rms(values), sketch=sketch)

    def validate_sketch(self, statement: ContributionStatement) -> None:
        if statement.seed != self._seed or len(statement.sketch) != SKETCH_BYTES or not 0 <= statement.rms < math.inf:
            raise ProtocolError(f"a sketch of tile {self._tile.index} has another seed or size, or an invalid RMS")

    def verify_sum(self, sum_payload: Chunk, terms: Sequence[SketchedInput | AggregateInput]) -> Floats:
        """Return the decoded sum, or raise ProtocolError. If every input is opened, the comparison is exact."""
        total, opened = (
            decode_sum(self._tile, sum_payload),
            [item for item in terms if isinstance(item, AggregateInput)],
        )
        for term in terms:
            if isinstance(term, SketchedInput):
                self.validate_sketch(term.statement)
        if len(opened) == len(terms):
            contributions = [(item.payload, item.hop_counts) for item in opened]
            is_true = encode_sum(sum_contributions(self._config, self._tile, contributions)[0]) == bytes(sum_payload)
        else:
            sketches, oversized_indices = self._clip_sketches(list(map(self._open_input, terms)))
            if any(isinstance(terms[index], SketchedInput) for index in oversized_indices):
                raise ProtocolError(f"a sketch of tile {self._tile.index} exceeds its bound")
            is_true = self._matches_sum(total, sketches)
        if not is_true:
            raise ProtocolError(f"the sum of tile {self._tile.index} differs from its inputs")
        return total

    def select_sketches(
        self, sum_payload: bytes, inputs: Sequence[AggregateInput], statements: Sequence[ContributionStatement | None]
    ) -> tuple[set[int], set[int]]:
        """Return the indices of the inputs whose sketches a proof can use, and of those whose sketches are false.

        statements have verified signatures. A missing, invalid or oversized sketch opens its input. If the rest do not
        add up, so does a false one, and if they still do not, every one.
        """
        claims: dict[int, SketchedInput] = {}
        for index, (item, statement) in enumerate(zip(inputs, statements, strict=True)):
            with contextlib.suppress(ProtocolError):
                if statement and remove_sketch(statement) == item.statement.read(ContributionStatement):
                    self.validate_sketch(statement)
                    claims[index] = SketchedInput(statement, item.hop_counts)
        compute_term = functools.cache(lambda index: self._open_input(inputs[index]))
        total, false_indices, are_compared = decode_sum(self._tile, sum_payload), set[int](), False
        while claims:
            sketches, oversized = self._clip_sketches([claims.get(i) or compute_term(i) for i in range(len(inputs))])
            if opened_indices := claims.keys() & oversized:
                false_indices.update(index for index in opened_indices if claims[index] != compute_term(index))
            elif self._matches_sum(total, sketches):
                break
            elif are_compared:
                opened_indices = set(claims)
            else:
                opened_indices, are_compared = {key for key in claims if claims[key] != compute_term(key)}, True
                false_indices |= opened_indices
            claims = {index: item for index, item in claims.items() if index not in opened_indices}
        return set(claims), false_indices

    def _open_input(self, term: SketchedInput | AggregateInput) -> SketchedInput:
        if isinstance(term, SketchedInput):
            return term
        return SketchedInput(self.add_sketch(term.statement.read(ContributionStatement), term.payload), term.hop_counts)

    def _clip_sketches(self, terms: Sequence[SketchedInput]) -> tuple[list[Floats], set[int]]:
        """Return the sketches of the clipped inputs, and the indices of those that exceed their bounds."""
        config, sketches, oversized_indices = self._config, [], set()
        concentration = measure_concentration(config, self._tile, [(t.statement.rms, t.hop_counts) for t in terms])
        for index, term in enumerate(terms):
            rms, max_rms = term.statement.rms, get_rms_bound(config, concentration, term.hop_counts)
            with np.errstate(all="ignore"):
                sketch = np.frombuffer(term.statement.sketch, "<f4")[None] * np.float32(max_rms / max(rms, max_rms))
            sketches.append(sketch)
            if not _measure_norm(sketch) <= MAX_SKETCH_RATIO * max_rms * math.sqrt(self._tile.size):
                oversized_indices.add(index)
        return sketches, oversized_indices

    def _matches_sum(self, total: Floats, sketches: Sequence[Floats]) -> bool:
        with np.errstate(all="ignore"):
            difference = functools.reduce(np.subtract, sketches, self._projection.compute_sketch(total))
        return _measure_norm(difference) <= SUM_TOLERANCE * _measure_norm(total) < math.inf


def remove_sketch(statement: ContributionStatement) -> ContributionStatement:
    return replace(statement, seed=b"", rms=0.0, sketch=b"")


@functools.lru_cache(maxsize=8)
def _create_projection(seed: bytes, value_count: int) -> Projection:
    """The tiles of one aggregator share a seed, and have few sizes."""
    return Projection(seed, value_count)


def _measure_norm(values: Floats) -> float:
    return measure_rms(values) * math.sqrt(values.size)
