"""Reduces the nodes' event files, in parallel and in one pass each, to totals whose size is independent of the hops."""

import bisect
import math
import re
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.forgeries import Forgery
from swarmpipe.testbed.history import Record, iterate_records
from swarmpipe.testbed.layout import get_node_directory
from swarmpipe.testbed.parallel import map_in_parallel

LATENCY_BUCKET_RATIO = 1.01
MIN_NODES_PER_PROCESS = 16


class Cheating(msgspec.Struct):
    operation_count: int = 0
    first_time: float | None = None
    forgeries: set[Forgery] = set()


class Activity(msgspec.Struct):
    """The totals of any set of nodes."""

    # Each value is a sum by key: hops by lease step, latency bucket, reason, kind of compute or message type.
    counters: dict[str, dict[int | str, int | float]] = {}
    # (successor id, the next time at which any fault ends) -> time of the last microbatch routed to the successor
    last_routed: dict[tuple[int, float], float] = {}
    # Seconds from a "join", a "rejoin" or a partition's "heal" to the next complete hop; None if there is none.
    waits: list[tuple[str, float | None]] = []
    cheating: dict[int, Cheating] = {}  # by node id

    def add_counts(self, counter_name: str, counts: dict[int | str, float] | Counter[int] | Counter[str]) -> None:
        counter = self.counters.setdefault(counter_name, {})
        for key, count in counts.items():
            counter[key] = counter.get(key, 0) + count

    def get_counts(self, counter_name: str) -> dict[int | str, float]:
        return dict(sorted(self.counters.get(counter_name, {}).items()))


class NodeTask(msgspec.Struct):
    path: Path
    is_honest: bool
    start_times: list[float]
    marks: list[tuple[float, str]]  # (time, kind of wait), in order
    recovery_times: list[float]  # in order, ending with infinity


def merge_activities(activities: Iterable[Activity]) -> Activity:
    total = Activity()
    for activity in activities:
        for counter_name, counts in activity.counters.items():
            total.add_counts(counter_name, counts)
        for key, routed_time in activity.last_routed.items():
            total.last_routed[key] = max(routed_time, total.last_routed.get(key, 0))
        total.waits += activity.waits
        total.cheating |= activity.cheating
    return total


def summarize_node(task: NodeTask) -> Activity:
    activity, marks = Activity(), deque(task.marks)
    hops: defaultdict[int, set[int]] = defaultdict(set)  # batch ids by lease step
    forward_times: dict[int, float] = {}
    latencies: Counter[int] = Counter()
    dropped_hops: Counter[str] = Counter()
    dropped_updates: Counter[str] = Counter()
    usages: dict[int, Record] = {}  # the last cumulative record of each process
    for record in iterate_records(task.path):
        event, event_time = record["event"], record["time"]
        if event == "routed":
            recovery_time = task.recovery_times[bisect.bisect(task.recovery_times, event_time)]
            activity.last_routed[record["successor_id"], recovery_time] = event_time
        elif event == "forward":
            hops[record["lease_step"]].add(record["batch_id"])
            if record["stage_index"] == 0:
                forward_times[record["batch_id"]] = event_time
        elif event == "backward":
            hops[record["lease_step"]].add(record["batch_id"])
            if (forward_time := forward_times.pop(record["batch_id"], None)) is not None:
                latencies[round(math.log(max(event_time - forward_time, 1e-6), LATENCY_BUCKET_RATIO))] += 1
            while marks and marks[0][0] <= event_time:
                mark_time, kind = marks.popleft()
                activity.waits.append((kind, event_time - mark_time))
        elif event == "hop_dropped":
            dropped_hops[generalize_reason(record["reason"])] += 1
        elif event == "updates_dropped":
            dropped_updates[record["reason"]] += len(record["sequences"])
        elif event == "usage":
            usages[bisect.bisect(task.start_times, event_time)] = record
        elif event == "cheated":
            _record_cheat(activity.cheating.setdefault(record["node_id"], Cheating(first_time=event_time)), record)
    if task.is_honest:  # The run refuses a flagged cheater after its restart.
        activity.waits += [(kind, None) for _, kind in marks]
        activity.add_counts("honest_hops", {lease_step: len(batch_ids) for lease_step, batch_ids in hops.items()})
    activity.add_counts("latencies", latencies)
    activity.add_counts("dropped_hops", dropped_hops)
    activity.add_counts("dropped_updates", dropped_updates)
    for usage in usages.values():
        is_referee = task.path.parent.name.startswith("referee")
        activity.add_counts("referee_compute_s" if is_referee else "compute_s", usage.get("compute_s", {}))
        activity.add_counts("core_s", usage.get("core_s", {}))
        activity.add_counts("referee_sent_bytes" if is_referee else "sent_bytes", usage.get("sent_bytes", {}))
    return activity


def generalize_reason(reason: str) -> str:
    """Replace the ids and values in an error message, so that equal causes count together."""
    return re.sub(r"\d+", "N", reason)


def _record_cheat(cheating: Cheating, record: Record) -> None:
    cheating.operation_count += 1
    if record.get("value"):
        cheating.forgeries.add(msgspec.convert(record, Forgery))


def summarize_machine(directory: Path, history: Sequence[Record]) -> Activity:
    """Summarize the events of every worker and referee that history names."""
    tasks: dict[str, NodeTask] = {}
    recovery_times = [record["time"] for record in history if record["event"] == "event_ended"] + [math.inf]
    running_names: set[str] = set()
    is_clock_started = False
    for record in history:
        event, name = record["event"], record.get("name", "")
        if event == "planned" and record["role"] in ("worker", "referee"):
            path = get_node_directory(directory, name) / EVENTS_FILE_NAME
            tasks[name] = NodeTask(path, record["strategy"] is None, [], [], recovery_times)
        elif event in ("clock_started", "stopped"):
            is_clock_started = event == "clock_started"
        elif event == "started" and name in tasks:
            task = tasks[name]
            if name.startswith("worker-"):
                running_names.add(name)
                if is_clock_started:
                    task.marks.append((record["time"], "rejoin" if task.start_times else "join"))
            task.start_times.append(record["time"])
        elif event in ("killed", "leaving", "exited"):
            running_names.discard(name)
        elif event == "event_ended" and record["action"] == "partition":
            for running_name in running_names.intersection(record["names"]):
                tasks[running_name].marks.append((record["time"], "heal"))
    with map_in_parallel(summarize_node, list(tasks.values()), MIN_NODES_PER_PROCESS) as activities:
        return merge_activities(activities)
