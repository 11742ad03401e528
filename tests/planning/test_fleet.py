"""`plan --fleet`"""

import re
from pathlib import Path

import pytest

from tests.cli.commands import get_error, run_command

FLEET = """
[[profiles]]
fraction = 0.1
gflops = 24000
upload_mbps = 100
[[profiles]]
fraction = 0.4
gflops = 800
[[profiles]]
fraction = 0.2
gflops = 800
hours_per_day = 6
[[profiles]]
fraction = 0.2
gflops = 2400
monthly_traffic_gb = 1200
[[profiles]]
fraction = 0.1
gflops = 2400
upload_mbps = 10
"""


def write_fleet(directory, text):
    (path := directory / "fleet.toml").write_text(text)
    return path


def read_number(output, label):
    return float(re.search(rf"{label} +(\S+)", output)[1].replace(",", ""))


def test_each_profile_has_its_own_limit_hours_and_credit(tmp_path):
    output = run_command("plan", "--fleet", write_fleet(tmp_path, FLEET), "--worker-count", 4800)
    rows = [re.split(r"\s{2,}", line.strip()) for line in output.splitlines()[-5:]]
    hours, credits = ([float(row[index].replace(",", "")) for row in rows] for index in (4, 5))
    assert [row[-1] for row in rows] == ["upload", "compute", "compute", "traffic cap", "upload"]
    assert hours[:3] == [24, 24, 6] and rows[3][-2] == "1.1 TB"
    assert credits[2] == pytest.approx(credits[1] / 4, abs=1)
    fractions = (0.1, 0.4, 0.2, 0.2, 0.1)
    online_count = 4800 * sum(map(float.__mul__, fractions, hours)) / 24
    assert read_number(output, "workers online") == pytest.approx(online_count, rel=0.01)
    tokens_per_s = 4800 / 24 * sum(map(float.__mul__, fractions, credits)) * 2048 / 86_400
    assert read_number(output, "goodput, tokens/s") == pytest.approx(tokens_per_s, rel=0.06)


def test_fleet_of_one_profile_equals_the_options(tmp_path):
    path = write_fleet(tmp_path, "[[profiles]]\ngflops = 1500\nupload_mbps = 30\n")
    outputs = [
        run_command("plan", "--model", "20b", *options)
        for options in (("--fleet", path), ("--gflops", 1500, "--upload-mbps", 30))
    ]
    assert len({read_number(output, "goodput, tokens/s") for output in outputs}) == 1


def test_scenario_is_its_own_fleet():
    output = run_command("plan", "--fleet", Path(__file__).parents[2] / "scenarios" / "emulated_fleet.toml")
    assert read_number(output, "workers online") == 80 and "credit a day" in output


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("seed = 1", "profiles"),
        ("[[profiles]]\nfraction = 0.5", "sum to 0.5"),
        ("[[profiles]]\nflops = 5", "flops"),
        ("[[profiles]]\nhours_per_day = 25", "hours_per_day"),
        ("[[profiles", "fleet.toml"),
    ],
)
def test_invalid_fleet_is_refused(tmp_path, text, expected):
    assert expected in get_error("plan", "--fleet", write_fleet(tmp_path, text))
