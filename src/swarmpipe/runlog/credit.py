"""Applies the log's work, checks and flags to the escrows. The result is a deterministic function of the log."""

import copy
import itertools
import statistics
from collections.abc import Iterable, Iterator, MutableMapping, Sequence
from typing import TypeVar

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.ledger.escrow import DetachedGroup, Escrow
from swarmpipe.ledger.lots import PackedLots, sum_credit
from swarmpipe.ledger.payouts import PayoutBook
from swarmpipe.ledger.transfers import Totals, Transfer
from swarmpipe.protocol.contact import FIRST_WORKER_ID
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.session_messages import Credit
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import (
    AuditRateRaised,
    CheckClosed,
    CheckEvent,
    CheckOpened,
    CheckPostponed,
    CheckProgress,
    Flag,
    NodeWork,
    StageRecord,
)
from swarmpipe.runlog.tables import Table

MIN_DELIVERED_SHARE = 0.5
FULLY_PAID_RATIO = 0.9  # of the median delivered_share
UNDELIVERED_REASON = "undelivered"
TRAINING_ENDED_REASON = "training_ended"
MAX_NOTICE_COUNT = 16
IMPORTED_CHECK_ID = b""  # It stands for the audits of an earlier release that this one cannot replay.

K = TypeVar("K", int, bytes)


def is_delivered(work: NodeWork) -> bool:
    return work.delivered_share >= MIN_DELIVERED_SHARE or work.has_slow_uplink


def list_hop_prices(record: StageRecord) -> list[tuple[NodeWork, int]]:
    """Return each node's work and the price of its hops, which falls with the tiles that only this node missed."""
    shares = [max(work.delivered_share, MIN_DELIVERED_SHARE) for work in filter(is_delivered, record.work)]
    full_share, price = FULLY_PAID_RATIO * statistics.median_high(shares or [0.0]), record.audits.hop_price
    paid_shares = ((work, work.delivered_share + work.excused_share) for work in record.work)
    return [(work, price if share >= full_share else int(price * share / full_share)) for work, share in paid_shares]


def _add_count(counts: MutableMapping[K, int], key: K, change: int) -> None:
    """counts has no zeros."""
    if count := counts.get(key, 0) + change:
        counts[key] = count
    else:
        del counts[key]


class OpenCheck(msgspec.Struct, array_like=True):
    opened: CheckOpened
    stage_index: int  # The stage whose supervisor opened it, even if the node has moved since.
    state: bytes = b""  # From the latest CheckProgress, like is_held and is_disputed.
    is_held: bool = False
    is_disputed: bool = False

    @property
    def is_active(self) -> bool:
        """False if only the return of its subject can close it. An accuser has a copy of the evidence."""
        return self.is_disputed or not self.is_held


