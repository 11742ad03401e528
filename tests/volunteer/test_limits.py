from datetime import datetime

import pytest

from swarmpipe.runtime.errors import UserError
from swarmpipe.volunteer.limits import DailyHours, Limits
from swarmpipe.volunteer.state_files import TrafficMeter
from tests.cli.commands import capture_command

NOON = datetime(2027, 1, 31, 12)


@pytest.mark.parametrize(
    ("text", "expected_hours"),
    [
        ("22:00-02:00", [0, 1, 22, 23]),
        ("9 - 11:30", [9, 10, 11]),
        ("21\N{EN DASH}24", [21, 22, 23]),
        ("0-24", list(range(24))),
    ],
)
def test_hours_include_their_start_and_exclude_their_end(text, expected_hours):
    hours = DailyHours.parse(text)
    assert [hour for hour in range(24) if hours.contains(NOON.replace(hour=hour))] == expected_hours


@pytest.mark.parametrize("text", ["", "9", "9-9", "9pm-7am", "22:60-7", "25-3", "3-24:01"])
def test_invalid_hours_are_refused(text):
    with pytest.raises(UserError, match="such as 22:00-07:30"):
        DailyHours.parse(text)


def test_worker_drains_before_its_allowance_ends_and_stops_at_it():
    limits = Limits(monthly_traffic_bytes=1000)
    assert limits.find_suspension(NOON, 949) is None
    assert [limits.find_suspension(NOON, count).departure for count in (950, 999, 1000)] == ["drain", "drain", "stop"]


def test_usage_above_a_cap_names_the_option():
    limits = Limits(memory_bytes=10, disk_bytes=20)
    limits.check_usage(10, 20)
    with pytest.raises(UserError, match="--max-memory-gb"):
        limits.check_usage(11, 20)
    with pytest.raises(UserError, match="--max-disk-gb"):
        limits.check_usage(10, 21)


def test_traffic_survives_a_restart_and_starts_from_zero_each_month(tmp_path):
    meter = TrafficMeter(tmp_path / "traffic.json")
    meter.add_bytes(NOON, 5)
    meter.add_bytes(NOON, 7)
    meter.save()
    meter = TrafficMeter(tmp_path / "traffic.json")
    assert (meter.get_byte_count(NOON), meter.get_byte_count(datetime(2027, 2, 1))) == (12, 0)


def test_doctor_fails_a_cap_below_the_need_of_a_stage(tmp_path):
    options = ["doctor", "--model", "tiny", "--threads", 1, "--directory", tmp_path / "absent"]
    exit_status, output, errors = capture_command(*options, "--max-memory-gb", 0.01)
    assert exit_status == 1 and "failed checks: memory" in errors
    assert "--max-memory-gb allows 10.0 MB" in output and "GFLOP/s" in output
    assert not list(tmp_path.iterdir())
