"""Three coordinators' logs, with real sockets, archives and etcd, and a store in memory."""

import asyncio
import contextlib
import errno
import itertools
from types import SimpleNamespace

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator import replicated_log
from swarmpipe.coordinator.replicated_log import ReceiptCheck, ReplicatedLog
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import REFEREE_ID, Contact
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.log_position import DivergedLogError, LogPosition
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.runlog import entries, replica, stored_log
from swarmpipe.runlog.lab_records import fetch_missing_positions
from swarmpipe.runlog.replica import LogReplica, load_state
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import TaskSet
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.etcd_log import EtcdLog
from swarmpipe.storage.log import CompactedError
from tests.storage.support import retry_until_available, start_cluster
from tests.store.memory import MemoryStore
from tests.transport.network import Network, wait_until

CONFIG = create_config({"model": "tiny", "stage_count": 2})
CREATED = entries.RunCreated(entries.LOG_FORMAT_VERSION, CONFIG, 1000, b"")
WORKER_ID = 100


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("etcd")) as cluster:
        yield cluster


class Lab:
    def __init__(self, directory, cluster):
        self.network = Network(directory)
        self.logs = {}
        self.store = MemoryStore()
        self._directory = directory
        self._cluster = cluster
        self._disk_numbers = itertools.count()

    def run(self, test):
        async def run_test():
            async with contextlib.AsyncExitStack() as self._stack:
                self._endpoints = [await self.network.start_node(index + 1, "coordinator") for index in range(3)]
                for index in range(3):
                    await retry_until_available(self.open_log(index).join)
                self.logs[0].witness_ids.add(REFEREE_ID)
                await self.logs[0].append(lambda: (CREATED, []))
                await self.save_step(0)
                await test()
                for endpoint in self._endpoints:
                    await endpoint.close()

        self.network.run(run_test)

    def open_log(self, index, archive=None, prefix="", generation=0):
        """Start coordinator index again, by default with an empty disk."""
        contacts, referees = [endpoint.contact for endpoint in self._endpoints], [Contact(REFEREE_ID, "referee", 1)]
        description = SimpleNamespace(
            coordinators=contacts, referees=referees, store="s3://bucket", generation=generation
        )
        archive = archive or Archive(self._directory / f"archive-{next(self._disk_numbers)}.sqlite")
        log = EtcdLog(self._cluster.client_urls, f"{self._directory}{prefix}")
        self._stack.push_async_callback(log.close)
        log_replica = LogReplica(archive, self.store)
        self.logs[index] = ReplicatedLog(log, self.store, log_replica, self._endpoints[index], description)
        return self.logs[index]

    async def save_step(self, index, batch_ids=()):
        """Propose the next step. In it, one worker of stage 0 has an update of batch_ids, unless that is saved."""
        log = self.logs[index]

        def propose():
            state = log.replica.state
            step, update = state.step + 1, entries.SavedUpdate(state.step, b"", state.step, list(batch_ids), False)
            is_admitted = batch_ids and not state.find_refusal(0, state.step, update.batch_ids, set())
            work = [entries.NodeWork(WORKER_ID, step, [update], 1.0, {})] if is_admitted else []
            blobs = [
                encode(entries.StageRecord(stage, step, b"", b"", b"", [], items, b"", [], entries.AuditOutcomes()))
                for stage, items in enumerate((work, []))
            ]
            return entries.StepSaved(step, list(map(hash_bytes, blobs)), next(self._disk_numbers), 1, 1, 0.1), blobs

        await log.append(propose)

    async def assert_agreement(self, expected_step):
        for log in self.logs.values():
            await log.catch_up()
        await wait_until(lambda: all(log.replica.state.step == expected_step for log in self.logs.values()))
        states = [log.replica.state for log in self.logs.values()]
        assert all(state == states[0] for state in states)
        assert all(load_state(log.replica.archive) == states[0] for log in self.logs.values())


@pytest.fixture
def lab(tmp_path, cluster):
    return Lab(tmp_path, cluster)


