"""The entries with which this release continues an earlier one's escrows and open checks."""

from collections import defaultdict
from collections.abc import Iterable

from swarmpipe.coordinator.audit.logged_checks import Origin, Progress
from swarmpipe.ledger.lots import Lot
from swarmpipe.operations.upgrade import balance as stored
from swarmpipe.operations.upgrade.records import CheckOrigin, CheckState
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runlog import entries


def convert_escrow(balance: stored.Balance, can_replay: bool) -> entries.ImportedEscrow:
    """The escrow behind a check that this release cannot replay is held until the operator compensates it."""
    is_held = any(
        not can_replay if _read_stored_origin(check) else not _is_excused(check)
        for check in balance.open_checks.values()
    )
    pending_lots, unverified_credit = _convert_lots(balance.pending_lots), balance.uncompensated_credit
    doubtful_credit = unverified_credit if balance.needs_review or balance.is_flagged else balance.uncertain_credit
    expired_credit = max(0, balance.void_credits["expired"] - balance.expired_compensation)
    return entries.ImportedEscrow(
        node_id=balance.node_id,
        pending_lots=[] if is_held else pending_lots,
        held_lots=pending_lots if is_held else [],
        flagged_lots=_convert_lots(balance.flagged_lots),
        disputed_sequences=[*balance.dismissed_sequences, *(c.opened.sequence for c in balance.open_checks.values())]
        * balance.is_flagged,
        confirmed_count=0 if is_held else max(0, balance.confirmed_count - balance.removed_count),
        hop_remainder=balance.hop_remainder,
        audit_remainder=balance.audit_remainder,
        last_work_step=balance.last_work_step,
        forfeited_sequence=balance.forfeiture[0],
        pass_count=balance.pass_count,
        unverified_credit=unverified_credit - doubtful_credit,
        forfeited_credit=expired_credit + doubtful_credit,
    )


def convert_checks(checks: Iterable[stored.OpenCheck]) -> dict[int, list[entries.CheckEvent]]:
    """Return by stage the events that reopen each check whose subject has the evidence on disk."""
    events = defaultdict[int, list[entries.CheckEvent]](list)
    for check in checks:
        if origin := _read_stored_origin(check):
            opened, task = check.opened, encode(Origin(origin.task, origin.update_id, origin.update_sequence))
            event = entries.CheckOpened(opened.check_id, opened.node_id, opened.step, opened.sequence, task)
            events[check.stage_index].append(event)
            if check.state and decode(check.state, CheckState).is_disputed:
                state = encode(Progress("disputed"))
                events[check.stage_index].append(entries.CheckProgress(opened.check_id, opened.node_id, state))
    return events


def _read_stored_origin(check: stored.OpenCheck) -> CheckOrigin | None:
    origin = decode(check.opened.task, CheckOrigin) if check.opened.task else None
    return origin if origin and (origin.incarnation is None or origin.update_id or origin.is_stored) else None


def _is_excused(check: stored.OpenCheck) -> bool:
    """The subject's restart excused a routine check of evidence in memory, unless the check was late or disputed."""
    return check.opened.is_routine and not check.state


def _convert_lots(lots: Iterable[stored.Lot]) -> list[Lot]:
    return [Lot(lot.sequence, lot.hop_count, lot.hop_credit, lot.audit_credit) for lot in lots]
