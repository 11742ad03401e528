"""A build is its signed hash: which files a launcher starts, keeps and deletes. The builds are shell scripts."""

import json
import platform
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from swarmpipe.runtime.clock import get_local_time
from swarmpipe.runtime.errors import UserError
from swarmpipe.volunteer import autostart, launcher
from swarmpipe.volunteer.builds import Build, BuildDirectory
from swarmpipe.volunteer.limits import Limits
from swarmpipe.volunteer.runner import VolunteerRunner
from swarmpipe.volunteer.state_files import TrafficMeter, VolunteerFiles
from swarmpipe.worker.settings import WorkerSettings
from tests.cli.commands import run_command
from tests.cli.deployment import wait_until
from tests.volunteer.releases import QuietHandler, ReleaseServer

RUNNING = Build("1.9", Path())
REAL_MACHINE = platform.machine


@pytest.fixture
def server(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.delenv("XDG_CONFIG_HOME", raising=False)
    with ReleaseServer(tmp_path) as server:
        server.files = VolunteerFiles(tmp_path / "worker")
        server.files.create_directory()
        yield server


def open_builds(server):
    return BuildDirectory(server.directory / "worker", server.root_path)


def list_builds(server):
    return sorted(path.name for path in server.directory.glob("worker/program/builds/*"))


def read_build(server, version):
    return (server.directory / f"worker/program/builds/{version}/bin/python3").read_text()


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_key_replaced", [False, True])
def test_staged_build_is_replaced_by_the_signed_one_of_its_version(server, is_restarted, is_key_replaced):
    server.publish_release("100.0", worker="echo withdrawn")
    (builds := open_builds(server)).stage_release(RUNNING)
    if key := is_key_replaced and server.directory / "successor":
        run_command("admin", "new-release-key", key, "--url", server.url, "--previous", server.key)
    server.publish_release("100.0", key=key, worker="echo corrected")
    assert (open_builds(server) if is_restarted else builds).stage_release(RUNNING).version == "100.0"
    assert "corrected" in read_build(server, "100.0")


def test_failed_self_test_does_not_block_the_corrected_build(server):
    server.publish_release("100.0", self_test="exit 1")
    with pytest.raises(UserError, match="self-test"):
        (builds := open_builds(server)).stage_release(RUNNING)
    server.publish_release("100.0")
    assert builds.stage_release(RUNNING).version == "100.0"


def test_directory_without_a_manifest_is_not_taken_for_the_build(server):
    (path := server.directory / "worker/program/builds/100.0/bin/python3").parent.mkdir(parents=True)
    path.write_text("#!/bin/sh\necho 100.0\n"), path.chmod(0o755)
    server.publish_release("100.0", worker="echo signed")
    open_builds(server).stage_release(RUNNING)
    assert "signed" in read_build(server, "100.0")


def test_withdrawn_build_is_deleted(server):
    server.publish_release("100.0")
    (builds := open_builds(server)).stage_release(RUNNING)
    server.publish_release("1.9")
    assert builds.stage_release(RUNNING) is None and not list_builds(server)


@pytest.mark.parametrize("service_type", [autostart.SystemdService, autostart.LaunchdService])
def test_build_of_the_login_service_is_never_deleted(server, monkeypatch, service_type):
    builds, service = open_builds(server), service_type(server.directory / "worker")
    for version in ("100.0", "100.0.1", "101.0", "102.0", "103.0"):
        (builds.path / "builds" / version).mkdir(parents=True)
    monkeypatch.setattr("swarmpipe.volunteer.builds.create_service", service_type, raising=False)
    with monkeypatch.context() as patch:
        patch.setattr("sys.executable", str(builds.get_build("100.0.1").python))
        patch.setattr("subprocess.run", lambda *_, **__: autostart.subprocess.CompletedProcess([], 0))
        service.install()
    builds.confirm_build(builds.get_build("103.0"), builds.get_build("102.0"))
    assert list_builds(server) == ["100.0.1", "102.0", "103.0"]


def test_content_encoding_of_a_build_is_ignored(server, monkeypatch):
    def end_headers(handler, end_headers=QuietHandler.end_headers):
        if handler.path.endswith(".gz"):
            handler.send_header("Content-Encoding", "gzip")
        end_headers(handler)

    monkeypatch.setattr(QuietHandler, "end_headers", end_headers)
    server.publish_release("100.0")
    assert open_builds(server).stage_release(RUNNING).version == "100.0"


def test_update_counts_against_the_monthly_cap_and_waits_for_it(server):
    (path,) = server.publish_release("100.0", worker=f": {random.Random(0).randbytes(400_000).hex()}").glob("*.gz")
    build_bytes = path.stat().st_size
    server.files.caps.write_text(json.dumps({"monthly_traffic_gb": 2 * build_bytes / 1e9}))
    (meter := TrafficMeter(server.files.traffic)).add_bytes(get_local_time(), build_bytes)
    meter.save()
    with pytest.raises(UserError, match="wait for the next month"):
        open_builds(server).stage_release(RUNNING)
    server.files.traffic.unlink()
    assert open_builds(server).stage_release(RUNNING).version == "100.0"
    settings = WorkerSettings(directory=server.directory / "worker", invite=None)
    assert VolunteerRunner(settings, Limits(monthly_traffic_bytes=build_bytes))._is_traffic_spent()


def create_worker(label, **status):
    """Return a worker that records its start and status, and exits once it is asked to and `blocked` is absent."""
    return f"""read -r options
echo '{json.dumps(status)}' >"$directory/volunteer/status.json"
echo {label} >>"$directory/starts"
read -r request
touch "$directory/draining"
while [ -e "$directory/blocked" ]; do sleep 0.05; done"""


class Machine:
    """A launcher whose current build is 50.0."""

    def __init__(self, server):
        self.directory, self.files = server.directory / "worker", server.files

    def wait_for_starts(self, *labels):
        path = self.directory / "starts"
        wait_until(lambda: path.exists() and len(path.read_text().split()) >= len(labels), self.read_notice)
        assert path.read_text().split() == list(labels)

    def read_notice(self):
        return self.files.update_notice.read_text() if self.files.update_notice.exists() else ""

    def wait_for_notice(self, text):
        wait_until(lambda: text in self.read_notice(), self.read_notice)

    def set_status(self, **status):
        self.files.status.write_text(json.dumps(status))


@pytest.fixture
def machine(server, monkeypatch):
    for name in ("POLL_INTERVAL_S", "CHECK_INTERVAL_S", "OUTDATED_CHECK_INTERVAL_S"):
        monkeypatch.setattr(launcher, name, 0.05)
    monkeypatch.setattr(launcher.Launcher, "_install_signal_handlers", lambda _: None)
    server.publish_release("50.0", worker=create_worker("old", hop_count=1))
    (builds := open_builds(server)).stage_release(RUNNING)
    (builds.path / "current").write_text("50.0")
    machine, instance = Machine(server), launcher.Launcher(server.directory / "worker", builds, b"{}")
    with ThreadPoolExecutor(1) as executor:
        exit_status = executor.submit(instance.run)
        try:
            machine.wait_for_starts("old")
            yield machine
        finally:
            (machine.directory / "blocked").unlink(missing_ok=True)
            instance._is_stopping = True
        exit_status.result()


@pytest.mark.parametrize("fault", ["missing", "self-test", "platform"])
def test_replaced_release_is_dropped_even_if_its_successor_is_unusable(server, machine, fault, monkeypatch):
    server.publish_release("100.0", "--at-step=9", worker=create_worker("replaced"))
    machine.wait_for_notice("100.0 is ready")
    if fault == "platform":
        monkeypatch.setattr("platform.machine", lambda: "other")
    directory = server.sign_release("101.0", "--at-step=9", self_test="exit 1")
    monkeypatch.setattr("platform.machine", REAL_MACHINE)
    if fault == "missing":
        next(directory.glob("*.gz")).unlink()
    server.serve_release(directory)
    machine.wait_for_notice("101.0")
    machine.set_status(step=9)
    assert "100.0" not in list_builds(server)
    server.publish_release("102.0", "--at-step=9", worker=create_worker("new"))
    machine.wait_for_starts("old", "new")


@pytest.mark.parametrize("fault", ["withdrawal", "outage", "damage"])
def test_release_is_verified_again_after_the_drain(server, machine, monkeypatch, fault):
    (machine.directory / "blocked").touch()
    server.publish_release("100.0", worker=create_worker("new", hop_count=1))
    wait_until((machine.directory / "draining").exists)
    monkeypatch.setattr(launcher, "CHECK_INTERVAL_S", 3600)
    wait_until(lambda: not any("_run_check" in thread.name for thread in threading.enumerate()))
    if fault == "damage":
        path = machine.directory / "program/builds/100.0/bin/python3"
        path.write_text(path.read_text().replace("echo new", "echo damaged"))
    else:
        server.serve_release(server.sign_release("49.0") if fault == "withdrawal" else server.directory / "none")
    (machine.directory / "blocked").unlink()
    machine.wait_for_starts("old", "new" if fault == "damage" else "old")


def test_build_that_is_withdrawn_before_its_first_hop_is_left(server, machine):
    server.publish_release("100.0", worker=create_worker("new"))
    machine.wait_for_starts("old", "new")
    server.publish_release("49.0")
    machine.wait_for_starts("old", "new", "old")


def test_build_that_the_lab_refuses_is_left_until_the_lab_is_upgraded(server, machine):
    server.publish_release("100.0", worker=create_worker("new", is_ahead_of_lab=True))
    machine.wait_for_starts("old", "new", "old")
    assert "100.0 was refused by the lab" in machine.read_notice()
    machine.set_status(is_outdated=True)
    machine.wait_for_starts("old", "new", "old", "new")


@pytest.mark.parametrize("state", ["connecting", "working"])
def test_build_that_runs_without_a_hop_is_left(server, machine, monkeypatch, state):
    monkeypatch.setattr(launcher, "FIRST_HOP_TIMEOUT_S", 0.2, raising=False)
    server.publish_release("100.0", worker=create_worker("new", state=state))
    machine.wait_for_starts("old", "new", "old")
    assert "100.0 timed out" in machine.read_notice()
