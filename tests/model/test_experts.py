"""A mixture of experts has the reference's gradients, and the same bits on every CPU."""

import tracemalloc

import numpy as np
import pytest
from blake3 import blake3

from swarmpipe.config.defaults import create_config
from swarmpipe.ledger.prices import compute_hop_price
from swarmpipe.model import expert_matrix, feed_forward, threads
from swarmpipe.model.accumulator import get_sum_type
from swarmpipe.model.layout import count_parameters, get_deferred_size, get_trace_size
from swarmpipe.model.routing import route_tokens
from swarmpipe.runtime.errors import UserError
from tests.model.stages import EXPERTS, NEW_BLOCK, create_stage, list_builds
from tests.model.test_exactness import run_chunked_passes, run_whole_passes
from tests.model.test_stage import check_pipeline, measure_error

BASE = {"model": "tiny", "stage_count": 3, "vocabulary_size": 301, "microbatch_size": 3, "balance_weight": 0.5}
CONFIG = create_config(BASE | NEW_BLOCK | EXPERTS)
# These define the arithmetics of experts. Stored evidence depends on them.
EXPECTED_DIGESTS = {"fp32": "b2c150c20e7aa5fe", "bf16": "1162f72d26a504fd", "int8": "bb74246a23a680e5"}


def compute_digest(build, precision, thread_count=1, bounds=None, config=CONFIG):
    stages = [create_stage(config, index, build, precision, thread_count)[0] for index in range(3)]
    accumulators = [np.zeros(stage.layout.parameter_count, get_sum_type(precision)) for stage in stages]
    for _ in range(2):
        results = run_chunked_passes(stages, accumulators, bounds) if bounds else run_whole_passes(stages, accumulators)
    return blake3(b"".join(array.tobytes() for array in (*results, *accumulators))).hexdigest(8)


@pytest.mark.parametrize(
    "overrides",
    [
        EXPERTS,
        EXPERTS | NEW_BLOCK | {"normalize_routing": False},
        {"expert_count": 22, "active_expert_count": 1},
        {"expert_count": 2, "active_expert_count": 2, "expert_output_scale": 0.7},
    ],
)
@pytest.mark.parametrize(("sequence_count", "token_count"), [(2, 70), (3, 1)])
def test_gradients_match_a_single_process_model(overrides, sequence_count, token_count):
    check_pipeline(create_config(BASE | overrides), sequence_count, token_count, "cpu", "fp32")


@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_rounded_products_match_the_reference(precision):
    """Every expert is active, since rounding would change the routing of near ties."""
    check_pipeline(create_config(BASE | {"expert_count": 4, "active_expert_count": 4}), 2, 70, "cpu", precision)


@pytest.mark.parametrize(
    ("build", "precision"), [(build, precision) for precision in EXPECTED_DIGESTS for build in list_builds(precision)]
)
def test_every_build_gives_the_defined_bits(build, precision):
    assert compute_digest(build, precision) == EXPECTED_DIGESTS[precision]


@pytest.mark.parametrize("precision", EXPECTED_DIGESTS)
@pytest.mark.parametrize(("thread_count", "bounds"), [(3, None), (1, (0, 32, 64, 96)), (3, (0, 64, 96))])
def test_threads_and_chunks_change_no_bit(monkeypatch, precision, bounds, thread_count):
    monkeypatch.setattr(threads, "MIN_TASK_WORK", 1)
    assert compute_digest(list_builds(precision)[0], precision, thread_count, bounds) == EXPECTED_DIGESTS[precision]


