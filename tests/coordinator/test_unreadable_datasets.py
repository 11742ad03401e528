"""A dataset that fails or hangs delays only its own batches."""

import asyncio
import threading

from swarmpipe.coordinator.supervisor import batch_reader
from swarmpipe.coordinator.supervisor.batch_reader import BatchReader
from swarmpipe.coordinator.supervisor.leases import MAX_DEFERRED_RATIO, MIN_POOL_SIZE, LeasePool
from swarmpipe.data.mix_records import DataPhase, DatasetRecord
from swarmpipe.data.mixture import get_dataset_index, select_reissues
from swarmpipe.runlog.batches import BatchTable
from swarmpipe.runlog.messages import BatchLease
from swarmpipe.runtime.errors import UserError


def fail_read():
    raise UserError("cannot read a.tokens")


def create_phase(first_batch_id, *weights):
    return DataPhase(first_batch_id, 32, 2, [DatasetRecord(str(i), b"", weight) for i, weight in enumerate(weights)])


def test_failed_read_omits_only_its_batch_and_is_reported():
    async def read_batches():
        reader = BatchReader(lambda *_, **__: None, lambda: None)
        batches = await reader.read_batches({0: [lambda: 1, fail_read, lambda: 2], 1: [fail_read], 2: [lambda: 3]})
        return batches, reader.get_errors(), [reader.is_blocked(index) for index in range(3)]

    errors = dict.fromkeys((0, 1), "cannot read a.tokens")
    assert asyncio.run(read_batches()) == ([1, 2, 3], errors, [False, True, False])


def test_hanging_dataset_takes_one_thread_and_is_used_again_once_it_answers(monkeypatch):
    release, calls = threading.Event(), []

    def read_slowly():
        calls.append(None)
        return release.wait()

    async def read_batches():
        unblocked = asyncio.Event()
        reader = BatchReader(lambda *_, **__: None, unblocked.set)
        with monkeypatch.context() as patch:
            patch.setattr(batch_reader, "READ_TIMEOUT_S", 0.2)
            assert await asyncio.gather(*(reader.read_batches({1: [read_slowly]}) for _ in range(100))) == [[]] * 100
        assert await reader.read_batches({0: [lambda: 1], 1: [read_slowly]}) == [1]
        assert await asyncio.to_thread(len, calls) <= 1 and list(reader.get_errors()) == [1]
        release.set()
        await unblocked.wait()
        assert await reader.read_batches({1: [lambda: 2]}) == [2] and not reader.get_errors()

    try:
        asyncio.run(read_batches())
    finally:
        release.set()


def test_pool_defers_blocked_batches_and_bounds_their_leases():
    pool = LeasePool(10**6)
    pool.add_lease(BatchLease(0, list(range(8))))
    assert pool.take_batches(100, 3, 0, lambda batch_id: batch_id % 2 == 0) == [1, 3, 5]
    pool.restore_deferred()
    assert pool.take_batches(100, 8, 0) == [0, 2, 4, 6, 7]
    leased_count = 0
    while count := pool.count_needed(0):
        pool.add_lease(BatchLease(0, list(range(8 + leased_count, 8 + (leased_count := leased_count + count)))))
        assert pool.take_batches(100, 8, 0, lambda _: True) == [] and leased_count <= MAX_DEFERRED_RATIO * MIN_POOL_SIZE


def test_batches_of_a_failed_or_stopped_dataset_are_not_reissued_until_it_returns():
    table, phases = BatchTable(next_batch_id=4, reissue_ids=[0, 1, 2, 3]), [create_phase(0, 1.0, 1.0)]
    assert [get_dataset_index(phases, batch_id) for batch_id in range(4)] == [0, 1, 0, 1]

    def select_batches(*failed_indices):
        return table.select_batches(4, select_reissues(phases, table.reissue_ids, failed_indices))

    assert (select_batches(), select_batches(1)) == ([0, 1, 2, 3], [0, 2, 4, 5])
    phases.append(create_phase(4, 0.0, 1.0))
    assert select_batches() == [1, 3, 4, 5]
