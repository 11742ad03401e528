"""The status of a made-up run of any size."""

import math
import random

from msgspec.structs import replace

from swarmpipe.dashboard.accounts import find_accounts
from swarmpipe.dashboard.collector import create_status
from swarmpipe.dashboard.observations import Observations
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.entries import HeldoutMeasured, RolesAssigned
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus, StageTraffic
from swarmpipe.runtime.errors import UnavailableError
from tests.ledger.run_log import START_TIME, RunLog

MARKUP_NAME = '<img src=x onerror="document.title=1">'
COORDINATORS = [Contact(1 + index, f"coordinator-{index}.example.org", 7400) for index in range(3)]


class SyntheticRun:
    """Stage 1 is the bottleneck: two thirds of its replicas work. Node 100 has markup for a name, and a flag."""

    def __init__(self, directory, stage_count, replica_count, **values):
        generator = random.Random(0)
        accounts = [f"volunteer-{generator.randrange(1500)}" for _ in range(stage_count * replica_count)]
        self.log = log = RunLog(
            directory, [MARKUP_NAME, *accounts[1:]], stage_count=stage_count, step_interval_s=600, **values
        )
        log.append_entry(RolesAssigned(0, [index % 3 for index in range(stage_count)]))
        for step in range(1, 13):
            work = [
                log.create_work(100 + index, [generator.randint(90, 100)], refused_hops={"stale": 2})
                for index in range(stage_count)
            ]
            log.save_step(
                *work,
                unix_time=START_TIME + 600 * step,
                worker_count=len(accounts) - step,
                round_trip_s=300.0 + min(step, 10),
                training_loss=6 - step / 4,
            )
            log.append_entry(HeldoutMeasured(step, 2 + 3.5 * math.exp(-step / 3)))
        log.flag_node(100, "the forward pass of batch 41 differs from its replay")
        self.path_scores = {node_id: generator.gauss(0, 1) for node_id in log.state.nodes}
        self.stage_statuses = {
            index: StageStatus(
                index,
                [],
                "",
                0.0,
                2.1,
                StageTraffic(30 if index == 1 else 4, 10, core_shares={"products": 0.9 if index == 1 else 0.6}),
                prepared_step=13,
            )
            for index in range(stage_count)
        }
        for node in log.state.nodes.values():
            weights = [2, 1, 0, 0] if node.stage_index == 1 else [93, 4, 2, 1]
            condition = generator.choices(["working", "syncing", "idle", "suspended"], weights)[0]
            step = -1 if condition == "syncing" else log.state.step
            replica = ReplicaStatus(Contact(node.node_id, "", 0), f"host-{node.node_id}", step, 0.1, condition)
            self.stage_statuses[node.stage_index].replicas.append(replica)
        self.observed = {}  # overrides the observations of a healthy run
        self.is_reachable = True

    def save_steps(self, step_count, interval_s=600):
        log = self.log
        for _ in range(step_count):
            work = [log.create_work(100 + index, [95]) for index in range(len(self.stage_statuses))]
            log.save_step(
                *work, unix_time=log.state.last_saved.unix_time + interval_s, worker_count=len(log.state.nodes)
            )
            log.append_entry(HeldoutMeasured(log.state.step, 2 + 1 / log.state.step))

    def keep_replicas(self, stage_indices, count):
        statuses = self.stage_statuses
        reduced = {
            index: replace(statuses[index], replicas=statuses[index].replicas[:count]) for index in stage_indices
        }
        self.observed = {"stage_statuses": statuses | reduced}

    def get_status(self, seconds_since_save=60):
        healthy = {
            "unix_time": self.log.state.last_saved.unix_time + seconds_since_save,
            "is_live": True,
            "coordinators": COORDINATORS,
            "live_indices": range(3),
            "stage_statuses": self.stage_statuses,
            "path_scores": self.path_scores,
        }
        return create_status(self.log.state, Observations(**healthy | self.observed))

    async def fetch_status(self):
        if not self.is_reachable:
            raise UnavailableError("no coordinator answered")
        return self.get_status()

    async def find_accounts(self, query):
        return await find_accounts(self.log.state, self.stage_statuses, query)

    def block_stage(self, stage_index, reason):
        status = replace(self.stage_statuses[stage_index], prepared_step=-1, pause_reason=reason)
        unix_time = self.log.state.last_saved.unix_time + 3600
        self.observed = {"stage_statuses": self.stage_statuses | {stage_index: status}, "unix_time": unix_time}
