"""A local copy of the log, with the state that it determines."""

import asyncio
import bisect
import contextlib
import functools
import itertools
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from collections.abc import Set as AbstractSet

from swarmpipe.ledger.transfers import Totals
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.log_position import DivergedLogError, LogPosition
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.versions import check_wire_version
from swarmpipe.runlog.decoding import decode_entry, decode_record
from swarmpipe.runlog.entries import Entry, RollbackRequested, RunCreated, RunFinished, StageRecord, StepSaved
from swarmpipe.runlog.history_copy import copy_pending_history, copy_pending_records, copy_records
from swarmpipe.runlog.ledger_index import Frame, LedgerIndex, create_frame
from swarmpipe.runlog.reducers.entry import apply_entry, begin_entry, complete_entry, release_credit
from swarmpipe.runlog.snapshot import SnapshotCodec
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.state_loading import load_stored_state
from swarmpipe.runlog.stored_log import fetch_entries, parse_entry_keys, parse_record_key
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.tasks import TaskSet
from swarmpipe.storage.archive import Archive, DamagedArchiveError, TableRow
from swarmpipe.store.base import Store

READ_LIMIT = 256
SEARCH_READ_LIMIT = 8
REPAIR_INTERVAL_S = 1.0
YIELD_S = 0.001  # Other tasks run for this long between the parts of a step, which take 0.1 s each at 4,000 workers.
SETTLEMENT_NODE_COUNT = 500  # in each part of RunFinished
SNAPSHOT_ENTRIES = 1000
SNAPSHOT_UPDATES = 200_000  # saved local updates, which take 5 s to replay; a snapshot of 10,000 workers takes 0.5 s

Listener = Callable[[Entry, Sequence[StageRecord]], None]


def read_records(archive: Archive, entry: Entry) -> list[StageRecord]:
    return list(map(decode_record, archive.require_blobs(entry.record_digests))) if isinstance(entry, StepSaved) else []


def _read_record(archive: Archive, digest: bytes) -> StageRecord:
    return decode_record(archive.require_blob(digest))


def iterate_entries(archive: Archive, start: int = 0) -> Iterator[tuple[Entry, list[StageRecord]]]:
    while batch := archive.read_entries(start, READ_LIMIT):
        for data in batch:
            entry = decode_entry(data)
            yield entry, read_records(archive, entry)
        start += len(batch)


def read_saves(archive: Archive, steps: range) -> list[StepSaved]:
    """Return the entries of those steps that the archive holds. A binary search finds the first."""

    def iterate_saves(start: int) -> Iterator[StepSaved]:
        while batch := archive.read_entries(start, SEARCH_READ_LIMIT):
            yield from (entry for entry in map(decode_entry, batch) if isinstance(entry, StepSaved))
            start += len(batch)

    def find_next_step(start: int) -> int:
        return next((entry.step for entry in iterate_saves(start)), steps.stop)

    start = bisect.bisect_left(range(archive.count_entries()), steps.start, key=find_next_step)
    return list(itertools.takewhile(lambda entry: entry.step < steps.stop, iterate_saves(start)))


def create_rollback(archive: Archive, step: int) -> RollbackRequested:
    for entry in read_saves(archive, range(step, step + 1)):
        roots = [record.weights_root for record in read_records(archive, entry)]
        return RollbackRequested(step, roots)
    raise UserError(f"the log has no step {step}")


def read_summaries(
    archive: Archive, stage_index: int, steps: range, recent: Sequence[StepSummary] = ()
) -> list[StepSummary]:
    """recent is a StageState.history. It spares the search through the entries between the steps."""
    if recent and recent[0].step <= steps.start and steps.stop <= recent[-1].step + 1:
        return [summary for summary in recent if summary.step in steps]
    summaries, learning_rate, saves = [], 0.0, read_saves(archive, range(steps.start - 1, steps.stop))
    blobs = iter(archive.require_blobs([entry.record_digests[stage_index] for entry in saves if entry.step in steps]))
    for entry in saves:
        if entry.step in steps:
            record = decode_record(next(blobs))
            summaries.append(StepSummary(entry.step, learning_rate, record.update_root, record.weights_root))
        learning_rate = entry.next_learning_rate
    return summaries


def advance_state(state: RunState | None, entry: Entry, records: Sequence[StageRecord]) -> RunState:
    if state is None:
        assert isinstance(entry, RunCreated), "the log starts with RunCreated"
        return RunState.create(entry)
    apply_entry(state, entry, records)
    return state


def _replay_frames(archive: Archive, entry_count: int) -> list[Frame]:
    state, frames = None, list[Frame]()
    for entry, records in itertools.islice(iterate_entries(archive), entry_count):
        state = advance_state(state, entry, records)
        frames += filter(None, [create_frame(state, entry)])
    return frames


