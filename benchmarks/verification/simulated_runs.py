"""Simulates a scenario of many workers on the standard library's text, and prints each saved step."""

import contextlib
import gc
import resource
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.testbed.scenario import Scenario
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import SimulationSettings, get_polling_constants


@contextlib.contextmanager
def simulate_scenario(create_scenario: Callable[[Path], Scenario], polling_interval_s: float) -> Iterator[Path]:
    """Yield the temporary directory of the finished run. create_scenario gets the path of the dataset."""

    def print_progress(entry, records) -> None:
        if records:
            hop_count = min(sum(len(u.batch_ids) for work in item.work for u in work.updates) for item in records)
            now = simulation.world.scheduler.now
            print(entry.step, f"{now:.1f} s, {hop_count} hops, {time.process_time():.0f} s of CPU", file=sys.stderr)
            gc.freeze()

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        prepare_stdlib_corpus(directory / "dataset")
        scenario, constants = create_scenario(directory / "dataset"), get_polling_constants(polling_interval_s)
        simulation = Simulation(SimulationSettings(scenario=scenario, constants=constants), directory)
        simulation.oracle.listeners.append(print_progress)
        simulation.run_unchecked()
        yield directory
