"""Where a lab node or a backup keeps evidence files, and how they are copied. evidence_format.py has their format."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.referee_messages import EvidencePart, FetchEvidence, ListEvidence
from swarmpipe.runlog.entries import Flag
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.files import create_directory, delete_file, sync_directory, sync_file
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.verification.evidence_format import is_evidence_intact, read_evidence_id

DOWNLOAD_TIMEOUT_S = 60.0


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


def list_evidence_ids(referee_directory: Path) -> list[bytes]:
    return sorted(set(map(read_evidence_id, get_evidence_path(referee_directory, 0).parent.glob("*.evidence"))))


async def locate_evidence(endpoint: Endpoint, holders: Sequence[Contact]) -> dict[bytes, list[Contact]]:
    """Return by evidence id those of holders that answer and have such a file."""
    locations: defaultdict[bytes, list[Contact]] = defaultdict(list)
    for holder in holders:
        with contextlib.suppress(UnavailableError):
            for evidence_id in await endpoint.call(holder, ListEvidence(), list[bytes], DOWNLOAD_TIMEOUT_S):
                locations[evidence_id].append(holder)
    return dict(locations)


def has_intact_evidence(referee_directory: Path, flag: Flag) -> bool:
    """Unlike has_evidence, this hashes the file. Blocking."""
    return is_evidence_intact(find_evidence_path(referee_directory, flag.node_id, flag), flag.evidence_id)


async def fetch_evidence(endpoint: Endpoint, holders: Sequence[Contact], referee_directory: Path, flag: Flag) -> None:
    if not await asyncio.to_thread(has_intact_evidence, referee_directory, flag):
        create_directory((path := _get_flag_path(referee_directory, flag)).parent)
        await download_evidence(endpoint, holders, flag, path)
        sync_directory(path.parent)


async def download_evidence(endpoint: Endpoint, holders: Sequence[Contact], flag: Flag, path: Path) -> None:
    """Copy the evidence of flag from the first of holders whose file is intact. A failure leaves path unchanged."""
    errors, partial_path = [], path.with_name(f".{path.name}.partial")
    for holder in holders:
        try:
            with partial_path.open("wb") as file:
                while True:
                    request = FetchEvidence(flag.node_id, file.tell(), flag.evidence_id)
                    part = await endpoint.call(holder, request, EvidencePart, DOWNLOAD_TIMEOUT_S)
                    await asyncio.to_thread(file.write, part.data)
                    if not part.data or file.tell() >= part.file_size:
                        break
            if not await asyncio.to_thread(is_evidence_intact, partial_path, flag.evidence_id):
                raise UnavailableError(f"the file at {holder.host}:{holder.port} is damaged")
            await asyncio.to_thread(sync_file, partial_path)
            partial_path.replace(path)
            return
        except UnavailableError as error:
            errors.append(str(error))
        finally:
            partial_path.unlink(missing_ok=True)
    raise UnavailableError(f"no lab node supplied the evidence against node {flag.node_id} ({'; '.join(errors)})")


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
