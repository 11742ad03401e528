"""Simulate the production Router and wiring on queues without tensors, and compare routing policies.

    python benchmarks/alternatives/routing.py --stage-count 24 --uneven

A replica has a compute queue and an uplink, which sends in order of arrival; --order sets that of the passes.
The default times are those of `small` at 40 Mbps on a CPU with bf16, and --compute-factor 4 makes it compute-bound.
Averaging and audits are left out, so 100% is the limit of the slowest stage.
"""

import argparse
import heapq
import itertools
import random
import statistics

from swarmpipe.coordinator.supervisor.wiring import sample_wiring
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import ForwardAck
from swarmpipe.worker.pipeline.feeder import MAX_LOCAL_QUEUE
from swarmpipe.worker.pipeline.routing import Router

FORWARD_S, BACKWARD_S, SEND_S, LAB_RTT_S = 0.004, 0.011, 0.017, 0.05
BACKWARD, FORWARD = 0, 1


class Window:
    """The window of 0.2.0, which a single replica on the path could steer with a false report.

    Link delay must be hidden, but queues only age gradients. So the window follows the ratio of queueing time to
    service time that the hops report, not the round trip.
    """

    MIN_GAIN = 0.2
    MAX_FAST_GROWTH = 8  # microbatches a round trip
    FAIRNESS = 0.3  # an additive increase, which equalizes the windows of different replicas

    def __init__(self, stage_count: int, queue_factor: float, max_size: int) -> None:
        self.size = min(max_size, stage_count + 2.0)
        self._max_size = max_size
        self._queue_factor = queue_factor

    def record_completion(self, queue_s: float, service_s: float, in_flight_count: int) -> None:
        error = max(-1.0, 1 - queue_s / max(self._queue_factor * service_s, 1e-6))
        # Without queues a small window doubles each round trip. A large one would overshoot by whole queues.
        gain = max(self.MIN_GAIN, min(error, self.MAX_FAST_GROWTH / self.size), -error / 2)
        change = gain * error + self.FAIRNESS / self.size
        if change < 0 or in_flight_count >= 0.75 * self.size:
            self.size = min(self._max_size, max(1.0, self.size + change))


def list_available(router, now):
    return [successor for successor in router.successors.values() if successor.is_available(now)]


def choose_from_sample(count, key):
    def choose(router, now):
        available = list_available(router, now)
        return min(random.sample(available, min(count, len(available))), key=key, default=None)

    return choose


POLICIES = {
    "random": choose_from_sample(1, id),
    "fewest unacknowledged of 2": choose_from_sample(2, lambda s: len(s.send_times)),
    "least latency of 2": choose_from_sample(2, lambda s: (len(s.send_times) + 1) * s.latency.value),
    "least open work (production)": lambda router, now: router.choose_successor(now, ()),
    "least open work plus latency": choose_from_sample(
        3, lambda s: (s.open_count + len(s.send_times) + 1) * s.service_s + s.latency.value
    ),
}


class Clock:
    """Runs generators. One yields a delay in seconds, or a function that takes its continuation."""

    def __init__(self):
        self.now, self._events, self._numbers = 0.0, [], itertools.count()

    def start(self, process, delay_s=0.0):
        heapq.heappush(self._events, (self.now + delay_s, next(self._numbers), process))

    def run_until(self, end_s):
        while self.now < end_s:
            self.now, _, process = heapq.heappop(self._events)
            if callable(request := next(process, None)):
                request(process)
            elif request is not None:
                self.start(process, request)


class Server:
    def __init__(self, clock, order="backward"):
        self.clock, self.queues, self.is_busy, self.order = clock, ([], []), False, order

    def serve(self, priority, duration_s):
        """Return the time spent queued."""
        start_s = self.clock.now
        if self.is_busy:
            yield self.queues[priority].append
        self.is_busy, queue_s = True, self.clock.now - start_s
        yield duration_s
        preferred = {"backward": BACKWARD, "forward": FORWARD, "alternate": 1 - priority}[self.order]
        if waiting := self.queues[preferred] or self.queues[1 - preferred]:
            self.clock.start(waiting.pop(0))
        else:
            self.is_busy = False
        return queue_s


class Replica:
    def __init__(self, clock, is_slow, is_end, arguments):
        self.compute, self.uplink, self.open_count = Server(clock, arguments.order), Server(clock), 0
        self.slowdown, self.send_s = (3, 4 * SEND_S) if is_slow else (1, SEND_S)
        self.slowdown *= arguments.compute_factor
        self.rtt_s = random.uniform(0.12 if is_slow else 0.05, 0.2) if arguments.uneven else 0.1
        self.service_s = max((FORWARD_S + BACKWARD_S) * self.slowdown, self.send_s * (1 if is_end else 2))
        self.router = Router(random.Random(random.random()), 0.6, 1.0)

    def run_pass(self, priority, duration_s):
        return self.compute.serve(priority, duration_s * self.slowdown * random.uniform(0.8, 1.2))