def _rebuild_index(archive: Archive, entry_count: int) -> Iterator[bool]:
    """Replace the ledger's index of the first entry_count entries. Yield after each entry, so the caller can stop."""
    state, index, update_count = None, LedgerIndex(archive), 0
    for entry, records in itertools.islice(iterate_entries(archive), entry_count):
        state = advance_state(state, entry, records)
        index.recent_frames += filter(None, [create_frame(state, entry)])
        update_count += _count_updates(records)
        is_due = state.entry_count - index.stored_count >= SNAPSHOT_ENTRIES or update_count >= SNAPSHOT_UPDATES
        if is_due or state.entry_count == entry_count:
            index.replace_rows(state.entry_count, len(state.nodes))
            index, update_count = LedgerIndex(archive, state.entry_count), 0
        yield True


def _count_updates(records: Sequence[StageRecord]) -> int:
    return sum(len(work.updates) for record in records for work in record.work)


class Replay:
    """The state and the ledger's index after an archive's last entry. The snapshot that it starts from is a cache."""

    def __init__(self, archive: Archive) -> None:
        self._codec = SnapshotCodec()
        self.state = self._codec.decode_state(snapshot) if (snapshot := archive.load_snapshot()) else None
        self.index = self._create_index(archive)
        self._settled_totals: dict[int, Totals] = {}  # from settle_in_parts, for the frame of RunFinished
        self._update_count = 0  # since the snapshot
        self._unsaved_rows: dict[tuple[int, object], TableRow] = {}
        for entry, records in iterate_entries(archive, self.index.stored_count):
            self.apply_entry(entry, records)
            if self.is_snapshot_due and not archive.is_read_only:
                with contextlib.suppress(OSError):  # A coordinator with a full disk must still start.
                    self.save_snapshot()

    @property
    def is_snapshot_due(self) -> bool:
        entry_count = self.state.entry_count - self.index.stored_count if self.state else 0
        return entry_count >= SNAPSHOT_ENTRIES or self._update_count >= SNAPSHOT_UPDATES

    def apply_entry(self, entry: Entry, records: Sequence[StageRecord]) -> None:
        self.begin_entry(entry, records)
        self.complete_entry(entry)

    def begin_entry(self, entry: Entry, records: Sequence[StageRecord]) -> RunState:
        if self.state is None:
            self.state = advance_state(None, entry, records)
        else:
            begin_entry(self.state, entry, records)
        self._update_count += _count_updates(records)
        return self.state

    def complete_entry(self, entry: Entry) -> None:
        assert self.state is not None
        complete_entry(self.state, entry)
        if self._settled_totals:
            self.index.recent_frames.append(Frame(self.state.entry_count - 1, self.state.step, self._settled_totals))
            self._settled_totals = {}
        elif frame := create_frame(self.state, entry):
            self.index.recent_frames.append(frame)

    async def settle_in_parts(self) -> None:
        """Do the work of RunFinished ahead of it. It visits every node of the holding period, about 40,000."""
        assert self.state is not None
        ledger = self.state.ledger
        node_ids = ledger.list_due_ids(self.state.config, self.state.step, is_finished=True)
        for start in range(0, len(node_ids), SETTLEMENT_NODE_COUNT):
            await asyncio.sleep(YIELD_S)
            ledger.clear_entry()
            release_credit(self.state, node_ids[start : start + SETTLEMENT_NODE_COUNT], is_finished=True)
            self._settled_totals.update({key: ledger.balances[key].totals for key in ledger.previous_totals})

    def save_snapshot(self) -> None:
        self._prepare_snapshot()()
        self._confirm_snapshot()

    async def save_snapshot_in_thread(self) -> None:
        """No entry may be applied meanwhile. After a failure or a cancellation, the next snapshot has these changes."""
        await asyncio.sleep(YIELD_S)
        await self.index.archive.run_in_thread(self._prepare_snapshot())
        self._confirm_snapshot()

    def _prepare_snapshot(self) -> Callable[[], None]:
        """Encode the state, and return a blocking function that writes it and shares no mutable object."""
        assert self.state is not None
        entry_count, node_count = self.state.entry_count, len(self.state.nodes)
        data, changed_rows = self._codec.encode_state(self.state)
        self._unsaved_rows.update({row[:2]: row for row in changed_rows})
        table_rows, index = list(self._unsaved_rows.values()), LedgerIndex(self.index.archive, self.index.stored_count)
        index.recent_frames += self.index.recent_frames

        def write_snapshot() -> None:
            index_rows = list(index.create_rows(entry_count, node_count))
            index.archive.save_snapshot(
                entry_count, data, index_rows, table_rows, is_incremental=index.stored_count > 0
            )

        return write_snapshot

    def _confirm_snapshot(self) -> None:
        self.index = self._create_index(self.index.archive)
        self._unsaved_rows, self._update_count = {}, 0

    def _create_index(self, archive: Archive) -> LedgerIndex:
        stored_count = self.state.entry_count if self.state else 0
        return LedgerIndex(archive, stored_count, functools.partial(_replay_frames, archive))


