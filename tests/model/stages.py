"""Executors with test weights."""

import numpy as np

from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.model.native_operations import NativeOperations
from swarmpipe.model.stage import StageExecutor
from swarmpipe.native.kernels import list_instruction_sets

NEW_BLOCK = {
    "width": 96,
    "head_width": 16,
    "key_value_head_count": 2,
    "query_key_norm": True,
    "norm_gains": True,
    "rope_theta": 500_000.0,
    "norm_epsilon": 1e-6,
    "block_count": 5,
    "initial_embedding_rms": 0.6,  # the digests of test_exactness.py must not follow the defaults of these four
    "initial_input_scale": 1,
    "initial_residual_scale": 1,
    "initial_head_scale": 1,
}
EXPERTS = {"expert_count": 8, "active_expert_count": 3}  # of width 22 in `tiny`


def list_builds(precision):
    return [name for name in list_instruction_sets() if (precision, name) != ("fp32", "avx512_bf16")]


def create_weights(layout):
    """Return weights that are large enough for attention to be far from uniform, and gains that are far from 1."""
    weights = 2 * create_initial_weights(layout)
    for matrix in layout.matrices:
        if matrix.kind == "gain":
            weights[matrix.start : matrix.stop] = np.random.default_rng(matrix.start).random(matrix.column_count) - 0.5
    return weights


def create_stage(config, stage_index, backend="cpu", precision="fp32", thread_count=1):
    """backend is "cpu" or an instruction set."""
    layout = create_layout(config, stage_index)
    if backend in list_instruction_sets():
        executor = StageExecutor(layout, precision, operations=NativeOperations(precision, backend, thread_count))
    else:
        executor = StageExecutor(layout, precision)
    weights = create_weights(layout)
    executor.load_weights(weights)
    return executor, weights
