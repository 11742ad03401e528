"""The inputs of a verdict: hash-checked chunks, public keys, saved weights and an executor."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol, TypeVar

from swarmpipe.config.types import Precision
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.model.stage import StageExecutor
from swarmpipe.protocol.audit_messages import ReceiptTask
from swarmpipe.protocol.blobs import DIGEST_SIZE, Chunk, hash_bytes, hash_chunks
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.spill import HeapBudget, collect_blob
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.transport.errors import FULL_QUEUE_REASON, RefusedError

T = TypeVar("T")

MAX_CONCURRENT_REQUESTS = 8
MAX_REQUEST_CHUNKS = 64
# A holder's replies share one queue. With about 2 MB of a large stage's task in it, a spot check waits for seconds
# behind an audit instead of minutes, and a task that ends early leaves nothing else to send.
LARGE_STAGE_BULK_REQUESTS = 2
LARGE_STAGE_REQUEST_CHUNKS = 8
LATENCY_ALLOWANCE_S = 2.0  # the round trips of one task
SLOW_HOLDER_RATE = 2.5e5  # bytes a second

ChunkKey = tuple[bytes, int, int]  # root, start, stop
RequestChunks = Callable[[int, FetchChunks], Awaitable[Chunks]]
TileReader = Callable[[Tile], Floats]


class UnansweredError(Exception):
    """node_id did not serve data that matches its commitment. This never convicts."""

    def __init__(self, node_id: int, reason: str) -> None:
        super().__init__(reason)
        self.node_id = node_id


class WithheldError(UnansweredError):
    """node_id is reachable, but replied without the data."""


class MissingWeightsError(Exception):
    """The verifier cannot reconstruct the saved step that a receipt names."""


class UnsavedStepError(MissingWeightsError):
    """The referee's log does not hold the step that a receipt names."""


def create_requester(endpoint: Endpoint, contacts: Iterable[Contact], timeout_s: float) -> RequestChunks:
    """Return a function that asks one of contacts for chunks. A refusal counts as a reply without data."""
    contacts_by_id = {contact.node_id: contact for contact in contacts}

    async def request_chunks(holder_id: int, request: FetchChunks) -> Chunks:
        if holder_id not in contacts_by_id:
            raise UnavailableError(f"node {holder_id} has left the stage")
        try:
            return await endpoint.call(contacts_by_id[holder_id], request, Chunks, timeout_s)
        except RefusedError as error:
            if str(error).endswith(FULL_QUEUE_REASON):  # a busy holder is treated like a silent one
                raise
            return Chunks([])

    return request_chunks


class ChunkFetcher:
    """Downloads ranges of blobs, each once, and checks them against their roots. Its cache is the evidence."""

    def __init__(
        self,
        request_chunks: RequestChunks,
        spill_directory: Path,
        is_bulk: bool = False,
        budget: HeapBudget | None = None,
        is_large: bool = False,
    ) -> None:
        self._request_chunk_count = LARGE_STAGE_REQUEST_CHUNKS if is_large else MAX_REQUEST_CHUNKS
        self._budget = budget
        self.digests: dict[bytes, bytes] = {}
        self.ranges: dict[ChunkKey, Sequence[Chunk]] = {}
        self._request_chunks = request_chunks
        self._spill_directory = spill_directory
        self._is_bulk = is_bulk
        self._downloads: dict[ChunkKey, asyncio.Task[Sequence[Chunk]]] = {}
        self._open_requests: dict[ChunkKey, int] = {}  # the holder's id
        self._latest_holder_id = self._byte_count = 0
        self._wait_s = self._wait_start_time = 0.0
        self._slots = asyncio.Semaphore(LARGE_STAGE_BULK_REQUESTS if is_large and is_bulk else MAX_CONCURRENT_REQUESTS)

    def fetch_range(
        self, holder_id: int, root: bytes, chunk_count: int, indices: range | None = None
    ) -> asyncio.Task[Sequence[Chunk]]:
        """Start downloading indices (default: all) of a blob of chunk_count chunks. Awaiting is optional."""
        indices = range(chunk_count) if indices is None else indices
        key = (root, indices.start, indices.stop)
        if key not in self._downloads:
            self._downloads[key] = asyncio.create_task(self._download_range(holder_id, key, chunk_count))
        return self._downloads[key]

    async def fetch_chunk(self, holder_id: int, root: bytes, chunk_count: int = 1, index: int = 0) -> Chunk:
        return (await self.fetch_range(holder_id, root, chunk_count, range(index, index + 1)))[0]

    def find_slow_holder(self, min_wait_s: float) -> int:
        """Return the holder of the oldest open request, or of the last one, if requests were open for min_wait_s."""
        wait_s = self._wait_s + (time.monotonic() - self._wait_start_time if self._open_requests else 0.0)
        return next(iter(self._open_requests.values()), self._latest_holder_id) if wait_s >= min_wait_s else 0

    def measure_delay_s(self) -> float:
        """Return how much longer requests were open than a slow link needs for the downloaded bytes."""
        return max(0.0, self._wait_s - LATENCY_ALLOWANCE_S - self._byte_count / SLOW_HOLDER_RATE)

    def reserve_memory(self, owner: object, byte_count: int) -> None:
        """Count other memory of the task against the budget of its downloads, until owner is freed. Blocking."""
        if self._budget:
            self._budget.reserve_bytes(owner, byte_count)

    def cancel_downloads(self) -> None:
        for task in self._downloads.values():
            if not task.cancel() and not task.cancelled():
                task.exception()  # marks the failure of an unused prefetch as retrieved

    async def _request_timed(self, holder_id: int, key: ChunkKey, request: FetchChunks) -> Chunks:
        if not self._open_requests:
            self._wait_start_time = time.monotonic()
        self._open_requests[key] = holder_id
        try:
            return await self._request_chunks(holder_id, request)
        finally:
            self._latest_holder_id = self._open_requests.pop(key)
            if not self._open_requests:
                self._wait_s += time.monotonic() - self._wait_start_time

    async def _download_range(self, holder_id: int, key: ChunkKey, chunk_count: int) -> Sequence[Chunk]:
        root, start, stop = key
        chunks: list[bytes] = []
        async with self._slots:
            while (position := start + len(chunks)) < stop:
                needs_digests = root not in self.digests
                request_stop = min(stop, position + self._request_chunk_count)
                request = FetchChunks(root, position, request_stop, needs_digests, self._is_bulk)
                try:
                    reply = await self._request_timed(holder_id, key, request)
                except UnavailableError as error:
                    raise UnansweredError(holder_id, f"blob {root.hex()[:16]} is unavailable: {error}") from error
                if needs_digests and hash_bytes(reply.digests) == root:
                    self.digests[root] = reply.digests
                digests = self.digests.get(root, b"")
                expected = digests[position * DIGEST_SIZE : request_stop * DIGEST_SIZE]
                if len(digests) != chunk_count * DIGEST_SIZE or not reply.chunks:
                    raise WithheldError(holder_id, f"blob {root.hex()[:16]} of {chunk_count} chunks was not served")
                if not expected.startswith(hash_chunks(reply.chunks)):
                    raise WithheldError(holder_id, f"chunks of blob {root.hex()[:16]} do not match their digests")
                chunks += reply.chunks
                self._byte_count += sum(map(len, reply.chunks))
        self.ranges[key] = (
            collect_blob(chunks, self._spill_directory, self._budget).chunks if len(chunks) > 1 else chunks
        )
        return self.ranges[key]