def load_state(archive: Archive) -> RunState | None:
    """Return the state after the archive's last entry, or None if it is empty."""
    return Replay(archive).state


async def archive_entries(
    store: Store, archive: Archive, start: int, encoded_entries: Sequence[bytes], known: Mapping[bytes, bytes] = {}
) -> list[Entry]:
    new_entries = [decode_entry(data) for data in encoded_entries]
    for entry in new_entries:
        if isinstance(entry, StepSaved):
            await copy_records(store, archive, entry.record_digests, known)
    await archive.run_in_thread(archive.append_entries, start, encoded_entries)
    return new_entries


async def update_archive(archive: Archive, store: Store, stop_count: int | None = None) -> None:
    """Copy the store's later entries, up to stop_count in all. Raises DivergedLogError if the two logs differ."""
    while (position := archive.read_position()).entry_count != stop_count:
        limit = sys.maxsize if stop_count is None else max(0, stop_count - position.entry_count)
        if not (encoded_entries := await fetch_entries(store, position, limit)):
            return
        await archive_entries(store, archive, position.entry_count, encoded_entries)


async def repair_archive(store: Store, archive: Archive) -> None:
    """Replace each entry and stage record that a read of archive has found damaged."""
    while archive.has_damaged_entry and (index := await archive.run_in_thread(archive.find_damaged_index)) is not None:
        encoded_entries = await fetch_entries(store, await archive.run_in_thread(archive.read_position, index))
        if not await archive.run_in_thread(archive.repair_entries, index, encoded_entries):
            raise DivergedLogError(f"entry {index} of {archive.path} is damaged beyond repair; move that file away")
    if archive.missing_digests:
        await copy_records(store, archive, sorted(archive.missing_digests))


def read_stored_object(archive: Archive, key: str) -> bytes | None:
    """Return the archive's copy of the entry or stage record that the store keeps under key."""
    if digest := parse_record_key(key):
        return archive.get_blob(digest)
    for entry_key in parse_entry_keys([key]):
        if archive.read_position(entry_key.entry_index + 1).digest.hex() == entry_key.digest:
            return archive.read_entries(entry_key.entry_index, 1)[0]
    return None


