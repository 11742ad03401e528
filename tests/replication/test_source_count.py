import asyncio
from types import SimpleNamespace

import pytest

from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import Contact
from swarmpipe.replication import download
from swarmpipe.replication.download import MAX_OPEN_REQUEST_BYTES, MAX_SOURCE_COUNT, MIN_SOURCE_RATE, REQUEST_BYTES

SOURCE_COUNT = 100
BLOB = Blob([bytes([index]) for index in range(2 * SOURCE_COUNT)])


@pytest.mark.parametrize(
    ("rate", "chunk_size", "expected_count"),
    [
        (0, REQUEST_BYTES, MAX_SOURCE_COUNT),
        (2 * MIN_SOURCE_RATE * 40, REQUEST_BYTES, 40),
        (1e9, REQUEST_BYTES, SOURCE_COUNT),
        (1e9, MAX_OPEN_REQUEST_BYTES // 32, 32),
    ],
)
def test_open_requests_follow_the_downlink_within_the_memory_limit(monkeypatch, rate, chunk_size, expected_count):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(download, "time", clock)
    monkeypatch.setattr(download, "MIN_DURATION_S", 0)

    async def run_case():
        requests, chunks, may_reply = [], {}, asyncio.Event()

        async def call(contact, request, *_):
            requests.append(request)
            await may_reply.wait()
            return download.select_chunks(BLOB, request)

        async def store_chunk(index, chunk):
            chunks[index] = chunk

        endpoint = SimpleNamespace(call=call, received_byte_count=0)
        sources = download.create_sources([Contact(100 + index, "", 1) for index in range(SOURCE_COUNT)])
        transfer = download.Download(endpoint, sources, BLOB.root, [chunk_size] * len(BLOB.chunks))
        transfer.digests = BLOB.digests
        task = asyncio.create_task(transfer.fetch_chunks(range(len(BLOB.chunks)), store_chunk, SOURCE_COUNT))
        for now in 10 * [0.0] + 10 * [1.0]:
            clock.now, endpoint.received_byte_count = now, rate * now
            await asyncio.sleep(0)
        assert len(requests) == expected_count
        may_reply.set()
        await task
        assert chunks == dict(enumerate(BLOB.chunks))

    asyncio.run(run_case())
