"""The ids of the evidence that this directory is known to lack, so that its owner is stopped only once."""

import contextlib
from pathlib import Path

from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.storage.files import write_atomically

MISSING_EVIDENCE_FILE_NAME = "missing-evidence"
MISSING_EVIDENCE_ADVICE = "this directory lacks the evidence of an audit, which holds the node's earlier credit"


class MissingEvidenceFile:
    """A missing or damaged file costs one more exit."""

    def __init__(self, directory: Path) -> None:
        self.is_accepted = False  # The owner has started this process after an exit for the same evidence.
        self._path = directory / MISSING_EVIDENCE_FILE_NAME
        self._earlier_ids: set[bytes] = set()
        with contextlib.suppress(OSError, ProtocolError):
            self._earlier_ids = set(decode(self._path.read_bytes(), list[bytes]))
        self._ids = set(self._earlier_ids)

    def record_ids(self, evidence_ids: set[bytes]) -> bool:
        """Return is_accepted."""
        self.is_accepted |= not self._earlier_ids.isdisjoint(evidence_ids)
        if not evidence_ids <= self._ids:
            self._ids |= evidence_ids
            with contextlib.suppress(OSError):
                write_atomically(self._path, [encode(sorted(self._ids))])
        return self.is_accepted
