"""`join --auto-update` against a real coordinator without training. The new builds are shell scripts."""

import contextlib
import json
import signal
import urllib.request

import pytest

from swarmpipe.operations.client import LiveRun
from swarmpipe.operations.runs import locate_run
from swarmpipe.protocol import versions
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.invite import Invite, format_invite
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport import stream
from swarmpipe.volunteer import launcher
from tests.cli.commands import run_command
from tests.cli.deployment import Deployment
from tests.volunteer.releases import ReleaseServer


@pytest.fixture
def server(tmp_path):
    with ReleaseServer(tmp_path) as server:
        yield server


@pytest.fixture
def run(tmp_path, dataset, server):
    with Deployment(tmp_path, dataset) as run:
        run.start_without_referee("coordinator-0", "relay-0")
        run.invite = run.create_invite("ada")
        yield run
        run.check_logs(run.invite)


def shorten_check_intervals():
    launcher.CHECK_INTERVAL_S = launcher.OUTDATED_CHECK_INTERVAL_S = 0.5


def raise_wire_version():
    for module in (versions, stream):
        module.WIRE_VERSION = module.MIN_WIRE_VERSION = 1000


def start_worker(run, server, name):
    options = "--no-port-mapping", "--auto-update", server.root_path
    run.start_worker(name, run.invite, *options, prepare=shorten_check_intervals)


def list_starts(run, name):
    return path.read_text().split() if (path := run.directory / name / "starts").exists() else []


def get_worker(run, name):
    return json.loads(run_command("volunteer", "status", "--json", "--directory", run.directory / name))


def test_worker_returns_from_a_crashing_build_and_keeps_a_working_one(run, server):
    start_worker(run, server, "ada")
    run.wait_for_progress("ada", "cannot get the release")
    run.wait_for_progress("ada", "waiting for enough workers")
    first_status, program = get_worker(run, "ada"), run.directory / "ada/program"
    server.publish_release("100.0", worker='echo "$version" >>"$directory/starts"; exit 3')
    run.wait_for_progress("ada", f"exited with status 3 before its first hop; returned to {first_status['release']}")
    run.wait_until(lambda: get_worker(run, "ada")["state"] == "waiting")
    assert get_worker(run, "ada")["node_id"] == first_status["node_id"] and not (program / "current").exists()

    for version in ("101.0", "102.0", "103.0"):
        server.publish_release(version)
        run.wait_until(lambda: (program / "current").exists() and (program / "current").read_text() == version)  # noqa: B023
    assert run.stop_process("ada", signal.SIGTERM) == 0
    assert list_starts(run, "ada") == ["100.0", "101.0", "102.0", "103.0"]
    assert sorted(path.name for path in (program / "builds").iterdir()) == ["102.0", "103.0"]


def test_worker_that_the_lab_refuses_does_not_wait_for_the_step(run, server):
    server.publish_release("100.0", "--at-step=500", "--spread-minutes=600")
    start_worker(run, server, "member")
    run.wait_for_progress("member", "release 100.0 is ready")
    run.wait_for_progress("member", "waiting for enough workers")
    assert not list_starts(run, "member")

    run.stop_process("coordinator-0")
    run.start_command("coordinator-0", "coordinator", run.lab / "coordinator-0", prepare=raise_wire_version)
    run.wait_until(lambda: list_starts(run, "member") == ["100.0"])

    server.publish_release("0.1")
    start_worker(run, server, "newcomer")
    run.wait_until(lambda: "swarmpipe: error" in run.read_log("newcomer"))
    assert get_worker(run, "newcomer")["is_outdated"]
    server.publish_release("100.1", "--at-step=500")
    run.wait_until(lambda: list_starts(run, "newcomer") == ["100.1"])
    assert [run.stop_process(name, signal.SIGTERM) for name in ("member", "newcomer")] == [0, 0]


@pytest.mark.parametrize("at_step", [0, 500])
def test_failed_worker_takes_only_a_release_that_is_due(tmp_path, dataset, server, at_step):
    server.publish_release("100.0", f"--at-step={at_step}", "--spread-minutes=600")
    with Deployment(tmp_path, dataset) as run:
        (tmp_path / "ada").mkdir()
        (tmp_path / "ada/identity.json").write_text("damaged")
        for name in ("node.key", "node.pem", "authority.pem"):
            (tmp_path / "ada" / name).touch()
        run.invite = format_invite(Invite([Contact(1, "127.0.0.1", run.port)], bytes(32), bytes(16)))
        start_worker(run, server, "ada")
        if at_step:
            assert run.wait_for_exit("ada") == 1 and not list_starts(run, "ada")
        else:
            run.wait_until(lambda: list_starts(run, "ada") == ["100.0"])
        assert "is damaged" in run.read_log("ada")


def test_worker_drains_on_request_and_does_not_outlast_its_launcher(run, server):
    start_worker(run, server, "ada")
    run.wait_for_progress("ada", "waiting for enough workers")
    run_command("volunteer", "drain", "--directory", run.directory / "ada")
    assert run.wait_for_exit("ada") == 0
    start_worker(run, server, "ada")
    run.wait_until(lambda: get_worker(run, "ada")["state"] == "waiting")
    run.processes["ada"].kill()
    run.wait_until(lambda: not get_worker(run, "ada")["is_running"])


def shorten_hang_timeout():
    shorten_check_intervals()
    launcher.HANG_TIMEOUT_S = 1.0


def test_build_without_a_hop_never_becomes_current(run, server):
    options = "--no-port-mapping", "--auto-update", server.root_path
    run.start_worker("ada", run.invite, *options, prepare=shorten_hang_timeout)
    server.publish_release("100.0", worker="exec sleep 600")
    run.wait_for_progress("ada", "100.0 exited with status 137 before its first hop")
    server.publish_release("101.0", worker='echo "$version" >>"$directory/starts"')
    assert run.wait_for_exit("ada") == 0 and list_starts(run, "ada") == ["101.0"]
    assert not (run.directory / "ada/program/current").exists()


def test_portal_reads_only_releases_and_serves_them_while_the_lab_is_down(run, server):
    def start_portal():
        run.start_command("portal", "portal", run.lab / "portal", "--listen", address)
        run.wait_until(lambda: download_file("timestamp.json"))

    def download_file(name):
        with contextlib.suppress(OSError):
            return urllib.request.urlopen(f"http://{address}/releases/{name}").read()

    address, directory = f"127.0.0.1:{run.port + 16}", server.sign_release("1.0")
    run_command("admin", "add-portal", run.lab / "coordinator-0", "--output-directory", run.lab / "portal")
    for _ in range(2):
        assert "Published release 1.0" in run_command("admin", "release", run.lab, directory.parent)
    start_portal()
    run.stop_process("portal")
    portal = LabDirectory.open(run.lab / "portal")
    live = LiveRun(portal, portal.description.coordinators)
    assert len(live.execute(lambda client: client.store.list_keys("releases/"))) == 2
    keys = locate_run(str(run.lab)).require_live().execute(lambda client: client.store.list_keys(""))
    private_key = next(key for key in keys if not key.startswith("releases/"))
    for operation in (
        lambda client: client.store.list_keys(""),
        lambda client: client.store.get(private_key),
        lambda client: client.store.put("releases/indices/9", b""),
    ):
        with pytest.raises(UnavailableError):
            live.execute(operation)

    run.stop_process("coordinator-0")
    start_portal()
    assert all(download_file(path.name) == path.read_bytes() for path in directory.iterdir())
    assert download_file("index") is download_file("..%2Fnode.key") is None
