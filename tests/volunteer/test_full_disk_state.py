"""On a full disk no file can be created, but the existing ones can be overwritten."""

import errno
import os
import time
from datetime import datetime
from unittest import mock

from swarmpipe.storage import files
from swarmpipe.volunteer.state_files import TrafficMeter, VolunteerFiles
from tests.cli.commands import run_command


def test_traffic_count_outlasts_a_restart_on_a_full_disk(tmp_path, monkeypatch):
    path, date = tmp_path / "traffic.json", datetime(2026, 1, 15)
    meter = TrafficMeter(path)
    meter.save()
    monkeypatch.setattr(files, "write_file", mock.Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
    meter.add_bytes(date, 4_000_000)
    meter.save()
    assert TrafficMeter(path).get_byte_count(date) == 4_000_000


def test_status_says_that_the_state_of_a_running_worker_is_old(tmp_path):
    volunteer = VolunteerFiles(tmp_path)
    with volunteer.acquire_lock():
        volunteer.progress.write_text("state    working")
        os.utime(volunteer.progress, (time.time() - 120,) * 2)
        assert "has not recorded its state" in run_command("volunteer", "status", "--directory", tmp_path)
