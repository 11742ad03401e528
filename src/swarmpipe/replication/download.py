"""Hash-checked download of one blob from many peers at once, and the serving side."""

import asyncio
import contextlib
import itertools
import operator
import random
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from dataclasses import dataclass, field

from swarmpipe.compression.byte_planes import pack_floats, unpack_floats
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout, create_layout, get_published_tile_size
from swarmpipe.protocol.blobs import DIGEST_SIZE, Blob, get_digest, hash_bytes
from swarmpipe.protocol.contact import REFEREE_IDS, Contact
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.runtime.timeouts import REQUEST_TIMEOUT_S
from swarmpipe.transport.endpoint import Endpoint

MAX_REPLY_BYTES = 4 << 20
REQUEST_BYTES = 1 << 19
MAX_SOURCE_COUNT = 16
REFEREE_REQUEST_COUNT = 4  # journal/commit-rule.md
MAX_OPEN_REQUEST_BYTES = 384 << 20  # The transport closes a connection when 512 MiB of all replies are incomplete.
MIN_SOURCE_RATE = 50_000  # bytes a second
BASE_TIMEOUT_S = 60.0  # the transport closes the connection to a dead peer much earlier
MIN_DURATION_S = 0.5
POLL_INTERVAL_S = 0.05


def get_max_reply_size(config: RunConfig) -> int:
    """Return the bytes of the longest reply with a tile of any stage. Packing can lengthen a tile slightly."""
    stage_count = config.model.stage_count
    layouts = (create_layout(config, index) for index in {0, stage_count // 2, stage_count - 1})
    return MAX_REPLY_BYTES + max(4 * tile.size for layout in layouts for tile in layout.tiles)


def select_chunks(blob: Blob | None, request: FetchChunks) -> Chunks:
    """Return the reply to request: at least one chunk of its range, and no more once MAX_REPLY_BYTES is reached."""
    if blob is None and request.is_evidence:
        return Chunks([])
    if blob is None:
        raise UnavailableError(f"blob {request.root.hex()[:16]} is not held here")
    chunks: list[bytes] = []
    byte_count = 0
    for index in range(request.start, min(request.stop, len(blob.chunks))):
        byte_count += len(chunk := blob.chunks[index])
        if chunks and byte_count > MAX_REPLY_BYTES:
            break
        chunks.append(pack_floats(bytes(chunk)) if request.is_packed else bytes(chunk))
    return Chunks(chunks, blob.digests if request.needs_digests else b"")


@dataclass(eq=False)
class Source:
    """A peer with at most one open chunk request, whichever blob it is for. Many joiners then form a short queue."""

    contact: Contact
    # If set, it replaces the direct call to contact. It receives the request and timeout_s.
    request_chunks: Callable[[FetchChunks, float], Awaitable[Chunks]] | None = None
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    duration_s: float = MIN_DURATION_S  # of its latest request
    byte_count: int = REQUEST_BYTES
    has_delivered: bool = False

    def estimate_duration_s(self, byte_count: int) -> float:
        return self.duration_s * max(1.0, byte_count / max(REQUEST_BYTES, self.byte_count))


def create_sources(contacts: Sequence[Contact]) -> list[Source]:
    """A referee has a faster uplink than a replica, so it gets several requests at once."""
    contacts = [*contacts, *[item for item in contacts if item.node_id in REFEREE_IDS] * (REFEREE_REQUEST_COUNT - 1)]
    return [Source(contact) for contact in random.sample(contacts, len(contacts))]


class Download:
    """Fetches the chunks of root. A source that fails or sends a wrong chunk is not asked again.

    A slow request is duplicated to an idle source, but not abandoned: its reply would still use the source's uplink.
    """

    def __init__(
        self,
        endpoint: Endpoint,
        sources: Sequence[Source],
        root: bytes,
        chunk_sizes: Sequence[int],
        is_weights: bool = False,
        is_bulk: bool = True,
    ) -> None:
        self._is_bulk = is_bulk
        self._endpoint = endpoint
        self._sources = sources
        self._root = root
        self._chunk_sizes = chunk_sizes
        self._is_weights = is_weights
        # Bulk traffic gets only a share of each source's uplink, so even a small blob is spread over many.
        self._request_bytes = min(REQUEST_BYTES, sum(chunk_sizes) // max(1, len(sources))) if is_bulk else REQUEST_BYTES
        self._requests: dict[int, list[tuple[float, Source]]] = {}  # the open ones by missing chunk, with their starts
        self.digests = b""
        self._open_bytes = 0

    async def fetch_digests(self, wave_size: int = 3) -> None:
        """Ask wave_size more sources whenever the earlier ones have failed or are slow."""

        async def request_digests(source: Source) -> None:
            message = FetchChunks(self._root, 0, 0, needs_digests=True)
            with contextlib.suppress(UnavailableError):
                digests = (await self._call_source(source, message, REQUEST_TIMEOUT_S)).digests
                if hash_bytes(digests) == self._root and len(digests) == DIGEST_SIZE * len(self._chunk_sizes):
                    # Unreachable sources could otherwise occupy every slot of fetch_chunks until their timeouts.
                    self.digests, self._sources = digests, list(dict.fromkeys([source, *self._sources]))

        remaining, tasks = iter(self._sources), set[asyncio.Task[None]]()
        try:
            while not self.digests:
                new_sources = itertools.islice(remaining, max(1, wave_size - len(tasks)))
                tasks.update(asyncio.create_task(request_digests(source)) for source in new_sources)
                if not tasks:
                    raise UnavailableError(f"none of {len(self._sources)} sources holds blob {self._root.hex()[:16]}")
                _, tasks = await asyncio.wait(tasks, timeout=MIN_DURATION_S, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:
                task.cancel()

    async def fetch_chunks(
        self,
        indices: Collection[int],
        store: Callable[[int, bytes], Awaitable[None]],
        source_count: int = MAX_SOURCE_COUNT,
    ) -> None:
        """Pass each of these chunks to store once, verified. The largest come first, which shortens the end.

        Sources beyond MAX_SOURCE_COUNT are added only while the downlink leaves each twice MIN_SOURCE_RATE.
        """
        order = sorted(indices, key=lambda index: (-max(REQUEST_BYTES, self._chunk_sizes[index]), index))
        self._requests = {index: [] for index in order}
        remaining, stored_indices = iter(self._sources), set[int]()

        async def wait_for_rate(rate: float) -> None:
            start_time, start_bytes = time.monotonic(), self._endpoint.received_byte_count
            while operator.length_hint(remaining):
                await asyncio.sleep(MIN_DURATION_S)
                if self._endpoint.received_byte_count - start_bytes > rate * (time.monotonic() - start_time):
                    return

        async def drain_sources(slot_index: int) -> None:
            if slot_index >= MAX_SOURCE_COUNT:
                await wait_for_rate(2 * MIN_SOURCE_RATE * slot_index)
            for source in remaining:
                with contextlib.suppress(UnavailableError, ProtocolError):
                    while self._requests:
                        for index, chunk in await self._request_range(source):
                            await store(index, chunk)
                            stored_indices.add(index)
                    return

        tasks = {asyncio.create_task(drain_sources(index)) for index in range(min(source_count, len(self._sources)))}
        try:
            while tasks and len(stored_indices) < len(order):
                finished, tasks = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for task in finished:
                    task.result()
        finally:
            for task in tasks:
                task.cancel()
        if self._requests:
            raise UnavailableError(f"no source has {len(self._requests)} chunks of blob {self._root.hex()[:16]}")

    def _call_source(self, source: Source, request: FetchChunks, timeout_s: float) -> Awaitable[Chunks]:
        if source.request_chunks:
            return source.request_chunks(request, timeout_s)
        return self._endpoint.call(source.contact, request, Chunks, timeout_s)

    async def _request_range(self, source: Source) -> list[tuple[int, bytes]]:
        """Return the chunks that source delivers first, or none after a short wait if it has nothing to do."""
        async with source.lock:
            start_time = time.monotonic()
            if self._open_bytes < MAX_OPEN_REQUEST_BYTES and (indices := self._select_range(source, start_time)):
                request_lists = [self._requests[index] for index in indices]
                for requests in request_lists:
                    requests.append((start_time, source))
                byte_count = sum(self._chunk_sizes[index] for index in indices)
                request = FetchChunks(self._root, indices[0], indices[-1] + 1, False, self._is_bulk, self._is_weights)
                self._open_bytes += byte_count
                try:
                    timeout_s = BASE_TIMEOUT_S + byte_count / MIN_SOURCE_RATE
                    reply = await self._call_source(source, request, timeout_s)
                    chunks = await asyncio.to_thread(self._verify_chunks, source, indices, reply.chunks)
                finally:
                    self._open_bytes -= byte_count
                    for requests in request_lists:
                        requests.remove((start_time, source))
                source.duration_s, source.byte_count = max(MIN_DURATION_S, time.monotonic() - start_time), byte_count
                source.has_delivered = True
                pairs = zip(indices, chunks, strict=True)
                return [(index, chunk) for index, chunk in pairs if self._requests.pop(index, None) is not None]
        await asyncio.sleep(POLL_INTERVAL_S)
        return []

    def _verify_chunks(self, source: Source, indices: list[int], chunks: list[bytes]) -> list[bytes]:
        if self._is_weights:
            chunks = list(map(unpack_floats, chunks, (self._chunk_sizes[index] for index in indices)))
        digests = list(map(hash_weight_tile if self._is_weights else hash_bytes, chunks))
        if digests != [get_digest(self.digests, index) for index in indices]:
            raise ProtocolError(f"node {source.contact.node_id} sent wrong chunks of blob {self._root.hex()[:16]}")
        return chunks

    def _select_range(self, source: Source, now: float) -> list[int]:
        """Return consecutive chunks of about REQUEST_BYTES. Each further request for a chunk waits twice as long.

        A source that has delivered ignores the duplicates sent to sources that have not, which may all be unreachable.
        """

        def is_due(index: int) -> bool:
            if not (requests := self._requests.get(index)):
                return requests is not None
            if source.has_delivered:
                requests = [requests[0], *(request for request in requests[1:] if request[1].has_delivered)]
            return now > requests[-1][0] + (1 << len(requests)) * source.estimate_duration_s(self._chunk_sizes[index])

        due_indices = filter(is_due, self._requests)
        if (index := min(due_indices, key=lambda index: len(self._requests[index]), default=None)) is None:
            return []
        indices, byte_count = [index], self._chunk_sizes[index]
        while (
            is_due(index := index + 1) and (byte_count := byte_count + self._chunk_sizes[index]) <= self._request_bytes
        ):
            indices.append(index)
        return indices


async def download_update(
    endpoint: Endpoint,
    sources: Sequence[Source],
    layout: StageLayout,
    root: bytes,
    find_tile: Callable[[bytes], bytes | None] = lambda digest: None,
    keep_tile: Callable[[bytes, bytes], None] = lambda digest, tile: None,
) -> Blob:
    """Return a published update. find_tile supplies tiles that are at hand, and keep_tile receives the others."""
    sizes = [get_published_tile_size(layout.config, tile) for tile in layout.tiles]
    if (empty := Blob([b""] * len(sizes))).root == root:
        return empty
    # Behind snapshots and audits, an update can take longer than a step, and this node would never catch up.
    download = Download(endpoint, sources, root, sizes, is_bulk=False)
    await download.fetch_digests()
    digests = (get_digest(download.digests, index) for index in range(len(sizes)))
    found = (b"" if digest == get_digest(empty.digests, 0) else find_tile(digest) for digest in digests)
    chunks = {index: chunk for index, chunk in enumerate(found) if chunk is not None}

    async def store_chunk(index: int, chunk: bytes) -> None:
        chunks[index] = chunk
        keep_tile(get_digest(download.digests, index), chunk)

    await download.fetch_chunks(set(range(len(sizes))) - chunks.keys(), store_chunk)
    return Blob([chunks[index] for index in range(len(chunks))], download.digests)
