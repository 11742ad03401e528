"""Only the first download extends a session beyond the day's share of the monthly cap."""

import asyncio
from datetime import datetime
from unittest import mock

import pytest

from swarmpipe.transport.link import WireCounter
from swarmpipe.volunteer import runner
from swarmpipe.volunteer.limits import Limits
from swarmpipe.worker.process import WorkerProgress
from swarmpipe.worker.settings import WorkerSettings

CAP_BYTES, POLL_BYTES = 31e6, 10_000


@pytest.mark.parametrize("condition", ["paused", "working", "connecting"])
def test_session_without_a_hop_ends_at_the_allowance(tmp_path, monkeypatch, condition):
    worker = mock.Mock(
        node_id=100, is_run_finished=False, final_credit=None, get_credit=mock.AsyncMock(return_value=None)
    )
    worker.endpoint = mock.Mock(wire_counter=WireCounter())

    def get_progress():
        worker.endpoint.wire_counter.byte_count += POLL_BYTES
        if worker.endpoint.wire_counter.byte_count < 30_000:
            return WorkerProgress(condition="downloading")
        return WorkerProgress(condition=condition, step=3)

    async def run_worker():
        has_left = asyncio.Event()
        worker.run, worker.leave, worker.get_progress = has_left.wait, lambda **_: has_left.set(), get_progress
        await volunteer._run_worker()

    monkeypatch.setattr(runner, "Worker", lambda _: worker)
    monkeypatch.setattr(runner, "POLL_INTERVAL_S", 0)
    limits = Limits(is_dedicated=True, monthly_traffic_bytes=CAP_BYTES)
    settings = WorkerSettings(directory=tmp_path, invite=None)
    volunteer = runner.VolunteerRunner(settings, limits, lambda: datetime(2027, 1, 1))
    volunteer.files.create_directory()
    asyncio.run(run_worker())
    assert 0.5 < worker.endpoint.wire_counter.byte_count / (CAP_BYTES / 31) < 1.1
