import itertools
import re
import sys
import threading
from datetime import datetime, timedelta

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.runtime.clock import get_local_time
from swarmpipe.runtime.errors import UserError
from swarmpipe.volunteer.limits import DailyHours, Limits, get_billing_period
from swarmpipe.volunteer.progress import ProgressDisplay
from swarmpipe.volunteer.state_files import TrafficMeter
from swarmpipe.volunteer.suitability import check_work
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


def test_worker_drains_before_its_allowance_ends_and_stops_before_its_cap():
    limits = Limits(monthly_traffic_bytes=1000)
    assert limits.find_suspension(NOON, 949) is None
    suspensions = [limits.find_suspension(NOON, count) for count in (950, 979, 980)]
    assert [(item.departure, item.serves_audits) for item in suspensions] == [*2 * [("drain", True)], ("stop", False)]


@pytest.mark.parametrize(
    ("day", "billing_day", "expected"),
    [
        ("2027-01-14", 15, ("2026-12-15", "2027-01-15")),
        ("2027-01-15", 15, ("2027-01-15", "2027-02-15")),
        ("2027-02-28", 31, ("2027-02-28", "2027-03-31")),
        ("2027-12-31", 1, ("2027-12-01", "2028-01-01")),
    ],
)
def test_billing_period_starts_on_its_day_or_on_the_last_of_a_shorter_month(day, billing_day, expected):
    assert tuple(map(str, get_billing_period(datetime.fromisoformat(day), billing_day))) == expected


def test_cap_is_spread_over_the_period_in_sessions_that_amortize_their_download():
    limits, used_gb, working_days = Limits(monthly_traffic_bytes=1000, billing_day=10), 0, []
    for day in range(31):
        time, session_gb = datetime(2027, 1, 10) + timedelta(day), 0
        while not limits.find_suspension(time, used_gb + session_gb, min(3, session_gb) / max(1, session_gb)):
            session_gb += 1
        used_gb += session_gb
        working_days += [day] * bool(session_gb)
        assert session_gb in (0, 60) or used_gb == 950
    assert used_gb == 950 and working_days[-1] >= 28
    assert max(later - earlier for earlier, later in itertools.pairwise(working_days)) == 2


@pytest.mark.skipif(sys.platform == "win32", reason="needs tzset")
def test_local_time_follows_a_change_of_the_time_zone(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("TZ", "AAA0")
        first_time = get_local_time()
        patch.setenv("TZ", "BBB-9")
        second_time = get_local_time()
    get_local_time()
    assert round((second_time - first_time) / timedelta(hours=1)) == 9


def describe_work(gflops, upload_mbps, **limits):
    config = create_config({"model": "20b", "stage_count": 24})
    findings = check_work(config, 1e9 * gflops, upload_mbps, Limits(**limits))
    return {finding.subject: f"{finding.level}: {finding.text}" for finding in findings}


def read_credit(findings):
    return int(re.match(r"ok: about (\S+) a day", findings["credit"])[1].replace(",", ""))


def test_doctor_says_what_the_caps_on_upload_and_traffic_allow():
    assert [text[:4] for text in describe_work(2000, 1.5).values()] == ["fail"]
    assert describe_work(2000, None, monthly_traffic_bytes=1e9)["traffic"].startswith("fail")
    capped = describe_work(2000, None, monthly_traffic_bytes=1e12)
    assert all(text.startswith("ok") for text in capped.values()) and "--monthly-traffic-gb" in capped["credit"]
    monthly_gb, hours = map(float, re.search(r"about (\S+) GB a month .* in (\S+) hours", capped["traffic"]).groups())
    assert 20 < hours < 100 and 850 < monthly_gb < 1000


def test_doctor_accepts_a_thin_uplink_and_names_the_limit():
    thin, slow, fast = describe_work(2000, 10), describe_work(800, 40), describe_work(25_000, 100)
    assert all(text.startswith("ok") for text in thin.values())
    assert "the uplink" in thin["credit"] and "speed" in slow["credit"] and "the uplink" in fast["credit"]
    assert read_credit(slow) == pytest.approx(86_400 / 14, rel=0.25)  # a hop takes about 14 s
    assert 0 < read_credit(thin) < read_credit(slow) < read_credit(fast) / 5
    part_time = describe_work(800, 40, hours=DailyHours.parse("22-4"))
    assert read_credit(part_time) == pytest.approx(read_credit(slow) / 4, abs=1)


def test_blocked_output_does_not_block_the_caller(monkeypatch):
    is_released, lines = threading.Event(), []
    display = ProgressDisplay()
    monkeypatch.setattr(display, "_log_lines", lambda new_lines: is_released.wait(60) and lines.extend(new_lines))
    display.show_lines(["first"])
    display.show_lines(["skipped"])
    is_released.set()
    display.close(["last"])
    assert lines == ["first", "last"]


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


def test_new_billing_day_keeps_the_traffic_of_its_period(tmp_path):
    (path := tmp_path / "traffic.json").write_text('{"format_version": 1, "byte_counts": {"2026-11": 3}}')
    meter = TrafficMeter(path, billing_day=1)
    meter.add_bytes(datetime(2027, 1, 9), 5)
    meter.save()
    assert meter.get_byte_count(datetime(2026, 11, 30)) == 3
    meter = TrafficMeter(path, billing_day=20)
    assert [meter.get_byte_count(datetime(2027, 1, day)) for day in (9, 20)] == [5, 0]


def test_doctor_fails_a_cap_below_the_need_of_a_stage(tmp_path):
    options = ["doctor", "--model", "tiny", "--threads", 1, "--directory", tmp_path / "absent"]
    exit_status, output, errors = capture_command(*options, "--max-memory-gb", 0.01)
    assert exit_status == 1 and "failed checks: memory" in errors
    assert "--max-memory-gb allows 10.0 MB" in output and "GFLOP/s" in output
    assert not list(tmp_path.iterdir())


def test_doctor_fails_a_directory_that_cannot_be_written(tmp_path):
    (file_path := tmp_path / "file").touch()
    exit_status, output, errors = capture_command("doctor", "--model=tiny", "--threads=1", "--directory", file_path)
    assert exit_status == 1 and "failed checks: disk" in errors and f"cannot write to {file_path}" in output
