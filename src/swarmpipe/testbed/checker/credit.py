"""Compares the exported ledger with the saved steps, audit outcomes and flags in the log."""

import itertools
import math
import operator
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.ledger.hops import HopRow
from swarmpipe.ledger.statements import NodeRow
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import AuditPass, AuditWaiver, StageRecord
from swarmpipe.testbed.checker.findings import Findings, Promise

PAID_SHARE = 0.5

# Consecutive rows that differ only in their batch are verified together.
get_shared_fields = operator.attrgetter(*set(HopRow.__struct_fields__) - {"epoch", "batch_index"})


class SavedWork(msgspec.Struct, gc=False):
    """One saved update. Each exported row is subtracted from hop_count and checksum, which must end at zero."""

    position: int  # among its node's saved updates
    step: int
    is_sampled: bool
    hop_count: int
    checksum: int


@dataclass
class NodeHistory:
    updates: dict[int, SavedWork] = field(default_factory=dict)  # by sequence
    passed_sequences: set[int] = field(default_factory=set)
    paid_sequences: set[int] = field(default_factory=set)  # those that a worker passed
    waived_sequences: set[int] = field(default_factory=set)
    earned_credit: int = 0
    optional_credit: int = 0  # for audits that the referee had passed first, as it can when their subject moves
    flag_step: int | None = None
    expiry_step: int = -1


def hash_hops(batch_ids: Sequence[int], stage_index: int, step: int) -> int:
    return sum([hash((batch_id, stage_index, step)) for batch_id in batch_ids])


