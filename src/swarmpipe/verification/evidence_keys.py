"""Where the store keeps evidence, verdicts and accusations. Unlike stored_evidence.py, it needs no model."""

import asyncio
import os
import shutil
from collections.abc import Mapping
from pathlib import Path

from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.stored_steps import load_step
from swarmpipe.runlog.entries import Flag
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import Store
from swarmpipe.store.blobs import download_file
from swarmpipe.verification.evidence_format import MAGIC, PREFIX, EvidenceHeader

EVIDENCE_PREFIX = "evidence/"
VERDICTS_PREFIX = "verdicts/"  # Each object is a Flag that the log may lack.
ACCUSATIONS_PREFIX = "accusations/"


def get_evidence_name(evidence_id: bytes) -> str:
    return EVIDENCE_PREFIX + evidence_id.hex()


def get_weights_name(evidence_id: bytes) -> str:
    return f"{get_evidence_name(evidence_id)}-weights"


def get_accusations_prefix(check_id: bytes) -> str:
    return f"{ACCUSATIONS_PREFIX}{check_id.hex()}/"


def parse_id(key: str) -> bytes:
    """Return the evidence id or the check id in a key or a file name."""
    return bytes.fromhex(key.split("/")[1].removesuffix("-weights"))


async def put_verdict(store: Store, flag: Flag) -> None:
    await store.put(VERDICTS_PREFIX + hash_bytes(data := encode(flag)).hex(), data)


async def fetch_verdicts(store: Store, known: Mapping[str, Flag]) -> dict[str, Flag]:
    """Return the stored flags by key. known is an earlier result."""
    verdicts = {}
    for key in await store.list_keys(VERDICTS_PREFIX):
        if key in known:
            verdicts[key] = known[key]
        elif data := await store.get(key):
            verdicts[key] = decode(data, Flag)
    return verdicts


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
        header = decode(file.read(header_size), EvidenceHeader)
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
