"""Keeps the state of a long log's examination in the user's cache, so that the next one reads only the new entries.

The file is never in the run's directory: whoever supplies a run must not supply the verdict, or a pickle.
"""

import os
import pickle
import tempfile
from importlib.metadata import version
from pathlib import Path

from blake3 import blake3

from swarmpipe.checker.archives import READ_LIMIT
from swarmpipe.protocol.blobs import DIGEST_SIZE
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.entries import StepSaved
from swarmpipe.storage.archive import Archive

COUNT_SIZE = 8
IDENTIFYING_ENTRY_COUNT = 8  # These include an invite, so they differ between runs.


def load_examination(archive: Archive) -> object:
    """Return None unless this checker saved an examination of a prefix of exactly this log."""
    try:
        with _get_path(archive).open("rb") as file:
            entry_count = int.from_bytes(file.read(COUNT_SIZE))
            is_prefix = entry_count <= archive.count_entries()
            return (
                pickle.load(file) if is_prefix and file.read(DIGEST_SIZE) == _hash_log(archive, entry_count) else None
            )
    except (OSError, EOFError, pickle.UnpicklingError):
        return None


def save_examination(archive: Archive, entry_count: int, examination: object) -> None:
    path = _get_path(archive)
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=path.parent) as directory:
        with Path(directory, path.name).open("wb") as file:
            file.write(entry_count.to_bytes(COUNT_SIZE) + _hash_log(archive, entry_count))
            pickle.dump(examination, file)
        Path(file.name).replace(path)


def _get_path(archive: Archive) -> Path:
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    return (
        cache_directory
        / "swarmpipe"
        / "check"
        / blake3(b"".join(archive.read_entries(0, IDENTIFYING_ENTRY_COUNT))).hexdigest(16)
    )


def _hash_log(archive: Archive, entry_count: int) -> bytes:
    """A record that was damaged since changes the result, and so do other rules. Entries name records by hash."""
    digest = blake3(version("swarmpipe").encode())
    for path in sorted(Path(__file__).parent.glob("*.py")):
        digest.update(path.read_bytes())
    for start in range(0, entry_count, READ_LIMIT):
        for data in archive.read_entries(start, min(READ_LIMIT, entry_count - start)):
            record_digests = entry.record_digests if isinstance(entry := decode_entry(data), StepSaved) else []
            digest.update(data + bytes(archive.get_blob(key) is None for key in record_digests))
    return digest.digest()
