"""The inputs of a verdict: hash-checked chunks, public keys, saved weights and an executor."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol, TypeVar

from msgspec.structs import replace

from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.config.run import RunConfig
from swarmpipe.config.types import Precision
from swarmpipe.model.gpu.card import Card
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.model.stage import StageExecutor
from swarmpipe.protocol.blobs import DIGEST_SIZE, Blob, Chunk, get_digest, hash_bytes, hash_chunks
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.signing import MAX_STATEMENT_BYTES, S, Signed
from swarmpipe.protocol.work import AggregateInput
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.storage.mapped_chunks import MAX_HEAP_BYTES, MAX_RESIDENT_BYTES
from swarmpipe.storage.spill import HeapBudget, collect_blob
from swarmpipe.transport.endpoint import Endpoint

T = TypeVar("T")

MAX_CONCURRENT_REQUESTS = 16
MAX_REQUEST_CHUNKS = 64
CHUNK_OVERHEAD_BYTES = 4096
# A subject's replies share one queue. With this much of a routine task in it, a small check waits for seconds behind a
# large one instead of minutes, and a task that ends early leaves little else to send.
MAX_QUEUED_BYTES = 2 << 20

ChunkKey = tuple[bytes, int, int]  # root, start, stop
RequestChunks = Callable[[FetchChunks], Awaitable[Chunks]]
TileReader = Callable[[Tile], Floats]


class UnansweredError(Exception):
    """The subject did not serve data that matches its commitment. This never convicts."""


class WithheldError(UnansweredError):
    """The subject's own Chunks reply lacks the data."""


class MissingWeightsError(Exception):
    """The verifier cannot reconstruct the saved step that a receipt names."""


class UnsavedStepError(MissingWeightsError):
    """The referee's log does not hold the step that a receipt names."""


def create_requester(endpoint: Endpoint, contact: Contact, timeout_s: float) -> RequestChunks:
    """Return a function that asks contact for chunks.

    Only contact's own Chunks can withhold data. A refusal raises UnavailableError, like a timeout.
    """
    return lambda request: endpoint.call(contact, replace(request, is_evidence=True), Chunks, timeout_s)


