"""A position in the log, which identifies the whole history before it."""

from typing import NamedTuple

from swarmpipe.protocol.blobs import DIGEST_SIZE, hash_bytes
from swarmpipe.runtime.errors import UserError


class LogPosition(NamedTuple):
    """Two copies of the log have equal positions only if their first entry_count entries are equal."""

    entry_count: int = 0
    digest: bytes = bytes(DIGEST_SIZE)  # the chained hash of those entries; this is a stored format

    def add_entry(self, entry: bytes) -> "LogPosition":
        return LogPosition(self.entry_count + 1, hash_bytes(self.digest + hash_bytes(entry)))


class DivergedLogError(UserError):
    """A copy of the log has entries that another lacks for good, so neither may be extended from the other."""
