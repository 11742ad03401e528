"""Converts the log of an earlier release to the current format, with its credit stated as transfers."""

from collections.abc import Iterator, Sequence
from typing import Any, TypeVar, get_args

import msgspec

from swarmpipe.config.model import replace_inexact
from swarmpipe.ledger.transfers import Totals
from swarmpipe.operations.upgrade import records as stored
from swarmpipe.operations.upgrade.balance import sum_credit
from swarmpipe.operations.upgrade.credit import AuditLedger, CheckLedger
from swarmpipe.operations.upgrade.open_credit import convert_checks, convert_escrow
from swarmpipe.operations.upgrade.period_ends import StoredPeriodEnds
from swarmpipe.operations.upgrade.run_keys import REMOVED_PASS_KEYS, migrate_values
from swarmpipe.operations.upgrade.source_log import SourceLog
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runlog import entries
from swarmpipe.runlog.decoding import decode_entry, decode_record
from swarmpipe.runlog.entries import Entry
from swarmpipe.runlog.replica import Replay
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import ProtocolError, UserError
from swarmpipe.storage.log import MAX_ENTRY_BYTES

T = TypeVar("T")
Fields = dict[str, Any]  # of a stored entry, with its class name as "type"

LAST_STORED_VERSION = 3
MAX_PART_BYTES = MAX_ENTRY_BYTES // 2


