"""The rules of credit of 0.4.0 and 0.5.0, and those of the earlier releases. Frozen: they give what was paid."""

import itertools
import math
import statistics
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from swarmpipe.ledger.transfers import Transfer
from swarmpipe.operations.upgrade import records
from swarmpipe.operations.upgrade.balance import Balance, Lot, OpenCheck, sum_credit
from swarmpipe.operations.upgrade.records import PRICE_SCALE, CheckClosed, CheckOpened, CheckProgress, StageRecord
from swarmpipe.protocol.contact import FIRST_WORKER_ID

DETERRENCE_FACTOR = 2


class CheckLedger:
    """Applies the entries of log format 3. The caller consumes transfers and passes after each one."""

    outcomes_type: Any = records.CheckOutcomes

    def __init__(self, values: dict[str, Any]) -> None:
        """values are the run keys. No release could change those that are read here."""
        self.balances: dict[int, Balance] = {}
        self.transfers: list[Transfer] = []
        self.passes: list[tuple[int, int]] = []  # the node id and the sequence of each update that passed
        self.step = -1
        self._audit_rate: float = values["audit_rate"]
        self._holding_steps: int = values["holding_steps"]
        self._closed_check_steps: int = values["max_staleness"] + 3
        self._holding_ids: dict[int, None] = {}  # by increasing last_work_step
        self._changed_ids: set[int] = set()  # since the latest step
        self._is_settled = False

    def iterate_open_checks(self) -> Iterator[OpenCheck]:
        for balance in self.balances.values():
            yield from list(balance.open_checks.values())

    def apply_step(self, step: int, stage_records: Sequence[StageRecord[Any]]) -> None:
        self.step = step
        for record in stage_records:
            self.apply_outcomes(record.stage_index, record.audits)
        for record in stage_records:
            for work, price in zip(record.work, self._list_prices(record), strict=True):
                self._apply_work(record.stage_index, price, work)
            for work in record.abandoned_work:
                self._apply_work(record.stage_index, 0, work)
        for node_id in list(itertools.takewhile(lambda n: self._is_holding_over(self.balances[n]), self._holding_ids)):
            del self._holding_ids[node_id]
            self._changed_ids.add(node_id)
        for balance in map(self.balances.__getitem__, sorted(self._changed_ids)):
            self._release_credit(balance)
            min_step = step - self._closed_check_steps
            balance.closed_checks = {key: value for key, value in balance.closed_checks.items() if value >= min_step}
        self._changed_ids = set()

    def apply_outcomes(self, stage_index: int, audits: Any) -> None:
        for event in audits.checks:
            balance = self._open_balance(event.node_id)
            check = balance.open_checks.get(event.check_id)
            match event:
                case CheckOpened() if not (check or balance.is_flagged or event.check_id in balance.closed_checks):
                    self._open_check(stage_index, balance, event)
                case CheckProgress() if check and event.state:
                    check.state, check.needs_review = event.state, event.needs_review
                case CheckClosed() if check:
                    self._close_check(balance, event)

    def apply_flag(self, node_id: int, update_sequence: int) -> None:
        balance = self._open_balance(node_id)
        balance.is_flagged = True
        balance.void_pending_lots()
        self._dismiss_checks(balance, update_sequence)

    def apply_overturn(self, node_id: int, is_dated: bool) -> None:
        """Up to 0.4.0, an overturn had no date, and released credit that a former lab may have paid."""
        balance = self._open_balance(node_id)
        if is_uncertain := balance.is_flag_uncertain and is_dated:
            balance.uncertain_credit += sum_credit(balance.flagged_lots)
        balance.is_flagged = balance.is_flag_uncertain = False
        balance.move_flagged_lots()
        balance.void_dismissed_updates(needs_review=True)
        if is_uncertain:
            balance.forfeit_credit(self.step, "restored")
        if self._is_settled:
            balance.settle_credit(self.step)

    def apply_compensation(self, totals: dict[int, int], omits_uncertain: bool) -> None:
        for node_id, total in totals.items():
            self._open_balance(node_id).apply_compensation(total, omits_uncertain)

    def apply_restore(self, covers_payouts: bool, extension_steps: int) -> None:
        self._drop_routine_checks()
        for node_id, balance in self.balances.items():
            if not balance.is_flagged and (balance.open_checks or (balance.pending_lots and not covers_payouts)):
                self._open_balance(node_id).forfeit_credit(self.step, "restored")
            if not covers_payouts:
                balance.uncertain_credit, balance.is_flag_uncertain = balance.uncompensated_credit, balance.is_flagged
            if node_id in self._holding_ids:
                balance.last_work_step += extension_steps

    def apply_settlement(self) -> None:
        self._is_settled = True
        self._drop_routine_checks()
        for balance in self.balances.values():
            if balance.pending_lots:
                balance.settle_credit(self.step)

    def _open_balance(self, node_id: int) -> Balance:
        self._changed_ids.add(node_id)
        return self.balances.get(node_id) or self.balances.setdefault(node_id, Balance(node_id, self.transfers))

    def _restart_holding(self, node_id: int) -> Balance:
        balance = self._open_balance(node_id)
        balance.last_work_step, self._holding_ids[node_id] = self.step, self._holding_ids.pop(node_id, None)
        return balance

    def _is_holding_over(self, balance: Balance) -> bool:
        return self.step - balance.last_work_step >= self._holding_steps

    def _is_escrow_free(self, balance: Balance) -> bool:
        return not self._audit_rate or (not balance.open_checks and self._is_holding_over(balance))

    def _list_prices(self, record: StageRecord[Any]) -> list[int]:
        shares = [max(work.delivered_share, 0.5) for work in record.work if work.is_delivered]
        full_share, price = 0.9 * statistics.median_high(shares or [0.0]), record.audits.hop_price
        paid_shares = (work.delivered_share + work.excused_share for work in record.work)
        return [price if share >= full_share else int(price * share / full_share) for share in paid_shares]

    def _release_credit(self, balance: Balance) -> None:
        lots, count = balance.pending_lots, balance.matured_count
        stake = sum_credit(lots[count:])
        for lot in lots[count : max(0, balance.confirmed_count - balance.removed_count)]:
            stake -= (credit := lot.hop_credit + lot.audit_credit)
            if stake * self._audit_rate < DETERRENCE_FACTOR * credit:
                break
            count += 1
        balance.matured_count = count = len(lots) if self._is_escrow_free(balance) else count
        held_indices = (check.first_held_index - balance.removed_count for check in balance.open_checks.values())
        if (count := min([count, *held_indices])) > 0:
            balance.release_lots(count)

    def _drop_routine_checks(self) -> None:
        for check in self.iterate_open_checks():
            if (opened := check.opened).is_routine and not check.state:
                closed = CheckClosed(
                    opened.check_id, opened.node_id, "cancelled", void_sequence=opened.sampled_sequence
                )
                self._close_check(self._open_balance(opened.node_id), closed)

    def _dismiss_checks(self, balance: Balance, update_sequence: int = -1) -> None:
        checks = [check.opened for check in balance.open_checks.values()]
        balance.dismissed_sequences += [update_sequence, *(max(c.sequence, c.sampled_sequence) for c in checks)]
        balance.close_checks(self.step)

    def _open_check(self, stage_index: int, balance: Balance, opened: CheckOpened) -> None:
        first_held_index = balance.removed_count + balance.matured_count
        balance.open_checks[opened.check_id] = OpenCheck(opened, stage_index, first_held_index)

    def _close_check(self, balance: Balance, closed: CheckClosed) -> None:
        sequence = balance.open_checks.pop(closed.check_id).opened.sequence
        balance.closed_checks[closed.check_id] = self.step
        if closed.outcome == "passed":
            self._apply_pass(balance, sequence, closed.auditor_ids, closed.audit_amount)
        elif closed.outcome != "cancelled":
            balance.needs_review |= closed.needs_review and closed.outcome == "unverified"
            sequences = [sequence, *(check.opened.sequence for check in balance.open_checks.values())]
            balance.forfeit_credit(self.step, closed.outcome, max(closed.last_sequence, *sequences))
        elif closed.void_sequence >= 0:
            balance.dismissed_sequences.append(closed.void_sequence)
            balance.void_dismissed_updates(closed.needs_review)

    def _apply_pass(self, balance: Balance, sequence: int, auditor_ids: Sequence[int], amount: int) -> None:
        if sequence >= 0:
            balance.confirm_update(sequence)
            self.passes.append((balance.node_id, sequence))
        for auditor in (self._restart_holding(key) for key in auditor_ids if key >= FIRST_WORKER_ID):
            credit, auditor.audit_remainder = divmod(auditor.audit_remainder + amount, PRICE_SCALE)
            auditor.add_audit_credit(credit)

    def _find_void_reason(self, balance: Balance, update: records.Update) -> str:
        return balance.forfeiture[1] if update.sequence <= balance.forfeiture[0] else ""

    def _apply_work(self, stage_index: int, price: int, work: records.Work) -> None:
        balance = self._restart_holding(work.node_id) if work.updates else self._open_balance(work.node_id)
        for reason, updates in itertools.groupby(work.updates, lambda item: self._find_void_reason(balance, item)):
            lots = []
            for update in updates:
                hop_count = len(update.batch_ids) if work.is_delivered else 0
                credit, balance.hop_remainder = divmod(balance.hop_remainder + hop_count * price, PRICE_SCALE)
                lots.append(Lot(update.sequence, hop_count, credit))
            balance.add_lots(lots, "unearned", reason)
        later_sequences = [sequence for sequence in balance.deferred_sequences if sequence > work.resolved_sequence]
        balance.deferred_sequences = work.deferred_sequences + later_sequences
        balance.resolved_sequence = max(balance.resolved_sequence, work.resolved_sequence)


