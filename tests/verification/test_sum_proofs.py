"""The check of a tile's sum from sketches, against forgers and against contributors that frame the aggregator."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from swarmpipe.compression.norms import measure_rms
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.native.kernels import list_instruction_sets, restrict_kernels
from swarmpipe.optimization.contributions import quantize_contribution
from swarmpipe.optimization.outer import get_rms_bound, sum_contributions
from swarmpipe.optimization.proof_format import count_verification_bytes, decode_sum, encode_sum, prefers_sketches
from swarmpipe.optimization.sketches import Projection
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import AggregateInput, ContributionStatement
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.sum_proofs import SUM_TOLERANCE, SketchedInput, SumChecker

BITS = {"contribution_bits": 2, "whiten_contributions": True}
CONFIG = create_config({"model": "small", "stage_count": 2, "tile_rows": 32, "norm_gains": True, **BITS})
TILES = {tile.kind: tile for tile in create_layout(CONFIG, 1).tiles}
INPUT_COUNT, LIAR_COUNT, HOP_COUNTS = 20, 2, [3, 4]


class Case:
    """The first LIAR_COUNT contributors collude. The honest inputs of a head tile are far above a block's bound."""

    def __init__(self, kind, seed=b"seed"):
        self.tile, self.seed, generator = TILES[kind], seed, np.random.default_rng(0)
        self.checker, self.inputs = SumChecker(CONFIG, self.tile, seed), []
        for node_id in range(INPUT_COUNT):
            rms = (6 if kind == "head" else 3) * (10 if node_id == INPUT_COUNT - 1 else 1)  # The last one is clipped.
            values = rms * generator.standard_normal((self.tile.row_count, self.tile.column_count), np.float32)
            payload = quantize_contribution(CONFIG, self.tile, values)
            signed = Signer(node_id, bytes(32)).sign(
                ContributionStatement(b"", self.tile.index, [], hash_bytes(payload))
            )
            self.inputs.append(AggregateInput(signed, HOP_COUNTS, payload))
        self.statements = [
            self.checker.add_sketch(item.statement.read(ContributionStatement), item.payload) for item in self.inputs
        ]

    def sum_inputs(self, start=0):
        return sum_contributions(CONFIG, self.tile, [(item.payload, HOP_COUNTS) for item in self.inputs[start:]])[0]

    def set_lies(self, values):
        sketch = Projection(self.seed, self.tile.size).compute_sketch(values / LIAR_COUNT).tobytes()
        self.statements[:LIAR_COUNT] = [replace(item, sketch=sketch) for item in self.statements[:LIAR_COUNT]]

    def verify_sum(self, total, sketched_indices=range(INPUT_COUNT)):
        terms = [
            SketchedInput(self.statements[index], HOP_COUNTS) if index in sketched_indices else item
            for index, item in enumerate(self.inputs)
        ]
        return self.checker.verify_sum(encode_sum(total), terms)


@pytest.mark.parametrize("kind", TILES)
@pytest.mark.parametrize("sketched_indices", [range(INPUT_COUNT), range(3, 9), ()])
def test_true_sum_passes_and_a_changed_one_fails(kind, sketched_indices):
    case = Case(kind)
    total = case.sum_inputs()
    assert measure_rms(case.verify_sum(total, sketched_indices) - total) < 0.01 * measure_rms(total)
    spike = total.copy()
    spike[0, 7] += 0.03 * measure_rms(total) * math.sqrt(total.size)
    for forged in (-total, 1.02 * total, case.sum_inputs(1), spike, 0 * total):
        with pytest.raises(ProtocolError, match="differs from its inputs"):
            case.verify_sum(forged, sketched_indices)


@pytest.mark.parametrize("kind", TILES)
def test_false_sketches_that_add_up_to_a_gross_forgery_exceed_their_bound(kind):
    case = Case(kind)
    case.set_lies(-101 * case.sum_inputs(LIAR_COUNT))
    with pytest.raises(ProtocolError, match="exceeds its bound"):
        case.verify_sum(-100 * case.sum_inputs(LIAR_COUNT))


