"""What the testbed really did: each node's host and role, and when it was stopped, wiped or partitioned."""

import math
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.runlog.entries import Entry, NodesAdmitted
from swarmpipe.testbed.history import Record, read_history
from swarmpipe.testbed.layout import Manifest
from swarmpipe.testbed.plan import create_plan

# An injected fault takes effect shortly after its record, and the clocks of two test machines differ slightly.
TIME_TOLERANCE_S = 1.5
INTERVAL_ENDS = {"started": ("killed", "paused"), "resumed": ("paused",)}


@dataclass
class Interval:
    start: float
    end: float = math.inf

    def covers(self, start: float, end: float) -> bool:
        return self.start + TIME_TOLERANCE_S <= start and end <= self.end - TIME_TOLERANCE_S

    def overlaps(self, start: float, end: float) -> bool:
        return self.start - TIME_TOLERANCE_S <= end and start <= self.end + TIME_TOLERANCE_S


class GroundTruth:
    def __init__(self, directory: Path, manifest: Manifest) -> None:
        self.manifest = manifest
        plan = create_plan(manifest.scenario, len(manifest.addresses))
        self.nodes = plan.nodes
        self.coordinator_names = plan.get_names("coordinator")
        self.names: dict[int, str] = {}  # of the workers, by node id
        self.host_ids: dict[int, str] = {}
        self.wipe_times: defaultdict[str, list[float]] = defaultdict(list)
        self.retired_ids: set[int] = set()  # workers whose disk was wiped
        self._latest_ids: dict[str, int] = {}
        self._outages: defaultdict[tuple[str, str], list[Interval]] = defaultdict(list)  # by name and cause
        self._partitions: defaultdict[int, dict[str, Interval]] = defaultdict(dict)  # by event index and target
        for record in read_history(directory):
            self._add_record(record)

    def add_worker(self, node_id: int, name: str) -> None:
        if name in self.nodes and self.nodes[name].role == "worker":
            self.names[node_id], self.host_ids[node_id] = name, self.nodes[name].host_id

    def add_admitted_workers(self, entry: Entry) -> None:
        """The history lacks a worker whose machine is missing, or that was killed before its first event."""
        for node in entry.nodes if isinstance(entry, NodesAdmitted) else ():
            if node.node_id not in self.names:
                self.add_worker(node.node_id, node.account)

    def is_recorded(self, name: str) -> bool:
        """Return whether the directory has the files of the node's machine."""
        return self.nodes[name].machine_index not in self.manifest.missing_machine_indices

    def is_worker_recorded(self, node_id: int) -> bool:
        return node_id in self.names and self.is_recorded(self.names[node_id])

    def is_cheater(self, node_id: int) -> bool:
        return node_id in self.names and self.nodes[self.names[node_id]].cheat is not None

    def list_reachable_coordinators(self, name: str, start: float, end: float) -> list[str]:
        """Return the coordinators that could exchange messages with this one at some time from start to end."""

        def is_unreachable(other: str) -> bool:
            if any(
                outage.covers(start, end) for cause in ("killed", "paused") for outage in self._outages[other, cause]
            ):
                return True
            return any(
                inside in targets
                and targets[inside].covers(start, end)
                and not (outside in targets and targets[outside].overlaps(start, end))
                for targets in self._partitions.values()
                for inside, outside in ((name, other), (other, name))
            )

        return [other for other in self.coordinator_names if not is_unreachable(other)]

    def _add_record(self, record: Record) -> None:
        event, name, time = record["event"], record.get("name", ""), record["time"]
        if event == "identity":
            self.add_worker(record["node_id"], name)
            self._latest_ids[name] = record["node_id"]
        elif event == "wiped":
            self.wipe_times[name].append(time)
            self.retired_ids.add(self._latest_ids.get(name, 0))
        elif event in ("killed", "paused"):
            self._outages[name, event].append(Interval(time))
        elif event in INTERVAL_ENDS:
            for cause in INTERVAL_ENDS[event]:
                for outage in self._outages[name, cause]:
                    outage.end = min(outage.end, time)
        elif event == "event_started" and record["action"] == "partition":
            self._partitions[record["event_index"]].update({target: Interval(time) for target in record["names"]})
        elif event == "event_ended" and record["action"] == "partition":
            for target in record["names"]:
                self._partitions[record["event_index"]][target].end = time
        elif event == "clock_started":  # a resumed launcher starts without partitions
            for targets in self._partitions.values():
                for interval in targets.values():
                    interval.end = min(interval.end, time)
