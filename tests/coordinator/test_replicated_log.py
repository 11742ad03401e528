"""Three coordinators' logs, with real sockets, archives and etcd."""

import contextlib
import errno
import itertools

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator import replicated_log
from swarmpipe.coordinator.replicated_log import ReplicatedLog
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog import entries, replica
from swarmpipe.runlog.archive_server import serve_archive
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.messages import CountEntries
from swarmpipe.runlog.replica import LogReplica, load_state
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.etcd_log import EtcdLog
from swarmpipe.storage.log import CompactedError
from tests.storage.support import retry_until_available, start_cluster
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
        self._directory = directory
        self._cluster = cluster
        self._disk_numbers = itertools.count()

    def run(self, test):
        async def run_test():
            async with contextlib.AsyncExitStack() as self._stack:
                self._endpoints = [await self.network.start_node(index + 1, "coordinator") for index in range(3)]
                for index in range(3):
                    self.open_log(index)
                referee = await self.network.start_node(REFEREE_ID, "referee")
                referee.register(CountEntries, lambda *_: 0, ["coordinator"])  # It refuses all other requests.
                self.referee = referee.contact
                await retry_until_available(self.logs[0].create_run, CREATED, [self.referee], False)
                await self.save_step(0)
                await test()
                for endpoint in self._endpoints:
                    await endpoint.close()

        self.network.run(run_test)

    def open_log(self, index, archive=None, prefix=""):
        """Start coordinator index again, by default with an empty disk."""
        endpoint = self._endpoints[index]
        peers = [other.contact for other in self._endpoints if other is not endpoint]
        archive = archive or Archive(self._directory / f"archive-{next(self._disk_numbers)}.sqlite")
        log = EtcdLog(self._cluster.client_urls, prefix or str(self._directory))
        self._stack.push_async_callback(log.close)
        serve_archive(archive, endpoint)
        self.logs[index] = ReplicatedLog(log, LogReplica(archive, CoordinatorClient(endpoint, peers)), endpoint, peers)
        return self.logs[index]

    async def stop_coordinator(self, index):
        await self._endpoints[index].close()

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


def test_empty_disk_is_refilled_from_the_other_archives_after_compaction(lab, monkeypatch):
    monkeypatch.setattr(replicated_log, "RETAINED_ENTRY_COUNT", 4)
    monkeypatch.setattr(replica, "SNAPSHOT_ENTRIES", 5)

    async def run_case():
        for _ in range(15):
            await lab.save_step(0)
        await lab.assert_agreement(15)
        await lab.logs[0].compact([17, 2, 2])
        assert await lab.logs[0].log.read(0, 1), "only a minority has archived the entries"
        await lab.logs[0].compact([17, 17, 2])
        with pytest.raises(CompactedError):
            await lab.logs[0].log.read(0, 1)
        wiped = lab.open_log(2)
        await wiped.check_consistency()
        await wiped.catch_up()
        await lab.save_step(2)
        await lab.assert_agreement(16)

    lab.run(run_case)


def test_archive_that_is_ahead_of_the_log_is_refused(lab):
    async def run_case():
        with pytest.raises(UserError, match="the log lacks entry 1"):
            await lab.open_log(0, lab.logs[0].replica.archive, prefix="/wiped").check_consistency()

    lab.run(run_case)


def test_empty_archive_does_not_recreate_the_run_in_an_empty_log(lab):
    async def run_case():
        await lab.assert_agreement(0)
        logs = [lab.open_log(index, prefix="/emptied") for index in (0, 1)]
        with pytest.raises(UserError, match="has archived 2 entries; refusing to start again from step 0"):
            await logs[0].create_run(CREATED, [lab.referee], False)
        await lab.stop_coordinator(2)
        with pytest.raises(UserError, match="belongs to a started run"):
            await logs[0].create_run(CREATED, [lab.referee], True)
        await lab.stop_coordinator(1)
        with pytest.raises(UnavailableError, match=r"has no log, so start \S+ and \S+;"):
            await logs[0].create_run(CREATED, [lab.referee], False)
        assert await logs[0].log.read(0, 1) == []

    lab.run(run_case)


def test_step_needs_its_records_on_a_majority_but_not_on_the_leader(lab, monkeypatch):
    def fail_write(blobs):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def run_case():
        await lab.assert_agreement(0)
        with monkeypatch.context() as patch:
            patch.setattr(lab.logs[0].replica.archive, "put_blobs", fail_write)
            with monkeypatch.context() as inner_patch, pytest.raises(UnavailableError, match="reached 1 coordinators"):
                inner_patch.setattr(lab.logs[1].replica.archive, "put_blobs", fail_write)
                await lab.save_step(0)
            assert "No space left" in lab.logs[0].append_error
            with pytest.raises(UnavailableError, match=r"cannot write to the archive.*No space left"):
                await lab.save_step(0)
            with pytest.raises(UnavailableError, match=r"cannot write to the archive.*No space left"):
                await lab.logs[0].catch_up()
        await lab.assert_agreement(1)

    lab.run(run_case)
