"""Tests the checker: it plants one violation at a time in a correct run, and expects the rule that names it.

python -m benchmarks.independent_check.plant RUN_DIRECTORY

The run needs a flagged cheater, a partition with a coordinator, and `finish`, as scenario.toml has.
In a run of lifecycle.py, it plants the violations of payouts instead.
"""

import copy
import csv
import sys
from decimal import Decimal
from pathlib import Path

from msgspec.msgpack import decode, encode

from benchmarks.independent_check.formats import PREFIX_SIZE, hash_bytes
from benchmarks.independent_check.observations import Findings
from benchmarks.independent_check.payout_rules import PayoutRules
from benchmarks.independent_check.verify import RunCheck

WORK_INDEX, TILES_INDEX, AUDITS_INDEX, UPDATES_INDEX = 6, 8, 9, 2


class PlantedRun:
    """A copy of a judged run. Each plant_ method changes it, and returns a part of the expected rule's name."""

    def __init__(self, check):
        self.check, self.log = copy.deepcopy(check), check.log
        self.observations, self.rows = self.check.observations, self.check.hop_rows
        self.entries = list(map(decode, max(check.archives.values(), key=len)))
        self.check.archives, self.check.directory = {}, check.directory / "no store"
        self.steps = [entry for entry in self.entries if entry["type"] == "StepSaved"]
        self.flagged_id = min(self.log.flag_steps, key=self.log.flag_steps.get)
        # an honest update with a passed check and final credit, after the first flag
        passed_keys = {(item.node_id, item.sequence) for item in self.log.checks.values() if item.outcome == "passed"}
        self.row = next(
            row
            for row in (dict(zip(self.rows[0], row, strict=True)) for row in self.rows[:0:-1])
            if row["state"] == "final"
            and self.observations.is_honest(int(row["node_id"]))
            and (int(row["node_id"]), int(row["sequence"])) in passed_keys
        )
        self.node_id, self.batch_id = int(self.row["node_id"]), int(self.row["batch_id"])
        self.step, self.stage_index = int(self.row["step"]), int(self.row["stage_index"])
        self.record = decode(check.records[self.steps[self.step]["record_digests"][self.stage_index]])
        self.update = next(work for work in self.record[WORK_INDEX] if work[UPDATES_INDEX])[UPDATES_INDEX][0]
        self.last_stage = self.log.stages[self.log.step, 0]

    def list_rules(self):
        digest = hash_bytes(data := encode(self.record))
        if digest not in self.check.records:
            self.check.records[digest], self.steps[self.step]["record_digests"][self.stage_index] = data, digest
        self.check.archives["planted"] = list(map(encode, self.entries))
        return list(self.check.judge_run().violation_counts)

    def set_state(self, node_id, state):
        for row in (row for row in self.rows if row[self.rows[0].index("node_id")] == str(node_id)):
            row[self.rows[0].index("state")] = state

    def change_passes(self, node_id, **values):
        rows = self.observations.hops[self.batch_id, node_id]
        rows[:] = [row._replace(**values) for row in rows]

    def plant_shared_host(self):
        for plan in self.observations.plans.values():
            plan["host_id"] = "one"
        return "under 3 hosts stored a step"

    def plant_early_commit(self):
        self.observations.save_times[self.step] = self.observations.save_times[self.step - 1]
        return "under 3 hosts stored a step"

    def plant_lost_checkpoints(self):
        for node_id in sorted(self.last_stage.holder_ids)[2:]:
            self.observations.checkpoints[self.observations.names[node_id]].clear()
        return "the last step is on under 3 hosts"

    def plant_lost_update(self):
        for store in list(self.observations.stores.values())[1:]:
            for root in (self.last_stage.root, self.last_stage.update_root):
                store.files.pop((self.log.step, 0, root[:PREFIX_SIZE]), None)
        return "the store cannot rebuild"

    def plant_late_store_write(self):
        for store in self.observations.stores.values():
            store.files.update({key: time + 10 for key, time in store.files.items()})
        return "before the store had it"

    def plant_lost_entry(self):
        for store in list(self.observations.stores.values())[1:]:
            store.entries.remove(min(store.entries))
        return "the store lacks an entry"

    def plant_second_entry(self):
        next(iter(self.observations.stores.values())).entries.add((2, bytes(PREFIX_SIZE)))
        return "another entry than the log"

    def plant_lost_step(self):
        del self.entries[self.entries.index(self.steps[-1]) :]
        return "the log lost a saved step"

    def plant_stale_header(self):
        self.update[2] = self.step - self.log.max_staleness - 2
        return "a gradient is stale"

    def plant_relabelled_gradient(self):
        row = self.observations.hops[self.batch_id, self.node_id][-1]
        self.change_passes(row.predecessor_id or row.successor_id, forward_step=self.step - self.log.max_staleness - 2)
        return "a gradient is stale"

    def plant_repeated_hop(self):
        self.update[3].append(self.update[3][0])
        return "a hop is saved twice"

    def plant_repeated_lease(self):
        self.entries.append({"type": "BatchesLeased", "batch_ids": [self.batch_id]})
        return "a saved batch is leased again"

    def plant_invented_hop(self):
        del self.observations.hops[self.batch_id, self.node_id]
        return "was never computed"

    def plant_flagged_aggregator(self):
        self.record[TILES_INDEX][0][0] = self.flagged_id
        return "names a flagged node"

    def plant_flagged_path(self):
        self.change_passes(self.node_id, predecessor_id=self.flagged_id)
        return "passed through a flagged node"

    def plant_flagged_momentum(self):
        flag = [self.record[TILES_INDEX][0][0], "planted", bytes(32), 0, -1]
        self.entries.insert(self.entries.index(self.steps[self.step]), {"type": "NodesFlagged", "flags": [flag]})
        return "the momentum of a flagged node"

    def plant_double_credit(self):
        self.rows.append(self.rows[1])
        return "credited twice"

    def plant_missing_credit(self):
        self.rows.pop()
        return "a saved hop has no credit"

    def plant_extra_audit_credit(self):
        self.check.balances[0]["final"] += 5
        return "a balance differs"

    def plant_unaudited_credit(self):
        opened = [0, b"planted", self.node_id, self.step, int(self.row["sequence"]), b""]
        self.record[AUDITS_INDEX][0].append(opened)
        return "final without its audit"

    def plant_paid_cheater(self):
        self.set_state(self.flagged_id, "final")
        return "has final credit"

    def plant_passed_forgery(self):
        self.observations.forgeries[self.node_id]["sequence", int(self.row["sequence"])].append(("update", self.step))
        return "passed an honest audit"

    def plant_unsampled_node(self):
        self.entries[0]["config"]["audit_rate"] = 1.0
        return "sampled below audit_rate"

    def plant_early_release(self):
        row = next(row for row in self.check.transfers if row["source"] == "unearned" and int(row["step"]) > 3)
        index = self.check.transfers.index(row)
        rows = [other for other in self.check.transfers[: index + 1] if other["node_id"] == row["node_id"]]
        credit = sum(int(other["credit"]) * (1 if other["target"] == "pending" else -1) for other in rows)
        self.check.transfers.insert(index + 1, row | {"source": "pending", "target": "final", "credit": credit})
        return "without a stake"

    def plant_honest_flag(self):
        self.observations.get_plan(self.flagged_id)["strategy"] = None
        return "an honest node is flagged"

    def plant_honest_void(self):
        self.set_state(self.node_id, "void")
        return "honest credit is void"

    def plant_lost_conviction(self):
        self.observations.convictions[self.node_id] = 0
        return "a conviction has no flag"

    def plant_diverged_worker(self):
        self.observations.applied.append((self.step, 0, bytes(PREFIX_SIZE), [self.node_id]))
        return "a step has two contents"

    def plant_diverged_archive(self):
        self.check.archives["other"] = [encode(self.entries[0]), b"planted"]
        return "two archives differ"

    def plant_minority_save(self):
        for event in self.observations.list_events("event_started"):
            event["time"] = 0
        return "the minority side saved"

    def plant_save_without_majority(self):
        self.observations.history += [
            {"event": "killed", "time": 0, "name": name} for name in self.observations.coordinator_names[:2]
        ]
        return "without a majority"


