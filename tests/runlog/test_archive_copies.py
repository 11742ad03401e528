"""Copying and repairing an archive from the store, over real sockets."""

import asyncio
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from msgspec.structs import replace

from swarmpipe.operations.runs import RunLocation, open_archive
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.log_position import DivergedLogError, LogPosition
from swarmpipe.runlog import entries, follower, stored_log
from swarmpipe.runlog.messages import ReadCurrentLog
from swarmpipe.runlog.replica import LogReplica, Replay, iterate_entries, load_state, read_summaries, update_archive
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.archive import Archive
from swarmpipe.store.gateway import GatewayStore, serve_gateway
from swarmpipe.store.locations import open_store
from tests.cli.commands import get_error, run_command
from tests.ledger.run_log import RunLog
from tests.storage.test_archive import execute_script
from tests.store.memory import MemoryStore
from tests.transport.network import Network, wait_until

RENAME_ACCOUNT = "UPDATE entries SET data = CAST(replace(data, 'bob', 'boc') AS BLOB) WHERE instr(data, 'bob')"


def create_log(directory, accounts=("ada", "bob")):
    log = RunLog(directory, accounts)
    for _ in range(3):
        log.save_step(log.create_work(100, [2]))
    return log


async def store_log(archive, store):
    await stored_log.write_marker(store, 0)
    await stored_log.put_records(store, [encode(item) for _, records in iterate_entries(archive) for item in records])
    await stored_log.append_entries(store, 0, LogPosition(), archive.read_entries(0, archive.count_entries()))


def run_with_source(tmp_path, source, run_case):
    """Call run_case with the client of a store that has the log of the archive source."""
    network = Network(tmp_path)

    async def run_test():
        server = await network.start_node(1, "coordinator")
        await store_log(source, store := MemoryStore())
        serve_gateway(store, server)
        await run_case(GatewayStore(await network.start_node(20, "referee"), [server.contact]))

    network.run(run_test)


@pytest.mark.parametrize("damage", [RENAME_ACCOUNT, "UPDATE blobs SET data = x'00'", "DELETE FROM blobs"])
def test_damaged_archive_is_repaired_before_its_replay(tmp_path, damage):
    source, damaged = create_log(tmp_path / "source"), create_log(tmp_path / "damaged")
    execute_script(damaged.archive.path, damage)

    async def run_case(store):
        replica = await LogReplica.open(damaged.archive, store, pytest.fail)
        assert replica.state == source.state == load_state(damaged.archive)

    run_with_source(tmp_path, source.archive, run_case)


def test_record_that_is_damaged_later_fails_one_read_and_is_fetched_again(tmp_path):
    source, damaged = create_log(tmp_path / "source"), create_log(tmp_path / "damaged")

    async def run_case(store):
        repairs = asyncio.create_task(LogReplica(damaged.archive, store).run_repairs())
        execute_script(damaged.archive.path, "UPDATE blobs SET data = x'00'")
        with pytest.raises(UnavailableError, match="stage record"):
            read_summaries(damaged.archive, 0, range(2, 3))
        await wait_until(lambda: not damaged.archive.missing_digests)
        assert read_summaries(damaged.archive, 0, range(2, 3)) == read_summaries(source.archive, 0, range(2, 3))
        repairs.cancel()

    run_with_source(tmp_path, source.archive, run_case)


def test_copy_of_another_history_is_not_extended(tmp_path):
    source, other = create_log(tmp_path / "source"), create_log(tmp_path / "other", ("eve", "bob"))
    source.save_step()

    async def run_case(store):
        assert not await stored_log.contains_position(store, other.archive.read_position())
        with pytest.raises(DivergedLogError, match="another history"):
            await update_archive(other.archive, store)
        assert load_state(other.archive) == other.state

    run_with_source(tmp_path, source.archive, run_case)


def test_page_that_takes_longer_than_the_attempt_timeout_is_copied(tmp_path, monkeypatch):
    monkeypatch.setattr(follower, "ATTEMPT_TIMEOUT_S", 1.0)
    source, network = create_log(tmp_path / "source"), Network(tmp_path)
    source.append_entry(entries.AppealAnswered(100, "x" * 500_000))  # 2 s at upload_mbps=2

    async def run_case():
        server = await network.start_node(1, "coordinator", upload_mbps=2)
        server.register(
            ReadCurrentLog, lambda _, read: follower.read_log_page(source.archive, 0, read.announced_bytes), ["referee"]
        )
        client = await network.start_node(20, "referee")
        page = await follower.fetch_page(client, server.contact, ReadCurrentLog(LogPosition(), False))
        assert page.items == source.archive.read_entries(0, 100)

    network.run(run_case)


