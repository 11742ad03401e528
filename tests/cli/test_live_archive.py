"""Commands take a live run's state and index from a coordinator, and its stage records only on demand."""

import contextlib
import sqlite3
from unittest import mock

import pytest

from swarmpipe.operations import archive_service, live_archive
from swarmpipe.operations.client import LiveRun
from swarmpipe.operations.runs import locate_run
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runlog import replica
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.messages import Page, ReadCurrentLog
from swarmpipe.runtime.errors import UnavailableError
from tests.cli.commands import capture_command, run_command
from tests.cli.deployment import ForkedCommand, wait_until
from tests.cli.stored_lab import StoredLab

pytestmark = pytest.mark.swarm

PART_BYTES = 100  # Every result then has several parts, and the index several pages.
PERIOD = "--from-step=2", "--to-step=4"


def reduce_part_size():
    archive_service.MAX_OBJECT_BYTES = PART_BYTES


def confirm_log(lab):
    """A single coordinator serves its log only after a referee's request."""
    referee = LabDirectory.open(lab.lab / "referee")
    with contextlib.suppress(UnavailableError):
        request = ReadCurrentLog(LogPosition(), is_linearizable=False)
        LiveRun(referee, referee.description.coordinators).execute(lambda client: client.query(request, Page))
        return '"is_leader":true' in capture_command("status", lab.lab, "--json")[1]


@contextlib.contextmanager
def run_coordinator(lab):
    process = ForkedCommand(lab.root / "output.log", ["coordinator", lab.coordinators[0]], reduce_part_size)
    try:
        wait_until(lambda: confirm_log(lab), (lab.root / "output.log").read_text)
        yield process
    finally:
        process.kill()
        process.wait()


def execute_sql(path, statement):
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        return connection.execute(statement).fetchall()


@pytest.fixture
def lab(tmp_path, dataset, monkeypatch):
    monkeypatch.setattr(live_archive, "MAX_OBJECT_BYTES", PART_BYTES)
    with contextlib.ExitStack() as stack:
        lab = StoredLab(tmp_path, dataset, stack)
        for _ in range(6):
            lab.save_work()
        lab.write_stores()
        lab.process = stack.enter_context(run_coordinator(lab))
        lab.admin, lab.cache_path = lab.lab / "admin", lab.lab / "admin" / live_archive.LOG_CACHE_FILE_NAME
        yield lab


def test_statements_equal_those_of_a_replay_without_reading_a_record(lab):
    commands = [("export",), ("export", *PERIOD), ("explain", "--account=a"), ("unverified",)]
    expected = [run_command("ledger", name, lab.directory, *options) for name, *options in commands]
    with mock.patch.object(replica, "decode_record", side_effect=AssertionError):
        assert [run_command("ledger", name, lab.admin, *options) for name, *options in commands] == expected
    assert "step 2" in run_command("export", lab.admin, "--step=2", "--output-directory", lab.root / "model")
    assert execute_sql(lab.cache_path, "SELECT COUNT(*) FROM blobs") == [(0,)]

    command = "ledger", "export", "--transfers"
    assert run_command(*command, lab.admin) == run_command(*command, lab.directory)
    assert execute_sql(lab.cache_path, "SELECT COUNT(*) FROM blobs") == [(2 * (lab.state.step + 1),)]


def test_damaged_copies_give_the_same_statements_and_a_stopped_or_rebuilt_coordinator_gives_an_error(lab):
    command = "ledger", "export", *PERIOD
    expected = run_command(*command, lab.admin)
    for path, statement in [
        (lab.cache_path, "UPDATE entries SET data = x'00' WHERE entry_index = (SELECT MAX(entry_index) FROM entries)"),
        (lab.coordinators[0] / "archive.sqlite", "UPDATE index_rows SET data = x'00'"),
        (lab.coordinators[0] / "archive.sqlite", "UPDATE table_rows SET data = x'00'"),
    ]:
        execute_sql(path, statement)
        assert run_command(*command, lab.admin) == expected

    with contextlib.closing(locate_run(str(lab.admin)).open_archive()) as archive:
        lab.process.kill()
        lab.process.wait()
        with pytest.raises(UnavailableError):
            archive.read_index_rows("changes", 0, archive.count_entries())

        for path in lab.coordinators[0].glob("archive.sqlite*"):
            path.unlink()
        with run_coordinator(lab), pytest.raises(UnavailableError, match="has restarted"):
            archive.read_index_rows("changes", 0, archive.count_entries())
