"""The status of a made-up run of any size."""

import math
import random

from swarmpipe.dashboard.collector import StatusCollector
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.entries import RolesAssigned
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus
from tests.ledger.run_log import START_TIME, RunLog

MARKUP_NAME = '<img src=x onerror="document.title=1">'
COORDINATORS = [Contact(1 + index, f"coordinator-{index}.example.org", 7400) for index in range(3)]


class SyntheticRun:
    """Stage 1 is the bottleneck: two thirds of its replicas work. Node 100 has markup for a name, and a flag."""

    def __init__(self, directory, stage_count, replica_count):
        generator = random.Random(0)
        accounts = [f"volunteer-{generator.randrange(1500)}" for _ in range(stage_count * replica_count)]
        self.log = log = RunLog(directory, [MARKUP_NAME, *accounts[1:]], stage_count=stage_count, step_interval_s=600)
        self.collector = StatusCollector(COORDINATORS)
        log.append_entry(RolesAssigned(0, [index % 3 for index in range(stage_count)]))
        for step in range(1, 13):
            work = [log.create_work(100 + index, [generator.randint(90, 100)]) for index in range(stage_count)]
            log.save_step(*work, unix_time=START_TIME + 600 * step)
            self.collector.record_step(log.state)
        log.flag_node(100, "the forward pass of batch 41 differs from its replay")
        self.collector.heldout_losses.add_points((step, 2 + 3.5 * math.exp(-step / 3)) for step in range(13))
        self.collector.path_scores = {node_id: generator.gauss(0, 1) for node_id in log.state.nodes}
        self.stage_statuses = {index: StageStatus(index, [], "", 0.0, 2.1) for index in range(stage_count)}
        for node in log.state.nodes.values():
            weights = [2, 1, 0, 0] if node.stage_index == 1 else [93, 4, 2, 1]
            condition = generator.choices(["working", "syncing", "idle", "suspended"], weights)[0]
            step = -1 if condition == "syncing" else log.state.step
            replica = ReplicaStatus(Contact(node.node_id, "", 0), f"host-{node.node_id}", step, 0.1, condition)
            self.stage_statuses[node.stage_index].replicas.append(replica)
        self.pause_reasons = []

    def get_status(self, seconds_since_save=60):
        unix_time = self.log.state.last_saved.unix_time + seconds_since_save
        return self.collector.create_status(self.log.state, self.stage_statuses, self.pause_reasons, unix_time)