class ChunkFetcher:
    """Downloads ranges of blobs, each once, and checks them against their roots. Its cache is the evidence."""

    def __init__(
        self,
        request_chunks: RequestChunks,
        config: RunConfig,
        spill_directory: Path,
        is_bulk: bool = False,
        budget: HeapBudget | None = None,
    ) -> None:
        queued_chunk_count = max(2, MAX_QUEUED_BYTES // (ACTIVATION_CHUNK_ROWS * config.model.width))
        self._request_chunk_count = min(MAX_REQUEST_CHUNKS, queued_chunk_count // 2)
        typical_chunk_count = min(self._request_chunk_count, -(-config.microbatch_tokens // ACTIVATION_CHUNK_ROWS))
        bulk_request_count = min(MAX_CONCURRENT_REQUESTS, queued_chunk_count // typical_chunk_count)
        self._default_chunk_bytes = max(MAX_STATEMENT_BYTES, 5 * ACTIVATION_CHUNK_ROWS * config.model.width)
        self._budget = budget
        self.digests: dict[bytes, bytes] = {}
        self.ranges: dict[ChunkKey, Sequence[Chunk]] = {}
        self.byte_count = 0  # of all verified chunks
        self._partial_ranges: dict[ChunkKey, list[Chunk]] = {}
        self._request_chunks = request_chunks
        self._spill_directory = spill_directory
        self._is_bulk = is_bulk
        self._downloads: dict[ChunkKey, asyncio.Task[Sequence[Chunk]]] = {}
        self._open_request_count = 0
        self._wait_s = self._wait_start_time = 0.0
        self._slots = asyncio.Semaphore(bulk_request_count if is_bulk else MAX_CONCURRENT_REQUESTS)

    def fetch_range(
        self, root: bytes, chunk_count: int, indices: range | None = None, chunk_bytes: int = 0
    ) -> asyncio.Future[Sequence[Chunk]]:
        """Start downloading indices (default: all) of a blob of chunk_count chunks. Awaiting is optional.

        chunk_bytes bounds the mean size of a chunk, so that a subject cannot exhaust the verifier's memory. The
        default suffices for a statement or a tensor.
        """
        indices = range(chunk_count) if indices is None else indices
        key = (root, indices.start, indices.stop)
        if key in self.ranges and key not in self._downloads:
            self._downloads[key] = asyncio.create_task(asyncio.sleep(0, self.ranges[key]))
        if key not in self._downloads:
            max_bytes = len(indices) * ((chunk_bytes or self._default_chunk_bytes) + CHUNK_OVERHEAD_BYTES)
            self._downloads[key] = asyncio.create_task(self._download_range(key, chunk_count, max_bytes))
        result = asyncio.shield(self._downloads[key])  # Only cancel_downloads ends a download.
        result.add_done_callback(lambda future: future.cancelled() or future.exception())
        return result

    async def fetch_chunk(self, root: bytes, chunk_bytes: int = 0) -> Chunk:
        return (await self.fetch_range(root, 1, chunk_bytes=chunk_bytes))[0]

    def offer_chunk(self, root: bytes, index: int, chunk: Chunk) -> None:
        """Spare the download of this one chunk, if an earlier download of the blob has shown that it is the same."""
        if get_digest(self.digests.get(root, b""), index) == hash_bytes(chunk):
            self.ranges[root, index, index + 1] = [chunk]

    def list_blobs(self) -> list[Blob]:
        """Return what was downloaded. The other chunks of a blob are empty."""
        blobs: dict[bytes, list[Chunk]] = {}
        for (root, start, stop), chunks in self.ranges.items():
            if chunks:
                blobs.setdefault(root, [b""] * (len(self.digests[root]) // DIGEST_SIZE))[start:stop] = chunks
        return [Blob(chunks, self.digests[root]) for root, chunks in blobs.items()]

    def measure_wait_s(self) -> float:
        """Return for how long at least one request has been open."""
        return self._wait_s + (time.monotonic() - self._wait_start_time if self._open_request_count else 0.0)

    def cancel_downloads(self) -> None:
        """A later fetch_range continues after the chunks that have arrived."""
        for key in [key for key in self._downloads if key not in self.ranges]:
            if not (task := self._downloads.pop(key)).cancel() and not task.cancelled():
                task.exception()  # marks the failure of an unused prefetch as retrieved

    async def _request_timed(self, request: FetchChunks) -> Chunks:
        if not self._open_request_count:
            self._wait_start_time = time.monotonic()
        self._open_request_count += 1
        try:
            return await self._request_chunks(request)
        finally:
            self._open_request_count -= 1
            if not self._open_request_count:
                self._wait_s += time.monotonic() - self._wait_start_time

    async def _download_range(self, key: ChunkKey, chunk_count: int, max_bytes: int) -> Sequence[Chunk]:
        root, start, stop = key
        chunks = self._partial_ranges.setdefault(key, [])
        async with self._slots:
            while (position := start + len(chunks)) < stop:
                needs_digests = root not in self.digests
                request_stop = min(stop, position + self._request_chunk_count)
                request = FetchChunks(root, position, request_stop, needs_digests, self._is_bulk)
                try:
                    reply = await self._request_timed(request)
                except UnavailableError as error:
                    raise UnansweredError(f"blob {root.hex()[:16]} is unavailable: {error}") from error
                if needs_digests and hash_bytes(reply.digests) == root:
                    self.digests[root] = reply.digests
                digests = self.digests.get(root, b"")
                expected = digests[position * DIGEST_SIZE : request_stop * DIGEST_SIZE]
                if len(digests) != chunk_count * DIGEST_SIZE or not reply.chunks:
                    raise WithheldError(f"blob {root.hex()[:16]} of {chunk_count} chunks was not served")
                if not expected.startswith(hash_chunks(reply.chunks)):
                    raise WithheldError(f"chunks of blob {root.hex()[:16]} do not match their digests")
                if sum(map(len, chunks)) + (byte_count := sum(map(len, reply.chunks))) > max_bytes:
                    raise WithheldError(f"blob {root.hex()[:16]} exceeds {max_bytes=}")
                chunks += reply.chunks
                self.byte_count += byte_count
                self._spill_chunks(chunks, MAX_RESIDENT_BYTES if start + len(chunks) < stop else MAX_HEAP_BYTES)
        is_budgeted = self._budget is not None and len(chunks) > 1
        self.ranges[key] = collect_blob(chunks, self._spill_directory, self._budget).chunks if is_budgeted else chunks
        del self._partial_ranges[key]
        return self.ranges[key]

    def _spill_chunks(self, chunks: list[Chunk], max_heap_bytes: int) -> None:
        """Without a budget, move the chunks that are on the heap to a file once they exceed max_heap_bytes."""
        heap_chunks = [chunk for chunk in chunks if type(chunk) is bytes]
        if self._budget is None and sum(map(len, heap_chunks)) > max_heap_bytes:
            views = iter(collect_blob(heap_chunks, self._spill_directory).chunks)
            chunks[:] = [next(views) if type(chunk) is bytes else chunk for chunk in chunks]


@dataclass(frozen=True)
class ReplayWeights:
    """Weights that read_tile produces tile by tile. Equal keys mean equal values."""

    key: tuple[int, bytes, float]  # the saved step, the offset's root and its rate factor
    read_tile: TileReader
    is_approximate: bool = False  # any local weights of the same step will do, which saves loading them


class Replayer(Protocol):
    """Computes for one stage, off the event loop."""

    async def open_step(self, step: int) -> TileReader:
        """Return a reader of the saved step that compute may call. Raises MissingWeightsError."""

    async def compute(self, function: Callable[[], T]) -> T: ...

    def reserve_memory(self, byte_count: int) -> contextlib.AbstractAsyncContextManager[None]:
        """Enclose a replay that holds byte_count bytes."""

    async def execute(self, weights: ReplayWeights, precision: Precision, function: Callable[[StageExecutor], T]) -> T:
        """Call a screen's function with an executor that holds weights."""


class ExecutorCache:
    """One executor, reloaded only when the precision or the weights change. Use it from one thread."""

    def __init__(self) -> None:
        self._executor: StageExecutor | None = None
        self._weights_key: tuple[int, bytes, float] | None = None

    def load_executor(self, layout: StageLayout, weights: ReplayWeights, precision: Precision) -> StageExecutor:
        if self._executor is None or self._executor.layout is not layout or self._executor.arithmetic != precision:
            self._executor = self._weights_key = None  # frees the previous weights before the allocation
            self._executor = StageExecutor(layout, precision)
        if self._weights_key != weights.key:
            self._weights_key = None
            self._executor.load_tiles(weights.read_tile)
            self._weights_key = weights.key
        return self._executor


def create_tile_reader(weights: Floats) -> TileReader:
    return lambda tile: weights[tile.start : tile.stop]


@dataclass(frozen=True)
class Materials:
    """precision is for screens. A check replays work in the arithmetic that it declares."""

    layout: StageLayout
    fetcher: ChunkFetcher
    replayer: Replayer
    public_keys: Mapping[int, bytes]
    grant_public_key: bytes
    precision: Precision
    is_referee: bool = False
    # Returns the layout that work of a version was computed with, or raises MissingWeightsError. None: layout.
    select_layout: Callable[[int], StageLayout] | None = None
    card: Card | None = None  # replays passes if it has the memory
    store_state: Callable[[Blob], Awaitable[None]] | None = None  # gets the next optimizer state of a true tile
    get_own_input: Callable[[int], AggregateInput | None] = lambda tile_index: None  # of an auditor, in this round
    former_grant_keys: Sequence[bytes] = ()  # of the labs before a restore, whose work can still be checked

    def verify_lab_statement(self, signed: Signed, statement_type: type[S]) -> S:
        for key in self.former_grant_keys:
            with contextlib.suppress(ProtocolError):
                return signed.verify(statement_type, key)
        return signed.verify(statement_type, self.grant_public_key)


async def gather_in_order(awaitables: Iterable[Awaitable[T]]) -> list[T]:
    """Await concurrently and raise the error of the earliest one, so that a verdict does not depend on timing."""
    results: list[Any] = await asyncio.gather(*awaitables, return_exceptions=True)
    for result in results:
        if isinstance(result, BaseException):
            raise result
    return results
