"""`join --only-when-idle`."""

import subprocess
import sys
import time

import pytest

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.invite import Invite
from swarmpipe.volunteer import runner, yielding
from swarmpipe.volunteer.limits import Limits
from swarmpipe.volunteer.yielding import IDLE_DURATION_S, LOAD_WINDOW_S, LoadGuard, read_other_cpu_seconds
from swarmpipe.worker.settings import WorkerSettings


def list_suspended_times(cpu_count, get_load):
    guard, cpu_seconds, times = LoadGuard(cpu_count), 1e6, []
    for now in range(1000):
        if guard.find_suspension(cpu_seconds, now):
            times.append(now)
        cpu_seconds += get_load(now)
    return times


@pytest.mark.parametrize(("cpu_count", "load"), [(2, 0.6), (32, 1.0)])
def test_sustained_load_suspends_the_worker_until_the_machine_has_been_idle(cpu_count, load):
    times = list_suspended_times(cpu_count, lambda now: load if 100 <= now < 400 else 0.1)
    assert 100 < times[0] <= 100 + 2 * LOAD_WINDOW_S and times == list(range(times[0], times[-1] + 1))
    assert abs(times[-1] - 400 - IDLE_DURATION_S) <= LOAD_WINDOW_S


def test_background_load_and_short_bursts_suspend_nothing():
    assert list_suspended_times(8, lambda now: 4.0 if now % 60 == 0 else 0.3) == []


def test_other_processes_count_as_load():
    initial_seconds = read_other_cpu_seconds()
    subprocess.run([sys.executable, "-c", "import time\nwhile time.process_time() < 0.5: pass"], check=True)
    assert read_other_cpu_seconds() - initial_seconds > 0.3


@pytest.mark.parametrize("needs_idle_machine", [False, True])
def test_runner_drains_under_load_only_with_the_option(tmp_path, monkeypatch, needs_idle_machine):
    monkeypatch.setattr(yielding, "LOAD_WINDOW_S", 1e-9)
    monkeypatch.setattr(runner, "read_other_cpu_seconds", lambda: 100 * time.monotonic())
    settings = WorkerSettings(directory=tmp_path, invite=Invite([Contact(1, "127.0.0.1", 1)], b"", b""))
    volunteer = runner.VolunteerRunner(settings, Limits(needs_idle_machine=needs_idle_machine))
    reasons = [item.reason for _ in range(2) for item in volunteer._list_suspensions() if item.departure == "drain"]
    assert any("other programs" in reason for reason in reasons) == needs_idle_machine
