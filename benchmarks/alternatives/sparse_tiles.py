"""Run benchmarks.convergence with other quantizers for the contributions to block tiles, or for published tiles.

    python -m benchmarks.alternatives.sparse_tiles --contribution top:0.23 --whiten PLAN DATA_DIRECTORY

A quantizer is bits:B (production), top:DENSITY (the signs of each row's largest values, with an entropy of H(d) + d
bits), group:N (the sign of the largest of every N values) or ideal:SHARE (Gaussian noise; SHARE of the variance is
kept). Set contribution_bits or published_bits to 8 in the plan, since that format carries the result.
journal/averaging-bits.md has the results.
"""

import argparse
import json
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.convergence import stage
from benchmarks.convergence.experiment import Experiment
from benchmarks.convergence.run import run_experiment
from swarmpipe.compression.tiles import decode_tile, encode_tile
from swarmpipe.optimization import outer

GENERATOR = np.random.default_rng(5)


def quantize_rows(values, quantizer, is_unbiased):
    """Error feedback needs the least-squares scale instead of the unbiased one."""
    kind, parameter = quantizer.split(":")
    if kind == "bits":
        levels = decode_tile(encode_tile(values, int(parameter)), *values.shape, int(parameter))
    elif kind == "top":
        count = max(1, round(float(parameter) * values.shape[1]))
        levels = np.sign(values) * (np.abs(values) >= np.partition(np.abs(values), -count, 1)[:, -count, None])
    elif kind == "group":
        groups = values.reshape(len(values), int(parameter), -1)
        is_largest = np.arange(int(parameter))[:, None] == np.abs(groups).argmax(1)[:, None]
        levels = (np.sign(groups) * is_largest).reshape(values.shape)
    else:
        variances = (1 / float(parameter) - 1) * np.square(values).mean(1, keepdims=True)
        levels = values + np.sqrt(variances) * GENERATOR.standard_normal(values.shape)
    direction = values if is_unbiased else levels
    return levels * (direction * values).sum(1, keepdims=True) / ((direction * levels).sum(1, keepdims=True) + 1e-30)


def equalize_singular_values(values):
    """Whiten as production does, but with a symmetric factor that the aggregator does not apply again."""
    left, singular_values, right = np.linalg.svd(values, full_matrices=False)
    squares = np.square(singular_values) + 1e-30
    result = left * (singular_values / np.sqrt(squares + 0.01 * squares.mean())) @ right
    return result * np.linalg.norm(values) / (np.linalg.norm(result) + 1e-30)


def find_leading_vectors(values, fraction):
    return np.linalg.svd(values, full_matrices=False)[0][:, : int(fraction * min(values.shape))]


def patch_contributions(arguments):
    create_contributions, residuals, histories = stage.Replica.create_contributions, {}, {}

    def create_other_contributions(replica, layout, step):
        contributions = create_contributions(replica, layout, step)
        return [quantize_again(replica, tile, *item) for tile, item in zip(layout.tiles, contributions, strict=False)]

    def quantize_again(replica, tile, payload, hop_counts):
        exact = decode_tile(payload, tile.row_count, tile.column_count, 8)
        if tile.kind != "block":
            return encode_tile(quantize_rows(exact, "bits:2", is_unbiased=True), 8), hop_counts
        if GENERATOR.random() < arguments.omitted_fraction:
            return b"", []
        values = (equalize_singular_values(exact) if arguments.whiten else exact) + residuals.get(
            (replica, tile.index), 0
        )
        if arguments.subspace:
            source = histories.get(tile, values) if arguments.subspace == "published" else values
            basis = find_leading_vectors(source, 0.5)
            result = basis @ quantize_rows(basis.T @ values, arguments.contribution, is_unbiased=True)
        else:
            result = quantize_rows(values, arguments.contribution, is_unbiased=not arguments.feedback)
        residuals[replica, tile.index] = arguments.feedback * (values - result)
        return encode_tile(result, 8), hop_counts

    def aggregate_and_record(config, tile, contributions, state):
        payload, state = outer.aggregate_tile(config, tile, contributions, state)
        if payload:
            published = decode_tile(payload, tile.row_count, tile.column_count, config.optimizer.published_bits)
            histories[tile] = published + 0.8 * histories.get(tile, 0)
        return payload, state

    stage.Replica.create_contributions, stage.aggregate_tile = create_other_contributions, aggregate_and_record


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("plan", type=Path)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--contribution", metavar="QUANTIZER")
    parser.add_argument("--whiten", action="store_true")
    parser.add_argument("--feedback", type=float, default=0, help="share of a contribution's error that the next has")
    parser.add_argument("--subspace", choices=["published", "own"], help="send the projection on half of the rank")
    parser.add_argument("--omitted-fraction", type=float, default=0, help="of its tiles, which a replica does not send")
    parser.add_argument("--published", metavar="QUANTIZER")
    arguments = parser.parse_args()
    if arguments.contribution:
        patch_contributions(arguments)
    if quantizer := arguments.published:
        outer.encode_tile = lambda values, bits: encode_tile(quantize_rows(values, quantizer, is_unbiased=False), bits)
    for line in arguments.plan.read_text().splitlines():
        experiment = msgspec.convert(json.loads(line)["experiment"], Experiment)
        print(json.dumps(run_experiment(experiment, arguments.data_directory)), flush=True)


if __name__ == "__main__":
    main()