class LogReplica:
    """Archives each entry with its stage records, then applies it and calls the listeners."""

    def __init__(self, archive: Archive, store: Store) -> None:
        self.archive = archive
        self._replay = Replay(archive)
        self.state = self._replay.state
        self.position = archive.read_position(self.entry_count)
        check_wire_version(self.state.config.membership.min_wire_version if self.state else 0)
        self.listeners: list[Listener] = []
        self._store = store
        self._lock = asyncio.Lock()
        self._waiting_entries: dict[LogPosition, bytes] = {}  # of add_entry, by the position that each follows
        self._has_pending_history = asyncio.Event()
        if archive.has_pending_ranges():
            self._has_pending_history.set()
        self._announced: dict[int, tuple[bytes, bytes, StageRecord]] = {}  # by stage: digest, encoding and record

    @classmethod
    async def open(cls, archive: Archive, store: Store, report_error: Callable[[str], None]) -> "LogReplica":
        """Verify every entry, and replay the archive. Wait until any damage is repaired from store."""
        await archive.run_in_thread(archive.find_damaged_index)
        while True:
            try:
                is_record_missing = bool(archive.missing_digests)
                await repair_archive(store, archive)
                if is_record_missing:  # Without a usable snapshot, the replay needs them all.
                    await copy_pending_records(store, archive)
            except (UnavailableError, OSError) as error:
                report_error(str(error))
                await asyncio.sleep(REPAIR_INTERVAL_S)
                continue
            with contextlib.suppress(DamagedArchiveError):
                return cls(archive, store)

    @property
    def entry_count(self) -> int:
        return self.state.entry_count if self.state else 0

    @property
    def grant_keys(self) -> list[bytes]:
        return list(self.state.backups.grant_keys) if self.state else []

    async def get_final_position(self) -> LogPosition:
        """Wait for the entries that are being added, so that a request does not download them again."""
        async with self._lock:
            return self.position

    async def save_snapshot(self) -> None:
        """Make the archive's snapshot and index as recent as the state."""
        async with self._lock:
            if self.entry_count > self._replay.index.stored_count:
                await self._replay.save_snapshot_in_thread()

    def add_record(self, data: bytes) -> None:
        """Keep a stage's latest record ahead of its step, which then needs no download and no decoding."""
        digest = hash_bytes(data)
        if all(digest != other for other, _, _ in self._announced.values()):
            record = decode_record(data)
            self._announced[record.stage_index] = digest, data, record

    async def add_entry(self, position: LogPosition, data: bytes) -> bool:
        """Add an entry that the store has after position. Return False if this copy lacks that position.

        The entries of all waiting calls share one transaction, since the leader may append faster than this disk syncs.
        """
        self._waiting_entries[position] = data
        try:
            async with self._lock:
                if position == self.position:
                    end, encoded_entries = position.add_entry(data), [data]
                    while end in self._waiting_entries:
                        encoded_entries.append(self._waiting_entries[end])
                        end = end.add_entry(encoded_entries[-1])
                    await self._apply_entries(encoded_entries)
                return position.entry_count < self.entry_count
        finally:
            self._waiting_entries.pop(position, None)

    async def skip_to_stored_state(self, first_entries: Sequence[bytes]) -> None:
        """Advance an empty copy of the log that starts with first_entries. No listener gets the skipped entries."""
        async with self._lock:
            if self.state is None and await load_stored_state(self._store, self.archive, first_entries=first_entries):
                replay = await self.archive.run_in_thread(Replay, self.archive)
                assert replay.state is not None
                check_wire_version(replay.state.config.membership.min_wire_version)
                self.position = self.archive.read_position(replay.state.entry_count)
                self._replay, self.state = replay, replay.state
                self._has_pending_history.set()

    async def extend(self, start: int, encoded_entries: Sequence[bytes]) -> None:
        """Add entries that the store has from index start, skipping those already applied.

        Their source must have verified that they follow this copy's position at start.
        """
        async with self._lock:
            if encoded_entries := encoded_entries[self.entry_count - start :]:
                await self._apply_entries(encoded_entries)

    async def run_repairs(self, damaged_keys: AbstractSet[str] = frozenset()) -> None:
        """Repair the archive from the store, and the store's damaged_keys, which may have no other copy, from it."""
        tasks = TaskSet()
        tasks.spawn_service(self._repair_copies(damaged_keys))
        tasks.spawn(self._copy_history())
        await tasks.run()

    async def _copy_history(self) -> None:
        await self._has_pending_history.wait()
        await copy_pending_history(self._store, self.archive)

    async def _repair_copies(self, damaged_keys: AbstractSet[str]) -> None:
        while True:
            await asyncio.sleep(REPAIR_INTERVAL_S)
            with contextlib.suppress(UnavailableError, OSError):
                for key in sorted(damaged_keys):
                    if data := await self.archive.run_in_thread(read_stored_object, self.archive, key):
                        await self._store.put(key, data)
                await repair_archive(self._store, self.archive)

    async def run_index_repairs(self) -> None:
        """Rebuild the ledger's index from the log once a read has found a damaged row."""
        while True:
            await asyncio.sleep(REPAIR_INTERVAL_S)
            if self.archive.has_damaged_index:
                with contextlib.suppress(UnavailableError, OSError):
                    await copy_pending_records(self._store, self.archive)
                    progress = _rebuild_index(self.archive, self._replay.index.stored_count)
                    while await self.archive.run_in_thread(next, progress, False):
                        pass
                    await self.archive.run_in_thread(self.archive.delete_pending_ranges)
                    self.archive.has_damaged_index = False

    async def _apply_entries(self, encoded_entries: Sequence[bytes]) -> None:
        blobs = {digest: data for digest, data, _ in self._announced.values()}
        new_entries = await archive_entries(self._store, self.archive, self.entry_count, encoded_entries, blobs)
        for data, entry in zip(encoded_entries, new_entries, strict=True):
            records = await self._load_records(entry) if isinstance(entry, StepSaved) else []
            if isinstance(entry, RunFinished):
                await self._replay.settle_in_parts()
            self.state, self.position = self._replay.begin_entry(entry, records), self.position.add_entry(data)
            try:
                check_wire_version(self.state.config.membership.min_wire_version)
                for listener in self.listeners:
                    listener(entry, records)
                if records:
                    await asyncio.sleep(YIELD_S)
            finally:
                self._replay.complete_entry(entry)
            if self._replay.is_snapshot_due:
                await self._replay.save_snapshot_in_thread()

    async def _load_records(self, entry: StepSaved) -> list[StageRecord]:
        records = {digest: record for digest, _, record in self._announced.values()}
        if missing := [digest for digest in entry.record_digests if digest not in records]:
            records |= await self.archive.run_in_thread(lambda: {k: _read_record(self.archive, k) for k in missing})
        return [records[digest] for digest in entry.record_digests]