@dataclass(frozen=True)
class ReplayWeights:
    """Weights that read_tile produces tile by tile. Equal keys mean equal values."""

    key: tuple[int, bytes, float]  # the saved step, the offset's root and its rate factor
    read_tile: TileReader
    is_approximate: bool = False  # any local weights of the same step will do, which saves loading them
    is_exact: bool = False  # their passes must have the bits of a CPU


class Replayer(Protocol):
    """Computes for one stage, off the event loop."""

    async def open_step(self, step: int) -> TileReader:
        """Return a reader of the saved step that compute may call. Raises MissingWeightsError."""

    async def compute(self, function: Callable[[], T]) -> T: ...

    async def execute(self, weights: ReplayWeights, precision: Precision, function: Callable[[StageExecutor], T]) -> T:
        """Call function with an executor that holds weights."""


class ExecutorCache:
    """One executor, reloaded only when the precision or the weights change. Use it from one thread."""

    def __init__(self, device: str = "cpu") -> None:
        """Exact replays run on the CPU, whatever device is."""
        self._device = device
        self._executor: StageExecutor | None = None
        self._weights_key: tuple[int, bytes, float] | None = None

    def load_executor(self, layout: StageLayout, weights: ReplayWeights, precision: Precision) -> StageExecutor:
        if (
            self._executor is None
            or self._executor.layout is not layout
            or not can_replay(self._executor, weights, precision)
        ):
            self._executor = self._weights_key = None  # frees the previous weights before the allocation
            self._executor = StageExecutor(layout, precision, "cpu" if weights.is_exact else self._device)
        if self._weights_key != weights.key:
            self._weights_key = None
            self._executor.load_tiles(weights.read_tile)
            self._weights_key = weights.key
        return self._executor


def can_replay(executor: StageExecutor, weights: ReplayWeights, precision: Precision) -> bool:
    return precision == (executor.arithmetic if weights.is_exact else executor.precision)


def create_tile_reader(weights: Floats) -> TileReader:
    return lambda tile: weights[tile.start : tile.stop]


@dataclass(frozen=True)
class Materials:
    """precision is for screens and for inexact work; other work is replayed in the arithmetic that it declares.

    Of inexact work, a verifier with is_referee compares every output row, and flags only far beyond its own bf16 error.
    """

    layout: StageLayout
    fetcher: ChunkFetcher
    replayer: Replayer
    public_keys: Mapping[int, bytes]
    grant_public_key: bytes
    precision: Precision
    is_referee: bool = False
    fetch_latest_pass: Callable[[], Awaitable[ReceiptTask | None]] | None = None  # of the subject, for screens

    @property
    def float_precision(self) -> Precision:
        """For inexact work: the error of int8 exceeds the tolerances."""
        return "bf16" if self.precision == "int8" else self.precision

    # Returns the layout that work of a version was computed with, or raises MissingWeightsError. None: layout.
    select_layout: Callable[[int], StageLayout] | None = None


async def gather_in_order(awaitables: Iterable[Awaitable[T]]) -> list[T]:
    """Await concurrently and raise the error of the earliest one, so that a verdict does not depend on timing."""
    results: list[Any] = await asyncio.gather(*awaitables, return_exceptions=True)
    for result in results:
        if isinstance(result, BaseException):
            raise result
    return results
