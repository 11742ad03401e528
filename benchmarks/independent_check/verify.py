"""Checks the records that machine.py wrote on all machines. It imports nothing of swarmpipe.

python -m benchmarks.independent_check.verify NEW_DIRECTORY OUTPUT_DIRECTORY...

Prints a timeline and the violations, and exits with 1 if there is one.
"""

import csv
import gzip
import json
import re
import sys
import tarfile
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

from benchmarks.cross_check import CrossCheck
from benchmarks.independent_check.schedules import DAY_S, OPERATOR

MIN_REPORTED_GAP_S = 8
RESTART_SPREAD_S = 3  # between the machines, after a power loss
POLL_PREFIXES = ("status", "export", "invite")
FREQUENT_ENTRY_TYPES = (
    "RunCreated",
    "BatchesLeased",
    "HeldoutMeasured",
    "AuditsRecorded",
    "NodesAdmitted",
    "InviteCreated",
    "NodesDraining",
)


class RecordCheck(CrossCheck):
    def __init__(self, directory):
        super().__init__(directory)
        self.origin_time = min(event["time"] for event in self.events["machine_started"])
        self.commands = sorted(self.events["command"], key=lambda event: event["time"])
        self.subtract_clock_offsets()

    def subtract_clock_offsets(self):
        """Clocks drift by tens of milliseconds. A host's offset is at most its least delay in applying a step."""
        delays = defaultdict(list)
        for event in self.events["step_applied"]:
            delays[self.machines[event["node_id"]]["host_id"]].append(event["time"] - self.save_times[event["step"]])
        offsets = {host_id: min(values) for host_id, values in delays.items()}
        for node_id, root in self.stored_times:
            self.stored_times[node_id, root] -= offsets[self.machines[node_id]["host_id"]]

    def correct_times(self):
        """The schedules shift clocks only by whole days."""
        true_time = self.events["machine_started"][0]["time"]
        for events in self.events.values():
            for event in events:
                event["time"] -= round((event["time"] - true_time) / DAY_S) * DAY_S

    def list_replies(self, suffix):
        return [event for event in self.commands if event["command"].endswith(suffix) and not event["exit_status"]]

    def read_ledger_rows(self):
        return csv.DictReader(self.list_replies("--hops")[-1]["stdout"].splitlines())

    def check_polled_ledgers(self):
        """An export that starts after another has returned must not show less final credit, on any coordinator."""
        exports = []
        for event in self.list_replies("--format jsonl"):
            rows = map(json.loads, event["stdout"].splitlines())
            credit = Counter({row["node_id"]: row["final"] for row in rows})
            is_current = all(earlier <= credit for end_time, earlier in exports if end_time < event["start_time"])
            self.require(is_current, f"promise 4: final credit fell at {event['time'] - self.origin_time:.0f} s")
            exports.append((event["time"], credit))
        self.counts["polled ledgers"] = len(exports)

    def check_balances(self):
        """After the end of a run, each node's last polled balance is the sum of its hops, rounded down."""
        credit = Counter()
        for row in self.read_ledger_rows():
            credit[int(row["node_id"])] += float(row["credit"]) * (row["state"] == "final")
        rows = [json.loads(line) for line in self.list_replies("--format jsonl")[-1]["stdout"].splitlines()]
        for row in rows if not any(row["pending"] for row in rows) else ():
            self.require(abs(credit[row["node_id"]] - row["final_hops"]) < 1, f"promise 4: no hops sum to {row}")
            self.require(row["compensation"] <= row["unverified"], f"the compensation exceeds the loss in {row}")
            self.counts["summed balances"] += 1

    def check_polled_steps(self):
        statuses = []
        for event in self.list_replies("--json"):
            status = json.loads(event["stdout"])
            self.require(status["step"] <= self.step, f"promise 1: the log lost the reported step {status['step']}")
            earlier_step = max((step for end_time, step in statuses if end_time < event["start_time"]), default=-1)
            self.counts["outdated statuses marked as current"] += status["is_current"] and status["step"] < earlier_step
            statuses.append((event["time"], status["step"]))
        digests = {}
        for event in self.events["exported"]:
            step = int(re.search(r"step ([\d,]+)", event["stdout"])[1].replace(",", ""))
            self.require(digests.setdefault(step, event["digest"]) == event["digest"], f"promise 5: exports of {step=}")
        self.counts.update({"polled statuses": len(statuses), "exported models": len(self.events["exported"])})

    def check_copies(self):
        """Count the files that a total power loss left of the latest step. Only such a loss restarts the operator."""
        starts = self.events["machine_started"]
        for restart_time in [event["time"] for event in starts if event["machine"] in OPERATOR][1:]:
            listings = [event["files"] for event in starts if abs(event["time"] - restart_time) < RESTART_SPREAD_S]
            step = max(step for step, save_time in self.save_times.items() if save_time < restart_time)
            (entry,) = (entry for entry in self.entries if entry["type"] == "StepSaved" and entry["step"] == step)
            for record in map(self.read_record, entry["record_digests"]):
                pattern = re.compile(rf"/({record.update_root.hex()}|{record.weights_root.hex()})\.blob [1-9]")
                host_count = sum(any(map(pattern.search, files)) for files in listings)
                self.require(host_count >= 3, f"promise 1: {step=} of stage {record.stage} has {host_count=}")
                self.counts[f"stages on {host_count} hosts after a power loss"] += 1

    def check_commands(self):
        rollbacks = [event for event in self.commands if event["command"].startswith("admin rollback")]
        entry_count = sum(entry["type"] == "RollbackRequested" for entry in self.entries)
        started_count = len(self.list_replies("status lab --json"))  # A power loss can end a command without a record.
        is_once = sum(not event["exit_status"] for event in rollbacks) <= entry_count <= started_count
        self.require(is_once, f"{started_count} rollback commands committed {entry_count} entries")
        self.require("RunFinished" in self.entry_types, "the run did not finish")
        flagged_names = {self.machines[node_id]["name"] for node_id in self.flagged_ids}
        for event in (event for event in self.events["exited"] if event["name"] not in flagged_names):
            self.require(event["exit_status"] in (0, -9), f"{event['name']} exited with {event['exit_status']}")

    def check_outcomes(self):
        counts = defaultdict(Counter)
        for row in self.read_ledger_rows():
            counts[int(row["node_id"])][row["void_reason"] or row["state"]] += 1
        expected_states = {"final", "pending"}
        for node_id in filter(self.is_honest, counts):
            is_paid = counts[node_id].keys() <= expected_states
            self.require(is_paid, f"rule 6: the honest node {node_id} has the hops {dict(counts[node_id])}")
        lost_ids = {event["flagged_id"] for event in self.events["convicted"]} - self.flagged_ids
        self.require(not lost_ids, f"rule 6: the convictions of the nodes {lost_ids} are not in the log")
        for node_id, cheat_count in Counter(event["node_id"] for event in self.events["cheated"]).items():
            is_flagged, strategy = node_id in self.flagged_ids, self.machines[node_id]["strategy"]
            print(f"{node_id=} {strategy=} {cheat_count=} {is_flagged=} hops={dict(counts[node_id])}")

    def print_timeline(self):
        lines, step = defaultdict(set), -1
        for name in ("machine_started", "fault_started", "fault_ended"):
            for event in self.events[name]:
                text = f"{name} {event.get('method', '')} {event.get('argument', '')} on"
                lines[round(event["time"] - self.origin_time), text].add(event["machine"])
        for event in self.commands:
            if not event["command"].startswith(POLL_PREFIXES) and not event["command"].endswith(("jsonl", "--hops")):
                result = f"exit {event['exit_status']} after {event['time'] - event['start_time']:.0f} s"
                text = f"{event['command']}: {result}: {(event['stdout'] + event['stderr'])[-500:]!r}"
                lines[round(event["start_time"] - self.origin_time), text] = set()
        for (step, start_time), (_, end_time) in pairwise(sorted(self.save_times.items())):
            if (gap_s := end_time - start_time) > MIN_REPORTED_GAP_S:
                lines[round(start_time - self.origin_time), f"no save for {gap_s:.0f} s after step {step}"] = set()
        step = 0
        for entry in self.entries:
            if entry["type"] == "StepSaved":
                step = entry["step"]
            elif entry["type"] not in FREQUENT_ENTRY_TYPES:
                lines[round(self.save_times[step] - self.origin_time), f"after step {step}: {str(entry)[:110]}"] = set()
        for (elapsed_s, text), machines in sorted(lines.items(), key=lambda item: item[0][0]):
            print(f"{elapsed_s:4} s {text}", *sorted(machines))


def main():
    directory, *output_directories = map(Path, sys.argv[1:])
    directory.mkdir()
    with (directory / "history.jsonl").open("wb") as history:
        for output_directory in output_directories:
            history.write(gzip.decompress((output_directory / "history.jsonl.gz").read_bytes()))
            with tarfile.open(output_directory / "files.tar.gz") as archive:
                archive.extractall(directory, filter="data")
    check = RecordCheck(directory)
    check.check_log()
    check.check_steps()
    check.print_timeline()
    check.check_ledger()
    check.check_outcomes()
    check.check_polled_ledgers()
    check.check_balances()
    check.check_polled_steps()
    check.check_copies()
    check.check_commands()
    check.print_summary()
    return int(bool(check.violations))


if __name__ == "__main__":
    sys.exit(main())
