import subprocess
import sys

import pytest

from swarmpipe.runtime.machine import Memory
from swarmpipe.volunteer import yielding
from swarmpipe.volunteer.yielding import NICENESS, MachineSample, OwnerGuard


def list_departures(samples):
    """samples are (time, available bytes of 1,000, worker bytes, is_on_battery)."""
    guard = OwnerGuard()
    suspensions = [
        guard.find_suspension(MachineSample(is_on_battery, Memory(1000, available_bytes), worker_bytes), now)
        for now, available_bytes, worker_bytes, is_on_battery in samples
    ]
    return [suspension and suspension.departure for suspension in suspensions]


def test_worker_drains_on_battery_and_returns_on_mains_power():
    samples = [(0, 500, 300, False), (1, 500, 300, True), (2, 800, 10, False)]
    assert list_departures(samples) == [None, "drain", None]


@pytest.mark.skipif(sys.platform != "linux", reason="needs sysfs")
@pytest.mark.parametrize(
    ("names", "expected"),
    [
        ([], False),
        (["mouse"], False),
        (["battery", "adapter"], False),
        (["battery"], True),
        (["battery", "mouse"], True),
    ],
)
def test_only_the_battery_of_the_machine_counts(tmp_path, monkeypatch, names, expected):
    supplies = {
        "mouse": {"type": "Battery", "scope": "Device", "status": "Discharging", "online": 1},
        "battery": {"type": "Battery", "status": "Discharging"},
        "adapter": {"type": "Mains", "online": 1},
    }
    for name in names:
        (tmp_path / name).mkdir()
        for attribute, value in supplies[name].items():
            (tmp_path / name / attribute).write_text(f"{value}\n")
    monkeypatch.setattr(yielding, "POWER_SUPPLY_DIRECTORY", tmp_path)
    assert yielding.is_on_battery() == expected


def test_brief_memory_pressure_is_ignored():
    samples = [(0, 500, 300, False), (4, 10, 300, False), (5, 60, 300, False), (9, 40, 300, False)]
    assert list_departures(samples) == [None] * 4


def test_worker_returns_only_when_the_memory_that_it_released_fits_again():
    samples = [(0, 500, 300, False), (5, 40, 300, False), (6, 10, 300, False), (7, 330, 10, False), (8, 390, 10, False)]
    assert list_departures(samples) == [None, "drain", "stop", "drain", None]


@pytest.mark.skipif(sys.platform == "win32", reason="Windows has priority classes")
def test_threads_inherit_the_low_priority():
    code = (
        "import os, threading; from swarmpipe.volunteer.yielding import lower_priority; lower_priority(); "
        "threading.Thread(target=lambda: print(os.nice(0))).start()"
    )
    assert int(subprocess.check_output([sys.executable, "-c", code])) >= NICENESS