class AuditLedger(CheckLedger):
    """Applies the entries of log formats 1 and 2. The id of an open check is its update's encoded sequence."""

    outcomes_type = records.AuditOutcomes

    def __init__(self, values: dict[str, Any]) -> None:
        super().__init__(values)
        self._is_priced = False  # of the latest step
        # The audits that ended before their update was saved: by node id and sequence, its id and whether it passed.
        self._early_results: dict[int, dict[int, tuple[bytes, bool]]] = {}

    def upgrade_rules(self) -> CheckLedger:
        """Apply LogUpgraded, with which 0.4.0 or 0.5.0 continued the log, and return the ledger for later entries."""
        for balance in [self._open_balance(key) for key, item in self.balances.items() if item.open_checks]:
            balance.needs_review |= any(check.needs_review for check in balance.open_checks.values())
            self._dismiss_checks(balance)
            if not balance.is_flagged:
                balance.void_dismissed_updates(needs_review=False)
        ledger = CheckLedger.__new__(CheckLedger)
        vars(ledger).update(vars(self))
        return ledger

    def apply_step(self, step: int, stage_records: Sequence[StageRecord[Any]]) -> None:
        self._is_priced = any(record.audits.hop_price for record in stage_records)
        super().apply_step(step, stage_records)

    def apply_outcomes(self, stage_index: int, audits: records.AuditOutcomes) -> None:
        for item in audits.passes:
            if item.sequence not in self._early_results.get(item.node_id, ()):
                amount = item.hop_count * (audits.hop_price or PRICE_SCALE)
                self._apply_pass(self._close_audit(item, is_passed=True), item.sequence, [item.auditor_id], amount)
        for waiver in audits.waivers:
            balance = self._open_balance(waiver.node_id)
            check = balance.open_checks.pop(msgspec.msgpack.encode(waiver.sequence), None)
            if check and (lot := balance.find_lot(waiver.sequence)):
                balance.add_audit_credit(lot.hop_credit, lot)
                balance.void_update(waiver.sequence, "waived")
        for mismatch in audits.mismatches:
            if mismatch.sequence <= (balance := self._close_audit(mismatch, is_passed=False)).resolved_sequence:
                balance.void_update(mismatch.sequence, "mismatch")
        for reason, node_ids in (("expired", audits.expired_ids), ("unverified", audits.unverified_ids)):
            for node_id in node_ids:
                self._open_balance(node_id).forfeit_credit(self.step, reason, audits.last_sequences.get(node_id))
        for sample in audits.samples:
            self._open_audit(stage_index, self._open_balance(sample.node_id), sample)
        for progress in audits.progress:
            checks = self.balances[progress.node_id].open_checks if progress.node_id in self.balances else {}
            if check := checks.get(msgspec.msgpack.encode(progress.sequence)):
                check.needs_review = progress.unanswered_s > 0 and not progress.was_delayed

    def apply_flag(self, node_id: int, update_sequence: int) -> None:
        """A flag only suspended its node's audits, and an overturn resumed them."""
        balance = self._open_balance(node_id)
        balance.is_flagged = True
        balance.void_pending_lots()

    def _list_prices(self, record: StageRecord[Any]) -> list[int]:
        return [record.audits.hop_price or PRICE_SCALE] * len(record.work)

    def _find_early_result(self, node_id: int, update: records.Update | records.AuditedUpdate) -> bool | None:
        update_id, is_passed = self._early_results.get(node_id, {}).get(update.sequence, (None, None))
        return is_passed if update_id in (b"", update.update_id) else None

    def _open_audit(self, stage_index: int, balance: Balance, update: records.Update | records.AuditedUpdate) -> None:
        check_id = msgspec.msgpack.encode(update.sequence)
        if check_id not in balance.open_checks and self._find_early_result(balance.node_id, update) is None:
            self._open_check(stage_index, balance, CheckOpened(check_id, balance.node_id, self.step, update.sequence))

    def _close_audit(self, result: records.AuditPass | records.AuditedUpdate, is_passed: bool) -> Balance:
        balance = self._open_balance(result.node_id)
        balance.open_checks.pop(msgspec.msgpack.encode(result.sequence), None)
        if result.sequence > balance.resolved_sequence:
            self._early_results.setdefault(result.node_id, {})[result.sequence] = result.update_id, is_passed
        return balance

    def _find_void_reason(self, balance: Balance, update: records.Update) -> str:
        is_mismatched = self._find_early_result(balance.node_id, update) is False
        return super()._find_void_reason(balance, update) or ("mismatch" if is_mismatched else "")

    def _apply_work(self, stage_index: int, price: int, work: records.Work) -> None:
        super()._apply_work(stage_index, price, work)
        balance = self.balances[work.node_id]
        for update in work.updates:
            if update.is_sampled and update.sequence > balance.forfeiture[0]:
                self._open_audit(stage_index, balance, update)
        results = self._early_results.get(work.node_id, {})
        self._early_results[work.node_id] = {key: results[key] for key in results if key > balance.resolved_sequence}

    def _release_credit(self, balance: Balance) -> None:
        """Without prices, escrow counted updates, and an audit held only its own update and later ones."""
        if self._is_priced:
            return super()._release_credit(balance)
        lots = balance.pending_lots
        kept_count = 0 if self._is_escrow_free(balance) else math.ceil(DETERRENCE_FACTOR / self._audit_rate)
        first_sequence = min((check.opened.sequence for check in balance.open_checks.values()), default=math.inf)
        free_lots = itertools.takewhile(
            lambda lot: lot.sequence < first_sequence, lots[: max(0, len(lots) - kept_count)]
        )
        balance.release_lots(len(list(free_lots)))
