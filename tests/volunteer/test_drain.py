"""What the runner does with a drain request while its worker does not work, and what it then prints."""

import asyncio
from datetime import datetime
from unittest import mock

import pytest

from swarmpipe.runtime.machine import Memory
from swarmpipe.volunteer import runner
from swarmpipe.volunteer.limits import DailyHours, Limits, Suspension
from swarmpipe.volunteer.yielding import MachineSample
from swarmpipe.worker.process import WorkerProgress
from swarmpipe.worker.settings import WorkerSettings


def run_drain(directory, monkeypatch, suspensions, progress):
    """Return the drain argument of each worker's first leave, and the final status."""
    drains = []

    def create_worker(settings):
        worker, has_left = mock.Mock(node_id=0, is_run_finished=False, final_credit=None), asyncio.Event()

        def leave(drain, hand_over=False):
            if not has_left.is_set():
                drains.append(drain)
                has_left.set()

        worker.run, worker.leave, worker.get_progress = has_left.wait, leave, lambda: progress
        worker.get_credit, worker.wait_for_jobs = mock.AsyncMock(return_value=None), mock.AsyncMock()
        return worker

    def list_suspensions():
        volunteer.request_drain()
        return suspensions

    (records := directory / "evidence" / "records").mkdir(parents=True, exist_ok=True)
    (records / "stored.blob").touch()
    monkeypatch.setattr(runner, "Worker", create_worker)
    monkeypatch.setattr(runner.Credentials, "is_stored", lambda _: True)
    volunteer = runner.VolunteerRunner(WorkerSettings(directory=directory, invite=None), Limits(is_dedicated=True))
    volunteer.files.create_directory()
    volunteer._list_suspensions = list_suspensions
    asyncio.run(asyncio.wait_for(volunteer.run(), 30))
    return drains, volunteer.files.progress.read_text()


@pytest.mark.parametrize("serves_audits", [True, False], ids=["traffic cap", "memory"])
def test_suspended_volunteer_with_stored_evidence_drains_a_worker(tmp_path, monkeypatch, serves_audits):
    suspension = Suspension("drain", "a cap", serves_audits=serves_audits)
    assert run_drain(tmp_path, monkeypatch, [suspension], WorkerProgress(condition="draining"))[0] == [True]


@pytest.mark.parametrize("cause", ["hours", "battery"])
def test_suspended_volunteer_starts_a_worker_for_its_open_audits(tmp_path, monkeypatch, cause):
    sample = MachineSample(memory=Memory(10**10, 10**10), worker_bytes=0, is_on_battery=cause == "battery")
    monkeypatch.setattr(MachineSample, "read", lambda: sample)
    monkeypatch.setattr(runner.Credentials, "is_stored", lambda _: True)
    monkeypatch.setattr(runner, "Worker", create_worker := mock.Mock(side_effect=InterruptedError))
    limits = Limits(hours=DailyHours.parse("22-7") if cause == "hours" else None)
    settings = WorkerSettings(directory=tmp_path, invite=None)
    volunteer = runner.VolunteerRunner(settings, limits, lambda: datetime(2027, 1, 9, 12))
    volunteer.files.create_directory()
    with pytest.raises(InterruptedError):
        asyncio.run(asyncio.wait_for(volunteer.run(), 5))
    assert create_worker.call_args.args[0].is_audit_only


@pytest.mark.parametrize(
    ("fields", "expected"),
    [({"may_have_audits": True}, "open audits"), ({"unsaved_hop_count": 20}, "20 hops are unpaid")],
)
def test_drain_says_what_it_could_not_finish(tmp_path, monkeypatch, fields, expected):
    drains, status = run_drain(tmp_path, monkeypatch, [], WorkerProgress(condition="connecting", **fields))
    assert drains == [True] and expected in status


@pytest.mark.parametrize("may_have_audits", [False, True])
def test_evidence_that_a_complete_drain_has_left_is_no_open_audit(tmp_path, monkeypatch, may_have_audits):
    progress = WorkerProgress(condition="draining", may_have_audits=may_have_audits)
    run_drain(tmp_path, monkeypatch, [], progress)
    drains, _ = run_drain(tmp_path, monkeypatch, [Suspension("stop", "low memory", serves_audits=False)], progress)
    assert drains == [True] * may_have_audits
