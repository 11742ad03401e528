"""Take a real run with the stages of `20b` through its operations, and compare each process's resources with `plan`.

    python -m benchmarks.whole_stages --directory /var/tmp/stages

The run has two stages and short sequences. It saves steps, admits a joiner, flags a cheater, rolls back, is backed up
and restored, and exports. Memory is the private memory that a worker's cap counts. The exit status is 1 if a process
exceeds the plan. --width shrinks the stages for a smaller machine.
"""

import argparse
import re
import shutil
import signal
import sys
import threading
import time
from collections import defaultdict
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from swarmpipe.config.presets import PRESETS
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from tests.cli import deployment
from tests.cli.commands import run_command
from tests.cli.test_operator_journey import install_cheater, read_files

SAMPLE_INTERVAL_S = 0.5
LAB_NAMES = ("coordinator-0", "referee", "relay-0")
SETTINGS = """
width = {width}
feed_forward_width = {feed_forward_width}
blocks_per_stage = {blocks_per_stage}
sequence_length = 32
sequence_chunk_count = 1
microbatch_size = 1
max_window_size = 2
heldout_token_count = 256
step_interval_s = {step_interval_s}
rebalance_after_s = 1e6
pause_on_divergence = false
"""


def read_planned_bytes(plan, role):
    """Return the memory and the disk that the output of `plan` gives for a role."""
    section = plan.partition(f"Each {role} needs")[2]
    matches = (re.search(rf"{name}\D+([\d,.]+) ([MGT])B", section) for name in ("memory", "disk"))
    return [float(match[1].replace(",", "")) * 1e6 * 1000 ** "MGT".index(match[2]) for match in matches]


def measure_directory(directory):
    byte_counts = {}
    for path in directory.rglob("*"):
        with suppress(OSError):
            status = path.stat()
            byte_counts[status.st_ino] = status.st_blocks * 512
    return sum(byte_counts.values())


