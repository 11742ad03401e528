"""Simulates lasting partitions among the workers.

--kind complete: one side keeps three hosts in every stage.
--kind small: that side has under a quarter of one stage's replicas, and the other side lacks the hosts for another.
--kind split: one stage has three hosts on neither side, so replicas must move.

TMPDIR=/dev/shm python -m benchmarks.partitions --count 32
"""

import argparse
import functools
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


def sample_sides(kind: str, generator: random.Random) -> list[tuple[int, int]]:
    """Return each stage's replica counts on the two sides."""
    sides = [(generator.randint(3, 4), generator.randint(0, 5)) for _ in range(generator.randint(2, 4))]
    if kind == "small":
        large_index, other_index = generator.sample(range(len(sides)), 2)
        sides[large_index], sides[other_index] = (3, generator.randint(10, 20)), (3, generator.randint(0, 2))
    elif kind == "split":
        donor_index, split_index = generator.sample(range(len(sides)), 2)
        sides[donor_index], sides[split_index] = (6, sides[donor_index][1]), (generator.randint(1, 2), 2)
    return sides


def simulate_partition(kind: str, seed: int) -> str:
    generator = random.Random(seed)
    sides = sample_sides(kind, generator)
    run = {**MINIMAL_MODEL, "stage_count": len(sides), "step_interval_s": 2.0, "max_window_size": 2}
    run["rebalance_after_s"] = 10.0 if kind == "split" else 1e6
    swarm = SwarmTable(replicas_per_stage=list(map(sum, sides)))
    scenario = Scenario(seed=seed, duration_s=TIMEOUT_S, run=run, swarm=swarm)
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
    parser.add_argument("--kind", choices=["complete", "small", "split"], default="complete")
    arguments = parser.parse_args()
    with create_pool(arguments.processes) as pool:
        for line in pool.imap(functools.partial(simulate_partition, arguments.kind), range(arguments.count)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
