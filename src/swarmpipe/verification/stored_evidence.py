"""Evidence and accusations in the store.

evidence/ID is an evidence file (evidence_format.py) without its weights, which its header names by hash. If the store
may release those steps, evidence/ID-weights has them. A file that an earlier release wrote is kept whole.
accusations/CHECK_ID/DIGEST has the chunks from which an auditor failed a check.
"""

import itertools
import mmap
import secrets
from collections.abc import Mapping
from pathlib import Path

import msgspec

from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.blobs import Chunk, hash_bytes
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.storage.files import delete_file
from swarmpipe.storage.mapped_chunks import split_buffer
from swarmpipe.store.base import Store
from swarmpipe.store.blobs import download_file, list_files, put_file
from swarmpipe.verification.evidence_format import MAGIC, PREFIX, EvidenceHeader
from swarmpipe.verification.evidence_keys import get_accusations_prefix, get_evidence_name, get_weights_name
from swarmpipe.verification.materials import ChunkFetcher, RequestChunks, TileReader

ACCUSATION_MAGIC = b"SWPACCU1"


class AccusationHeader(msgspec.Struct, frozen=True):
    digests: dict[bytes, bytes]  # by root
    chunks: list[tuple[bytes, int, int]]  # root, index, size


def compute_evidence_id(header: EvidenceHeader) -> bytes:
    return hash_bytes(encode(header))


async def put_evidence_weights(store: Store, header: EvidenceHeader, steps: Mapping[int, TileReader]) -> None:
    tiles = create_layout(header.config, header.task.stage_index).tiles
    data = (steps[step](tile).tobytes() for step in header.weights_digests for tile in tiles)
    await put_file(store, get_weights_name(compute_evidence_id(header)), data)


async def put_evidence(store: Store, header: EvidenceHeader, chunks: Mapping[tuple[bytes, int], Chunk]) -> bytes:
    """chunks has, by root and index, those that header lists. Return the evidence id."""
    encoded = encode(header)
    data = (chunks[root, index] for root, index, _ in header.chunks)
    name = get_evidence_name(evidence_id := hash_bytes(encoded))
    await put_file(store, name, itertools.chain([PREFIX.pack(MAGIC, len(encoded)), encoded], data))
    return evidence_id


def collect_chunks(fetcher: ChunkFetcher) -> dict[tuple[bytes, int], Chunk]:
    """Return by root and index the chunks that fetcher has downloaded and verified."""
    ranges = sorted(fetcher.ranges.items(), key=lambda item: item[0])
    return {(root, index): chunk for (root, start, _), values in ranges for index, chunk in enumerate(values, start)}


async def put_accusation(store: Store, check_id: bytes, fetcher: ChunkFetcher) -> None:
    """Store what fetcher has downloaded, so that any referee can judge the check without a worker."""
    chunks = collect_chunks(fetcher)
    table = [(root, index, len(chunk)) for (root, index), chunk in chunks.items()]
    encoded = encode(AccusationHeader(dict(sorted(fetcher.digests.items())), table))
    name = get_accusations_prefix(check_id) + hash_bytes(encoded).hex()
    await put_file(store, name, [PREFIX.pack(ACCUSATION_MAGIC, len(encoded)), encoded, *chunks.values()])


async def open_accusations(store: Store, check_id: bytes, spill_directory: Path) -> RequestChunks | None:
    """Return a source of all chunks that are stored for the check, or None. It answers Chunks([]) for any other."""
    digests: dict[bytes, bytes] = {}
    chunks: dict[tuple[bytes, int], Chunk] = {}
    for name in await list_files(store, get_accusations_prefix(check_id)):
        if await download_file(store, name, path := spill_directory / f"accusation-{secrets.token_hex(8)}"):
            with path.open("rb") as file:
                data = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
            delete_file(path)
            offset = PREFIX.size + PREFIX.unpack_from(data)[1]
            header = decode(data[PREFIX.size : offset], AccusationHeader)
            views = split_buffer(data, offset, [size for _, _, size in header.chunks])
            chunks.update(zip([(root, index) for root, index, _ in header.chunks], views, strict=True))
            digests.update(header.digests)

    async def request_chunks(request: FetchChunks) -> Chunks:
        keys = itertools.takewhile(chunks.__contains__, ((request.root, i) for i in range(request.start, request.stop)))
        return Chunks([bytes(chunks[key]) for key in keys], digests.get(request.root, b""))

    return request_chunks if digests else None
