"""Credit accounting: a deterministic function of the log."""

import itertools
import statistics
from collections.abc import Iterable, Iterator, Sequence

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.contact import FIRST_WORKER_ID
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.session_messages import Credit
from swarmpipe.runlog.credit.balance import (
    UNVERIFIED_REASONS,
    Balance,
    OpenCheck,
    VoidReason,
)
from swarmpipe.runlog.credit.escrow import is_holding_over, release_credit
from swarmpipe.runlog.credit.lots import Lot, sum_credit
from swarmpipe.runlog.entries import (
    PRICE_SCALE,
    AuditOutcomes,
    CheckClosed,
    CheckEvent,
    CheckOpened,
    CheckProgress,
    Flag,
    FlagOverturned,
    NodeWork,
    SavedUpdate,
    StageRecord,
)
from swarmpipe.runlog.tables import Table

MIN_DELIVERED_SHARE = 0.5
FULLY_PAID_RATIO = 0.9  # of the median delivered_share
UNDELIVERED_REASON = "undelivered"
TRAINING_ENDED_REASON = "training_ended"


def is_delivered(work: NodeWork) -> bool:
    return work.delivered_share >= MIN_DELIVERED_SHARE or work.has_slow_uplink


def list_hop_prices(record: StageRecord) -> list[tuple[NodeWork, int]]:
    """Return each node's work and the price of its hops, which falls with the tiles that only this node missed."""
    shares = [max(work.delivered_share, MIN_DELIVERED_SHARE) for work in filter(is_delivered, record.work)]
    full_share, price = FULLY_PAID_RATIO * statistics.median_high(shares or [0.0]), record.audits.hop_price
    paid_shares = ((work, work.delivered_share + work.excused_share) for work in record.work)
    return [(work, price if share >= full_share else int(price * share / full_share)) for work, share in paid_shares]


