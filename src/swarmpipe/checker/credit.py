"""Compares the exported ledger with the saved steps, checks, flags and payouts in the log."""

import contextlib
import functools
import itertools
import math
import operator
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Literal

import msgspec

from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.checker.log_position import LogPosition
from swarmpipe.checker.payout_rules import PayoutRules
from swarmpipe.config.run import RunConfig
from swarmpipe.ledger.prices import PRICE_SCALE
from swarmpipe.model.layout import create_layout, get_block_indices
from swarmpipe.protocol.audit_messages import Forfeit
from swarmpipe.reports.hops import HopRow
from swarmpipe.reports.statements import NodeRow
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import AuditOutcomes, StageRecord
from swarmpipe.runtime.errors import ProtocolError

PAID_SHARE = 0.5
FULL_PRICE_RATIO = 0.9  # Of the median share among the paid contributions.
MAX_PRICE_SPREAD = 1.5  # between stages, of the price of one product; the last stage recomputes nothing
FOLD_INTERVAL = 250_000  # In saved updates, of 200 bytes each.
MAX_STEP_INTERVAL_COUNT = 3  # The rest of a longer time between two steps is no training time.
RETAINED_CHECK_COUNT = 64  # Of an active node's closed checks, whose events a new supervisor may repeat.

# Consecutive rows that differ only in their batch are verified together.
get_shared_fields = operator.attrgetter(*set(HopRow.__struct_fields__) - {"epoch", "batch_index"})


class SavedWork(msgspec.Struct, gc=False):
    """One saved update. Each exported row is subtracted from hop_count and checksum, which must end at zero."""

    position: int  # among its node's saved updates
    step: int
    hop_count: int
    checksum: int
    credit: int
    total_credit: int  # of its node's updates up to this one
    training_s: float  # at step


class NodeHistory(msgspec.Struct, array_like=True):
    updates: dict[int, SavedWork] = {}  # by sequence
    passed_sequences: set[int] = set()
    sampled_sequences: set[int] = set()  # of the updates whose check has not passed
    disputed_sequences: set[int] = set()  # of the updates that an overturn leaves void
    checked_sequences: dict[bytes, int] = {}  # by the id of every check that was opened
    open_steps: dict[bytes, int] = {}  # the step that recorded each open check
    imported_credit: int = 0  # what an earlier release's rules had earned it
    imported_held_credit: int = 0  # the part that only a compensation can pay
    lost_steps: dict[bytes, int] = {}  # by open check: the step of its detachment, after which it holds no new credit
    # The next two count units of 1 / PRICE_SCALE.
    hop_amount: int = 0
    audit_amount: int = 0
    flag_step: int | None = None
    flag_training_s: float = 0.0  # at the parent of flag_step
    forfeit_step: float = -1
    compensation_step: float = -1
    forfeited_sequence: int = -1
    last_step: int = 0  # in which the log named it
    # The rest summarizes the updates that were folded, that is, removed from updates.
    folded_count: int = 0
    max_folded_sequence: int = -1
    releasable_credit: int = 0
    flagged_credit: int = 0  # An overturn makes it releasable.
    voidable_credit: int = 0
    disputed_ids: set[bytes] = set()  # of the open checks with a failed replay
    waived_sequences: set[int] = set()  # of the undisputed checks that the flag closed, which an overturn waives
    unpaid_ids: set[bytes] = set()  # of the checks that the flag closed, whose auditors a pass still pays

    def list_open_sequences(self) -> list[int]:
        return [self.checked_sequences[key] for key in self.open_steps]


class NodeHistories(dict[int, NodeHistory]):
    """Holds the nodes that are idle in encoded form, which takes a tenth of the memory, and restores them on access."""

    def __init__(self) -> None:
        self.encoded: dict[int, bytes] = {}

    def __missing__(self, node_id: int) -> NodeHistory:
        self[node_id] = self.read_node(node_id)
        self.encoded.pop(node_id, None)
        return self[node_id]

    def read_node(self, node_id: int) -> NodeHistory:
        data = self.encoded.get(node_id)
        return msgspec.msgpack.decode(data, type=NodeHistory) if data else self.get(node_id) or NodeHistory()


def hash_hops(batch_ids: Sequence[int], stage_index: int, step: int) -> int:
    return sum([hash((batch_id, stage_index, step)) for batch_id in batch_ids])


@functools.cache
def count_products(config: RunConfig, stage_index: int) -> int:
    """Return the multiplications of one token's forward pass."""
    model, tiles = config.model, create_layout(config, stage_index).tiles
    inactive_width = (model.expert_count - model.active_expert_count) * model.expert_width
    block_count = len(get_block_indices(config, stage_index))
    weight_count = sum(tile.size for tile in tiles if tile.kind != "embedding")
    return weight_count + block_count * (model.sequence_length - 3 * inactive_width) * model.width