@pytest.mark.parametrize(
    "overrides",
    [
        {"width": 560, "head_count": 2, "feed_forward_width": 1104, "expert_count": 2, "active_expert_count": 2},
        {"feed_forward_width": 1600, "expert_count": 200, "active_expert_count": 1},
        {},
    ],
)
def test_grouped_kernels_have_the_bits_of_one_product_for_each_expert(monkeypatch, overrides):
    monkeypatch.setattr(threads, "MIN_TASK_WORK", 1)
    config, builds = CONFIG.replace_values(**overrides, block_count=3, tile_rows=100), list_builds("int8")
    digests = {compute_digest(build, "int8", 3, config=config) for build in builds[:-1] or builds}
    monkeypatch.setattr(feed_forward, "create_expert_matrix", expert_matrix.ExpertMatrix)
    assert digests == {compute_digest(builds[0], "int8", config=config)}


def test_ties_select_the_lowest_indices_and_a_nan_ranks_last():
    rows = [[0, 0, -0.0, 0, 0, 0, 0, 0], [1, 2, 1, 1, 1, 1, 1, 2], [np.nan, 1, -np.nan, 0, 0, 0, 0, 0], [np.nan] * 8]
    routing = route_tokens(CONFIG.model, np.array(rows, np.float32))
    assert routing.experts.tolist() == [[0, 1, 2], [0, 1, 7], [1, 3, 4], [0, 1, 2]]
    assert routing.scales[0].tolist() == [1, 1, 1] and np.isnan(routing.probabilities[2:]).all()


def test_gradient_is_proportional_to_the_output_gradient():
    """A receiver rescales each gradient, which must not change the share of load balancing."""
    stage, weights = create_stage(CONFIG, 1)
    inputs, gradient = np.random.default_rng(0).standard_normal((2, 3, 64, CONFIG.model.width), np.float32)
    sums = np.zeros((2, len(weights)), np.float32)
    expected, actual = stage.backward(inputs, gradient, sums[0]), stage.backward(inputs, 1024 * gradient, sums[1])
    assert measure_error(actual / 1024, expected) < 1e-6 and measure_error(sums[1] / 1024, sums[0]) < 1e-6


@pytest.mark.parametrize("precision", EXPECTED_DIGESTS)
def test_pass_holds_the_estimated_memory(precision):
    config = CONFIG.replace_values(arithmetic=precision, feed_forward_width=512)
    stage, _ = create_stage(config, 1, precision=precision)
    values = np.random.default_rng(0).standard_normal((3, 128, CONFIG.model.width), np.float32)
    tracemalloc.start()
    stage_pass = stage.start_pass(128, keeps_traces=True)
    stage_pass.recompute(values.copy())
    trace_size = tracemalloc.get_traced_memory()[0]
    stage_pass.backward(values.copy())
    deferred_size = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert trace_size == pytest.approx(get_trace_size(stage.layout), rel=0.04)
    assert deferred_size == pytest.approx(get_deferred_size(stage.layout), rel=0.12)


def test_experts_add_only_their_routers_and_the_price_follows_the_active_parameters():
    dense = create_config(BASE | {"query_key_norm": True})
    mixture = create_config(BASE | EXPERTS)
    assert count_parameters(mixture) - count_parameters(dense) == 3 * 8 * 64
    assert [compute_hop_price(config, config, 1) for config in (dense, mixture)] == [100, 100]
    block_products = 64 * (4 * 64 + 3 * 66 + 8 + 128) + 2 * 32
    assert compute_hop_price(mixture, mixture, 2) == round(100 + 100 * 301 * 64 / block_products)


@pytest.mark.parametrize(
    ("overrides", "expected_message"),
    [
        ({"expert_count": 8}, "active_expert_count=0 must be from 1 to expert_count=8"),
        ({"active_expert_count": 2}, "active_expert_count=2 must be from 1 to expert_count=0"),
        (EXPERTS | {"expert_count": 7}, "expert_count=7 must divide feed_forward_width=176"),
        (EXPERTS | {"query_key_norm": False}, "needs query_key_norm=true"),
    ],
)
def test_invalid_experts_are_refused(overrides, expected_message):
    with pytest.raises(UserError, match=expected_message):
        create_config(BASE | overrides)
