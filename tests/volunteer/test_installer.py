"""install.sh, piped into a shell as the signup page shows it."""

import fcntl
import os
import pty
import shutil
import subprocess
import termios

import pytest

from tests.volunteer.releases import ReleaseServer


@pytest.fixture
def server(tmp_path, monkeypatch):
    (home := tmp_path / "Zoë's $home").mkdir()
    monkeypatch.setenv("HOME", str(home))
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/sync").symlink_to(shutil.which("true"))  # The real one waits for the writes of all other tests.
    monkeypatch.setenv("PATH", f"{tmp_path / 'bin'}:{os.environ['PATH']}")
    with ReleaseServer(tmp_path) as server:
        server.home, server.signed_directory = home, server.publish_release("2.0")
        yield server


def run_installer(server, *words, answers=None):
    """Without answers, it has no terminal."""
    controller, terminal = pty.openpty()
    os.write(controller, answers or b"")
    try:
        return subprocess.run(
            ["sh", "-c", f'curl -fsSL {server.url}/install.sh | sh -s -- "$@"', "sh", *words],
            capture_output=True,
            text=True,
            start_new_session=True,
            preexec_fn=answers and (lambda: fcntl.ioctl(terminal, termios.TIOCSCTTY, 0)),
            timeout=60,
        )
    finally:
        os.close(controller), os.close(terminal)


def read_arguments(server):
    """Return what followed `-I -m swarmpipe` in the latest command."""
    return (server.home / "arguments").read_text().splitlines()[3:]


@pytest.mark.parametrize(("answers", "has_consent"), [(b"\nmaybe\nYes\n", True), (b"n\n", False)])
def test_updates_need_the_consent_of_the_volunteer(server, answers, has_consent):
    result, directory = run_installer(server, "INVITE", "--hours", "22-7", answers=answers), server.home / ".swarmpipe"
    assert result.returncode == 0, result.stderr
    expected = ["volunteer", "install", "--directory", str(directory), "INVITE", "--hours", "22-7"]
    assert read_arguments(server) == expected + ["--auto-update", f"{directory}/program/root.json"] * has_consent
    assert (directory / "program/root.json").read_bytes() == server.root_path.read_bytes()
    assert directory.stat().st_mode & 0o777 == 0o700
    subprocess.run([server.home / ".local/bin/swarmpipe", "volunteer", "open"], check=True)
    assert read_arguments(server) == ["volunteer", "open"]


def test_installer_without_a_terminal_assumes_no_answer(server):
    result = run_installer(server, "INVITE")
    assert result.returncode == 1 and "--no-auto-update" in result.stderr and not list(server.home.iterdir())


@pytest.mark.parametrize("is_joined", [False, True])
def test_directory_and_foreground(server, is_joined):
    directory = server.home / "other disk"
    option = [f"--directory={directory}"] if is_joined else ["--directory", str(directory)]
    for _ in range(2):
        assert run_installer(server, *option, "INVITE", "--foreground", "--no-auto-update").returncode == 0
    assert read_arguments(server) == ["join", "--directory", str(directory), "INVITE"]


def test_altered_build_installs_nothing(server):
    (path,) = server.signed_directory.glob("*.tar.gz")
    path.write_bytes(path.read_bytes() + b"\0")
    result = run_installer(server, "INVITE", "--auto-update")
    assert result.returncode == 1 and "another SHA-256" in result.stderr
    assert not [path for path in server.home.rglob("*") if path.is_file()]


def test_command_follows_a_moved_directory(server):
    assert run_installer(server, "INVITE", "--auto-update").returncode == 0
    directory = (server.home / ".swarmpipe").rename(server.home / "other disk")
    (server.home / "link").symlink_to("other disk/program/swarmpipe")
    for command in (directory / "program/swarmpipe", server.home / "link"):
        subprocess.run([command, "volunteer", command.name], check=True)
        assert read_arguments(server) == ["volunteer", command.name]


def test_installer_replaces_another_build_of_its_version(server):
    assert run_installer(server, "INVITE", "--auto-update").returncode == 0
    server.publish_release("2.0", worker="echo corrected")
    assert run_installer(server, "INVITE", "--auto-update").returncode == 0
    (build,) = (server.home / ".swarmpipe/program/builds").iterdir()
    assert "corrected" in (build / "bin/python3").read_text()


@pytest.mark.parametrize("fault", ["kill -HUP $PPID", "kill -TERM $PPID", "false"])
def test_installer_that_ends_between_its_renames_keeps_the_installed_build(server, monkeypatch, fault):
    assert run_installer(server, "INVITE", "--auto-update").returncode == 0
    script = f'#!/bin/sh\n{shutil.which("mv")} "$@" && case $2 in */replaced) {fault} ;; esac\n'
    (path := server.home / "mv").write_text(script), path.chmod(0o755)
    monkeypatch.setenv("PATH", f"{server.home}:{os.environ['PATH']}")
    assert run_installer(server, "INVITE", "--auto-update").returncode == 1
    subprocess.run([server.home / ".local/bin/swarmpipe", "volunteer", "open"], check=True)
    assert read_arguments(server) == ["volunteer", "open"]
