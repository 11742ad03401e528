"""The production router, wiring and window on bare queues with the long passes of 20b, for fleets of any size.

    python -m benchmarks.alternatives.fleet_routing --stage-count 24 --replica-count 40

Every stage has the machines of scenarios/emulated_fleet.toml, so placement plays no part. Rounds and audits only
reduce each machine's rates. The result is the share of the machines' capacities that carries hops.
"""

import argparse
import heapq
import itertools
import json
import random
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from swarmpipe.config.defaults import create_config
from swarmpipe.config.flow import get_window_size
from swarmpipe.coordinator.supervisor.flow_control import PACING_GAIN
from swarmpipe.coordinator.supervisor.wiring import compute_shares, sample_wiring
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import ForwardAck
from swarmpipe.testbed.projection import read_fleet
from swarmpipe.worker.pipeline.routing import Router
from swarmpipe.worker.pipeline.scheduler import UPLINK_BURST_STEPS

CONFIG = create_config({"model": "20b", "stage_count": 24})
CHUNK_COUNT, STEP_S, LINK_S = CONFIG.pipeline.sequence_chunk_count, CONFIG.optimizer.step_interval_s, 0.0625
HOP_GFLOP, HOP_MEGABITS, CODEC_S, ROUND_MEGABITS = 11_000, 113, 0.08, 3000
TOKEN_COUNT = 2e11


class Clock:
    def __init__(self):
        self.now, self._events, self._numbers = 0.0, [], itertools.count()

    def call_at(self, time, function, *arguments):
        heapq.heappush(self._events, (max(time, self.now), next(self._numbers), function, arguments))

    def run_until(self, end_time):
        while self._events and self._events[0][0] < end_time:
            self.now, _, function, arguments = heapq.heappop(self._events)
            function(*arguments)


class Hop:
    def __init__(self, replica, previous, now):
        self.replica, self.previous, self.next, self.start_time = replica, previous, None, now
        self.release_time = 0.0


class Replica:
    """A pass is a third of a hop. Weight gradients run in idle time, or once two are waiting."""

    def __init__(self, swarm, node_id, stage_index, profile):
        self.swarm, self.clock, self.node_id, self.stage_index = swarm, swarm.clock, node_id, stage_index
        self.name = f"{profile.gflops:g}/{profile.upload_mbps:g}"
        self.compute_s, self.upload_s = HOP_GFLOP / profile.gflops + CODEC_S, HOP_MEGABITS / profile.upload_mbps
        self.slot_s = self.upload_s / max(0.55, 0.85 - ROUND_MEGABITS / profile.upload_mbps / STEP_S / 1.5)
        self.service_s = max(self.compute_s, self.slot_s)
        self.router = Router(swarm.random, 8.0, 3 * STEP_S)
        self.jobs, self.is_busy, self.slice_count, self.open_count, self.chunk_count = [], False, 0, 0, 0
        self.link_time = self.compute_time = self.uplink_time = self.release_time = 0.0
        self.window_size = self.rate = 0.0

    def create_ack(self):
        now = self.clock.now
        pass_count = (self.chunk_count + 0.5 * self.slice_count) / CHUNK_COUNT
        reserved_s = max(0.0, self.compute_time - now) + max(0.0, self.uplink_time - now - self.slot_s)
        wait_s = pass_count * self.compute_s / 4 + reserved_s + max(0.0, self.link_time - now)
        return ForwardAck(True, self.open_count, self.service_s, wait_s)

    def feed_pipeline(self):
        if self.open_count < self.window_size and self.chunk_count < 2 * CHUNK_COUNT:
            hop = Hop(self, None, self.clock.now)
            for index in range(CHUNK_COUNT):
                self.receive_chunk(hop, index)
            return self.clock.call_at(self.clock.now + 1 / self.rate, self.feed_pipeline)
        return self.clock.call_at(self.clock.now + 0.2 / self.rate, self.feed_pipeline)

    def receive_chunk(self, hop, index):
        """Indices from CHUNK_COUNT on belong to the gradient."""
        now = self.clock.now
        if index == 0:
            self.open_count += 1
            self.compute_time = max(self.compute_time, now - self.compute_s) + self.compute_s
            hop.release_time, hop.priority = self.uplink_time - UPLINK_BURST_STEPS * STEP_S, now - self.service_s
            self.uplink_time = max(self.uplink_time, now) + self.slot_s
            hop.candidates = self.router.sample_successors(now, ())
            for item in hop.candidates:
                self.router.record_load(item, self.swarm.replicas[item.contact.node_id].create_ack(), now)
        if index % CHUNK_COUNT == 0:
            self.chunk_count += CHUNK_COUNT
            hop.priority = now if index else hop.priority
        self.clock.call_at(hop.release_time, self.queue_job, (hop.priority, index, id(hop), hop))

    def queue_job(self, job):
        heapq.heappush(self.jobs, job)
        self.start_job()

    def start_job(self):
        if self.is_busy or not (self.jobs or self.slice_count):
            return
        self.is_busy, end_time = True, self.clock.now + self.compute_s / 3 / CHUNK_COUNT
        is_blocked = self.jobs and self.jobs[0][1] == CHUNK_COUNT and self.slice_count > CHUNK_COUNT
        if is_blocked or not self.jobs:
            self.slice_count -= 1
            return self.clock.call_at(end_time, self.finish_job, None, 0)
        _, index, _, hop = heapq.heappop(self.jobs)
        return self.clock.call_at(end_time, self.finish_job, hop, index)

    def finish_job(self, hop, index):
        self.is_busy = False
        if hop:
            self.chunk_count -= 1
            (self.finish_forward if index < CHUNK_COUNT else self.finish_backward)(hop, index)
        self.start_job()

    def finish_forward(self, hop, index):
        now, is_complete = self.clock.now, index == CHUNK_COUNT - 1
        if self.router.successors:
            if index == 0:
                hop.successor, hop.send_time = self.router.choose_successor(now, (), hop.candidates), now
                hop.successor = hop.successor or hop.candidates[0]
                self.router.record_assignment(hop.successor)
                hop.next = Hop(self.swarm.replicas[hop.successor.contact.node_id], hop, now)
            self.send_chunk(hop.next, index)
        elif is_complete:
            for later_index in range(CHUNK_COUNT, 2 * CHUNK_COUNT):
                self.receive_chunk(hop, later_index)
        if is_complete and (sender := hop.previous):
            sender.replica.router.record_ack(sender.successor, self.create_ack(), now, now)

    def finish_backward(self, hop, index):
        if hop.previous:
            self.send_chunk(hop.previous, index)
        if index < 2 * CHUNK_COUNT - 1:
            return
        self.open_count, self.slice_count = self.open_count - 1, self.slice_count + CHUNK_COUNT
        self.swarm.hop_counts[self.name] += 1
        if sender := hop.previous:
            sender.replica.router.record_gradient(sender.successor, self.clock.now - sender.send_time)
        else:
            self.swarm.round_trips.append(self.clock.now - hop.start_time)

    def send_chunk(self, hop, index):
        self.link_time = max(self.link_time, self.clock.now) + self.upload_s / 2 / CHUNK_COUNT
        self.clock.call_at(self.link_time + LINK_S, hop.replica.receive_chunk, hop, index)


