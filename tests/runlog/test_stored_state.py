"""A new process starts from the state that the log names, and gets the state and the ledger of a full replay."""

import asyncio
import shutil
from unittest import mock

import msgspec
import pytest

from swarmpipe.coordinator.leader.state_service import StateService
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog import history_copy, ledger_index, replica, state_loading, state_writing
from swarmpipe.runlog.history_copy import copy_pending_history, read_with_records
from swarmpipe.runlog.replica import LogReplica, Replay, read_summaries, update_archive
from swarmpipe.runlog.state_format import STATE_MANIFEST_PREFIX, STATE_PREFIX, fetch_state_manifest, get_state_key
from swarmpipe.runlog.state_loading import load_stored_state
from swarmpipe.runlog.state_writing import STATE_INTERVAL_STEPS, is_state_due
from swarmpipe.runlog.stored_log import fetch_entries, get_record_key
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.storage.archive import Archive, DamagedArchiveError
from tests.dashboard.synthetic_run import SyntheticRun
from tests.runlog.stored_history import StoredHistory, assert_equal_states, read_index, read_ledger
from tests.storage.test_archive import execute_script
from tests.store.contract import run_async
from tests.transport.network import wait_until


@pytest.fixture
def small_chunks(monkeypatch):
    monkeypatch.setattr(state_writing, "CHUNK_BYTES", 400)
    monkeypatch.setattr(replica, "SNAPSHOT_ENTRIES", 7)
    monkeypatch.setattr(replica, "REPAIR_INTERVAL_S", 0.01)
    monkeypatch.setattr(history_copy, "RETRY_DELAY_S", 0.01)
    monkeypatch.setattr(ledger_index, "MIN_CHANGE_BYTES", 200)


async def create_history(directory, state_count=3):
    log = StoredHistory(directory)
    for _ in range(state_count):
        log.save_steps(4)
        log.add_rare_entries()
        await log.store_state()
    log.save_steps(2)
    await log.store_log()
    return log


async def start_replica(store, path):
    """Return a replica that has joined like a coordinator, and the entries that its listeners got."""
    result, applied_entries = await LogReplica.open(Archive(path), store, pytest.fail), []
    result.listeners.append(lambda entry, _: applied_entries.append(entry))
    while batch := await fetch_entries(store, result.position, limit=2):
        start = result.entry_count
        await result.skip_to_stored_state(batch)
        await result.extend(start, batch)
    await result.save_snapshot()
    return result, applied_entries


def read_expected_index(log):
    Replay(log.archive).save_snapshot()
    return read_index(log.archive)


@run_async
async def test_state_and_ledger_equal_those_of_a_full_replay(tmp_path, small_chunks):
    log = await create_history(tmp_path)
    started, applied_entries = await start_replica(log.store, tmp_path / "new")
    assert applied_entries[0] == log.state.stored_states[-1][1]
    assert_equal_states(started.state, log.state)
    assert started.position == log.archive.read_position()
    assert started.archive.read_entries(0, 1000) == log.archive.read_entries(0, 1000)
    with pytest.raises(DamagedArchiveError):
        read_index(started.archive)
    await copy_pending_history(log.store, started.archive)
    assert read_index(started.archive) == read_expected_index(log)
    assert list(replica.iterate_entries(started.archive)) == list(replica.iterate_entries(log.archive))


@run_async
async def test_lost_record_before_the_state_is_an_alert_until_the_store_has_it_again(tmp_path, small_chunks):
    log = await create_history(tmp_path)
    (save,) = replica.read_saves(log.archive, range(1, 2))
    data = log.store.objects.pop(key := get_record_key(save.record_digests[0]))
    archive = (await start_replica(log.store, tmp_path / "new"))[0].archive
    task = asyncio.create_task(copy_pending_history(log.store, archive))
    await wait_until(lambda: archive.pending_loss)
    run = SyntheticRun(tmp_path / "status", stage_count=2, replica_count=8)
    run.observed = {"record_loss": archive.pending_loss}
    assert [key in alert.detail for alert in run.get_status().alerts if alert.kind == "store"] == [True]
    await log.store.put(key, data)
    await task
    assert not archive.pending_loss


@run_async
async def test_query_copies_only_the_index_rows_that_it_needs(tmp_path, small_chunks):
    log = await create_history(tmp_path)
    await load_stored_state(log.store, archive := Archive(tmp_path / "template"))
    stop = archive.count_entries()
    archive.close()
    for kind in ledger_index.INDEX_KINDS:
        for start in range(0, stop, 5):
            for bounds in ((kind, start, min(stop, start + 4), False), (kind, 0, start, True)):
                archive = Archive(shutil.copy(tmp_path / "template", tmp_path / "copy"))
                await history_copy.copy_index_rows(log.store, archive, *bounds)
                assert archive.query_index(*bounds) == log.archive.query_index(*bounds)
                assert archive.list_pending_ranges("changes")
                archive.close()


