"""A current dashboard has every committed entry, and a slow answer of etcd raises no alert."""

import asyncio
import contextlib
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from swarmpipe.dashboard.status import GetStatus
from swarmpipe.dashboard.text import render_status
from swarmpipe.operations import service, status_service
from swarmpipe.runlog.entries import PauseChanged, StepSaved
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.replica import advance_state
from tests.dashboard.synthetic_run import SyntheticRun
from tests.promises.test_operator_reads import CREATED, ask_lagging_leader, create_coordinator


@contextlib.asynccontextmanager
async def start_service(unread_entries, etcd_endpoints=()):
    state = advance_state(None, CREATED, [])

    async def catch_up():
        while unread_entries:
            apply_entry(state, unread_entries.pop())

    coordinator = create_coordinator(state, catch_up, {})
    coordinator.settings = SimpleNamespace(etcd_endpoints=etcd_endpoints, etcd_tls=None)
    coordinator.log_read_time = time.monotonic() - 60  # as after a pause of the process
    operator_service = service.OperatorService(coordinator)
    task = asyncio.create_task(coordinator.on_start[0](coordinator))
    await asyncio.sleep(0)
    try:
        yield operator_service
    finally:
        task.cancel()


def test_dashboard_has_every_committed_entry():
    async def run():
        async with start_service(unread_entries := []) as source:
            assert not (await source.fetch_status()).is_paused
            unread_entries.append(PauseChanged(True))
            status = await source.fetch_status()
            assert status.is_paused and not status.alerts

    asyncio.run(run())


def test_one_slow_read_makes_the_status_outdated_without_an_alert(monkeypatch):
    monkeypatch.setattr(service, "CATCH_UP_TIMEOUT_S", 0.01)
    status = ask_lagging_leader(GetStatus(), "silent")
    assert not status.is_current and not status.alerts


@pytest.mark.parametrize("observed", [{}, {"is_log_unconfirmed": True}, {"stale_stage_indices": {1}}])
def test_text_says_whenever_it_may_be_out_of_date(tmp_path, observed):
    run = SyntheticRun(tmp_path, stage_count=2, replica_count=8)
    run.observed = observed
    assert ("may be out of date" in render_status(run.get_status(seconds_since_save=1))) == bool(observed)


@pytest.mark.parametrize(("behavior", "has_alert"), [("slow", False), ("silent", True), ("restarting", True)])
def test_only_a_failing_etcd_member_raises_an_alert(monkeypatch, behavior, has_alert):
    monkeypatch.setattr(status_service, "POLL_INTERVAL_S", 0.01)
    monkeypatch.setattr(status_service, "LAB_TIMEOUT_S", 0.03 if behavior == "silent" else 600.0)
    request_counter = Mock()

    async def handle_request(request):
        request_counter()
        if behavior == "restarting" and request_counter.call_count % 2:
            return web.json_response({}, status=503)
        await asyncio.sleep({"slow": 0.2, "silent": 600.0, "restarting": 0.0}[behavior])
        return web.json_response({"header": {}})

    async def run():
        async with (
            RawTestServer(handle_request) as server,
            start_service([PauseChanged(True)], [str(server.make_url(""))]) as source,
        ):
            while not (alerts := (await source.fetch_status()).alerts) and request_counter.call_count < 8:
                await asyncio.sleep(0.01)
            return [alert.kind for alert in alerts or source.status.create_status().alerts]

    assert asyncio.run(run()) == ["etcd"] * has_alert


@pytest.mark.parametrize("is_step_saved", [False, True])
def test_alerts_wait_after_a_further_loss_of_the_log_only_if_a_step_was_saved_since(monkeypatch, is_step_saved):
    monkeypatch.setattr(status_service, "POLL_INTERVAL_S", 0.0)
    monkeypatch.setattr(status_service, "time", clock := SimpleNamespace(monotonic=lambda: 0.0, time=lambda: 0.0))
    monkeypatch.setattr(status_service, "create_status", lambda _, observations: observations)
    coordinator = create_coordinator(state := advance_state(None, CREATED, []), None, {})
    source = status_service.StatusService(coordinator)

    async def poll_lab(now, log_error):
        clock.monotonic, coordinator.log_error = lambda: now, log_error
        for _ in range(20):
            await asyncio.sleep(0)
        return source.create_status().running_s

    async def run():
        task = asyncio.create_task(source.run())
        await asyncio.sleep(0)
        assert [await poll_lab(10.0, "slow"), await poll_lab(20.0, "slow"), await poll_lab(30.0, "")] == [0, 0, 10]
        if is_step_saved:
            state.last_saved = StepSaved(0, [], 0.0, 1.0, 1.0, 0.0)
        await poll_lab(40.0, "slow")
        assert await poll_lab(50.0, "") == (10 if is_step_saved else 30)
        task.cancel()

    asyncio.run(run())
