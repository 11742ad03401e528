"""Writes the log of a made-up run to an archive, without any process."""

import time

from swarmpipe.checker.credit import CreditRules
from swarmpipe.checker.findings import Findings
from swarmpipe.checker.real_run import check_ledger
from swarmpipe.config.defaults import create_config
from swarmpipe.protocol.audit_messages import Forfeit
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.signing import Signer
from swarmpipe.runlog import entries
from swarmpipe.runlog.replica import advance_state, iterate_entries
from swarmpipe.storage.archive import Archive

START_TIME = 1_768_464_000  # 2026-01-15T08:00Z
BATCHES_PER_EPOCH = 10


def create_signer(node_id):
    return Signer(node_id, node_id.to_bytes(32, "little"))


def get_check_id(sequence):
    return hash_bytes(b"check %d" % sequence)


def open_check(node_id, sequence, step=0):
    return entries.CheckOpened(get_check_id(sequence), node_id, step, sequence, b"task")


def close_check(node_id, sequence, outcome="passed", **fields):
    if outcome == "forfeited":
        fields.setdefault("forfeit", create_signer(node_id).sign(Forfeit(get_check_id(sequence))))
    return entries.CheckClosed(get_check_id(sequence), node_id, outcome, **fields)


def complete_check(node_id, sequence, outcome="passed", **fields):
    return [open_check(node_id, sequence), close_check(node_id, sequence, outcome, **fields)]


def create_restore(is_complete, separates_holds=True):
    return entries.RunRestored(
        generation=1, grant_public_key=b"", is_complete=is_complete, separates_holds=separates_holds
    )


def check_credit_rules(log):
    """Return the violations that the checker's own rules find in the log's ledger."""
    (creation, _), *later_entries = iterate_entries(log.archive)
    rules = CreditRules(creation, {node_id: str(node_id) for node_id in log.state.nodes}, findings := Findings())
    for entry, records in later_entries:
        rules.check_entry(entry, records)
    check_ledger(rules, log.archive, findings)
    return findings.list_violations()


class RunLog:
    """Node 100 + i belongs to accounts[i] and to stage i % stage_count. One step is saved a day."""

    def __init__(self, directory, accounts, dataset_digest=b"", is_imported=False, **config_values):
        self.directory = directory
        self.archive = Archive(directory / "coordinator-0" / "archive.sqlite")
        self.config = create_config({"model": "tiny", "stage_count": 2, **config_values})
        self.state = None
        self.sequences = {}
        self.append_entry(
            entries.RunCreated(
                entries.LOG_FORMAT_VERSION, self.config, BATCHES_PER_EPOCH, dataset_digest, is_imported=is_imported
            )
        )
        nodes = [
            entries.NodeRecord(
                100 + index,
                create_signer(100 + index).public_key,
                account,
                b"",
                "",
                index % self.config.model.stage_count,
            )
            for index, account in enumerate(accounts)
        ]
        self.append_entry(entries.NodesAdmitted(nodes))
        self.save_step()

    def append_entry(self, entry, records=()):
        self.archive.append_entries(self.archive.count_entries(), [encode(entry)])
        self.state = advance_state(self.state, entry, records)

    def flag_node(self, node_id, reason="forward mismatch"):
        self.append_entry(entries.NodesFlagged([entries.Flag(node_id, reason, bytes(32))], time.time()))

    def record_checks(self, *events):
        self.append_entry(
            entries.AuditsRecorded.create(0, entries.AuditOutcomes(checks=list(events)), unix_time=time.time())
        )

    def create_work(self, node_id, hop_counts, sampled_sequences=(), delivered_share=1.0, refused_hops=None):
        """Return one update a hop count, on new batches. A node's sequences count from 1."""
        updates = []
        for hop_count in hop_counts:
            sequence = self.sequences[node_id] = self.sequences.get(node_id, 0) + 1
            batch_ids = self.state.batches.select_batches(hop_count)
            self.append_entry(entries.BatchesLeased(batch_ids, b""))
            update_id = b"update %d" % sequence
            updates.append(entries.SavedUpdate(sequence, update_id, 0, batch_ids, sequence in sampled_sequences))
        return entries.NodeWork(node_id, self.sequences.get(node_id, 0), updates, delivered_share, refused_hops or {})

    def save_step(self, *work, unix_time=None, weights_roots=None, dependencies=b"", **fields):
        """fields are of stage 0's outcomes or of the entry."""
        outcomes = {name: fields.pop(name) for name in entries.AuditOutcomes.__struct_fields__ if name in fields}
        step = self.state.next_step
        records = []
        for index in range(self.config.model.stage_count):
            stage_work = [item for item in work if self.state.nodes[item.node_id].stage_index == index]
            audits = entries.AuditOutcomes(**outcomes if index == 0 else {})
            holders = [entries.Holder(100 + index + i * self.config.model.stage_count, f"host-{i}") for i in range(3)]
            root = weights_roots[index] if weights_roots else b""
            records.append(
                entries.StageRecord(index, step, b"", b"", root, holders, stage_work, dependencies, [], audits)
            )
        blobs = [encode(record) for record in records]
        self.archive.put_blobs(blobs)
        unix_time = unix_time or START_TIME + step * 86400
        digests = [hash_bytes(blob) for blob in blobs]
        self.append_entry(
            entries.StepSaved(step, digests, unix_time, self.config.optimizer.step_interval_s, 1.0, 0.01, **fields),
            records,
        )

    def get_amounts(self, node_id):
        credit = self.state.ledger.get_credit(node_id)
        return credit.final, credit.pending, credit.void
