"""Runs the real processes of a lab for 10,008 workers, whose supervisors make up their stages' messages to the lab.

python -m benchmarks.lab_cost.commits [--step-count 4] [--host-count 20]

It has five coordinators with etcd, 50,000 admitted nodes and 960 tiles a stage, and no worker or referee. It prints the
time from the last stage's record until every supervisor can tell its workers of the step, and each role's CPU time.
"""

import argparse
import asyncio
import gc
import multiprocessing
import os
import random
import signal
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from unittest import mock

from benchmarks.lab_cost.replay import NODE_COUNT, TILE_COUNT, WORKER_COUNT
from benchmarks.synthetic_log import HOPS_PER_UPDATE, UPDATES_PER_STEP, SyntheticLog
from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.process import Coordinator, CoordinatorSettings
from swarmpipe.coordinator.replicated_log import ReplicatedLog
from swarmpipe.coordinator.supervisor import service
from swarmpipe.coordinator.supervisor.outcome_recorder import OutcomeRecorder
from swarmpipe.coordinator.supervisor_host import SupervisorHost
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, FIRST_WORKER_ID, Contact
from swarmpipe.protocol.referee_messages import Candidate, CandidateStatus
from swarmpipe.runlog import entries
from swarmpipe.runlog.lab_directories import create_lab_directories
from swarmpipe.runlog.messages import ReplicaStatus, StagePrepared, StageStatus
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.testbed.etcd.cluster import EtcdCluster
from swarmpipe.testbed.launch.preparation import add_supervisor_host, find_free_ports

STAGE_COUNT = 24
COORDINATOR_COUNT = 5
STEP_INTERVAL_S = 15
STAGE_DELAY_S = 0.1  # between the records of consecutive stages
STATUS_INTERVAL_S = 2.0  # of a stage with churn
CHECK_RATE = 3.0  # opened a second in each stage: those of 5% of its updates
CHECK_BYTES = 1500
BATCH_COUNT = WORKER_COUNT // STAGE_COUNT * UPDATES_PER_STEP * HOPS_PER_UPDATE
ADMISSION_COUNT = 5000  # in one entry
TIMER_INTERVAL_S = 0.02
RESULTS = multiprocessing.get_context("fork").Queue()


class SyntheticSupervisor:
    def __init__(self, stage, statuses, publish_status, cutoff_time):
        self.stage, self.audits = stage, self
        self._publish_status = publish_status
        self._node_ids = range(FIRST_WORKER_ID + stage.stage_index, FIRST_WORKER_ID + WORKER_COUNT, STAGE_COUNT)
        self._replicas = [
            ReplicaStatus(Contact(key, "127.0.0.1", 1), f"host-{key}", 0, 0.5, "working") for key in self._node_ids
        ]
        self._recorder = OutcomeRecorder(stage, self)
        self._checks, self._record = [], None
        self._cutoff_time, self._status_time, self._check_time, self._send_time = cutoff_time, 0.0, stage.now, 0.0

    def on_referee_started(self, running_ids):
        pass

    def get_outcomes(self):
        get_balance = self.stage.state.ledger.get_balance
        self._checks = [item for item in self._checks if item.check_id not in get_balance(item.node_id).open_checks]
        return entries.AuditOutcomes(self._checks)

    def handle_entry(self, entry, records):
        if isinstance(entry, entries.StepSaved):
            RESULTS.put(("told", entry.step, time.monotonic()))
            self._record, self._cutoff_time = None, self.stage.now + entry.cutoff_delay_s

    def tick(self):
        stage, state = self.stage, self.stage.state
        if len(state.nodes) < NODE_COUNT:
            return
        if stage.now > self._status_time + STATUS_INTERVAL_S:
            self._status_time = stage.now
            self._publish_status(StageStatus(stage.stage_index, self._replicas, "", 0.0, 0.0))
        while state.is_started and stage.now > self._check_time:
            self._check_time = max(self._check_time, stage.now - 1) + random.expovariate(CHECK_RATE)
            node_id = random.choice(self._node_ids)
            self._checks.append(entries.CheckOpened(os.urandom(32), node_id, state.step, -1, os.urandom(CHECK_BYTES)))
        self._recorder.tick()
        batch_ids = state.batches.leases.get(state.step, [])
        is_due = state.is_started and stage.now > self._cutoff_time + STAGE_DELAY_S * stage.stage_index
        if is_due and not self._record and (state.step < 0 or len(batch_ids) >= BATCH_COUNT):
            log, node_ids = SyntheticLog(state, WORKER_COUNT, 0, 0), self._node_ids if batch_ids else ()
            self._record = log.create_record(stage.stage_index, node_ids, batch_ids, TILE_COUNT)
            self._send_time = 0.0
            RESULTS.put(("prepared", state.next_step, time.monotonic()))
        if (record := self._record) and stage.now > self._send_time + 1:
            self._send_time = stage.now
            candidate = Candidate(stage.stage_index, record.step, state.next_learning_rate, record.update_root)
            stored = CandidateStatus(candidate, record.weights_root, "", is_unserved=False)
            passed_ids = [holder.node_id for holder in record.holders]
            message = StagePrepared(stage.stage_index, record, state.entry_count, stored, passed_ids)
            stage.send(FIRST_COORDINATOR_ID + state.leader_index, message)


