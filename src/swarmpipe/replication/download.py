"""Hash-checked download of one blob from many peers at once, and the serving side."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Collection, Sequence

from swarmpipe.errors import ProtocolError, UnavailableError
from swarmpipe.protocol.blobs import DIGEST_SIZE, Blob, Chunk, get_digest, hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.transport.endpoint import Endpoint, Priority

MAX_REPLY_BYTES = 4 << 20
REQUEST_BYTES = 1 << 19
MAX_SOURCE_COUNT = 16
MIN_SOURCE_RATE = 50_000  # bytes a second
BASE_TIMEOUT_S = 3.0
POLL_INTERVAL_S = 0.05


def select_chunks(blob: Blob | None, request: FetchChunks) -> Chunks:
    """Return the reply to request: at least one chunk of its range, and no more once MAX_REPLY_BYTES is reached."""
    if blob is None:
        raise UnavailableError(f"blob {request.root.hex()[:16]} is not held here")
    chunks: list[bytes] = []
    byte_count = 0
    for index in range(request.start, min(request.stop, len(blob.chunks))):
        byte_count += len(blob.chunks[index])
        if chunks and byte_count > MAX_REPLY_BYTES:
            break
        chunks.append(bytes(blob.chunks[index]))
    return Chunks(chunks, blob.digests if request.needs_digests else b"")


class Download:
    """Fetches the chunks of root. A source that fails or sends a wrong chunk is not asked again."""

    def __init__(
        self,
        endpoint: Endpoint,
        contacts: Sequence[Contact],
        root: bytes,
        chunk_sizes: Sequence[int],
        hash_chunk: Callable[[Chunk], bytes] = hash_bytes,
    ) -> None:
        self._endpoint = endpoint
        self._contacts = random.sample(contacts, len(contacts))
        self._root = root
        self._chunk_sizes = chunk_sizes
        self._hash_chunk = hash_chunk
        self._request_times: dict[int, float] = {}  # of the chunks that are still missing; 0 if never requested
        self.digests = b""

    async def fetch_digests(self) -> None:
        """Ask three sources at a time, so that a frozen one costs nothing."""

        async def request_digests(contact: Contact) -> bytes:
            message = FetchChunks(self._root, 0, 0, needs_digests=True)
            try:
                return (await self._endpoint.call(contact, message, Chunks, BASE_TIMEOUT_S)).digests
            except UnavailableError:
                return b""

        for start in range(0, len(self._contacts), 3):
            tasks = [asyncio.create_task(request_digests(contact)) for contact in self._contacts[start : start + 3]]
            try:
                for task in asyncio.as_completed(tasks):
                    digests = await task
                    if hash_bytes(digests) == self._root and len(digests) == DIGEST_SIZE * len(self._chunk_sizes):
                        self.digests = digests
                        return
            finally:
                for task in tasks:
                    task.cancel()
        raise UnavailableError(f"none of {len(self._contacts)} sources holds blob {self._root.hex()[:16]}")

    async def fetch_chunks(self, indices: Collection[int], store: Callable[[int, bytes], Awaitable[None]]) -> None:
        """Pass each of these chunks to store, verified."""
        self._request_times = dict.fromkeys(sorted(indices), 0.0)
        remaining_contacts = iter(self._contacts)

        async def drain_sources() -> None:
            for contact in remaining_contacts:
                try:
                    return await self._drain_source(contact, store)
                except (UnavailableError, ProtocolError):
                    continue

        tasks = {asyncio.create_task(drain_sources()) for _ in range(min(MAX_SOURCE_COUNT, len(self._contacts)))}
        try:
            while tasks and self._request_times:
                finished, tasks = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for task in finished:
                    task.result()
        finally:
            for task in tasks:
                task.cancel()
        if self._request_times:
            raise UnavailableError(f"no source has {len(self._request_times)} chunks of blob {self._root.hex()[:16]}")

    async def _drain_source(self, contact: Contact, store: Callable[[int, bytes], Awaitable[None]]) -> None:
        loop = asyncio.get_running_loop()
        duration_s = 0.5
        while self._request_times:
            # A chunk that another source has had for twice this source's latest duration is requested again.
            indices = self._select_range(loop.time() - 2 * duration_s)
            if not indices:
                await asyncio.sleep(POLL_INTERVAL_S)
                continue
            start_time = loop.time()
            self._request_times.update(dict.fromkeys(indices, start_time))
            timeout_s = BASE_TIMEOUT_S + sum(self._chunk_sizes[index] for index in indices) / MIN_SOURCE_RATE
            request = FetchChunks(self._root, indices[0], indices[-1] + 1, needs_digests=False, is_bulk=True)
            try:
                reply = await self._endpoint.call(contact, request, Chunks, timeout_s, Priority.CONTROL)
                hashes = await asyncio.to_thread(list, map(self._hash_chunk, reply.chunks))
                if hashes != [get_digest(self.digests, index) for index in indices]:
                    raise ProtocolError(f"node {contact.node_id} sent wrong chunks of blob {self._root.hex()[:16]}")
            except (UnavailableError, ProtocolError):
                self._request_times.update({index: 0.0 for index in indices if index in self._request_times})
                raise
            duration_s = max(0.5, loop.time() - start_time)
            for index, chunk in zip(indices, reply.chunks, strict=True):
                if index in self._request_times:
                    await store(index, chunk)
                    self._request_times.pop(index, None)

    def _select_range(self, retry_before: float) -> list[int]:
        """Return consecutive chunks of about REQUEST_BYTES, starting at the least recently requested one."""
        index = min(self._request_times, key=self._request_times.__getitem__)
        request_time = self._request_times[index]
        if request_time and request_time > retry_before:
            return []
        indices, byte_count = [index], self._chunk_sizes[index]
        while self._request_times.get(index := index + 1) == request_time:
            byte_count += self._chunk_sizes[index]
            if byte_count > REQUEST_BYTES:
                break
            indices.append(index)
        return indices
