"""A coordinator's access to the log. A compare-and-swap orders each entry, and it is applied once the store has it."""

import asyncio
import contextlib
import functools
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence

from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.log_position import DivergedLogError, LogPosition
from swarmpipe.protocol.save_receipt import SaveReceipt
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.runlog import stored_log
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.entries import Entry, KeyIssued, Proposal, RolesAssigned
from swarmpipe.runlog.lab_directories import RunDescription
from swarmpipe.runlog.lab_records import put_missing_position
from swarmpipe.runlog.messages import CountEntries, EntryAnnounced, LogAdvanced, RecordAnnounced
from swarmpipe.runlog.referees import list_referees
from swarmpipe.runlog.replica import READ_LIMIT, LogReplica, read_saves
from swarmpipe.runtime.coalescing import CoalescedCall
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import Notifier, TaskSet
from swarmpipe.runtime.timeouts import LAB_TIMEOUT_S
from swarmpipe.storage.log import CompactedError, OrderedLog
from swarmpipe.store.base import Store
from swarmpipe.store.gateway import LAB_ROLES
from swarmpipe.transport.endpoint import Connection, Endpoint, Priority

RETAINED_ENTRY_COUNT = 1000
WRITER_WAIT_S = 0.2  # for the writer's word that an entry is stored. SeaweedFS delays two puts of one key by 1 s.
STORE_PROBE_INTERVAL_S = 2.0
_OLD_STORE_HINT = "start the lab on its current disks or bucket, or use `swarmpipe admin restore --outdated`"
MAX_REMEMBERED_COUNT = 4096


