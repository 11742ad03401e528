"""The GPU's kernels give the CPU's bits. Without a GPU, they run in the emulator."""

import itertools
import re
import shutil
import subprocess

import numpy as np
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.model.accumulator import PartialAccumulator, expand_sums
from swarmpipe.model.gpu import attention
from swarmpipe.model.gpu.driver import KERNELS_PATH
from swarmpipe.model.gpu.operations import DeviceOperations
from swarmpipe.model.hardware import create_operations
from swarmpipe.model.layout import create_layout, list_screened_tiles
from swarmpipe.model.operations import Chunk
from swarmpipe.model.self_test import compute_hop_digests
from swarmpipe.model.stage import StageExecutor
from tests.gpu.emulation import has_gpu
from tests.model.stages import create_weights

ARITHMETICS = ("int8", "bf16", "fp32")
GAINS = {"query_key_norm": True, "norm_gains": True}
GROUPED = {"width": 96, "feed_forward_width": 208, "head_width": 16, "key_value_head_count": 2, **GAINS}
EXPERTS = {"width": 48, "head_width": 16, "feed_forward_width": 176, "expert_count": 8, "active_expert_count": 3}
STAGES = {  # run keys, sequence count, token count, chunk count
    "grouped": (GROUPED, 1, 96, 3),
    "two_sequences": ({**GROUPED, "width": 64}, 2, 64, 2),
    "narrow_heads": ({"width": 48, "head_width": 6, "feed_forward_width": 16}, 2, 33, 1),
    "one_token": ({}, 3, 1, 1),
    "experts": (EXPERTS, 2, 64, 2),
    "busy_experts": (EXPERTS, 1, 160, 1),
}
INPUTS = {
    "normal": lambda values: values,
    "zero": lambda values: values * 0,  # of both signs
    "outliers": lambda values: values**7 * (np.arange(values.shape[-1]) % 5 > 0),
    "subnormal": lambda values: values * 1e-39,
    "underflowing": lambda values: values * 1e-23,
    "all_scales": lambda values: values * 10.0 ** (np.arange(values.shape[-2]) % 55 - 42)[:, None],
}
NON_FINITE_INPUTS = {
    "overflowing": lambda values: np.where(values > 3, 1e38, values),
    "infinite": lambda values: np.where(values > 3, np.inf, values),
    "nan": lambda values: np.where(values > 3, np.array(0x7FFFFFFF, np.uint32).view(np.float32), values),
}
needs_gpu = pytest.mark.skipif(not has_gpu(), reason="the emulator is too slow for this size")


def create_values(seed, *shape, kind="normal"):
    values = np.random.default_rng(seed).standard_normal(shape, np.float32)
    return (INPUTS | NON_FINITE_INPUTS)[kind](values).astype(np.float32)


def compute_both(device, arithmetic, function, *arguments):
    pair = create_operations(arithmetic), DeviceOperations(device, arithmetic)
    return zip(*([np.asarray(item) for item in function(item, *arguments)] for item in pair), strict=True)


def assert_same_bits(device, arithmetic, function, *arguments):
    for index, (expected, actual) in enumerate(compute_both(device, arithmetic, function, *arguments)):
        bits = (item.view(f"u{item.itemsize}") for item in (actual, expected))
        np.testing.assert_array_equal(*bits, f"result {index}", strict=True)


def run_products(operations, row_count, input_count, output_count, kind):
    shapes = (row_count, input_count), (output_count, input_count), (row_count, output_count)
    inputs, weights, gradient = (
        operations.import_array(create_values(seed, *shape, kind=kind)) for seed, shape in enumerate(shapes)
    )
    sums = operations.create_sums(output_count * input_count).reshape(*shapes[1])
    results = [operations.create_zeros(*shapes[2]), operations.create_zeros(*shapes[0]), sums]
    pairs = [(inputs, weights), (gradient, weights.T), (gradient.T, inputs.T)]
    for target, (left, right) in zip(2 * results, 2 * pairs, strict=True):
        if operations.arithmetic != "int8":
            operations.accumulate_product(target, left, right.T)
            continue
        operands = operations.create_operand(*left.shape), operations.create_operand(*right.shape, "right")
        operands[0].store_values(left)
        operands[1].store_values(right)
        operands[0].multiply_into(target, operands[1], accumulate=True)
    return results