class Benchmark:
    def __init__(self, run):
        self.run = run
        self.memory_peaks, self.disk_peaks = defaultdict(int), defaultdict(int)
        plan = run_command("plan", run.path, "--replicas=3")
        print(plan.partition("\n")[0], flush=True)
        self.limits = {role: read_planned_bytes(plan, role) for role in ("worker", "referee")}
        self.sampler = threading.Thread(target=self.sample_resources, daemon=True)
        self.sampler.start()

    def sample_resources(self):
        while True:
            for name, process in list(self.run.processes.items()):
                with suppress(psutil.Error, OSError):
                    memory = psutil.Process(process.pid).memory_info()
                    self.memory_peaks[name] = max(self.memory_peaks[name], memory.rss - memory.shared)
                    directory = (self.run.lab if name in LAB_NAMES else self.run.directory) / name
                    self.disk_peaks[name] = max(self.disk_peaks[name], measure_directory(directory))
            time.sleep(SAMPLE_INTERVAL_S)

    def start_worker(self, name, invite, *options, prepare=None):
        cap_gb = self.limits["worker"][0] / 1e9 + 0.05  # `plan` rounds to 0.1 GB
        options += ("--directory", self.run.directory / name, "--threads=1", "--listen-host=127.0.0.1", "--dedicated")
        self.run.start_command(name, "join", invite, *options, f"--max-memory-gb={cap_gb:.2f}", prepare=prepare)

    def wait_for_status(self, is_expected):
        def get_expected_status():
            for name, process in self.run.processes.items():
                assert name == "cheater" or process.poll() is None, f"{name}: {self.run.read_log(name)[-1200:]}"
            return (status := self.run.get_status()) and is_expected(status) and status

        return self.run.wait_until(get_expected_status)

    def wait_for_step(self):
        step = self.wait_for_status(bool)["step"]
        return self.wait_for_status(lambda status: status["step"] > step)["step"]

    def run_phases(self):
        run, backup = self.run, self.run.directory / "backup"
        with time_phase("two saved steps"):
            run.start_lab(*LAB_NAMES)
            invite = run.create_invite("lab", "--trusted")
            for name in (f"worker-{index}" for index in range(6)):
                self.start_worker(name, invite, "--host-id", name, "--account", name)
            self.wait_for_status(lambda status: status["step"] >= 2)
        with time_phase("a joiner is admitted, cheats and is flagged"):
            self.start_worker("cheater", run.create_invite("cheater"), prepare=install_cheater)
            (flag,) = self.wait_for_status(lambda status: status["flags"])["flags"]
            assert flag["account"] == "cheater", flag
            run.wait_for_exit("cheater")
            shutil.rmtree(run.directory / "cheater")
        with time_phase("a rollback, and a further step"):
            step = self.wait_for_step()
            run_command("admin", "rollback", run.lab, "--step", step - 1)
            self.wait_for_step()
            step = self.wait_for_step()
        with time_phase("a backup, and an export"):
            run_command("admin", "backup", run.lab, "--output-directory", backup)
            run_command("export", run.lab, "--step", step, "--output-directory", run.directory / "live")
        with time_phase("a restore after the loss of the lab, an equal export, and a further step"):
            for name in LAB_NAMES:
                run.stop_process(name, signal.SIGKILL)
            authority = shutil.move(run.lab / "coordinator-0/authority", run.directory / "authority")
            shutil.rmtree(run.lab)
            options = "--yes", "--authority", authority, "--output-directory", run.lab
            run_command("admin", "restore", backup, run.path, *options)
            shutil.rmtree(backup)
            run_command("export", run.lab, "--step", step, "--output-directory", run.directory / "restored")
            assert read_files(run.directory / "live") == read_files(run.directory / "restored")
            run.start_lab(*LAB_NAMES)
            self.wait_for_step()
        with time_phase("check"):
            print(run_command("check", run.lab))
        run.check_logs()

    def report_resources(self):
        """Return whether all processes stayed within the plan."""
        is_within_plan = self.sampler.is_alive()
        print("process         memory GB (plan)   disk GB (plan)")
        for name in list(self.memory_peaks):
            peaks = self.memory_peaks[name], self.disk_peaks[name]
            limits = self.limits.get(name if name in LAB_NAMES else "worker", [float("inf")] * 2)
            is_within_plan &= all(peak <= limit for peak, limit in zip(peaks, limits, strict=True))
            print(f"{name:15}", *(f"{p / 1e9:8.2f} ({n / 1e9:5.1f})" for p, n in zip(peaks, limits, strict=True)))
        return is_within_plan


@contextmanager
def time_phase(description):
    start_time = time.monotonic()
    yield
    print(f"{time.monotonic() - start_time:6.0f} s  {description}", flush=True)


def main():
    preset = PRESETS["20b"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="a new directory, which is kept")
    parser.add_argument("--width", type=int, default=preset["width"], help="a multiple of 128")
    parser.add_argument("--blocks-per-stage", type=int, default=preset["blocks_per_stage"])
    parser.add_argument("--step-interval-s", type=float, default=preset["step_interval_s"])
    parser.add_argument("--timeout-s", type=float, default=3600, help="of each wait")
    arguments = parser.parse_args()
    deployment.WAIT_TIMEOUT_S = arguments.timeout_s
    feed_forward_width = arguments.width * preset["feed_forward_width"] // preset["width"] // 16 * 16
    settings = SETTINGS.format(feed_forward_width=feed_forward_width, **vars(arguments))
    arguments.directory.mkdir(parents=True)
    prepare_stdlib_corpus(dataset := arguments.directory / "dataset")
    with deployment.Deployment(arguments.directory, dataset, settings=settings, model="20b") as run:
        benchmark = Benchmark(run)
        try:
            benchmark.run_phases()
        finally:
            is_within_plan = benchmark.report_resources()
    sys.exit(not is_within_plan)


if __name__ == "__main__":
    main()