class CreditRules:
    def __init__(self, run: entries.RunCreated, host_ids: Mapping[int, str], findings: Findings) -> None:
        self._config: RunConfig = run.config
        self._batches_per_epoch = run.batches_per_epoch
        self._host_ids = host_ids
        self._findings = findings
        self._step = -1
        self._nodes: defaultdict[int, NodeHistory] = defaultdict(NodeHistory)

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        if isinstance(entry, entries.NodesFlagged):
            for flag in entry.flags:
                self._nodes[flag.node_id].flag_step = self._step
                if not flag.evidence_id:
                    self._report(f"the flag of node {flag.node_id} names no evidence")
        elif isinstance(entry, entries.FlagOverturned):
            self._nodes[entry.node_id].flag_step = None
        elif isinstance(entry, entries.StepSaved):
            self._step = entry.step
            for record in records:
                self._add_record(record)

    def check_export(self, hop_rows: Iterable[HopRow], node_rows: Iterable[NodeRow]) -> None:
        """Verify the ledger that was exported after the last entry. Call it once."""
        final_counts: Counter[int] = Counter()
        for _, (row, *other_rows) in itertools.groupby(hop_rows, get_shared_fields):
            batch_ids = [item.epoch * self._batches_per_epoch + item.batch_index for item in (row, *other_rows)]
            self._findings.coverage["ledger rows"] += len(batch_ids)
            final_counts[row.node_id] += len(batch_ids) * (row.state == "final")
            node = self._nodes[row.node_id]
            if fault := self._find_row_fault(row, node):
                for batch_id in batch_ids:
                    self._report(f"the {row.state} credit of node {row.node_id} for batch {batch_id} {fault}")
            if work := node.updates.get(row.sequence):
                work.hop_count -= len(batch_ids)
                work.checksum -= hash_hops(batch_ids, row.stage_index, row.step)
        totals = {}
        for node_row in node_rows:
            totals[node_row.node_id] = node_row.final + node_row.pending + node_row.void
            if node_row.final_hops != final_counts[node_row.node_id]:
                self._report(
                    f"node {node_row.node_id} has final_hops={node_row.final_hops}, "
                    f"but {final_counts[node_row.node_id]} final rows"
                )
        for node_id in sorted(totals.keys() | self._nodes.keys()):
            node, total = self._nodes[node_id], totals.get(node_id, 0)
            if not 0 <= total - node.earned_credit <= node.optional_credit:
                self._report(f"node {node_id} has {total} credits, but its saved work earns {node.earned_credit}")
            for sequence, work in node.updates.items():
                if work.hop_count or work.checksum:
                    self._report(f"the rows of update {sequence} of node {node_id} differ from its saved hops")

    def _report(self, message: str) -> None:
        self._findings.add_violation(Promise.CREDIT_AND_EXCLUSION, message)

    def _add_record(self, record: StageRecord) -> None:
        for audit_pass in record.audits.passes:
            self._add_pass(audit_pass)
        for waiver in record.audits.waivers:
            self._add_waiver(waiver)
        for node_id in record.audits.expired_ids:
            self._nodes[node_id].expiry_step = record.step
        for work in record.work:
            node = self._nodes[work.node_id]
            for update in work.updates:
                if update.sequence in node.updates:
                    self._report(f"step {record.step} saves sequence={update.sequence} of node {work.node_id} again")
                paid_ids = update.batch_ids if work.delivered_share >= PAID_SHARE else []
                checksum = hash_hops(paid_ids, record.stage_index, record.step)
                node.updates[update.sequence] = SavedWork(
                    len(node.updates), record.step, update.is_sampled, len(paid_ids), checksum
                )
                node.earned_credit += len(paid_ids)

    def _add_pass(self, audit_pass: AuditPass) -> None:
        node, auditor_host = self._nodes[audit_pass.node_id], self._host_ids.get(audit_pass.auditor_id)
        is_first = audit_pass.sequence not in node.passed_sequences
        node.passed_sequences.add(audit_pass.sequence)
        if auditor_host is None or audit_pass.sequence in node.paid_sequences:  # the referee is not paid
            return
        node.paid_sequences.add(audit_pass.sequence)
        if is_first:
            self._nodes[audit_pass.auditor_id].earned_credit += audit_pass.hop_count
        else:
            self._nodes[audit_pass.auditor_id].optional_credit += audit_pass.hop_count
        if auditor_host == self._host_ids.get(audit_pass.node_id):
            self._report(
                f"update {audit_pass.sequence} of node {audit_pass.node_id} was passed by node "
                f"{audit_pass.auditor_id} on the same host"
            )

    def _add_waiver(self, waiver: AuditWaiver) -> None:
        """Only a saved, sampled update whose audit is still open is compensated."""
        node = self._nodes[waiver.node_id]
        work = node.updates.get(waiver.sequence)
        is_closed = waiver.sequence in node.passed_sequences or waiver.sequence in node.waived_sequences
        if work and work.is_sampled and not is_closed and node.expiry_step <= work.step:
            node.waived_sequences.add(waiver.sequence)
            node.earned_credit += work.hop_count

    def _find_row_fault(self, row: HopRow, node: NodeHistory) -> str:
        if (work := node.updates.get(row.sequence)) is None:
            return "is in no saved step"
        is_passed = row.sequence in node.passed_sequences
        if row.verification == "replayed" and not is_passed:
            return "is marked as replayed without a passed audit"
        if row.sequence in node.waived_sequences:
            return "" if row.state == "void" else "has a waived audit"
        if row.state == "pending":
            return "" if node.flag_step is None else "was not voided by the node's flag"
        if row.state == "void":
            is_forfeited = node.flag_step is not None or node.expiry_step > work.step
            return "" if is_forfeited else "has no flag or expired audit as its cause"
        if work.is_sampled and not is_passed:
            return "has a sampled audit that has not passed"
        config = self._config
        later_count = len(node.updates) - 1 - work.position
        held_steps = (self._step if node.flag_step is None else node.flag_step) - work.step
        if config.audit_rate and later_count < math.ceil(2 / config.audit_rate) and held_steps < config.holding_steps:
            return f"was released after only {later_count} later updates and {held_steps} steps"
        return ""
