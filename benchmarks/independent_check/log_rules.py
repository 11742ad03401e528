"""Follows the log, and judges staleness, repetition and exclusion. It collects what the other rules need."""

import math
import statistics
from collections import defaultdict, namedtuple
from dataclasses import dataclass

from msgspec.msgpack import decode

from benchmarks.independent_check.formats import (
    CLOSED_TAG,
    FLAG_CHECK_INDEX,
    OPENED_TAG,
    PROGRESS_TAG,
    Audits,
    StageRecord,
    Tile,
    Work,
    create_tuple,
    hash_bytes,
    unpack_ids,
)

PRICE_SCALE = 100
MIN_DELIVERED_SHARE, FULLY_PAID_RATIO = 0.5, 0.9
# A change of these discards the work in flight when the next step is saved.
PASS_KEYS = {"step_interval_s", "sequence_length", "microbatch_size", "arithmetic", "gradient_dither"}
PASS_KEYS |= {"min_wire_version", "sequence_chunk_count", "weight_gradient_slice_count"}
PASS_KEYS |= {"max_open_pass_count", "kept_activation_mib"}
SavedStage = namedtuple("SavedStage", "update_root root holder_ids")


@dataclass(slots=True, eq=False)
class Update:
    node_id: int
    sequence: int
    step: int
    entry_index: int
    is_sampled: bool
    price: int | None  # in hundredths of a credit; None if it is refused as undelivered
    hop_count: int


@dataclass
class Check:
    node_id: int
    sequence: int
    entry_index: int
    outcome: str = "open"
    auditor_ids: tuple = ()
    detached_index: float = math.inf  # The check holds only the credit from before this entry.
    closed_index: float = math.inf