class PlantedPayouts:
    """A copy of the history of a judged run of lifecycle.py."""

    def __init__(self, check):
        self.observations = copy.copy(check.observations)
        self.observations.history = copy.deepcopy(check.observations.history)
        self.files = [event for event in self.observations.list_events("payout_file") if "budget" in event]
        self.file = next(event for event in self.files[::-1] if not event["minimum"])

    def list_rules(self):
        PayoutRules(self.observations, findings := Findings()).check_run()
        return list(findings.violation_counts)

    def change_file(self, **increments):
        """Add to the first row of the last payout."""
        rows = list(csv.DictReader(self.file["text"].splitlines()))
        rows[0] |= {name: str(Decimal(rows[0][name]) + value) for name, value in increments.items()}
        self.file["text"] = "\n".join(map(",".join, [rows[0].keys(), *(row.values() for row in rows)]))

    def plant_repeated_credit(self):
        self.change_file(credit=1)
        return "a total differs"

    def plant_unearned_credit(self):
        self.change_file(credit=1, total_credit=1)
        return "paid twice, or before it was final"

    def plant_omitted_credit(self):
        self.change_file(credit=-1, total_credit=-1)
        return "the sum differs"

    def plant_larger_share(self):
        self.change_file(amount=self.file["budget"] + 1, total_amount=self.file["budget"] + 1)
        return "exceed the budget"

    def plant_shared_number(self):
        self.observations.history.append(self.file | {"path": "other"})
        return "two commands got one number"

    def plant_lost_file(self):
        text = self.files[len(self.files) // 2]["text"]
        self.observations.history = [event for event in self.observations.history if event.get("text") != text]
        return "a file never arrived"

    def plant_changed_period(self):
        commands = self.observations.list_events("command")
        event = next(event for event in commands[::-1] if "--to-step" in event["command"])
        event["stdout"] = event["stdout"].replace('"payable":', '"payable":1', 1)
        return "a closed period changed"


def list_missed_plants(directory):
    check = RunCheck(directory)
    check.hop_rows, check.balances = list(check.hop_rows), list(check.balances)
    check.transfers = list(check.transfers)
    if rules := list(check.judge_run().violation_counts):
        raise ValueError(f"{directory} already violates {rules}")
    missed_names = []
    run_class = PlantedPayouts if check.observations.list_events("payout_file") else PlantedRun
    for name in (name for name in vars(run_class) if name.startswith("plant_")):
        run = run_class(check)
        expected_rule = getattr(run, name)()
        is_found = any(expected_rule in rule for rule in run.list_rules())
        print("found " if is_found else "MISSED", name)
        missed_names += [name] * (not is_found)
    return missed_names


if __name__ == "__main__":
    sys.exit(bool(list_missed_plants(Path(sys.argv[1]))))
