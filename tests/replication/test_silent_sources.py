import asyncio
from types import SimpleNamespace

import pytest

from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import Contact
from swarmpipe.replication import download

BLOB = Blob([b"first", b"second"])
REPLY_DURATION_S = 1.5
TICK_S = 0.01


def measure_download(monkeypatch, silent_count):
    """Return the duration of a download in which only the first source replies, and the number of requests."""
    clock, requests = SimpleNamespace(now=0.0, monotonic=lambda: clock.now), []
    monkeypatch.setattr(download, "time", clock)
    monkeypatch.setattr(download, "POLL_INTERVAL_S", 0)

    async def call(contact, request, *_):
        requests.append(request)
        reply_time = clock.now + REPLY_DURATION_S
        while contact.node_id != 100 or clock.now < reply_time:
            await asyncio.sleep(0)
        return download.select_chunks(BLOB, request)

    async def run_case():
        sources = [download.Source(Contact(100 + index, "", 1)) for index in range(1 + silent_count)]
        transfer = download.Download(SimpleNamespace(call=call), sources, BLOB.root, [download.REQUEST_BYTES] * 2)
        transfer.digests = BLOB.digests
        task = asyncio.create_task(transfer.fetch_chunks(range(2), lambda *_: asyncio.sleep(0)))
        while not task.done() and clock.now < download.BASE_TIMEOUT_S:
            clock.now += TICK_S
            await asyncio.sleep(0)
        task.cancel()

    async def run_inline(function, *arguments):
        return function(*arguments)

    monkeypatch.setattr(asyncio, "to_thread", run_inline)
    asyncio.run(run_case())
    return clock.now, len(requests)


@pytest.mark.parametrize("silent_count", [1, 4, download.MAX_SOURCE_COUNT - 1])
def test_duplicate_requests_to_silent_sources_do_not_postpone_a_source_that_replies(monkeypatch, silent_count):
    duration_s, request_count = measure_download(monkeypatch, silent_count)
    assert duration_s < 3 * REPLY_DURATION_S + 0.5
    assert request_count <= 5
