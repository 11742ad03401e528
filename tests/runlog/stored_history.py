"""A made-up run with flags and restores, whose store has its log and its stored states."""

import collections

from swarmpipe.runlog import entries
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.ledger_index import LedgerIndex
from swarmpipe.runlog.replica import Replay
from swarmpipe.runlog.state_writing import delete_replaced_states, put_state
from swarmpipe.runlog.stored_log import put_entry, put_records
from tests.ledger.run_log import RunLog, complete_check, create_restore
from tests.store.memory import MemoryStore


class CountingStore(MemoryStore):
    """request_counts has the calls by method and first part of the key."""

    def __init__(self):
        super().__init__()
        self.request_counts = collections.Counter()

    async def put(self, key, data):
        self.request_counts["put", key.partition("/")[0]] += 1
        await super().put(key, data)

    async def get(self, key):
        self.request_counts["get", key.partition("/")[0]] += 1
        return await super().get(key)

    async def list_keys(self, prefix, start_after="", limit=None):
        self.request_counts["list", prefix.partition("/")[0]] += 1
        return await super().list_keys(prefix, start_after, limit)


def read_ledger(index, entry_count):
    totals = [index.load_totals(count) for count in range(entry_count + 1)]
    return index.list_saves(), list(index.iterate_frames(0, entry_count)), totals


def read_index(archive):
    """It has no replay to fall back on, so a missing row raises DamagedArchiveError."""
    return read_ledger(LedgerIndex(archive, archive.count_entries()), archive.count_entries())


def assert_equal_states(actual, expected):
    """Tables compare as mappings, and the order of their keys matters too."""
    assert actual == expected
    assert list(actual.nodes) == list(expected.nodes) and list(actual.flags) == list(expected.flags)


class StoredHistory(RunLog):
    def __init__(self, directory, accounts=("ada", "bob", "ada", "eve")):
        self.store, self._stored_count = CountingStore(), 0
        super().__init__(directory, accounts, audit_rate=1.0, holding_steps=2)

    def save_steps(self, step_count):
        for _ in range(step_count):
            work = [self.create_work(node_id, [2]) for node_id in (100, 101)]
            self.save_step(*work, checks=complete_check(100, self.sequences[100]))

    def add_rare_entries(self):
        """Add a flag and its overturn, and both kinds of restore."""
        self.save_step(self.create_work(102, [3]))
        self.flag_node(102)
        self.append_entry(create_restore(is_complete=True))
        self.save_steps(1)
        self.append_entry(entries.FlagOverturned(102))
        self.append_entry(create_restore(is_complete=False))

    async def store_log(self):
        for data in self.archive.read_entries(self._stored_count, self.state.entry_count):
            if isinstance(entry := decode_entry(data), entries.StepSaved):
                await put_records(self.store, self.archive.require_blobs(entry.record_digests))
            await put_entry(self.store, 0, self.archive.read_position(self._stored_count), data)
            self._stored_count += 1

    async def store_state(self, archive=None, is_logged=True):
        """archive is that of another leader."""
        Replay(archive or self.archive).save_snapshot()
        entry = await put_state(self.store, archive or self.archive)
        if is_logged:
            self.append_entry(entry)
            await delete_replaced_states(self.store, self.state)
        await self.store_log()
        return entry
