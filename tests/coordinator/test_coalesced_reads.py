"""Anonymous requests with unknown invites must not multiply the reads of the log."""

import asyncio
from unittest import mock

from swarmpipe.coordinator.replicated_log import ReplicatedLog
from swarmpipe.operations.messages import DescribeRun
from swarmpipe.operations.service import OperatorService


def test_concurrent_requests_share_a_read_that_began_after_them():
    coordinator, read_count = mock.MagicMock(), 0

    async def run_case():
        has_begun, may_finish = asyncio.Event(), asyncio.Event()

        async def read_log(*_):
            nonlocal read_count
            read_count += 1
            has_begun.set()
            await may_finish.wait()
            return []

        coordinator.state.invites = {}
        coordinator.log = ReplicatedLog(mock.Mock(read=read_log), *[mock.MagicMock()] * 4)
        service = OperatorService(coordinator)
        requests = [asyncio.create_task(service._describe_run(None, DescribeRun(bytes(16))))]
        await has_begun.wait()
        requests += [asyncio.create_task(service._describe_run(None, DescribeRun(bytes(16)))) for _ in range(100)]
        for _ in range(10):
            await asyncio.sleep(0)
        may_finish.set()
        return await asyncio.gather(*requests)

    assert all("unknown" in offer.rejection for offer in asyncio.run(run_case()))
    assert read_count == 2
