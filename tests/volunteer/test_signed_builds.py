"""Which releases a worker and `admin release` accept."""

import shutil
import time
from datetime import timedelta
from pathlib import Path

import pytest

from swarmpipe.operations.releases import signing
from swarmpipe.operations.releases.publishing import check_succession, read_release
from swarmpipe.runtime.errors import UserError
from swarmpipe.volunteer.builds import MAX_DAILY_DOWNLOAD_COUNT, Build, BuildDirectory
from swarmpipe.volunteer.launcher import CHECK_INTERVAL_S, Launcher
from tests.cli.commands import get_error, run_command
from tests.volunteer.releases import ReleaseServer, write_build

RUNNING = Build("1.9", Path())


@pytest.fixture
def server(tmp_path):
    with ReleaseServer(tmp_path) as server:
        yield server


def stage_release(server):
    return BuildDirectory(server.directory / "worker", server.root_path).stage_release(RUNNING)


def assert_refused(server, pattern):
    builds = set(server.directory.glob("worker/program/builds/*"))
    with pytest.raises(UserError, match=pattern):
        stage_release(server)
    assert set(server.directory.glob("worker/program/builds/*")) == builds


def create_key(server, name, *options):
    run_command("admin", "new-release-key", server.directory / name, "--url", server.url, *options)
    return server.directory / name


def test_only_a_higher_version_is_staged(server):
    for version in ("1.8.5", "1.9"):
        server.publish_release(version)
        assert stage_release(server) is None
    server.publish_release("1.10", "--at-step=70", "--spread-minutes=2")
    terms = stage_release(server)
    assert (terms.version, terms.at_step, terms.spread_s) == ("1.10", 70, 120)
    assert [path.name for path in server.directory.glob("worker/program/builds/*")] == ["1.10"]


def test_release_without_a_build_for_this_system_is_reported(server, monkeypatch):
    server.publish_release("2.0")
    monkeypatch.setattr("platform.machine", lambda: "other")
    assert_refused(server, "has no build for .*-other")


@pytest.mark.parametrize(
    ("pattern", "old", "new"),
    [("*.tar.gz", b"\x1f\x8b", b"\x1f\x8c"), ("*.targets.json", b'"at_step":70', b'"at_step":10')],
)
def test_altered_file_is_refused(server, pattern, old, new):
    directory = server.publish_release("2.0", "--at-step=70")
    (path,) = directory.glob(pattern)
    path.write_bytes(path.read_bytes().replace(old, new))
    assert_refused(server, "refused the release")
    with pytest.raises(UserError, match="not an intact signed release"):
        read_release(directory)


def test_damaged_build_is_not_downloaded_at_every_check(server):
    next(server.publish_release("2.0").glob("*.tar.gz")).write_bytes(b"damaged")
    builds = BuildDirectory(server.directory / "worker", server.root_path)
    for pattern in ["refused the release"] * MAX_DAILY_DOWNLOAD_COUNT + ["the next is tomorrow"]:
        with pytest.raises(UserError, match=pattern):
            builds.stage_release(RUNNING)


def test_stopped_server_is_reported_with_the_cause(tmp_path):
    with ReleaseServer(tmp_path) as server:
        server.publish_release("2.0")
    assert_refused(server, "cannot get the release from .*Connection refused")


def test_replayed_release_is_refused(server):
    withdrawn_directory = server.sign_release("2.0")
    server.publish_release("1.9")
    assert stage_release(server) is None
    server.serve_release(withdrawn_directory)
    assert_refused(server, "refused the release.*version")


def test_expired_release_is_refused(server, monkeypatch):
    monkeypatch.setattr(signing, "RELEASE_LIFETIME", timedelta(seconds=-1))
    server.publish_release("2.0")
    assert_refused(server, "expired")


def test_release_of_another_key_is_refused(server):
    foreign_key = create_key(server, "foreign")
    for key in (foreign_key, create_key(server, "successor", "--previous", foreign_key)):
        server.publish_release("2.0", key=key)
        assert_refused(server, "refused the release.*signed by 0/1")


def test_release_of_the_same_key_for_another_run_is_refused(server, monkeypatch):
    monkeypatch.setattr(signing, "read_url", lambda _: "https://other.example")
    server.publish_release("2.0")
    assert_refused(server, "another run")


def test_successor_key_replaces_the_previous_one(server):
    server.publish_release("2.0", key=create_key(server, "successor", "--previous", server.key))
    assert stage_release(server).version == "2.0"
    server.publish_release("3.0")
    assert_refused(server, "refused the release")


@pytest.mark.parametrize(("script", "pattern"), [("echo wrong bits >&2; exit 1", "wrong bits"), ("echo 1.0", "1.0")])
def test_build_that_fails_its_self_test_is_not_staged(server, script, pattern):
    server.publish_release("2.0", self_test=script)
    with pytest.raises(UserError, match=f"failed its self-test.*{pattern}"):
        stage_release(server)


def test_operator_cannot_publish_what_workers_would_refuse(server):
    def read_index(*arguments, **options):
        return read_release(server.sign_release(*arguments, **options))[0]

    earlier, published = read_index("3.0"), read_index("2.0")
    check_succession(published, published, is_confirmed=False)
    successor_key = create_key(server, "successor", "--previous", server.key)
    check_succession(published, read_index("2.1", key=successor_key), is_confirmed=False)
    for index, pattern in [(earlier, "signed before"), (read_index("2.0", worker="exit 1"), "higher version")]:
        with pytest.raises(UserError, match=pattern):
            check_succession(published, index, is_confirmed=True)
    for index in (read_index("1.0"), read_index("2.1", key=create_key(server, "foreign"))):
        with pytest.raises(UserError, match="needs --yes"):
            check_succession(published, index, is_confirmed=False)
        check_succession(published, index, is_confirmed=True)


def test_release_from_a_clock_that_is_ahead_is_not_published(server, monkeypatch):
    monkeypatch.setattr(signing.time, "time_ns", lambda: int((time.time() + 86400) * 1e9))
    with pytest.raises(UserError, match="clock"):
        read_release(server.sign_release("2.0"))


def test_bad_input_of_signing_is_named(server, tmp_path):
    assert (server.key / signing.KEY_FILE_NAME).stat().st_mode & 0o777 == 0o600
    assert "exists" in get_error("admin", "new-release-key", server.key, "--url", server.url)
    assert "https" in get_error("admin", "new-release-key", tmp_path / "new", "--url=http://example.org")
    for version in ("1.0", "1.1"):
        write_build(tmp_path / "dist", version)
    command = ["admin", "sign-release", tmp_path / "dist", "--key"]
    assert "of one version" in get_error(*command, server.key)
    assert "has no 1.root.json" in get_error(*command, tmp_path / "dist")
    shutil.copy(server.root_path, server.key / signing.KEY_FILE_NAME)
    assert "not an unencrypted private key" in get_error(*command, server.key)


def test_check_that_ends_after_a_fallback_keeps_the_notice_of_the_failure(server):
    server.publish_release("100.0")
    builds = BuildDirectory(directory := server.directory / "worker", server.root_path)
    launcher, fallback = Launcher(directory, builds, b""), builds.get_current()
    launcher._files.create_directory()
    launcher._build, launcher._fallback = builds.get_build("100.0"), fallback
    launcher._poll_check(CHECK_INTERVAL_S)
    launcher._check.result()
    launcher._return_to_fallback(fallback, 137)
    launcher._poll_check(CHECK_INTERVAL_S)
    assert launcher._check is launcher._staged is None
    assert "100.0 exited with status 137" in launcher._files.update_notice.read_text()
