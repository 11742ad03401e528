"""A dataset that fails or hangs delays only its own batches."""

import asyncio
import threading
from unittest import mock

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.leader.batch_selection import BatchSelector
from swarmpipe.coordinator.supervisor import batch_reader
from swarmpipe.coordinator.supervisor.batch_reader import BatchReader
from swarmpipe.coordinator.supervisor.leases import MAX_DEFERRED_RATIO, MIN_POOL_SIZE, LeasePool
from swarmpipe.data.mix_records import DataPhase, DatasetRecord
from swarmpipe.data.mixture import Mixture, get_dataset_index
from swarmpipe.runlog import entries
from swarmpipe.runlog.batches import BatchTable
from swarmpipe.runlog.messages import BatchLease
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError

CONFIG = create_config({"model": "tiny", "stage_count": 2, "sequence_length": 32, "microbatch_size": 2})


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
        return BatchSelector(table, phases).select_batches(4, failed_indices)[0]

    assert (select_batches(), select_batches(1)) == ([0, 1, 2, 3], [0, 2, 4, 5])
    phases.append(create_phase(4, 0.0, 1.0))
    assert select_batches() == [1, 3, 4, 5]


def train_steps(table, phases, step_count, failed_indices=(), used_count=MIN_POOL_SIZE):
    """Return the batch ids that each step saves: the readable ones among the first used_count of its lease."""
    selector, steps = BatchSelector(table, phases), []
    state = RunState.create(entries.RunCreated(entries.LOG_FORMAT_VERSION, CONFIG, 10**6, b""))
    state.batches, state.data_phases = table, phases
    for _ in range(step_count):
        next_batch_id = table.next_batch_id
        omitted_indices = selector.select_omitted_indices(MIN_POOL_SIZE, failed_indices)
        batch_ids, deferred_count = selector.select_batches(MIN_POOL_SIZE, failed_indices, omitted_indices)
        apply_entry(state, entries.BatchesLeased(batch_ids, b"", {}, deferred_count, omitted_indices))
        assert table.next_batch_id == next_batch_id or deferred_count == len(table.reissue_ids)
        steps.append([key for key in batch_ids[:used_count] if get_dataset_index(phases, key) not in failed_indices])
        table.mark_saved(0, steps[-1])
        table.close_leases(1, 1)
    return steps


@pytest.mark.parametrize("used_count", [MIN_POOL_SIZE, 16])
@pytest.mark.parametrize("weight", [1.0, 19.0])
def test_backlog_of_a_repaired_dataset_starves_no_other_and_is_trained_once(weight, used_count):
    table, phases = BatchTable(), [create_phase(0, 1.0, weight)]
    steps = train_steps(table, phases, 100, [1]) + train_steps(table, phases, 1000, (), used_count)
    indices = [get_dataset_index(phases, key) for batch_ids in steps[100:150] for key in batch_ids]
    assert indices.count(0) >= 0.45 * len(indices) / (1 + weight)
    assert len(table.reissue_ids) <= MIN_POOL_SIZE
    saved_ids = [key for batch_ids in steps for key in batch_ids]
    assert sorted(saved_ids + table.reissue_ids) == list(range(table.next_batch_id))


def test_backlog_of_an_unreadable_dataset_is_bounded():
    table, phases = BatchTable(), [create_phase(0, 1.0, 1.0)]
    train_steps(table, phases, 100, [1])
    backlog_count = len(table.reissue_ids)
    train_steps(table, phases, 100, [1])
    assert len(table.reissue_ids) <= backlog_count


def test_omitted_dataset_continues_without_a_gap_or_a_repetition():
    table, phases = BatchTable(), [create_phase(0, 1.0, 3.0)]
    assert all(train_steps(table, phases, 100, [1]) + train_steps(table, phases, 100))
    assert [phase.omitted_indices for phase in phases] == [[], [1], []]
    methods = {"convert_position": lambda position, *configs: position, "count_batches": lambda config: 1000}
    datasets = [mock.Mock(**methods) for _ in range(2)]
    mixture = Mixture(datasets[0], CONFIG, phases)
    mixture.open_dataset, mixture._get_config = datasets.__getitem__, lambda phase: CONFIG
    for batch_id in range(table.next_batch_id):
        mixture.read_batch(batch_id)
    for read_batch in (dataset.read_batch for dataset in datasets):
        assert [call.args[1] for call in read_batch.call_args_list] == list(range(read_batch.call_count))
