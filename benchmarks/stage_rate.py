"""Measure one stage's training rate, for each instruction set, arithmetic and thread count.

    python benchmarks/stage_rate.py --model tiny small medium
    python benchmarks/stage_rate.py --model 20b --kernels avx2 --precision int8 --thread-count 1 4 --repeats 1

A hop is a forward pass, a recomputation and a backward pass; the last stage and --keep-activations do not recompute.
benchmarks/instruction_peaks.c measures the roofline.
"""

import argparse
import itertools
import json
import statistics
import time
import tomllib

import numpy as np

from swarmpipe.config.defaults import create_config
from swarmpipe.model.accumulator import get_sum_type
from swarmpipe.model.hardware import configure_process, create_operations
from swarmpipe.model.layout import count_active_parameters, create_initial_weights, create_layout, get_block_indices
from swarmpipe.model.native_operations import NativeOperations
from swarmpipe.model.stage import StageExecutor
from swarmpipe.native.kernels import INSTRUCTION_SETS

STAGE_INDICES = {"first": 0, "middle": 1, "last": 2}


def measure_seconds(function, min_seconds):
    start, count = time.perf_counter(), 0
    while not count or time.perf_counter() - start < min_seconds:
        function()
        count += 1
    return (time.perf_counter() - start) / count


def count_flops(layout, keep_activations=False):
    """Return the operations a token that the executor's matrix products need."""
    config = layout.config
    block_count = len(get_block_indices(config, layout.stage_index))
    weight_count = count_active_parameters(layout)
    attention_product = (
        block_count * config.model.width * config.model.sequence_length
    )  # causal, so half of 2 * width * length
    if layout.is_last or keep_activations:
        return 6 * weight_count + 7 * attention_product
    return 8 * weight_count - 2 * config.model.width * config.model.active_width + 9 * attention_product


def create_training_step(config, stage_index, precision, keep_activations, operations=None, chunk_count=1):
    """Return a function that trains the stage on one microbatch."""
    layout = create_layout(config, stage_index)
    executor = StageExecutor(layout, precision, operations=operations)
    weights = create_initial_weights(layout)
    executor.load_weights(weights)
    accumulator = np.zeros(layout.parameter_count, get_sum_type(executor.arithmetic))
    generator = np.random.default_rng(0)
    tokens = generator.integers(
        config.model.vocabulary_size, size=(config.pipeline.microbatch_size, config.model.sequence_length)
    )
    values = generator.standard_normal((*tokens.shape, config.model.width), np.float32)
    token_chunks, value_chunks = (np.split(array, chunk_count, axis=1) for array in (tokens, values))
    input_chunks = token_chunks if layout.is_first else value_chunks

    def start_pass(keeps_traces):
        return executor.start_pass(config.model.sequence_length, keeps_traces=keeps_traces)

    def train_microbatch():
        is_kept = keep_activations or layout.is_last
        stage_pass = start_pass(is_kept)
        for inputs, targets in zip(input_chunks, token_chunks, strict=True):
            stage_pass.forward_loss(inputs, targets) if layout.is_last else stage_pass.forward(inputs)
        if not is_kept:
            stage_pass = start_pass(True)
            for inputs in input_chunks:
                stage_pass.recompute(inputs)
        for gradient in value_chunks:
            stage_pass.backward(None if layout.is_last else gradient)
        for add_slice in stage_pass.list_gradient_slices(accumulator):
            add_slice()

    train_microbatch.load_weights = lambda: executor.load_weights(weights)
    return train_microbatch


def measure_stage(arguments, model, stage, kernels, precision, thread_count):
    values = tomllib.loads("\n".join(arguments.set))
    config = create_config({"model": model, "stage_count": 3, "vocabulary_size": arguments.vocabulary_size, **values})
    layout, precision = create_layout(config, STAGE_INDICES[stage]), precision or config.model.arithmetic
    configure_process(thread_count)
    if kernels in INSTRUCTION_SETS:
        operations = NativeOperations(precision, kernels, thread_count)
    else:
        operations = create_operations(precision)
    train_microbatch = create_training_step(
        config,
        layout.stage_index,
        precision,
        arguments.keep_activations,
        operations,
        arguments.chunk_count,
    )
    load_s = measure_seconds(train_microbatch.load_weights, 0.1)
    train_microbatch()  # maps the buffers
    rates = [config.microbatch_tokens / measure_seconds(train_microbatch, 0.4) for _ in range(arguments.repeats)]
    return {
        "precision": precision,
        "parameter_count": layout.parameter_count,
        "tokens_per_s": round(statistics.median(rates), 1),
        "worst_tokens_per_s": round(min(rates), 1),
        "gflops": round(statistics.median(rates) * count_flops(layout, arguments.keep_activations) / 1e9),
        "load_s": round(load_s, 4),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--model", nargs="+", default=["tiny", "small", "medium"])
    parser.add_argument("--stage", nargs="+", choices=STAGE_INDICES, default=["middle"])
    parser.add_argument("--kernels", nargs="+", choices=["cpu", *INSTRUCTION_SETS], default=["cpu"])
    parser.add_argument("--precision", nargs="+", choices=["int8", "bf16", "fp32"], default=[None])
    parser.add_argument("--thread-count", nargs="+", type=int, default=[1])
    parser.add_argument("--keep-activations", action="store_true", help="instead of recomputing them")
    parser.add_argument("--chunk-count", type=int, default=1)
    parser.add_argument("--vocabulary-size", type=int, default=256)
    parser.add_argument("--set", nargs="+", default=[], metavar="KEY=VALUE", help="run keys")
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    names = ("model", "stage", "kernels", "precision", "thread_count")
    for values in itertools.product(*(getattr(arguments, name) for name in names)):
        print(json.dumps(dict(zip(names, values, strict=True)) | measure_stage(arguments, *values)), flush=True)


if __name__ == "__main__":
    main()