class LogConverter:
    """replay starts empty, and follows the new log. After each entry, its totals must be the earlier rules' result."""

    def __init__(self, source: SourceLog, grant_public_key: bytes, replay: Replay) -> None:
        self._source, self._grant_public_key, self._replay = source, grant_public_key, replay
        self._entry_counts = [0]  # by the length of the stored log: that of the converted one
        self._period_ends = StoredPeriodEnds()
        self._records: list[bytes] = []  # of the step in conversion
        self._has_removed_pass_key = False  # among the changes that apply with the next step
        self._restore_count = sum(decode(data, Fields)["type"] == "RunRestored" for data in source.iterate_entries())

    @property
    def state(self) -> RunState:
        assert self._replay.state is not None
        return self._replay.state

    @property
    def converted_fraction(self) -> float:
        return len(self._entry_counts) / self._source.entry_count

    def iterate_entries(self) -> Iterator[tuple[bytes, list[bytes]]]:
        """Yield each encoded entry with its encoded stage records, after applying it to state."""
        stored_entries = self._source.iterate_entries()
        try:
            yield self._apply_entry(self._convert_creation(decode(next(stored_entries), Fields)))
            for data in stored_entries:
                self._entry_counts.append(start := self.state.entry_count)
                fields, steps = decode(data, Fields), (self.state.step, self.state.next_step)
                converted, ledger = list(self._convert_entry(fields)), self._ledger
                imports = [entries.CreditImported(part, []) for part in _split_items(ledger.transfers)]
                imports += [entries.CreditImported([], part) for part in _split_items(ledger.passes)]
                yield from map(self._apply_entry, [*imports, *converted])
                self._period_ends.apply_entry(
                    fields, range(start, self.state.entry_count), *steps, self.state.has_last_step
                )
                self._verify_totals({transfer.node_id for transfer in ledger.transfers})
                ledger.transfers.clear()
                ledger.passes.clear()
            yield from map(self._apply_entry, self._finish_import())
            self._verify_totals(self._ledger.balances.keys() | self.state.nodes.keys())
        except (ProtocolError, LookupError, TypeError, ValueError) as error:
            raise UserError(f"entry {len(self._entry_counts) - 1} of the log cannot be converted: {error!r}") from error

    def _convert_creation(self, fields: Fields) -> Entry:
        if (version := fields["format_version"]) > LAST_STORED_VERSION:
            raise UserError(f"the log has format version {version}, but its run.json is that of an earlier release")
        values = migrate_values(fields["config"])
        if version == 1 and values["probation_audit_rate"]:
            values["probation_audit_rate"] = 1.0  # It was a rate. As a cap, it would let new keys profit.
        self._ledger = (CheckLedger if version == LAST_STORED_VERSION else AuditLedger)(values)
        fields |= {"format_version": entries.LOG_FORMAT_VERSION, "config": values, "is_imported": True}
        return decode(encode(fields | {"grant_public_key": self._grant_public_key}), entries.RunCreated)

    def _convert_entry(self, fields: Fields) -> Iterator[Entry]:
        """Apply the stored entry to the earlier rules of credit, and yield what replaces it."""
        ledger, state = self._ledger, self.state
        match fields["type"]:
            case "LogUpgraded":
                self._ledger = ledger.upgrade_rules() if isinstance(ledger, AuditLedger) else ledger
                self._has_removed_pass_key = False
                return
            case "KeysRetired" | "RefereeAdded" if self._restore_count:  # They concern a former lab.
                return
            case "FinishRequested" if fields.get("is_forced"):
                return
            case "RunRestored":
                self._restore_count -= 1
                skipped_count = fields["next_step"] - state.next_step
                ledger.apply_restore(fields["covers_payouts"], skipped_count * fields.get("extends_holding", False))
                yield entries.StepsSkipped(fields["next_step"])
                yield from map(entries.InviteRevoked, state.invites if fields.get("revokes_invites") else ())
                return
            case "RollbackRequested" if not fields.get("is_revertible"):  # Its rate outlasted a cancellation.
                yield decode_entry(encode(fields))
                yield entries.LearningRateChanged(min(state.base_learning_rate, state.get_base_rate(fields["step"])))
                return
            case "SettingsChanged":
                values = replace_inexact(fields["values"])
                self._has_removed_pass_key |= not REMOVED_PASS_KEYS.isdisjoint(values)
                fields["values"] = {key: value for key, value in values.items() if key not in REMOVED_PASS_KEYS}
            case "BatchesLeased":
                issued_ids = fields.get("max_issued_ids", {}).items()
                fields["max_issued_ids"] = {self._entry_counts[count]: batch_id for count, batch_id in issued_ids}
            case "StepSaved":
                if self._has_removed_pass_key and not state.pending_values:  # Its change discarded the work in flight.
                    yield entries.SettingsChanged({"sequence_length": state.config.model.sequence_length})
                self._has_removed_pass_key = False
                self._convert_step(fields)
            case "AuditsRecorded":
                audits = msgspec.convert(fields["audits"], ledger.outcomes_type)
                ledger.apply_outcomes(fields["stage_index"], audits)
                fields["audits"] = outcomes = _convert_outcomes(audits)
                fields["event_counts"] = {fields["stage_index"]: len(outcomes.checks)}
            case "NodesFlagged":
                fields["flags"] = [self._convert_flag(*flag) for flag in fields["flags"]]
                fields["unix_time"] = fields.get("unix_time") or (
                    state.last_saved.unix_time if state.last_saved else 0.0
                )
            case "FlagOverturned":
                ledger.apply_overturn(fields["node_id"], is_dated=bool(fields.get("unix_time")))
            case "CreditCompensated":
                ledger.apply_compensation(fields["totals"], fields.get("omits_uncertain", False))
                fields = {"unix_time": 0.0, "node_ids": list(fields["totals"]), "includes_forfeited": False} | fields
            case "RunFinished":
                ledger.apply_settlement()
        yield decode(encode(fields), Entry)  # type: ignore[arg-type]

    def _convert_flag(
        self, node_id: int, reason: str, evidence_id: bytes, entry_count: int = 0, update_sequence: int = -1
    ) -> entries.Flag:
        self._ledger.apply_flag(node_id, update_sequence)
        return entries.Flag(node_id, reason, evidence_id, self._entry_counts[entry_count], update_sequence)

    def _convert_step(self, fields: Fields) -> None:
        record_type = stored.StageRecord[self._ledger.outcomes_type]  # type: ignore[name-defined]
        records = [decode(self._source.read_record(digest), record_type) for digest in fields["record_digests"]]
        self._ledger.apply_step(fields["step"], records)
        self._records = [encode(_convert_record(record)) for record in records]
        fields["record_digests"] = list(map(hash_bytes, self._records))

    def _finish_import(self) -> Iterator[Entry]:
        can_replay = bool(self._grant_public_key)  # A backup lacks it, and a replay without it would flag honest work.
        escrows = [convert_escrow(balance, can_replay) for balance in self._ledger.balances.values()]
        yield from map(entries.EscrowsImported, _split_items(escrows))
        yield entries.ImportFinished(self._period_ends.items)
        checks = self._ledger.iterate_open_checks() if can_replay and self.state.phase != "finished" else ()
        for stage_index, events in convert_checks(checks).items():
            for part in _split_items(events):
                yield entries.AuditsRecorded.create(stage_index, entries.AuditOutcomes(part))

    def _apply_entry(self, entry: Entry) -> tuple[bytes, list[bytes]]:
        data, records = encode(entry), self._records if isinstance(entry, entries.StepSaved) else []
        self._replay.apply_entry(decode_entry(data), list(map(decode_record, records)))
        return data, records

    def _verify_totals(self, node_ids: set[int]) -> None:
        for node_id in node_ids:
            actual, expected = _list_amounts(self.state.ledger.get_balance(node_id).totals), (0,) * 7
            if balance := self._ledger.balances.get(node_id):
                void_credit = balance.void_credits.total() + sum_credit(balance.flagged_lots)
                expected = (
                    *(
                        balance.final_hops + balance.final_audits,
                        balance.final_audits,
                        sum_credit(balance.pending_lots),
                    ),
                    *(void_credit, balance.unverified_credit, balance.compensation, balance.is_flagged),
                )
            if actual != expected:
                raise ValueError(f"node {node_id} would have the totals {actual} instead of {expected}")