@pytest.mark.parametrize("next_index", [0, 1], ids=["same leader", "next leader"])
def test_commit_whose_reply_is_lost_is_credited_once(lab, monkeypatch, next_index):
    async def run_case():
        leader = lab.logs[0]
        await leader.append(lambda: (entries.BatchesLeased([0, 1, 2], b""), []))
        await lab.assert_agreement(0)
        append = leader.log.append

        async def lose_reply(*arguments):
            assert await append(*arguments)
            raise UnavailableError("the reply was lost")

        with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="lost"):
            patch.setattr(leader.log, "append", lose_reply)
            await lab.save_step(0, [0, 1, 2])
        with pytest.raises(UnavailableError, match="appended entry 3 first"):
            await lab.save_step(next_index, [0, 1, 2])
        await lab.save_step(next_index, [0, 1, 2])
        await lab.assert_agreement(2)
        credit = leader.replica.state.ledger.get_credit(WORKER_ID)
        assert credit.pending + credit.final == 3

    lab.run(run_case)


def test_join_concurrent_with_catch_up_applies_each_entry_once(lab, monkeypatch):
    async def run_case():
        log, fetch_entries = lab.open_log(1), stored_log.fetch_entries

        async def fetch_during_catch_up(*arguments):
            encoded_entries = await fetch_entries(*arguments)
            await log.catch_up()
            return encoded_entries

        monkeypatch.setattr(stored_log, "fetch_entries", fetch_during_catch_up)
        await log.join()
        assert len(await lab.store.list_keys(stored_log.LOG_PREFIX)) == log.replica.entry_count == 2
        await lab.save_step(1)
        await lab.assert_agreement(1)

    lab.run(run_case)


def test_empty_disk_is_refilled_from_the_store_after_compaction(lab, monkeypatch):
    monkeypatch.setattr(replicated_log, "RETAINED_ENTRY_COUNT", 4)
    monkeypatch.setattr(replica, "SNAPSHOT_ENTRIES", 5)
    monkeypatch.setattr(stored_log, "DIRECTORY_ENTRY_COUNT", 7)

    async def run_case():
        for _ in range(15):
            await lab.save_step(0)
        await lab.assert_agreement(15)
        await lab.logs[0].compact()
        with pytest.raises(CompactedError):
            await lab.logs[0].log.read(0, 1)
        await lab.open_log(1).catch_up()
        await lab.open_log(2).join()
        await lab.save_step(2)
        await lab.assert_agreement(16)

    lab.run(run_case)


@pytest.mark.parametrize("keeps_archive", [False, True])
def test_empty_ordered_log_continues_from_the_store(lab, keeps_archive):
    async def run_case():
        await lab.assert_agreement(0)
        for index in range(3):
            await lab.open_log(index, lab.logs[index].replica.archive if keeps_archive else None, "-emptied").join()
        await lab.save_step(1)
        await lab.assert_agreement(1)

    lab.run(run_case)


@pytest.mark.parametrize("witness", ["archive", "receipt"])
def test_proof_that_the_store_is_old_is_kept_in_the_store(lab, witness):
    async def run_case():
        image, secret = dict(lab.store.objects), RunSecret(bytes(32))
        await lab.save_step(0)
        await lab.assert_agreement(1)
        with pytest.raises(DivergedLogError):
            if witness == "archive":
                lab.store.objects = image
                await lab.open_log(0, lab.logs[0].replica.archive).join()
            else:
                ReceiptCheck(lab.logs[0], secret, tasks := TaskSet()).start_check(secret.create_save_receipt(9, []))
                await tasks.run()
        (position,) = await fetch_missing_positions(lab.store, 0)
        assert not await stored_log.contains_position(lab.store, position)

    lab.run(run_case)


@pytest.mark.parametrize("is_empty", [False, True])
def test_store_that_is_behind_the_archive_or_the_ordered_log_is_refused(lab, is_empty):
    async def run_case():
        image = {} if is_empty else dict(lab.store.objects)
        for _ in range(2):
            await lab.save_step(0)
        await lab.assert_agreement(2)
        lab.store.objects = dict(image)
        with pytest.raises(DivergedLogError, match=r"the store lacks entry 3 of \S+archive"):
            await lab.open_log(0, lab.logs[0].replica.archive).join()
        with pytest.raises(DivergedLogError, match=r"the store lacks entry \d of the ordered log"):
            await lab.open_log(0).join()
        assert await lab.store.list_keys("log/") == sorted(key for key in image if key.startswith("log/"))

    lab.run(run_case)


