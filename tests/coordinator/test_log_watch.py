"""What a process gives up while it cannot follow the log."""

from swarmpipe.coordinator.log_watch import ANNOUNCE_INTERVAL_S, LogWatch, count_silent_polls
from swarmpipe.runtime.timeouts import LAB_TIMEOUT_S
from tests.coordinator.test_lifecycle import create_state

TIMEOUT_POLL_COUNT = round(LAB_TIMEOUT_S / ANNOUNCE_INTERVAL_S) + 1


def test_process_without_a_sign_of_a_quorum_ends_its_sessions_when_it_falls_silent():
    watch = LogWatch(create_state())
    for _ in range(TIMEOUT_POLL_COUNT + 1):
        watch.record_poll(1.0, 5)
        assert watch.is_current == watch.may_serve
    assert not watch.may_serve
    watch.record_poll(2.0, 5)
    assert watch.is_current and watch.may_serve


def test_lagging_process_keeps_its_sessions_until_its_silence_has_moved_its_stages():
    watch, silent_count = LogWatch(state := create_state()), 0
    for entry_count in range(TIMEOUT_POLL_COUNT + count_silent_polls(state) + 2):
        watch.record_poll(1.0, entry_count)
        silent_count += watch.may_serve and not watch.is_current
    assert not watch.may_serve and abs(silent_count - count_silent_polls(state)) <= 1