class Notice(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The transfers of one step that have this reason."""

    step: int
    reason: str
    target: str
    credit: int


class Balance(msgspec.Struct, array_like=True, gc=False):
    """What the log says about one node's credit, work and checks."""

    escrow: Escrow
    totals: Totals = msgspec.field(default_factory=Totals)  # Each entry changes a new copy, so a report can keep it.
    void_credits: dict[str, int] = {}  # by reason
    notices: list[Notice] = []  # the latest
    refused_hops: dict[str, int] = {}  # by reason
    resolved_sequence: int = -1
    last_work_step: int = 0
    saved_steps: dict[int, tuple[int, int]] = {}  # stage index -> the first and last step with an update of the node
    open_checks: dict[bytes, OpenCheck] = {}  # By check id.
    # The closing step and CheckOpened.sequence by check id, for as long as the checked work can be fresh.
    closed_checks: dict[bytes, tuple[int, int]] = {}
    pass_count: int = 0
    last_pass_step: int | None = None
    flag_step: int = 0  # the latest saved step at the flag
    flag_unix_time: float = 0.0
    is_flag_late: bool = False  # It was logged with flag_step, which has the node's work.
    disputed_sequences: list[int] = []  # The updates that an overturn leaves void.
    overturn_entry_count: int = 0  # The log's length after the latest overturn.
    postponed_checks: dict[bytes, CheckOpened] = {}  # By check id.
    raised_rate_step: int = -2  # The highest AuditRateRaised.last_step.
    unpaid_check_ids: list[bytes] = []  # The latest flag has closed these checks. A pass still pays their auditors.
    last_work_s: float = 0.0  # Ledger.training_s at last_work_step
    verdict_entry_count: int = -1  # The highest Flag.entry_count in a VerdictsFound.

    @property
    def stake(self) -> int:
        return self.escrow.stake

    @property
    def is_flagged(self) -> bool:
        return self.totals.is_flagged

    @property
    def has_unflagged_verdict(self) -> bool:
        return not self.is_flagged and self.verdict_entry_count >= self.overturn_entry_count

    @property
    def has_overdue_check(self) -> bool:
        return any(check.is_held for check in self.open_checks.values())

    @property
    def has_overdue_hold(self) -> bool:
        """Unlike has_overdue_check, this omits the detached checks."""
        return any(check.is_held and key in self.escrow.holds for key, check in self.open_checks.items())

    @property
    def are_lots_compensable(self) -> bool:
        """A node with detached credit works on, and a routine check of its new escrow needs no compensation."""
        return self.has_overdue_hold if self.escrow.detached_lots else bool(self.escrow.holds)

    def accepts_check(self, check_id: bytes) -> bool:
        return not (self.is_flagged or check_id in self.open_checks or check_id in self.closed_checks)

    def is_forfeited(self, sequence: int) -> bool:
        return sequence <= self.escrow.forfeited_sequence

    def is_resolved(self, sequence: int) -> bool:
        """Return whether a saved step has admitted or refused the update, or it can no longer be submitted."""
        return sequence <= self.resolved_sequence

    def resolve_updates(self, work: NodeWork) -> None:
        self.resolved_sequence = max(self.resolved_sequence, work.resolved_sequence)

    def sum_compensable_credit(self, includes_forfeited: bool) -> int:
        if self.has_unflagged_verdict:
            return 0
        held_credit = self.totals.held if self.are_lots_compensable else self.escrow.detached_credit
        return held_credit + self.escrow.unverified_credit + self.escrow.forfeited_credit * includes_forfeited

    def add_refusal(self, reason: str, hop_count: int) -> None:
        self.refused_hops[reason] = self.refused_hops.get(reason, 0) + hop_count
        self.totals.refused += hop_count

    def add_notice(self, step: int, transfer: Transfer) -> None:
        reason, target, credit = transfer.reason, transfer.target, transfer.credit
        if transfer.source == "void":  # Only an overturn takes void credit back.
            self.void_credits["flagged"] = self.void_credits.get("flagged", 0) - credit
        if target in ("void", "unverified"):
            self.void_credits[reason] = self.void_credits.get(reason, 0) + credit
        if self.notices and msgspec.structs.astuple(self.notices[-1])[:3] == (step, reason, target):
            credit += self.notices.pop().credit
        self.notices = [*self.notices[1 - MAX_NOTICE_COUNT :], Notice(step, reason, target, credit)]


def has_holding_ended(config: RunConfig, balance: Balance, step: int, parent_training_s: float) -> bool:
    """The training time is that of the parent of step, so a supervisor knows the result before step is saved."""
    if holding_s := config.verification.holding_s:
        return parent_training_s - balance.last_work_s >= holding_s
    return step - balance.last_work_step >= config.verification.holding_steps


def get_stake(config: RunConfig, balance: Balance, step: int, training_s: float) -> int:
    """Return the escrow that a sample after step holds. The holding period must outlast the record of that sample."""
    return 0 if has_holding_ended(config, balance, step + 1, training_s) else balance.stake


class Ledger(msgspec.Struct):
    """A step visits only the balances that it can change, so its cost does not grow with the departed nodes."""

    is_importing: bool = False  # Nothing is earned: CreditImported states the transfers of an earlier release.
    balances: Table[int, Balance] = msgspec.field(default_factory=Table)
    payouts: PayoutBook = msgspec.field(default_factory=PayoutBook)
    holding_ids: dict[int, None] = {}  # nodes within their holding period, by increasing last_work_step
    audited_ids: set[int] = set()  # nodes with an open check
    active_subject_ids: set[int] = set()  # nodes with an open check that is_active
    open_check_counts: dict[int, int] = {}  # by CheckOpened.step
    # By CheckOpened.part_id: the parts, and the open checks of each. A step drops the parts that have none.
    task_parts: Table[bytes, bytes] = msgspec.field(default_factory=Table)
    part_check_counts: Table[bytes, int] = msgspec.field(default_factory=Table)
    changed_part_ids: set[bytes] = set()  # since the latest step
    changed_ids: set[int] = set()  # since the latest release
    # By node id, the first saved step with a tile of the node, or with an update that used one of its passes.
    first_dependent_steps: Table[int, int] = msgspec.field(default_factory=Table)
    # By node id, the step of its latest overturned flag. Its work up to that version is neither saved nor checked.
    overturned_steps: dict[int, int] = {}
    training_s: float = 0.0  # RunState.training_s at the latest step
    parent_training_s: float = 0.0  # and at the step before it
    # The next three describe the latest entry.
    entry_transfers: list[Transfer] = []
    entry_passes: list[tuple[int, int]] = []  # the node id and sequence of each update that passed
    previous_totals: dict[int, Totals] = {}  # of each node that it may have changed

    def clear_entry(self) -> None:
        self.entry_transfers, self.entry_passes, self.previous_totals = [], [], {}

    def apply_entry(self, entry: entries.CreditEntry, step: int, entry_index: int) -> None:
        match entry:
            case entries.CreditCompensated():
                for node_id in entry.node_ids:
                    balance = self._open_balance(node_id)
                    transfers = balance.escrow.pay_compensation(entry.includes_forfeited, balance.are_lots_compensable)
                    self._apply_transfers(step, balance, transfers)
            case entries.PayoutLogged():
                self.payouts.add_part(entry.payout, entry.part_index, entry.is_last, entry_index)
            case entries.PayoutWritten():
                self.payouts.confirm_file(entry.number)
            case entries.CreditImported():
                for transfer in entry.transfers:
                    self._apply_transfers(step, self._open_balance(transfer.node_id), [transfer])
                self.entry_passes += entry.passes
            case entries.EscrowsImported():
                for escrow in entry.escrows:
                    self._import_escrow(escrow)
            case entries.ImportFinished():
                self.is_importing, self.payouts.has_imported_history = False, True
                self.holding_ids = dict.fromkeys(
                    sorted(self.holding_ids, key=lambda node_id: self.read_balance(node_id).last_work_step)
                )

    def apply_loss(self, entry_index: int, separates_holds: bool) -> None:
        """A restore lacks later entries. They may have had payouts, and have released the evidence of open checks."""
        self.payouts.record_restore(entry_index, is_lossy=True)
        for node_id in sorted(self.audited_ids):
            self._open_balance(node_id).escrow.detach_holds(separates_holds)

    def record_training_time(self, training_s: float) -> None:
        """Call it before each apply_step."""
        self.parent_training_s, self.training_s = self.training_s, training_s

    def apply_step(self, step: int, records: Sequence[StageRecord]) -> None:
        for record in records:
            self.apply_checks(step, record.stage_index, record.audits.checks)
        for part_id in sorted(key for key in self.changed_part_ids if key not in self.part_check_counts):
            self.task_parts.pop(part_id, None)
        self.changed_part_ids = set()
        dependency_ids = set[int]().union(*(unpack_ids(record.dependencies) for record in records))
        for node_id in sorted(key for key in dependency_ids if key not in self.first_dependent_steps):
            self.first_dependent_steps[node_id] = step
        for record in records:
            for work, price in list_hop_prices(record):
                self._apply_work(step, record.stage_index, price, work)
            for work in record.abandoned_work:
                self._apply_work(step, record.stage_index, 0, work)

    def apply_checks(self, step: int, stage_index: int, events: Iterable[CheckEvent]) -> None:
        for event in events:
            if isinstance(event, CheckOpened) and event.part:
                self.task_parts[event.part_id], event = event.part, msgspec.structs.replace(event, part=b"")
                self.changed_part_ids.add(event.part_id)
            balance = self._open_balance(event.node_id)
            match event:
                case CheckOpened() if balance.accepts_check(event.check_id):
                    balance.postponed_checks.pop(event.check_id, None)
                    balance.open_checks[event.check_id] = OpenCheck(event, stage_index)
                    balance.escrow.add_hold(event.check_id)
                    self._count_check(event, 1)
                case CheckProgress() if check := balance.open_checks.get(event.check_id):
                    check.state, check.is_held, check.is_disputed = event.state, event.is_held, event.is_disputed
                    if event.is_detached and event.check_id in balance.escrow.holds:
                        balance.escrow.detach_holds(is_separate=True)
                case CheckClosed() if event.check_id in balance.open_checks:
                    self._close_check(step, balance, event)
                case CheckClosed(outcome="passed") if event.check_id in balance.unpaid_check_ids:
                    balance.unpaid_check_ids.remove(event.check_id)
                    self._pay_auditors(step, event)
                case CheckPostponed(opened) if balance.accepts_check(opened.check_id):
                    balance.postponed_checks[opened.check_id] = opened
                case AuditRateRaised():
                    balance.raised_rate_step = max(balance.raised_rate_step, event.last_step)
            self._index_subject(event.node_id, balance)

    def apply_unsaved_hops(self, hop_counts: dict[int, int]) -> None:
        """hop_counts has totals by node id, so repeating it changes nothing."""
        for node_id, hop_count in hop_counts.items():
            if (new_count := hop_count - self.get_balance(node_id).refused_hops.get(TRAINING_ENDED_REASON, 0)) > 0:
                self._open_balance(node_id).add_refusal(TRAINING_ENDED_REASON, new_count)

    def apply_flag(self, step: int, unix_time: float, flag: Flag, is_late: bool = False) -> None:
        """A late flag follows apply_step within one entry, so it also voids the credit of that step."""
        balance = self._open_balance(flag.node_id)
        balance.flag_step, balance.flag_unix_time, balance.is_flag_late = step, unix_time, is_late
        balance.disputed_sequences = [flag.update_sequence]
        for check_id, check in balance.open_checks.items():
            if check.is_disputed or not flag.check_id:  # For a flag of 0.6.0 or earlier, every check counts.
                balance.disputed_sequences.append(check.opened.sequence)
            balance.closed_checks[check_id] = step, check.opened.sequence
            self._count_check(check.opened, -1)
        balance.unpaid_check_ids = list(balance.open_checks) if flag.check_id else []
        balance.open_checks, balance.postponed_checks, balance.totals.is_flagged = {}, {}, True
        self._index_subject(flag.node_id, balance)
        self._apply_transfers(step, balance, balance.escrow.apply_flag())

    def apply_verdict(self, flag: Flag) -> None:
        balance = self._open_balance(flag.node_id)
        balance.verdict_entry_count = max(balance.verdict_entry_count, flag.entry_count)

    def apply_overturn(self, step: int, entry_count: int, node_id: int) -> None:
        balance = self._open_balance(node_id)
        balance.totals.is_flagged, balance.overturn_entry_count = False, entry_count
        self.overturned_steps[node_id] = balance.flag_step
        escrow, disputed_sequences = balance.escrow, balance.disputed_sequences
        unsaved_sequences = itertools.filterfalse(balance.is_resolved, disputed_sequences)  # It could resubmit them.
        escrow.forfeited_sequence = max([escrow.forfeited_sequence, *unsaved_sequences])
        self._apply_transfers(step, balance, escrow.apply_overturn(disputed_sequences))

    def list_due_ids(self, config: RunConfig, step: int, is_finished: bool) -> list[int]:
        """Return the nodes for the next release_credit: those that changed, or whose holding period has ended."""
        stopped_ids = itertools.takewhile(
            lambda key: is_finished or has_holding_ended(config, self.balances[key], step, self.parent_training_s),
            self.holding_ids,
        )
        return list(self.changed_ids.union(stopped_ids))

    def release_credit(self, config: RunConfig, step: int, is_finished: bool, node_ids: Iterable[int]) -> None:
        """During training, call it only for a step, whose records have the checks that were drawn for the stakes."""
        audit_rate, min_step = config.verification.audit_rate, step - config.revertible_step_count
        for node_id in node_ids:
            balance = self._open_balance(node_id)
            self.changed_ids.discard(node_id)
            if has_stopped := is_finished or has_holding_ended(config, balance, step, self.parent_training_s):
                self.holding_ids.pop(node_id, None)
            if transfers := balance.escrow.release_credit(audit_rate, has_stopped):
                self._apply_transfers(step, balance, transfers)
            if balance.closed_checks:
                balance.closed_checks = {
                    key: value for key, value in balance.closed_checks.items() if value[0] >= min_step
                }

    def get_balance(self, node_id: int) -> Balance:
        return self.balances.get(node_id) or Balance(Escrow(node_id))

    def read_balance(self, node_id: int) -> Balance:
        """Like get_balance, but a scan of all nodes leaves their balances encoded."""
        return self.balances.read_value(node_id) if node_id in self.balances else Balance(Escrow(node_id))

    def list_overturned_ids(self, version: int) -> set[int]:
        """Return the nodes whose work of this version can precede their overturned flag."""
        return {node_id for node_id, step in self.overturned_steps.items() if version <= step}

    def precedes_overturn(self, node_id: int, step: int) -> bool:
        """Return whether what the node did at this saved step can precede its overturned flag."""
        return step <= self.overturned_steps.get(node_id, step - 1)

    def get_credit(self, node_id: int) -> Credit:
        balance = self.get_balance(node_id)
        totals, refused_hops = balance.totals, dict(balance.refused_hops)
        return Credit(
            totals.final, totals.pending, totals.total_void, refused_hops, len(balance.open_checks), totals.held
        )

    def omit_known_parts(self, events: Iterable[CheckEvent]) -> Iterator[CheckEvent]:
        """The result is valid until the next step, and in its records."""
        part_ids = set[bytes]()
        for event in events:
            if isinstance(event, CheckOpened):
                is_known = event.part_id in part_ids or event.part_id in self.task_parts
                event = msgspec.structs.replace(event, part=b"") if event.part and is_known else event
                part_ids.add(event.part_id)
            yield event

    def iterate_open_checks(self) -> Iterator[OpenCheck]:
        """This includes the held checks of every node that has ever left, so no step or request may call it."""
        for node_id in sorted(self.audited_ids):
            yield from self.read_balance(node_id).open_checks.values()

    def iterate_active_checks(self) -> Iterator[OpenCheck]:
        for node_id in sorted(self.active_subject_ids):
            yield from (check for check in self.balances[node_id].open_checks.values() if check.is_active)

    def list_changes(self) -> list[tuple[int, Totals, Totals]]:
        """Complete the totals after an entry, and return the node id, previous and current totals of each change."""
        changes = []
        for node_id, previous in self.previous_totals.items():
            totals, escrow = (balance := self.balances[node_id]).totals, balance.escrow
            if escrow.holds or totals.held or escrow.detached_lots:
                totals.held = totals.pending if escrow.holds else escrow.detached_credit
            changes.append((node_id, previous, totals))
        return changes

    def _open_balance(self, node_id: int) -> Balance:
        """Return the balance for a change."""
        try:
            balance = self.balances[node_id]
        except KeyError:
            balance = self.balances[node_id] = Balance(Escrow(node_id))
        if node_id not in self.previous_totals:
            self.previous_totals[node_id], balance.totals = balance.totals, copy.copy(balance.totals)
            self.changed_ids.add(node_id)
        return balance

    def _count_check(self, opened: CheckOpened, change: int) -> None:
        _add_count(self.open_check_counts, opened.step, change)
        if opened.part_id:
            _add_count(self.part_check_counts, opened.part_id, change)
            self.changed_part_ids.add(opened.part_id)

    def _index_subject(self, node_id: int, balance: Balance) -> None:
        is_active = any(check.is_active for check in balance.open_checks.values())
        (self.audited_ids.add if balance.open_checks else self.audited_ids.discard)(node_id)
        (self.active_subject_ids.add if is_active else self.active_subject_ids.discard)(node_id)

    def _restart_holding(self, step: int, node_id: int) -> Balance:
        balance = self._open_balance(node_id)
        balance.last_work_step, balance.last_work_s = step, self.training_s
        self.holding_ids[node_id] = self.holding_ids.pop(node_id, None)
        return balance

    def _apply_transfers(self, step: int, balance: Balance, transfers: list[Transfer]) -> None:
        self.entry_transfers += transfers
        for transfer in transfers:
            balance.totals.apply_transfer(transfer)
            if transfer.reason:
                balance.add_notice(step, transfer)

    def _close_check(self, step: int, balance: Balance, closed: CheckClosed) -> None:
        sequence = (opened := balance.open_checks.pop(closed.check_id).opened).sequence
        balance.escrow.remove_hold(closed.check_id)
        balance.closed_checks[closed.check_id] = step, sequence
        self._count_check(opened, -1)
        if closed.outcome == "forfeited":
            self._apply_transfers(step, balance, balance.escrow.apply_forfeit(max(closed.last_sequence, sequence)))
        elif closed.outcome == "passed":
            if sequence >= 0:
                balance.pass_count, balance.last_pass_step = balance.pass_count + 1, step
                balance.escrow.confirm_update(sequence)
                self.entry_passes.append((closed.node_id, sequence))
            self._pay_auditors(step, closed)

    def _pay_auditors(self, step: int, closed: CheckClosed) -> None:
        for auditor_id in closed.auditor_ids:
            if auditor_id >= FIRST_WORKER_ID and not self.is_importing:
                auditor = self._restart_holding(step, auditor_id)
                transfers = auditor.escrow.earn_audit(closed.audit_amount, auditor.resolved_sequence)
                self._apply_transfers(step, auditor, transfers)

    def _apply_work(self, step: int, stage_index: int, price: int, work: NodeWork) -> None:
        balance = self._restart_holding(step, work.node_id) if work.updates else self._open_balance(work.node_id)
        for reason, hop_count in work.refused_hops.items():
            balance.add_refusal(reason, hop_count)
        balance.resolve_updates(work)
        if not work.updates:
            return
        balance.saved_steps[stage_index] = balance.saved_steps.get(stage_index, (step,))[0], step
        hop_counts = [(update.sequence, len(update.batch_ids)) for update in work.updates]
        if not is_delivered(work):
            balance.add_refusal(UNDELIVERED_REASON, sum(hop_count for _, hop_count in hop_counts))
        elif not self.is_importing:
            self._apply_transfers(step, balance, balance.escrow.earn_hops(hop_counts, price))

    def _import_escrow(self, imported: entries.ImportedEscrow) -> None:
        balance, lots = self._restart_holding(imported.last_work_step, imported.node_id), PackedLots()
        for lot in imported.pending_lots:
            lots.append_lot(lot)
        balance.pass_count, balance.disputed_sequences = imported.pass_count, imported.disputed_sequences
        held_lots = list(map(copy.copy, imported.held_lots))
        balance.escrow = Escrow(
            imported.node_id,
            lots,
            stake=sum_credit(imported.pending_lots),
            confirmed_index=imported.confirmed_count,
            holds=dict.fromkeys(balance.open_checks, 0),
            hop_remainder=imported.hop_remainder,
            audit_remainder=imported.audit_remainder,
            forfeited_sequence=imported.forfeited_sequence,
            flagged_lots=list(map(copy.copy, imported.flagged_lots)) if balance.is_flagged else None,
            forfeited_credit=imported.forfeited_credit,
            unverified_credit=imported.unverified_credit,
            detached_groups=[DetachedGroup(held_lots, [IMPORTED_CHECK_ID])] if held_lots else [],
        )
