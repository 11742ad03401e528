"""Prints the milliseconds that each optimizer function takes for a whole middle stage, on one core."""

import argparse
import timeit
from collections.abc import Callable

import numpy as np

from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import Tile, create_layout
from swarmpipe.model.stage import configure_process
from swarmpipe.optimization.contributions import encode_contribution
from swarmpipe.optimization.local import compute_local_tile, encode_local_update, encode_offset
from swarmpipe.optimization.outer import aggregate_tile
from swarmpipe.optimization.published import apply_published_tile, validate_published_tile

REPLICA_COUNT = 3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="small")
    config = create_config({"model": parser.parse_args().model, "stage_count": 3})
    configure_process()
    layout = create_layout(config, 1)
    values = np.random.default_rng(0).standard_normal(layout.parameter_count, np.float32)
    updates = list(encode_local_update(layout, values))
    hop_counts = [1] * config.optimizer.local_steps

    def encode_offset_tile(tile: Tile) -> bytes:
        return encode_offset(config, tile, updates[tile.index])

    def contribute_tile(tile: Tile) -> bytes:
        return encode_contribution(config, tile, [updates[tile.index]] * len(hop_counts), hop_counts)

    offsets = {tile: [encode_offset_tile(tile)] * len(hop_counts) for tile in layout.tiles}
    contributions = {tile: (contribute_tile(tile), hop_counts) for tile in layout.tiles}
    results = {tile: aggregate_tile(config, tile, [contributions[tile]], None) for tile in layout.tiles}
    operations: dict[str, Callable[[Tile], object]] = {
        "encode_offset": encode_offset_tile,
        "encode_contribution": contribute_tile,
        "compute_local_tile": lambda tile: compute_local_tile(config, tile, values[: tile.size], offsets[tile], 1.0),
        "aggregate_tile": lambda tile: aggregate_tile(
            config, tile, [contributions[tile]] * REPLICA_COUNT, results[tile][1]
        ),
        "validate_published_tile": lambda tile: validate_published_tile(config, tile, results[tile][0]),
        "apply_published_tile": lambda tile: apply_published_tile(
            config, tile, values[: tile.size], results[tile][0], 1e-3
        ),
    }
    print_duration("encode_local_update", lambda: list(encode_local_update(layout, values)))
    for name, operation in operations.items():
        print_duration(name, lambda operation=operation: list(map(operation, layout.tiles)))


def print_duration(name: str, function: Callable[[], object]) -> None:
    print(f"{name:24} {1000 * min(timeit.repeat(function, number=1, repeat=7)):8.2f} ms")


if __name__ == "__main__":
    main()
