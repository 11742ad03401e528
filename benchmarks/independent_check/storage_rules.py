"""Judges durability and partitions: the log against the disks, the store, and what each node saw and when."""

import math
from itertools import pairwise

from msgspec.msgpack import decode

from benchmarks.independent_check.formats import PREFIX_SIZE, hash_bytes

REQUIRED_HOST_COUNT = 3
FAULT_DELAY_S = 1.5  # A write that was in flight at the start of a fault can still commit.


class StorageRules:
    def __init__(self, observations, findings, log):
        self.observations, self.log = observations, log
        self.require, self.counts = findings.require, findings.counts
        self.stores, self.has_bucket = observations.stores, "bucket" in observations.stores
        self.store_quorum = 1 if self.has_bucket else len(observations.coordinator_names) // 2 + 1

    def count_hosts(self, node_ids):
        """A node of a machine without a summary counts as a host, and is reported."""
        plans = [self.observations.get_plan(node_id) for node_id in node_ids]
        self.counts["holders without a summary"] += plans.count(None)
        return len({plan["host_id"] for plan in plans if plan}) + plans.count(None)

    def check_holders(self):
        observations = self.observations
        for (step, stage_index), stage in self.log.stages.items():
            deadline = observations.save_times.get(step, math.inf) + observations.tolerance_s
            node_ids = [
                node_id
                for node_id in stage.holder_ids
                if observations.stored_times.get((node_id, step, stage.root[:PREFIX_SIZE]), math.inf) < deadline
                or not observations.get_plan(node_id)
            ]
            is_stored = self.count_hosts(node_ids) >= REQUIRED_HOST_COUNT
            self.require(is_stored, "promise 1: under 3 hosts stored a step before its commit", step, stage_index)

    def has_latest_step(self, stage_index, has_root):
        """Return whether there is a snapshot, and every update from it to the latest step."""
        for step in range(self.log.step, -1, -1):
            stage = self.log.stages[step, stage_index]
            if has_root(step, stage.root[:PREFIX_SIZE]):
                return True
            if not has_root(step, stage.update_root[:PREFIX_SIZE]):
                return False
        return False

    def has_worker_copy(self, node_id, stage_index):
        observations, name = self.observations, self.observations.names.get(node_id)
        if observations.wipe_times.get(name, 0) > observations.save_times.get(self.log.step - 1, 0):
            self.counts["holders of the last step that the test wiped"] += 1
            return True
        roots = observations.checkpoints.get(name, ())
        return not observations.get_plan(node_id) or self.has_latest_step(stage_index, lambda _, root: root in roots)

    def check_disks(self):
        for stage_index in range(self.log.stage_count):
            holder_ids = self.log.stages[self.log.step, stage_index].holder_ids
            host_count = self.count_hosts([key for key in holder_ids if self.has_worker_copy(key, stage_index)])
            is_stored = host_count >= REQUIRED_HOST_COUNT
            self.require(is_stored, "promise 1: the last step is on under 3 hosts", stage_index, host_count)

    def is_durable(self, has_object):
        return sum(map(has_object, self.stores.values())) >= self.store_quorum

    def check_store(self, entries):
        for index, entry in enumerate(entries):
            key = index, hash_bytes(entry)[:PREFIX_SIZE]
            is_durable = self.is_durable(lambda store, key=key: key in store.entries)
            self.require(is_durable, "promise 1: the store lacks an entry", index)
            if self.has_bucket and decode(entry)["type"] == "RunFinished":
                break  # lifecycle.py copies its bucket then.
        digests = [hash_bytes(entry)[:PREFIX_SIZE] for entry in entries]
        keys = {key for store in self.stores.values() for key in store.entries if key[0] < len(digests)}
        extra_indices = sorted(index for index, digest in keys if digests[index] != digest)
        is_fenced = len(extra_indices) <= self.log.restore_count  # A fenced lab may have stored one more entry.
        self.require(is_fenced, "promise 5: the store has another entry than the log", extra_indices[:9])
        for digest in self.log.record_digests:
            is_durable = self.is_durable(lambda store, digest=digest: digest[:PREFIX_SIZE] in store.records)
            self.require(is_durable, "promise 1: the store lacks a record", digest.hex())
        for node_id in self.log.flagged_ids:  # An overturn releases the evidence.
            flag = self.log.flags[node_id]
            is_durable = self.is_durable(lambda store, flag=flag: flag[2][:PREFIX_SIZE] in store.evidence)
            self.require(is_durable, "promise 4: the store lacks the evidence of a flag", node_id)
        for stage_index in range(self.log.stage_count):

            def has_root(step, root, stage_index=stage_index):
                return self.is_durable(lambda store: (step, stage_index, root) in store.files)

            is_durable = self.has_latest_step(stage_index, has_root)
            self.require(is_durable, "promise 1: the store cannot rebuild the last step", stage_index)

    def check_store_times(self):
        """A copied bucket, and a simulated, wiped or restored directory, lack the times of their writes."""
        observations = self.observations
        if self.has_bucket or observations.is_simulated or "RunRestored" in self.log.entry_types:
            return
        for (step, stage_index), stage in self.log.stages.items():
            key = step, stage_index, stage.update_root[:PREFIX_SIZE]
            save_time = observations.save_times.get(step, math.inf) + observations.tolerance_s
            is_retained = all(key in store.files for store in self.stores.values())
            if is_retained and step > self.log.last_imported_step:  # The previous release had no store.
                copy_count = sum(
                    store.files[key] < save_time or observations.wipe_times.get(name, 0) > save_time - FAULT_DELAY_S
                    for name, store in self.stores.items()
                )
                rule = "promise 1: a step committed before the store had it"
                self.require(copy_count >= self.store_quorum, rule, step, stage_index)
                self.counts["updates whose time in the store was compared"] += 1

    def check_applied_steps(self):
        for step, stage_index, root, node_ids in self.observations.applied:
            if any(map(self.observations.is_honest, node_ids)):
                stage = self.log.stages.get((step, stage_index))
                self.require(stage, "promise 1: the log lost a step that a worker applied", step)
                is_logged = not stage or stage.root[:PREFIX_SIZE] == root
                self.require(is_logged, "promise 5: a step has two contents", step, stage_index, node_ids[0])
                self.counts["applied steps compared with the log"] += len(node_ids)
        last_step = max(self.observations.save_times, default=-1)
        self.require(last_step <= self.log.step, "promise 1: the log lost a saved step", last_step)

    def check_quorums(self):
        """A step's commit precedes its first `step_saved`, and follows that of the previous step."""
        observations, names = self.observations, self.observations.coordinator_names
        outages, partitions = list(map(observations.list_outages, names)), observations.list_partitions()
        for step, save_time in observations.save_times.items():
            start_time = observations.save_times.get(step - 1, -math.inf) - FAULT_DELAY_S
            down_count = sum(any(a < start_time and save_time < b for a, b in intervals) for intervals in outages)
            self.require(2 * down_count < len(names), "promise 5: a step was saved without a majority", step)
            for isolated_names, start, end in partitions:
                is_majority = 2 * len(isolated_names.intersection(names)) > len(names)
                if start < start_time and save_time < end:
                    self.counts["steps saved during a partition"] += 1
                    for time, name in observations.save_events[step]:
                        is_minority = name in names and (name in isolated_names) != is_majority
                        rule = "promise 5: the minority side saved a step"
                        self.require(not is_minority or time > end - FAULT_DELAY_S, rule, step, name)
        times = sorted(observations.save_times.values())
        self.counts["longest time between saves, s"] = round(max((b - a for a, b in pairwise(times)), default=0))

    def check_convictions(self):
        observations, log = self.observations, self.log
        for node_id, time in observations.convictions.items():
            self.require(not observations.is_honest(node_id), "rule 1: an honest node is convicted", node_id)
            if node_id not in log.flags:
                self.require("RunFinished" not in log.entry_types, "rule 6: a conviction has no flag", node_id)
            elif observations.save_times.get(log.flag_steps[node_id] - 1, 0) > time:
                self.counts["flags that follow their conviction by two steps or more"] += 1

    def check_run(self, entries):
        self.check_holders()
        self.check_disks()
        self.check_store(entries)
        self.check_store_times()
        self.check_applied_steps()
        self.check_quorums()
        self.check_convictions()
