"""Opens the logs of 0.1.0, 0.2.0 and 0.3.0. No other module knows their formats or their rules of credit.

Entries are compared between archives and records are named by their hashes, so the stored bytes never change. Instead,
whatever does not decode as today's type is converted when it is read. After a change of an entry or a record, add a
line to convert_entry or convert_record. config/migration.py converts the run keys that they contain.
"""

import math
from collections.abc import Iterator, Sequence
from typing import Any, ClassVar, Literal, get_args

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.contact import FIRST_WORKER_ID
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runlog import entries
from swarmpipe.runlog.credit.accounting import Ledger
from swarmpipe.runlog.credit.balance import Balance, OpenCheck, VoidReason
from swarmpipe.runlog.credit.escrow import DETERRENCE_FACTOR, is_holding_over
from swarmpipe.runlog.entries import (
    LOG_FORMAT_VERSION,
    PRICE_SCALE,
    AuditOutcomes,
    CheckClosed,
    CheckOpened,
    Entry,
    SavedUpdate,
    StageRecord,
)
from swarmpipe.runtime.errors import ProtocolError, UserError


class StoredPass(entries.Record, frozen=True):
    node_id: int
    sequence: int  # The update may be saved before, with or after this record.
    auditor_id: int
    hop_count: int
    update_id: bytes = b""  # 0.1.0 did not store it.


class StoredUpdate(entries.Record, frozen=True):
    """The first fields of a sample, a mismatch or a waiver."""

    node_id: int
    sequence: int
    update_id: bytes = b""


class StoredProgress(entries.Record, frozen=True):
    node_id: int
    sequence: int
    unanswered_s: float
    was_delayed: bool  # The referee failed to verify the update while the node was connected.


class StoredOutcomes(entries.Record, frozen=True):
    """The AuditOutcomes of 0.3.0. The earlier releases stored a prefix of the fields."""

    passes: list[StoredPass] = []
    expired_ids: list[int] = []
    waivers: list[StoredUpdate] = []  # 0.2.0 paid these updates, which it could not verify, as audit credit.
    penalties: list[tuple[int, str, list[Any], int, int, int]] = []
    samples: list[StoredUpdate] = []
    progress: list[StoredProgress] = []
    mismatches: list[StoredUpdate] = []  # A replay differed slightly, which voided only the update.
    unverified_ids: list[int] = []
    last_sequences: dict[int, int] = {}  # Of the expired and unverified nodes.
    hop_price: int = 0  # Steps without a price paid one credit a hop, and their escrow counted updates.

    def list_forfeitures(self) -> list[tuple[int, Literal["expired", "unverified"]]]:
        return [*((n, "expired") for n in self.expired_ids), *((n, "unverified") for n in self.unverified_ids)]


class MigratedOutcomes(AuditOutcomes, frozen=True):
    """checks restates the passes and forfeitures for the checker. MigratedLedger applies stored."""

    is_migrated: ClassVar[bool] = True
    stored: StoredOutcomes = StoredOutcomes()

    @property
    def is_priced(self) -> bool:
        return bool(self.stored.hop_price)


def decode_entry(data: bytes) -> Entry:
    try:
        entry: Entry = decode(data, Entry)  # type: ignore[arg-type]
        if getattr(entry, "format_version", LOG_FORMAT_VERSION) == LOG_FORMAT_VERSION:
            return entry
    except ProtocolError:
        pass
    try:
        return convert_entry(decode(data, dict[str, Any]))
    except (ProtocolError, LookupError, TypeError, ValueError) as error:
        raise UserError(f"the log has an entry that this release cannot read ({error}); upgrade swarmpipe") from error


def decode_record(data: bytes) -> StageRecord:
    try:
        return decode(data, StageRecord)
    except ProtocolError:
        return convert_record(decode(data, list[Any]))


def convert_entry(fields: dict[str, Any]) -> Entry:
    """fields are those of an entry that an earlier release stored, with its class name as "type"."""
    match fields["type"]:
        case "RunCreated" | "LogUpgraded" if (format_version := fields["format_version"]) > LOG_FORMAT_VERSION:
            raise ValueError(f"{format_version=} is above {LOG_FORMAT_VERSION}")
        case "RunCreated" if fields["format_version"] == 1 and fields["config"]["probation_audit_rate"]:
            fields["config"]["probation_audit_rate"] = 1.0  # It was a rate. As a cap, it would let new keys profit.
        case "AuditsRecorded":
            return entries.AuditsRecorded(
                fields["stage_index"], convert_outcomes(fields["audits"]), fields["is_settled"]
            )
    return decode(encode(fields), Entry)  # type: ignore[arg-type]


