"""Applies the results of checks: penalties, convictions, flags and appeals."""

import itertools
from collections.abc import Sequence

import msgspec

from swarmpipe.runlog import entries
from swarmpipe.runlog.appeals import OVERTURN_ANSWER
from swarmpipe.runlog.entries import Flag, StageRecord
from swarmpipe.runlog.state import RunState


def reduce_checks(state: RunState, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
    match entry:
        case entries.StepSaved():
            for record in records:
                _apply_penalties(state, record.audits)
            state.is_step_repeated = False
            _apply_flags(state, entry.late_flags, entry.unix_time, is_late=True)
        case entries.AuditsRecorded():
            _apply_penalties(state, entry.audits)
            events = iter(entry.audits.checks)
            for stage_index, count in entry.event_counts.items():
                state.ledger.apply_checks(state.step, stage_index, itertools.islice(events, count))
            state.ledger.apply_unsaved_hops(entry.unsaved_hop_counts)
        case entries.NodesFlagged():
            unix_time = entry.unix_time or (state.last_saved.unix_time if state.last_saved else 0.0)
            _apply_flags(state, entry.flags, unix_time, is_late=False)
            state.is_step_repeated = False
        case entries.RoundsRepeated():
            state.is_step_repeated = True
        case entries.NodesConvicted():
            for flag in entry.flags:
                state.convictions[flag.node_id] = flag
                _update_suspension(state, flag.node_id, is_convicted=True)
        case entries.VerdictsFound():
            for flag in entry.flags:
                state.ledger.apply_verdict(flag)
        case entries.FlagOverturned():
            _set_flag(state, entry.node_id, None)
            _answer_appeal(state, entry.node_id, OVERTURN_ANSWER)
            state.ledger.apply_overturn(state.step, state.entry_count + 1, entry.node_id)
        case entries.AppealFiled():
            if previous := state.appeals.get(node_id := entry.appeal.node_id):
                state.earlier_appeals[node_id] = [*state.earlier_appeals.get(node_id, ()), previous]
            state.appeals[node_id] = entry.appeal
            state.open_appeal_ids.add(node_id)
        case entries.AppealAnswered():
            _answer_appeal(state, entry.node_id, entry.answer)


def _apply_penalties(state: RunState, audits: entries.AuditOutcomes) -> None:
    for penalty in audits.penalties:
        state.penalties.add_penalty(penalty, state.nodes[penalty.node_id].account)


def _apply_flags(state: RunState, flags: Sequence[Flag], unix_time: float, is_late: bool) -> None:
    for flag in flags:
        state.convictions.pop(flag.node_id, None)
        _set_flag(state, flag.node_id, flag)
        state.ledger.apply_flag(state.step, unix_time, flag, is_late)
        for stage in state.stages:
            stage.optimizer.apply_flag(flag.node_id)


def _set_flag(state: RunState, node_id: int, flag: Flag | None) -> None:
    """Add or remove a flag."""
    if flag:
        state.flags[node_id], state.recent_flag_steps[node_id] = flag, state.step
    else:
        del state.flags[node_id]
        state.recent_flag_steps.pop(node_id, None)
    _update_suspension(state, node_id, is_convicted=flag is not None)


def _update_suspension(state: RunState, node_id: int, is_convicted: bool) -> None:
    """A verdict suspends the account's other nodes too, except the trusted ones."""
    account = state.accounts.open_account(name := state.nodes[node_id].account)
    if is_convicted:
        account.flag_steps[node_id] = state.step
    else:
        del account.flag_steps[node_id]
    state.penalties.suspend_account(name, state.get_suspension_end(name))


def _answer_appeal(state: RunState, node_id: int, answer: str) -> None:
    """Close the node's appeal, or replace its earlier answer."""
    if appeal := state.appeals.get(node_id):
        state.appeals[node_id] = msgspec.structs.replace(appeal, answer=answer)
        state.open_appeal_ids.discard(node_id)
