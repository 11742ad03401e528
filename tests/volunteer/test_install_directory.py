"""The installer's --directory, and the login service of a directory that has moved."""

import shutil
import sys

import pytest

from tests.cli.commands import get_error, run_command
from tests.volunteer.test_autostart import INVITE
from tests.volunteer.test_installer import read_arguments, run_installer, server  # noqa: F401

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs systemd's paths")


def test_installer_expands_a_tilde_like_the_other_commands(server, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.chdir(tmp_path)
    assert run_installer(server, "INVITE", "--no-auto-update", "--directory=~/worker").returncode == 0
    assert read_arguments(server) == ["volunteer", "install", "--directory", str(server.home / "worker"), "INVITE"]


@pytest.mark.parametrize("words", [["--directory"], ["--dir", "worker"], ["--dir=worker"]])
def test_installer_refuses_an_incomplete_directory_option(server, words):  # noqa: F811
    result = run_installer(server, "INVITE", "--no-auto-update", *words)
    assert result.returncode == 1 and "--directory" in result.stderr and not list(server.home.iterdir())


@pytest.fixture
def old_directory(tmp_path, monkeypatch):
    """It has a login service."""
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.delenv("XDG_CONFIG_HOME", raising=False)
    monkeypatch.setattr("swarmpipe.volunteer.autostart._run_program", lambda *_: None)
    run_command("volunteer", "install", INVITE, "--directory", tmp_path / "old")
    return tmp_path / "old"


def list_service_directories(home):
    return [path.read_text().partition('"\n')[0].rpartition("/")[2] for path in home.rglob("*.service")]


@pytest.mark.parametrize("has_link", [False, True])
@pytest.mark.parametrize(("command", "expected_names"), [(["uninstall"], []), (["install", INVITE], ["new"])])
def test_service_of_the_former_path_is_removed(tmp_path, old_directory, has_link, command, expected_names):
    directory = old_directory.rename(tmp_path / "new")
    if has_link:
        old_directory.symlink_to(directory)
    run_command("volunteer", *command, "--directory", directory)
    assert list_service_directories(tmp_path) == expected_names


def test_service_of_another_installation_at_the_former_path_stays(tmp_path, old_directory):
    run_command("volunteer", "uninstall", "--directory", shutil.copytree(old_directory, tmp_path / "copy"))
    assert list_service_directories(tmp_path) == ["old"]


def test_cap_whose_byte_count_overflows_is_refused(old_directory):
    command = "volunteer", "install", INVITE, "--directory", old_directory
    assert "--max-disk-gb" in get_error(*command, "--max-disk-gb=1e308")


def test_directory_from_another_home_leaves_the_default_service_of_this_home(tmp_path, old_directory, monkeypatch):
    for home in (tmp_path / "other", tmp_path / "own"):
        monkeypatch.setenv("HOME", str(home))
        run_command("volunteer", "install", INVITE, "--directory", home / ".swarmpipe")
    run_command("volunteer", "uninstall", "--directory", (tmp_path / "other/.swarmpipe").rename(tmp_path / "moved"))
    assert list_service_directories(tmp_path / "own") == [".swarmpipe"]


def test_former_target_of_a_linked_default_directory_leaves_the_service_of_the_present_one(tmp_path, old_directory):
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
        (tmp_path / ".swarmpipe").unlink(missing_ok=True)
        (tmp_path / ".swarmpipe").symlink_to(tmp_path / name)
        run_command("volunteer", "install", INVITE, "--directory", tmp_path / ".swarmpipe")
    run_command("volunteer", "uninstall", "--directory", tmp_path / "first")
    assert sorted(list_service_directories(tmp_path)) == ["old", "second"]


@pytest.mark.parametrize("text", ['{"name": "../user/other", "directory": "/absent"}', '{"name": 1, "directory": 2}'])
def test_damaged_record_removes_no_other_service(tmp_path, old_directory, text):
    (other_path := tmp_path / ".config/systemd/user/other.service").touch()
    (old_directory / "volunteer/service.json").write_text(text)
    run_command("volunteer", "uninstall", "--directory", old_directory)
    assert list(tmp_path.rglob("*.service")) == [other_path]