def convert_record(fields: list[Any]) -> StageRecord:
    """fields are those of a StageRecord that an earlier release stored. Its optimizer state is discarded."""
    stage_index, step, round_id, update_root, weights_root, holders, work, dependencies, _, audits = fields
    return StageRecord(
        stage_index=stage_index,
        step=step,
        round_id=round_id,
        update_root=update_root,
        weights_root=weights_root,
        holders=msgspec.convert(holders, list[entries.Holder]),
        work=msgspec.convert(work, list[entries.NodeWork]),
        dependencies=dependencies,
        tiles=[],
        audits=convert_outcomes(audits, step),
    )


def convert_outcomes(fields: list[Any], step: int = 0) -> MigratedOutcomes:
    stored = msgspec.convert(fields, StoredOutcomes)
    price, checks = stored.hop_price or PRICE_SCALE, list[entries.CheckEvent]()
    for item in stored.passes:
        check_id = encode([item.node_id, item.sequence, item.auditor_id >= FIRST_WORKER_ID])
        checks.append(CheckOpened(check_id, item.node_id, step, item.sequence, b""))
        checks.append(CheckClosed(check_id, item.node_id, "passed", [item.auditor_id], item.hop_count * price))
    for node_id, reason in stored.list_forfeitures():
        last_sequence = stored.last_sequences.get(node_id, -1)
        checks.append(CheckOpened(check_id := encode([node_id, reason, step, last_sequence]), node_id, step, -1, b""))
        checks.append(CheckClosed(check_id, node_id, reason, last_sequence=last_sequence))
    penalties = [
        entries.Penalty(node_id, kind, tuple(duty for duty in duties if duty in get_args(entries.Duty)), *values)
        for node_id, kind, duties, *values in stored.penalties
    ]
    return MigratedOutcomes(checks=checks, penalties=penalties, hop_price=price, stored=stored)


def _get_stored(audits: AuditOutcomes) -> StoredOutcomes:
    assert isinstance(audits, MigratedOutcomes), "LogUpgraded precedes all outcomes of this release"
    return audits.stored


