"""Cuts random links for good in simulated swarms, and prints the time until training is saved again.

python -m benchmarks.link_cuts --count 200 --processes 4

A random majority of the coordinators keeps its links to each other and to the workers, so every seed must recover.
Each other link of a coordinator or a supervisor host is cut with probability 1/2, in one direction or in both.
"""

import argparse
import itertools
import math
import random
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from swarmpipe.testbed.scenario import Scenario, SwarmTable
from swarmpipe.testbed.simulation.faults import DIRECTIONS
from swarmpipe.testbed.simulation.run import Simulation, SimulationError
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings

TIMEOUT_S = 300.0


def cut_random_links(simulation: Simulation, generator: random.Random) -> None:
    world = simulation.world
    majority = generator.sample(world.coordinators, len(world.coordinators) // 2 + 1)
    for pair in itertools.combinations(world.machines.values(), 2):
        is_spare = any(
            machine.node.role in ("coordinator", "supervisor") and machine not in majority for machine in pair
        )
        if is_spare and generator.random() < 0.5:
            simulation.faults.cut_links(pair[:1], pair[1:], generator.choice(DIRECTIONS))


def measure_recovery(seed: int) -> float:
    """Return the longest time without a save, until work that began after the cuts is in a saved step."""
    generator = random.Random(seed)
    run = {**MINIMAL_MODEL, "stage_count": generator.choice([2, 3]), "step_interval_s": 2.0, "max_window_size": 1}
    swarm = SwarmTable(
        replicas_per_stage=generator.choice([3, 4]),
        coordinator_count=3 if seed % 2 else 5,
        supervisor_count=generator.choice([0, 0, 2]),
    )
    scenario = Scenario(seed=seed, duration_s=TIMEOUT_S, run=run, swarm=swarm)
    with tempfile.TemporaryDirectory() as directory:
        simulation = Simulation(SimulationSettings(scenario=scenario, fault_interval_s=1.0), Path(directory))
        try:
            with simulation.enter_environment():
                simulation.start_swarm()
                cut_random_links(simulation, generator)
                state = simulation.oracle.state
                assert state is not None
                simulation.wait_until(lambda: state.step >= 4, lambda: "step 4", TIMEOUT_S)
                token_count = state.token_count
                simulation.wait_until(lambda: state.token_count > token_count, lambda: "saved tokens", TIMEOUT_S)
        except SimulationError as error:
            print(error, flush=True)
            return math.inf
    return max(later - earlier for earlier, later in itertools.pairwise(simulation.oracle.save_times))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as pool:
        results = list(pool.map(measure_recovery, range(arguments.count)))
    gaps_s, slowest_seeds = sorted(results), sorted(range(arguments.count), key=results.__getitem__)[-5:]
    print("slowest:", ", ".join(f"seed {seed} {results[seed]:.0f} s" for seed in slowest_seeds))
    print(f"{sum(map(math.isfinite, gaps_s))} of {len(gaps_s)} seeds recovered")
    print(", ".join(f"p{rank}={gaps_s[(len(gaps_s) - 1) * rank // 100]:.0f} s" for rank in (50, 90, 100)))


if __name__ == "__main__":
    main()
