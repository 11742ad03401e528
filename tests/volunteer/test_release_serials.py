"""The order of signed releases."""

import time

from tuf.api.metadata import Metadata

from swarmpipe.operations.releases import signing
from swarmpipe.operations.releases.publishing import read_release
from tests.cli.commands import get_error, run_command
from tests.volunteer.releases import ReleaseServer


def test_withdrawal_succeeds_a_release_that_was_signed_with_a_clock_that_is_ahead(tmp_path, monkeypatch):
    """A worker refuses a timestamp.json with a lower version than it has seen."""
    with ReleaseServer(tmp_path) as server:
        with monkeypatch.context() as patch:
            patch.setattr(signing.time, "time_ns", lambda: int((time.time() + 9 * 3600) * 1e9))
            faulty = server.sign_release("2.0")
        withdrawal = server.sign_release("1.0")
    versions = [Metadata.from_file(str(path / "timestamp.json")).signed.version for path in (faulty, withdrawal)]
    assert versions[0] < versions[1]


def test_release_of_a_rotated_key_succeeds_one_that_is_dated_ahead(tmp_path, monkeypatch):
    with ReleaseServer(tmp_path) as server:
        with monkeypatch.context() as patch:
            patch.setattr(signing.time, "time_ns", lambda: int((time.time() + 9 * 3600) * 1e9))
            published = Metadata.from_file(str(server.sign_release("1.0") / "timestamp.json")).signed
        run_command("admin", "new-release-key", tmp_path / "new-key", "--url", server.url, "--previous", server.key)
        index, _ = read_release(server.sign_release("2.0", key=tmp_path / "new-key"))
    assert index.serial == published.version + 1


def test_damaged_serial_is_reported(tmp_path):
    with ReleaseServer(tmp_path) as server:
        builds = server.sign_release("1.0").parent
    (server.key / signing.SERIAL_FILE_NAME).write_text("")
    assert "last-serial is damaged" in get_error("admin", "sign-release", builds, "--key", server.key)
    assert (builds / "signed" / "timestamp.json").exists()
