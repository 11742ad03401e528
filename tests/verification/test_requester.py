"""How a verifier downloads evidence."""

import asyncio
from unittest import mock

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Chunks
from swarmpipe.replication.download import select_chunks
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.errors import FULL_QUEUE_REASON, RefusedError
from swarmpipe.verification.materials import ChunkFetcher, UnansweredError, WithheldError, create_requester

CONFIG = create_config({"model": "20b", "stage_count": 24})


@pytest.mark.parametrize(
    ("reply", "expected"),
    [
        (Chunks([]), WithheldError),
        (RefusedError(FULL_QUEUE_REASON), UnansweredError),
        (RefusedError("the receiver's system failed: Too many open files"), UnansweredError),
    ],
)
def test_only_a_reply_without_the_chunks_is_withholding(tmp_path, reply, expected):
    requester = create_requester(mock.Mock(call=mock.AsyncMock(side_effect=[reply])), Contact(100, "", 0), 1.0)
    with pytest.raises(expected) as raised:
        asyncio.run(ChunkFetcher(requester, CONFIG, tmp_path).fetch_chunk(b"root"))
    assert raised.type is expected


def test_bulk_task_has_few_large_chunks_in_its_subjects_queue(tmp_path):
    blobs = [Blob([bytes([blob_index, index]) for index in range(100)]) for blob_index in range(5)]
    queued_counts = [0]

    async def request_chunks(request):
        queued_counts.append(queued_counts[-1] + request.stop - request.start)
        await asyncio.sleep(0)
        queued_counts.append(queued_counts[-1] - request.stop + request.start)
        return select_chunks(next(blob for blob in blobs if blob.root == request.root), request)

    async def download_blobs():
        fetcher = ChunkFetcher(request_chunks, CONFIG, tmp_path, is_bulk=True)
        return await asyncio.gather(*(fetcher.fetch_range(blob.root, 100) for blob in blobs))

    assert asyncio.run(download_blobs()) == [blob.chunks for blob in blobs]
    assert max(queued_counts) <= 16


def test_bulk_task_requests_many_small_tensors_at_once(tmp_path):
    blobs, barrier = [Blob([bytes([index])]) for index in range(16)], asyncio.Barrier(16)

    async def request_chunks(request):
        await asyncio.wait_for(barrier.wait(), 30)
        return select_chunks(next(blob for blob in blobs if blob.root == request.root), request)

    async def download_blobs():
        fetcher = ChunkFetcher(
            request_chunks, create_config({"model": "small", "stage_count": 2}), tmp_path, is_bulk=True
        )
        return await asyncio.gather(*(fetcher.fetch_range(blob.root, 1) for blob in blobs))

    assert asyncio.run(download_blobs()) == [blob.chunks for blob in blobs]


def test_download_of_oversized_chunks_ends_early(tmp_path):
    blob, requests = Blob([bytes(100_000)] * 100), []

    async def request_chunks(request):
        requests.append(request)
        return select_chunks(blob, request)

    async def download_blob():
        await ChunkFetcher(request_chunks, CONFIG, tmp_path).fetch_range(blob.root, 100, chunk_bytes=100)

    with pytest.raises(WithheldError, match="exceeds max_bytes"):
        asyncio.run(download_blob())
    assert len(requests) == 1


def test_download_continues_after_the_chunks_that_arrived_before_a_failure(tmp_path):
    blob, starts = Blob([bytes([index]) * 10 for index in range(4)]), []

    async def request_chunks(request):
        starts.append(request.start)
        if len(starts) == 3:
            raise UnavailableError("timeout")
        return Chunks([blob.chunks[request.start]], blob.digests)

    async def fetch_twice():
        fetcher = ChunkFetcher(request_chunks, CONFIG, tmp_path)
        with pytest.raises(UnansweredError):
            await fetcher.fetch_range(blob.root, 4)
        fetcher.cancel_downloads()
        return await fetcher.fetch_range(blob.root, 4)

    assert asyncio.run(fetch_twice()) == blob.chunks and starts == [0, 1, 2, 2, 3]
