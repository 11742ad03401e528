"""Prints the held-out loss of an emulated swarm whose sums are proven by sketches, with and without colluders.

inputs: the sums are exact, as in 0.5.0. sketches: they are quantized, and a sample is proven with the real check.
colluders: also, in each tile that a colluder aggregates, the colluders' inputs oppose the honest sum at the sketches'
bound. contributions: instead, their inputs to every tile oppose it at the clip bound, which needs no sketch and no
partner. both: the two attacks together. No colluder is ever flagged.
"""

import argparse
import json
import multiprocessing
from pathlib import Path

import numpy as np

from benchmarks.convergence import stage
from benchmarks.convergence.experiment import Experiment
from benchmarks.convergence.multiplier import ROUND_TRIP_STEPS, SAVE_STEPS, TARGET_KEYS
from benchmarks.convergence.run import run_experiment
from swarmpipe.compression.norms import measure_rms
from swarmpipe.config.presets import PRESETS
from swarmpipe.optimization import outer
from swarmpipe.optimization.contributions import decode_contribution
from swarmpipe.optimization.matrices import scale_to_rms
from swarmpipe.optimization.proof_format import decode_sum, encode_sum
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateInput, ContributionStatement
from swarmpipe.verification.sum_proofs import MAX_SKETCH_RATIO, SUM_TOLERANCE, SumChecker

VARIANTS = ("inputs", "sketches", "colluders", "contributions", "both")
COLLUDER_PERIOD = 20  # One replica in this many colludes, and so does the aggregator of one tile in this many.
KINDS = ("block", "embedding", "head", "gain")
PROVEN_FRACTION = 0.02


def create_aggregator(variant, replica_count, counts):
    generator, colluder_count = np.random.default_rng(0), replica_count // COLLUDER_PERIOD

    def prove_sum(config, tile, contributions, sum_payload):
        checker, statement = SumChecker(config, tile, generator.bytes(32)), ContributionStatement(b"", 0, [], b"")
        inputs = [AggregateInput(Signed(0, encode(statement), b""), hops, data) for data, hops in contributions]
        sketches = [checker.add_sketch(statement, item.payload) for item in inputs]
        used_indices, _ = checker.select_sketches(sum_payload, inputs, sketches)
        counts[2 * KINDS.index(tile.kind)] += len(inputs)
        counts[2 * KINDS.index(tile.kind) + 1] += len(inputs) - len(used_indices)

    def aggregate_tile(config, tile, contributions, state):
        is_partner = variant in ("colluders", "both") and (tile.index + tile.stage_index) % COLLUDER_PERIOD == 0
        is_forged = (is_partner or variant in ("contributions", "both")) and len(contributions) > colluder_count
        total, _ = outer.sum_contributions(config, tile, contributions[colluder_count * is_forged :])
        if is_forged:
            terms = ((measure_rms(decode_contribution(config, tile, data)), hops) for data, hops in contributions)
            concentration = outer.measure_concentration(config, tile, terms)
            rms = sum(outer.get_rms_bound(config, concentration, hops) for _, hops in contributions[:colluder_count])
            total -= scale_to_rms(
                total, MAX_SKETCH_RATIO * rms + SUM_TOLERANCE * measure_rms(total) if is_partner else rms
            )
        if variant not in ("inputs", "contributions"):
            total = decode_sum(tile, sum_payload := encode_sum(total))
            if variant == "sketches" and contributions and generator.random() < PROVEN_FRACTION:
                prove_sum(config, tile, contributions, sum_payload)
        return outer.apply_sum(config, tile, total, [hops for _, hops in contributions], state)

    return aggregate_tile


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="the output of benchmarks.convergence.corpora")
    parser.add_argument("variant", choices=VARIANTS)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--step-count", type=int, default=1000)
    parser.add_argument("--replica-count", type=int, default=20)
    arguments, counts = parser.parse_args(), multiprocessing.Array("q", 2 * len(KINDS))  # The run is a child process.
    stage.aggregate_tile = create_aggregator(arguments.variant, arguments.replica_count, counts)
    run = {"model": "tiny", "stage_count": 2, "tile_rows": 32, "microbatch_size": 1, "seed": arguments.seed}
    experiment = Experiment(
        name=arguments.variant,
        run={key: PRESETS["20b"][key] for key in TARGET_KEYS} | run,
        corpus="text",
        duration_s=arguments.step_count + 1,
        tokens_per_s=320 * arguments.replica_count,
        replica_count=arguments.replica_count,
        round_trip_s=ROUND_TRIP_STEPS,
        averaging_delay_s=SAVE_STEPS,
    )
    result = run_experiment(experiment, arguments.data_directory)
    fields = {key: result[key] for key in ("loss", "token_count", "wall_s")}
    fields["opened"] = {kind: f"{counts[2 * index + 1]} of {counts[2 * index]}" for index, kind in enumerate(KINDS)}
    print(json.dumps({"variant": arguments.variant, "seed": arguments.seed, **fields}))


if __name__ == "__main__":
    main()
