"""Runs five coordinators with etcd, and supervisor hosts, as forked processes that report their usage. No referee."""

import asyncio
import contextlib
import gc
import multiprocessing
import os
import signal
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.process import Coordinator, CoordinatorSettings
from swarmpipe.coordinator.replicated_log import ReplicatedLog
from swarmpipe.coordinator.supervisor_host import SupervisorHost
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.runlog.lab_directories import create_lab_directories
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.testbed.etcd.cluster import EtcdCluster
from swarmpipe.testbed.launch.preparation import add_supervisor_host, find_free_ports

STAGE_COUNT = 24
COORDINATOR_COUNT = 5
CONFIG = create_config({"model": "tiny", "stage_count": STAGE_COUNT, "step_interval_s": 15, "heartbeat_timeout_s": 15})
TIMER_INTERVAL_S = 0.02
FORK = multiprocessing.get_context("fork")


class Usage(NamedTuple):
    pid: int
    role: str
    time: float
    cpu_s: float
    entry_count: int
    max_delay_s: float  # of the event loop, since the previous sample


@contextlib.contextmanager
def create_lab(host_count):
    """Yield the settings of each process, coordinators first."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    ReplicatedLog.find_missing_witness = lambda _: ""
    with tempfile.TemporaryDirectory() as name, EtcdCluster(Path(name) / "etcd", COORDINATOR_COUNT) as etcd:
        prepare_stdlib_corpus(dataset := Path(name) / "dataset")
        addresses = [("127.0.0.1", port) for port in find_free_ports(COORDINATOR_COUNT + host_count + 1)]
        lab, referees = Path(name) / "lab", [addresses.pop()]
        create_lab_directories(lab, CONFIG, str(dataset), addresses[:COORDINATOR_COUNT], referees)
        etcd.start_members()
        etcd.wait_until_ready()
        settings = [
            CoordinatorSettings(directory=lab / f"coordinator-{i}", listen_host="127.0.0.1", etcd_endpoints=[url])
            for i, url in enumerate(etcd.client_urls)
        ]
        for index, address in enumerate(addresses[COORDINATOR_COUNT:]):
            add_supervisor_host(lab / "coordinator-0", index, address, lab / f"host-{index}", is_new_lab=True)
            settings.append(CoordinatorSettings(directory=lab / f"host-{index}", listen_host="127.0.0.1"))
        yield settings


@contextlib.contextmanager
def fork_processes(function, items):
    """Run the coroutine function on each item in a process of its own, and kill them all at the end."""
    gc.freeze()
    processes = [FORK.Process(target=lambda item=item: run_event_loop(function(item)), daemon=True) for item in items]
    try:
        for process in processes:
            process.start()
        yield
    finally:
        for process in processes:
            process.kill()
            process.join()


async def run_lab_process(settings, results, append_workload):
    """Each coordinator runs append_workload. results gets a Usage five times a second."""
    process = Coordinator(settings) if settings.etcd_endpoints else SupervisorHost(settings)
    if settings.etcd_endpoints:
        process.on_start.append(append_workload)
    task = asyncio.create_task(process.run())
    while not task.done():
        max_delay_s = 0.0
        for _ in range(10):
            due_time = time.monotonic() + TIMER_INTERVAL_S
            await asyncio.sleep(TIMER_INTERVAL_S)
            max_delay_s = max(max_delay_s, time.monotonic() - due_time)
        role, entry_count = "follower" if settings.etcd_endpoints else "supervisor host", 0
        if hasattr(process, "state") and process.is_leader:
            role, entry_count = "leader", process.state.entry_count
        results.put(Usage(os.getpid(), role, time.monotonic(), time.process_time(), entry_count, max_delay_s))
    task.result()


def print_usage(usages):
    """Print the highest figures of each role's processes, between the first and the last of their samples."""
    samples, roles = defaultdict(list), defaultdict(list)
    for usage in usages:
        samples[usage.pid].append(usage)
    for first, *others, last in samples.values():
        elapsed_s, cpu_s = last.time - first.time, last.cpu_s - first.cpu_s
        roles[last.role].append((cpu_s, cpu_s / elapsed_s, max(item.max_delay_s for item in (*others, last))))
        if first.role == last.role == "leader":
            print(f"entries: {(last.entry_count - first.entry_count) / elapsed_s:.1f} a second")
    for role, values in sorted(roles.items()):
        cpu_s, core_share, max_delay_s = map(max, zip(*values, strict=True))
        print(f"{role}: {cpu_s:.1f} s of CPU, {core_share:.3f} cores; longest event loop delay {max_delay_s:.2f} s")
