"""Credit accounting: a deterministic function of the saved steps, flags and overturns in the log."""

import math
from collections.abc import Sequence
from typing import Literal

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.contact import FIRST_WORKER_ID
from swarmpipe.protocol.session_messages import Credit
from swarmpipe.runlog.entries import AuditPass, AuditWaiver, NodeWork, StageRecord

MIN_DELIVERED_SHARE = 0.5
AUDIT_PRICE = 1  # credits a replayed hop: a replay costs the same compute as the hop
UNDELIVERED_REASON = "undelivered"

CreditState = Literal["pending", "final", "void"]


class Lot(msgspec.Struct, array_like=True, gc=False):
    """The credit of one saved update, and of the audits that its node performed before its next one."""

    sequence: int
    hop_credit: int
    audit_credit: int = 0


class Balance(msgspec.Struct, array_like=True):
    """The credit of one node. Final credit never decreases."""

    final_hop_credit: int = 0
    final_audit_credit: int = 0
    pending_lots: list[Lot] = []
    flagged_lots: list[Lot] = []  # void until an overturn
    expired_lots: list[Lot] = []  # void, because an audit's evidence was never served
    refused_hops: dict[str, int] = {}
    open_audits: dict[int, bytes] = {}  # sequence -> update id
    early_passes: list[int] = []  # sequences that passed before their update was saved
    resolved_sequence: int = -1
    last_work_step: int = 0
    update_count: int = 0
    pass_count: int = 0
    is_flagged: bool = False
    waived_lots: list[Lot] = []  # void, because the lab could not verify their audit; audit credit replaces them
    open_audit_steps: dict[int, tuple[int, int]] = {}  # sequence -> the stage index and the step that saved it
    early_pass_ids: dict[int, bytes] = {}  # sequence -> update id, where an early pass names one

    @property
    def void_lots(self) -> list[Lot]:
        return self.flagged_lots + self.expired_lots + self.waived_lots

    def has_early_pass(self, sequence: int, update_id: bytes) -> bool:
        return sequence in self.early_passes and self.early_pass_ids.get(sequence, update_id) == update_id

    def close_audit(self, sequence: int) -> bool:
        """Return whether the audit was open."""
        self.open_audit_steps.pop(sequence, None)
        return self.open_audits.pop(sequence, None) is not None

    def get_unfinalized_states(self) -> dict[int, CreditState]:
        """Return the state by sequence of each credited update that is not final."""
        states: dict[int, CreditState] = {lot.sequence: "void" for lot in self.void_lots if lot.hop_credit}
        states.update({lot.sequence: "pending" for lot in self.pending_lots if lot.hop_credit})
        return states


def sum_credit(lots: Sequence[Lot]) -> int:
    return sum(lot.hop_credit + lot.audit_credit for lot in lots)


def is_delivered(work: NodeWork) -> bool:
    return work.delivered_share >= MIN_DELIVERED_SHARE


def get_pending_update_count(config: RunConfig) -> int:
    """Return how many of a node's latest updates stay pending. They are its stake against cheating."""
    return math.ceil(2 / config.audit_rate) if config.audit_rate else 0