def test_two_copies_of_a_single_coordinator_do_not_both_extend_one_bucket(lab):
    async def run_case():
        await lab.assert_agreement(0)
        for index in range(2):
            await (log := lab.open_log(index, prefix=f"-private-{index}")).join()
            log._peers = []
        await lab.save_step(0)
        with pytest.raises(DivergedLogError, match="another copy of this coordinator has stored entry 2"):
            await lab.save_step(1)
        assert lab.logs[1].replica.state.step == 0
        await lab.open_log(0, lab.logs[0].replica.archive, "-private-0").join()
        await lab.save_step(0)
        await lab.open_log(1, prefix="-private-1").join()
        assert lab.logs[1].replica.position == lab.logs[0].replica.position

    lab.run(run_case)


def test_entry_without_an_intact_copy_is_stored_again_from_the_ordered_log(lab, monkeypatch):
    async def run_case():
        await lab.assert_agreement(0)
        key, get = (await lab.store.list_keys("log/"))[-1], lab.store.get
        lab.store.objects[key] = None

        async def get_intact(other):
            if lab.store.objects.get(other, b"") is None:
                raise UnavailableError("no intact copy")
            return await get(other)

        async def replace_object(other, data):
            lab.store.objects[other] = data

        monkeypatch.setattr(lab.store, "get", get_intact)
        monkeypatch.setattr(lab.store, "put", replace_object)
        await lab.open_log(0).join()
        assert lab.logs[0].replica.state.step == 0 and lab.store.objects[key]

    lab.run(run_case)


def test_no_run_is_created_before_every_referee_has_shown_its_log(lab):
    async def run_case():
        await lab.assert_agreement(0)
        position, lab.store = lab.logs[0].replica.position, MemoryStore()
        await (log := lab.open_log(0, prefix="-emptied")).join()
        with pytest.raises(UnavailableError, match="has no log, so start referee:1;"):
            await log.append(lambda: (CREATED, []))
        with pytest.raises(DivergedLogError, match="the referee has archived 2 entries"):
            await log.require_position(position, "the referee")
        assert await log.log.read(0, 1) == []

    lab.run(run_case)


@pytest.mark.parametrize("prefix", ["records/", "log/"])
def test_nothing_is_applied_before_the_store_has_it(lab, monkeypatch, prefix):
    async def run_case():
        await lab.assert_agreement(0)
        put = lab.store.put

        async def fail_put(key, data):
            if key.startswith(prefix):
                raise UnavailableError("the bucket is full")
            await put(key, data)

        with monkeypatch.context() as patch:
            patch.setattr(lab.store, "put", fail_put)
            with pytest.raises(UnavailableError, match="full"):
                await lab.save_step(0)
            assert "full" in lab.logs[0].append_error
            for log in lab.logs.values():
                with contextlib.suppress(UnavailableError):
                    await log.catch_up()
                assert log.replica.state.step == 0 and log.replica.archive.count_entries() == 2
        await lab.logs[1].catch_up()  # A follower completes an entry that is ordered.
        assert await stored_log.contains_position(lab.store, lab.logs[1].replica.position)
        await lab.assert_agreement(int(prefix == "log/"))

    lab.run(run_case)


def test_step_does_not_need_the_archive_of_the_leader(lab, monkeypatch):
    def fail_write(blobs):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def run_case():
        await lab.assert_agreement(0)
        with monkeypatch.context() as patch:
            patch.setattr(lab.logs[0].replica.archive, "put_blobs", fail_write)
            with pytest.raises(UnavailableError, match=r"cannot write to the archive.*No space left"):
                await lab.save_step(0)
            with pytest.raises(UnavailableError, match=r"cannot write to the archive.*No space left"):
                await lab.logs[0].catch_up()
        await lab.assert_agreement(1)

    lab.run(run_case)


