"""Measure the quantizers in nanoseconds a value, on one thread: python benchmarks/quantizers.py"""

import timeit

import numpy as np

from swarmpipe.compression.activations import decode_activations, encode_activations, measure_activation_excess
from swarmpipe.compression.tiles import add_tile, encode_tile
from swarmpipe.presets import PRESETS


def measure_seconds(function, *arguments):
    return np.median(timeit.repeat(lambda: function(*arguments), number=1, repeat=15))


def format_timings(value_count, **calls):
    return " ".join(f"{name}={measure_seconds(*call) / value_count * 1e9:.2f}" for name, call in calls.items())


def main():
    generator = np.random.default_rng(0)
    for model, preset in PRESETS.items():
        width = preset["width"]
        values = generator.standard_normal((preset["microbatch_size"] * preset["sequence_length"], width), np.float32)
        chunks = encode_activations(values, 5)
        timings = format_timings(
            values.size,
            encode=(encode_activations, values, 5),
            decode=(decode_activations, chunks, width, 5),
            excess=(measure_activation_excess, chunks, values, 5),
        )
        print(f"{model} activations bits=5 {timings}")
        tile = values[: min(preset["tile_rows"], width)]
        for bits in (1, 2, 4, 8):
            addition = (add_tile, tile.copy(), encode_tile(tile, bits), bits, 0.1)
            print(f"{model} tile {bits=} {format_timings(tile.size, encode=(encode_tile, tile, bits), add=addition)}")


if __name__ == "__main__":
    main()
