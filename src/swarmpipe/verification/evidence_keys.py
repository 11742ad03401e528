"""Where the store keeps evidence, verdicts and accusations. Unlike stored_evidence.py, it needs no model."""

import asyncio
import os
import re
import shutil
from pathlib import Path

from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.stored_steps import load_step
from swarmpipe.runlog.entries import Flag
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import Store
from swarmpipe.store.blobs import download_file
from swarmpipe.verification.evidence_format import MAGIC, PREFIX, decode_header

EVIDENCE_PREFIX = "evidence/"
VERDICTS_PREFIX = "verdicts/"  # Each object is a Flag that the log may lack.
ACCUSATIONS_PREFIX = "accusations/"
_ID_PATTERN = re.compile(r"\w+/((?:[0-9a-f]{2})+)(?:-weights)?(?:/\w+)*", re.ASCII)
_VERDICT_PATTERN = re.compile(VERDICTS_PREFIX + r"(\d+)-(\d+)-[0-9a-f]+", re.ASCII)


def get_evidence_name(evidence_id: bytes) -> str:
    return EVIDENCE_PREFIX + evidence_id.hex()


def get_weights_name(evidence_id: bytes) -> str:
    return f"{get_evidence_name(evidence_id)}-weights"


def get_accusations_prefix(check_id: bytes) -> str:
    return f"{ACCUSATIONS_PREFIX}{check_id.hex()}/"


def parse_id(name: str) -> bytes | None:
    """Return the evidence id or the check id in a key or a file name, or None if another program has written it."""
    return bytes.fromhex(match[1]) if (match := _ID_PATTERN.fullmatch(name)) else None


def parse_verdict_key(key: str) -> Flag | None:
    """Return a flag with the node_id and the entry_count of the verdict, or None like parse_id."""
    return Flag(int(match[1]), "", b"", int(match[2])) if (match := _VERDICT_PATTERN.fullmatch(key)) else None


async def put_verdict(store: Store, flag: Flag) -> None:
    data = encode(flag)
    await store.put(f"{VERDICTS_PREFIX}{flag.node_id}-{flag.entry_count}-{hash_bytes(data).hex()}", data)


def is_verdict_open(state: RunState, key: str) -> bool:
    """Return whether the log may still take this verdict. It needs no read, so a damaged one is released too."""
    return (flag := parse_verdict_key(key)) is not None and state.accepts_flag(flag)


async def fetch_verdict(store: Store, key: str) -> Flag:
    if (data := await store.get(key)) is None:
        raise UnavailableError(f"{key} was released")
    return decode(data, Flag)


async def fetch_evidence_file(
    store: Store, archive: Archive, evidence_id: bytes, path: Path, cache_directory: Path
) -> bool:
    """Write a file that replay_evidence accepts, or return False if the store has none. Raises MissingStepError."""
    if not await download_file(store, get_evidence_name(evidence_id), path):
        return False
    with path.open("r+b") as file:
        magic, header_size = PREFIX.unpack(file.read(PREFIX.size))
        if magic != MAGIC:
            return True
        header = decode_header(file.read(header_size))
        if file.tell() + sum(size for _, _, size in header.chunks) != file.seek(0, os.SEEK_END):
            return True
        if await download_file(store, get_weights_name(evidence_id), weights_path := cache_directory / "weights"):
            with weights_path.open("rb") as weights:
                await asyncio.to_thread(shutil.copyfileobj, weights, file)
            return True
        layout = create_layout(header.config, header.task.stage_index)
        for step in header.weights_digests:
            saved = await load_step(store, archive, Checkpoints(cache_directory, layout), step)
            await asyncio.to_thread(file.writelines, saved.get_snapshot().chunks)
    return True
