"""Checks a stopped `swarmpipe local` run a second time, from its raw files. It imports nothing of swarmpipe.

python benchmarks/cross_check.py RUN...

Prints a summary and the violations of each run, and exits with 1 if there is one. It follows no restore.
"""

import csv
import json
import sqlite3
import statistics
import struct
import subprocess
import sys
from collections import Counter, defaultdict, namedtuple
from contextlib import closing
from itertools import pairwise
from pathlib import Path

from msgspec.msgpack import decode

Record = namedtuple("Record", "stage step round_id update_root weights_root holders work dependencies tiles audits")
Tile = namedtuple("Tile", "aggregator_id state_root holder_id backup_root backup_id is_reset parent_root")
Audits = namedtuple("Audits", "format_version checks penalties hop_price")
OPENED_TAG, CLOSED_TAG = 0, 2
Hop = namedtuple("Hop", "node_id sequence step is_sampled is_delivered credit")
MIN_DELIVERED_SHARE, FULLY_PAID_RATIO, PRICE_SCALE = 0.5, 0.9, 100


def read_events(path):
    for line in path.read_bytes().splitlines():
        if line.startswith(b"{") and line.endswith(b"}") and line.count(b'"event"') == 1:  # a kill can cut a line
            yield json.loads(line)


def read_archive(path):
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as connection:
        entries = [data for (data,) in connection.execute("SELECT data FROM entries ORDER BY entry_index")]
        return entries, dict(connection.execute("SELECT digest, data FROM blobs"))


def unpack_ids(data):
    return set(struct.unpack(f"<{len(data) // 4}I", data))


