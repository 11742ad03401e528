"""Measure the quantizers in nanoseconds a value, on one thread: python benchmarks/quantizers.py"""

import functools
import timeit

import numpy as np

from swarmpipe.compression.activations import decode_tensor, encode_tensor
from swarmpipe.compression.tiles import add_tile, encode_tile
from swarmpipe.config.defaults import create_config
from swarmpipe.config.presets import PRESETS


def measure_seconds(function, *arguments):
    return np.median(timeit.repeat(lambda: function(*arguments), number=1, repeat=15))


def format_timings(value_count, **calls):
    return " ".join(f"{name}={measure_seconds(*call) / value_count * 1e9:.2f}" for name, call in calls.items())


def main():
    generator = np.random.default_rng(0)
    for model, preset in PRESETS.items():
        width = preset["width"]
        values = generator.standard_normal((preset["microbatch_size"] * preset["sequence_length"], width), np.float32)
        for name, is_gradient in (("activations", False), ("gradients", True)):
            config = create_config({"model": model, "stage_count": 4})
            encode = functools.partial(encode_tensor, is_gradient=is_gradient)
            chunks = encode(config, values)
            timings = format_timings(
                values.size,
                encode=(encode, config, values),
                decode=(decode_tensor, config, chunks),
            )
            print(f"{model} {name} {timings}")
        tile = values[: min(preset["tile_rows"], width)]
        for bits in (1, 2, 4, 8):
            addition = (add_tile, tile.copy(), encode_tile(tile, bits), bits, 0.1)
            print(f"{model} tile {bits=} {format_timings(tile.size, encode=(encode_tile, tile, bits), add=addition)}")


if __name__ == "__main__":
    main()
