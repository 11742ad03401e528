import asyncio
import errno
import sqlite3
from contextlib import closing
from unittest import mock

import pytest

from swarmpipe.runlog import entries, replica, snapshot
from swarmpipe.runlog.appeals import Appeal
from swarmpipe.runlog.credit import Balance, Notice
from swarmpipe.runlog.replica import Replay, iterate_entries
from tests.ledger.run_log import RunLog, open_check


@pytest.fixture
def log(tmp_path):
    log = RunLog(tmp_path, [f"account-{index // 2}" for index in range(1000)])
    log.save_step(*(log.create_work(node_id, [2]) for node_id in range(100, 120)), checks=[open_check(102, 1)])
    log.flag_node(101)
    log.append_entry(entries.AppealFiled(Appeal(101, "it was the memory", 0.0, 1, "")))
    log.append_entry(entries.SettingsChanged({"microbatch_size": 1}))
    log.save_step()
    Replay(log.archive).save_snapshot()
    return log


def assert_snapshot_is_current(log):
    replay = Replay(log.archive)
    assert replay.index.stored_count == log.state.entry_count and replay.state == log.state


def test_snapshot_writes_only_the_changed_rows_and_restores_the_whole_state(log):
    assert_snapshot_is_current(log)
    log.append_entry(entries.FlagOverturned(101))
    log.save_step(log.create_work(100, [3]))
    with mock.patch.object(log.archive, "save_snapshot", wraps=log.archive.save_snapshot) as save_snapshot:
        Replay(log.archive).save_snapshot()
    assert {key for _, key, _ in save_snapshot.call_args.args[3]} == {100, 101, "account-0"}
    assert_snapshot_is_current(log)


def test_settlement_in_parts_gives_the_same_balances_and_index(log, monkeypatch):
    monkeypatch.setattr(replica, "SETTLEMENT_NODE_COUNT", 3)
    expected, actual, entry = Replay(log.archive), Replay(log.archive), entries.RunFinished()
    asyncio.run(actual.settle_in_parts())
    for replay in (expected, actual):
        replay.apply_entry(entry, [])
    assert len(expected.state.ledger.previous_totals) == 20 and not actual.state.ledger.previous_totals
    for replay in (expected, actual):
        replay.state.ledger.clear_entry()
    assert (actual.state, actual.index.recent_frames) == (expected.state, expected.index.recent_frames)


def test_changes_of_a_failed_snapshot_are_in_the_next(log):
    log.save_step(log.create_work(100, [3]))
    replay = Replay(log.archive)
    with (
        mock.patch.object(log.archive, "save_snapshot", side_effect=OSError(errno.ENOSPC, "full")),
        pytest.raises(OSError, match="full"),
    ):
        replay.save_snapshot()
    log.save_step(log.create_work(104, [3]))
    for entry, records in iterate_entries(log.archive, replay.state.entry_count):
        replay.apply_entry(entry, records)
    replay.save_snapshot()
    assert_snapshot_is_current(log)


@pytest.mark.parametrize("change", ["UPDATE table_rows SET data = x'00'", "DELETE FROM table_rows"])
def test_damaged_row_causes_a_replay_of_the_log_and_is_rewritten(log, change):
    with closing(sqlite3.connect(log.directory / "coordinator-0/archive.sqlite")) as connection, connection:
        connection.execute(f"{change} WHERE key = 100")
    replay = Replay(log.archive)
    assert replay.index.stored_count == 0 and replay.state == log.state
    replay.save_snapshot()
    assert_snapshot_is_current(log)


def test_snapshot_of_a_release_whose_rows_have_other_fields_is_ignored(log, monkeypatch):
    monkeypatch.setitem(Balance.__annotations__, "refused_hops", list[Notice])
    monkeypatch.setattr(snapshot, "hash_schema", snapshot.hash_schema.__wrapped__)
    replay = Replay(log.archive)
    assert replay.index.stored_count == 0 and replay.state == log.state


def test_two_processes_that_share_an_archive_lose_no_row_of_the_index(tmp_path):
    def save_step_and_snapshot():
        log.save_step(log.create_work(100, [3]))
        for entry, records in iterate_entries(log.archive, fast_replay.state.entry_count):
            fast_replay.apply_entry(entry, records)
        fast_replay.save_snapshot()

    log = RunLog(tmp_path, ["ada"])
    fast_replay, slow_replay = Replay(log.archive), Replay(log.archive)
    save_step_and_snapshot()
    slow_replay.save_snapshot()
    save_step_and_snapshot()
    replay = Replay(log.archive)
    assert [save.step for save in replay.index.list_saves()] == [0, 1, 2] and replay.state == log.state


def test_rows_that_a_snapshot_has_encoded_keep_their_declared_type(log):
    log.append_entry(entries.AppealAnswered(101, "replace it"))
    log.append_entry(entries.AppealFiled(Appeal(101, "it is replaced", 0.0, 2, "")))
    replay = Replay(log.archive)
    for _ in range(2):  # The second one releases the unchanged values.
        replay.save_snapshot()
    assert [appeal.answer for appeal in replay.state.earlier_appeals[101]] == ["replace it"]
    assert replay.state == log.state
