"""Prints the loss at equal tokens when half of the replicas, with a fifth of the hops, contribute fewer bits.

A ratio of 0 omits their contributions, which shows what those are worth.
"""

import argparse
import json
import os
from concurrent.futures import ProcessPoolExecutor
from unittest import mock

import msgspec

from benchmarks.convergence import stage
from benchmarks.convergence.multiplier import create_swarm_experiment, parse_arguments
from benchmarks.convergence.run import run_experiment
from swarmpipe.optimization.contribution_format import distribute_bits
from swarmpipe.optimization.contributions import quantize_contribution

THIN_FRACTION = 0.5


def run_variant(arguments: argparse.Namespace, seed: int, mean_bit_ratio: float) -> dict[str, object]:
    experiment = create_swarm_experiment(arguments, seed)
    experiment = msgspec.structs.replace(experiment, slow_fraction=THIN_FRACTION, process_count=1)

    class ThinReplica(stage.Replica):
        def create_contributions(self, layout, step):
            if not mean_bit_ratio:
                return []
            start = step % len(layout.tiles)
            ratios = distribute_bits(layout.tiles[start:] + layout.tiles[:start], mean_bit_ratio)

            def quantize_tile(config, tile, values):
                return quantize_contribution(config, tile, values, ratios[tile.index])

            with mock.patch.object(stage, "quantize_contribution", quantize_tile):
                return super().create_contributions(layout, step)

    class MixedStage(stage.Stage):
        def __init__(self, *stage_arguments):
            super().__init__(*stage_arguments)
            for replica in self.replicas[: round(THIN_FRACTION * len(self.replicas))]:
                replica.__class__ = ThinReplica

    with mock.patch("benchmarks.convergence.swarm.Stage", MixedStage):
        result = run_experiment(experiment, arguments.data_directory)
    return {"bit_ratio": mean_bit_ratio, "seed": seed} | {key: result[key] for key in ("loss", "training_losses")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="The other arguments are those of multiplier.py.")
    parser.add_argument("--bit-ratios", type=float, nargs="+", default=[1, 0.33, 0.125, 0])
    own_arguments, command_line = parser.parse_known_args()
    arguments = parse_arguments(command_line)
    variants = [(seed, ratio) for seed in arguments.seeds for ratio in own_arguments.bit_ratios]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        for future in [executor.submit(run_variant, arguments, *variant) for variant in variants]:
            print(json.dumps(future.result()), flush=True)


if __name__ == "__main__":
    main()
