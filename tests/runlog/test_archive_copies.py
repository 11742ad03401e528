"""Copying and repairing an archive from another process's, over real sockets."""

import asyncio
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from swarmpipe.operations.runs import RunLocation, open_archive
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.log_position import DivergedLogError
from swarmpipe.runlog import archive_client, entries
from swarmpipe.runlog.archive_server import serve_archive
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.replica import LogReplica, Replay, load_state, read_summaries
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.archive import Archive
from tests.cli.commands import get_error, run_command
from tests.ledger.run_log import RunLog
from tests.storage.test_archive import execute_script
from tests.transport.network import Network, wait_until

RENAME_ACCOUNT = "UPDATE entries SET data = CAST(replace(data, 'bob', 'boc') AS BLOB) WHERE instr(data, 'bob')"


def create_log(directory, accounts=("ada", "bob")):
    log = RunLog(directory, accounts)
    for _ in range(3):
        log.save_step(log.create_work(100, [2]))
    return log


def run_with_source(tmp_path, source, run_case, **source_options):
    """Call run_case with a client whose only contact serves the archive source."""
    network = Network(tmp_path)

    async def run_test():
        server = await network.start_node(1, "coordinator", **source_options)
        serve_archive(source, server)
        await run_case(CoordinatorClient(await network.start_node(2, "coordinator"), [server.contact]))

    network.run(run_test)


@pytest.mark.parametrize("damage", [RENAME_ACCOUNT, "UPDATE blobs SET data = x'00'", "DELETE FROM blobs"])
def test_damaged_archive_is_repaired_before_its_replay(tmp_path, damage):
    source, damaged = create_log(tmp_path / "source"), create_log(tmp_path / "damaged")
    execute_script(damaged.archive.path, damage)

    async def run_case(client):
        replica = await LogReplica.open(damaged.archive, client, pytest.fail)
        assert replica.state == source.state == load_state(damaged.archive)

    run_with_source(tmp_path, source.archive, run_case)


def test_record_that_is_damaged_later_fails_one_read_and_is_fetched_again(tmp_path):
    source, damaged = create_log(tmp_path / "source"), create_log(tmp_path / "damaged")

    async def run_case(client):
        repairs = asyncio.create_task(LogReplica(damaged.archive, client).run_repairs())
        execute_script(damaged.archive.path, "UPDATE blobs SET data = x'00'")
        with pytest.raises(UnavailableError, match="stage record"):
            read_summaries(damaged.archive, 0, range(2, 3))
        await wait_until(lambda: not damaged.archive.missing_digests)
        assert read_summaries(damaged.archive, 0, range(2, 3)) == read_summaries(source.archive, 0, range(2, 3))
        repairs.cancel()

    run_with_source(tmp_path, source.archive, run_case)


@pytest.mark.parametrize("added_count", [0, 1])
def test_copy_of_another_history_is_not_extended(tmp_path, added_count):
    source, other = create_log(tmp_path / "source"), create_log(tmp_path / "other", ("eve", "bob"))
    for _ in range(added_count):
        source.save_step()

    async def run_case(client):
        with pytest.raises(DivergedLogError, match="is no copy of the log"):
            await LogReplica(other.archive, client).pull_entries(source.state.entry_count)
        assert load_state(other.archive) == other.state

    run_with_source(tmp_path, source.archive, run_case)


def test_page_that_takes_longer_than_the_attempt_timeout_is_copied(tmp_path, monkeypatch):
    monkeypatch.setattr(archive_client, "ATTEMPT_TIMEOUT_S", 1.0)
    source, copy = create_log(tmp_path / "source"), Archive(tmp_path / "copy")
    source.append_entry(entries.AppealAnswered(100, "x" * 500_000))  # 2 s at upload_mbps=2

    async def run_case(client):
        await LogReplica(copy, client).pull_entries(source.state.entry_count)
        assert copy.read_position() == source.archive.read_position()

    run_with_source(tmp_path, source.archive, run_case, upload_mbps=2)


def test_log_is_copied_while_the_default_executor_is_blocked(tmp_path):
    source, copy, release = create_log(tmp_path / "source"), Archive(tmp_path / "copy"), threading.Event()

    async def run_case(client):
        await client.endpoint.connect(client.contacts[0])
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1))
        loop.run_in_executor(None, release.wait)
        try:
            await asyncio.wait_for(LogReplica(copy, client).pull_entries(source.state.entry_count), 20)
        finally:
            release.set()
        assert load_state(copy) == source.state

    run_with_source(tmp_path, source.archive, run_case)


def test_command_refuses_a_damaged_entry(tmp_path):
    execute_script(create_log(tmp_path).archive.path, RENAME_ACCOUNT)
    assert "lacks an intact copy of log entry 1" in get_error("ledger", "export", tmp_path)


def test_command_refuses_a_directory_with_two_histories(tmp_path):
    create_log(tmp_path / "lab").save_step()
    create_log(tmp_path / "other", ("eve", "bob")).archive.close()
    shutil.move(tmp_path / "other/coordinator-0", tmp_path / "lab/referee")
    assert "hold different histories" in get_error("ledger", "export", tmp_path / "lab")


def test_damaged_ledger_index_is_replaced_by_a_replay(tmp_path):
    log = create_log(tmp_path)
    command = "ledger", "export", tmp_path, "--from-step", 2, "--to-step", 2
    expected = run_command(*command)
    Replay(log.archive).save_snapshot()
    execute_script(
        log.archive.path,
        "UPDATE index_rows SET data = (SELECT MIN(data) FROM index_rows WHERE kind = 'changes') WHERE kind = 'changes'",
    )
    assert run_command(*command) == expected


def test_archive_of_a_command_does_not_grow_with_the_run(tmp_path):
    log = create_log(tmp_path)
    archive, expected_step = open_archive(str(tmp_path)), log.state.step
    log.save_step()
    Replay(log.archive).save_snapshot()
    assert load_state(archive).step == expected_step


def test_command_reads_the_stored_log_if_the_coordinator_stops_during_the_copy(tmp_path, capsys):
    log, client = create_log(tmp_path), mock.Mock(query=mock.AsyncMock(), contacts=[Contact(1, "127.0.0.1", 1)])
    client.fetch_entry_count = mock.AsyncMock(return_value=log.state.entry_count)
    client.endpoint.call = mock.AsyncMock(side_effect=UnavailableError("reset by peer"))
    live = mock.Mock(admin=mock.Mock(path=tmp_path), execute=lambda operation: asyncio.run(operation(client)))
    assert load_state(RunLocation("run", live, [log.archive.path], []).open_archive()) == log.state
    assert "may lack later steps" in capsys.readouterr().err
