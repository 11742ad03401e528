"""Profiles the lab's processes in a simulated scenario. The simulator replaces TLS and sockets, which are not counted.

python -m benchmarks.lab_cost.stages scenarios/scale/wide_stages.toml DIR

After each step it prints every process's share of a core, and writes DIR/NAME.folded with its sampled stacks.
"""

import argparse
import gc
import resource
import signal
import time
from collections import Counter, defaultdict
from pathlib import Path

from swarmpipe.testbed.layout import create_empty_directory
from swarmpipe.testbed.scenario import read_scenario
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import SimulationSettings

SAMPLE_INTERVAL_S = 0.001


class LabProfiler:
    def __init__(self, simulation, directory):
        self._directory = directory
        self._scheduler = scheduler = simulation.world.scheduler
        self._names = {name for name, node in simulation.world.plan.nodes.items() if node.role != "worker"}
        self._stacks = defaultdict(Counter)  # seconds by process name and stack
        self._step_cpu_s = defaultdict(Counter)  # by process name and simulated tenth of a second
        self._step_time, self._entry_cpu_s = 0.0, time.thread_time()
        self._enter_process, scheduler.enter_process = scheduler.enter_process, self._switch_process
        signal.signal(signal.SIGALRM, self._sample_stack)
        signal.setitimer(signal.ITIMER_REAL, SAMPLE_INTERVAL_S, SAMPLE_INTERVAL_S)

    def print_step(self, entry, records):
        if not records:
            return
        elapsed_s, self._step_time = self._scheduler.now - self._step_time, self._scheduler.now
        hop_count = min(sum(len(u.batch_ids) for work in record.work for u in work.updates) for record in records)
        print(f"step {entry.step}: {elapsed_s:.1f} s, {hop_count / elapsed_s:.0f} microbatches/s")
        for name, parts in sorted(self._step_cpu_s.items()):
            print(f"  {name}: {parts.total() / elapsed_s:.3f} cores; at most {max(parts.values()):.3f} s due in 0.1 s")
            lines = (f"{stack} {count}\n" for stack, count in self._stacks[name].items())
            (self._directory / f"{name}.{entry.step}.folded").write_text("".join(lines))
        print(f"  simulator: {time.process_time():.0f} s of CPU", flush=True)
        self._step_cpu_s.clear()
        self._stacks.clear()
        gc.collect()
        gc.freeze()
        self._entry_cpu_s = time.thread_time()

    def _switch_process(self, process):
        name = self._scheduler.current.machine.name
        if name in self._names or process.machine.name in self._names:
            start_s, self._entry_cpu_s = self._entry_cpu_s, time.thread_time()
            if name in self._names:
                self._step_cpu_s[name][int(10 * self._scheduler.now)] += self._entry_cpu_s - start_s
        self._enter_process(process)

    def _sample_stack(self, _, frame):
        if (name := self._scheduler.current.machine.name) in self._names:
            names = []
            while frame and frame.f_code.co_name != "run_until":
                names.append(f"{frame.f_code.co_qualname} ({frame.f_code.co_filename.rpartition('/')[2]})")
                frame = frame.f_back
            self._stacks[name][";".join(reversed(names))] += 1


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("directory", type=Path)
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    create_empty_directory(arguments.directory)
    gc.disable()  # A collection would scan all simulated processes, and be charged to one.
    settings = SimulationSettings(scenario=read_scenario(arguments.scenario), constants={})
    simulation = Simulation(settings, arguments.directory)
    simulation.oracle.listeners.append(LabProfiler(simulation, arguments.directory).print_step)
    try:
        simulation.run_unchecked()
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)


if __name__ == "__main__":
    main()
