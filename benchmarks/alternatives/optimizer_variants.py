"""Run benchmarks.convergence with a variant of the outer optimizer that journal/long-runs.md rejects.

python -m benchmarks.alternatives.optimizer_variants --cohort-count 4 PLAN DATA_DIRECTORY
"""

import argparse

import numpy as np

from benchmarks.convergence import run, stage
from swarmpipe.optimization import outer
from swarmpipe.optimization.matrices import equilibrate_matrix, orthogonalize_matrix, scale_to_rms
from swarmpipe.optimization.state import decode_state, encode_state

GRAM_DECAY, GRAM_RIDGE = 0.95, 0.03


def patch_cohorts(cohort_count):
    """Keep one momentum for each cohort of contributions, so that a flag discards only one of them."""
    momenta, generator = {}, np.random.default_rng(0)

    def aggregate_tile(config, tile, contributions, payload):
        parts = momenta.setdefault(tile, np.zeros((cohort_count, tile.row_count, tile.column_count), np.float32))
        if payload is None and parts.any():
            parts[generator.integers(cohort_count)] = 0
            state = decode_state(tile, None)
            if tile.kind == "block":
                state.momentum, state.step_count = parts.sum(0), round(1 / (1 - config.optimizer.momentum))
            payload = encode_state(state)
        for index, part in enumerate(parts):
            total, _ = outer.sum_contributions(config, tile, contributions[index::cohort_count])
            part += (1 - config.optimizer.momentum) * (total - part)
        return outer.aggregate_tile(config, tile, contributions, payload)

    stage.aggregate_tile = aggregate_tile


def compute_inverse_power(gram, exponent):
    eigenvalues, vectors = np.linalg.eigh(gram)
    return vectors * (eigenvalues.clip(0) / eigenvalues.mean() + GRAM_RIDGE) ** -exponent @ vectors.T


def patch_preconditioner(input_exponents, output_exponents):
    """Replace the sketch by whole Gram matrices of both sides. Their eigenvectors are not the same on every CPU."""
    grams, compute_production_direction = {}, outer.compute_direction

    def compute_direction(config, tile, gradient, state):
        direction = compute_production_direction(config, tile, gradient, state)
        if tile.kind != "block":
            return direction
        left, right = grams[tile] if state.step_count > 1 else (0, 0)
        grams[tile] = GRAM_DECAY * left + gradient @ gradient.T, GRAM_DECAY * right + gradient.T @ gradient
        lefts = [compute_inverse_power(grams[tile][0], exponent) for exponent in output_exponents]
        rights = [compute_inverse_power(grams[tile][1], exponent) for exponent in input_exponents]
        direction = state.momentum + config.optimizer.gradient_weight * (gradient - state.momentum)
        direction = orthogonalize_matrix(equilibrate_matrix(lefts[0] @ direction @ rights[0]))
        return scale_to_rms(lefts[1] @ direction @ rights[1], 1)

    outer.compute_direction = compute_direction


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cohort-count", type=int)
    parser.add_argument("--input-exponents", type=float, nargs=2, metavar=("BEFORE", "AFTER"), help="0 0 is plain Muon")
    parser.add_argument("--output-exponents", type=float, nargs=2, metavar=("BEFORE", "AFTER"))
    arguments, run_arguments = parser.parse_known_args()
    if arguments.cohort_count:
        patch_cohorts(arguments.cohort_count)
    if arguments.input_exponents or arguments.output_exponents:
        patch_preconditioner(arguments.input_exponents or (0, 0), arguments.output_exponents or (0, 0))
    run.main(run_arguments)


if __name__ == "__main__":
    main()
