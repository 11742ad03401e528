from hypothesis import given
from hypothesis import strategies as st

from swarmpipe.worker.pipeline.update_schedule import CloseDurations, get_next_close_time, get_update_period_s


def list_close_times(start_time, last_submit_time, period_s, count):
    times = [start_time]
    for _ in range(count):
        times.append(get_next_close_time(times[-1], times[-1], last_submit_time, period_s))
    return times[1:]


def test_updates_are_evenly_spaced_around_the_cutoff():
    assert list_close_times(0.5, last_submit_time=6.0, period_s=2.0, count=5) == [2.0, 4.0, 6.0, 8.0, 10.0]


@given(st.integers(1, 80), st.integers(1, 40))
def test_no_period_skips_the_update_before_the_cutoff(last_submit_time, period_s):
    times = list_close_times(0, last_submit_time, period_s, count=82)
    assert last_submit_time in times
    assert times == sorted(set(times))


def test_a_late_view_closes_the_update_at_once():
    assert get_next_close_time(now=5.0, previous_close_time=4.5, last_submit_time=4.8, period_s=2.0) == 5.0


def test_the_period_doubles_twice_while_a_save_is_late():
    assert [get_update_period_s(8.0, 4, count) for count in (0, 7, 8, 12, 16)] == [2.0, 2.0, 4.0, 8.0, 8.0]


def test_one_late_admission_counts_for_two_updates_and_a_repeated_one_for_longer():
    durations, estimates = CloseDurations(0.2), []
    for duration_s in (0.2, 3.0, 0.2, 0.2, 2.0, 0.2, 0.2, 0.2):
        durations.add_sample(duration_s)
        estimates.append(durations.estimate_duration_s())
    assert estimates == [0.2, 3.0, 3.0, 0.2, 2.0, 2.0, 2.0, 2.0]
