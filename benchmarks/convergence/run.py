"""Runs the experiments of a JSON Lines file in order, and prints one result line for each.

A result line contains its resolved experiment, so a file of results is also a plan.
"""

import argparse
import fnmatch
import json
import time
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.convergence.experiment import Experiment
from benchmarks.convergence.processes import run_processes
from benchmarks.convergence.swarm import SwarmEmulator
from benchmarks.convergence.synchronous import SynchronousTrainer


def run_experiment(experiment: Experiment, data_directory: Path) -> dict[str, Any]:
    started_s = time.monotonic()
    dataset = experiment.load_dataset(data_directory)
    if experiment.trainer != "swarm":
        result = run_processes(SynchronousTrainer(experiment, dataset).run_training, experiment.process_count)
    else:
        result = run_processes(
            lambda mailbox: SwarmEmulator(experiment, dataset, mailbox).run_training(), experiment.process_count
        )
    resolved = msgspec.structs.replace(experiment, run=experiment.create_config(dataset).get_values())
    return {**result, "wall_s": round(time.monotonic() - started_s), "experiment": msgspec.to_builtins(resolved)}


def main(command_line: list[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path, help='lines of the form {"experiment": {"name": ..., "run": {...}}}')
    parser.add_argument("data_directory", type=Path, help="the output of benchmarks.convergence.corpora")
    parser.add_argument("--name", default="*", help="glob pattern that selects experiments")
    arguments = parser.parse_args(command_line)
    for line in arguments.plan.read_text().splitlines():
        experiment = msgspec.convert(json.loads(line)["experiment"], Experiment)
        if fnmatch.fnmatch(experiment.name, arguments.name):
            print(json.dumps(run_experiment(experiment, arguments.data_directory)), flush=True)


if __name__ == "__main__":
    main()
