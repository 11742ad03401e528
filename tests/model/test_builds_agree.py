"""Every build of the kernels, and the GPU, gives the same bits on seeded shapes, formats and extreme values."""

import numpy as np
import pytest

from swarmpipe.compression.activations import normalize_gradient
from swarmpipe.compression.components import decode_components, encode_components
from swarmpipe.compression.factors import decode_factor, encode_factor, find_principal_axes, invert_factor
from swarmpipe.compression.noise_gradient import add_noise_gradient
from swarmpipe.compression.norms import sum_row_squares
from swarmpipe.compression.tiles import Term, add_tile, decode_tile, encode_tile, get_tile_size, sum_tiles
from swarmpipe.compression.variable_rate import decode_rows, encode_rows
from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.model.native_operations import NativeOperations
from swarmpipe.native.kernels import SETTINGS, list_instruction_sets, restrict_kernels
from swarmpipe.optimization.contributions import encode_contribution
from swarmpipe.optimization.local import compute_local_tile, encode_local_update, encode_offset
from swarmpipe.optimization.outer import apply_sum, sum_contributions
from swarmpipe.optimization.published import compute_saved_tile
from swarmpipe.protocol.weights_tree import hash_weight_tile
from tests.gpu.conftest import device, emulated_driver, emulator_path  # noqa: F401
from tests.gpu.test_bits import (
    ARITHMETICS,
    INPUTS,
    assert_same_bits,
    create_values,
    run_attention,
    run_hops,
    run_layers,
    run_products,
)
from tests.model.stages import list_builds

INSTRUCTION_SETS = list_instruction_sets()
COLUMN_COUNTS = range(16, 16 * 34, 16)  # every remainder of the widest vector, in every format
FORMAT_KEYS = ("query_key_norm", "norm_gains", "contribution_bits", "whiten_contributions", "published_bits")
FORMAT_KEYS += ("published_vocabulary_bits", "update_bits", "offset_bits")


@pytest.fixture(autouse=True)
def restore_kernels(monkeypatch):
    monkeypatch.setattr(SETTINGS, "excluded_instruction_sets", ())


def assert_builds_agree(function, *arguments):
    """A refusal of a value counts as a result."""
    results = {}
    for name in INSTRUCTION_SETS:
        restrict_kernels(name)
        results[name] = []
        try:
            for item in function(*arguments):
                results[name].append(item if isinstance(item, bytes) else np.asarray(item).tobytes())
        except FloatingPointError:
            results[name].append(b"refused")
    assert results["portable"] != [b"refused"], arguments
    assert [name for name, result in results.items() if result != results["portable"]] == [], arguments


def run_tile_codec(bits, column_count, kind):
    shape, generator = (5, column_count), np.random.default_rng(column_count)
    base = create_values(1, *shape, kind=kind)
    yield (encoded := encode_tile(create_values(0, *shape, kind=kind), bits))
    scales = np.array([0.0, -0.0, 1e-42, -1, 2**60], "<f4").tobytes()
    arbitrary = scales + generator.bytes(get_tile_size(*shape, bits) - len(scales))
    for payload in (encoded, arbitrary):
        yield decode_tile(payload, *shape, bits)
        for factor in (-0.3, 0.3, 0.0, -0.0, -1e-40):
            add_tile(target := base.copy(), payload, bits, factor)
            yield target
            yield sum_tiles(shape, None, [Term(payload, factor)], bits)
            yield sum_tiles(shape, base, [Term(payload, factor, 0.99)], bits)
            yield sum_tiles(shape, base, [Term(payload, factor, 0.99), Term(encoded, -0.7)], bits)


def run_other_codecs(column_count, kind):
    generator = np.random.default_rng(column_count)
    values = create_values(0, row_count := int(generator.integers(1, 70)), column_count, kind=kind)
    yield np.array(sum_row_squares(values))
    yield np.float64(normalize_gradient(normalized := values.copy()))
    yield normalized
    config = create_config({"model": "tiny", "stage_count": 2, "noise_gradient_gain": 1})
    yield add_noise_gradient(config, *(create_values(seed, 1, 64, column_count, kind=kind) for seed in (3, 4)))
    for bits in (0.25, 0.5, 1, 2):
        yield (payload := encode_components(normalized, bits))
        yield decode_components(payload, *values.shape, bits)
    gram = create_values(2, row_count, row_count, kind="zero" if kind == "zero" else "normal") / np.float32(300)
    factor = decode_factor(encode_factor(gram + gram.T + np.eye(row_count, dtype=np.float32)), row_count)
    yield from (factor, invert_factor(factor), find_principal_axes(factor))
    rows = create_values(5, 64, column_count, kind=kind)
    for is_gradient, context_rows in ((False, 512), (True, 32)):
        yield from (chunks := encode_rows(rows, generator.integers(5, 17) / 2, is_gradient, context_rows))
        yield decode_rows(chunks, column_count, context_rows)


