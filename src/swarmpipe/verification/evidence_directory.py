"""Where a referee or a backup keeps evidence files, and how they are copied. evidence.py has their format."""

import asyncio
import contextlib
import struct
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.referee_messages import EvidencePart, FetchEvidence
from swarmpipe.runlog.entries import Flag
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.files import delete_file, sync_directory, sync_file
from swarmpipe.transport.endpoint import Endpoint

DOWNLOAD_TIMEOUT_S = 60.0
PREFIX = struct.Struct("<8sQ")  # the magic and the header's length


def get_evidence_path(referee_directory: Path, node_id: int) -> Path:
    """Return the path of the latest evidence against node_id."""
    return referee_directory / "evidence" / f"node-{node_id}.evidence"


def _get_flag_path(referee_directory: Path, flag: Flag) -> Path:
    return referee_directory / "evidence" / f"flag-{flag.evidence_id.hex()}.evidence"


def retain_evidence(referee_directory: Path, flag: Flag) -> None:
    """Link the latest evidence under its id. A conviction after an overturn or a restart replaces the node's file."""
    path = _get_flag_path(referee_directory, flag)
    with contextlib.suppress(FileExistsError):
        path.hardlink_to(get_evidence_path(referee_directory, flag.node_id))
    sync_directory(path.parent)


def find_evidence_path(referee_directory: Path, node_id: int, flag: Flag | None) -> Path:
    """Prefer the evidence that flag names. An earlier version of the referee kept only the node's file."""
    if flag and (path := _get_flag_path(referee_directory, flag)).exists():
        return path
    return get_evidence_path(referee_directory, node_id)


def has_evidence(referee_directory: Path, flag: Flag) -> bool:
    """Two referees can convict one node at once. Only the evidence that the log names counts."""
    is_linked = _get_flag_path(referee_directory, flag).exists()
    return is_linked or read_evidence_id(get_evidence_path(referee_directory, flag.node_id)) == flag.evidence_id


async def fetch_evidence(endpoint: Endpoint, referees: Sequence[Contact], referee_directory: Path, flag: Flag) -> None:
    if not has_evidence(referee_directory, flag):
        path = _get_flag_path(referee_directory, flag)
        await download_evidence(endpoint, referees, flag.node_id, path)
        if read_evidence_id(path) != flag.evidence_id:  # the other referee's log has a later flag of the node
            path.unlink()
        sync_directory(path.parent)


def read_evidence_id(path: Path) -> bytes:
    """Return b"" for a file that is absent or has no header."""
    with contextlib.suppress(FileNotFoundError, struct.error), path.open("rb") as file:
        _, header_size = PREFIX.unpack(file.read(PREFIX.size))
        return hash_bytes(file.read(min(header_size, path.stat().st_size)))
    return b""


async def download_evidence(endpoint: Endpoint, referees: Sequence[Contact], node_id: int, path: Path) -> None:
    """Copy the evidence against node_id from the first of referees that has it. A failure leaves path unchanged."""
    errors, partial_path = [], path.with_name(f".{path.name}.partial")
    for referee in referees:
        try:
            with partial_path.open("wb") as file:
                while True:
                    request = FetchEvidence(node_id, file.tell())
                    part = await endpoint.call(referee, request, EvidencePart, DOWNLOAD_TIMEOUT_S)
                    file.write(part.data)
                    if not part.data or file.tell() >= part.file_size:
                        break
            await asyncio.to_thread(sync_file, partial_path)
            partial_path.replace(path)
            return
        except UnavailableError as error:
            errors.append(str(error))
        finally:
            partial_path.unlink(missing_ok=True)
    raise UnavailableError(f"no referee supplied the evidence against node {node_id} ({'; '.join(errors)})")


def prune_evidence(referee_directory: Path, kept_flags: Iterable[Flag], max_bytes: int) -> None:
    """Delete the oldest evidence other than that of kept_flags, until at most max_bytes of it remain."""
    kept_paths = {find_evidence_path(referee_directory, flag.node_id, flag) for flag in kept_flags}
    links: defaultdict[tuple[int, int, int], list[Path]] = defaultdict(list)  # A file has up to two names.
    for path in get_evidence_path(referee_directory, 0).parent.glob("*.evidence"):
        status = path.stat()
        links[status.st_mtime_ns, status.st_ino, status.st_size].append(path)
    for (_, _, size), paths in sorted(links.items(), reverse=True):
        if kept_paths.isdisjoint(paths) and (max_bytes := max_bytes - size) < 0:
            for path in paths:
                delete_file(path)