def run_attention(operations, bounds, head_count, key_head_count, head_width, kind):
    width, shape = head_count * head_width, (bounds[-1], (head_count + 2 * key_head_count) * head_width)
    operations.assign_array(heads := operations.create_heads(*shape), 2 * create_values(0, *shape, kind=kind))
    results = [head_gradient := operations.create_zeros(*shape)]
    for start, stop in reversed(list(itertools.pairwise(bounds))):
        chunk, gradient = Chunk(1, bounds[-1], start, stop), create_values(1, stop - start, width, kind=kind)
        operations.differentiate_attention(heads, chunk, head_width, operations.import_array(gradient), head_gradient)
        results.append(operations.attend(heads, chunk, width, head_width))
    return results


def run_layers(operations, row_count, width, segment_width, kind):
    def create_rows(seed, column_count):
        return operations.import_array(create_values(seed, row_count, column_count, kind=kind))

    inputs, gradient = create_rows(0, width), create_rows(1, width)
    gains, scales = operations.import_array(create_values(2, segment_width)), create_values(3, row_count)
    return [
        operations.differentiate_norm(inputs, gains, 1e-5, gradient, is_learned=True),
        gradient,
        operations.normalize(inputs, gains, 1e-5),
        operations.unpack_trace(operations.pack_trace(inputs)),
        operations.apply_gate(create_rows(4, 2 * width)),
        *operations.differentiate_gate(create_rows(4, 2 * width), create_rows(5, width)),
        operations.apply_expert_gate(create_rows(4, 2 * width - 6), scales),
        *operations.differentiate_expert_gate(create_rows(4, 2 * width - 6), create_rows(5, width - 3), scales),
        *operations.compute_cross_entropy(create_rows(6, width + 3), np.arange(row_count) % width, 0.01),
    ]


