"""What the log says was saved, refused and paid, from one pass over a coordinator's archive."""

import contextlib
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from swarmpipe.ledger.prices import PRICE_SCALE
from swarmpipe.operations.runs import RunLocation
from swarmpipe.reports.hops import UpdateStates
from swarmpipe.runlog.credit import is_delivered
from swarmpipe.runlog.entries import StageRecord, StepSaved, list_flags
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.replica import advance_state, iterate_entries
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.archive import Archive
from swarmpipe.testbed.forgeries import ForgeryTracker, SavedForgery, count_hops
from swarmpipe.testbed.layout import LAB_DIRECTORY_NAME
from swarmpipe.testbed.results.activity import Cheating


@dataclass
class SavedStep:
    step: int
    stage_token_counts: list[float]  # cumulative
    replica_counts: list[int]  # by stage: replicas with an update in this step


@dataclass
class SavedWork:
    state: RunState
    steps: list[SavedStep] = field(default_factory=list)
    flag_steps: dict[int, int] = field(default_factory=dict)  # the latest saved step at the flag, by node id
    refused_hops: Counter[str] = field(default_factory=Counter)
    dishonest_amounts: Counter[tuple[int, int]] = field(default_factory=Counter)  # at PRICE_SCALE, by node and sequence
    falsified_hop_count: int = 0
    open_hops: Counter[int] = field(default_factory=Counter)  # credited hops of the still open leases, by node id
    update_states: UpdateStates = field(default_factory=UpdateStates)
    paid_hops: Counter[int] = field(default_factory=Counter)  # with credit that is not void, by node id


def open_longest_archive(directory: Path) -> contextlib.AbstractContextManager[Archive]:
    paths = sorted((directory / LAB_DIRECTORY_NAME).glob(f"*/{ARCHIVE_FILE_NAME}"))
    if not paths:
        raise UserError(f"{directory} holds no archive of the log; a report needs the files of a coordinator")
    return contextlib.closing(RunLocation(str(directory), None, paths, []).open_stored_archive())


def read_saved_work(directory: Path, cheating: dict[int, Cheating]) -> SavedWork:
    with open_longest_archive(directory) as archive:
        entries = iterate_entries(archive)
        saved = SavedWork(state := advance_state(None, *next(entries)))
        recent_records: list[StageRecord] = []
        hop_counts: dict[tuple[int, int], int] = {}  # by node id and sequence
        tracker = ForgeryTracker(forgery for item in cheating.values() for forgery in item.forgeries)
        for entry, records in entries:
            apply_entry(state, entry, records)
            saved.update_states.apply_transfers(state.ledger.entry_transfers)
            for work in (work for record in records for work in record.work if is_delivered(work)):
                hop_counts.update({(work.node_id, item.sequence): len(item.batch_ids) for item in work.updates})
            saved_forgeries = tracker.follow_entry(entry, records)
            saved.falsified_hop_count += count_hops(saved_forgeries)
            if isinstance(entry, StepSaved):
                replica_counts = [sum(bool(work.updates) for work in record.work) for record in records]
                token_counts = [stage.token_count for stage in state.stages]
                saved.steps.append(SavedStep(entry.step, token_counts, replica_counts))
                recent_records = [
                    r for r in recent_records if r.step > entry.step - state.config.pipeline.max_staleness
                ]
                recent_records += records
                for record in records:
                    _count_hops(saved, record, saved_forgeries)
            for flag in list_flags(entry):
                saved.flag_steps.setdefault(flag.node_id, state.step)
    for (node_id, sequence), hop_count in hop_counts.items():
        saved.paid_hops[node_id] += hop_count * (saved.update_states.get_state(node_id, sequence)[0] != "void")
    for record in recent_records:
        for work in filter(is_delivered, record.work):
            batch_ids = [batch_id for update in work.updates for batch_id in update.batch_ids]
            saved.open_hops[work.node_id] += len(state.batches.stage_masks.keys() & batch_ids)
    return saved


def _count_hops(saved: SavedWork, record: StageRecord, saved_forgeries: list[SavedForgery]) -> None:
    forged_hops = {(item.node_id, item.batch_id) for item in saved_forgeries if item.node_id == item.forgery.node_id}
    for work in record.work + record.abandoned_work:
        saved.refused_hops.update(work.refused_hops)
    for work in record.work:
        if not is_delivered(work):
            saved.refused_hops["undelivered"] += sum(len(update.batch_ids) for update in work.updates)
        elif forged_hops:
            price = record.audits.hop_price or PRICE_SCALE
            for update in work.updates:
                if hop_count := sum((work.node_id, batch_id) in forged_hops for batch_id in update.batch_ids):
                    saved.dishonest_amounts[work.node_id, update.sequence] += hop_count * price
