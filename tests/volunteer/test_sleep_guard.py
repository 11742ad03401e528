import contextlib

from swarmpipe.volunteer import sleep_guard
from swarmpipe.worker.process import WorkerProgress


def test_sleep_is_prevented_only_while_the_worker_can_earn(monkeypatch):
    inhibitors = []

    @contextlib.contextmanager
    def inhibit_sleep(on_fail):
        inhibitors.append(on_fail)
        yield
        inhibitors.pop()

    monkeypatch.setattr(sleep_guard.keep, "running", inhibit_sleep)
    guard, timeout_s = sleep_guard.SleepGuard(), sleep_guard.OUTAGE_TIMEOUT_S
    for now, condition, is_paused, hop_count, expected_count in [
        (0, "connecting", False, 0, 0),
        (1, "working", False, 0, 1),
        (timeout_s, "connecting", False, 0, 1),
        (timeout_s + 2, "connecting", False, 0, 0),
        (timeout_s + 3, "paused", True, 5, 1),
        (timeout_s + 4, "paused", True, 0, 0),
        (timeout_s + 5, "paused", False, 0, 1),
    ]:
        guard.update_inhibitor(WorkerProgress(condition=condition, unsaved_hop_count=hop_count), is_paused, now)
        assert len(inhibitors) == expected_count, now
    guard.release_inhibitor()
    assert not inhibitors
