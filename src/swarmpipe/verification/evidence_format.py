"""The format of evidence files, and the check of their hashes, which needs no model.

Layout: magic, the header's length (uint64, little-endian), the MessagePack header, the chunks that it lists, and the
fp32 weights of each step that it lists. A flag's evidence id is the hash of the header.
"""

import contextlib
import functools
import os
import struct
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO

import msgspec

from swarmpipe.config.model import replace_inexact
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.audit_messages import Task
from swarmpipe.protocol.blobs import get_digest, hash_bytes
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.runtime.errors import ProtocolError, UserError
from swarmpipe.storage.checked_blobs import FileVersion, get_file_version

PREFIX = struct.Struct("<8sQ")  # the magic and the header's length
MAGIC = b"SWPEVID2"
EARLIER_MAGIC = b"SWPEVID1"  # of releases up to 0.3.0, whose passes had other formats and another arithmetic


class EarlierEvidenceError(UserError):
    """Only the release that wrote the file can replay it."""


class EvidenceHeader(msgspec.Struct, frozen=True):
    config: RunConfig
    task: Task
    seed: bytes
    attestations: list[Signed]
    node_id: int  # This is the convicted node: the task's subject, or the signer of an attestation.
    reason: str
    public_keys: dict[int, bytes]
    grant_public_key: bytes
    digests: dict[bytes, bytes]  # by root
    chunks: list[tuple[bytes, int, int]]  # root, index, size
    weights_digests: dict[int, bytes]  # by step: the hash of its tiles' hashes
    former_grant_keys: list[bytes] = []


@dataclass(frozen=True)
class VerifiedEvidence:
    evidence_id: bytes
    header: EvidenceHeader
    data_offset: int  # of the first chunk
    weights_roots: dict[int, bytes]  # by step, to be compared with the log


def decode_header(encoded: bytes) -> EvidenceHeader:
    """The file of a run that had no arithmetic keeps its bytes, since the log has their hash."""
    fields = decode(encoded, dict[str, Any])
    return decode(encode(fields | {"config": replace_inexact(fields["config"])}), EvidenceHeader)


def hash_weights(tiles: Iterable[bytes]) -> tuple[bytes, bytes]:
    """Return the digest of a step in EvidenceHeader.weights_digests, and its weights root."""
    digests, roots = zip(*((hash_bytes(tile), hash_weight_tile(tile)) for tile in tiles), strict=True)
    return hash_bytes(b"".join(digests)), hash_bytes(b"".join(roots))


def verify_evidence(path: Path) -> VerifiedEvidence:
    """Hash the whole file. Raises UserError unless it matches its header."""
    try:
        with path.open("rb") as file:
            magic, encoded = _read_header(file)
            if magic == EARLIER_MAGIC:
                raise EarlierEvidenceError(f"{path} was written before release 0.4.0; replay it with swarmpipe 0.3.0")
            if magic != MAGIC:
                raise ValueError(f"it starts with {magic!r}; expected {MAGIC!r}")
            header, data_offset = decode_header(encoded), file.tell()
            for signed in (header.task.statement, *header.attestations):
                signed.verify_signature(header.public_keys[signed.signer_id])
            return VerifiedEvidence(hash_bytes(encoded), header, data_offset, _verify_data(file, header))
    except (OSError, KeyError, ValueError, struct.error, ProtocolError) as error:
        raise UserError(f"{path} is not an intact evidence file: {error}") from error


def is_evidence_intact(path: Path, evidence_id: bytes) -> bool:
    """Blocking. An intact file is hashed again only after a change. Of an earlier format, only the id counts."""
    with contextlib.suppress(OSError, UserError):
        if read_evidence_id(path) == evidence_id:
            with contextlib.suppress(EarlierEvidenceError):
                _verify_version(path, get_file_version(path.stat()))
            return True
    return False


def read_evidence_id(path: Path) -> bytes:
    """Return b"" for a file that is absent, unreadable or has no header."""
    with contextlib.suppress(OSError, struct.error), path.open("rb") as file:
        return hash_bytes(_read_header(file)[1])
    return b""


@functools.lru_cache(maxsize=4096)
def _verify_version(path: Path, version: FileVersion) -> None:
    verify_evidence(path)


def _read_header(file: BinaryIO) -> tuple[bytes, bytes]:
    magic, header_size = PREFIX.unpack(file.read(PREFIX.size))
    return magic, file.read(min(header_size, os.fstat(file.fileno()).st_size))


def _verify_data(file: BinaryIO, header: EvidenceHeader) -> dict[int, bytes]:
    """Return the weights root of each step."""
    layout, weights_roots = create_layout(header.config, header.task.stage_index), {}
    expected_size = sum(size for _, _, size in header.chunks) + 4 * layout.parameter_count * len(header.weights_digests)
    if (data_size := os.fstat(file.fileno()).st_size - file.tell()) != expected_size:
        raise ValueError(f"it has {data_size} bytes after the header; expected {expected_size}")
    for root, index, size in header.chunks:
        if hash_bytes(file.read(size)) != get_digest(header.digests[root], index):
            raise ValueError(f"chunk {index} of blob {root.hex()[:16]} does not match its hash")
    for step, digest in header.weights_digests.items():
        actual_digest, weights_roots[step] = hash_weights(file.read(4 * tile.size) for tile in layout.tiles)
        if actual_digest != digest:
            raise ValueError(f"the weights of step {step} do not match their hash")
    return weights_roots
