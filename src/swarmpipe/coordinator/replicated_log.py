"""A coordinator's access to the ordered log: following it, proving that it is complete, and appending to it."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterator, Sequence

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.log_position import DivergedLogError, LogPosition
from swarmpipe.runlog.archive_server import LAB_ROLES, take_page
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.entries import Entry, Proposal, RunCreated
from swarmpipe.runlog.messages import CountEntries, GetLogPosition, LogAdvanced, PutBlobs
from swarmpipe.runlog.replica import READ_LIMIT, LogReplica
from swarmpipe.runtime.coalescing import CoalescedCall
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.tasks import complete_despite_cancellation
from swarmpipe.storage.log import LOST_LOG_HINT, CompactedError, OrderedLog
from swarmpipe.transport.endpoint import Connection, Endpoint, Priority

PUT_TIMEOUT_S = 5.0
COUNT_TIMEOUT_S = 3.0
REFEREE_WAIT_S = 10.0  # After a power cut of the lab, a referee starts more slowly than the coordinators.
RETAINED_ENTRY_COUNT = 1000


class ReplicatedLog:
    """A failure of the archive's disk raises UnavailableError, like a failure of the log."""

    def __init__(self, log: OrderedLog, replica: LogReplica, endpoint: Endpoint, peers: Sequence[Contact]) -> None:
        self.log = log
        self.replica = replica
        self.append_error = ""  # of the latest append
        self._is_confirmed = False  # whether another disk has shown that the log is no earlier copy
        self._start_time = time.monotonic()
        self._endpoint = endpoint
        self._peers = peers
        self._majority = (len(peers) + 1) // 2 + 1
        self._append_lock = asyncio.Lock()
        self._hinted_read = CoalescedCall(self.catch_up)  # A read for each hint would add to a slow process's load.
        self._compacted_index = 0
        self._put_tasks: set[asyncio.Task[bool]] = set()
        endpoint.register(CountEntries, self._handle_count, LAB_ROLES)
        endpoint.register(PutBlobs, self._handle_put, ["coordinator"])

    async def check_consistency(self) -> None:
        """Compare the archive's last entry with the log, because those of releases before 0.5.0 have no digest."""
        count = self.replica.entry_count
        with contextlib.suppress(CompactedError):
            if count and await self.log.read(count - 1, 1) != self.replica.archive.read_entries(count - 1, 1):
                raise UserError(f"the log lacks entry {count - 1} of this coordinator's archive; {LOST_LOG_HINT}")
        self._endpoint.register(LogAdvanced, self._handle_hint, ["coordinator"])

    async def confirm_log(self, referees: Sequence[Contact]) -> None:
        """Return once the log includes each archive that answers, and one of them is on another disk than the log.

        That is a referee's or a serving coordinator's. After REFEREE_WAIT_S, a majority of the coordinators suffices.
        A finished run saves no step, so it waits for nobody.
        """
        answering: list[Contact] = []

        async def compare_archive(contact: Contact) -> bool:
            try:
                position = await self._endpoint.call(contact, GetLogPosition(), LogPosition, COUNT_TIMEOUT_S)
                await self.require_position(position, f"{contact.host}:{contact.port}")
                if contact not in referees:
                    answering.append(contact)
                    await self._endpoint.call(contact, CountEntries(needs_quorum=True), int, COUNT_TIMEOUT_S)
            except UnavailableError:
                return False
            return True

        if not self._is_confirmed and not any(await asyncio.gather(*map(compare_archive, [*self._peers, *referees]))):
            has_majority = answering and 1 + len(answering) >= self._majority
            is_finished = self.replica.state is not None and self.replica.state.phase == "finished"
            if not is_finished and not (has_majority and time.monotonic() >= self._start_time + REFEREE_WAIT_S):
                addresses = " or ".join(f"{contact.host}:{contact.port}" for contact in referees)
                raise UnavailableError(
                    f"waiting for the referee at {addresses} to confirm that this disk has the whole log; start it, "
                    "or start another that `swarmpipe admin add-referee` has created"
                )
        self._is_confirmed = True

    async def require_position(self, position: LogPosition, holder: str) -> None:
        """Raise DivergedLogError unless the log includes the history of another process's archive."""
        if position.entry_count > self.replica.entry_count:
            await complete_despite_cancellation(self.catch_up())
        archive = self.replica.archive
        if position != self.replica.position and not await archive.run_in_thread(archive.contains_position, position):
            raise DivergedLogError(
                f"{holder} has archived {position.entry_count} entries, and the log of {self.replica.entry_count} "
                "entries lacks some of them, so a step could get two contents. If the coordinators' disks are old "
                "copies, start the current ones, or use `swarmpipe admin restore` with that archive's directory as "
                "--log. If that archive is damaged or from before a restore, move it away"
            )

    async def create_run(self, created: RunCreated, referees: Sequence[Contact], has_log_marker: bool) -> None:
        """Append the first entry to the empty log, unless the run already has a log that is lost or elsewhere.

        An empty log does not prove a first start, and a process that is offline may have the only copy of the log.
        So every coordinator and every referee must answer that its archive is empty.
        """

        async def count_entries(contact: Contact) -> int | None:
            with contextlib.suppress(UnavailableError):
                return await self._endpoint.call(contact, CountEntries(), int, COUNT_TIMEOUT_S)
            return None

        contacts = [*self._peers, *referees]
        counts = await asyncio.gather(*map(count_entries, contacts))
        await self.catch_up()  # another coordinator may have just created the run
        if self.replica.state:
            return
        proof = "this coordinator's directory belongs to a started run" if has_log_marker else ""
        silent_addresses = []
        for contact, count in zip(contacts, counts, strict=True):
            if count is None:
                silent_addresses.append(f"{contact.host}:{contact.port}")
            elif count:
                proof = f"{contact.host}:{contact.port} has archived {count} entries"
        if proof:
            raise UserError(f"the log is empty, but {proof}; refusing to start again from step 0; {LOST_LOG_HINT}")
        if silent_addresses:
            raise UnavailableError(
                "the log is empty; a new run starts once every coordinator and referee has confirmed that it has no "
                f"log, so start {' and '.join(silent_addresses)}; if the run has started before, {LOST_LOG_HINT}"
            )
        self._is_confirmed = True
        await self.append(lambda: None if self.replica.state else (created, []))

    async def catch_up(self) -> None:
        """Apply every entry that was committed before this call. Raises DivergedLogError if the log lost one."""
        while True:
            start, digest = self.replica.position
            try:
                encoded_entries = await self.log.read(start, READ_LIMIT, digest)
            except CompactedError as error:
                with _translate_disk_errors():
                    await self.replica.pull_entries(error.first_index)
                continue
            with _translate_disk_errors():
                await self.replica.extend(start, encoded_entries)
            if len(encoded_entries) < READ_LIMIT:
                return

    async def append(self, propose: Callable[[], Proposal | None]) -> Entry | None:
        """Append what propose builds from the current state, unless the log has moved on.

        Return None if nothing was proposed. After UnavailableError, the entry may or may not be committed.
        """
        async with self._append_lock:
            if (proposal := propose()) is None:
                return None
            index, (entry, blobs) = self.replica.entry_count, proposal
            data = encode(entry)
            digest = self.replica.position.add_entry(data).digest
            try:
                if blobs:
                    await self._replicate_blobs(blobs)
                is_appended = await self.log.append(index, data, digest)
            except UnavailableError as error:
                self.append_error = str(error)
                raise
            self.append_error = ""
            if not is_appended:
                await self.catch_up()
                raise UnavailableError(f"another coordinator appended entry {index} first")
            for peer in self._peers:
                self._endpoint.send(peer, LogAdvanced())
            with _translate_disk_errors():
                await self.replica.extend(index, [data])
            for host in self.replica.state.supervisor_hosts if self.replica.state else ():  # they read the archive
                self._endpoint.send(host, LogAdvanced())
            return entry

    def list_entries(self, first_index: int) -> list[Entry]:
        """Return the applied entries from first_index on."""
        count = self.replica.entry_count - first_index
        return list(map(decode_entry, self.replica.archive.read_entries(first_index, count))) if count > 0 else []

    async def compact(self, archived_counts: Sequence[int]) -> None:
        """Drop the entries that a majority of coordinators has archived."""
        if len(archived_counts) >= self._majority:
            index = sorted(archived_counts)[-self._majority] - RETAINED_ENTRY_COUNT
            if index >= self._compacted_index + RETAINED_ENTRY_COUNT:
                await self.log.compact(index)
                self._compacted_index = index

    async def _replicate_blobs(self, blobs: list[bytes]) -> None:
        """A leader with a full or blocked disk commits on the others' copies, cannot apply that, and is replaced."""
        detail = ""

        async def put_locally() -> bool:
            nonlocal detail
            try:
                await self._store_blobs(blobs)
            except UnavailableError as error:
                detail = f"; {error}"
            return not detail

        async def put_remotely(peer: Contact) -> bool:
            try:
                remaining = blobs
                while remaining:
                    batch = take_page(remaining)
                    await self._endpoint.call(peer, PutBlobs(batch), type(None), PUT_TIMEOUT_S, Priority.AVERAGING)
                    remaining = remaining[len(batch) :]
            except UnavailableError:
                return False
            return True

        tasks = [asyncio.create_task(put) for put in (put_locally(), *map(put_remotely, self._peers))]
        self._put_tasks.update(tasks)
        for task in tasks:
            task.add_done_callback(self._put_tasks.discard)
        await asyncio.wait(tasks[:1], timeout=PUT_TIMEOUT_S)  # Without a local copy, the leader must download it.
        copy_count = 0
        for result in asyncio.as_completed(tasks):
            copy_count += await result
            if copy_count >= self._majority:
                break
        if copy_count < self._majority:
            raise UnavailableError(
                f"the stage records reached {copy_count} coordinators; {self._majority} are required{detail}"
            )

    async def _handle_count(self, connection: Connection, message: CountEntries) -> int:
        if message.needs_quorum:
            if not self._is_confirmed:
                raise UnavailableError("no referee has confirmed yet that this coordinator has the whole log")
            await complete_despite_cancellation(self.catch_up())
        return self.replica.entry_count

    async def _handle_put(self, connection: Connection, message: PutBlobs) -> None:
        await self._store_blobs(message.blobs)

    async def _handle_hint(self, connection: Connection, message: LogAdvanced) -> None:
        with contextlib.suppress(UnavailableError):  # the periodic read reports the failure
            await self._hinted_read.request_call()

    async def _store_blobs(self, blobs: list[bytes]) -> None:
        with _translate_disk_errors():
            await self.replica.archive.run_in_thread(self.replica.archive.put_blobs, blobs)


@contextlib.contextmanager
def _translate_disk_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UnavailableError(f"cannot write to the archive: {error}") from error