class ReplicatedLog:
    """A failure of the store or of the archive's disk raises UnavailableError, like a failure of the ordered log.

    An entry is ordered only after its writer has applied the one before, so the store lacks at most the last entry.
    """

    def __init__(
        self,
        log: OrderedLog,
        store: Store,
        replica: LogReplica,
        endpoint: Endpoint,
        description: RunDescription,
        grant_key: bytes = b"",
    ) -> None:
        self.grant_key = grant_key  # the public one, which identifies this lab in the log
        self.log = log
        self.replica = replica
        self.append_error = ""  # of the latest append
        self.store_error = ""  # of the latest probe
        self.witness_ids: set[int] = set()  # of the referees whose copies of the log this one is known to include
        self._store = store
        self._endpoint = endpoint
        self._description = description
        self._peers = [item for item in description.coordinators if item.node_id != endpoint.credentials.peer.node_id]
        self._is_fenced = False
        self._failed_records: Sequence[bytes] = ()  # which the probe puts, since a store may allow only reads
        self._store_error_time = 0.0  # of the first of the consecutive probes that have failed
        # The latest first. Each is known to be in the store, and to have passed the fence.
        self._stored_positions = deque[LogPosition](maxlen=MAX_REMEMBERED_COUNT)
        self._hints = Notifier()
        self._append_lock = asyncio.Lock()
        self._read = CoalescedCall(self._read_log)  # A read for each caller would add to a slow process's load.
        self._compacted_index = 0

    async def join(self) -> None:
        """Bring the archive, and an ordered log that is empty or old, up to the store. Refuse a store that is old."""
        store, replica = self._store, self.replica
        if await stored_log.read_generation(store) is None:
            await self._require_stored(replica.position, str(replica.archive.path))
            await stored_log.write_marker(store, self._description.generation)
        await stored_log.check_generation(store, self._description.generation)
        await self._require_stored(replica.position, str(replica.archive.path))
        while encoded_entries := await self._fetch_stored_entries(position := replica.position):
            await replica.skip_to_stored_state(encoded_entries)
            await self._apply_entries(position, encoded_entries)  # catch_up may have advanced the replica meanwhile.
        await self.log.skip_entries(position := replica.position)
        with contextlib.suppress(CompactedError):
            encoded_entries = await self.log.read(position.entry_count, 2, position.digest)
            await self._require_stored(_advance_position(position, encoded_entries[:-1]), "the ordered log")
        await self.catch_up()
        self._endpoint.register(LogAdvanced, self._handle_hint, ["coordinator"])
        self._endpoint.register(RecordAnnounced, lambda _, message: replica.add_record(message.data), ["coordinator"])
        self._endpoint.register(CountEntries, self._handle_count, LAB_ROLES)

    async def probe_store(self) -> None:
        """Notice an outage or a fence even while nothing is appended."""
        while True:
            had_error = bool(self.store_error)
            try:
                async with asyncio.timeout(LAB_TIMEOUT_S):
                    await stored_log.check_generation(self._store, self._description.generation)
                await stored_log.put_records(self._store, self._failed_records)
                self.store_error, self._failed_records = "", ()
            except TimeoutError:
                self.store_error = f"the store has not answered for {LAB_TIMEOUT_S:g} s"
            except UnavailableError as error:
                self.store_error, self._is_fenced = str(error), isinstance(error, stored_log.FencedError)
            if not had_error:
                self._store_error_time = time.monotonic()
            if self._is_fenced:
                return
            await asyncio.sleep(STORE_PROBE_INTERVAL_S)

    def find_store_fault(self) -> str:
        """Return store_error once it has lasted for LAB_TIMEOUT_S, if a peer could take over."""
        is_overdue = time.monotonic() > self._store_error_time + LAB_TIMEOUT_S
        return self.store_error if is_overdue and self._peers else ""

    async def require_position(self, position: LogPosition, holder: str) -> None:
        """Raise DivergedLogError unless the log includes the history of another process's archive."""
        if position.entry_count > self.replica.entry_count:
            await self.catch_up()
        archive = self.replica.archive
        if position != self.replica.position and not await archive.run_in_thread(archive.contains_position, position):
            raise DivergedLogError(
                f"{holder} has archived {position.entry_count} entries, and the log of {self.replica.entry_count} "
                f"entries lacks some of them, so a step could get two contents; {_OLD_STORE_HINT}. If that archive "
                "belongs to another run, or to the lab before a restore, move it away instead"
            )

    async def record_missing_position(self, position: LogPosition, grant_keys: Sequence[bytes] = ()) -> None:
        """Keep the proof that the store lacks position, so that no restore takes it for the lab's current store.

        grant_keys are those of the cache that has position. One of another run or of a former lab proves nothing.
        """
        if grant_keys and self.grant_key not in grant_keys:
            return
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(LAB_TIMEOUT_S):
                await stored_log.check_generation(self._store, self._description.generation)
                await put_missing_position(self._store, self._description.generation, position)

    async def catch_up(self) -> None:
        """Apply every entry that was committed before this call. Raises DivergedLogError if the log lost one."""
        await self._read.request_call()

    async def _read_log(self) -> None:
        if self._is_fenced:
            raise stored_log.FencedError(self.store_error)
        while True:
            position = self.replica.position
            try:
                encoded_entries = await self.log.read(position.entry_count, READ_LIMIT, position.digest)
                is_last = len(encoded_entries) < READ_LIMIT
            except CompactedError:
                if not (encoded_entries := await stored_log.fetch_entries(self._store, position)):
                    raise UnavailableError(f"the store lacks entry {position.entry_count}; {_OLD_STORE_HINT}") from None
                is_last = False
            await self._apply_entries(position, encoded_entries, WRITER_WAIT_S if is_last else 0)
            if is_last:
                return

    async def append(self, propose: Callable[[], Proposal | None]) -> Entry | None:
        """Append what propose builds from the current state, unless the log has moved on.

        Return None if nothing was proposed. After UnavailableError, the entry may or may not be committed.
        """
        async with self._append_lock:
            if (proposal := propose()) is None:
                return None
            position, (entry, records) = self.replica.position, proposal
            data = encode(entry)
            try:
                if (reason := self.find_missing_witness()) and not isinstance(entry, KeyIssued):  # of a new referee
                    raise UnavailableError(reason)
                is_vacant = await self._prepare_append(entry, records, end := position.add_entry(data))
                if is_appended := is_vacant and await self.log.append(position.entry_count, data, end.digest):
                    await self._store_last_entry(position, [data])
                    self._announce_entry(EntryAnnounced(position, data), end)
                    for record in records:
                        self.replica.add_record(record)
                    with _translate_disk_errors():
                        await self.replica.extend(position.entry_count, [data])
            except UnavailableError as error:
                self.append_error = str(error)
                raise
            self.append_error = ""
            if not is_vacant:
                await self._skip_stored_entries(position)
            if not is_appended:
                await self.catch_up()
                raise UnavailableError(f"another coordinator appended entry {position.entry_count} first")
            return entry

    def find_missing_witness(self) -> str:
        """Return why nothing may be appended yet, or "". A store that is empty, or on one disk, may be an old copy."""
        description, state = self._description, self.replica.state
        addresses = [
            f"{item.host}:{item.port}" for item in description.referees if item.node_id not in self.witness_ids
        ]
        if state is None and addresses:
            return (
                "the log is empty; a new run starts once every referee has confirmed that it has no log, so start "
                f"{' and '.join(addresses)}; if the run has started before, {_OLD_STORE_HINT}"
            )
        if state and state.phase != "finished" and not (self.witness_ids or self._peers or description.store):
            return "waiting for a referee to confirm that this disk, the only copy of the store, has the whole log"
        return ""

    def list_entries(self, first_index: int) -> list[Entry]:
        """Return the applied entries from first_index on."""
        count = self.replica.entry_count - first_index
        return list(map(decode_entry, self.replica.archive.read_entries(first_index, count))) if count > 0 else []

    async def compact(self) -> None:
        """Drop old entries from the ordered log, since the store has them."""
        if (index := self.replica.entry_count - RETAINED_ENTRY_COUNT) >= self._compacted_index + RETAINED_ENTRY_COUNT:
            await self.log.compact(index)
            self._compacted_index = index

    async def _prepare_append(self, entry: Entry, records: Sequence[bytes], end: LogPosition) -> bool:
        """Store records, and return whether entry may be ordered: an old ordered log may lack a stored entry.

        A handover needs no store, because its successor has joined the ordered log and can store the entry.
        """
        own_index = self._endpoint.credentials.peer.node_id - FIRST_COORDINATOR_ID
        if isinstance(entry, RolesAssigned) and entry.leader_index != own_index:
            return True
        try:
            await stored_log.put_records(self._store, records)
        except UnavailableError:
            self._failed_records = records
            raise
        generation = self._description.generation
        return not (self._peers and await stored_log.contains_other_entry(self._store, generation, end))

    async def _skip_stored_entries(self, position: LogPosition) -> None:
        """Move the end of the ordered log to that of the store, if it is behind."""
        while encoded_entries := await stored_log.fetch_entries(self._store, position):
            position = _advance_position(position, encoded_entries)
        await stored_log.check_generation(self._store, self._description.generation)
        await self.log.skip_entries(position)

    def _announce_entry(self, message: EntryAnnounced, end: LogPosition) -> None:
        """All processes then apply the entry at the same time."""
        for peer in self._peers:
            self._endpoint.send(peer, LogAdvanced(end))
        if state := self.replica.state:
            for contact in (*state.supervisor_hosts, *list_referees(self._description, state)):
                if connection := self._endpoint.get_connection(contact.node_id):
                    connection.send(message, Priority.BULK)

    async def _fetch_stored_entries(self, position: LogPosition) -> list[bytes]:
        """The only copy of an unacknowledged entry may be damaged. The ordered log has it, so it is stored again."""
        try:
            return await stored_log.fetch_entries(self._store, position)
        except UnavailableError:
            with contextlib.suppress(CompactedError, DivergedLogError):
                ordered = await self.log.read(position.entry_count, 1, position.digest)
                if ordered and await stored_log.contains_position(self._store, position.add_entry(ordered[0])):
                    return ordered
            return await stored_log.fetch_entries(self._store, position, limit=1)

    async def _apply_entries(self, position: LogPosition, encoded_entries: Sequence[bytes], wait_s: float = 0) -> None:
        """The writer of the last entry may have crashed before it stored it, or have been fenced."""
        if encoded_entries:
            end = _advance_position(position, encoded_entries)
            if not await self._hints.wait_until(lambda: end in self._stored_positions, wait_s):
                await self._store_last_entry(position, encoded_entries)
            with _translate_disk_errors():
                await self.replica.extend(position.entry_count, encoded_entries)

    async def _store_last_entry(self, position: LogPosition, encoded_entries: Sequence[bytes]) -> None:
        generation, position = self._description.generation, _advance_position(position, encoded_entries[:-1])
        end = await stored_log.put_entry(self._store, generation, position, encoded_entries[-1])
        await stored_log.check_generation(self._store, generation)
        if self._description.store or self._peers:  # The ordered log may be a copy, of this directory's or of etcd's.
            await stored_log.check_sole_entry(self._store, end)
        self._record_stored_position(end)

    def _record_stored_position(self, position: LogPosition) -> None:
        self._stored_positions.appendleft(position)
        self._hints.notify()

    async def _require_stored(self, position: LogPosition, holder: str) -> None:
        if not await stored_log.contains_position(self._store, position):
            message = f"the store lacks entry {position.entry_count - 1} of {holder}; {_OLD_STORE_HINT}"
            await self.record_missing_position(position, self.replica.grant_keys)
            is_final = self._description.store or not self._peers  # Otherwise an absent machine may have the entry.
            raise DivergedLogError(message) if is_final else UnavailableError(message)

    async def _handle_count(self, connection: Connection, message: CountEntries) -> int:
        if message.needs_quorum or self._is_fenced:
            await self.catch_up()
        return self.replica.entry_count

    async def _handle_hint(self, connection: Connection, message: LogAdvanced) -> None:
        self._record_stored_position(message.position)
        with contextlib.suppress(UnavailableError):  # the periodic read reports the failure
            await self.catch_up()


