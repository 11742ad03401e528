"""The CPU limit of a seed."""

import time

from swarmpipe.testbed.simulation import cpu_limit, search
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import sample_settings


def use_cpu(duration_s):
    deadline = time.process_time() + duration_s
    while time.process_time() < deadline:
        sum(range(10_000))


def test_limit_fails_the_seed_and_lets_its_cleanup_finish(tmp_path, monkeypatch):
    simulation, released = Simulation(sample_settings(1), tmp_path), []
    release_processes = simulation.world.scheduler.release_processes

    def run_seed():
        with simulation.enter_environment():
            use_cpu(60)

    def release_slowly():
        use_cpu(0.3)
        released.append(release_processes())

    monkeypatch.setattr(cpu_limit, "REPEAT_INTERVAL_S", 0.01)
    monkeypatch.setattr(simulation.world.scheduler, "release_processes", release_slowly)
    outcome = search._try_seed(run_seed, 0.05)
    assert outcome.startswith("seed=1 failed") and "CPU_LIMIT_S=0.05" in outcome
    assert len(released) == 1
