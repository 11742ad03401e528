"""A local copy of the log, with the state that it determines."""

import asyncio
import bisect
import contextlib
import itertools
from collections.abc import Callable, Iterator, Sequence

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.versions import check_wire_version
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.credit.balance import Totals
from swarmpipe.runlog.entries import Entry, RollbackRequested, RunCreated, RunFinished, StageRecord, StepSaved
from swarmpipe.runlog.ledger_index import Frame, LedgerIndex, create_frame
from swarmpipe.runlog.messages import Blobs, GetBlobs, ReadLog
from swarmpipe.runlog.migration import decode_entry, decode_record
from swarmpipe.runlog.snapshot import SnapshotCodec
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.archive import Archive, TableRow

READ_LIMIT = 256
SEARCH_READ_LIMIT = 8
BLOB_HEDGE_DELAY_S = 0.3
YIELD_S = 0.001  # Other tasks run for this long between the parts of a step, which take 0.1 s each at 4,000 workers.
SETTLEMENT_NODE_COUNT = 500  # in each part of RunFinished
SNAPSHOT_ENTRIES = 1000
SNAPSHOT_UPDATES = 50_000  # saved local updates, which take about 0.3 s to replay

Listener = Callable[[Entry, Sequence[StageRecord]], None]


def read_records(archive: Archive, entry: Entry) -> list[StageRecord]:
    return [_read_record(archive, digest) for digest in entry.record_digests] if isinstance(entry, StepSaved) else []


def _read_record(archive: Archive, digest: bytes) -> StageRecord:
    if (data := archive.get_blob(digest)) is None:
        raise UserError(f"the archive lacks stage record {digest.hex()[:16]}; restore it from another coordinator")
    return decode_record(data)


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
        return RollbackRequested(step, [record.weights_root for record in read_records(archive, entry)])
    raise UserError(f"the log has no step {step}")


def read_summaries(archive: Archive, stage_index: int, steps: range) -> list[StepSummary]:
    summaries, learning_rate = [], 0.0
    for entry in read_saves(archive, range(steps.start - 1, steps.stop)):
        if entry.step in steps:
            record = _read_record(archive, entry.record_digests[stage_index])
            summaries.append(StepSummary(entry.step, learning_rate, record.update_root, record.weights_root))
        learning_rate = entry.next_learning_rate
    return summaries


def apply_entry(state: RunState | None, entry: Entry, records: Sequence[StageRecord]) -> RunState:
    if state is None:
        assert isinstance(entry, RunCreated), "the log starts with RunCreated"
        return RunState.create(entry)
    state.apply_entry(entry, records)
    return state


class Replay:
    """The state and the ledger's index after an archive's last entry. The snapshot that it starts from is a cache."""

    def __init__(self, archive: Archive) -> None:
        self._codec = SnapshotCodec()
        self.state = self._codec.decode_state(snapshot) if (snapshot := archive.load_snapshot()) else None
        self.index = LedgerIndex(archive, self.state.entry_count if self.state else 0)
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
            self.state = apply_entry(None, entry, records)
        else:
            self.state.begin_entry(entry, records)
        self._update_count += sum(len(work.updates) for record in records for work in record.work)
        return self.state

    def complete_entry(self, entry: Entry) -> None:
        assert self.state is not None
        self.state.complete_entry(entry)
        if self._settled_totals:
            self.index.recent_frames.append(Frame(self.state.entry_count - 1, self.state.step, self._settled_totals))
            self._settled_totals = {}
        elif frame := create_frame(self.state, entry):
            self.index.recent_frames.append(frame)

    async def settle_in_parts(self, entry: RunFinished) -> None:
        """Do the work of the next entry ahead of it. It visits every node of the holding period, about 40,000."""
        assert self.state is not None
        ledger = self.state.ledger
        node_ids = list(ledger.list_unsettled_ids())
        for start in range(0, len(node_ids), SETTLEMENT_NODE_COUNT):
            await asyncio.sleep(YIELD_S)
            ledger.entry_ids = set()
            ledger.apply_settlement(self.state.step, node_ids[start : start + SETTLEMENT_NODE_COUNT])
            self.state.complete_entry(entry)
            self._settled_totals.update({node_id: ledger.balances[node_id].totals for node_id in ledger.entry_ids})

    def save_snapshot(self) -> None:
        self._prepare_snapshot()()
        self._confirm_snapshot()

    async def save_snapshot_in_thread(self) -> None:
        """No entry may be applied meanwhile. After a failure or a cancellation, the next snapshot has these changes."""
        await asyncio.sleep(YIELD_S)
        await asyncio.to_thread(self._prepare_snapshot())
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
        assert self.state is not None
        self.index = LedgerIndex(self.index.archive, self.state.entry_count)
        self._unsaved_rows, self._update_count = {}, 0


