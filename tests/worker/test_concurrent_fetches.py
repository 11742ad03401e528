"""A peer that sends many fetches at once gets no more than one that sends them in turn."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.worker.fetch_budget import BURST_S
from swarmpipe.worker.replica import Replica

UPLOAD_RATE, BURST_REPLY_COUNT = 100, 4


def test_concurrent_fetches_of_stored_chunks_stay_within_the_budget():
    context = mock.MagicMock(saved_step=0)
    context.layout.parameter_count, context.view.replica_count, context.view.step_interval_s = 0, 10**6, 1.0
    context.get_upload_rate.return_value = UPLOAD_RATE
    components = {f"{name}_class": mock.MagicMock() for name in ("trainer", "pipeline", "averager", "saver", "auditor")}
    read_count = 0

    async def read_chunks(connection, request):
        nonlocal read_count
        read_count += 1
        await asyncio.sleep(0)
        return Chunks([bytes(int(BURST_S * UPLOAD_RATE) // BURST_REPLY_COUNT + 1)])

    async def run_case():
        with mock.patch.multiple(Replica, **components), mock.patch("swarmpipe.worker.replica.SavedWeights"):
            replica = Replica(context, iter(()))
        replica.handlers[FetchChunks] = read_chunks, ["worker"]
        connection, request = SimpleNamespace(peer=SimpleNamespace(node_id=100)), FetchChunks(bytes(32), 0, 1, False)
        tasks = [asyncio.create_task(replica.serve_peer(connection, request)) for _ in range(50)]
        for _ in range(200):
            await asyncio.sleep(0)
        for task in tasks:
            task.cancel()

    asyncio.run(run_case())
    assert read_count == BURST_REPLY_COUNT
