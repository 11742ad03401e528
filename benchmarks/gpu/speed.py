"""Time the arithmetic of one hop on a GPU, against its roofline on that card and against bf16 PyTorch.

    python -m benchmarks.gpu.speed --model 20b

It needs a torch with CUDA, which measures the card's peaks and the kernels' times. The roofline is the sum of the int8
products at the rate of cuBLAS, the products of attention at its float32 rate, and one transfer of each array of every
other kernel at the rate of a copy. A hop's own transfers to and from the host are timed apart.
"""

import argparse
import json
import statistics
import time
from collections import Counter

import numpy as np
import torch
from torch.nn import functional

from swarmpipe.config.defaults import create_config
from swarmpipe.model.gpu.arrays import ARRAY_FORMAT
from swarmpipe.model.gpu.driver import Device
from swarmpipe.model.gpu.operations import DeviceOperations
from swarmpipe.model.hardware import configure_process
from swarmpipe.model.layout import create_layout
from swarmpipe.model.stage import StageExecutor

PRODUCT_KERNELS = ("multiply", "compute_scores", "combine_rows", "distribute_rows")
PEAK_SIZE = 8192


def measure_ms(function, repeat_count=7):
    """Return the median and the maximum, after a warm-up."""
    samples = []
    for _ in range(2 + repeat_count):
        torch.cuda.synchronize()
        start_s = time.perf_counter()
        function()
        torch.cuda.synchronize()
        samples.append(round(1000 * (time.perf_counter() - start_s), 3))
    return statistics.median(samples[2:]), max(samples[2:])


def measure_peaks():
    """Return the operations of int8 and of float32 products, and the bytes of a copy, in a millisecond."""
    integers = torch.randint(-99, 99, (PEAK_SIZE, PEAK_SIZE), dtype=torch.int8, device="cuda")
    floats, target = torch.randn(2, PEAK_SIZE, PEAK_SIZE, device="cuda")
    functions = {
        "int8": (lambda: torch._int_mm(integers, integers.T), 2 * PEAK_SIZE**3),
        "float32": (lambda: floats @ floats, 2 * PEAK_SIZE**3),
        "memory": (lambda: target.copy_(floats), 2 * floats.nbytes),
    }
    return {
        name: 10 * work / measure_ms(lambda function=function: [function() for _ in range(10)], 3)[0]
        for name, (function, work) in functions.items()
    }


def count_bytes(device, run_hop):
    """Return the bytes of the distinct arrays of each launch that is no product, by kernel."""
    byte_counts, launch_kernel = Counter(), device.launch_kernel

    def count_launch(name, grid, arguments, shared_bytes):
        arrays = set(ARRAY_FORMAT.iter_unpack(arguments[: 6 * ARRAY_FORMAT.size]))
        byte_count = sum(rows * columns * size for _, rows, columns, _, _, size in arrays)
        byte_counts[name] += 0 if name.startswith(PRODUCT_KERNELS) else byte_count
        launch_kernel(name, grid, arguments, shared_bytes)

    device.launch_kernel = count_launch
    run_hop()
    del device.launch_kernel
    return byte_counts


def profile_kernels(run_hop):
    with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CUDA]) as profile:
        run_hop()
        torch.cuda.synchronize()
    return {
        item.key: (item.count, item.device_time_total / 1000)
        for item in profile.key_averages()
        if item.device_time_total
    }


def create_exact_hop(layout, operations):
    config, generator = layout.config, np.random.default_rng(0)
    executor = StageExecutor(layout, operations.arithmetic, operations=operations)
    noise = generator.standard_normal(max(tile.size for tile in layout.tiles) + len(layout.tiles), np.float32) / 100
    executor.load_tiles(lambda tile: noise[tile.index :][: tile.size])
    shape = config.pipeline.microbatch_size, config.model.sequence_length, config.model.width
    chunks = np.split(generator.standard_normal(shape, np.float32), config.pipeline.sequence_chunk_count, 1)
    sums = operations.create_sums(layout.parameter_count)

    def run_hop():
        stage_pass = executor.start_pass(shape[1], keeps_traces=True)
        for function in (stage_pass.forward, stage_pass.backward):
            for chunk in chunks:
                function(chunk)
        for add_slice in stage_pass.list_gradient_slices(sums):
            add_slice()

    return run_hop, chunks[0].reshape(-1, shape[2])