def create_executor(operations, values, stage_index, token_count):
    config = create_config({"model": "tiny", "stage_count": 3, **values, "sequence_length": 32 * -(-token_count // 32)})
    executor = StageExecutor(create_layout(config, stage_index), operations.arithmetic, operations=operations)
    executor.load_weights(create_weights(executor.layout))
    return executor


def run_hops(operations, values, sequence_count, token_count, chunk_count, kind):
    executor, results = create_executor(operations, values, 1, token_count), []
    sums = operations.create_sums(executor.layout.parameter_count)
    for seed in (0, 2):
        shape = sequence_count, token_count, executor.layout.config.model.width
        inputs, gradient = (np.split(create_values(seed + side, *shape, kind=kind), chunk_count, 1) for side in (0, 1))
        stage_pass = executor.start_pass(token_count, keeps_traces=True)
        results += [*map(stage_pass.forward, inputs), stage_pass.get_backward_inputs()]
        results += map(stage_pass.backward, gradient)
        for add_slice in stage_pass.list_gradient_slices(sums):
            add_slice()
    return [*results, expand_sums(np.asarray(sums))]


@pytest.mark.parametrize("arithmetic", ARITHMETICS)
@pytest.mark.parametrize(
    ("shape", "kind"),
    [
        *(((37, 70, 131), kind) for kind in INPUTS),
        ((5, 1000, 20), "normal"),
        ((1, 1, 1), "normal"),
        ((136, 24, 656), "outliers"),
        ((2, 15744, 3), "normal"),
        pytest.param((515, 1009, 2047), "outliers", marks=needs_gpu),
    ],
)
def test_three_products_of_a_layer(device, arithmetic, shape, kind):
    assert_same_bits(device, arithmetic, run_products, *shape, kind)


@pytest.mark.parametrize("arithmetic", ["bf16", "fp32"])
@pytest.mark.parametrize(
    ("shape", "kind"),
    [
        *((((0, 75), 2, 1, 20), kind) for kind in INPUTS),
        (((0, 161), 4, 2, 8), "normal"),
        (((0, 160, 320), 1, 1, 136), "normal"),
        pytest.param(((0, 1001), 6, 2, 130), "normal", marks=needs_gpu),
    ],
)
def test_attention(device, arithmetic, shape, kind):
    assert_same_bits(device, arithmetic, run_attention, *shape, kind)


def test_attention_in_several_launches(monkeypatch, device):
    monkeypatch.setattr(attention, "MAX_SCORE_COUNT", 2 * 2 * 40 * 40)
    assert_same_bits(device, "int8", run_attention, (0, 40), 6, 3, 8, "normal")


@pytest.mark.parametrize(
    ("shape", "kind"),
    [*(((45, 272, 272), kind) for kind in INPUTS), ((35, 576, 48), "normal"), ((3, 5888, 5888), "outliers")],
)
def test_layers(device, shape, kind):
    assert_same_bits(device, "int8", run_layers, *shape, kind)


def test_sum_of_an_expert_gate_that_underflows_has_the_sign_of_its_padding(device):
    def run_gate(operations):
        projections, gradient = (operations.import_array(np.full((1, n), x)) for n, x in ((42, 1e-12), (21, -1e-30)))
        return operations.differentiate_expert_gate(projections, gradient, np.ones(1, np.float32))

    assert_same_bits(device, "int8", run_gate)


@pytest.mark.parametrize(
    ("arithmetic", "stage", "kind"),
    [
        *((arithmetic, stage, "normal") for arithmetic in ARITHMETICS for stage in list(STAGES)[:-1]),
        *(("int8", "grouped", kind) for kind in list(INPUTS)[1:]),
        *((arithmetic, "two_sequences", "all_scales") for arithmetic in ARITHMETICS[1:]),
        ("int8", "experts", "all_scales"),
        ("int8", "busy_experts", "zero"),  # Every token takes the first experts, which then have two tiles of rows.
    ],
)
def test_two_hops(device, arithmetic, stage, kind):
    assert_same_bits(device, arithmetic, run_hops, *STAGES[stage], kind)


@pytest.mark.parametrize("arithmetic", ARITHMETICS)
@pytest.mark.parametrize("kind", NON_FINITE_INPUTS)
def test_overflow_makes_the_same_values_non_finite(device, arithmetic, kind):
    """A NaN's payload may differ, and with it the sign of an infinity in a trace. Neither can be encoded."""
    pairs = list(compute_both(device, arithmetic, run_hops, GROUPED, 1, 64, 1, kind))
    for expected, actual in pairs:
        np.testing.assert_array_equal(*(np.where(np.isfinite(item), item, np.nan) for item in (actual, expected)))
    assert not all(np.isfinite(expected).all() for expected, _ in pairs)


@pytest.mark.parametrize("arithmetic", ARITHMETICS)
@pytest.mark.parametrize("stage_index", [0, 2])
def test_first_and_last_stage(device, arithmetic, stage_index):
    values = {"vocabulary_size": 51, "sequence_length": 64, "microbatch_size": 2, "sequence_chunk_count": 2}
    layout = create_layout(create_config({"model": "tiny", "stage_count": 3, **GAINS, **values}), stage_index)
    expected = compute_hop_digests(layout, create_operations(arithmetic))
    assert compute_hop_digests(layout, DeviceOperations(device, arithmetic)) == expected


@pytest.mark.parametrize("arithmetic", ["int8", "bf16"])
def test_screen_with_sums_on_the_host_after_loads_in_single_directions(device, arithmetic):
    def run_screen(operations):
        executor, values = create_executor(operations, GROUPED, 1, 32), create_values(0, 1, 32, 96)
        layout, weights = executor.layout, create_weights(executor.layout)
        for directions in (["forward"], ["backward"], ["forward", "backward"]):
            executor.load_tiles(lambda tile: -weights[tile.start : tile.stop], directions)
        accumulator = PartialAccumulator(layout, tiles := list_screened_tiles(layout))
        return [executor.backward(values, values, accumulator), accumulator.get_tile(tiles[0])]

    assert_same_bits(device, arithmetic, run_screen)


@pytest.mark.skipif(not shutil.which("nvcc"), reason="only nvcc builds the PTX")
def test_ptx_has_no_inexact_instruction_and_assembles_for_the_oldest_card(tmp_path):
    """The assembler may fuse a multiplication and an addition unless they name their rounding."""
    instructions = set(re.findall(r"(?m)^\s*(?:@!?%\w+ )?([a-z][\w.]*\.f(?:32|64))\s", KERNELS_PATH.read_text()))
    arithmetic = {name for name in instructions if not re.match(r"(ld|st|mov|selp|setp|neg|abs|cvt)\.", name)}
    assert "fma.rn.f32" in arithmetic and not [name for name in instructions if ".ftz" in name]
    assert not [name for name in arithmetic if not re.fullmatch(r"(add|sub|mul|fma|div|rcp|sqrt)\.rn\.f\d\d", name)]
    subprocess.run(["ptxas", "-arch=sm_80", "-O0", KERNELS_PATH, "-o", tmp_path / "kernels.cubin"], check=True)
