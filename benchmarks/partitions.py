"""Simulates lasting partitions among the workers, in which one side keeps three hosts in every stage.

TMPDIR=/dev/shm python -m benchmarks.partitions --count 32
"""

import argparse
import random
import tempfile
from pathlib import Path

import numpy as np

from swarmpipe.testbed.scenario import Scenario, SwarmTable
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.search import create_pool
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings

TRAINED_STEP_COUNT = 5  # consecutive steps with work in every stage end a simulation
TIMEOUT_S = 400.0


def simulate_partition(seed: int) -> str:
    generator = random.Random(seed)
    sides = [(generator.randint(3, 4), generator.randint(0, 5)) for _ in range(generator.randint(2, 4))]
    run = {**MINIMAL_MODEL, "stage_count": len(sides), "step_interval_s": 2.0, "max_window_size": 2}
    swarm = SwarmTable(replicas_per_stage=list(map(sum, sides)))
    scenario = Scenario(seed=seed, duration_s=TIMEOUT_S, run=run | {"rebalance_after_s": 1e6}, swarm=swarm)
    with tempfile.TemporaryDirectory() as directory:
        simulation = Simulation(SimulationSettings(scenario=scenario), Path(directory))
        world, oracle, trained_steps = simulation.world, simulation.oracle, []
        oracle.listeners.remove(simulation.boundary.check_entry)  # it expects no penalty without faults
        with simulation.enter_environment():
            simulation.start_swarm()
            world.scheduler.run_until(start_time := world.scheduler.now + generator.uniform(6, 8))
            stages = [[item for item in world.workers if item.node.stage_index == i] for i in range(len(sides))]
            inside = [item for items, (count, _) in zip(stages, sides, strict=True) for item in items[:count]]
            simulation.faults.cut_links(inside, [item for item in world.workers if item not in inside])
            oracle.listeners.append(
                lambda _, records: records and trained_steps.append(all(record.has_work for record in records))
            )
            while (elapsed_s := world.scheduler.now - start_time) < TIMEOUT_S:
                if sum(trained_steps[-TRAINED_STEP_COUNT:]) == TRAINED_STEP_COUNT:
                    break
                world.scheduler.run_until(world.scheduler.now + 0.5)
            gap_s = np.diff([*oracle.save_times, world.scheduler.now]).max()
    return f"{seed=} {sides=} max_save_gap_s={gap_s:.0f} recovery_s={elapsed_s:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--count", type=int, default=32)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    with create_pool(arguments.processes) as pool:
        for line in pool.imap(simulate_partition, range(arguments.count)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
