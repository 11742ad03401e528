import json
import plistlib
import shlex
import sys

import pytest

from swarmpipe.cli import join
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.invite import Invite, format_invite
from swarmpipe.volunteer import autostart
from swarmpipe.volunteer.state_files import VolunteerFiles
from tests.cli.commands import capture_command, get_error, run_command

INVITE = format_invite(Invite([Contact(1, "127.0.0.1", 1)], bytes(32), bytes(16)))


@pytest.fixture(autouse=True)
def calls_path(tmp_path, monkeypatch):
    """Replace the home directory, and the service managers with programs that record their arguments."""
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.delenv("XDG_CONFIG_HOME", raising=False)
    for name in ("systemctl", "launchctl"):
        (tmp_path / name).write_text(f'#!/bin/sh\necho "$@" >> {tmp_path}/calls\n')
        (tmp_path / name).chmod(0o755)
    return tmp_path / "calls"


@pytest.mark.skipif(sys.platform != "linux", reason="needs systemd's paths")
def test_installed_command_joins_with_the_saved_options(tmp_path, calls_path, monkeypatch):
    run_command("volunteer", "install", INVITE, "--hours=22-7", "--threads=3")
    unit_path, saved_path = (
        tmp_path / ".config/systemd/user/swarmpipe-worker.service",
        tmp_path / ".swarmpipe/volunteer/autostart.json",
    )
    assert calls_path.read_text().endswith("--user enable --now swarmpipe-worker\n")
    assert INVITE not in unit_path.read_text() and saved_path.stat().st_mode & 0o777 == 0o600
    options = json.loads(saved_path.read_text())
    del options["dedicated"]  # as if an earlier release had written the file
    saved_path.write_text(json.dumps(options))

    joins = []
    monkeypatch.setattr(join, "run_worker", joins.append)
    command = shlex.split(unit_path.read_text().partition("ExecStart=")[2].partition("\n")[0])
    assert command[:4] == ["/bin/sh", "-c", 'exec "$$@"', "sh"]
    assert command[4:7] == [sys.executable, "-m", "swarmpipe"]
    assert capture_command(*command[7:]) == (0, "", "")
    (arguments,) = joins
    assert (arguments.invite, arguments.hours, arguments.threads, arguments.dedicated) == (INVITE, "22-7", 3, False)
    assert arguments.directory == tmp_path / ".swarmpipe"

    run_command("volunteer", "uninstall")
    assert not unit_path.exists() and not saved_path.exists()


@pytest.mark.skipif(sys.platform != "linux", reason="needs systemd's paths")
def test_uninstall_works_without_systemctl(tmp_path):
    (tmp_path / "systemctl").unlink()
    assert "by other means" in get_error("volunteer", "install", INVITE)
    run_command("volunteer", "uninstall")
    assert not [*tmp_path.rglob("*.service"), *tmp_path.rglob("autostart.json")]


def test_audits_cannot_be_forfeited_at_every_login(calls_path):
    assert "swarmpipe join" in get_error("volunteer", "install", INVITE, "--forfeit-audits")
    assert not calls_path.exists()


def test_invalid_option_installs_nothing(calls_path):
    assert "22:00-07:30" in get_error("volunteer", "install", INVITE, "--hours=9pm")
    assert not calls_path.exists()


@pytest.mark.skipif(sys.platform == "win32", reason="needs a POSIX shell")
def test_systemd_unit_escapes_the_directory(tmp_path):
    location = autostart.SystemdService(tmp_path / "100% $free").install()
    assert f'"{tmp_path}/100%% $$free"\n' in (tmp_path / location).read_text()


def test_systemd_lets_a_drain_end(tmp_path):
    assert "\nTimeoutStopSec=infinity\n" in (tmp_path / autostart.SystemdService(tmp_path).install()).read_text()


@pytest.mark.skipif(sys.platform == "win32", reason="needs a POSIX shell")
def test_launch_agent_runs_at_login_and_after_a_failure(tmp_path, calls_path):
    service = autostart.LaunchdService(tmp_path / "a & b")
    path = tmp_path / service.install()
    agent = plistlib.loads(path.read_bytes())
    assert agent["ProgramArguments"][-1] == str(tmp_path / "a & b")
    assert agent["RunAtLoad"] and agent["KeepAlive"] == {"SuccessfulExit": False}
    assert calls_path.read_text().endswith(f"load -w {path}\n")
    service.uninstall()
    assert not path.exists()


@pytest.fixture
def starts(monkeypatch):
    """The arguments of each worker that would have started."""
    monkeypatch.setattr(join, "start_worker", (starts := []).append)
    monkeypatch.setattr("swarmpipe.volunteer.launcher.run_current_build", lambda *_: None, raising=False)
    return starts


def test_each_cap_holds_until_a_command_or_the_page_changes_it(tmp_path, starts):
    def get_caps(*command):
        run_command(*command)
        return starts[-1].upload_mbps, starts[-1].monthly_traffic_gb, starts[-1].hours

    files, command = VolunteerFiles(tmp_path / ".swarmpipe"), ("join", INVITE, "--upload-mbps=6")
    run_command("volunteer", "install", INVITE, "--monthly-traffic-gb=100")
    assert get_caps(*command) == (6, 100, None)
    files.caps.write_text(json.dumps(json.loads(files.caps.read_text()) | {"upload_mbps": 3.0, "hours": "9-17"}))
    assert get_caps(*command) == get_caps(*command) == (3, 100, "9-17")
    assert "--upload-mbps=3.0 --monthly-traffic-gb=100.0 --hours=9-17" in run_command(*command)
    assert get_caps("join", INVITE, "--upload-mbps=8", "--hours=none") == (8, 100, None)
    run_command("volunteer", "install", INVITE)
    assert get_caps("volunteer", "run") == (8, 100, None)


def test_caps_that_an_earlier_release_left_in_its_options_hold(tmp_path, starts):
    (files := VolunteerFiles(tmp_path / ".swarmpipe")).create_directory()
    files.autostart.write_text(json.dumps({"invite": INVITE, "hours": "9-17", "monthly_traffic_gb": 500}))
    files.settings.write_text(json.dumps({"hours": None, "monthly_traffic_gb": 100}))
    run_command("join", INVITE)
    assert (starts[0].hours, starts[0].monthly_traffic_gb) == ("9-17", 100)


def test_invite_that_no_lab_confirms_does_not_replace_the_installed_one(tmp_path):
    run_command("volunteer", "install", INVITE)
    content = (path := tmp_path / ".swarmpipe/volunteer/autostart.json").read_bytes()
    for fingerprint, expected in [(bytes(32), "the installed invite stays"), (b"1" * 32, "another run")]:
        invite = format_invite(Invite([Contact(1, "127.0.0.1", 1)], fingerprint, b"1" * 16))
        assert expected in get_error("volunteer", "install", invite)
    assert path.read_bytes() == content


def test_moved_directory_trusts_its_own_root(tmp_path, starts):
    run_command("volunteer", "install", INVITE)
    files = VolunteerFiles(tmp_path / ".swarmpipe")
    options = json.loads(files.autostart.read_text()) | {"auto_update": "/earlier/program/root.json"}
    files.autostart.write_text(json.dumps(options))
    (tmp_path / ".swarmpipe/program").mkdir()
    (root_path := tmp_path / ".swarmpipe/program/root.json").touch()
    run_command("volunteer", "run")
    assert starts[0].auto_update == str(root_path)
