"""Measure one stage's training rate against oneDNN's matrix multiplication peak on the same cores.

    python benchmarks/stage_rate.py --model tiny small medium
    python benchmarks/stage_rate.py --model 20b --vocabulary-size 49152 --stage first --precision bf16 --repeats 1

A token costs one forward pass plus one backward pass; on the last stage, one backward_loss. The
process also holds the saved weights and the accumulator in float32, so its peak RSS is a worker's.
"""

import argparse
import itertools
import json
import resource
import statistics
import time

import numpy as np
import torch

from swarmpipe.config.run import create_config
from swarmpipe.model.hardware import INSTRUCTION_SETS, configure_process
from swarmpipe.model.layout import create_initial_weights, create_layout, get_block_indices
from swarmpipe.model.native_operations import NativeOperations
from swarmpipe.model.stage import StageExecutor
from swarmpipe.model.torch_operations import TorchOperations

STAGE_INDICES = {"first": 0, "middle": 1, "last": 2}


def measure_seconds(function, min_seconds):
    start, count = time.perf_counter(), 0
    while not count or time.perf_counter() - start < min_seconds:
        function()
        count += 1
    return (time.perf_counter() - start) / count


def measure_peak_flops(precision):
    """Return oneDNN's rate on a product that fits the caches. torch's default float32 path (MKL) is slower."""
    left, right = (torch.randn(rows, 256).to(torch.bfloat16 if precision == "bf16" else None) for rows in (512, 768))

    def multiply():
        torch.ops.mkldnn._linear_pointwise(left, right, None, "none", [], "")

    multiply()
    return 2 * 512 * 256 * 768 / min(measure_seconds(multiply, 0.03) for _ in range(7))


def count_flops(layout, keep_activations=False):
    """Return the floating-point operations a token that the executor's matrix products need."""
    config = layout.config
    block_count = len(get_block_indices(config, layout.stage_index))
    weight_count = sum(matrix.stop - matrix.start for matrix in layout.matrices if matrix.kind != "embedding")
    attention_product = block_count * config.width * config.sequence_length  # causal, so half of 2 * width * length
    if layout.is_last or keep_activations:
        return 6 * weight_count + 7 * attention_product
    return 8 * weight_count - 2 * config.width * config.feed_forward_width + 9 * attention_product


def create_training_step(config, stage_index, precision, keep_activations, device="cpu", operations=None):
    """Return a function that trains the stage on one microbatch."""
    layout = create_layout(config, stage_index)
    executor = StageExecutor(layout, precision, device, operations=operations)
    weights = create_initial_weights(layout)
    executor.load_weights(weights)
    accumulator = np.full_like(weights, 0)
    generator = np.random.default_rng(0)
    tokens = generator.integers(config.vocabulary_size, size=(config.microbatch_size, config.sequence_length))
    values = generator.standard_normal((*tokens.shape, config.width), np.float32)

    def train_microbatch():
        if layout.is_last:
            executor.backward_loss(values, tokens, accumulator)
        else:
            inputs = tokens if layout.is_first else values
            stage_pass = executor.start_pass(config.sequence_length, keeps_traces=keep_activations)
            stage_pass.forward(inputs)
            if keep_activations:
                stage_pass.backward(values)
                for add_slice in stage_pass.list_gradient_slices(accumulator):
                    add_slice()
            else:
                executor.backward(inputs, values, accumulator)

    train_microbatch.saved_weights = weights  # stays resident, as in a worker
    return train_microbatch


def measure_stage(arguments, model, stage, precision):
    config = create_config({"model": model, "stage_count": 3, "vocabulary_size": arguments.vocabulary_size})
    layout = create_layout(config, STAGE_INDICES[stage])
    operations = None
    if arguments.kernels == "torch":
        operations = TorchOperations(precision, arguments.device, arguments.thread_count)
    elif arguments.kernels:
        operations = NativeOperations(precision, arguments.kernels, arguments.thread_count)
    train_microbatch = create_training_step(
        config, layout.stage_index, precision, arguments.keep_activations, arguments.device, operations
    )
    rates, peaks = [], []
    for _ in range(arguments.repeats):
        peaks.append(measure_peak_flops(precision))
        rates.append(config.microbatch_tokens / measure_seconds(train_microbatch, 0.4))
    flops = statistics.median(rates) * count_flops(layout, arguments.keep_activations)
    return {
        "parameter_count": layout.parameter_count,
        "tokens_per_s": round(statistics.median(rates), 1),
        "worst_tokens_per_s": round(min(rates), 1),
        "gflops": round(flops / 1e9),
        "cpu_peak_gflops": round(statistics.median(peaks) / 1e9),
        "peak_share": round(flops / statistics.median(peaks), 2),
        "max_rss_gb": round(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e9, 2),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--model", nargs="+", default=["tiny", "small", "medium"])
    parser.add_argument("--stage", nargs="+", choices=STAGE_INDICES, default=["middle"])
    parser.add_argument("--precision", nargs="+", choices=["bf16", "fp32"], default=["bf16", "fp32"])
    parser.add_argument("--kernels", choices=["torch", *INSTRUCTION_SETS], help="default: the fastest")
    parser.add_argument("--keep-activations", action="store_true", help="instead of recomputing them")
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--vocabulary-size", type=int, default=256)
    parser.add_argument("--thread-count", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    torch.set_num_threads(arguments.thread_count)
    configure_process(arguments.thread_count)
    for model, stage, precision in itertools.product(arguments.model, arguments.stage, arguments.precision):
        case = {"model": model, "stage": stage, "precision": precision}
        print(json.dumps(case | measure_stage(arguments, model, stage, precision)), flush=True)


if __name__ == "__main__":
    main()
