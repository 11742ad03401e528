"""The joined summaries of all machines: who cheated, which faults were injected, and what each node saw and stored."""

import math
from collections import Counter, defaultdict, namedtuple

import msgspec

from benchmarks.independent_check.summarize import decode_rows, decompress_value

MAX_EXAMPLE_COUNT = 5
CLOCK_TOLERANCE_S = 0.1  # between machines

HopRow = namedtuple("HopRow", "stage lease_step predecessor_id successor_id forward_step backward_step")
Store = namedtuple("Store", "entries records files evidence")


class Findings:
    def __init__(self):
        self.counts, self.violation_counts, self.examples = Counter(), Counter(), defaultdict(list)

    def require(self, condition, rule, *details):
        if not condition:
            self.violation_counts[rule] += 1
            if len(self.examples[rule]) < MAX_EXAMPLE_COUNT:
                self.examples[rule].append(details)


class Observations:
    def __init__(self, summaries):
        self.history, self.names, self.stores = [], {}, {}
        self.stored_times, self.applied = {}, []
        self.save_events, self.convictions = defaultdict(list), {}
        self.checkpoints, self.forgeries = defaultdict(set), defaultdict(lambda: defaultdict(list))
        self.hops = defaultdict(list)  # by batch id and node id
        summaries = list(map(msgspec.msgpack.decode, summaries))
        self.period = max(period for _, period, _ in summaries)
        self.tolerance_s = CLOCK_TOLERANCE_S if len(summaries) > 1 else 0.002
        for facts, period, hops in summaries:
            self.add_facts(decompress_value(facts))
            self.add_hops(decompress_value(hops), period)
        self.history.sort(key=lambda event: event["time"])
        self.plans = {event["name"]: event for event in self.list_events("planned")}
        self.names |= {event["node_id"]: event["name"] for event in self.list_events("identity")}
        self.wipe_times = {event["name"]: event["time"] for event in self.list_events("wiped")}
        self.save_times = {step: min(time for time, _ in events) for step, events in self.save_events.items()}
        self.coordinator_names = [name for name, plan in self.plans.items() if plan["role"] == "coordinator"]

    def add_facts(self, facts):
        origin_time, self.is_simulated = facts["origin_time"], facts["is_simulated"]
        self.history += facts["history"]
        self.names |= facts["names"]
        self.applied += facts["applied"]
        for kind, name, subject, time in facts["lab_events"]:
            if kind == "step_saved":
                self.save_events[subject].append((time, name))
            else:
                self.convictions[subject] = min(time, self.convictions.get(subject, math.inf))
        for step, root, times in facts["stored"]:
            self.stored_times.update({(node_id, step, root): origin_time + ms / 1000 for node_id, ms in times})
        for root, names in facts["checkpoints"].items():
            for name in names:
                self.checkpoints[name].add(root)
        for node_id, value, field, columns in facts["forgeries"]:
            for key, saved_step in decode_rows(columns):
                self.forgeries[node_id][field, key].append((value, saved_step))
        for name, store in facts["stores"].items():
            files = {tuple(key): origin_time + ms / 1000 for *key, ms in decode_rows(store["files"])}
            entries = set(decode_rows(store["entries"]))
            self.stores[name] = Store(entries, set(store["records"]), files, set(store["evidence"]))

    def add_hops(self, nodes, period):
        for node_id, stage, columns in nodes:
            for index, lease, predecessor_id, successor_id, has_backward, forward, backward in decode_rows(columns):
                if not index * period % self.period:
                    steps = lease + forward, lease + backward if has_backward else None
                    self.hops[index * period, node_id].append(
                        HopRow(stage, lease, predecessor_id, successor_id, *steps)
                    )

    def list_events(self, kind):
        return [event for event in self.history if event["event"] == kind]

    def get_plan(self, node_id):
        """Return None if the summary of the node's machine is missing."""
        return self.plans.get(self.names.get(node_id))

    def get_strategy(self, node_id):
        return (self.get_plan(node_id) or {}).get("strategy")

    def is_honest(self, node_id):
        return bool(self.get_plan(node_id)) and not self.get_strategy(node_id)

    def was_wiped(self, node_id):
        return self.names.get(node_id) in self.wipe_times

    def may_forfeit(self, node_id):
        """Return whether the node ran with `--forfeit-audits`, after its owner restored an old directory."""
        names = {event["name"] for event in self.list_events("forfeit_allowed")}
        return self.names.get(node_id) in names

    def list_outages(self, name):
        """Return the intervals in which the process was killed or paused."""
        intervals = []
        for event in (event for event in self.history if event.get("name") == name):
            is_down = bool(intervals) and intervals[-1][1] == math.inf
            if event["event"] in ("killed", "exited", "paused") and not is_down:
                intervals.append([event["time"], math.inf])
            elif event["event"] in ("started", "resumed") and is_down:
                intervals[-1][1] = event["time"]
        return intervals

    def list_partitions(self):
        """Return the isolated names of each partition, and the interval in which all machines enforced it."""
        partitions = defaultdict(lambda: [set(), -math.inf, math.inf])
        for event in (event for event in self.history if event.get("action") == "partition"):
            partition = partitions[event["event_index"]]
            partition[0].update(event["names"])
            if event["event"] == "event_started":
                partition[1] = max(partition[1], event["time"])
            else:
                partition[2] = min(partition[2], event["time"])
        return list(partitions.values())
