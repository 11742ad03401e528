"""Samples the CPU, memory and disk use of a machine's nodes, and how long they wait for a core."""

import contextlib
import os
import statistics
import time
from pathlib import Path

import psutil

from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.history import Record
from swarmpipe.testbed.layout import get_node_directory

# Reading the PSS of one process walks its page tables, which takes milliseconds.
MAX_SAMPLED_WORKERS = 24
SAMPLE_INTERVAL_S = 5.0
MIB = 1 << 20


class ResourceMonitor:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._previous: dict[int, tuple[float, float, float]] = {}  # pid -> time, CPU time, run-queue time

    def sample_resources(self, worker_pids: dict[str, int], lab_pids: dict[str, int]) -> Record:
        """Return the means over a sample of the workers, and each lab process. CPU figures are in cores."""
        stride = len(worker_pids) // MAX_SAMPLED_WORKERS + 1
        workers = list(self._sample_processes(dict(sorted(worker_pids.items())[::stride])).values())
        keys = {key for worker in workers for key in worker}
        return {
            "worker_count": len(worker_pids),
            "worker": {key: round(statistics.fmean(w[key] for w in workers if key in w), 3) for key in sorted(keys)},
            "lab": self._sample_processes(lab_pids),
            "cpu_pressure": read_cpu_pressure(),
            "machine": read_machine_counters(),
        }

    def _sample_processes(self, pids: dict[str, int]) -> dict[str, dict[str, float]]:
        samples = {}
        for name, pid in pids.items():
            with contextlib.suppress(psutil.Error, OSError):
                samples[name] = {key: round(value, 3) for key, value in self._sample_process(name, pid).items()}
        return samples

    def _sample_process(self, name: str, pid: int) -> dict[str, float]:
        process = psutil.Process(pid)
        sample = {
            "pss_mib": process.memory_full_info().pss / MIB,
            "disk_mib": measure_disk_use(get_node_directory(self._directory, name)) / MIB,
            "written_mib": process.io_counters().write_chars / MIB,  # since its start; sockets do not count
            "descriptor_count": process.num_fds(),
        }
        wait_ns = sum(int(path.read_text().split()[1]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))
        now_s, cpu_s, wait_s = time.monotonic(), sum(process.cpu_times()[:2]), wait_ns / 1e9
        if previous := self._previous.get(pid):
            sample["cpu"] = (cpu_s - previous[1]) / (now_s - previous[0])
            sample["run_queue_wait"] = max(wait_s - previous[2], 0) / (now_s - previous[0])
        self._previous[pid] = (now_s, cpu_s, wait_s)
        return sample


def measure_disk_use(directory: Path) -> int:
    """Return the size in bytes of a node's files, except its events, which only the testbed keeps in full."""
    byte_count = 0
    for parent, _, file_names in os.walk(directory):
        for file_name in set(file_names) - {EVENTS_FILE_NAME}:
            with contextlib.suppress(FileNotFoundError):
                byte_count += Path(parent, file_name).stat().st_size
    return byte_count


def read_machine_counters() -> dict[str, float]:
    """Return the machine's CPU seconds by state, and the bytes of its busiest interface but loopback, since boot."""
    interfaces = [counters for name, counters in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    return psutil.cpu_times()._asdict() | {
        "sent_bytes": max((counters.bytes_sent for counters in interfaces), default=0),
        "received_bytes": max((counters.bytes_recv for counters in interfaces), default=0),
    }


def read_cpu_pressure() -> float | None:
    """Return the share of the last 10 s in which some task of the machine waited for a core, if the kernel tells."""
    try:
        return round(float(Path("/proc/pressure/cpu").read_text().split()[1].removeprefix("avg10=")) / 100, 4)
    except OSError:
        return None