class CrossCheck:
    def __init__(self, directory):
        self.directory, self.violations, self.counts = directory, [], Counter()
        self.events = defaultdict(list)
        paths = [directory / "history.jsonl", *directory.glob("*/*/events.jsonl")]
        for path in paths:
            for event in read_events(path):
                self.events[event["event"]].append(event)
        self.correct_times()
        machines = {event["name"]: event for event in self.events["planned"]}
        archives = [read_archive(path) for path in directory.glob("lab/*/archive.sqlite")]
        entries = max((entries for entries, _ in archives), key=len)
        self.blobs = {digest: data for _, blobs in archives for digest, data in blobs.items()}
        for other, _ in archives:
            self.require(entries[: len(other)] == other, "promise 5: two archives differ")
        self.entries = list(map(decode, entries))
        nodes = [node for entry in self.entries if entry["type"] == "NodesAdmitted" for node in entry["nodes"]]
        self.machines = {node[0]: machines[node[2]] for node in nodes}  # a testbed node's account is its name
        self.stored_times = {}
        for event in self.events["step_stored"]:
            self.stored_times.setdefault((event["node_id"], event["weights_root"]), event["time"])
        self.save_times = {}
        for event in sorted(self.events["step_saved"], key=lambda event: event["time"]):
            self.save_times.setdefault(event["step"], event["time"])
        self.submissions = {event["update_id"]: event for event in self.events["update_lodged"]}
        self.passes = defaultdict(list)
        for event in self.events["forward"] + self.events["backward"]:
            self.passes[event["batch_id"]].append(event)
        self.step, self.max_staleness = -1, self.entries[0]["config"]["max_staleness"]
        self.flagged_ids, self.passed_updates = set(), set()
        self.lease_steps, self.hops, self.roots, self.saved_batches = {}, {}, {}, set()
        self.sampled_updates, self.checked_updates, self.penalties = set(), {}, set()
        self.state_sources = {b"": set()}  # the contributors and aggregators that are in each optimizer state
        self.rollback_step, self.min_version, self.entry_types = None, 0, set()

    def correct_times(self):
        """A run on one machine has one clock."""

    def require(self, condition, message):
        if not condition:
            self.violations.append(message)

    def read_record(self, digest):
        return Record(*decode(self.blobs[digest])[: len(Record._fields)])

    def is_honest(self, node_id):
        return self.machines[node_id]["strategy"] is None

    def check_log(self):
        for entry in self.entries:
            for batch_id in entry["batch_ids"] if entry["type"] == "BatchesLeased" else ():
                self.require(batch_id not in self.saved_batches, f"promise 3: saved batch {batch_id} is reissued")
                is_stale = self.lease_steps.get(batch_id, -1) < max(self.step - self.max_staleness, self.min_version)
                self.require(is_stale, f"promise 3: batch {batch_id} is reissued while its lease is valid")
                self.lease_steps[batch_id] = self.step
            for node_id, *_ in entry["flags"] if entry["type"] == "NodesFlagged" else ():
                self.require(not self.is_honest(node_id), f"rule 1: the honest node {node_id} is flagged")
                self.flagged_ids.add(node_id)
            if entry["type"] == "AuditsRecorded":
                self.add_audits(entry["audits"])
                self.counts["entries with penalties between steps"] += bool(Audits(*entry["audits"]).penalties)
            if entry["type"] in ("RollbackRequested", "RollbackCancelled"):
                self.rollback_step = entry.get("step")
            if entry["type"] == "TrainingEnded":
                self.counts["open audits at the end of training"] = len(self.list_open_audits())
            self.counts["role assignments"] += entry["type"] == "RolesAssigned"
            self.entry_types.add(entry["type"])
            if entry["type"] == "StepSaved":
                self.require("TrainingEnded" not in self.entry_types, f"step {entry['step']} follows the end")
                self.require(entry["step"] == self.step + 1, f"promise 5: step {entry['step']} follows {self.step}")
                for digest in entry["record_digests"]:
                    self.check_record(self.read_record(digest))
                self.step = entry["step"]
                if self.rollback_step is not None:
                    self.counts["rollbacks"] += 1
                    self.rollback_step, self.min_version, self.state_sources = None, self.step, {b"": set()}

    def list_open_audits(self):
        updates = self.sampled_updates - self.passed_updates
        return [update for update in updates if update[0] not in self.flagged_ids]

    def add_audits(self, values):
        audits = Audits(*values)
        for tag, check_id, node_id, *fields in audits.checks:
            if tag == OPENED_TAG and (sequence := fields[1]) >= 0:
                self.checked_updates[check_id] = node_id, sequence
                self.sampled_updates.add((node_id, sequence))
            elif tag == CLOSED_TAG and fields[0] == "passed" and check_id in self.checked_updates:
                self.passed_updates.add(self.checked_updates[check_id])
        for node_id, kind, _, _, until_step, _ in audits.penalties:
            if self.is_honest(node_id) and (node_id, kind, until_step) not in self.penalties:  # entries may repeat one
                self.penalties.add((node_id, kind, until_step))
                self.counts[f"honest penalties: {kind}"] += 1
                self.require(kind != "proven", f"rule 1: the honest node {node_id} has the penalty {kind}")

    def check_states(self, record, subject):
        tiles = [Tile(*values[: len(Tile._fields)]) for values in record.tiles]
        contributor_ids = {node_id for node_id, _, updates, *_ in record.work if updates}
        if self.rollback_step is not None:
            is_copy = record.weights_root.hex() == self.roots[self.rollback_step, record.stage]
            is_empty = not contributor_ids and not any(tile.state_root or tile.backup_root for tile in tiles)
            self.require(is_copy and is_empty, f"promise 1: {subject} is no rollback to step {self.rollback_step}")
        for tile in (tile for tile in tiles if tile.aggregator_id):
            self.require(tile.parent_root in self.state_sources, f"rule 4: {subject} uses an uncommitted state")
            node_ids = self.state_sources.get(tile.parent_root, set())
            self.require(not node_ids & self.flagged_ids, f"promise 4: {subject} has the momentum of a flagged node")
            self.state_sources[tile.state_root] = node_ids | contributor_ids | {tile.aggregator_id}
            self.counts["optimizer state resets"] += tile.is_reset

    def check_record(self, record):
        subject, root = f"step {record.step} of stage {record.stage}", record.weights_root.hex()
        self.roots[record.step, record.stage] = root
        save_time = self.save_times.get(record.step, float("inf"))
        holder_ids = {node_id for node_id, _ in record.holders} - self.flagged_ids
        stored_ids = [key for key in holder_ids if self.stored_times.get((key, root), save_time) < save_time]
        host_count = len({self.machines[node_id]["host_id"] for node_id in stored_ids})
        self.require(host_count >= 3, f"promise 1: {subject} was stored on {host_count} hosts before its commit")
        node_ids = unpack_ids(record.dependencies) | {tile[0] for tile in record.tiles}
        self.require(not node_ids & self.flagged_ids, f"promise 4: {subject} names a flagged node")
        self.add_audits(record.audits)
        self.check_states(record, subject)
        shares = [work[3] for work in record.work if work[3] >= MIN_DELIVERED_SHARE]
        full_share = FULLY_PAID_RATIO * statistics.median_high(shares or [1])
        price = Audits(*record.audits).hop_price / PRICE_SCALE
        for node_id, _, updates, delivered_share, _, excused_share in record.work:
            is_delivered = delivered_share >= MIN_DELIVERED_SHARE
            credit = price * min(1, (delivered_share + excused_share) / full_share)
            self.counts["contributions with a reduced price"] += bool(updates) and is_delivered and credit < price
            for sequence, update_id, version, batch_ids, is_sampled in updates:
                for batch_id in batch_ids:
                    key = batch_id, record.stage
                    self.require(key not in self.hops, f"promise 3: {subject} repeats batch {batch_id}")
                    self.hops[key] = Hop(node_id, sequence, record.step, is_sampled, is_delivered, credit)
                    self.saved_batches.add(batch_id)
                    self.check_hop(record, node_id, batch_id, version, self.submissions.get(update_id.hex()))

    def check_hop(self, record, node_id, batch_id, version, submission):
        """Take the version and the path from the passes that the workers recorded, not only from the header."""
        subject = f"batch {batch_id} in step {record.step} of stage {record.stage}"
        lease_step = self.lease_steps[batch_id]
        passes = [event for event in self.passes[batch_id] if event["lease_step"] == lease_step]
        own = [event for event in passes if event["node_id"] == node_id and event["event"] == "backward"]
        versions, path_ids = [version, lease_step], {node_id}
        if own and submission:
            self.counts["traced hops"] += 1
            path_ids = unpack_ids(bytes.fromhex(own[-1]["path"]))
            versions += [
                event["weights_step"]
                for event in passes
                if event["node_id"] in path_ids
                and (event["event"] == "forward" or event["stage_index"] >= record.stage)
            ]
        else:
            self.require(not self.is_honest(node_id), f"promise 4: no worker recorded {subject}")
        self.require(self.step - min(versions) <= self.max_staleness, f"promise 2: {subject} has versions={versions}")
        self.require(min(versions) >= self.min_version, f"promise 1: {subject} predates a rollback")
        self.require(not path_ids & self.flagged_ids, f"promise 4: {subject} passed through a flagged node")

    def check_steps(self):
        for event in self.events["step_applied"]:
            is_logged = self.roots.get((event["step"], event["stage_index"])) == event["weights_root"]
            is_excused = event["node_id"] in self.machines and not self.is_honest(event["node_id"])
            self.require(is_logged or is_excused, f"promise 5: node {event['node_id']} applied another {event['step']}")
        self.require(max(self.save_times) <= self.step, f"promise 1: the log lost the steps after {self.step}")
        times = sorted(self.save_times.values())
        self.counts["longest save gap in s"] = round(max(b - a for a, b in pairwise(times)))

    def read_ledger_rows(self):
        command = [sys.executable, "-m", "swarmpipe", "ledger", "export", self.directory, "--hops"]
        return csv.DictReader(subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines())

    def check_ledger(self):
        unpaid = {key: hop for key, hop in self.hops.items() if hop.is_delivered}
        self.counts["finished runs"] = int("RunFinished" in self.entry_types)
        self.counts["undelivered hops"] = len(self.hops) - len(unpaid)
        forged_updates = {(event["node_id"], event.get("sequence")) for event in self.events["cheated"]}
        forged_hops = {(event["node_id"], event.get("batch_id")) for event in self.events["cheated"]}
        for row in self.read_ledger_rows():
            key = int(row["batch_id"])
            key = key, int(row["stage_index"])
            hop = unpaid.pop(key, None)
            if not hop or (hop.node_id, hop.step) != (int(row["node_id"]), int(row["step"])):
                self.violations.append(f"promise 4: the ledger row {key} is repeated or is not a saved hop")
                continue
            is_priced = abs(float(row["credit"]) - hop.credit) <= 1 / PRICE_SCALE
            self.require(is_priced, f"promise 4: {key} has the credit {row['credit']} instead of {hop.credit}")
            update = hop.node_id, hop.sequence
            is_sampled = hop.is_sampled or update in self.sampled_updates
            is_unverified = is_sampled and update not in self.passed_updates
            self.require(row["state"] != "final" or not is_unverified, f"promise 4: {key} is final without its audit")
            is_voided = row["state"] != "pending" or hop.node_id not in self.flagged_ids
            self.require(is_voided, f"promise 4: {key} is pending after its node's flag")
            is_settled = row["state"] != "pending" or "RunFinished" not in self.entry_types
            self.require(is_settled, f"promise 4: {key} is pending after the end of the run")
            self.counts["ledger rows"] += 1
            if row["state"] == "void" and self.is_honest(hop.node_id):
                self.counts[f"honest void hops: {self.machines[hop.node_id]['name']} {row['void_reason']}"] += 1
            if row["state"] == "final" and (update in forged_updates or (hop.node_id, key[0]) in forged_hops):
                self.counts[f"final hops with a dishonest operation: {self.machines[hop.node_id]['strategy']}"] += 1
        self.require(not unpaid, f"promise 4: {len(unpaid)} delivered hops have no ledger row")

    def print_summary(self):
        print(f"{self.directory}: {self.step} steps, {len(self.hops)} saved hops, {len(self.flagged_ids)} flags")
        print(f"  {dict(sorted((+self.counts).items()))}\n  {len(self.violations)} violations")
        print("".join(f"    {message}\n" for message in self.violations[:10]), end="")


def main():
    violation_count = 0
    for directory in map(Path, sys.argv[1:]):
        check = CrossCheck(directory)
        check.check_log()
        check.check_steps()
        check.check_ledger()
        violation_count += len(check.violations)
        check.print_summary()
    return int(bool(violation_count))


if __name__ == "__main__":
    sys.exit(main())
