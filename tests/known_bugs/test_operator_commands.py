"""Open bugs of the operator's commands."""

import csv
import signal
import time

import pytest
from tuf.api.metadata import Metadata

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.operations.releases import signing
from tests.cli.commands import capture_command, run_command
from tests.cli.deployment import Deployment
from tests.known_bugs.marks import mark_open
from tests.volunteer.releases import ReleaseServer


@pytest.fixture
def run(tmp_path):
    prepare_stdlib_corpus(dataset := tmp_path / "dataset")
    with Deployment(tmp_path, dataset, referee_count=2) as run:
        run.start_lab("coordinator-0", "referee", "referee-1")
        run.wait_for_status(lambda status: any(row["is_leader"] for row in status["coordinators"]))
        yield run


def has_referee_alert(status):
    return any(alert["kind"] == "referee" for alert in status["alerts"])


@pytest.mark.known_bug
@pytest.mark.swarm
@mark_open("leads-20: the leader counts the referees, and not those that answer")
def test_removal_of_the_only_running_referee_is_refused(run):
    run.stop_process("referee-1", signal.SIGKILL)
    run.wait_for_status(has_referee_alert)
    assert capture_command("admin", "remove-referee", run.lab, "--index=0")[0] != 0


@pytest.mark.known_bug
@pytest.mark.swarm
@mark_open("t-operator-2: the log does not record that the invites name former addresses")
def test_import_replaces_the_invites_after_a_restore_to_new_addresses(run, tmp_path):
    (table := tmp_path / "volunteers.csv").write_text("account\nada\nbob\n")
    run_command("invite", "import", run.lab, table, "--output", tmp_path / "first.csv")
    run_command("admin", "backup", run.lab, "--output-directory", backup := tmp_path / "backup")
    run.kill_processes()
    run.path.write_text(run.path.read_text().replace(f':{run.port}"', f':{run.port + 4}"'))
    run_command("admin", "restore", backup, run.path, "--yes", "--output-directory", lab := tmp_path / "restored")
    run.lab = lab
    run.start_lab("coordinator-0", "referee", "referee-1")
    run.wait_for_status(lambda status: any(row["is_leader"] for row in status["coordinators"]))
    run_command("invite", "import", lab, table, "--output", path := tmp_path / "second.csv")
    assert [row["account"] for row in csv.DictReader(path.read_text("utf-8-sig").splitlines())] == ["ada", "bob"]


@mark_open("t-clients-6: the version of a release's metadata is the signer's clock")
def test_withdrawal_succeeds_a_release_that_was_signed_with_a_clock_that_is_ahead(tmp_path, monkeypatch):
    """A worker refuses a timestamp.json with a lower version than it has seen."""
    with ReleaseServer(tmp_path) as server:
        with monkeypatch.context() as patch:
            patch.setattr(signing.time, "time_ns", lambda: int((time.time() + 9 * 3600) * 1e9))
            faulty = server.sign_release("2.0")
        withdrawal = server.sign_release("1.0")
    versions = [Metadata.from_file(str(path / "timestamp.json")).signed.version for path in (faulty, withdrawal)]
    assert versions[0] < versions[1]
