"""The ordered compare-and-swap log that holds every durable decision."""

from typing import Protocol

# etcd refuses requests above 1.5 MiB by default. Both backends enforce one limit, so that they are interchangeable.
MAX_ENTRY_BYTES = 1 << 20


class CompactedError(Exception):
    """The requested entry was compacted. The caller must fetch entries below first_index from an archive."""

    def __init__(self, start: int, first_index: int) -> None:
        super().__init__(f"Cannot read the log from start={start}: entries below {first_index} were compacted")
        self.first_index = first_index


class OrderedLog(Protocol):
    """Entries are indexed from 0 without gaps. Every method may raise UnavailableError and is safe to repeat."""

    async def append(self, index: int, entry: bytes) -> bool:
        """Write entry if index is the end of the log, and return whether the log now holds entry at index.

        The result is False for an index that holds another entry, is compacted or lies beyond the end. After
        UnavailableError or cancellation the write may still happen at any later time, until index is taken. Two
        writers that append identical bytes both get True, so an entry that confers a right must name its writer.
        """

    async def read(self, start: int, limit: int = 256) -> list[bytes]:
        """Return entries from start, linearizably; fewer than limit only at the end. May raise CompactedError."""

    async def compact(self, index: int) -> None:
        """Drop the existing entries below index."""

    async def announce(self, coordinator_index: int, archived_count: int) -> dict[int, int]:
        """Publish a heartbeat and return the archived_count of each live coordinator, the caller included.

        Call it every 0.4 s, from one task. See LivenessTracker for the definition of live.
        """

    async def close(self) -> None: ...


def check_entry_size(entry: bytes) -> None:
    if len(entry) > MAX_ENTRY_BYTES:
        raise ValueError(f"Log entry has {len(entry)} bytes, exceeding MAX_ENTRY_BYTES={MAX_ENTRY_BYTES}")