def create_torch_hop(layout):
    """The same layers over the whole sequence, with flash attention and gradient sums in bfloat16."""
    model, options = layout.config.model, {"device": "cuda", "dtype": torch.bfloat16}
    shape = layout.config.pipeline.microbatch_size, model.sequence_length, model.width
    weights = {
        item.name: (torch.randn(item.row_count, item.column_count, **options) / 100).requires_grad_()
        for item in layout.matrices
    }
    inputs, gradient = torch.randn(2, *shape, **options)
    cosines, sines = torch.randn(2, model.sequence_length, model.head_width // 2, **options)

    def run_block(rows, prefix):
        def project(values, name):
            return functional.linear(values, weights[f"{prefix}.{name}_proj.weight"])

        def normalize(values, name):
            gains = weights.get(f"{prefix}.{name}.weight")
            return functional.rms_norm(values, values.shape[-1:], None if gains is None else gains[0])

        def compute_heads(name):
            heads = project(normalized, f"self_attn.{name}").view(*shape[:2], -1, model.head_width).transpose(1, 2)
            if name == "v":
                return heads
            first, second = (normalize(heads, f"self_attn.{name}_norm") if model.query_key_norm else heads).chunk(2, -1)
            return torch.cat([first * cosines - second * sines, second * cosines + first * sines], -1)

        normalized = normalize(rows, "input_layernorm")
        heads = functional.scaled_dot_product_attention(*map(compute_heads, "qkv"), is_causal=True)
        rows = rows + project(heads.transpose(1, 2).flatten(2), "self_attn.o")
        normalized = normalize(rows, "post_attention_layernorm")
        return rows + project(
            functional.silu(project(normalized, "mlp.gate")) * project(normalized, "mlp.up"), "mlp.down"
        )

    def run_hop():
        rows = inputs.detach().requires_grad_()
        for prefix in dict.fromkeys(".".join(name.split(".")[:3]) for name in weights):
            rows = run_block(rows, prefix)
        rows.backward(gradient)

    return run_hop


def measure_exact_hop(layout):
    operations = DeviceOperations(device := Device("cuda"), layout.config.model.arithmetic)
    run_hop, rows = create_exact_hop(layout, operations)
    result = {"card": device.product_name, "hop_with_transfers_ms": measure_ms(run_hop)}
    resident_rows = operations.import_array(rows)
    operations.import_array, operations.export_array = lambda _: resident_rows, lambda values: values
    result |= {"hop_ms": measure_ms(run_hop), "peak_gb": round(device.peak_bytes / 1e9, 2)}
    byte_counts, kernels = count_bytes(device, run_hop), profile_kernels(run_hop)
    for name, (count, ms) in sorted(kernels.items(), key=lambda item: -item[1][1]):
        print(f"{name[:30]:30} {count:5} launches {ms:8.2f} ms {byte_counts[name] / 1e9:6.2f} GB")
    return result | {"kernel_ms": round(sum(ms for _, ms in kernels.values()), 2)}, byte_counts.total()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--model", default="20b", help="a dense preset in int8")
    configure_process(4)
    layout = create_layout(config := create_config({"model": parser.parse_args().model, "stage_count": 3}), 1)
    peaks, model = measure_peaks(), config.model
    torch_ms = measure_ms(create_torch_hop(layout))
    torch.cuda.empty_cache()
    result, byte_count = measure_exact_hop(layout)
    work = {  # Attention has 7 products, over half of its scores.
        "int8": 6 * config.microbatch_tokens * layout.parameter_count,
        "float32": 7 * config.microbatch_tokens * model.sequence_length * model.query_width * model.blocks_per_stage,
        "memory": byte_count,
    }
    roofline_ms = {name: round(work[name] / peaks[name], 2) for name in work}
    result |= {
        "bf16_torch_ms": torch_ms,
        "peak_tera_per_s": {name: round(rate / 1e9, 2) for name, rate in peaks.items()},
        "roofline_ms": roofline_ms,
        "roofline_ratio": round(result["hop_ms"][0] / sum(roofline_ms.values()), 2),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
