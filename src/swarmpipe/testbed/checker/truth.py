"""What the testbed really did: each node's host and role, and when it was stopped, wiped or partitioned."""

import math
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.runlog.entries import Entry, NodesAdmitted
from swarmpipe.testbed.history import STORE_ACTION_PREFIX, Record, read_history
from swarmpipe.testbed.layout import Manifest
from swarmpipe.testbed.plan import create_plan

# An injected fault takes effect shortly after its record, and the clocks of two test machines differ slightly.
TIME_TOLERANCE_S = 1.5
CONDITION_ACTIONS = ("partition", "cut_links", "throttle", "fill_disk", "slow_disk")
INTERVAL_ENDS = {"started": ("killed", "paused"), "resumed": ("paused",)}


@dataclass
class Interval:
    start: float
    end: float = math.inf

    def covers(self, start: float, end: float) -> bool:
        return self.start + TIME_TOLERANCE_S <= start and end <= self.end - TIME_TOLERANCE_S

    def overlaps(self, start: float, end: float) -> bool:
        return self.start - TIME_TOLERANCE_S <= end and start <= self.end + TIME_TOLERANCE_S


@dataclass(kw_only=True)
class Fault(Interval):
    name: str
    cause: str  # "killed", which includes an exit, "paused", or the action of an event

    @property
    def is_temporary(self) -> bool:
        return self.end < math.inf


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
        self.latest_ids: dict[str, int] = {}
        self.start_times: dict[str, float] = {}  # the latest
        self.stop_time = 0.0
        self.faults: list[Fault] = []
        self._faults_by_name: defaultdict[str, list[Fault]] = defaultdict(list)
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
                self.add_worker(node.node_id, node.account.partition(".")[0])

    def is_recorded(self, name: str) -> bool:
        """Return whether the directory has the files of the node's machine."""
        return self.nodes[name].machine_index not in self.manifest.missing_machine_indices

    def is_worker_recorded(self, node_id: int) -> bool:
        return node_id in self.names and self.is_recorded(self.names[node_id])

    def is_cheater(self, node_id: int) -> bool:
        return self.get_strategy(node_id) is not None

    def is_honest(self, node_id: int) -> bool:
        """False if that is unknown."""
        return self.is_worker_recorded(node_id) and not self.is_cheater(node_id)

    def get_strategy(self, node_id: int) -> str | None:
        cheat = self.nodes[self.names[node_id]].cheat if node_id in self.names else None
        return cheat.strategy if cheat else None

    def describe_node(self, node_id: int) -> str:
        return f"node {node_id} ({self.get_strategy(node_id) or self.names.get(node_id)})"

    def list_faults(self, name: str, start: float, end: float) -> list[Fault]:
        return [fault for fault in self._faults_by_name[name] if fault.overlaps(start, end)]

    def has_referees(self, start: float, end: float) -> bool:
        """Return whether a referee had no fault from start to end."""
        names = [name for name, node in self.nodes.items() if node.role == "referee"]
        return any(not self.list_faults(name, start, end) for name in names)

    def list_reachable_coordinators(self, name: str, start: float, end: float) -> list[str]:
        """Return the coordinators that could exchange messages with this one at some time from start to end."""

        def is_unreachable(other: str) -> bool:
            faults = self._faults_by_name[other]
            if any(fault.cause in ("killed", "paused") and fault.covers(start, end) for fault in faults):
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
        self._update_faults(record)
        if event == "stopped":
            self.stop_time = time
        elif event == "started":
            self.start_times[name] = time
        elif event == "identity":
            self.add_worker(record["node_id"], name)
            self.latest_ids[name] = record["node_id"]
        elif event == "wiped":
            self.wipe_times[name].append(time)
            self.retired_ids.add(self.latest_ids.get(name, 0))
        elif event == "event_started" and record["action"] == "partition":
            self._partitions[record["event_index"]].update({target: Interval(time) for target in record["names"]})
        elif event == "event_ended" and record["action"] == "partition":
            for target in record["names"]:
                self._partitions[record["event_index"]][target].end = time
        elif event == "clock_started":  # a resumed launcher starts without partitions
            for targets in self._partitions.values():
                for interval in targets.values():
                    interval.end = min(interval.end, time)

    def _update_faults(self, record: Record) -> None:
        event, time, action = record["event"], record["time"], record.get("action")
        for name in record.get("names", [record["name"]] if "name" in record else []):
            cause = "killed" if event in ("exited", "leaving") else action or event
            if event in ("killed", "exited", "leaving", "paused") or (
                event == "event_started"
                and (action in CONDITION_ACTIONS or record["action"].startswith(STORE_ACTION_PREFIX))
            ):
                self.faults.append(Fault(time, name=name, cause=cause))
                self._faults_by_name[name].append(self.faults[-1])
            for fault in self._faults_by_name[name]:
                if fault.cause in INTERVAL_ENDS.get(event, ()) or (event, action) == ("event_ended", fault.cause):
                    fault.end = min(fault.end, time)
