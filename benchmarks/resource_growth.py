"""Runs a long scenario, and prints the memory, open files and disk use of the lab's nodes and of the oldest worker.

python -m benchmarks.resource_growth scenarios/soak.toml --output-directory runs/soak
"""

import argparse
import contextlib
import json
import subprocess
import sys
from collections import Counter
from pathlib import Path

import psutil

from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.history import iterate_records


def find_nodes(launcher_id: int) -> dict[Path, psutil.Process]:
    """Return the running nodes by their directories."""
    nodes = {}
    for process in psutil.Process(launcher_id).children(recursive=True):
        with contextlib.suppress(psutil.Error):
            paths = (Path(file.path) for file in process.open_files() if file.mode != "r")
            nodes |= {path.parent: process for path in paths if path.name == EVENTS_FILE_NAME}
    return nodes


def measure_node(directory: Path, process: psutil.Process) -> dict[str, object]:
    sizes: Counter[str] = Counter()
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            parts = path.relative_to(directory).parts
            sizes["/".join(parts[: 1 + (parts[0] == "store")])] += path.stat().st_size
    memory = process.memory_info()
    return {
        "node": directory.name,
        "memory_mb": round((memory.rss - memory.shared) / 1e6, 1),
        "descriptor_count": process.num_fds(),
        "cpu_s": round(sum(process.cpu_times()[:2])),
        "disk_mb": {name: round(size / 1e6, 1) for name, size in sorted(sizes.items()) if size >= 1e5},
    }


def print_sample(launcher_id: int) -> None:
    nodes = find_nodes(launcher_id)
    worker_directories = sorted(directory for directory in nodes if directory.name.startswith("worker"))
    lab_directories = sorted(nodes.keys() - worker_directories)
    records = (record for path in lab_directories for record in iterate_records(path / EVENTS_FILE_NAME))
    step = max((record["step"] for record in records if record["event"] == "step_saved"), default=None)
    for directory in lab_directories + worker_directories[:1]:
        with contextlib.suppress(psutil.Error):
            print(json.dumps({"step": step, **measure_node(directory, nodes[directory])}), flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario")
    parser.add_argument("--output-directory", required=True)
    parser.add_argument("--interval-s", type=float, default=120.0)
    arguments = parser.parse_args()
    options = ["--scenario", arguments.scenario, "--output-directory", arguments.output_directory]
    with subprocess.Popen([sys.executable, "-m", "swarmpipe", "local", *options], stdout=sys.stderr) as launcher:
        while True:
            try:
                return launcher.wait(arguments.interval_s)
            except subprocess.TimeoutExpired:
                print_sample(launcher.pid)


if __name__ == "__main__":
    sys.exit(main())