async def append_workload(coordinator, host_count):
    """The leader admits the nodes, and leases each step's batches."""
    state = coordinator.state
    while True:
        await asyncio.sleep(0.1)
        if not coordinator.is_leader or len(set(state.supervisor_indices)) < min(STAGE_COUNT, host_count):
            continue
        if len(state.nodes) < NODE_COUNT:
            node_ids = range(state.next_node_id, state.next_node_id + ADMISSION_COUNT)
            for proposal in SyntheticLog(state, 0, 0, 0).iterate_admissions(node_ids):
                await coordinator.log.append(lambda proposal=proposal: proposal)
        elif state.step >= 0 and len(state.batches.leases.get(state.step, ())) < BATCH_COUNT:
            await coordinator.log.append(
                lambda: (entries.BatchesLeased(state.batches.select_batches(BATCH_COUNT), b""), [])
            )


async def run_process(settings, host_count):
    if settings.etcd_endpoints:
        process = Coordinator(settings)
        process.on_start.append(lambda coordinator: append_workload(coordinator, host_count))
    else:
        process = SupervisorHost(settings)
    task = asyncio.create_task(process.run())
    while not task.done():
        max_delay_s = 0.0
        for _ in range(10):
            due_time = time.monotonic() + TIMER_INTERVAL_S
            await asyncio.sleep(TIMER_INTERVAL_S)
            max_delay_s = max(max_delay_s, time.monotonic() - due_time)
        role, entry_count = "supervisor host", 0
        if settings.etcd_endpoints and hasattr(process, "state"):
            role, entry_count = "leader" if process.is_leader else "follower", process.state.entry_count
        RESULTS.put(("usage", os.getpid(), (role, time.monotonic(), time.process_time(), entry_count, max_delay_s)))
    task.result()


def start_process(settings, host_count):
    def run():
        gc.freeze()
        service.Supervisor, ReplicatedLog.find_missing_witness = SyntheticSupervisor, mock.Mock(return_value="")
        run_event_loop(run_process(settings, host_count))

    (process := multiprocessing.get_context("fork").Process(target=run, daemon=True)).start()
    return process


def print_results(step_count):
    """Steps 0 and 1 are omitted."""
    times, usages = defaultdict(list), defaultdict(list)
    while not times["prepared", step_count + 2]:
        kind, key, value = RESULTS.get(timeout=60)
        if kind != "usage":
            times[kind, key].append(value)
        elif times["prepared", 2]:
            usages[key].append(value)
    roles = defaultdict(list)
    for samples in usages.values():
        (_, *first, _), (role, *last, _) = samples[0], samples[-1]
        elapsed_s, cpu_s, entry_count = (end - start for start, end in zip(first, last, strict=True))
        roles[role].append((cpu_s / elapsed_s, max(sample[-1] for sample in samples)))
        if role == "leader":
            print(f"entries: {entry_count / elapsed_s:.1f} a second")
    for role, values in sorted(roles.items()):
        core_share, max_delay_s = map(max, zip(*values, strict=True))
        print(f"{role}: at most {core_share:.3f} cores; longest delay of the event loop {max_delay_s:.2f} s")
    delays = [max(times["told", step]) - max(times["prepared", step]) for step in range(2, step_count + 2)]
    print(f"commit: {statistics.median(delays):.2f} s (median of {', '.join(f'{delay:.2f}' for delay in delays)})")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--step-count", type=int, default=4)
    parser.add_argument("--host-count", type=int, default=20)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    values = {"stage_count": STAGE_COUNT, "step_interval_s": STEP_INTERVAL_S, "heartbeat_timeout_s": 15}
    config = create_config({"model": "tiny", **values})
    with tempfile.TemporaryDirectory() as name, EtcdCluster(Path(name) / "etcd", COORDINATOR_COUNT) as etcd:
        prepare_stdlib_corpus(dataset := Path(name) / "dataset")
        addresses = [("127.0.0.1", port) for port in find_free_ports(COORDINATOR_COUNT + arguments.host_count + 1)]
        lab, referees = Path(name) / "lab", [addresses.pop()]
        create_lab_directories(lab, config, str(dataset), addresses[:COORDINATOR_COUNT], referees)
        etcd.start_members()
        etcd.wait_until_ready()
        settings = [
            CoordinatorSettings(directory=lab / f"coordinator-{i}", listen_host="127.0.0.1", etcd_endpoints=[url])
            for i, url in enumerate(etcd.client_urls)
        ]
        for index, address in enumerate(addresses[COORDINATOR_COUNT:]):
            add_supervisor_host(lab / "coordinator-0", index, address, lab / f"host-{index}", is_new_lab=True)
            settings.append(CoordinatorSettings(directory=lab / f"host-{index}", listen_host="127.0.0.1"))
        processes = [start_process(item, arguments.host_count) for item in settings]
        try:
            print_results(arguments.step_count)
        finally:
            for process in processes:
                process.kill()
                process.join()


if __name__ == "__main__":
    main()