class MigratedLedger(Ledger):
    """Applies the entries before LogUpgraded, so that they give the balances that their release may have paid.

    The id of an open check is its update's encoded sequence.
    """

    is_priced: bool = False  # Whether the latest step had prices.
    # The audits that ended before their update was saved: by node id and sequence, the update id and whether it passed.
    early_results: dict[int, dict[int, tuple[bytes, bool]]] = {}

    def upgrade(self, step: int) -> Ledger:
        """Return the ledger for the later entries."""
        for node_id in list(self.audited_ids):
            balance = self.balances[node_id]
            balance.needs_review |= any(check.needs_review for check in balance.open_checks.values())
            self._dismiss_checks(step, node_id)
        return Ledger(*(getattr(self, name) for name in Ledger.__struct_fields__))

    def iterate_open_checks(self) -> Iterator[OpenCheck]:
        """No supervisor may assign these checks: this release's replay would differ for honest work too."""
        return iter(())

    def apply_step(self, step: int, records: Sequence[StageRecord]) -> None:
        self.is_priced = any(_get_stored(record.audits).hop_price for record in records)
        super().apply_step(step, records)

    def apply_outcomes(self, step: int, stage_index: int, audits: AuditOutcomes) -> None:
        stored = _get_stored(audits)
        for item in stored.passes:
            if item.sequence not in self.early_results.get(item.node_id, ()):
                self._close_audit(item, is_passed=True)
                self._confirm_update(step, item.node_id, item.sequence)
                self._pay_auditor(step, item.auditor_id, item.hop_count * audits.hop_price)
        for waiver in stored.waivers:
            self._apply_waiver(self._open_balance(waiver.node_id), waiver.sequence)
        for mismatch in stored.mismatches:
            balance = self._close_audit(mismatch, is_passed=False)
            if mismatch.sequence <= balance.resolved_sequence:
                balance.add_notice(step, "mismatch", balance.void_update(mismatch.sequence, "mismatch"))
        for node_id, reason in stored.list_forfeitures():
            self._forfeit_credit(step, node_id, reason, stored.last_sequences.get(node_id))
        for sample in stored.samples:
            self._open_audit(step, stage_index, sample.node_id, sample)
        for progress in stored.progress:
            if check := self.get_balance(progress.node_id).open_checks.get(encode(progress.sequence)):
                check.needs_review = progress.unanswered_s > 0 and not progress.was_delayed

    def apply_flag(self, step: int, unix_time: float, flag: entries.Flag) -> None:
        """A flag only suspended its node's audits, and an overturn resumed them."""
        self._open_balance(flag.node_id).apply_flag(step, unix_time)

    def _find_early_result(self, node_id: int, update: SavedUpdate | StoredUpdate) -> bool | None:
        update_id, is_passed = self.early_results.get(node_id, {}).get(update.sequence, (None, None))
        return is_passed if update_id in (b"", update.update_id) else None

    def _open_audit(self, step: int, stage_index: int, node_id: int, update: SavedUpdate | StoredUpdate) -> None:
        balance, check_id = self._open_balance(node_id), encode(update.sequence)
        if check_id not in balance.open_checks and self._find_early_result(node_id, update) is None:
            self._open_check(stage_index, balance, CheckOpened(check_id, node_id, step, update.sequence, b""))

    def _close_audit(self, result: StoredPass | StoredUpdate, is_passed: bool) -> Balance:
        balance = self._open_balance(result.node_id)
        balance.open_checks.pop(encode(result.sequence), None)
        if result.sequence > balance.resolved_sequence:
            self.early_results.setdefault(result.node_id, {})[result.sequence] = result.update_id, is_passed
        return balance

    def _apply_waiver(self, balance: Balance, sequence: int) -> None:
        flagged_lots = balance.void_lots.get("flagged", [])
        lots = enumerate([*flagged_lots, *balance.pending_lots], -len(flagged_lots))
        index, lot = next(
            ((index, lot) for index, lot in lots if lot.sequence == sequence and lot.hop_count), (0, None)
        )
        if balance.open_checks.pop(encode(sequence), None) and lot:
            lot.audit_credit += lot.hop_credit
            if index >= 0:
                balance.pending_lots.replace_lot(index, lot)
            balance.void_update(sequence, "waived")

    def _find_void_reason(self, node_id: int, balance: Balance, update: SavedUpdate) -> VoidReason | None:
        is_mismatched = self._find_early_result(node_id, update) is False
        return super()._find_void_reason(node_id, balance, update) or ("mismatch" if is_mismatched else None)

    def _apply_work(self, step: int, stage_index: int, price: int, work: entries.NodeWork) -> None:
        """A sampled update opened its audit when it was saved, if no sample had done so before."""
        super()._apply_work(step, stage_index, price, work)
        balance = self.balances[work.node_id]
        for update in work.updates:
            if update.is_sampled and not balance.is_forfeited(update.sequence):
                self._open_audit(step, stage_index, work.node_id, update)
        results = self.early_results.pop(work.node_id, {})
        if results := {sequence: item for sequence, item in results.items() if sequence > balance.resolved_sequence}:
            self.early_results[work.node_id] = results

    def _release_credit(self, config: RunConfig, balance: Balance, step: int) -> None:
        """Without prices, escrow counted updates, and an audit held only its own update and later ones."""
        if self.is_priced:
            return super()._release_credit(config, balance, step)
        lots, audit_rate = list(balance.pending_lots), config.verification.audit_rate
        is_free = not audit_rate or (is_holding_over(config, balance, step) and not balance.open_checks)
        eligible_count = len(lots) if is_free else len(lots) - math.ceil(DETERRENCE_FACTOR / audit_rate)
        first_open_sequence = min((check.opened.sequence for check in balance.open_checks.values()), default=math.inf)
        count = 0
        while count < eligible_count and lots[count].sequence < first_open_sequence:
            count += 1
        balance.release_lots(count)


def create_ledger(format_version: int) -> Ledger:
    return Ledger() if format_version == LOG_FORMAT_VERSION else MigratedLedger()