class Ledger(msgspec.Struct, tag=True, forbid_unknown_fields=True):
    """A step visits only the balances that it can change, so its cost does not grow with the departed nodes."""

    balances: Table[int, Balance] = msgspec.field(default_factory=Table)
    holding_ids: dict[int, None] = {}  # nodes within their holding period, by increasing last_work_step
    audited_ids: set[int] = set()  # nodes with an open audit
    changed_ids: set[int] = set()  # since the latest step
    entry_ids: set[int] = set()  # changed by the latest entry; RunState clears it
    entry_passes: list[tuple[int, int]] = []  # likewise: the node id and sequence of each update that passed
    is_settled: bool = False
    suspicion_steps: dict[int, int] = {}  # by node id; see CheckClosed
    # By node id, the first saved step with a tile of the node, or with an update that used one of its passes.
    first_dependent_steps: Table[int, int] = msgspec.field(default_factory=Table)

    def apply_step(self, step: int, records: Sequence[StageRecord]) -> None:
        for record in records:
            self.apply_outcomes(step, record.stage_index, record.audits)
        dependency_ids = set[int]().union(*(unpack_ids(record.dependencies) for record in records))
        for node_id in sorted(key for key in dependency_ids if key not in self.first_dependent_steps):
            self.first_dependent_steps[node_id] = step
        self.suspicion_steps = {key: value for key, value in self.suspicion_steps.items() if value >= step}
        for record in records:
            for work, price in list_hop_prices(record):
                self._apply_work(step, record.stage_index, price, work)
            for work in record.abandoned_work:
                self._apply_work(step, record.stage_index, 0, work)

    def release_escrow(self, config: RunConfig, step: int) -> None:
        """Call this after each apply_step."""
        ended_ids = list(
            itertools.takewhile(lambda n: is_holding_over(config, self.balances[n], step), self.holding_ids)
        )
        for node_id in ended_ids:
            del self.holding_ids[node_id]
        self.entry_ids, self.changed_ids = self.changed_ids.union(ended_ids), set()
        for node_id in self.entry_ids:
            balance = self.balances[node_id]
            self._release_credit(config, balance, step)
            (self.audited_ids.add if balance.open_checks else self.audited_ids.discard)(node_id)
            if balance.closed_checks:
                min_step = step - config.revertible_step_count
                balance.closed_checks = {
                    key: value for key, value in balance.closed_checks.items() if value >= min_step
                }

    def apply_outcomes(self, step: int, stage_index: int, audits: AuditOutcomes) -> None:
        for event in audits.checks:
            self._apply_check_event(step, stage_index, event)

    def apply_unsaved_hops(self, hop_counts: dict[int, int]) -> None:
        """hop_counts has totals by node id, so repeating it changes nothing."""
        for node_id, hop_count in hop_counts.items():
            if hop_count > self.get_balance(node_id).refused_hops.get(TRAINING_ENDED_REASON, 0):
                self._open_balance(node_id).refused_hops[TRAINING_ENDED_REASON] = hop_count

    def apply_flag(self, step: int, unix_time: float, flag: Flag) -> None:
        balance = self._open_balance(flag.node_id)
        balance.apply_flag(step, unix_time)
        if flag.update_sequence >= 0:
            balance.dismissed_sequences.append(flag.update_sequence)
        self._dismiss_checks(step, flag.node_id)

    def apply_overturn(self, step: int, entry_count: int, entry: FlagOverturned) -> None:
        balance = self._open_balance(node_id := entry.node_id)
        if is_uncertain := balance.is_flag_uncertain and entry.unix_time:
            balance.uncertain_credit += balance.sum_void_credit(["flagged"])
        balance.is_flagged, balance.is_flag_uncertain, balance.overturn_entry_count = False, False, entry_count
        for lot in balance.void_lots.pop("flagged", []):
            balance.add_lot(lot)
        unverified_credit = self.get_unverified_credit(node_id)
        self._void_dismissed_updates(step, balance)
        balance.needs_review |= self.get_unverified_credit(node_id) > unverified_credit
        if is_uncertain:
            self._forfeit_credit(step, node_id, "restored")
        balance.add_notice(step, "overturned", balance.stake)
        if self.is_settled:
            self._settle_balance(step, node_id)

    def apply_compensation(self, step: int, node_id: int, total: int, omits_uncertain: bool) -> None:
        balance = self._open_balance(node_id)
        if total > balance.compensation:
            balance.add_notice(step, "compensated", total - balance.compensation)
            balance.compensation, balance.needs_review = total, False
            if not omits_uncertain:
                balance.expired_compensation = max(0, total - self.get_unverified_credit(node_id))
            balance.uncertain_credit = min(balance.uncertain_credit, balance.sum_uncompensated_credit())
            unpaid_credit = balance.sum_uncompensated_expired_credit()
            balance.uncertain_expired_credit = min(balance.uncertain_expired_credit, unpaid_credit)

    def apply_restore(self, step: int, covers_payouts: bool) -> None:
        """No audit survives a restore. Unless covers_payouts, the former lab may have paid pending or void credit."""
        self._drop_routine_checks(step)
        for node_id in self.list_unsettled_ids():
            balance = self.balances[node_id]
            if not balance.is_flagged and (balance.open_checks or (balance.pending_lots and not covers_payouts)):
                self._forfeit_credit(step, node_id, "restored")
        for node_id in [] if covers_payouts else list(self.balances):
            if self.read_balance(node_id).void_lots:
                balance = self.balances[node_id]
                balance.uncertain_credit = balance.sum_uncompensated_credit()
                balance.uncertain_expired_credit = balance.sum_uncompensated_expired_credit()
                balance.is_flag_uncertain = balance.is_flagged

    def apply_settlement(self, step: int, node_ids: Iterable[int]) -> None:
        """Make the pending credit of node_ids final, except that of nodes with an open audit."""
        self.is_settled = True
        self._drop_routine_checks(step)
        for node_id in node_ids:
            if self.balances[node_id].pending_lots:
                self._settle_balance(step, node_id)

    def get_balance(self, node_id: int) -> Balance:
        return self.balances.get(node_id) or Balance()

    def read_balance(self, node_id: int) -> Balance:
        """Like get_balance, but a scan of all nodes leaves their balances encoded."""
        return self.balances.read_value(node_id) if node_id in self.balances else Balance()

    def get_credit(self, node_id: int) -> Credit:
        balance = self.get_balance(node_id)
        return Credit(
            final=balance.final_hop_credit + balance.final_audit_credit,
            pending=sum_credit(balance.pending_lots),
            void=balance.sum_void_credit(),
            refused=dict(balance.refused_hops),
            open_audit_count=len(balance.open_checks),
        )

    def get_unverified_credit(self, node_id: int) -> int:
        return self.get_balance(node_id).sum_void_credit(UNVERIFIED_REASONS)

    def iterate_open_checks(self) -> Iterator[OpenCheck]:
        for node_id in sorted(self.audited_ids):
            yield from self.balances[node_id].open_checks.values()

    def list_audited_steps(self, stage_index: int) -> set[int]:
        """Return the steps at which this stage's statements with an open check were admitted."""
        return {check.opened.step for check in self.iterate_open_checks() if check.stage_index == stage_index}

    def list_unsettled_ids(self) -> set[int]:
        """Return the nodes that can have pending credit or an open check."""
        return self.audited_ids.union(self.holding_ids, self.changed_ids)

    def _open_balance(self, node_id: int) -> Balance:
        self.changed_ids.add(node_id)
        self.entry_ids.add(node_id)
        try:
            return self.balances[node_id]
        except KeyError:
            return self.balances.setdefault(node_id, Balance())

    def _release_credit(self, config: RunConfig, balance: Balance, step: int) -> None:
        release_credit(config, balance, step)

    def _drop_routine_checks(self, step: int) -> None:
        """The log does not show whether their subjects answered, so an update that this voids needs a review."""
        for check in list(self.iterate_open_checks()):
            if (opened := check.opened).is_routine and not check.state:
                closed = CheckClosed(
                    opened.check_id, opened.node_id, "cancelled", void_sequence=opened.sampled_sequence
                )
                self._apply_check_event(step, 0, closed)

    def _dismiss_checks(self, step: int, node_id: int) -> None:
        """Close the node's checks without a result. Its escrow stays, except for the updates that they concern."""
        balance = self._open_balance(node_id)
        balance.dismissed_sequences += [check.opened.concerned_sequence for check in balance.open_checks.values()]
        balance.close_checks(step)
        self.audited_ids.discard(node_id)
        if not balance.is_flagged:
            self._void_dismissed_updates(step, balance)

    def _void_dismissed_updates(self, step: int, balance: Balance) -> None:
        if credit := sum(balance.void_update(sequence, "unverified") for sequence in balance.dismissed_sequences):
            balance.add_notice(step, "unverified", credit)
        last_sequence = max((item for item in balance.dismissed_sequences if not balance.is_resolved(item)), default=-1)
        if last_sequence >= 0 and not balance.is_forfeited(last_sequence):
            balance.forfeiture = last_sequence, "unverified"  # The node could otherwise submit that update again.
        balance.dismissed_sequences = []

    def _restart_holding(self, step: int, node_id: int) -> Balance:
        balance = self._open_balance(node_id)
        balance.last_work_step = step
        self.holding_ids[node_id] = self.holding_ids.pop(node_id, None)
        return balance

    def _apply_check_event(self, step: int, stage_index: int, event: CheckEvent) -> None:
        balance = self._open_balance(event.node_id)
        check = balance.open_checks.get(event.check_id)
        match event:
            case CheckOpened() if not (check or balance.is_flagged or event.check_id in balance.closed_checks):
                self._open_check(stage_index, balance, event)
            case CheckProgress(state=b"") if check:
                check.unanswered_s = max(check.unanswered_s, event.unanswered_s)
            case CheckProgress() if check:
                check.state, check.needs_review = event.state, event.needs_review
            case CheckClosed() if check:
                self._close_check(step, balance, event)

    def _open_check(self, stage_index: int, balance: Balance, opened: CheckOpened) -> None:
        first_held_index = balance.removed_count + balance.matured_count
        balance.open_checks[opened.check_id] = OpenCheck(opened, stage_index, first_held_index)
        self.audited_ids.add(opened.node_id)

    def _close_check(self, step: int, balance: Balance, closed: CheckClosed) -> None:
        sequence = balance.open_checks.pop(closed.check_id).opened.sequence
        balance.closed_checks[closed.check_id] = step
        if closed.suspicion_step >= max(step, self.suspicion_steps.get(closed.node_id, 0)):
            self.suspicion_steps[closed.node_id] = closed.suspicion_step
        match closed.outcome:
            case "passed":
                if sequence >= 0:
                    self._confirm_update(step, closed.node_id, sequence)
                for auditor_id in closed.auditor_ids:
                    self._pay_auditor(step, auditor_id, closed.audit_amount)
            case "cancelled" if closed.void_sequence >= 0:
                unverified_credit = self.get_unverified_credit(closed.node_id)
                balance.dismissed_sequences.append(closed.void_sequence)
                self._void_dismissed_updates(step, balance)
                if closed.needs_review:
                    balance.needs_review |= self.get_unverified_credit(closed.node_id) > unverified_credit
            case "expired" | "unverified" as reason:
                balance.needs_review |= closed.needs_review and reason == "unverified"
                if reason == "expired":
                    balance.needs_pass, balance.expiry_step = True, step
                sequences = [sequence, *(check.opened.sequence for check in balance.open_checks.values())]
                self._forfeit_credit(step, closed.node_id, reason, max(closed.last_sequence, *sequences))

    def _confirm_update(self, step: int, node_id: int, sequence: int) -> None:
        self.balances[node_id].confirm_lots(step, sequence)
        self.entry_passes.append((node_id, sequence))

    def _pay_auditor(self, step: int, auditor_id: int, amount: int) -> None:
        if auditor_id >= FIRST_WORKER_ID:
            auditor = self._restart_holding(step, auditor_id)
            credit, auditor.audit_remainder = divmod(auditor.audit_remainder + amount, PRICE_SCALE)
            auditor.add_audit_credit(credit)

    def _forfeit_credit(self, step: int, node_id: int, reason: VoidReason, last_sequence: int | None = None) -> None:
        balance = self._open_balance(node_id)
        lots = balance.void_lots.pop("flagged", []) + balance.take_pending_lots()
        balance.void_lots.setdefault(reason, []).extend(lots)
        balance.add_notice(step, reason, sum_credit(lots))
        balance.needs_review |= reason in UNVERIFIED_REASONS and any(
            c.needs_review for c in balance.open_checks.values()
        )
        balance.close_checks(step)
        if last_sequence is not None:
            balance.forfeiture = max(last_sequence, balance.forfeiture[0] if balance.forfeiture else -1), reason

    def _settle_balance(self, step: int, node_id: int) -> None:
        balance = self._open_balance(node_id)
        if balance.open_checks:
            self._forfeit_credit(step, node_id, "unverified")
        balance.release_lots(len(balance.pending_lots))

    def _find_void_reason(self, node_id: int, balance: Balance, update: SavedUpdate) -> VoidReason | None:
        return balance.forfeiture[1] if balance.forfeiture and update.sequence <= balance.forfeiture[0] else None

    def _apply_work(self, step: int, stage_index: int, price: int, work: NodeWork) -> None:
        balance = self._restart_holding(step, work.node_id) if work.updates else self._open_balance(work.node_id)
        refusals = list(work.refused_hops.items())
        is_paid = is_delivered(work)
        for update in work.updates:
            hop_count = len(update.batch_ids) if is_paid else 0
            credit, balance.hop_remainder = divmod(balance.hop_remainder + hop_count * price, PRICE_SCALE)
            reason = self._find_void_reason(work.node_id, balance, update)
            balance.add_lot(Lot(update.sequence, hop_count, credit), reason)
            if reason:
                balance.add_notice(step, reason, credit)
            if not is_paid:
                refusals.append((UNDELIVERED_REASON, len(update.batch_ids)))
        if work.updates:
            balance.update_count += len(work.updates)
            balance.saved_steps[stage_index] = balance.saved_steps.get(stage_index, (step,))[0], step
        for refusal, hop_count in refusals:
            balance.refused_hops[refusal] = balance.refused_hops.get(refusal, 0) + hop_count
        balance.resolve_updates(work)
