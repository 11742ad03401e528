import json
import plistlib
import shlex
import subprocess
import sys
from types import SimpleNamespace

import pytest

from swarmpipe.cli import join
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.invite import Invite, format_invite
from swarmpipe.volunteer import autostart, builds
from swarmpipe.volunteer.saved_caps import read_saved_caps, save_page_caps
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
    assert command[4:8] == [sys.executable, "-P", "-m", "swarmpipe"]
    assert capture_command(*command[8:]) == (0, "", "")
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


@pytest.mark.parametrize("command", [("join",), ("volunteer", "install")])
@pytest.mark.parametrize("page_caps", [(None, None), (500.0, None)])
def test_repeated_option_tightens_a_cap_that_the_page_has_loosened(tmp_path, starts, command, page_caps):
    files, names = VolunteerFiles(tmp_path / ".swarmpipe"), ("monthly_traffic_gb", "hours", "only_when_idle")
    command = (*command, INVITE, "--monthly-traffic-gb=100", "--hours=22-7", "--only-when-idle")
    run_command(*command)
    save_page_caps(files, dict(zip(names, (*page_caps, False), strict=True)))
    run_command(*command)
    assert [read_saved_caps(files)[name] for name in names] == [100, "22-7", True]


def test_build_of_the_login_service_stays_after_a_link_has_replaced_its_directory(tmp_path, monkeypatch):
    directory = tmp_path / "worker"
    for version in ("100.0", "101.0", "102.0", "103.0"):
        (directory / "program/builds" / version).mkdir(parents=True)
    for version in ("100.0", "101.0"):
        with monkeypatch.context() as patch:
            patch.setattr(builds, "get_package_version", lambda _, version=version: version)
            patch.setattr("sys.executable", f"{directory}/program/builds/{version}/bin/python3")
            run_command("volunteer", "install", INVITE, "--directory", directory)
    directory.symlink_to(directory.rename(tmp_path / "larger disk"))
    monkeypatch.setattr(builds, "read_root", lambda _: (b"", ""))
    build_directory = builds.BuildDirectory(directory, directory)
    build_directory.confirm_build(build_directory.get_build("103.0"), build_directory.get_build("102.0"))
    assert sorted(path.name for path in directory.glob("program/builds/*")) == ["101.0", "102.0", "103.0"]


@pytest.mark.parametrize(("cap_gb", "expected_gb"), [(0.1, 4), (2, 2)])
def test_failed_join_keeps_no_cap_below_the_need_of_a_stage(tmp_path, starts, monkeypatch, cap_gb, expected_gb):
    run_command("join", INVITE, "--max-memory-gb=4")
    (files := VolunteerFiles(tmp_path / ".swarmpipe")).min_caps.write_text('{"max_memory_gb": 1}')
    incarnations = iter([1, 2])  # The run accepts the start.
    monkeypatch.setattr("swarmpipe.volunteer.saved_caps._read_incarnation", lambda _: next(incarnations))
    monkeypatch.setattr(join, "start_worker", lambda _: 1)
    assert capture_command("join", INVITE, f"--max-memory-gb={cap_gb}")[0] == 1
    assert read_saved_caps(files)["max_memory_gb"] == expected_gb


def test_first_restart_after_an_update_keeps_the_cap_of_the_page(tmp_path, starts, monkeypatch):
    (files := VolunteerFiles(tmp_path / ".swarmpipe")).create_directory()
    launcher = SimpleNamespace(options={"invite": INVITE, "monthly_traffic_gb": 500.0})  # of release 0.6.0
    monkeypatch.setattr("swarmpipe.volunteer.launcher_input.LauncherInput", lambda: launcher)
    monkeypatch.setattr(join, "run_worker", lambda *_: None)
    run_command("volunteer", "run", "--launched")
    save_page_caps(files, {"monthly_traffic_gb": 100.0})
    run_command("join", INVITE, "--monthly-traffic-gb=500")
    assert starts[0].monthly_traffic_gb == 100


def test_login_service_imports_nothing_from_its_working_directory(tmp_path):
    (tmp_path / "argparse.py").write_text('open("imported", "w").close()\n')
    command = [sys.executable, *autostart.SystemdService(tmp_path / "worker").arguments, "--help"]
    subprocess.run(command, cwd=tmp_path, capture_output=True)
    assert not (tmp_path / "imported").exists()
