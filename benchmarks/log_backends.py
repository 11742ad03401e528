"""Measures the log backends and the alternatives that journal/log.md compares.

python benchmarks/log_backends.py latency
python benchmarks/log_backends.py failover [--default-timers] [--busy-process-count 16]
python benchmarks/log_backends.py history
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import signal
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import aiohttp

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage import etcd_log
from swarmpipe.storage.etcd_client import EtcdClient
from swarmpipe.storage.etcd_log import EtcdLog
from swarmpipe.storage.liveness import LIVENESS_TIMEOUT_S, LivenessTracker
from swarmpipe.storage.sqlite_log import SqliteLog
from swarmpipe.testbed.etcd.cluster import DEFAULT_FLAGS, EtcdCluster

ANNOUNCE_INTERVAL_S = 0.4
FAULTS = ("kill leader", "freeze leader", "kill follower", "freeze etcd")


class ElapsedTimeTracker(LivenessTracker):
    """Alternative: counts all elapsed time since a revision was first seen, outages included."""

    def __init__(self):
        super().__init__()
        self._first_seen_s = {}

    def observe_heartbeats(self, heartbeats, now_s, term=0):
        ages_s = {i: now_s - self._first_seen_s.setdefault((i, revision), now_s) for i, revision in heartbeats.items()}
        return [index for index, age_s in ages_s.items() if age_s < LIVENESS_TIMEOUT_S]


class LeaseDetector:
    """Alternative: one key for each coordinator, attached to an etcd lease with the same timeout."""

    def __init__(self, url):
        self._url = url
        self._client = EtcdClient([url])
        self._session = aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=0.3))
        self._lease_id = None

    async def announce(self, coordinator_index, _archived_count):
        if self._lease_id is None:
            lease_id = (await self._client.call("lease/grant", {"TTL": int(LIVENESS_TIMEOUT_S)}, 1))["ID"]
            await self._client.call("kv/put", {"key": b"lease%d" % coordinator_index, "lease": lease_id}, 1)
            self._lease_id = lease_id
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self._session.post(f"{self._url}/v3/lease/keepalive", json={"ID": self._lease_id}) as response:
                if "TTL" not in json.loads(await response.content.readline()).get("result", {"TTL": None}):
                    self._lease_id = None
        ranges = [{"request_range": {"key": b"lease%d" % index}} for index in range(3)]
        reply = await self._client.call("kv/txn", {"success": ranges}, 1)
        return [index for index, result in enumerate(reply["responses"]) if "kvs" in result["response_range"]]


@contextlib.contextmanager
def start_cluster(flags=DEFAULT_FLAGS):
    with tempfile.TemporaryDirectory() as directory, EtcdCluster(Path(directory), flags=flags) as cluster:
        cluster.start_members()
        cluster.wait_until_ready()
        yield cluster


@contextlib.contextmanager
def start_processes(target, argument_lists):
    processes = [multiprocessing.Process(target=target, args=arguments) for arguments in argument_lists]
    for process in processes:
        process.start()
    try:
        yield processes
    finally:
        for process in processes:
            process.kill()
            process.join()


def consume_cpu():
    while True:
        pass


async def measure_latency(name, log):
    async def measure_operation(description, create_operation, count):
        durations_ms = []
        for index in range(count):
            start_s = time.perf_counter()
            await create_operation(index)
            durations_ms.append(1000 * (time.perf_counter() - start_s))
        percentiles = statistics.quantiles(durations_ms, n=100, method="inclusive")
        print(f"{name:7}{description:20} p50 {percentiles[49]:7.2f} ms  p99 {percentiles[98]:7.2f} ms")

    await measure_operation("append 1 KiB", lambda index: log.append(index, os.urandom(1024)), 500)
    await measure_operation("read at the end", lambda _: log.read(500), 500)
    await measure_operation("read 256 x 1 KiB", lambda _: log.read(0), 50)
    await measure_operation("announce", lambda _: log.announce(0), 500)
    await measure_operation("append 1 MiB", lambda index: log.append(500 + index, os.urandom(1 << 20)), 20)
    await log.close()


def run_latency(_arguments):
    with start_cluster() as cluster:
        asyncio.run(measure_latency("sqlite", SqliteLog(cluster.directory / "log.sqlite")))
        follower_url = cluster.client_urls[(cluster.find_leader() + 1) % 3]
        asyncio.run(measure_latency("etcd", EtcdLog([follower_url], "/benchmark")))


def run_coordinator(index, url, output_path):
    """Run every detector against the same member and record each result."""

    async def run_detector(name, detector):
        while True:
            next_start_s = time.monotonic() + ANNOUNCE_INTERVAL_S
            with contextlib.suppress(UnavailableError):
                live_indices = list(await detector.announce(index))
                with output_path.open("a") as file:
                    file.write(json.dumps([name, index, time.monotonic(), live_indices]) + "\n")
            await asyncio.sleep(next_start_s - time.monotonic())

    async def run_detectors():
        elapsed_log = EtcdLog([url], "/elapsed")
        elapsed_log._liveness = ElapsedTimeTracker()
        detectors = {"available time": EtcdLog([url], "/log"), "elapsed time": elapsed_log, "lease": LeaseDetector(url)}
        await asyncio.gather(*(run_detector(name, detector) for name, detector in detectors.items()))

    time.sleep(index * ANNOUNCE_INTERVAL_S / 3)
    asyncio.run(run_detectors())


def run_failover_trial(fault, flags):
    """Return, for each detector, (seconds until both survivors dropped the victim, whether a live one was dropped)."""
    with start_cluster(flags) as cluster:
        output_path = cluster.directory / "observations.jsonl"
        coordinator_arguments = [(index, url, output_path) for index, url in enumerate(cluster.client_urls)]
        with start_processes(run_coordinator, coordinator_arguments) as coordinators:
            time.sleep(2.5)
            victim_index = None if fault == "freeze etcd" else (cluster.find_leader() + (fault == "kill follower")) % 3
            fault_s = time.monotonic()
            if victim_index is None:
                for index in range(3):
                    cluster.pause_member(index)
                time.sleep(3)
                for index in range(3):
                    cluster.resume_member(index)
            else:
                for pid in (coordinators[victim_index].pid, cluster.get_pid(victim_index)):
                    os.kill(pid, signal.SIGKILL if fault.startswith("kill") else signal.SIGSTOP)
            time.sleep(fault_s + 7 - time.monotonic())
        observations = [json.loads(line) for line in output_path.read_text().splitlines()]
    survivors = set(range(3)) - {victim_index}
    drop_times_s = defaultdict(lambda: dict.fromkeys(survivors, float("inf")))
    has_false_drop = defaultdict(bool)
    for name, index, time_s, live_indices in observations:
        if time_s > fault_s and index in survivors:
            has_false_drop[name] |= not survivors <= set(live_indices)
            if victim_index not in live_indices:
                drop_times_s[name][index] = min(drop_times_s[name][index], time_s - fault_s)
    return {name: (max(drop_times_s[name].values()), has_false_drop[name]) for name in sorted(has_false_drop)}


def run_failover(arguments):
    flags = ["--pre-vote=true"] if arguments.default_timers else DEFAULT_FLAGS
    with start_processes(consume_cpu, [()] * arguments.busy_process_count):
        for fault in FAULTS:
            trials = [run_failover_trial(fault, flags) for _ in range(arguments.trial_count)]
            for name in trials[0]:
                times_s, false_drops = zip(*(trial[name] for trial in trials), strict=True)
                summary = f"median {statistics.median(times_s):.2f} s ({min(times_s):.2f}-{max(times_s):.2f})"
                summary = "" if fault == "freeze etcd" else summary
                print(f"{fault:14}{name:16}{summary:28}false drops in {sum(false_drops)}/{len(trials)}", flush=True)


async def measure_history(cluster):
    logs = [EtcdLog([url], "/benchmark") for url in cluster.client_urls]

    async def send_heartbeats(index):
        for _ in range(4000):
            await logs[index].announce(index)

    for round_index in range(1, 5):
        await asyncio.gather(*map(send_heartbeats, range(3)))
        print(f"  {12000 * round_index} heartbeats: {int(cluster.get_status(0)['dbSize']) / 1024:.0f} KiB", flush=True)
    for log in logs:
        await log.close()


def run_history(_arguments):
    for retained_revision_count in (etcd_log.RETAINED_REVISION_COUNT, 10**9):
        print(f"{retained_revision_count=}")
        etcd_log.RETAINED_REVISION_COUNT = retained_revision_count
        with start_cluster() as cluster:
            asyncio.run(measure_history(cluster))


def main():
    commands = {"latency": run_latency, "failover": run_failover, "history": run_history}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=commands)
    parser.add_argument("--trial-count", type=int, default=5)
    parser.add_argument("--busy-process-count", type=int, default=0)
    parser.add_argument("--default-timers", action="store_true", help="use etcd's 100 ms heartbeat and 1 s election")
    arguments = parser.parse_args()
    commands[arguments.command](arguments)


if __name__ == "__main__":
    main()
