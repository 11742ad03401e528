"""Opens the logs of 0.1.0, 0.2.0 and 0.3.0. No other module knows their formats or their rules of credit.

Entries are compared between archives and records are named by their hashes, so the stored bytes never change. Instead,
whatever does not decode as today's type is converted when it is read. After a change of an entry or a record, add a
line to convert_entry or convert_record. config/migration.py converts the run keys that they contain.
"""

import math
from collections.abc import Sequence
from typing import Any, ClassVar, get_args

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runlog import entries
from swarmpipe.runlog.credit.accounting import Ledger
from swarmpipe.runlog.credit.balance import Balance
from swarmpipe.runlog.credit.escrow import DETERRENCE_FACTOR, is_holding_over
from swarmpipe.runlog.entries import LOG_FORMAT_VERSION, PRICE_SCALE, AuditOutcomes, Entry, StageRecord
from swarmpipe.runtime.errors import ProtocolError, UserError

# The fields of the stored AuditOutcomes, of which 0.1.0 and 0.2.0 wrote a prefix.
STORED_OUTCOME_FIELDS = (
    *("passes", "expired_ids", "waivers", "penalties", "samples", "progress", "mismatches", "unverified_ids"),
    *("last_sequences", "hop_price"),
)


class MigratedOutcomes(AuditOutcomes, frozen=True, array_like=False):
    is_migrated: ClassVar[bool] = True
    is_priced: bool = False  # Steps before 0.3.0 paid one credit a hop, and their escrow counted updates.
    waivers: list[tuple[int, int]] = []  # The node id and sequence of each update that 0.2.0 could not verify.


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
        audits=convert_outcomes(audits),
    )


def convert_outcomes(fields: list[Any]) -> MigratedOutcomes:
    values = dict(zip(STORED_OUTCOME_FIELDS, fields, strict=False))
    for penalty in values.get("penalties", ()):
        penalty[2] = [duty for duty in penalty[2] if duty in get_args(entries.Duty)]
    hop_price = values.get("hop_price")
    values |= {"hop_price": hop_price or PRICE_SCALE, "is_priced": bool(hop_price)}
    return msgspec.convert(values, MigratedOutcomes)


class MigratedLedger(Ledger):
    """Applies the entries before LogUpgraded, so that they give the balances that their release may have paid."""

    is_priced: bool = False  # Whether the latest step was.

    def upgrade(self, step: int) -> Ledger:
        """Return the ledger for the later entries. This release cannot replay the work that open audits concern."""
        for node_id in list(self.audited_ids):
            self._dismiss_checks(step, node_id)
        return Ledger(*(getattr(self, name) for name in Ledger.__struct_fields__))

    def apply_step(self, config: RunConfig, step: int, records: Sequence[StageRecord]) -> None:
        self.is_priced = any(getattr(record.audits, "is_priced", True) for record in records)
        super().apply_step(config, step, records)

    def apply_outcomes(self, step: int, stage_index: int, audits: AuditOutcomes) -> None:
        super().apply_outcomes(step, stage_index, AuditOutcomes(passes=audits.passes, hop_price=audits.hop_price))
        for node_id, sequence in getattr(audits, "waivers", ()):
            self._apply_waiver(self._open_balance(node_id), sequence)
        super().apply_outcomes(step, stage_index, msgspec.structs.replace(audits, passes=[]))

    def apply_flag(self, step: int, unix_time: float, node_id: int) -> None:
        """A flag only suspended its node's audits, and an overturn resumed them."""
        self._open_balance(node_id).apply_flag(step, unix_time)

    def _apply_waiver(self, balance: Balance, sequence: int) -> None:
        """The hops become void, and the node gets the same amount as audit credit."""
        lots = balance.void_lots.get("flagged", []) + balance.pending_lots
        lot = next((lot for lot in lots if lot.sequence == sequence and lot.hop_count), None)
        if balance.open_audits.pop(sequence, None) and lot:
            lot.audit_credit += lot.hop_credit
            balance.void_update(sequence, "waived")

    def _release_credit(self, config: RunConfig, balance: Balance, step: int) -> None:
        """Without prices, escrow counted updates, and an audit held only its own update and later ones."""
        if self.is_priced:
            return super()._release_credit(config, balance, step)
        lots, audit_rate = balance.pending_lots, config.verification.audit_rate
        is_free = not audit_rate or (is_holding_over(config, balance, step) and not balance.open_audits)
        eligible_count = len(lots) if is_free else len(lots) - math.ceil(DETERRENCE_FACTOR / audit_rate)
        first_open_sequence = min(balance.open_audits, default=math.inf)
        count = 0
        while count < eligible_count and lots[count].sequence < first_open_sequence:
            count += 1
        balance.release_lots(count)


def create_ledger(format_version: int) -> Ledger:
    return Ledger() if format_version == LOG_FORMAT_VERSION else MigratedLedger()
