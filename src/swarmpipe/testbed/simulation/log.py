"""A model of the compare-and-swap log, in place of etcd."""

import asyncio
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any

from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.liveness import LivenessTracker
from swarmpipe.storage.log import CompactedError, check_entry_size
from swarmpipe.testbed.simulation.network import Network
from swarmpipe.testbed.simulation.scheduler import Machine

REQUEST_TIMEOUT_S = 1.0
LATENCY_S = (0.002, 0.02)
MAX_LATE_WRITE_S = 8.0


class ModelLog:
    """Linearizable, like etcd with one member on each coordinator's machine. It serves only a connected majority."""

    def __init__(self, network: Network, members: Sequence[Machine]) -> None:
        self.network = network
        self.entries: list[bytes] = []
        self.first_index = 0
        self.heartbeats: Counter[int] = Counter()
        self.lost_reply_rate = self.late_write_rate = 0.0
        self.is_next_reply_lost = False
        self.listeners: list[Callable[[int, bytes], None]] = []  # take the writer's index and each new entry
        self._members = members

    def has_quorum(self, machine: Machine) -> bool:
        return 2 * sum(self.network.is_connected(machine, member) for member in self._members) > len(self._members)

    def append_entry(self, writer_index: int, index: int, entry: bytes) -> bool:
        if index == len(self.entries):
            self.entries.append(entry)
            for listener in self.listeners:
                listener(writer_index, entry)
        return self.first_index <= index < len(self.entries) and self.entries[index] == entry

    def read_entries(self, start: int, limit: int) -> list[bytes] | CompactedError:
        if start < self.first_index:
            return CompactedError(start, self.first_index)
        return self.entries[start : start + limit]

    def skip_entries(self, entry_count: int) -> None:
        if entry_count > len(self.entries):
            self.entries += [b""] * (entry_count - len(self.entries))
            self.first_index = entry_count

    def compact_entries(self, index: int) -> None:
        self.first_index = max(self.first_index, min(index, len(self.entries)))

    def record_heartbeat(self, coordinator_index: int) -> dict[int, int]:
        self.heartbeats[coordinator_index] += 1
        return dict(self.heartbeats)


class ModelLogClient:
    """Implements storage.log.OrderedLog. A request can take effect without a reply, or long after its timeout.

    The model never loses or damages an entry, so it stores no digests.
    """

    def __init__(self, log: ModelLog, coordinator_index: int) -> None:
        self._log = log
        self._index = coordinator_index
        self._scheduler = log.network.scheduler
        self._process = self._scheduler.current
        self._liveness = LivenessTracker()

    async def append(self, index: int, entry: bytes, digest: bytes = b"") -> bool:
        check_entry_size(entry)
        return bool(await self._request(self._log.append_entry, self._index, index, entry))

    async def read(self, start: int, limit: int = 256, digest: bytes = b"") -> list[bytes]:
        result: list[bytes] | CompactedError = await self._request(self._log.read_entries, start, limit)
        if isinstance(result, CompactedError):
            raise result
        return result

    async def skip_entries(self, position: LogPosition) -> None:
        await self._request(self._log.skip_entries, position.entry_count)

    async def compact(self, index: int) -> None:
        await self._request(self._log.compact_entries, index)

    async def announce(self, coordinator_index: int) -> list[int]:
        try:
            heartbeats = await self._request(self._log.record_heartbeat, coordinator_index)
        except UnavailableError:
            self._liveness.record_outage()
            raise
        return self._liveness.observe_heartbeats(heartbeats, self._process.time())

    async def close(self) -> None:
        """The client holds no resource."""

    def _request(self, operation: Callable[..., object], *arguments: object) -> asyncio.Future[Any]:
        log, process, generator = self._log, self._process, self._scheduler.random
        future = process.create_future()
        has_quorum, is_late = log.has_quorum(process.machine), generator.random() < log.late_write_rate

        def fail_request() -> None:
            if not future.done():
                future.set_exception(UnavailableError("the log did not answer"))

        def execute_request() -> None:
            entry_count, result = len(log.entries), operation(*arguments)
            is_lost = generator.random() < log.lost_reply_rate
            if log.is_next_reply_lost and len(log.entries) > entry_count:
                is_lost, log.is_next_reply_lost = True, False
            if is_lost:
                process.call_later(REQUEST_TIMEOUT_S, fail_request)
            elif not future.done():
                future.set_result(result)

        if is_late or not has_quorum:
            process.call_later(REQUEST_TIMEOUT_S, fail_request)
        if has_quorum:  # the log's members execute it even if this process dies meanwhile
            delay_s = generator.uniform(0, MAX_LATE_WRITE_S) if is_late else generator.uniform(*LATENCY_S)
            self._scheduler.environment.call_later(delay_s, execute_request)
        return future
