"""Load what record.py and the testbed wrote. Only the stored structs come from swarmpipe."""

import json
import math
import shutil
import sqlite3
import struct
import tempfile
from collections import Counter, defaultdict
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from swarmpipe.runlog import entries


@dataclass
class Findings:
    """How often each rule was evaluated, and its violations."""

    counts: Counter = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    measurements: dict[str, float] = field(default_factory=dict)

    def require(self, rule: str, condition: object, detail: str) -> None:
        self.counts[rule] += 1
        if not condition:
            self.violations[rule].append(detail)

    def add_measurement(self, name: str, value: float) -> None:
        self.measurements[name] = self.measurements.get(name, 0) + value


@dataclass
class Step:
    entry: entries.StepSaved
    records: list[entries.StageRecord]
    leader_index: int
    flagged_ids: frozenset[int]  # at this entry's position in the log
    lease_steps: dict[int, int]  # of this step's batches: the saved step at the latest lease before this entry

    def list_updates(self) -> list[tuple[int, entries.NodeWork, entries.SavedUpdate]]:
        return [(r.stage_index, work, update) for r in self.records for work in r.work for update in work.updates]


def read_lines(path: Path) -> list[dict]:
    """Skip lines that a SIGKILL left incomplete."""
    events = []
    for line in path.read_bytes().splitlines() if path.exists() else []:
        try:
            events.append(msgspec.json.decode(line))
        except msgspec.DecodeError:
            continue
    return events


def read_archive(directory: Path) -> tuple[list[bytes], dict[bytes, bytes]]:
    """Read a copy, because opening an SQLite file changes it."""
    with tempfile.TemporaryDirectory() as copy:
        for path in directory.glob("archive.sqlite*"):
            shutil.copy(path, copy)
        with closing(sqlite3.connect(Path(copy, "archive.sqlite"))) as database:
            rows = database.execute("SELECT data FROM entries ORDER BY entry_index").fetchall()
            return [data for (data,) in rows], dict(database.execute("SELECT digest, data FROM blobs"))


def unpack_path(packed_hex: str) -> tuple[int, ...]:
    return struct.unpack(f"<{len(packed_hex) // 8}I", bytes.fromhex(packed_hex))


def select_events(events: list[dict], kind: str) -> list[dict]:
    return [event for event in events if event["event"] == kind]


class Recording:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        run = directory / "run"
        history = read_lines(run / "history.jsonl") + read_lines(directory / "history.jsonl")
        self.history = sorted(history, key=lambda event: event["time"])
        self.calls = read_lines(directory / "commands.jsonl")
        self.plans = {event["name"]: event for event in select_events(self.history, "planned")}
        self.names = {event["node_id"]: event["name"] for event in select_events(self.history, "identity")}
        self.worker_events = {path.name: read_lines(path / "events.jsonl") for path in run.glob("workers/*")}
        for name, events in self.worker_events.items():
            self.names |= {event["node_id"]: name for event in select_events(events, "registered")}
        coordinators = sorted(run.glob("lab/coordinator-*"))
        self.coordinator_events = {path.name: read_lines(path / "events.jsonl") for path in coordinators}
        self.archives = {path.name: read_archive(path) for path in coordinators if (path / "archive.sqlite").exists()}
        self.log = [entries.decode_entry(data) for data in max((log for log, _ in self.archives.values()), key=len)]
        self.config = self.log[0].config
        self.steps = self._list_steps()
        self.save_times: dict[int, float] = defaultdict(lambda: math.inf)  # when a coordinator first knew of the step
        for events in self.coordinator_events.values():
            for event in select_events(events, "step_saved"):
                self.save_times[event["step"]] = min(self.save_times[event["step"]], event["time"])
        for step in reversed(range(len(self.steps) - 1)):  # a coordinator that replays its log records no event
            self.save_times[step] = min(self.save_times[step], self.save_times[step + 1])

    def _list_steps(self) -> list[Step]:
        blobs = {digest: data for _, stored in self.archives.values() for digest, data in stored.items()}
        steps, flagged_ids, lease_steps, leader_index = [], set(), {}, 0
        for entry in self.log:
            match entry:
                case entries.RolesAssigned():
                    leader_index = entry.leader_index
                case entries.NodesFlagged():
                    flagged_ids |= {flag.node_id for flag in entry.flags}
                case entries.FlagOverturned():
                    flagged_ids.discard(entry.node_id)
                case entries.BatchesLeased():
                    lease_steps |= dict.fromkeys(entry.batch_ids, len(steps) - 1)
                case entries.StepSaved():
                    records = [msgspec.msgpack.decode(blobs[d], type=entries.StageRecord) for d in entry.record_digests]
                    step = Step(entry, records, leader_index, frozenset(flagged_ids), {})
                    for _, _, update in step.list_updates():
                        step.lease_steps |= {b: lease_steps[b] for b in update.batch_ids if b in lease_steps}
                    steps.append(step)
        return steps

    def get_host(self, node_id: int) -> str:
        return self.plans[self.names[node_id]]["host_id"]

    def list_wiped_hosts(self, step: int, stage_index: int) -> set[str]:
        """Return the hosts of the step's holders whose disks the testbed wiped after its parent was saved."""
        since = self.save_times[step - 1] if step else 0
        wiped = {event["name"] for event in select_events(self.history, "wiped") if event["time"] > since}
        holder_ids = [holder.node_id for holder in self.steps[step].records[stage_index].holders]
        return {self.get_host(node_id) for node_id in holder_ids if self.names[node_id] in wiped}

    def is_cheater(self, name: str) -> bool:
        return self.plans[name]["strategy"] is not None

    def list_flags(self) -> list[entries.Flag]:
        return [flag for entry in self.log if isinstance(entry, entries.NodesFlagged) for flag in entry.flags]

    def list_flagged_ids(self) -> set[int]:
        """Return the nodes that are flagged at the end of the log."""
        flagged_ids = set()
        for entry in self.log:
            if isinstance(entry, entries.NodesFlagged):
                flagged_ids |= {flag.node_id for flag in entry.flags}
            elif isinstance(entry, entries.FlagOverturned):
                flagged_ids.discard(entry.node_id)
        return flagged_ids

    def list_faults(self) -> list[tuple[dict, float]]:
        """Return each fault and its end time."""
        end_times = {event["event_index"]: event["time"] for event in select_events(self.history, "event_ended")}
        starts = select_events(self.history, "event_started")
        return [(fault, end_times.get(fault["event_index"], fault["time"])) for fault in starts]

    def list_disruptions(self) -> list[tuple[dict, float]]:
        """Return the faults other than the arrivals and departures of workers, which never end."""
        return [(fault, time) for fault, time in self.list_faults() if fault["action"] not in ("join", "leave", "kill")]

    def get_calm_time(self) -> float:
        return max((end_time for _, end_time in self.list_disruptions()), default=0.0)

    def get_stop_time(self) -> float:
        return select_events(self.history, "stopped")[-1]["time"]

    def select_calls(self, kind: str) -> list[dict]:
        """Return the successful commands of one kind, in order."""
        return [call for call in self.calls if call["kind"] == kind and call["exit_code"] == 0]


def parse_rows(call: dict) -> list[dict]:
    return [json.loads(line) for line in call["stdout"].splitlines()]