@run_async
async def test_requests_and_replayed_entries_do_not_grow_with_the_history(tmp_path):
    costs = []
    for step_count in (3, 300):
        log = StoredHistory(tmp_path / str(step_count))
        for _ in range(3):
            log.save_steps(step_count // 3)
            await log.store_state()
        log.save_steps(2)
        await log.store_log()
        log.store.request_counts.clear()
        started, applied_entries = await start_replica(log.store, tmp_path / f"new-{step_count}")
        assert_equal_states(started.state, log.state)
        costs.append((len(applied_entries), log.store.request_counts))
    assert costs[0] == costs[1] and costs[0][1]["get", "records"] == 4


@pytest.mark.parametrize("fault", ["absent", "altered"])
@run_async
async def test_no_lost_object_gives_another_state_or_ledger(tmp_path, small_chunks, fault):
    log = await create_history(tmp_path, state_count=2)
    objects, expected_index, applied_counts = dict(log.store.objects), read_expected_index(log), set()
    for index, key in enumerate(await log.store.list_keys(STATE_PREFIX)):
        log.store.objects = {other: data for other, data in objects.items() if other != key}
        if fault == "altered":  # The store's own checksum would pass.
            log.store.objects[key] = objects[key][:-1] + bytes([objects[key][-1] ^ 1])
        started, applied_entries = await start_replica(log.store, tmp_path / f"new-{index}")
        assert_equal_states(started.state, log.state)
        applied_counts.add(len(applied_entries))
        tasks = [asyncio.create_task(started.run_repairs()), asyncio.create_task(started.run_index_repairs())]
        await wait_until(lambda: not started.archive.has_pending_ranges())  # noqa: B023
        assert read_index(started.archive) == expected_index
        for task in tasks:
            task.cancel()
        started.archive.close()
    assert len(applied_counts) == 2 and max(applied_counts) < log.state.entry_count  # from each of the two states


@pytest.mark.parametrize("fault", ["unlogged", "forged", "foreign", "other_schema", "after_stop_count"])
@run_async
async def test_state_that_the_log_does_not_name_is_not_used(tmp_path, monkeypatch, fault):
    log, other = StoredHistory(tmp_path / "own"), StoredHistory(tmp_path / "other", accounts=list("wxyz"))
    log.save_steps(3), other.save_steps(3)
    entry = await log.store_state(is_logged=fault not in ("unlogged", "foreign"))
    other_entry = await other.store_state()
    other_objects = {key: data for key, data in other.store.objects.items() if key.startswith(STATE_PREFIX)}
    if fault in ("forged", "foreign"):
        manifest = await fetch_state_manifest(log.store, entry.entry_count, entry.digest)
        await log.store.delete(get_state_key(STATE_MANIFEST_PREFIX, entry.entry_count, entry.digest))
        log.store.objects |= other_objects
    if fault == "forged":  # It has this log's position and entries, and the other run's state.
        state = await fetch_state_manifest(other.store, other_entry.entry_count, other_entry.digest)
        data = encode(msgspec.structs.replace(manifest, state_keys=state.state_keys, table_keys=state.table_keys))
        await log.store.put(get_state_key(STATE_MANIFEST_PREFIX, entry.entry_count, hash_bytes(data)), data)
    elif fault == "foreign":  # Even an entry with its hash does not make it the state of this log.
        log.append_entry(other_entry)
    elif fault == "other_schema":
        monkeypatch.setattr(state_loading, "hash_schema", lambda: bytes(32))
    log.save_steps(1)
    await log.store_log()
    archive, stop_count = Archive(tmp_path / "new"), entry.entry_count if fault == "after_stop_count" else None
    assert not await load_stored_state(log.store, archive, stop_count) and archive.count_entries() == 0
    await update_archive(archive, log.store)
    assert_equal_states(Replay(archive).state, log.state)


@run_async
async def test_store_of_another_run_does_not_replace_the_entries_of_the_coordinator(tmp_path):
    log, other = await create_history(tmp_path / "other", state_count=1), StoredHistory(tmp_path / "own", list("wxyz"))
    started = LogReplica(Archive(tmp_path / "new"), log.store)
    await started.skip_to_stored_state(other.archive.read_entries(0, 2))
    assert started.entry_count == started.archive.count_entries() == 0


@run_async
async def test_leader_that_started_from_a_state_stores_the_next_one(tmp_path, small_chunks):
    log = await create_history(tmp_path)
    for index in range(3):
        started, _ = await start_replica(log.store, tmp_path / f"leader-{index}")
        await log.store_state(started.archive)
        log.save_steps(3)
        await log.store_log()
    started, applied_entries = await start_replica(log.store, tmp_path / "new")
    assert applied_entries[0] == log.state.stored_states[-1][1]
    assert_equal_states(started.state, log.state)
    await copy_pending_history(log.store, started.archive)
    assert read_index(started.archive) == read_expected_index(log)
    manifests = [await fetch_state_manifest(log.store, e.entry_count, e.digest) for _, e in log.state.stored_states]
    part_keys = {key for manifest in manifests for key in manifest.list_keys()}
    assert len(await log.store.list_keys(STATE_PREFIX)) == len(part_keys) + 2


@run_async
async def test_next_state_replaces_a_chunk_that_the_store_has_lost(tmp_path, small_chunks):
    log = await create_history(tmp_path)
    entry = log.state.stored_states[-1][1]
    for chunk in (await fetch_state_manifest(log.store, entry.entry_count, entry.digest)).history:
        await log.store.delete(chunk.keys[0])
    entry = await log.store_state()
    manifest = await fetch_state_manifest(log.store, entry.entry_count, entry.digest)
    assert log.store.objects.keys() >= set(manifest.list_keys())


@run_async
async def test_next_state_shares_no_damaged_chunk(tmp_path, small_chunks):
    log = await create_history(tmp_path)
    entry = log.state.stored_states[-1][1]
    history = (await fetch_state_manifest(log.store, entry.entry_count, entry.digest)).history
    keys = {chunk.keys[0] for chunk in history if chunk.is_full}
    log.store.objects |= {key: log.store.objects[key] + b"\0" for key in keys}
    entry = await log.store_state()
    manifest = await fetch_state_manifest(log.store, entry.entry_count, entry.digest)
    assert keys and keys.isdisjoint(manifest.list_keys())


@run_async
async def test_failing_write_of_the_state_leaves_no_parts_and_is_an_alert(tmp_path, small_chunks, monkeypatch):
    log, events, changes = await create_history(tmp_path), mock.Mock(), Notifier()
    keys, put_object = await log.store.list_keys(STATE_PREFIX), log.store.put

    async def refuse_manifest(key, data):
        if key.startswith(STATE_MANIFEST_PREFIX):
            raise UnavailableError("QuotaExceeded")
        await put_object(key, data)

    async def save_snapshot():
        Replay(log.archive).save_snapshot()

    async def append_entry(propose):
        log.append_entry(entry := propose()[0])
        return entry

    async def save_step():
        event_count = events.emit.call_count
        log.save_steps(1)
        changes.notify()
        await wait_until(lambda: events.emit.call_count > event_count)

    monkeypatch.setattr(state_writing, "STATE_INTERVAL_STEPS", 1)
    log.store.put, leader = refuse_manifest, mock.Mock(archive=log.archive, save_snapshot=save_snapshot)
    service = StateService(log.store, leader, log.state, append_entry, events)
    task = asyncio.create_task(service.run(lambda: True, changes))
    for expected_fault in ("", "", "QuotaExceeded"):
        await save_step()
        assert await log.store.list_keys(STATE_PREFIX) == keys and service.get_fault() == expected_fault
    run = SyntheticRun(tmp_path / "status", stage_count=2, replica_count=8)
    run.observed = {"state_fault": service.get_fault()}
    assert [alert.detail for alert in run.get_status().alerts if alert.kind == "store"] == ["QuotaExceeded"]
    log.store.put = put_object
    await save_step()
    assert not service.get_fault() and log.state.stored_states[-1][0] == log.state.step
    task.cancel()


@run_async
async def test_damaged_snapshot_is_neither_stored_nor_fatal_to_a_restart(tmp_path, small_chunks):
    log = await create_history(tmp_path)
    started, _ = await start_replica(log.store, path := tmp_path / "new")
    execute_script(path, "UPDATE table_rows SET data = x'00' WHERE rowid = 1")
    with pytest.raises(DamagedArchiveError):
        await state_writing.put_state(log.store, started.archive)
    started.archive.close()
    restarted, _ = await start_replica(log.store, path)
    assert_equal_states(restarted.state, log.state)
    assert read_ledger(Replay(restarted.archive).index, log.state.entry_count) == read_expected_index(log)


@run_async
async def test_read_of_an_earlier_step_copies_its_records(tmp_path):
    log = await create_history(tmp_path)
    started, _ = await start_replica(log.store, tmp_path / "new")
    summaries = await read_with_records(log.store, started.archive, read_summaries, 1, range(1, 5))
    assert summaries == read_summaries(log.archive, 1, range(1, 5)) and len(summaries) == 4


@run_async
async def test_state_is_due_once_in_each_interval_and_after_a_change_of_the_schema(tmp_path, monkeypatch):
    log = StoredHistory(tmp_path)
    for _ in range(STATE_INTERVAL_STEPS):
        assert not is_state_due(log.state)
        log.save_step()
    assert is_state_due(log.state)
    await log.store_state()
    assert not is_state_due(log.state)
    monkeypatch.setattr(state_writing, "hash_schema", lambda: bytes(32))
    assert is_state_due(log.state)
