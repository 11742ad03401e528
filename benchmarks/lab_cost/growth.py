"""Lists the containers of the production code that grow in a simulated run with churn.

python -m benchmarks.lab_cost.growth [--step-count 3000]

The simulator keeps the objects of a killed process, so the classes of departed workers are not counted.
"""

import argparse
import collections
import gc
import tempfile
from pathlib import Path

from swarmpipe.testbed.scenario import Scenario, SwarmTable
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings

LAB_PACKAGES = ("coordinator", "referee", "runlog", "ledger", "audit", "store", "dashboard", "operations")
CONTAINER_TYPES = (dict, list, set, collections.deque)
SAMPLE_COUNT = 6


def count_items():
    """Return the summed lengths of the containers in each attribute, and of those that they contain."""
    counts, prefixes = collections.Counter(), tuple(f"swarmpipe.{name}." for name in LAB_PACKAGES)
    gc.collect()
    for owner in gc.get_objects():
        if isinstance(module := type(owner).__module__, str) and module.startswith(prefixes):
            for name in getattr(owner, "__dict__", None) or getattr(owner, "__slots__", ()):
                if isinstance(value := getattr(owner, name, None), CONTAINER_TYPES):
                    items = [value, *(value.values() if isinstance(value, dict) else ())]
                    size = sum(len(item) for item in items if isinstance(item, CONTAINER_TYPES))
                    counts[f"{type(owner).__name__}.{name}"] += size
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--step-count", type=int, default=3000)
    step_count, samples = parser.parse_args().step_count, []
    run = MINIMAL_MODEL | {"stage_count": 2, "step_interval_s": 1.0, "total_seconds": 0.0, "max_window_size": 1}
    swarm = SwarmTable(replicas_per_stage=7, churn_per_hour=3)
    duration_s = 4.0 * step_count  # at most
    scenario = Scenario(seed=1, duration_s=duration_s, run=run, swarm=swarm)

    def sample_containers(entry, records):
        if records and entry.step and entry.step % (step_count // SAMPLE_COUNT) == 0:
            samples.append(count_items())
            print(f"step {entry.step}, {len(simulation.oracle.state.nodes)} nodes admitted", flush=True)
            for name, count in samples[-1].most_common() if len(samples) > SAMPLE_COUNT // 2 else ():
                if count > max(sample[name] for sample in samples[:-1]) + 5:
                    print(f"  {name}: {[sample[name] for sample in samples]}", flush=True)

    with tempfile.TemporaryDirectory() as directory:
        # On the default data, the model overfits and the run pauses itself after 300 steps.
        simulation = Simulation(SimulationSettings(scenario=scenario, has_real_text=True), Path(directory))
        simulation.oracle.listeners.remove(simulation.boundary.check_entry)
        simulation.oracle.listeners.append(sample_containers)
        with simulation.enter_environment():
            simulation.start_swarm()
            simulation.world.scheduler.environment.call_soon(simulation.faults.start_faults)
            simulation.wait_until(lambda: len(samples) == SAMPLE_COUNT, lambda: "the last step", duration_s)


if __name__ == "__main__":
    main()