class CreditRules:
    def __init__(
        self, run: entries.RunCreated, host_ids: Mapping[int, str], findings: Findings, has_signatures: bool = True
    ) -> None:
        self._has_signatures = has_signatures
        self._config: RunConfig = run.config
        self._batches_per_epoch = run.batches_per_epoch
        self._host_ids = host_ids
        self._findings = findings
        self._step = -1
        self._last_saved: entries.StepSaved | None = None
        self._training_s = self._parent_training_s = 0.0  # at the latest step, and at the one before it
        self._is_settled = False
        self._position = LogPosition(run.config, findings)
        self._nodes = NodeHistories()
        self._public_keys: dict[int, bytes] = {}
        self._payouts = PayoutRules(findings)
        self._imported_step = math.inf if run.is_imported else -1  # Up to it, the log states each transfer.
        self._new_update_count = 0  # since the latest fold
        self.has_all_updates = True

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        if isinstance(entry, entries.StepSaved | entries.SettingsChanged):
            self._position.follow_entry(entry)
        self._payouts.check_entry(entry)
        match entry:
            case entries.StepSaved():
                self._step = entry.step
                self._add_training_time(entry)
                if entry.step > self._imported_step:
                    self._check_prices(records)
                    for record in records:
                        self._add_record(record)
                if self._new_update_count >= FOLD_INTERVAL:
                    self._fold_nodes()
            case entries.AuditsRecorded() if self._imported_step < math.inf:
                self._add_outcomes(self._step + 0.5, entry.audits)
            case entries.NodesAdmitted():
                self._public_keys.update({node.node_id: node.public_key for node in entry.nodes})
            case entries.NodeRemoved() if self._nodes.read_node(entry.node_id).open_steps:
                self._report(f"node {entry.node_id} was removed from its account with an open check")
            case entries.FlagOverturned():
                node = self._nodes[entry.node_id]
                node.releasable_credit += node.flagged_credit
                node.sampled_sequences -= node.waived_sequences
                node.flag_step, node.flagged_credit = None, 0
            case entries.CreditCompensated():
                for node_id in entry.node_ids:
                    node = self._nodes[node_id]
                    node.compensation_step, node.imported_held_credit = self._step + 0.5, 0
            case entries.CreditImported():
                for transfer in entry.transfers:
                    if transfer.source == "unearned" and transfer.target != "compensated":
                        self._nodes[transfer.node_id].imported_credit += transfer.credit
            case entries.EscrowsImported():
                for escrow in entry.escrows:
                    node = self._nodes[escrow.node_id]
                    node.hop_amount, node.audit_amount = escrow.hop_remainder, escrow.audit_remainder
                    node.forfeited_sequence = escrow.forfeited_sequence
                    node.imported_held_credit = sum(lot.credit for lot in escrow.held_lots)
            case entries.ImportFinished():
                self._imported_step = self._step
            case entries.RunRestored(is_complete=False):
                for node in self._nodes.values():
                    node.lost_steps = {key: node.lost_steps.get(key, self._step) for key in node.open_steps}
            case entries.RunFinished():
                self._is_settled = True
        for flag in entries.list_flags(entry):
            node = self._nodes[flag.node_id]
            disputed_ids = node.disputed_ids if flag.check_id else node.open_steps
            node.disputed_sequences.update(
                map(node.checked_sequences.__getitem__, disputed_ids), [flag.update_sequence]
            )
            node.waived_sequences, node.disputed_ids = set(node.list_open_sequences()) - node.disputed_sequences, set()
            node.unpaid_ids = set(node.open_steps if flag.check_id else ())
            node.flag_step, node.open_steps, node.imported_held_credit = self._step, {}, 0
            node.flag_training_s = self._parent_training_s
            if not flag.evidence_id:
                self._report(f"the flag of node {flag.node_id} names no evidence")

    def check_export(self, hop_rows: Iterable[HopRow], node_rows: Iterable[NodeRow]) -> None:
        """Verify the ledger that was exported after the last entry. Call it once, and only if has_all_updates."""
        final_counts: Counter[int] = Counter()
        hop_rows = (row for row in hop_rows if row.step > self._imported_step)
        for _, (row, *other_rows) in itertools.groupby(hop_rows, get_shared_fields):
            batch_ids = [item.epoch * self._batches_per_epoch + item.batch_index for item in (row, *other_rows)]
            self._findings.coverage["ledger rows"] += len(batch_ids)
            node = self._nodes[row.node_id]
            if fault := self._find_row_fault(row, node):
                for batch_id in batch_ids:
                    self._report(f"the {row.state} credit of node {row.node_id} for batch {batch_id} {fault}")
            if work := node.updates.get(row.sequence):
                work.hop_count -= len(batch_ids)
                final_counts[row.node_id] += work.credit * (row.state == "final" and not work.hop_count)
                work.checksum -= hash_hops(batch_ids, row.stage_index, row.step)
        for node_row in self._check_rows(node_rows):
            excess = node_row.final_hops - final_counts[node_row.node_id]
            if not 0 <= excess <= self._nodes[node_row.node_id].imported_credit:
                self._report(
                    f"node {node_row.node_id} has final_hops={node_row.final_hops}, "
                    f"but its final rows earn {final_counts[node_row.node_id]}"
                )
        for node_id, node in sorted(self._nodes.items()):
            for sequence, work in node.updates.items():
                if work.hop_count or work.checksum:
                    self._report(f"the rows of update {sequence} of node {node_id} differ from its saved hops")

    def check_totals(self, node_rows: Iterable[NodeRow]) -> None:
        """Verify each node's balance after the last entry against the sums of the states that its updates may have."""
        for row in self._check_rows(node_rows):
            node = self._nodes.read_node(node_id := row.node_id)
            self._findings.coverage["balances"] += 1
            credits = [work.credit for key, work in node.updates.items() if self._may_have_state(node, key, "final")]
            if row.final_hops > (max_final := node.imported_credit + node.releasable_credit + sum(credits)):
                self._report(f"node {node_id} has final_hops={row.final_hops}, but only {max_final} are verified")
            credits = [work.credit for key, work in node.updates.items() if self._may_have_state(node, key, "void")]
            max_void = node.imported_credit + sum(credits)
            if node.flag_step is None and node.forfeit_step < 0:
                max_void += node.voidable_credit
            else:  # A folded update may still have been pending.
                max_void += node.hop_amount // PRICE_SCALE - sum(work.credit for work in node.updates.values())
                max_void += node.audit_amount // PRICE_SCALE
            if (excess := row.void - max_void) > 0:
                self._report(f"node {node_id} has void={row.void}, of which {excess} without a flag or a forfeit")

    def _check_rows(self, node_rows: Iterable[NodeRow]) -> list[NodeRow]:
        """Verify that each node's states add up to what it earned, and that none of it is payable twice."""
        rows = {row.node_id: row for row in node_rows}
        for node_id in sorted(rows.keys() | self._nodes.keys() | self._nodes.encoded.keys()):
            node, row = self._nodes.read_node(node_id), rows.get(node_id)
            earned = node.imported_credit + node.hop_amount // PRICE_SCALE + node.audit_amount // PRICE_SCALE
            total, compensation = (row.final + row.pending + row.void, row.compensation) if row else (0, 0)
            if not total <= earned <= total + compensation:
                self._report(f"node {node_id} has {total} credits, but its saved work earns {earned}")
            if row is None:
                continue
            max_compensation = earned - row.final - row.pending if node.compensation_step >= 0 else node.imported_credit
            if compensation > max(0, max_compensation):
                self._report(f"node {node_id} has {compensation=}, but at most {max_compensation} credits allow it")
            min_held = row.pending if node.open_steps.keys() - node.lost_steps.keys() else node.imported_held_credit
            if not min_held <= row.held <= (row.pending if node.open_steps else min_held):
                self._report(f"node {node_id} has held={row.held}, which its open checks do not explain")
            is_closed = node.flag_step is not None or (self._is_settled and not node.open_steps)
            if is_closed and row.pending > node.imported_held_credit:
                self._report(f"node {node_id} has pending={row.pending} after its flag or the finish")
        self._payouts.check_totals(rows.values())
        return list(rows.values())

    def _add_training_time(self, entry: entries.StepSaved) -> None:
        elapsed_s = entry.unix_time - (self._last_saved or entry).unix_time
        self._last_saved, self._parent_training_s = entry, self._training_s
        self._training_s += min(max(0.0, elapsed_s), MAX_STEP_INTERVAL_COUNT * entry.step_interval_s)

    def _may_have_state(self, node: NodeHistory, sequence: int, state: Literal["final", "void"]) -> bool:
        return not self._find_row_fault(HopRow(0, 0, 0, 0, 0, state, "sampled", sequence), node)

    def _fold_nodes(self) -> None:
        """Bound the memory by the updates that must still be pending, and a few bytes for each node."""
        self._new_update_count, self.has_all_updates = 0, False
        for node_id, node in list(self._nodes.items()):
            self._fold_updates(node)
            is_idle = node.last_step + self._config.verification.holding_steps <= self._step
            closed_ids = [check_id for check_id in node.checked_sequences if check_id not in node.open_steps]
            for check_id in closed_ids if is_idle else closed_ids[:-RETAINED_CHECK_COUNT]:
                del node.checked_sequences[check_id]
            if is_idle and not (node.updates or node.open_steps):
                self._nodes.encoded[node_id] = msgspec.msgpack.encode(self._nodes.pop(node_id))

    def _fold_updates(self, node: NodeHistory) -> None:
        """A deferred update can be saved up to max_staleness steps after one with a higher sequence."""
        for sequence, work in sorted(node.updates.items()):
            may_be_final, may_be_void = (self._may_have_state(node, sequence, state) for state in ("final", "void"))
            if not (may_be_final or may_be_void) or self._step < work.step + self._config.pipeline.max_staleness:
                break
            node.releasable_credit += work.credit * may_be_final
            node.flagged_credit += work.credit * (node.flag_step is not None and not may_be_final)
            node.voidable_credit += work.credit * may_be_void
            node.folded_count, node.max_folded_sequence = node.folded_count + 1, sequence
            del node.updates[sequence]
        oldest_sequence = min(node.max_folded_sequence + 1, max(node.passed_sequences, default=0))
        node.passed_sequences = {sequence for sequence in node.passed_sequences if sequence >= oldest_sequence}

    def _report(self, message: str) -> None:
        self._findings.add_violation(Promise.CREDIT_AND_EXCLUSION, message)

    def _check_prices(self, records: Sequence[StageRecord]) -> None:
        config, has_new_costs = self._position.config, self._position.closing_step == self._step
        prices = [r.audits.hop_price / count_products(config, r.stage_index) for r in records if r.has_work]
        if not has_new_costs and prices and not 0 < max(prices) <= MAX_PRICE_SPREAD * min(prices):
            values = [record.audits.hop_price for record in records]
            self._report(f"the hop prices {values} of step {self._step} do not follow the costs of the stages")

    def _add_outcomes(self, step: float, audits: AuditOutcomes) -> None:
        for event in audits.checks:
            node = self._nodes[event.node_id]
            node.last_step = self._step
            if isinstance(event, entries.CheckClosed) and event.check_id in node.open_steps:
                self._close_check(step, node, event)
            elif isinstance(event, entries.CheckClosed):
                if event.outcome == "passed" and event.check_id in node.unpaid_ids:
                    node.unpaid_ids.remove(event.check_id)
                    self._pay_auditors(event)
            elif isinstance(event, entries.CheckProgress) and event.check_id in node.open_steps:
                (node.disputed_ids.add if event.is_disputed else node.disputed_ids.discard)(event.check_id)
                if event.is_detached and event.check_id not in node.lost_steps:
                    node.lost_steps = {key: node.lost_steps.get(key, self._step) for key in node.open_steps}
            elif isinstance(event, entries.CheckOpened) and event.check_id not in node.checked_sequences:
                node.checked_sequences[event.check_id] = event.sequence
                if node.flag_step is None:
                    node.open_steps[event.check_id] = self._step + (step > self._step)
                    node.sampled_sequences.add(event.sequence)

    def _close_check(self, step: float, node: NodeHistory, closed: entries.CheckClosed) -> None:
        sequence = node.checked_sequences[closed.check_id]
        del node.open_steps[closed.check_id]
        node.disputed_ids.discard(closed.check_id)
        if closed.outcome == "forfeited":
            self._check_forfeit(closed)
            node.forfeit_step, node.imported_held_credit = step, 0
            node.forfeited_sequence = max(node.forfeited_sequence, closed.last_sequence, sequence)
        elif closed.outcome == "passed":
            node.sampled_sequences.discard(sequence)
            node.passed_sequences.add(sequence)
            self._pay_auditors(closed)

    def _pay_auditors(self, closed: entries.CheckClosed) -> None:
        for auditor_id in self._host_ids.keys() & closed.auditor_ids:  # the referee is not paid
            self._nodes[auditor_id].audit_amount += closed.audit_amount
            if self._host_ids[auditor_id] == self._host_ids.get(closed.node_id):
                self._report(f"a check of node {closed.node_id} was passed by node {auditor_id} on the same host")

    def _check_forfeit(self, closed: entries.CheckClosed) -> None:
        with contextlib.suppress(ProtocolError):
            if (signed := closed.forfeit) and self._has_signatures:
                signed.verify_signature(self._public_keys.get(closed.node_id, b""))
            if signed and (signed.signer_id, signed.read(Forfeit).check_id) == (closed.node_id, closed.check_id):
                return
        self._report(f"the credit of node {closed.node_id} became void without its signed forfeit of the check")

    def _add_record(self, record: StageRecord) -> None:
        self._add_outcomes(record.step, record.audits)
        paid = {w.node_id: w for w in record.work if w.delivered_share >= PAID_SHARE or w.has_slow_uplink}
        shares = sorted(max(work.delivered_share, PAID_SHARE) for work in paid.values())
        full_share = FULL_PRICE_RATIO * shares[len(shares) // 2] if shares else 0.0
        for work in record.work:
            price = record.audits.hop_price
            if work.has_slow_uplink and work.updates and not work.delivered_share:
                self._report(f"step {record.step} has has_slow_uplink for node {work.node_id}, which delivered no tile")
            if (paid_share := work.delivered_share + work.excused_share) < full_share:
                price = math.floor(price * paid_share / full_share)
            node = self._nodes[work.node_id]
            node.last_step = self._step
            self._new_update_count += len(work.updates)
            for update in work.updates:
                if update.sequence in node.updates or update.sequence <= node.max_folded_sequence:
                    self._report(f"step {record.step} saves sequence={update.sequence} of node {work.node_id} again")
                if update.is_sampled and update.sequence not in node.passed_sequences:  # even if no check was opened
                    node.sampled_sequences.add(update.sequence)
                paid_ids = update.batch_ids if work.node_id in paid else []
                if undelivered_count := len(update.batch_ids) - len(paid_ids):  # saved, but without a ledger row
                    self._findings.coverage["undelivered hops"] += undelivered_count
                checksum = hash_hops(paid_ids, record.stage_index, record.step)
                previous_total = node.hop_amount // PRICE_SCALE
                node.hop_amount += len(paid_ids) * price
                total = node.hop_amount // PRICE_SCALE
                node.updates[update.sequence] = SavedWork(
                    node.folded_count + len(node.updates),
                    record.step,
                    len(paid_ids),
                    checksum,
                    total - previous_total,
                    total,
                    self._training_s,
                )

    def _find_row_fault(self, row: HopRow, node: NodeHistory) -> str:
        if (work := node.updates.get(row.sequence)) is None:
            return "is in no saved step"
        is_passed = row.sequence in node.passed_sequences
        if row.verification == "replayed" and not is_passed:
            return "is marked as replayed without a passed audit"
        if row.state == "pending":
            if node.flag_step is not None:
                return "was not voided by the node's flag"
            return "was not released by the finish" if self._is_settled and not node.open_steps else ""
        if row.state == "compensated":
            return "" if node.compensation_step > work.step else "has no decision of the operator as its cause"
        if row.state == "void":
            is_forfeited = node.forfeit_step > work.step or row.sequence <= node.forfeited_sequence
            has_cause = is_forfeited or row.sequence in node.disputed_sequences or node.flag_step is not None
            return "" if has_cause else "has no flag or forfeit as its cause"
        # Without sampling there is no escrow, so an update can be final before the alarm of its screen.
        is_disputed = row.sequence in node.disputed_sequences and self._config.verification.audit_rate > 0
        if row.sequence in node.sampled_sequences or is_disputed:
            return "has a sampled audit that has not passed"
        if any(step <= work.step <= node.lost_steps.get(key, work.step) for key, step in node.open_steps.items()):
            return "was released although an audit of its node has been open since it was saved"
        return "" if self._is_settled else self._find_escrow_fault(row.sequence, work, node)

    def _find_escrow_fault(self, sequence: int, work: SavedWork, node: NodeHistory) -> str:
        rate = max(self._position.list_audit_rates(work.step))  # A lot that has matured stays so at a lower rate.
        later_count = node.folded_count + len(node.updates) - 1 - work.position
        held_steps = (self._step if node.flag_step is None else node.flag_step) - work.step
        held_s = (self._parent_training_s if node.flag_step is None else node.flag_training_s) - work.training_s
        settings = self._config.verification
        is_holding = held_s < settings.holding_s if settings.holding_s else held_steps < settings.holding_steps
        later_credit = math.ceil((node.hop_amount + node.audit_amount) / PRICE_SCALE) - work.total_credit
        is_replaced = later_credit * rate >= 2 * work.credit
        if rate and is_replaced and is_holding:
            return "" if sequence <= max(node.passed_sequences, default=-1) else "has no later update that passed"
        if rate and not is_replaced and is_holding:
            return f"was released after only {later_count} later updates and {held_steps} steps"
        return ""
