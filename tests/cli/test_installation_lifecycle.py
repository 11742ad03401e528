"""The installer, the login service and the launcher as processes, against a real coordinator without training."""

import contextlib
import io
import json
import os
import random
import shlex
import signal
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.invite import Invite, format_invite
from swarmpipe.protocol.releases import COMMAND_SCRIPT
from swarmpipe.volunteer.builds import get_platform
from swarmpipe.volunteer.state_files import VolunteerFiles, read_optional_text
from tests.cli.commands import run_command
from tests.cli.deployment import Deployment, wait_until
from tests.volunteer.releases import ReleaseServer

pytestmark = pytest.mark.swarm

OPTIONS = ["--threads=1", "--dedicated", "--no-port-mapping", "--listen-host=127.0.0.1"]


def publish_build(server, version, *options):
    """Return its label, which differs for each call."""
    label = str(len(list(server.directory.glob("build-*"))))
    command = shlex.join([sys.executable, str(Path(__file__).with_name("emulated_build.py")), version, label])
    script = f'#!/bin/sh\nexec {command} "$0" "$@"\n'.encode()
    (directory := server.directory / f"build-{label}").mkdir()
    with tarfile.open(directory / f"swarmpipe-{version}-{get_platform()}.tar.gz", "w:gz") as archive:
        member = tarfile.TarInfo("bin/python3")
        member.size, member.mode = len(script), 0o755
        archive.addfile(member, io.BytesIO(script))
    sign_build(server, label, *options)
    return label


def sign_build(server, label, *options):
    directory = server.directory / f"build-{label}"
    run_command("admin", "sign-release", directory, "--key", server.key, "--spread-minutes=0", *options)
    server.serve_release(directory / "signed")


class Machine:
    def __init__(self, run, server, other_server, home):
        self.run, self.server, self.other_server, self.home = run, server, other_server, home
        self.directory = home / ".swarmpipe"
        self.files, self.command = VolunteerFiles(self.directory), self.directory / "program/swarmpipe"
        self.invite, self.other_invite = run.create_invite("ada"), run.create_invite("eve")
        self.service, self.major, self.cap_gb = None, 100, 100
        self.label = publish_build(server, "100.0")
        publish_build(other_server, "900.0")

    def run_installer(self, server, *words):
        command = ["sh", "-c", f'curl -fsSL {server.url}/install.sh | sh -s -- "$@"', "sh", *words, *OPTIONS]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)

    def read_installation(self):
        """Return every file that decides what starts."""
        paths = [*self.directory.glob("program/*"), *self.directory.glob("program/builds/*/bin/*")]
        paths += [*self.home.rglob("*.service"), self.files.autostart, self.files.caps]
        return {path: path.read_bytes() for path in paths if path.is_file() and path.name != ".lock"}

    def start_service(self):
        if self.service is None:
            (unit,) = self.home.rglob("*.service")
            command = shlex.split(unit.read_text().partition("ExecStart=")[2].partition("\n")[0].replace("$$", "$"))
            self.files.status.unlink(missing_ok=True)
            self.service = subprocess.Popen(command, start_new_session=True)

    def kill_service(self):
        if self.service is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.service.pid, signal.SIGKILL)
            self.service.wait()
            self.service = None

    def wait_for_work(self):
        def is_working():
            assert self.service.poll() is None, self.files.error_log.read_text()
            status, version = self.files.read_status(), f"{self.major}.0"
            is_confirmed = read_optional_text(self.directory / "program/current") == version
            return is_confirmed and status.release == version and status.hop_count

        self.start_service()
        wait_until(is_working, lambda: self.files.error_log.read_text())
        assert (self.directory / "label").read_text() == self.label
        assert json.loads(self.files.settings.read_text())["monthly_traffic_gb"] == self.cap_gb

    def publish_update(self):
        self.major += 1
        self.label = publish_build(self.server, f"{self.major}.0")

    def withdraw_staged_release(self):
        self.wait_for_work()
        publish_build(self.server, f"{self.major + 1}.0", "--at-step=1000")
        wait_until(lambda: f"{self.major + 1}.0 is ready" in read_optional_text(self.files.update_notice))
        self.kill_service()
        sign_build(self.server, self.label)

    def rotate_key(self):
        key = self.server.key.with_name(f"{self.server.key.name}+")
        run_command("admin", "new-release-key", key, "--url", self.server.url, "--previous", self.server.key)
        self.server.key = key
        self.publish_update()

    def repeat_installer(self):
        self.kill_service()
        result = self.run_installer(self.server, self.invite, "--auto-update")
        assert result.returncode == 0, result.stderr

    def install_with_new_cap(self):
        self.kill_service()
        self.cap_gb += 1
        options = ["--auto-update", self.directory / "program/root.json", f"--monthly-traffic-gb={self.cap_gb}"]
        subprocess.run([self.command, "volunteer", "install", self.invite, *OPTIONS, *options], check=True)

    def run_refused_commands(self):
        self.wait_for_work()
        expected, cap = self.read_installation(), "--monthly-traffic-gb=none"
        foreign_invite = format_invite(Invite([Contact(1, "127.0.0.1", self.run.port)], bytes(32), bytes(16)))
        assert "running" in self.run_installer(self.other_server, self.invite, "--no-auto-update", cap).stderr
        self.kill_service()
        for words, message in [
            ([foreign_invite], "another run"),
            ([self.other_invite], "earns for account"),
            ([self.other_invite, "--foreground"], "earns for account"),
            ([self.invite, "--max-memory-gb=0.001"], "cannot hold a stage"),
        ]:
            result = self.run_installer(self.other_server, *words, "--no-auto-update", cap)
            assert result.returncode == 1 and message in result.stderr, result.stderr
        assert subprocess.run([self.command, "join", self.other_invite, *OPTIONS, cap]).returncode == 1
        assert self.read_installation() == expected