@pytest.mark.parametrize("is_entry_first", [False, True])
def test_fenced_lab_acknowledges_nothing_and_its_last_entry_forks_nothing(lab, is_entry_first):
    async def run_case():
        await lab.assert_agreement(0)
        old_logs, position = list(lab.logs.values()), lab.logs[0].replica.position
        await stored_log.write_marker(lab.store, 7)
        if not is_entry_first:
            await stored_log.append_entries(lab.store, 7, position, [encode(entries.PauseChanged(True))])
        with pytest.raises(stored_log.FencedError, match="a restore has replaced this lab"):
            await lab.save_step(0)
        for log in old_logs:
            with pytest.raises(stored_log.FencedError):
                await log.catch_up()
            await log.probe_store()
            assert log.replica.position == position and "replaced this lab" in log.store_error
        with pytest.raises(stored_log.FencedError):
            await lab.open_log(0).join()
        with pytest.raises(stored_log.FencedError, match="belongs to another run"):
            await lab.open_log(0, generation=8).join()
        (successor := lab.open_log(0, prefix="-restored", generation=7))._peers = []
        await successor.join()
        assert successor.replica.state.step == int(is_entry_first)
        assert len(await stored_log.fetch_entries(lab.store, LogPosition())) == successor.replica.entry_count == 3

    lab.run(run_case)


@pytest.mark.parametrize("lost_count", [1, 3])
def test_running_coordinator_on_an_old_ordered_log_forks_nothing(lab, lost_count):
    async def run_case():
        await lab.assert_agreement(0)
        await (frozen := lab.open_log(1, prefix="-old")).join()
        for _ in range(lost_count):
            await lab.save_step(0)
        with pytest.raises(UnavailableError, match="appended entry 2 first"):
            await frozen.append(lambda: (entries.PauseChanged(True), []))
        assert frozen.replica.position == lab.logs[0].replica.position
        await lab.save_step(1)
        assert len(await lab.store.list_keys(stored_log.LOG_PREFIX)) == frozen.replica.entry_count == 3 + lost_count

    lab.run(run_case)


@pytest.mark.parametrize("lost_count", [1, 3])
@pytest.mark.parametrize("is_ordered", [False, True])
def test_coordinator_that_freezes_within_an_append_acknowledges_no_fork(lab, monkeypatch, lost_count, is_ordered):
    async def run_case():
        await lab.assert_agreement(0)
        await (frozen := lab.open_log(1, prefix="-old")).join()
        append_entry = frozen.log.append

        async def append_after_other_steps(*arguments):
            is_appended = is_ordered and await append_entry(*arguments)
            for _ in range(lost_count):
                await lab.save_step(0)
            return is_appended or await append_entry(*arguments)

        monkeypatch.setattr(frozen.log, "append", append_after_other_steps)
        with pytest.raises(DivergedLogError, match="entry 2"):
            await frozen.append(lambda: (entries.PauseChanged(True), []))
        assert frozen.replica.entry_count == 2
        await lab.save_step(0)
        await (restarted := lab.open_log(1, prefix="-old")).join()
        assert restarted.replica.position == lab.logs[0].replica.position

    lab.run(run_case)


@pytest.mark.parametrize("method_names", [["put"], ["put", "list_keys"]], ids=["writes", "all requests"])
def test_leader_that_cannot_store_its_records_reports_a_fault_until_it_can(lab, monkeypatch, method_names):
    monkeypatch.setattr(replicated_log, "LAB_TIMEOUT_S", 0.1)
    monkeypatch.setattr(replicated_log, "STORE_PROBE_INTERVAL_S", 0.01)

    async def fail_request(*_):
        raise UnavailableError("access denied")

    async def run_case():
        await lab.assert_agreement(0)
        probe = asyncio.create_task((leader := lab.logs[0]).probe_store())
        with monkeypatch.context() as patch:
            for name in method_names:
                patch.setattr(lab.store, name, fail_request)
            with pytest.raises(UnavailableError, match="access denied"):
                await lab.save_step(0)
            await wait_until(lambda: leader.find_store_fault() == "access denied")
        await wait_until(lambda: not leader.find_store_fault())
        probe.cancel()

    lab.run(run_case)