class Swarm:
    def __init__(self, arguments):
        self.clock, self.random = Clock(), random.Random(arguments.seed)
        self.hop_counts, self.round_trips, node_ids = Counter(), [], itertools.count()
        profiles = [p for p in read_fleet(arguments.fleet) for _ in range(round(p.fraction * arguments.replica_count))]
        stages = [[Replica(self, next(node_ids), i, item) for item in profiles] for i in range(arguments.stage_count)]
        self.replicas = {replica.node_id: replica for stage in stages for replica in stage}
        capacity = sum(1 / replica.service_s for replica in stages[0])
        capacities = {key: len(profiles) / capacity / replica.service_s for key, replica in self.replicas.items()}
        for senders, receivers in itertools.pairwise([item.node_id for item in stage] for stage in stages):
            sender_capacities = {} if arguments.equal_degrees else capacities
            receiver_capacities = {key: capacities[key] for key in receivers}
            wiring = sample_wiring({}, senders, receiver_capacities, 6, 0.0, self.random, (), sender_capacities)
            for key, shares in compute_shares(wiring, capacities).items():
                contacts = [Contact(node_id, "", 0) for node_id in wiring[key]]
                self.replicas[key].router.set_successors(contacts, () if arguments.equal_shares else shares)
        service_s, link_s = len(stages) * len(profiles) / capacity, 2 * LINK_S * (len(stages) - 1)
        config = CONFIG.replace_values(critical_batch_tokens=10**9, queue_factor=arguments.queue_factor)
        window_size = get_window_size(config, capacity, service_s, link_s, TOKEN_COUNT)
        window_size = arguments.worker_window * len(self.replicas) or window_size
        for replica in stages[0]:
            replica.window_size, replica.rate = (
                window_size / capacity / replica.service_s,
                PACING_GAIN / replica.service_s,
            )
            self.clock.call_at(self.random.uniform(0, replica.service_s), replica.feed_pipeline)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--fleet", type=Path, default=Path("scenarios/emulated_fleet.toml"))
    parser.add_argument("--stage-count", type=int, default=8)
    parser.add_argument("--replica-count", type=int, default=20)
    parser.add_argument("--queue-factor", type=float, default=1.0)
    parser.add_argument("--worker-window", type=float, default=0, help="microbatches a worker, in place of the rule")
    parser.add_argument("--equal-shares", action="store_true", help="as in 0.5.0")
    parser.add_argument("--equal-degrees", action="store_true", help="as in 0.5.0")
    parser.add_argument("--duration-s", type=float, default=600)
    parser.add_argument("--seed", type=int, default=0)
    swarm = Swarm(arguments := parser.parse_args())
    swarm.clock.run_until(arguments.duration_s / 2)
    swarm.hop_counts.clear()
    swarm.round_trips.clear()
    swarm.clock.run_until(arguments.duration_s)
    limits = defaultdict(float)
    for replica in swarm.replicas.values():
        limits[replica.name] += arguments.duration_s / 2 / replica.service_s
    result = {
        "share": round(swarm.hop_counts.total() / sum(limits.values()), 3),
        "round_trip_s": np.percentile(swarm.round_trips, [50, 98]).round().tolist(),
        **{name: round(swarm.hop_counts[name] / limit, 2) for name, limit in limits.items()},
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
