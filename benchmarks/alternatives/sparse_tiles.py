"""Run benchmarks.convergence with ternary contributions or published tiles, which keep only their largest values.

    python -m benchmarks.alternatives.sparse_tiles --contribution-density 0.23 PLAN DATA_DIRECTORY

Set contribution_bits or published_bits to 8 in the plan, since that format carries the ternary values. A density d
has an entropy of H(d) + d bits a value. journal/averaging-bits.md has the results.
"""

import argparse
import json
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.convergence.experiment import Experiment
from benchmarks.convergence.run import run_experiment
from benchmarks.convergence.swarm import Replica
from swarmpipe.compression.tiles import decode_tile, encode_tile
from swarmpipe.optimization import outer


def sparsify_rows(values, density, is_unbiased):
    """Return the scaled signs of each row's largest values. Error feedback needs the least-squares scale."""
    count = max(1, int(density * values.shape[1]))
    signs = np.sign(values) * (np.abs(values) >= np.partition(np.abs(values), -count, 1)[:, -count, None])
    direction = values if is_unbiased else signs
    return signs * (direction * values).sum(1, keepdims=True) / ((direction * signs).sum(1, keepdims=True) + 1e-30)


def patch_contributions(density, feedback):
    combine_tile, residuals = Replica.combine_tile, {}

    def combine_sparse_tile(replica, tile, bits, step=None):
        payload, hop_counts = combine_tile(replica, tile, bits, step)
        if step is None or payload is None or tile.kind != "block":
            return payload, hop_counts
        values = decode_tile(payload, tile.row_count, tile.column_count, bits) + residuals.get((replica, tile.index), 0)
        sparse = sparsify_rows(values, density, is_unbiased=not feedback)
        residuals[replica, tile.index] = feedback * (values - sparse)
        return encode_tile(sparse, bits), hop_counts

    Replica.combine_tile = combine_sparse_tile


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("plan", type=Path)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--contribution-density", type=float)
    parser.add_argument("--feedback", type=float, default=0, help="share of a contribution's error that the next has")
    parser.add_argument("--published-density", type=float)
    arguments = parser.parse_args()
    if arguments.contribution_density:
        patch_contributions(arguments.contribution_density, arguments.feedback)
    if density := arguments.published_density:
        outer.encode_tile = lambda values, bits: encode_tile(sparsify_rows(values, density, is_unbiased=False), bits)
    for line in arguments.plan.read_text().splitlines():
        experiment = msgspec.convert(json.loads(line)["experiment"], Experiment)
        print(json.dumps(run_experiment(experiment, arguments.data_directory)), flush=True)


if __name__ == "__main__":
    main()
