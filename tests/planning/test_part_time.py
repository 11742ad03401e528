import re

import pytest

from tests.cli.commands import get_error, run_command

COMMAND = ("plan", "--model", "20b", "--gflops", 2000)


def read_plan(*options):
    output = run_command(*COMMAND, *options)
    return [int(re.search(rf"{label} +(\S+)", output)[1].replace(",", "")) for label in ("online", "goodput, tokens/s")]


def test_part_time_workers_count_by_their_hours_less_their_downloads():
    full_time = read_plan("--worker-count", 960)
    part_time = read_plan("--worker-count", 3840, "--hours-per-day", 6)
    assert part_time[0] == full_time[0] == 960
    assert 0.9 < part_time[1] / full_time[1] < 1


def test_traffic_cap_lowers_the_hours_only_if_it_is_reached():
    options = ("--worker-count", 3840, "--hours-per-day", 6)
    assert read_plan(*options, "--monthly-traffic-gb", 50_000) == read_plan(*options)
    monthly_tb = float(re.search(r"up and down, a month +(\S+) TB", run_command(*COMMAND, "--worker-count", 144))[1])
    work_tb = 0.9  # The rest of the cap is for downloads and the drain.
    assert read_plan(*options, "--monthly-traffic-gb", 1000)[0] == pytest.approx(3840 * work_tb / monthly_tb, rel=0.2)


@pytest.mark.parametrize(
    ("options", "expected"),
    [(("--hours-per-day", 25), "above 24"), (("--worker-count", 100, "--hours-per-day", 2), "0 online in a stage")],
)
def test_impossible_swarm_is_refused(options, expected):
    assert expected in get_error(*COMMAND, *options)


@pytest.mark.parametrize(
    ("options", "expected_tb"), [((), 24.2), (("--hours-per-day", 8), 8.0), (("--monthly-traffic-gb", 1200), 1.1)]
)
def test_monthly_traffic_follows_the_hours_and_the_cap(options, expected_tb):
    output = run_command("plan", "--model", "20b", "--gflops", 2400, "--worker-count", 4000, *options)
    assert float(re.search(r"up and down, a month +(\S+) TB", output)[1]) == pytest.approx(expected_tb, rel=0.08)


@pytest.mark.parametrize(
    ("options", "expected"),
    [(("--worker-count", 144), 0.54), (("--worker-count", 9600), 36), (("--replicas", 400, "--hours-per-day", 6), 9)],
)
def test_flags_follow_the_workers_that_are_online(options, expected):
    assert float(re.search(r"flags an hour +(\S+)", run_command(*COMMAND, *options))[1]) == expected
