"""Runs the production placement on a model of capacities alone, with 24 stages of 20b at full load.

    python -m benchmarks.capacity_loss stage_loss time_zone churn calm

stage_loss: stage 9 loses a third of its replicas in ten minutes. time_zone: a third of all leave within an hour.
The limit is the capacity that remains, spread evenly at once. lost_steps is the goodput below it, in steps.
"""

import argparse
import json
import random
import statistics
from dataclasses import dataclass
from types import SimpleNamespace

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.leader.placement import place_joiner
from swarmpipe.coordinator.leader.rebalancing import Rebalancer
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog import entries
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus

STAGE_COUNT, STEP_S, TICK_S, JOIN_S = 24, 170, 34, 210  # JOIN_S is from journal/join-time.md.
START_S, DURATION_S = 10 * STEP_S, 7200
DRAIN_S = 2 * STEP_S  # A mover's last hop is saved this long after its drain begins.
SPEEDS = 6 * [1.0] + 9 * [1 / 1.4] + 5 * [1 / 2.3]  # as in scenarios/emulated_20b.toml
NOISE = 0.01  # the standard deviation of the error that all reports of a stage share, which changes every 8 steps
CHURN_PER_HOUR = 0.15


@dataclass
class Node:
    stage_index: int
    speed: float
    ready_time: float = 0.0
    drain_time: float = 0.0


class Swarm:
    def __init__(self, replica_count, seed):
        self.random, self.now, self.statuses = random.Random(seed), 0, {}
        self.nodes = {
            key: Node(key % STAGE_COUNT, self.random.choice(SPEEDS)) for key in range(STAGE_COUNT * replica_count)
        }
        stage = SimpleNamespace(worker_count=1, optimizer=SimpleNamespace(is_held_only_by=lambda _: False))
        self.state = SimpleNamespace(
            config=create_config({"model": "20b", "stage_count": STAGE_COUNT}),
            nodes=self.nodes,
            stages=STAGE_COUNT * [stage],
            drain_end_steps={},
            get_hop_price=lambda _: 1.0,
            step=1,
            next_step=2,
            step_interval_s=STEP_S,
            training_s=1e6,
            rollback=None,
            stop_reason="",
        )
        self.rebalancer, self.errors = Rebalancer(self.state, self.statuses, 0.0), [1.0] * STAGE_COUNT
        self.move_steps, self.move_count, self.unsaved_hops = set(), 0, 0.0

    def get_condition(self, node_id):
        is_ready = self.now >= self.nodes[node_id].ready_time
        return "idle" if node_id in self.state.drain_end_steps else "working" if is_ready else "syncing"

    def remove_node(self, node_id):
        self.nodes.pop(node_id)
        self.state.drain_end_steps.pop(node_id, None)

    def add_node(self):
        stage_index = place_joiner(self.rebalancer.measure_stages(self.now))
        self.nodes[max(self.nodes) + 1] = Node(stage_index, self.random.choice(SPEEDS), self.now + JOIN_S)

    def advance_time(self):
        """Return the working capacity of the weakest stage, and its limit."""
        self.now, state = self.now + TICK_S, self.state
        if self.now % STEP_S == 0:
            state.step, state.next_step = state.step + 1, state.step + 2
            self.rebalancer._commit_time = self.now
            if state.step % 8 == 0:
                self.errors = [self.random.gauss(1, NOISE) for _ in self.errors]
        rosters, capacities = [[] for _ in range(STAGE_COUNT)], [0.0] * STAGE_COUNT
        for key, node in self.nodes.items():
            condition, capacity = self.get_condition(key), node.speed * self.errors[node.stage_index]
            is_drained = condition == "idle" and self.now >= node.drain_time + DRAIN_S
            replica = ReplicaStatus(
                Contact(key, "", 0), str(key), state.step, capacity, condition, is_drained=is_drained
            )
            rosters[node.stage_index].append(replica)
            capacities[node.stage_index] += node.speed * (condition == "working")
        self.statuses.update({index: StageStatus(index, roster, "", 0.0, 0.0) for index, roster in enumerate(rosters)})
        self.apply_entry(self.rebalancer.propose_entry(self.now))
        return min(capacities), sum(node.speed for node in self.nodes.values()) / STAGE_COUNT

    def apply_entry(self, entry):
        end_steps = self.state.drain_end_steps
        if isinstance(entry, entries.NodesDraining):
            for key in set(entry.node_ids) - end_steps.keys():
                self.nodes[key].drain_time = self.now
            self.state.drain_end_steps = {key: step for key, step in end_steps.items() if key in entry.node_ids}
            self.state.drain_end_steps |= {key: end_steps.get(key, entry.until_step) for key in entry.node_ids}
        elif entry:
            for key, stage_index in entry.stage_indices.items():
                node = self.nodes[key]
                self.unsaved_hops += node.speed * max(0.0, node.drain_time + DRAIN_S - self.now)
                node.stage_index, node.ready_time = stage_index, self.now + JOIN_S
                end_steps.pop(key, None)
            self.move_steps.add(self.state.step)
            self.move_count += len(entry.stage_indices)
            self.rebalancer.handle_entry(entry, self.now)


def simulate_case(case, replica_count, seed):
    swarm, samples = Swarm(replica_count, seed), []
    while swarm.now < START_S:
        swarm.advance_time()
    swarm.move_steps, swarm.move_count, swarm.unsaved_hops = set(), 0, 0.0
    node_ids = [key for key, node in swarm.nodes.items() if case != "stage_loss" or node.stage_index == 9]
    fraction, span_s = {"stage_loss": (1 / 3, 600), "time_zone": (1 / 3, 3600), "calm": (0, 1)}.get(
        case, (CHURN_PER_HOUR * DURATION_S / 3600, DURATION_S)
    )
    leaving_ids = swarm.random.sample(node_ids, round(fraction * len(node_ids)))
    departure_times = {key: START_S + swarm.random.uniform(0, span_s) for key in leaving_ids}
    while swarm.now < START_S + DURATION_S:
        for key in [key for key, time in departure_times.items() if time <= swarm.now]:
            del departure_times[key]
            swarm.remove_node(key)
            if case == "churn":
                swarm.add_node()
        samples.append(swarm.advance_time())
    shares, limit = [capacity / limit for capacity, limit in samples], sum(limit for _, limit in samples) * TICK_S
    return {
        "share_first_30_min": statistics.fmean(shares[: 1800 // TICK_S]),
        "share_first_hour": statistics.fmean(shares[: 3600 // TICK_S]),
        "share_second_hour": statistics.fmean(shares[3600 // TICK_S :]),
        "min_share": min(shares),
        "lost_steps": sum(1 - share for share in shares) * TICK_S / STEP_S,
        "move_count": swarm.move_count,
        "steps_with_moves": len(swarm.move_steps),
        "unsaved_share": swarm.unsaved_hops / limit / STAGE_COUNT,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=["stage_loss", "time_zone", "churn", "calm"])
    parser.add_argument("--replica-count", type=int, default=120)
    parser.add_argument("--seed-count", type=int, default=3)
    arguments = parser.parse_args()
    for case in arguments.cases:
        results = [simulate_case(case, arguments.replica_count, seed) for seed in range(arguments.seed_count)]
        means = {key: round(statistics.fmean(result[key] for result in results), 4) for key in results[0]}
        print(json.dumps({"case": case, **means}), flush=True)


if __name__ == "__main__":
    main()