class LogRules:
    def __init__(self, observations, findings, read_record):
        self.observations, self.findings, self.read_record = observations, findings, read_record
        self.require, self.counts = findings.require, findings.counts
        self.step, self.entry_index, self.max_staleness, self.stage_count = -1, 0, 0, 0
        self.entry_types, self.record_digests, self.stages = set(), [], {}
        self.lease_steps, self.hops = {}, {}  # hops has, by batch id, the Update of each stage
        self.updates, self.forged_hops = [], {}  # forged_hops has the forged value, by batch id and stage index
        self.flags, self.flag_steps, self.flagged_ids, self.overturned_ids = {}, {}, set(), set()
        self.convicted_ids, self.checks, self.audit_amounts = set(), {}, defaultdict(int)
        self.penalties, self.forfeited_ids, self.paid_check_ids = set(), set(), set()
        self.state_sources = {b"": frozenset()}  # the contributors and aggregators in each optimizer state
        self.rollback_step, self.min_version, self.is_log_complete = None, 0, True
        self.lineages, self.discards_work, self.restore_count = {}, False, 0
        self.last_imported_step = -1
        self.audit_rates, self.holding_steps, self.import_count, self.finish_index = [], 0, 0, math.inf
        self.holding_s, self.save_time, self.training_times = math.inf, None, {}  # training_times is by step
        self.detachments = defaultdict(list)  # by node id: the checks of each one, oldest first

    def check_entries(self, entries):
        for self.entry_index, entry in enumerate(map(decode, entries)):
            self.check_entry(entry)
            self.entry_types.add(entry["type"])

    def check_entry(self, entry):
        match entry["type"]:
            case "RunCreated":
                self.max_staleness, self.stage_count = entry["config"]["max_staleness"], entry["config"]["stage_count"]
                self.audit_rates, self.holding_steps = [entry["config"]["audit_rate"]], entry["config"]["holding_steps"]
                self.holding_s = entry["config"].get("holding_s") or math.inf
                if self.holding_s < math.inf:
                    self.holding_steps = math.inf
            case "CreditImported":
                self.add_imported_credit(entry)
            case "ImportFinished":
                self.import_count, self.last_imported_step = self.entry_index + 1, self.step
            case "RunFinished":
                self.finish_index = self.entry_index
            case "SettingsChanged":
                self.discards_work |= not PASS_KEYS.isdisjoint(entry["values"])
                self.audit_rates.append(entry["values"].get("audit_rate", self.audit_rates[-1]))
            case "NodesAdmitted":  # A testbed node's account is its name.
                for node_id, _, account, *_ in entry["nodes"]:
                    self.observations.names.setdefault(node_id, account)
            case "BatchesLeased":
                self.check_leases(entry["batch_ids"])
            case "NodesFlagged":
                self.add_flags(entry["flags"])
            case "NodesConvicted":
                self.convicted_ids.update(flag[0] for flag in entry["flags"])
            case "FlagOverturned":
                self.flagged_ids.discard(entry["node_id"])
                self.overturned_ids.add(entry["node_id"])
            case "AuditsRecorded":
                self.add_audits(entry["audits"])
            case "RollbackRequested" | "RollbackCancelled":
                self.rollback_step = entry.get("step")
            case "RunRestored":
                self.restore_count += 1
                self.is_log_complete &= entry["is_complete"]
            case "StepSaved":
                self.add_training_time(entry)
                self.check_step(entry)

    def add_training_time(self, entry):
        """A pause or an outage counts as at most three step intervals."""
        elapsed_s = 0.0 if self.save_time is None else max(0.0, entry["unix_time"] - self.save_time)
        previous_s, self.save_time = self.training_times.get(self.step, 0.0), entry["unix_time"]
        self.training_times[entry["step"]] = previous_s + min(elapsed_s, 3 * entry["step_interval_s"])

    def is_holding(self, work_step, step):
        """Return whether the holding period of work_step certainly includes step."""
        if not step - self.holding_steps + 1 < work_step < step:
            return False
        return self.training_times[step - 1] - self.training_times[work_step] < self.holding_s

    def add_imported_credit(self, entry):
        """An upgrade replaces the checks of the previous release with their results."""
        for node_id, sequence in entry["passes"]:
            self.checks[node_id, sequence] = Check(node_id, sequence, self.entry_index, "passed")
        for node_id, source, _, _, audit_credit, *_ in entry["transfers"]:
            self.audit_amounts[node_id] += PRICE_SCALE * audit_credit * (source == "unearned")

    def check_leases(self, batch_ids):
        for batch_id in batch_ids:
            self.require(batch_id not in self.hops, "promise 3: a saved batch is leased again", batch_id)
            is_stale = self.lease_steps.get(batch_id, -1) < max(self.step - self.max_staleness, self.min_version)
            self.require(is_stale, "promise 3: a batch is leased again while its lease is valid", batch_id)
            self.lease_steps[batch_id] = self.step

    def add_flags(self, flags):
        for flag in flags:
            node_id = flag[0]
            self.require(not self.observations.is_honest(node_id), "rule 1: an honest node is flagged", *flag[:2])
            self.flags[node_id], self.flag_steps[node_id] = flag, self.step
            self.flagged_ids.add(node_id)
            self.convicted_ids.discard(node_id)
            for check in self.list_open_checks(node_id):
                check.closed_index = self.entry_index

    def list_open_checks(self, node_id):
        return [check for check in self.checks.values() if check.node_id == node_id and check.closed_index == math.inf]

    def add_audits(self, values):
        audits = create_tuple(Audits, values)
        for tag, *fields in audits.checks:  # No other kind of event holds or pays credit.
            if tag == OPENED_TAG:
                self.checks.setdefault(fields[0], Check(fields[1], fields[3], self.entry_index))
            elif tag == PROGRESS_TAG:
                self.add_progress(*fields)
            elif tag == CLOSED_TAG:
                self.close_check(*fields)
        for node_id, kind, _, _, until_step, *_ in audits.penalties:
            if self.observations.is_honest(node_id) and (node_id, kind, until_step) not in self.penalties:
                self.penalties.add((node_id, kind, until_step))
                self.counts[f"penalties of honest nodes: {kind}"] += 1
                self.require(kind != "proven", "rule 1: an honest node has a proven offense", node_id)

    def add_progress(self, check_id, node_id, _, is_held=False, is_disputed=False, is_detached=False, *__):
        """A node that lacks its evidence starts again with an empty escrow, so all its open checks are detached."""
        check = self.checks.get(check_id)
        if not (is_detached and check and check.closed_index == check.detached_index == math.inf):
            return
        self.require(is_held or is_disputed, "rule 6: a check is detached before it is held", node_id)
        is_allowed = self.observations.was_wiped(node_id) or not self.observations.is_honest(node_id)
        self.require(is_allowed, "rule 1: a check of an intact honest worker is detached", node_id)
        checks = [other for other in self.list_open_checks(node_id) if other.detached_index == math.inf]
        self.detachments[node_id].append(checks)
        for other in checks:
            other.detached_index = self.entry_index
        self.counts["detached checks"] += len(checks)

    def close_check(self, check_id, node_id, outcome, auditor_ids, amount, _, forfeit, *__):
        """After a flag that names its check, a pass still pays its auditors and releases nothing."""
        check, is_passed = self.checks.get(check_id), outcome == "passed"
        if not check or check.outcome != "open" or check_id in self.paid_check_ids:
            return
        if node_id not in self.flagged_ids:
            check.outcome, check.auditor_ids, check.closed_index = outcome, auditor_ids, self.entry_index
            self.require(is_passed or forfeit, "rule 6: a forfeit has no signature", node_id)
            is_allowed = is_passed or self.observations.may_forfeit(node_id) or not self.observations.is_honest(node_id)
            self.require(is_allowed, "rule 1: a forfeit lacks consent", node_id)
            self.counts["forfeited checks"] += not is_passed
            self.forfeited_ids.update([node_id] * (not is_passed))
        elif not any(self.flags[node_id][FLAG_CHECK_INDEX:]):
            return
        self.require(node_id not in auditor_ids, "rule 2: a node audits itself", node_id)
        if is_passed:
            self.paid_check_ids.add(check_id)
            for auditor_id in set(auditor_ids):
                self.audit_amounts[auditor_id] += amount

    def check_step(self, entry):
        step, late_ids = entry["step"], {flag[0] for flag in entry["late_flags"]}
        self.require(step == self.step + 1, "promise 1: step numbers are not consecutive", self.step, step)
        self.require("TrainingEnded" not in self.entry_types, "promise 1: a step follows the end of training", step)
        self.require(len(entry["record_digests"]) == self.stage_count, "promise 1: a step lacks a stage", step)
        self.require(self.convicted_ids <= late_ids, "promise 4: a logged verdict outlasts the next step", step)
        self.record_digests += entry["record_digests"]
        self.lineages, previous_sources = {}, self.state_sources
        self.state_sources = {b"": frozenset()}
        for stage_index, digest in enumerate(entry["record_digests"]):
            data = self.read_record(digest)
            record = create_tuple(StageRecord, decode(data))
            is_named = hash_bytes(data) == digest and (record.step, record.stage) == (step, stage_index)
            self.require(is_named, "promise 5: a record differs from its entry", step, stage_index)
            holder_ids = {holder[0] for holder in record.holders} - self.flagged_ids - late_ids
            self.stages[step, stage_index] = SavedStage(record.update_root, record.root, holder_ids)
            self.add_audits(record.audits)
            work = [create_tuple(Work, values) for values in record.work]
            self.check_exclusion(record, {item.node_id for item in work if item.updates}, previous_sources)
            self.check_work(record, work)
        self.step = step
        self.add_flags(entry["late_flags"])
        self.counts["steps with late flags"] += bool(late_ids)
        if self.rollback_step is not None:
            self.counts["rollbacks"] += 1
        if self.rollback_step is not None or self.discards_work:
            self.rollback_step, self.discards_work, self.min_version = None, False, step

    def check_exclusion(self, record, contributor_ids, previous_sources):
        subject, tiles = (record.step, record.stage), [create_tuple(Tile, values) for values in record.tiles]
        node_ids = contributor_ids.union(unpack_ids(record.dependencies), (tile.aggregator_id for tile in tiles))
        self.require(not node_ids & self.flagged_ids, "promise 4: a step names a flagged node", *subject)
        if self.rollback_step is not None:
            is_copy = record.root == self.stages[self.rollback_step, record.stage].root
            is_empty = not contributor_ids and not any(tile.state_root or tile.backup_root for tile in tiles)
            self.require(is_copy and is_empty, "promise 1: a rollback differs from its step", *subject)
        for tile, values in zip(tiles, record.tiles, strict=True):
            for root in (value for value in values if isinstance(value, bytes) and value in previous_sources):
                self.state_sources[root] = previous_sources[root]
            if tile.aggregator_id:
                self.require(tile.parent_root in previous_sources, "rule 4: a tile has an unlogged state", *subject)
                source_ids = previous_sources.get(tile.parent_root, frozenset())
                is_clean = self.flagged_ids.isdisjoint(source_ids)
                self.require(is_clean, "promise 4: a tile has the momentum of a flagged node", *subject)
                self.state_sources[tile.state_root] = source_ids.union(contributor_ids, [tile.aggregator_id])
                self.counts["tiles whose optimizer state was lost"] += tile.is_reset
                if ("aggregate", self.step) in self.list_forgeries(tile.aggregator_id, "saved_step", self.step):
                    self.counts["saved tiles of an aggregator that forged a tile of that step"] += 1

    def list_forgeries(self, node_id, field, key):
        forgeries = self.observations.forgeries.get(node_id)
        return forgeries.get((field, key), ()) if forgeries else ()

    def check_work(self, record, work):
        delivered = [item for item in work if item.delivered_share >= MIN_DELIVERED_SHARE or item.has_slow_uplink]
        shares = [max(item.delivered_share, MIN_DELIVERED_SHARE) for item in delivered]
        full_share = FULLY_PAID_RATIO * statistics.median_high(shares or [1])
        full_price, delivered_ids = create_tuple(Audits, record.audits).hop_price, {item.node_id for item in delivered}
        for item in work:
            share = min(1, (item.delivered_share + item.excused_share) / full_share)
            price = int(full_price * share) if item.node_id in delivered_ids else None
            for sequence, _, version, batch_ids, is_sampled, *_ in item.updates:
                update = Update(
                    item.node_id, sequence, record.step, self.entry_index, is_sampled, price, len(batch_ids)
                )
                self.updates.append(update)
                for batch_id in batch_ids:
                    self.check_hop(update, record.stage, batch_id, version)

    def check_hop(self, update, stage_index, batch_id, version):
        if (updates := self.hops.get(batch_id)) is None:
            updates = self.hops[batch_id] = [None] * self.stage_count
        if updates[stage_index]:
            self.require(False, "promise 3: a hop is saved twice", batch_id, stage_index)
        updates[stage_index] = update
        if (lease_step := self.lease_steps.get(batch_id)) is None:
            return self.require(False, "promise 3: a saved batch has no lease", batch_id)
        version = min(version, lease_step)
        if not batch_id % self.observations.period:
            version = min(version, self.trace_hop(update, stage_index, batch_id))
        if version < self.min_version or self.step - version > self.max_staleness:
            self.require(False, "promise 2: a gradient is stale", batch_id, stage_index, update.step, version)
        if update.node_id in self.observations.forgeries:
            self.add_forged_hop(update, stage_index, batch_id, lease_step)

    def add_forged_hop(self, update, stage_index, batch_id, lease_step):
        """A pass that was forged before the batch's latest lease belongs to another attempt."""
        passes = self.list_forgeries(update.node_id, "batch_id", batch_id)
        values = [value for value, saved_step in passes if saved_step >= lease_step - 1]
        for field, key in (("sequence", update.sequence), ("saved_step", self.step)):
            values += [value for value, _ in self.list_forgeries(update.node_id, field, key) if value != "aggregate"]
        if values:
            self.forged_hops[batch_id, stage_index] = values[0]

    def trace_hop(self, update, stage_index, batch_id):
        """Return the version of a saved hop, from the passes that the nodes on its path recorded themselves."""
        node_id = update.node_id
        rows = self.observations.hops.get((batch_id, node_id), ())
        lineages = [
            combine_lineages(
                self.trace_passes(batch_id, row.lease_step, node_id, is_upstream=True),
                self.trace_passes(batch_id, row.lease_step, node_id, is_upstream=False),
            )
            for row in rows
            if row.stage == stage_index and row.backward_step is not None
        ]
        if not lineages:
            is_excused = not self.observations.is_honest(node_id)
            self.require(is_excused, "promise 4: a saved hop was never computed", batch_id, node_id)
            return self.step
        is_clean, version, is_complete = max(lineages)
        self.require(is_clean, "promise 4: a saved gradient passed through a flagged node", batch_id, node_id)
        self.counts["hops traced along their whole path" if is_complete else "hops traced along part of it"] += 1
        return version

    def trace_passes(self, batch_id, lease_step, node_id, is_upstream):
        """Return (is_clean, version, is_complete). No event says which of several attempts counts, so the best does."""
        if not node_id:
            return True, lease_step, True
        key = batch_id, lease_step, node_id, is_upstream
        if key not in self.lineages:
            is_clean, lineages = node_id not in self.flagged_ids, []
            self.lineages[key] = is_clean, lease_step, False  # A cheater's path can have a cycle.
            for row in self.observations.hops.get((batch_id, node_id), ()):
                if row.lease_step == lease_step and (is_upstream or row.backward_step is not None):
                    version = row.forward_step if is_upstream else min(row.forward_step, row.backward_step)
                    neighbour_id = row.predecessor_id if is_upstream else row.successor_id
                    rest = self.trace_passes(batch_id, lease_step, neighbour_id, is_upstream)
                    lineages.append(combine_lineages((is_clean, version, True), rest))
            self.lineages[key] = max(lineages, default=self.lineages[key])
        return self.lineages[key]


def combine_lineages(left, right):
    return left[0] and right[0], min(left[1], right[1]), left[2] and right[2]
