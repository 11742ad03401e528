from swarmpipe.storage.liveness import LivenessTracker


def observe_silent_peer(tracker, times_s, term=1):
    return [1 in tracker.observe_heartbeats({1: 7}, time_s, term) for time_s in times_s]


def test_new_tracker_waits_the_full_timeout_and_a_heartbeat_revives():
    tracker = LivenessTracker()
    assert observe_silent_peer(tracker, [100, 100.5, 101, 101.5, 102]) == [True] * 4 + [False]
    assert tracker.observe_heartbeats({1: 8}, 102.5, 1) == [1]


def test_paused_observer_needs_four_observations():
    assert observe_silent_peer(LivenessTracker(), [0, 60, 120, 180, 240]) == [True] * 4 + [False]


def test_outages_and_elections_neither_drop_nor_revive():
    tracker = LivenessTracker()
    assert all(observe_silent_peer(tracker, [0, 0.5, 1, 1.5]))
    tracker.record_outage()
    assert observe_silent_peer(tracker, [10]) == [True]
    assert observe_silent_peer(tracker, [11, 11.5], term=2) == [True, False]
    tracker.record_outage()
    assert observe_silent_peer(tracker, [20], term=3) == [False]
