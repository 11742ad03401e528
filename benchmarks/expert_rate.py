"""Compare the passes of a 20b-moe block with those of a 20b block, on one thread.

    python -m benchmarks.expert_rate --kernels avx2

The two alternate hop by hop and are timed in CPU seconds, so other load on the machine affects both alike.
"""

import argparse
import json
import time
from types import SimpleNamespace

from benchmarks.stage_rate import create_training_step
from swarmpipe.config.defaults import create_config
from swarmpipe.model.hardware import configure_process
from swarmpipe.model.layout import count_active_parameters, create_layout
from swarmpipe.model.native_operations import NativeOperations
from swarmpipe.native.kernels import list_instruction_sets
from swarmpipe.runtime import stopwatch


def create_measurement(model, kernels):
    """Return a function that trains one hop, and returns its tokens a second and its products' GOP/s."""
    config = create_config({"model": model, "stage_count": 3, "blocks_per_stage": 1})
    operations, chunk_count = NativeOperations("int8", kernels), config.pipeline.sequence_chunk_count
    train_microbatch = create_training_step(config, 1, "int8", True, operations, chunk_count)
    operation_count = 6 * count_active_parameters(create_layout(config, 1)) * config.microbatch_tokens

    def measure_hop():
        start_s = time.thread_time()
        train_microbatch()
        elapsed_s, product_s = time.thread_time() - start_s, stopwatch.STOPWATCH.take_seconds()["products"]
        return round(config.microbatch_tokens / elapsed_s, 1), round(operation_count / product_s / 1e9)

    measure_hop()  # maps the buffers
    return measure_hop


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--kernels", choices=list_instruction_sets(), default=list_instruction_sets()[0])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    configure_process()
    stopwatch.time = SimpleNamespace(monotonic=time.thread_time)
    measurements = {model: create_measurement(model, arguments.kernels) for model in ("20b", "20b-moe")}
    for _ in range(arguments.repeats):
        print(json.dumps({model: measure_hop() for model, measure_hop in measurements.items()}), flush=True)


if __name__ == "__main__":
    main()