def test_log_is_copied_while_the_default_executor_is_blocked(tmp_path):
    source, copy, release = create_log(tmp_path / "source"), Archive(tmp_path / "copy"), threading.Event()

    async def run_case(store):
        await store.get("absent")
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1))
        loop.run_in_executor(None, release.wait)
        try:
            await asyncio.wait_for(update_archive(copy, store), 20)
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


@pytest.mark.parametrize("has_archive", [False, True])
def test_command_reads_the_entries_that_only_the_store_has(tmp_path, has_archive):
    log, path = create_log(tmp_path / "source"), tmp_path / "lab/coordinator-0"
    if has_archive:
        create_log(path.parent).archive.close()
    log.save_step(log.create_work(100, [2]))

    async def write_store():
        async with open_store(path, writable=True) as store:
            await store_log(log.archive, store)

    asyncio.run(write_store())
    for run in (path, path.parent, path / "store"):
        assert run_command("ledger", "export", run) == run_command("ledger", "export", tmp_path / "source")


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


@pytest.mark.parametrize("are_records_announced", [False, True])
def test_announced_entries_need_the_store_only_for_unannounced_records(tmp_path, are_records_announced):
    source, store = create_log(tmp_path / "source"), MemoryStore()
    encoded_entries = source.archive.read_entries(0, source.archive.count_entries())

    async def run_case():
        if not are_records_announced:
            await store_log(source.archive, store)
        replica = LogReplica(Archive(tmp_path / "copy.sqlite"), store)
        for index, (_, records) in enumerate(iterate_entries(source.archive)):
            for record in records:
                replica.add_record(encode(record if are_records_announced else replace(record, round_id=b"other")))
            assert await replica.add_entry(source.archive.read_position(index), encoded_entries[index])
        assert replica.state == source.state == load_state(replica.archive)

    asyncio.run(run_case())


def test_announced_entry_is_ignored_unless_it_follows_the_position_of_the_copy(tmp_path):
    source = create_log(tmp_path / "source")
    first, second, third = source.archive.read_entries(0, 3)

    async def run_case():
        replica = LogReplica(Archive(tmp_path / "copy.sqlite"), MemoryStore())
        for _ in range(2):
            assert await replica.add_entry(LogPosition(), first)
        assert not await replica.add_entry(source.archive.read_position(2), third)
        assert not await replica.add_entry(LogPosition().add_entry(b"another history"), second)
        assert replica.entry_count == replica.archive.count_entries() == 1

    asyncio.run(run_case())


@pytest.mark.parametrize("has_gap", [False, True])
def test_entries_that_are_announced_during_a_transaction_share_the_next_one(tmp_path, has_gap):
    source = create_log(tmp_path / "source")
    encoded_entries = source.archive.read_entries(0, entry_count := source.archive.count_entries())
    indices = [index for index in range(entry_count) if not (has_gap and index == entry_count - 2)]

    async def run_case():
        await store_log(source.archive, store := MemoryStore())
        replica = LogReplica(archive := Archive(tmp_path / "copy.sqlite"), store)
        with mock.patch.object(archive, "append_entries", wraps=archive.append_entries) as append_entries:
            additions = [replica.add_entry(source.archive.read_position(i), encoded_entries[i]) for i in indices]
            assert await asyncio.gather(*additions) == [True] * (len(indices) - 1) + [not has_gap]
        assert [len(call.args[1]) for call in append_entries.call_args_list] == [1, entry_count - 1 - 2 * has_gap]
        assert replica.state == load_state(archive) and (replica.state == source.state) != has_gap

    asyncio.run(run_case())


def test_announcement_whose_entry_is_applied_waits_for_no_further_transaction(tmp_path):
    """Otherwise the queue of the replica's lock grows without bound, and the reads of the log starve behind it."""
    source = create_log(tmp_path / "source")
    encoded_entries, finished_counts = source.archive.read_entries(0, 4), []

    async def run_case():
        await store_log(source.archive, store := MemoryStore())
        replica = LogReplica(Archive(tmp_path / "copy.sqlite"), store)

        async def add_entry(index):
            await replica.add_entry(source.archive.read_position(index), encoded_entries[index])
            finished_counts.append(replica.entry_count)

        first, *others = [asyncio.create_task(add_entry(index)) for index in range(3)]
        await first
        await asyncio.gather(*others, add_entry(3))

    asyncio.run(run_case())
    assert finished_counts == [1, 3, 3, 4]
