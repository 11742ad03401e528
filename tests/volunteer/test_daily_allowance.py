"""Only the first download extends a session beyond the day's share of the monthly cap."""

import asyncio
from datetime import datetime
from unittest import mock

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.model.layout import create_layout
from swarmpipe.planning.requirements import estimate_download_bytes
from swarmpipe.transport.link import WireCounter
from swarmpipe.volunteer import runner
from swarmpipe.volunteer.limits import Limits
from swarmpipe.worker.process import WorkerProgress
from swarmpipe.worker.settings import WorkerSettings

CAP_BYTES, POLL_BYTES = 31e6, 10_000


def measure_session_traffic(tmp_path, monkeypatch, condition, download_count=1000):
    """Return the traffic in daily allowances. If condition is "downloading", the cap is download_count downloads."""
    worker = mock.Mock(
        node_id=100, is_run_finished=False, final_credit=None, get_credit=mock.AsyncMock(return_value=None)
    )
    config = create_config({"model": "tiny", "stage_count": 2})
    worker.replica.context.layout = create_layout(config, 0)
    download_bytes = estimate_download_bytes(create_layout(config, 0))
    cap_bytes = download_count * download_bytes if condition == "downloading" else CAP_BYTES
    worker.endpoint = mock.Mock(wire_counter=WireCounter())

    def get_progress():
        worker.endpoint.wire_counter.byte_count += round(POLL_BYTES * cap_bytes / CAP_BYTES)
        if worker.endpoint.wire_counter.byte_count < 30_000 or condition == "downloading":
            return WorkerProgress(condition="downloading")
        return WorkerProgress(condition=condition, step=3)

    async def run_worker():
        has_left = asyncio.Event()
        worker.run, worker.leave, worker.get_progress = has_left.wait, lambda **_: has_left.set(), get_progress
        await volunteer._run_worker()

    worker.wait_for_jobs = mock.AsyncMock()
    monkeypatch.setattr(runner, "Worker", lambda _: worker)
    monkeypatch.setattr(runner, "POLL_INTERVAL_S", 0)
    limits = Limits(is_dedicated=True, monthly_traffic_bytes=cap_bytes)
    settings = WorkerSettings(directory=tmp_path, invite=None)
    volunteer = runner.VolunteerRunner(settings, limits, lambda: datetime(2027, 1, 1))
    volunteer.files.create_directory()
    asyncio.run(run_worker())
    return worker.endpoint.wire_counter.byte_count / (cap_bytes / 31)


@pytest.mark.parametrize("condition", ["paused", "working", "connecting", "downloading"])
def test_session_without_a_hop_ends_at_the_allowance(tmp_path, monkeypatch, condition):
    assert 0.5 < measure_session_traffic(tmp_path, monkeypatch, condition) < 1.1


def test_download_that_never_completes_spends_two_downloads_of_a_small_cap(tmp_path, monkeypatch):
    assert measure_session_traffic(tmp_path, monkeypatch, "downloading", download_count=20) < 1.1 * 2 / 20 * 31


@pytest.mark.parametrize("is_draining", [False, True])
def test_open_audits_do_not_exceed_the_monthly_cap(tmp_path, monkeypatch, is_draining):
    counters = []

    def create_worker(settings):
        worker, has_left = mock.Mock(node_id=100, is_run_finished=False, final_credit=None), asyncio.Event()
        counters.append(counter := WireCounter())

        def get_progress():
            counter.byte_count += POLL_BYTES
            if is_draining and settings.is_audit_only:
                volunteer.request_drain()
            assert sum(item.byte_count for item in counters) <= CAP_BYTES
            return WorkerProgress(condition="working", step=3, open_audit_count=1, may_have_audits=True)

        def leave(drain):
            if not (drain and settings.is_audit_only):  # The audit is never answered.
                has_left.set()

        worker.endpoint.wire_counter, worker.get_credit = counter, mock.AsyncMock(return_value=None)
        worker.wait_for_jobs = mock.AsyncMock()
        worker.run, worker.leave, worker.get_progress = has_left.wait, leave, get_progress
        return worker

    def show_lines(lines):
        if "open audits wait until then" in lines[0]:
            volunteer.request_drain()

    monkeypatch.setattr(runner, "Worker", create_worker)
    monkeypatch.setattr(runner, "POLL_INTERVAL_S", 0)
    monkeypatch.setattr(runner.Credentials, "is_stored", lambda _: True)
    limits = Limits(is_dedicated=True, monthly_traffic_bytes=CAP_BYTES)
    settings = WorkerSettings(directory=tmp_path, invite=None)
    volunteer = runner.VolunteerRunner(settings, limits, lambda: datetime(2027, 1, 31))
    volunteer._display.show_lines = show_lines
    volunteer.files.create_directory()
    asyncio.run(asyncio.wait_for(volunteer.run(), 60))
    assert len(counters) == 2 and sum(counter.byte_count for counter in counters) > 0.97 * CAP_BYTES