def load_state(archive: Archive) -> RunState | None:
    """Return the state after the archive's last entry, or None if it is empty."""
    return Replay(archive).state


class LogReplica:
    """Archives each entry with its stage records, then applies it and calls the listeners."""

    def __init__(self, archive: Archive, client: CoordinatorClient) -> None:
        self.archive = archive
        self._replay = Replay(archive)
        self.state = self._replay.state
        check_wire_version(self.state.config.membership.min_wire_version if self.state else 0)
        self.listeners: list[Listener] = []
        self._client = client
        self._blob_source: Contact | None = None  # the coordinator that answered last
        self._lock = asyncio.Lock()

    @property
    def entry_count(self) -> int:
        return self.state.entry_count if self.state else 0

    async def extend(self, start: int, encoded_entries: Sequence[bytes]) -> None:
        """Add committed entries from index start, skipping those already applied."""
        async with self._lock:
            encoded_entries = encoded_entries[self.entry_count - start :]
            if not encoded_entries:
                return
            new_entries = [decode_entry(data) for data in encoded_entries]
            for entry in new_entries:
                if isinstance(entry, StepSaved):
                    await self._fetch_blobs(entry.record_digests)
            await asyncio.to_thread(self.archive.append_entries, self.entry_count, encoded_entries)
            for entry in new_entries:
                is_step = isinstance(entry, StepSaved)
                records = await asyncio.to_thread(read_records, self.archive, entry) if is_step else []
                if isinstance(entry, RunFinished):
                    await self._replay.settle_in_parts(entry)
                self.state = self._replay.begin_entry(entry, records)
                try:
                    check_wire_version(self.state.config.membership.min_wire_version)
                    for listener in self.listeners:
                        listener(entry, records)
                    if is_step:
                        await asyncio.sleep(YIELD_S)
                finally:
                    self._replay.complete_entry(entry)
                if self._replay.is_snapshot_due:
                    await self._replay.save_snapshot_in_thread()

    async def pull_entries(self) -> int:
        """Copy what any reachable coordinator has archived beyond this copy. Return the number of new entries."""
        initial_count = self.entry_count
        while True:
            start = self.entry_count
            encoded_entries = await self._request_blobs(ReadLog(start))
            await self.extend(start, encoded_entries)
            if len(encoded_entries) < READ_LIMIT:
                return self.entry_count - initial_count

    async def _fetch_blobs(self, digests: Sequence[bytes]) -> None:
        missing = {digest for digest in digests if self.archive.get_blob(digest) is None}
        while missing:
            blobs = await self._request_blobs(GetBlobs(sorted(missing)))
            if not blobs:
                raise UnavailableError(f"no reachable coordinator holds {len(missing)} stage records")
            await asyncio.to_thread(self.archive.put_blobs, blobs)
            missing -= {hash_bytes(blob) for blob in blobs}

    async def _request_blobs(self, message: ReadLog | GetBlobs) -> list[bytes]:
        """Return the first reply that is not empty. Records are large, so requests for them are hedged."""

        async def request(contact: Contact) -> list[bytes] | None:
            try:
                blobs = (await self._client.endpoint.call(contact, message, Blobs, 3.0)).blobs
            except UnavailableError:
                return None
            if blobs:
                self._blob_source = contact
            return blobs

        tasks: list[asyncio.Task[list[bytes] | None]] = []
        try:
            for contact in sorted(self._client.contacts, key=lambda contact: contact != self._blob_source):
                tasks.append(asyncio.create_task(request(contact)))
                if isinstance(message, GetBlobs) and contact == self._blob_source:
                    await asyncio.wait(tasks, timeout=BLOB_HEDGE_DELAY_S)
                    if tasks[0].done() and tasks[0].result():
                        break
            for task in asyncio.as_completed(tasks):
                if blobs := await task:
                    return blobs
        finally:
            for task in tasks:
                task.cancel()
        if all(task.result() is None for task in tasks):
            raise UnavailableError(f"no coordinator answered {type(message).__name__}")
        return []
