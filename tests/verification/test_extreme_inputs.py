"""No valid contribution or sketch, however extreme, makes an honest aggregator fail or sign a proof that fails."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from swarmpipe.native.kernels import list_instruction_sets, restrict_kernels
from swarmpipe.optimization.contribution_format import BIT_RATIOS, get_tile_contribution_size, parse_contribution
from swarmpipe.optimization.contributions import quantize_contribution
from swarmpipe.optimization.outer import apply_sum, sum_contributions
from swarmpipe.optimization.proof_format import encode_sum
from swarmpipe.optimization.published import validate_published_tile
from swarmpipe.optimization.state import decode_state
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import AggregateInput, ContributionStatement
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.sum_proofs import SketchedInput, SumChecker
from tests.verification.test_sum_proofs import CONFIG, TILES

SCALES = [0.0, -0.0, 1e-45, 1e-39, 1e-30, 1e-22, 1e-19, 1.0, -1.0, 1e15, 1e17, 2.0**60, -(2.0**60)]
CLAIMS = [*SCALES, 3e38, math.inf, math.nan]


def create_extreme_payload(tile, generator):
    """Return a valid payload of random or constant codes, whose rows have one or several of SCALES."""
    while True:
        size = get_tile_contribution_size(CONFIG, tile, generator.choice(BIT_RATIOS))
        codes = generator.bytes(size) if generator.random() < 0.7 else generator.bytes(1) * size
        payload = bytearray(codes)
        scales = generator.choice(generator.choice(SCALES, generator.choice([1, 3])), tile.row_count)
        payload[: 4 * tile.row_count] = scales.astype("<f4").tobytes()
        if tile.kind == "block":  # These are the scales of the factor.
            start = size - 4 * tile.row_count - tile.row_count * (tile.row_count + 1) // 2
            scales = generator.choice(generator.choice(SCALES[:9], generator.choice([1, 3])), tile.row_count)
            payload[start : start + 4 * tile.row_count] = scales.astype("<f4").tobytes()
        try:
            parse_contribution(CONFIG, tile, payload)
        except ProtocolError:
            continue
        return bytes(payload)


def run_round(tile, seed):
    """Return everything that the aggregator signs."""
    generator, checker, inputs, statements = np.random.default_rng(seed), SumChecker(CONFIG, tile, b"seed"), [], []
    liar_count, honest_count = generator.integers(1, 4), generator.choice([0, 1, 5])
    for node_id in range(liar_count + honest_count):
        values = generator.standard_normal((tile.row_count, tile.column_count), np.float32)
        payload = quantize_contribution(CONFIG, tile, values, generator.choice(BIT_RATIOS))
        payload = create_extreme_payload(tile, generator) if node_id < liar_count else payload
        statement = ContributionStatement(b"", tile.index, [], hash_bytes(payload))
        hop_counts = [int(generator.choice([1, 4, 4000]))]
        inputs.append(AggregateInput(Signer(node_id, bytes(32)).sign(statement), hop_counts, payload))
        statement = checker.add_sketch(statement, payload)
        if node_id < liar_count and generator.random() < 0.5:
            sketch = np.full(len(statement.sketch) // 4, generator.choice(CLAIMS), "<f4").tobytes()
            statement = replace(statement, sketch=sketch, rms=float(generator.choice([*CLAIMS, 1e308])))
        statements.append(statement)
    sum_payload = encode_sum(sum_contributions(CONFIG, tile, [(item.payload, item.hop_counts) for item in inputs])[0])
    used_indices, false_indices = checker.select_sketches(sum_payload, inputs, statements)
    assert all(index < liar_count for index in false_indices)
    terms = [
        SketchedInput(statements[index], item.hop_counts) if index in used_indices else item
        for index, item in enumerate(inputs)
    ]
    total = checker.verify_sum(sum_payload, terms)
    payload, state = apply_sum(CONFIG, tile, total, [item.hop_counts for item in inputs], None)
    validate_published_tile(CONFIG, tile, payload)
    decode_state(tile, state)
    return sum_payload, used_indices, payload, state


@pytest.mark.parametrize("kind", sorted(TILES))
def test_extreme_inputs_and_sketches_give_a_valid_proof_with_the_same_bits_on_every_cpu(kind):
    names, results = list_instruction_sets(), []
    try:
        for name in names:
            restrict_kernels(name)
            results.append([run_round(TILES[kind], seed) for seed in range(12)])
    finally:
        restrict_kernels(names[0])
    assert all(result == results[0] for result in results)