class Swarm:
    def __init__(self, arguments, policy, queue_factor):
        self.clock, self.policy, self.completions = Clock(), policy, []
        stage_count, count = arguments.stage_count, arguments.replica_count
        self.replicas = [
            Replica(
                self.clock,
                arguments.uneven and i % count < count / 5,
                i // count in (0, stage_count - 1),
                arguments,
            )
            for i in range(stage_count * count)
        ]
        stages = [range(start, start + count) for start in range(0, len(self.replicas), count)]
        self.capacity = min(sum(1 / self.replicas[i].service_s for i in stage) for stage in stages)
        for senders, receivers in itertools.pairwise(stages):
            capacities = {i: 1 / self.replicas[i].service_s for i in receivers}
            for sender, successors in sample_wiring({}, senders, capacities, 6, 0.0, random.Random(0)).items():
                self.replicas[sender].router.set_successors([Contact(i, "", 0) for i in successors])
        for index in stages[0]:
            self.clock.start(self.feed(self.replicas[index], Window(stage_count, queue_factor, max_size=512)))

    def feed(self, replica, window):
        def run_microbatch():
            start_s = self.clock.now
            queue_s, service_s = yield from self.run_hop(replica, lambda: None)
            window.record_completion(queue_s, service_s, replica.open_count + 1)
            self.completions.append((self.clock.now, self.clock.now - start_s))

        while True:
            backlog = len(replica.compute.queues[FORWARD]) + len(replica.uplink.queues[FORWARD])
            if replica.open_count < window.size and backlog < MAX_LOCAL_QUEUE:
                self.clock.start(run_microbatch())
            yield 0.003

    def run_hop(self, replica, acknowledge):
        replica.open_count += 1
        queue_s, service_s = 0.0, replica.service_s
        if replica.router.successors:
            queue_s += yield from replica.run_pass(FORWARD, FORWARD_S)
            acknowledge()
            downstream = yield from self.exchange_activation(replica)
            queue_s, service_s = queue_s + downstream[0], service_s + downstream[1]
        else:
            acknowledge()
            yield (replica.rtt_s + LAB_RTT_S) / 2  # the claim
        queue_s += yield from replica.run_pass(BACKWARD, BACKWARD_S)
        replica.open_count -= 1
        return queue_s, service_s

    def exchange_activation(self, replica):
        clock, start_s = self.clock, self.clock.now
        while (successor := self.policy(replica.router, clock.now)) is None:
            yield 0.005 + (clock.now - start_s) / 4
        send_s, receiver = clock.now, self.replicas[successor.contact.node_id]
        delay_s = (replica.rtt_s + receiver.rtt_s) / 4
        successor.send_times.append(send_s)

        def deliver_ack(ack):
            successor.send_times.remove(send_s)
            replica.router.record_ack(successor, ack, send_s, clock.now)
            yield None

        queue_s = send_s - start_s + (yield from replica.uplink.serve(FORWARD, replica.send_s))
        yield delay_s
        downstream_queue_s, service_s = yield from self.run_hop(
            receiver,
            lambda: clock.start(deliver_ack(ForwardAck(True, receiver.open_count, receiver.service_s)), delay_s),
        )
        queue_s += yield from receiver.uplink.serve(FORWARD, receiver.send_s)
        yield delay_s
        replica.router.record_gradient(successor, clock.now - start_s)
        return queue_s + downstream_queue_s, service_s


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--stage-count", type=int, default=4)
    parser.add_argument("--replica-count", type=int, default=10)
    parser.add_argument("--uneven", action="store_true", help="a fifth has a third of the compute and 10 Mbps")
    parser.add_argument("--order", choices=["alternate", "backward", "forward"], default="alternate", help="of passes")
    parser.add_argument("--compute-factor", type=float, default=1.0, help="multiplies the time of each pass")
    parser.add_argument("--queue-factors", type=float, nargs="+", default=[1, 2, 4, 8])
    parser.add_argument("--duration-s", type=float, default=120)
    arguments = parser.parse_args()
    for name, policy in POLICIES.items():
        cells = []
        for queue_factor in arguments.queue_factors:
            random.seed(0)
            swarm = Swarm(arguments, policy, queue_factor)
            swarm.clock.run_until(arguments.duration_s)
            latencies = [latency for end_s, latency in swarm.completions if end_s > arguments.duration_s / 2]
            share = len(latencies) / (arguments.duration_s / 2) / swarm.capacity
            tail_s = statistics.quantiles(latencies, n=50)[-1]
            cells.append(f"{share:.0%}, {statistics.median(latencies):.2f} / {tail_s:.2f} s")
        print(f"| {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
