"""Run benchmarks.convergence with an outer step that averages the replicas' local weights.

    python -m benchmarks.alternatives.averaging_optimizers {average,nesterov} PLAN DATA_DIRECTORY

"average" saves the mean of the local weights, and "nesterov" applies Nesterov momentum to their mean change, as DiLoCo
does. Both need no orthogonalization, but end 0.6 nats or more behind; journal/optimizer.md has the results.
"""

import argparse

import numpy as np

from benchmarks.convergence import run, stage
from swarmpipe.optimization import outer
from swarmpipe.optimization.schedule import get_local_rate, get_outer_rate_ratio
from swarmpipe.optimization.state import decode_state, encode_state

NESTEROV_RATE = 0.7


def create_aggregator(uses_momentum):
    def aggregate_tile(config, tile, contributions, payload):
        total, contribution_count = outer.sum_contributions(config, tile, contributions)
        if tile.kind == "embedding" or not contribution_count:  # The embedding takes no local steps to average.
            return outer.aggregate_tile(config, tile, contributions, payload)
        state = decode_state(tile, payload)
        outer_rate = config.optimizer.learning_rate * get_outer_rate_ratio(config, tile)
        change = total * np.float32(get_local_rate(config, tile, 1.0) / outer_rate / contribution_count)
        if uses_momentum:
            state.momentum = config.optimizer.momentum * state.momentum + change
            change = NESTEROV_RATE * (config.optimizer.momentum * state.momentum + change)
        return outer.encode_direction(config, tile, change, state), encode_state(state)

    return aggregate_tile


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("optimizer", choices=["average", "nesterov"])
    arguments, run_arguments = parser.parse_known_args()
    stage.aggregate_tile = create_aggregator(arguments.optimizer == "nesterov")
    run.main(run_arguments)


if __name__ == "__main__":
    main()