@pytest.mark.parametrize(("bound_ratio", "does_pass"), [(1.1, True), (1.4, False)])
def test_colluders_shift_a_sum_by_about_a_quarter_more_than_their_clip_bounds(bound_ratio, does_pass):
    for seed in range(5):
        case = Case("block", bytes([seed]))
        total = case.sum_inputs(LIAR_COUNT)
        shift = total * np.float32(
            -bound_ratio * LIAR_COUNT * get_rms_bound(CONFIG, 1, HOP_COUNTS) / measure_rms(total)
        )
        case.set_lies(shift)
        used_indices, _ = case.checker.select_sketches(encode_sum(total + shift), case.inputs, case.statements)
        assert (len(used_indices) == INPUT_COUNT) == does_pass


@pytest.mark.parametrize("kind", TILES)
@pytest.mark.parametrize(
    ("field", "value"),
    [("sketch", np.full(512, value, "<f4").tobytes()) for value in (np.nan, np.inf, 3e38, 0)]
    + [("sketch", b"short"), ("seed", b"other"), ("payload_digest", b""), (None, None)]
    + [("rms", value) for value in (math.nan, math.inf, -1.0, 1e300)],
    ids=lambda value: str(value)[:16],
)
def test_aggregator_opens_exactly_the_inputs_of_the_liars(kind, field, value):
    case = Case(kind)
    total = case.sum_inputs()
    case.statements[:LIAR_COUNT] = [field and replace(item, **{field: value}) for item in case.statements[:LIAR_COUNT]]
    used_indices, false_indices = case.checker.select_sketches(encode_sum(total), case.inputs, case.statements)
    assert used_indices == set(range(LIAR_COUNT, INPUT_COUNT)) and false_indices <= set(range(LIAR_COUNT))
    case.verify_sum(total, used_indices)
    if field in ("sketch", "rms", "seed"):
        with pytest.raises(ProtocolError):
            case.verify_sum(total)


def test_sum_whose_rounding_exceeds_the_tolerance_is_proven_by_opening_every_input(monkeypatch):
    monkeypatch.setattr("swarmpipe.verification.sum_proofs.SUM_TOLERANCE", 0.001)
    case = Case("block")
    assert case.checker.select_sketches(encode_sum(case.sum_inputs()), case.inputs, case.statements) == (set(), set())
    case.verify_sum(case.sum_inputs(), ())


@pytest.mark.parametrize(("column_count", "factor"), [(6, 100), (30, 30)])
def test_sum_with_outlier_columns_is_rounded_within_the_tolerance(column_count, factor):
    generator = np.random.default_rng(0)
    total = generator.standard_normal((128, 5888), np.float32)
    total[:, generator.choice(5888, column_count, replace=False)] *= factor
    tile = create_layout(create_config({"model": "20b", "stage_count": 24}), 1).tiles[0]
    assert measure_rms(decode_sum(tile, encode_sum(total)) - total) < 0.85 * SUM_TOLERANCE * measure_rms(total)


@pytest.mark.parametrize("shape", [(1, 16), (1, 5888), (128, 1), (2, 2), (4, 3), (128, 5888)])
def test_sketch_keeps_the_norm_of_a_sparse_tile(shape):
    values = np.zeros((128, 5888), np.float32)
    values[: shape[0], : shape[1]] = 1
    for seed in range(20):
        sketch = Projection(bytes([seed]), values.size).compute_sketch(values)
        assert 0.75 < np.linalg.norm(sketch) / np.linalg.norm(values) < 1.25


def test_sketch_has_the_same_bits_with_every_instruction_set():
    digests = set()
    for name in (names := list_instruction_sets()):
        try:
            restrict_kernels(name)
            digests.add(hash_bytes(b"".join(Case(kind).statements[0].sketch for kind in TILES)))
        finally:
            restrict_kernels(names[0])
    assert len(digests) == 1


def test_20b_uses_sketches_from_six_replicas_on_and_tiny_does_not():
    layout = create_layout(create_config({"model": "20b", "stage_count": 24}), 1)
    assert [prefers_sketches(layout, count) for count in (3, 5, 6, 167, 5000)] == [False, False, True, True, True]
    assert [round(count_verification_bytes(layout, count) / 2e7) for count in (3, 6, 20, 167)] == [9, 10, 4, 1]
    assert not prefers_sketches(create_layout(create_config({"model": "tiny", "stage_count": 4}), 1), 24)