@pytest.fixture
def machine(tmp_path, dataset, monkeypatch):
    for name in ("home", "server", "other", "bin"):
        (tmp_path / name).mkdir()
    for name in ("systemctl", "sync"):  # The real sync waits for the writes of all other tests.
        (tmp_path / "bin" / name).write_text("#!/bin/sh\n"), (tmp_path / "bin" / name).chmod(0o755)
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.setenv("PATH", f"{tmp_path / 'bin'}:{os.environ['PATH']}")
    monkeypatch.delenv("XDG_CONFIG_HOME", raising=False)
    with (
        ReleaseServer(tmp_path / "server") as server,
        ReleaseServer(tmp_path / "other") as other_server,
        Deployment(tmp_path, dataset) as run,
    ):
        run.start_without_referee("coordinator-0", "relay-0")
        run.callback((machine := Machine(run, server, other_server, tmp_path / "home")).kill_service)
        yield machine


@pytest.mark.parametrize("seed", [0, 1])
def test_machine_ends_with_the_signed_build_and_its_caps(machine, seed):
    result = machine.run_installer(machine.server, machine.invite, "--auto-update", "--monthly-traffic-gb=100")
    assert result.returncode == 0, result.stderr
    actions = [machine.publish_update, machine.wait_for_work, machine.kill_service, machine.start_service] * 2
    actions += [machine.withdraw_staged_release, machine.rotate_key, machine.run_refused_commands]
    actions += [machine.repeat_installer, machine.install_with_new_cap]
    random.Random(seed).shuffle(actions)
    for action in [*actions, machine.publish_update, machine.wait_for_work, machine.kill_service]:
        print(action.__name__)
        action()
    machine.wait_for_work()


def test_refused_installer_leaves_no_file_and_an_update_fits_the_disk_cap(machine):
    assert machine.run_installer(machine.server, "mistyped", "--auto-update").returncode == 1
    assert not list(machine.home.iterdir())
    caps = ["--monthly-traffic-gb=100", "--max-disk-gb=0.25"]
    assert machine.run_installer(machine.server, machine.invite, "--auto-update", *caps).returncode == 0
    machine.command.write_text("#!/bin/sh\nexit 1\n")  # stands for the command of an earlier installer
    with (machine.directory / "program/builds/100.0/padding").open("wb") as file:
        file.truncate(300_000_000)
    machine.publish_update()
    machine.wait_for_work()
    assert machine.command.read_text() == COMMAND_SCRIPT and os.access(machine.command, os.X_OK)
    assert machine.files.measure_data() < 250e6 and machine.files.read_status().state == "waiting"