class ReceiptCheck:
    """Compares the workers' save receipts with the log. If all disks of the lab are old, only those show it."""

    def __init__(self, log: ReplicatedLog, secret: RunSecret, tasks: TaskSet) -> None:
        self._log = log
        self._secret = secret
        self._tasks = tasks
        self._receipts: set[SaveReceipt] = set()  # that are verified, or being verified

    def start_check(self, receipt: SaveReceipt) -> None:
        """receipt must be authentic. If the log lacks its step, tasks.run raises DivergedLogError."""
        if receipt not in self._receipts:
            if len(self._receipts) >= MAX_REMEMBERED_COUNT:
                self._receipts.clear()
            self._receipts.add(receipt)
            self._tasks.spawn(self._verify_receipt(receipt))

    async def _verify_receipt(self, receipt: SaveReceipt) -> None:
        archive = self._log.replica.archive
        try:
            await self._log.catch_up()
            saves = await archive.run_in_thread(read_saves, archive, range(receipt.step, receipt.step + 1))
        except (UnavailableError, OSError):
            self._receipts.discard(receipt)
            return
        if [self._secret.create_save_receipt(save.step, save.record_digests) for save in saves] != [receipt]:
            # The index of the step's entry is unknown, so this is a position that no log has.
            await self._log.record_missing_position(LogPosition(1, receipt.records_digest))
            raise DivergedLogError(
                f"a worker has proof that this lab saved a step {receipt.step} that the log lacks, so that step could "
                f"get two contents. The lab's disks are old copies; {_OLD_STORE_HINT}"
            )


def _advance_position(position: LogPosition, encoded_entries: Sequence[bytes]) -> LogPosition:
    return functools.reduce(LogPosition.add_entry, encoded_entries, position)


@contextlib.contextmanager
def _translate_disk_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UnavailableError(f"cannot write to the archive: {error}") from error
