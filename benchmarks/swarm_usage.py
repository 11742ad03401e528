"""Accounts for the CPU time of a local swarm's workers, by kind of work. swarm_rate.py uses it."""

import contextlib
import os
import time
from collections import Counter, defaultdict

import numpy as np
import psutil

from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.history import iterate_records, read_history
from swarmpipe.testbed.layout import get_node_directory

SAMPLE_INTERVAL_S = 1.0
COUNTER_KEYS = ("forward_count", "backward_count", "Forward", "Backward")  # passes, and bytes by message type


class UsageMonitor:
    """Confines each worker to its cores and samples cumulative CPU seconds.

    With as many worker_cores as workers, each worker has its own. Lab nodes inherit this process's cores.
    """

    def __init__(self, run_directory, worker_cores, worker_count):
        self._run_directory = run_directory
        self._worker_cores = worker_cores
        self._is_exclusive = len(worker_cores) >= worker_count
        self._processes = {}
        self._series = defaultdict(list)  # (node name, kind) -> [(Unix time, cumulative seconds)]

    def sample_until_exit(self, launcher):
        while launcher.poll() is None:
            self._follow_history(launcher)
            now, core_times = time.time(), psutil.cpu_times(percpu=True)
            for kind in ("idle", "iowait", "steal"):
                self._series["cores", kind].append((now, sum(getattr(core_times[i], kind) for i in self._worker_cores)))
            for name, process in self._processes.items():
                with contextlib.suppress(psutil.Error):
                    main_thread = next(thread for thread in process.threads() if thread.id == process.pid)
                    self._series[name, "process"].append((now, sum(process.cpu_times()[:2])))
                    self._series[name, "event_loop"].append((now, main_thread.user_time + main_thread.system_time))
            time.sleep(SAMPLE_INTERVAL_S if self._processes else 0.1)

    def measure_usage(self, start_time, end_time):
        """Return the CPU seconds of the workers' cores by kind, those of each node, and the workers' counters."""
        series = self._series.copy()
        for name in filter(_is_worker, self._processes):
            for record in iterate_records(get_node_directory(self._run_directory, name) / EVENTS_FILE_NAME):
                if record["event"] == "usage":
                    counters = {key: (record | record["sent_bytes"]).get(key, 0) for key in COUNTER_KEYS}
                    for kind, value in (record["compute_s"] | counters).items():
                        series[name, kind].append((record["time"], value))
        worker_s, node_s = Counter(), {}
        for (name, kind), samples in series.items():
            start_value, end_value = np.interp([start_time, end_time], *zip(*samples, strict=True))
            if name == "cores" or _is_worker(name):
                worker_s[kind] += end_value - start_value
            if kind == "process":
                node_s[name] = end_value - start_value
        counters, process_s = {key: worker_s.pop(key) for key in COUNTER_KEYS}, worker_s.pop("process")
        worker_s["idle"] += worker_s.pop("iowait")
        worker_s["other_threads"] = process_s - (worker_s.total() - worker_s["idle"] - worker_s["steal"])
        worker_s["other_processes"] = len(self._worker_cores) * (end_time - start_time) - worker_s.total()
        return worker_s, node_s, counters

    def _follow_history(self, launcher):
        for record in read_history(self._run_directory):
            if record["event"] == "stopped":  # the final evaluation may use the workers' cores
                for thread in psutil.Process(launcher.pid).threads():
                    _set_affinity(thread, self._worker_cores)
            if record["event"] == "started" and (name := record["name"]) not in self._processes:
                self._processes[name] = process = psutil.Process(record["pid"])
                if _is_worker(name):
                    index = int(name.removeprefix("worker-"))
                    cores = [self._worker_cores[index]] if self._is_exclusive else self._worker_cores
                    for thread in process.threads():
                        _set_affinity(thread, cores)


def _set_affinity(thread, cores):
    with contextlib.suppress(ProcessLookupError):
        os.sched_setaffinity(thread.id, cores)


def _is_worker(name):
    return name.startswith("worker-")
