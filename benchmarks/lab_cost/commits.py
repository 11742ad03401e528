"""Runs the real processes of a lab for 10,008 workers, whose supervisors make up their stages' messages to the lab.

python -m benchmarks.lab_cost.commits [--step-count 4] [--host-count 20]

It has five coordinators with etcd, 50,000 admitted nodes and 960 tiles a stage, and no worker or referee. It prints the
time from the last stage's record until every supervisor can tell its workers of the step, and each role's CPU time.
"""

import argparse
import asyncio
import functools
import os
import random
import statistics
import time
from collections import defaultdict

from benchmarks.lab_cost.lab import FORK, STAGE_COUNT, Usage, create_lab, fork_processes, print_usage, run_lab_process
from benchmarks.lab_cost.replay import NODE_COUNT, TILE_COUNT, WORKER_COUNT
from benchmarks.synthetic_log import HOPS_PER_UPDATE, UPDATES_PER_STEP, SyntheticLog
from swarmpipe.coordinator.supervisor import service
from swarmpipe.coordinator.supervisor.outcome_recorder import OutcomeRecorder
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, FIRST_WORKER_ID, Contact
from swarmpipe.protocol.referee_messages import Candidate, CandidateStatus
from swarmpipe.runlog import entries
from swarmpipe.runlog.messages import ReplicaStatus, StagePrepared, StageStatus

STAGE_DELAY_S = 0.1  # between the records of consecutive stages
STATUS_INTERVAL_S = 2.0  # of a stage with churn
CHECK_RATE = 3.0  # opened a second in each stage: those of 5% of its updates
CHECK_BYTES = 1500
BATCH_COUNT = WORKER_COUNT // STAGE_COUNT * UPDATES_PER_STEP * HOPS_PER_UPDATE
ADMISSION_COUNT = 5000  # in one entry
RESULTS = FORK.Queue()


class SyntheticSupervisor:
    def __init__(self, stage, statuses, publish_status, cutoff_time):
        self.stage, self.members, self.audits, self.roster = stage, {}, self, self
        self._publish_status = publish_status
        self._node_ids = range(FIRST_WORKER_ID + stage.stage_index, FIRST_WORKER_ID + WORKER_COUNT, STAGE_COUNT)
        self._replicas = [
            ReplicaStatus(Contact(key, "127.0.0.1", 1), f"host-{key}", 0, 0.5, "working") for key in self._node_ids
        ]
        self._recorder = OutcomeRecorder(stage, self.members, self)
        self._checks, self._record = [], None
        self._cutoff_time, self._status_time, self._check_time, self._send_time = cutoff_time, 0.0, stage.now, 0.0

    def handle_stall(self, stall_s):
        pass

    def on_referee_started(self, running_ids):
        pass

    def get_outcomes(self, is_for_step=True):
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


def print_results(step_count):
    """Steps 0 and 1 are omitted."""
    times, usages = defaultdict(list), []
    while not times["prepared", step_count + 2]:
        if not isinstance(result := RESULTS.get(timeout=60), Usage):
            times[result[:2]].append(result[2])
        elif times["prepared", 2]:
            usages.append(result)
    print_usage(usages)
    delays = [max(times["told", step]) - max(times["prepared", step]) for step in range(2, step_count + 2)]
    print(f"commit: {statistics.median(delays):.2f} s (median of {', '.join(f'{delay:.2f}' for delay in delays)})")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--step-count", type=int, default=4)
    parser.add_argument("--host-count", type=int, default=20)
    arguments = parser.parse_args()
    service.Supervisor = SyntheticSupervisor
    workload = functools.partial(append_workload, host_count=arguments.host_count)
    with (
        create_lab(arguments.host_count) as settings,
        fork_processes(lambda item: run_lab_process(item, RESULTS, workload), settings),
    ):
        print_results(arguments.step_count)


if __name__ == "__main__":
    main()
