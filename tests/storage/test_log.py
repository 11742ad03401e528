"""Conformance tests, run against both backends."""

import asyncio
import itertools
import os
import uuid
from functools import partial
from types import SimpleNamespace

import pytest

from swarmpipe.storage.etcd_log import EtcdLog
from swarmpipe.storage.log import MAX_ENTRY_BYTES, CompactedError
from swarmpipe.storage.sqlite_log import SqliteLog
from tests.storage.support import open_logs, retry_until_available


@pytest.fixture(params=["sqlite", "etcd"])
def backend(request, tmp_path):
    if request.param == "sqlite":
        return SimpleNamespace(create_log=lambda _: SqliteLog(tmp_path / "log"), restart_servers=lambda: None)
    cluster = request.getfixturevalue("cluster")
    prefix = uuid.uuid4().hex

    def restart_servers():
        for action, index in itertools.product([cluster.kill_member, cluster.restart_member], range(3)):
            action(index)

    return SimpleNamespace(
        create_log=lambda index: EtcdLog([cluster.client_urls[index]], prefix), restart_servers=restart_servers
    )


def run_clients(backend, scenario, client_count=1):
    """Run scenario with clients that repeat a call after UnavailableError, as coordinators do."""

    async def run():
        async with open_logs([backend.create_log(index) for index in range(client_count)]) as logs:
            names = ["append", "read", "compact", "announce"]
            methods = [{name: partial(retry_until_available, getattr(log, name)) for name in names} for log in logs]
            await scenario(*(SimpleNamespace(**client_methods) for client_methods in methods))

    asyncio.run(run())


def test_append_is_an_exact_compare_and_swap(backend):
    async def run_case(first, second):
        assert await first.read(0) == []
        assert not await first.append(-1, b"negative")
        assert await first.append(0, b"")
        assert await second.append(0, b"")
        assert not await second.append(0, b"other")
        assert not await second.append(5, b"")
        assert await second.append(1, b"\x00\xff")
        assert await first.append(0, b"")
        assert await first.read(0) == [b"", b"\x00\xff"]
        assert await first.read(2) == await first.read(9) == await first.read(0, 0) == []

    run_clients(backend, run_case, 2)


def test_each_index_has_one_winner_that_every_client_reads(backend):
    async def run_case(*clients):
        for index in range(20):
            entries = [b"%d/%d" % (index, writer_index) for writer_index in range(3)]
            results = await asyncio.gather(*(log.append(index, e) for log, e in zip(clients, entries, strict=True)))
            assert sum(results) == 1
            for client in clients:
                assert await client.read(index) == [entries[results.index(True)]]

    run_clients(backend, run_case, 3)


def test_compacted_indices_stay_closed(backend):
    async def run_case(log):
        await log.compact(0)
        for index in range(12):
            assert await log.append(index, b"%d" % index)
        await log.compact(10)
        await log.compact(9)
        assert await log.read(10) == [b"10", b"11"]
        with pytest.raises(CompactedError) as error:
            await log.read(9)
        assert error.value.first_index == 10
        await log.compact(100)
        for index, entry in [(0, b"0"), (0, b""), (11, b"11"), (11, b"other"), (100, b"gap")]:
            assert not await log.append(index, entry)
        assert await log.read(12) == []
        assert await log.append(12, b"12")
        assert await log.read(12) == [b"12"]

    run_clients(backend, run_case)


def test_read_is_short_only_at_the_end_whatever_the_entry_sizes(backend):
    entries = [b"%d" % index for index in range(40)] + [os.urandom(MAX_ENTRY_BYTES) for _ in range(6)] + [b"last"]

    async def run_case(log):
        for index, entry in enumerate(entries):
            assert await log.append(index, entry)
        with pytest.raises(ValueError, match="MAX_ENTRY_BYTES"):
            await log.append(len(entries), bytes(MAX_ENTRY_BYTES + 1))
        assert await log.read(0) == entries
        assert await log.read(1, 37) == entries[1:38]

    run_clients(backend, run_case)


def test_append_is_idempotent_after_the_caller_loses_the_reply(backend):
    async def run_case(writer, reader):
        for index in range(10):
            abandoned_call = asyncio.create_task(writer.append(index, b"%d" % index))
            await asyncio.sleep(index * 0.0005)
            abandoned_call.cancel()
            assert await writer.append(index, b"%d" % index)
        assert await reader.read(0) == [b"%d" % index for index in range(10)]

    run_clients(backend, run_case, 2)


def test_entries_and_compaction_survive_a_full_restart(backend):
    async def write_entries(log):
        for index in range(3):
            assert await log.append(index, b"%d" % index)
        await log.compact(1)

    async def check_entries(log):
        assert await log.read(1) == [b"1", b"2"]
        assert not await log.append(0, b"0")
        assert not await log.append(2, b"other")
        assert await log.append(3, b"3")

    run_clients(backend, write_entries)
    backend.restart_servers()
    run_clients(backend, check_entries)


def test_announce_drops_a_silent_coordinator_until_it_returns(backend):
    async def run_case(first, second):
        assert await first.announce(0) == [0]
        assert await second.announce(1) == [0, 1]
        async with asyncio.timeout(60):
            while await second.announce(1) != [1]:
                await asyncio.sleep(0.2)
        await first.announce(0)
        assert await second.announce(1) == [0, 1]

    run_clients(backend, run_case, 2)