class Ledger(msgspec.Struct):
    balances: dict[int, Balance] = {}
    unsettled_ids: set[int] = set()  # nodes that may have pending lots, so that a step skips departed nodes

    def apply_step(self, config: RunConfig, step: int, records: Sequence[StageRecord]) -> None:
        for record in records:
            for audit_pass in record.audits.passes:
                self._apply_pass(step, audit_pass)
            for waiver in record.audits.waivers:
                self._apply_waiver(waiver)
            for node_id in record.audits.expired_ids:
                self._apply_expiry(node_id)
        for record in records:
            for work in record.work:
                self._apply_work(step, record.stage_index, work)
        for node_id in list(self.unsettled_ids):
            self._release_lots(config, step, node_id)

    def apply_flag(self, node_id: int) -> None:
        balance = self._open_balance(node_id)
        balance.is_flagged = True
        balance.flagged_lots += balance.pending_lots
        balance.pending_lots = []

    def apply_overturn(self, node_id: int) -> None:
        balance = self._open_balance(node_id)
        balance.is_flagged = False
        balance.pending_lots = balance.flagged_lots + balance.pending_lots
        balance.flagged_lots = []
        self.unsettled_ids.add(node_id)

    def get_balance(self, node_id: int) -> Balance:
        return self.balances.get(node_id) or Balance()

    def get_credit(self, node_id: int) -> Credit:
        balance = self.get_balance(node_id)
        return Credit(
            final=balance.final_hop_credit + balance.final_audit_credit,
            pending=sum_credit(balance.pending_lots),
            void=sum_credit(balance.void_lots),
            refused=dict(balance.refused_hops),
            open_audit_count=len(self.get_open_audits(node_id)),
        )

    def get_open_audits(self, node_id: int) -> list[tuple[int, bytes]]:
        """Return (sequence, update id) of saved, sampled updates without a pass. A flag suspends them."""
        balance = self.get_balance(node_id)
        return [] if balance.is_flagged else sorted(balance.open_audits.items())

    def list_audited_steps(self, stage_index: int) -> set[int]:
        """Return the steps that saved an update of this stage whose audit is open."""
        balances = (self.balances[node_id] for node_id in self.unsettled_ids)
        saves = (save for balance in balances if not balance.is_flagged for save in balance.open_audit_steps.values())
        return {step for index, step in saves if index == stage_index}

    def get_pass_count(self, node_id: int) -> int:
        return self.get_balance(node_id).pass_count

    def _open_balance(self, node_id: int) -> Balance:
        if node_id not in self.balances:
            self.balances[node_id] = Balance()
        return self.balances[node_id]

    def _record_activity(self, step: int, node_id: int) -> list[Lot]:
        """Restart the node's holding period and return the list that receives its new credit."""
        balance = self._open_balance(node_id)
        balance.last_work_step = step
        self.unsettled_ids.add(node_id)
        return balance.flagged_lots if balance.is_flagged else balance.pending_lots

    def _apply_pass(self, step: int, audit_pass: AuditPass) -> None:
        balance = self._open_balance(audit_pass.node_id)
        if audit_pass.sequence in balance.early_passes:
            return
        balance.pass_count += 1
        balance.close_audit(audit_pass.sequence)
        if audit_pass.sequence > balance.resolved_sequence:
            balance.early_passes.append(audit_pass.sequence)
            if audit_pass.update_id:
                balance.early_pass_ids[audit_pass.sequence] = audit_pass.update_id
        if audit_pass.auditor_id >= FIRST_WORKER_ID:
            lots = self._record_activity(step, audit_pass.auditor_id)
            if not lots:
                lots.append(Lot(self.balances[audit_pass.auditor_id].resolved_sequence, 0))
            lots[-1].audit_credit += AUDIT_PRICE * audit_pass.hop_count

    def _apply_waiver(self, waiver: AuditWaiver) -> None:
        balance = self._open_balance(waiver.node_id)
        if balance.close_audit(waiver.sequence):
            for lot in balance.flagged_lots + balance.pending_lots:
                if lot.sequence == waiver.sequence and lot.hop_credit:
                    balance.waived_lots.append(Lot(lot.sequence, lot.hop_credit))
                    lot.hop_credit, lot.audit_credit = 0, lot.audit_credit + lot.hop_credit

    def _apply_expiry(self, node_id: int) -> None:
        balance = self._open_balance(node_id)
        balance.expired_lots += balance.flagged_lots + balance.pending_lots
        balance.flagged_lots, balance.pending_lots = [], []
        balance.open_audits, balance.open_audit_steps = {}, {}

    def _apply_work(self, step: int, stage_index: int, work: NodeWork) -> None:
        balance = self._open_balance(work.node_id)
        refusals = list(work.refused_hops.items())
        if work.updates:
            lots = self._record_activity(step, work.node_id)
            is_paid = is_delivered(work)
            for update in work.updates:
                lots.append(Lot(update.sequence, len(update.batch_ids) if is_paid else 0))
                if not is_paid:
                    refusals.append((UNDELIVERED_REASON, len(update.batch_ids)))
                if update.is_sampled and not balance.has_early_pass(update.sequence, update.update_id):
                    balance.open_audits[update.sequence] = update.update_id
                    balance.open_audit_steps[update.sequence] = stage_index, step
            balance.update_count += len(work.updates)
        for reason, hop_count in refusals:
            balance.refused_hops[reason] = balance.refused_hops.get(reason, 0) + hop_count
        balance.resolved_sequence = max(balance.resolved_sequence, work.resolved_sequence)
        balance.early_passes = [sequence for sequence in balance.early_passes if sequence > balance.resolved_sequence]
        for sequence in balance.early_pass_ids.keys() - balance.early_passes:
            del balance.early_pass_ids[sequence]

    def _release_lots(self, config: RunConfig, step: int, node_id: int) -> None:
        balance = self.balances[node_id]
        lots = balance.pending_lots
        is_holding_over = step - balance.last_work_step >= config.holding_steps and not balance.open_audits
        eligible_count = len(lots) if is_holding_over else len(lots) - get_pending_update_count(config)
        first_open_sequence = min(balance.open_audits, default=math.inf)
        released_count = 0
        while released_count < eligible_count and lots[released_count].sequence < first_open_sequence:
            balance.final_hop_credit += lots[released_count].hop_credit
            balance.final_audit_credit += lots[released_count].audit_credit
            released_count += 1
        del lots[:released_count]
        if not lots:
            self.unsettled_ids.discard(node_id)
