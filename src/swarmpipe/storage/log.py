"""The ordered compare-and-swap log that orders every durable decision."""

from collections.abc import Mapping, Sequence
from typing import Protocol

from swarmpipe.protocol.log_position import DivergedLogError, LogPosition

# etcd refuses requests above 1.5 MiB by default. Both backends enforce one limit, so that they are interchangeable.
MAX_ENTRY_BYTES = 1 << 20
LOST_LOG_HINT = "check the etcd endpoints; at its next start, a log that is empty or old continues from the store"


class CompactedError(Exception):
    """The requested entry is compacted or damaged. The caller must fetch entries below first_index from the store."""

    def __init__(self, start: int, first_index: int) -> None:
        super().__init__(
            f"Cannot read the log from start={start}: entries below {first_index} are compacted or damaged"
        )
        self.first_index = first_index


class OrderedLog(Protocol):
    """Entries are indexed from 0 without gaps. Every method may raise UnavailableError and is safe to repeat."""

    async def append(self, index: int, entry: bytes, digest: bytes = b"") -> bool:
        """Write entry if index is the end of the log, and return whether the log now holds entry at index.

        The result is False for an index that holds another entry, is compacted or lies beyond the end. After
        UnavailableError or cancellation the write may still happen at any later time, until index is taken. Two
        writers that append identical bytes both get True, so an entry that confers a right must name its writer.

        digest is that of the LogPosition after entry.
        """

    async def read(self, start: int, limit: int = 256, digest: bytes = b"") -> list[bytes]:
        """Return entries from start, linearizably; fewer than limit only at the end. May raise CompactedError.

        digest is that of the caller's LogPosition at start. With it, the log applies verify_page.
        """

    async def skip_entries(self, position: LogPosition) -> None:
        """Move the end of a shorter log to position, as if the entries before it had been appended and compacted."""

    async def compact(self, index: int) -> None:
        """Drop the existing entries below index."""

    async def announce(self, coordinator_index: int) -> list[int]:
        """Publish a heartbeat and return the indices of the live coordinators, the caller included.

        Call it every 0.4 s, from one task. See LivenessTracker for the definition of live.
        """

    async def close(self) -> None: ...


def verify_page(position: LogPosition, entries: Sequence[bytes], digests: Mapping[int, bytes], end_index: int) -> None:
    """Raise unless a log of end_index entries continues from position with entries. digests is by entry index."""
    start = position.entry_count
    if start > end_index or digests.get(start - 1, position.digest) != position.digest:
        raise DivergedLogError(
            f"the log lacks entry {min(start - 1, end_index)} of this coordinator's archive, or differs before it; "
            f"{LOST_LOG_HINT}"
        )
    for index, entry in enumerate(entries, start):
        position = position.add_entry(entry)
        if digests.get(index, position.digest) != position.digest:
            raise CompactedError(start, index + 1)


def check_entry_size(entry: bytes) -> None:
    if len(entry) > MAX_ENTRY_BYTES:
        raise ValueError(f"Log entry has {len(entry)} bytes, exceeding MAX_ENTRY_BYTES={MAX_ENTRY_BYTES}")