def run_steps(config, kind):
    """Two steps of the last stage, from the weight gradients to the weights' roots."""
    layout = create_layout(config, 1)
    weights, states = create_initial_weights(layout), {}
    for step in range(2):
        gradients = np.concatenate([create_values(step, 1, tile.size, kind=kind)[0] for tile in layout.tiles])
        for tile, update in zip(layout.tiles, encode_local_update(layout, gradients), strict=True):
            values, contribution = weights[tile.start : tile.stop], encode_contribution(config, tile, [update], [3])
            total, _ = sum_contributions(config, tile, [(contribution, [3])])
            published, states[tile.index] = apply_sum(config, tile, total, [[3]], states.get(tile.index))
            values[:] = compute_saved_tile(config, tile, values, [(published, 0.01)])
            yield from (update, contribution, published, states[tile.index], hash_weight_tile(values.data.cast("B")))
            yield compute_local_tile(config, tile, values, [encode_offset(config, tile, update)], 0.01)


@pytest.mark.parametrize("kind", INPUTS)
@pytest.mark.parametrize("bits", [0.5, 1, 2, 4, 8])
def test_tile_codec(bits, kind):
    for column_count in COLUMN_COUNTS:
        assert_builds_agree(run_tile_codec, bits, column_count, kind)


@pytest.mark.parametrize("kind", INPUTS)
def test_other_codecs(kind):
    for column_count in COLUMN_COUNTS:
        assert_builds_agree(run_other_codecs, column_count, kind)


@pytest.mark.parametrize("kind", ["normal", "zero", "outliers"])
@pytest.mark.parametrize("preset", ["tiny", "small", "20b", "20b-moe"])
def test_steps_in_the_formats_of_a_preset(preset, kind):
    preset_values = create_config({"model": preset, "stage_count": 24}).get_values()
    values = {key: preset_values[key] for key in FORMAT_KEYS if key in preset_values}
    shape = {"model": "tiny", "stage_count": 2, "width": 128, "head_width": 128, "feed_forward_width": 400}
    experts = {"expert_count": 5, "active_expert_count": 2} if preset == "20b-moe" else {}
    assert_builds_agree(run_steps, create_config(values | shape | experts | {"tile_rows": 128}), kind)


def draw_operations(seed):
    """Return functions of Operations, each with its arguments."""
    generator = np.random.default_rng(seed)

    def draw(minimum, maximum):
        return int(generator.integers(minimum, maximum + 1))

    kind, width, key_head_count = list(INPUTS)[seed % len(INPUTS)], 16 * draw(1, 9), draw(1, 2)
    experts = {"expert_count": 8, "active_expert_count": draw(1, 4)} if seed % 4 == 0 else {}
    stage = {"width": 16 * draw(1, 3), "head_width": 16, "feed_forward_width": 16 * draw(1, 7), **experts}
    return [
        (run_products, draw(1, 40), draw(1, 80), draw(1, 80), kind),
        (run_attention, (0, draw(1, 70)), key_head_count * draw(1, 2), key_head_count, 2 * draw(1, 20), kind),
        (run_layers, draw(1, 40), width * draw(1, 2), width, kind),
        (run_hops, stage | {"norm_gains": True}, draw(1, 2), draw(1, 40), 1, kind),
    ]


@pytest.mark.parametrize("arithmetic", ARITHMETICS)
def test_operations_of_a_pass(arithmetic):
    for seed in range(60):
        for function, *arguments in draw_operations(seed):
            results = {
                name: [np.asarray(item).tobytes() for item in function(NativeOperations(arithmetic, name), *arguments)]
                for name in list_builds(arithmetic)
            }
            differing_names = [name for name, result in results.items() if result != results["portable"]]
            assert differing_names == [], (seed, function.__name__, arguments)


@pytest.mark.parametrize("seed", range(6))
def test_operations_of_a_pass_on_the_gpu(device, seed):  # noqa: F811
    for function, *arguments in draw_operations(seed):
        assert_same_bits(device, ARITHMETICS[seed % 3], function, *arguments)