def _list_amounts(totals: Totals) -> tuple[int, ...]:
    amounts = totals.final, totals.final_audits, totals.pending, totals.total_void, totals.unverified
    return *amounts, totals.compensated, totals.is_flagged


def _convert_record(record: stored.StageRecord[Any]) -> entries.StageRecord:
    is_early = isinstance(record.audits, stored.AuditOutcomes)

    def convert_work(work: stored.Work) -> entries.NodeWork:
        updates = [
            entries.SavedUpdate(u.sequence, u.update_id, u.version, u.batch_ids, u.is_sampled) for u in work.updates
        ]
        excused_share = 1 - work.delivered_share if is_early else work.excused_share  # Any share had the full price.
        shares = work.delivered_share, work.refused_hops, excused_share, work.has_slow_uplink
        return entries.NodeWork(work.node_id, work.resolved_sequence, updates, *shares)

    return entries.StageRecord(
        stage_index=record.stage_index,
        step=record.step,
        round_id=record.round_id,
        update_root=record.update_root,
        weights_root=record.weights_root,
        holders=record.holders,
        work=list(map(convert_work, record.work)),
        dependencies=record.dependencies,
        tiles=[] if is_early else record.tiles,
        audits=_convert_outcomes(record.audits),
        scores=record.scores,
        abandoned_work=list(map(convert_work, record.abandoned_work)),
    )


def _convert_outcomes(audits: stored.CheckOutcomes | stored.AuditOutcomes) -> entries.AuditOutcomes:
    """The transfers replace the events of checks."""
    penalties = [
        entries.Penalty(node_id, kind, tuple(duty for duty in get_args(entries.Duty) if duty in duties), *values)
        for node_id, kind, duties, *values in audits.penalties
    ]
    return entries.AuditOutcomes(penalties=penalties, hop_price=audits.hop_price or stored.PRICE_SCALE)


def _split_items(items: Sequence[T]) -> list[list[T]]:
    """Return consecutive parts that each fit in an entry."""
    if len(items) > 1 and len(encode(items)) > MAX_PART_BYTES:
        return _split_items(items[: len(items) // 2]) + _split_items(items[len(items) // 2 :])
    return [list(items)] if items else []
