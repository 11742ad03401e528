"""A coordinator that was frozen or isolated must not present its old state as current."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.config.lab import LabSettings
from swarmpipe.dashboard.status import GetStatus
from swarmpipe.operations import service
from swarmpipe.operations.messages import DescribeRun, GetRoster
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.runlog import entries
from swarmpipe.runlog.replica import advance_state
from swarmpipe.runtime.errors import UnavailableError

TOKEN = b"token"
CREATED = entries.RunCreated(entries.LOG_FORMAT_VERSION, create_config({"model": "tiny", "stage_count": 2}), 100, b"")
MISSED_ENTRIES = [entries.InviteCreated(entries.InviteRecord(hash_bytes(TOKEN), "ada", 4)), entries.PauseChanged(True)]


def create_coordinator(state, catch_up, handlers):
    return SimpleNamespace(
        state=state,
        index=0,
        is_leader=True,
        get_release_fault=str,
        get_state_fault=str,
        on_start=[],
        on_listen=[],
        stage_statuses={},
        live_indices=[],
        status_times={},
        failed_assignments=[],
        get_unix_time=time.time,
        settings=SimpleNamespace(etcd_endpoints=[]),
        log_error="",
        log_read_time=time.monotonic(),
        get_pause_reasons=list,
        log=SimpleNamespace(catch_up=catch_up, find_missing_witness=str),
        replica=SimpleNamespace(listeners=[], archive=SimpleNamespace(pending_loss="")),
        lab=SimpleNamespace(
            description=SimpleNamespace(coordinators=[], relays=[], referees=[], settings=LabSettings())
        ),
        endpoint=SimpleNamespace(call=AsyncMock(), register=lambda kind, handler, *_: handlers.update({kind: handler})),
    )


def ask_lagging_leader(message, log_behaviour="readable"):
    """Return the reply of a coordinator that believes it leads, and has not applied MISSED_ENTRIES."""
    state, handlers = advance_state(None, CREATED, []), {}

    async def catch_up():
        if log_behaviour == "failing":
            raise UnavailableError("no quorum")
        if log_behaviour == "silent":
            await asyncio.Event().wait()
        for entry in MISSED_ENTRIES:
            advance_state(state, entry, [])

    coordinator = create_coordinator(state, catch_up, handlers)

    async def send_message():
        service.OperatorService(coordinator)
        task = asyncio.create_task(coordinator.on_start[0](coordinator))
        await asyncio.sleep(0)
        try:
            return await handlers[type(message)](None, message)
        finally:
            task.cancel()

    return asyncio.run(send_message())


def test_status_and_roster_include_every_committed_entry():
    assert ask_lagging_leader(GetStatus()).is_paused
    assert [usage.invite.account for usage in ask_lagging_leader(GetRoster()).invites] == ["ada"]


@pytest.mark.parametrize("log_behaviour", ["failing", "silent"])
def test_status_without_the_log_says_that_it_may_be_out_of_date(monkeypatch, log_behaviour):
    monkeypatch.setattr(service, "CATCH_UP_TIMEOUT_S", 0.01)
    assert ask_lagging_leader(GetStatus(), log_behaviour).pause_reasons == [service.STALE_REASON]


def test_invite_that_the_leader_has_not_applied_is_not_rejected():
    assert ask_lagging_leader(DescribeRun(TOKEN, 0)).account == "ada"
    assert "unknown" in ask_lagging_leader(DescribeRun(b"other", 0)).rejection


def test_roster_needs_a_quorum(monkeypatch):
    monkeypatch.setattr(service, "CATCH_UP_TIMEOUT_S", 0.01)
    with pytest.raises(UnavailableError, match="no quorum"):
        ask_lagging_leader(GetRoster(), "failing")
