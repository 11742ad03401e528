"""What ObjectsReleased keeps, on a store whose files are empty."""

import asyncio
from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from swarmpipe.checker.findings import Findings
from swarmpipe.checker.release_rules import ReleaseRules
from swarmpipe.coordinator.leader.release import ObjectReleaser, propose_release, take_inventory
from swarmpipe.replication import retention
from swarmpipe.replication.retention import is_step_retained, list_contestable_flags, select_segments
from swarmpipe.replication.stored_steps import StepFile, list_stored_steps
from swarmpipe.runlog import entries
from swarmpipe.runlog.appeals import Appeal
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.store.base import DamagedObjectError
from swarmpipe.store.blobs import put_file
from swarmpipe.verification.evidence_keys import get_accusations_prefix, get_evidence_name, put_verdict
from tests.ledger.run_log import RunLog, close_check, get_check_id, open_check
from tests.store.memory import MemoryStore

INTERVAL, RETAINED_STEPS, HOLDING_STEPS = 4, 16, 100


class StoredRun(RunLog):
    """Puts the files of each saved step in a store, and checks each entry with the checker's rules."""

    def __init__(self, directory):
        self.store, self.findings, self.rules = MemoryStore(), Findings(), None
        settings = {"snapshot_steps": INTERVAL, "retained_steps": RETAINED_STEPS, "holding_steps": HOLDING_STEPS}
        super().__init__(directory, ["ada", "bob"], **settings)
        self.releaser = ObjectReleaser(self.store, self.archive, self.state, self._append_proposal)

    def append_entry(self, entry, records=()):
        super().append_entry(entry, records)
        self.rules = self.rules or ReleaseRules(self.config, self.findings)
        self.rules.check_entry(entry)
        assert self.findings.list_violations() == []
        for index, summary in enumerate(stage.history[-1] for stage in self.state.stages if records):
            files = [StepFile.for_update(index, summary)] * bool(summary.step)
            files += [StepFile.for_snapshot(index, summary)] * (summary.step % INTERVAL == 0)
            self.store.objects |= {f"{file.name}/000000": b"" for file in files}

    def put_file(self, name):
        asyncio.run(put_file(self.store, name, [b""]))

    def has_file(self, name):
        return any(key.startswith(name) for key in self.store.objects)

    def train_until(self, step):
        while self.state.step < step:
            self.save_step()
            if self.state.step % INTERVAL == 0:
                asyncio.run(self.releaser.release_objects())

    def list_steps(self, stage_index):
        steps = asyncio.run(list_stored_steps(self.store, self.archive, stage_index, self.state.step))
        assert steps == {step for step in range(self.state.step + 1) if is_step_retained(self.state, stage_index, step)}
        return steps

    def add_flag(self, node_id, step):
        """Return the name of its evidence, which names this step of stage 0."""
        flag = entries.Flag(node_id, "", bytes([node_id]), self.state.entry_count, weight_steps=((0, step),))
        asyncio.run(put_verdict(self.store, flag))
        self.put_file(name := get_evidence_name(flag.evidence_id))
        return flag, name

    async def _append_proposal(self, propose):
        if proposal := propose():
            self.append_entry(proposal[0])
        return proposal


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "MAX_OLD_EVIDENCE_BYTES", 0)
    return StoredRun(tmp_path)


def test_recent_steps_and_milestones_remain_and_the_size_is_bounded(run):
    run.train_until(100)
    assert run.list_steps(0) == {0, 64, *range(80, 101)}
    run.train_until(300)
    assert run.list_steps(1) == {0, 256, *range(272, 301)}
    snapshot_steps = sorted(int(key.split("/")[2]) for key in run.store.objects if "001/" in key and "snapshot" in key)
    assert snapshot_steps == [0, 256, 272, 288, 296, 300]


def test_files_of_uncommitted_rounds_go_once_their_step_is_saved(run):
    names = [StepFile(0, step, kind, bytes(32)).name for step, kind in [(3, "update"), (4, "snapshot"), (9, "update")]]
    for name in names:
        run.put_file(name)
    run.train_until(8)
    assert list(map(run.has_file, names)) == [False, False, True]
    assert run.list_steps(0) == set(range(9))


@pytest.mark.parametrize("is_held", [False, True])
def test_open_check_keeps_its_steps_unless_it_is_held(run, is_held):
    run.train_until(20)
    run.record_checks(open_check(100, 1, step=20), entries.CheckProgress(get_check_id(1), 100, b"state", is_held))
    run.train_until(100)
    assert (20 in run.list_steps(0), 20 in run.list_steps(1)) == (not is_held, False)


def test_accusation_remains_while_its_check_is_open_or_may_not_be_logged_yet(run):
    run.put_file(name := get_accusations_prefix(get_check_id(1)) + "digest")
    run.train_until(4)
    run.record_checks(open_check(100, 1, step=4))
    run.train_until(40)
    assert run.has_file(name)
    run.record_checks(close_check(100, 1))
    run.train_until(48)
    assert not run.has_file(name)


@pytest.mark.parametrize("has_appeal", [False, True])
def test_evidence_and_its_weights_remain_from_the_verdict_to_the_end_of_an_appeal(run, has_appeal):
    run.train_until(10)
    flag, name = run.add_flag(100, 9)
    run.train_until(40)  # The log lacks the flag.
    run.append_entry(entries.NodesFlagged([flag]))
    run.train_until(40 + HOLDING_STEPS)
    assert run.has_file(name) and 9 in run.list_steps(0) - run.list_steps(1) and not run.has_file("verdicts/")
    if has_appeal:
        run.append_entry(entries.AppealFiled(Appeal(100, "it was the memory", 0.0, run.state.step, "")))
    run.train_until(60 + HOLDING_STEPS)
    assert run.has_file(name) == (9 in run.list_steps(0)) == has_appeal
    run.append_entry(entries.AppealAnswered(100, "the evidence is confirmed"))
    run.train_until(64 + HOLDING_STEPS)
    assert not run.has_file(name) and not list_contestable_flags(run.state)


def test_late_appeal_keeps_no_evidence(run):
    run.append_entry(entries.NodesFlagged([run.add_flag(100, 0)[0]]))
    run.train_until(HOLDING_STEPS + 1)
    run.append_entry(entries.AppealFiled(Appeal(100, "it was the memory", 0.0, run.state.step, "")))
    assert not list_contestable_flags(run.state)


def test_only_the_logged_one_of_two_convictions_keeps_its_evidence(run):
    flag, name = run.add_flag(100, 0)
    asyncio.run(put_verdict(run.store, other := replace(flag, evidence_id=b"other")))
    run.put_file(other_name := get_evidence_name(other.evidence_id))
    run.append_entry(entries.NodesFlagged([flag]))
    run.train_until(4)
    assert run.has_file(name) and not run.has_file(other_name)


def test_nothing_is_released_during_a_backup(run):
    run.append_entry(entries.BackupStarted(b"id"))
    run.train_until(60)
    assert run.list_steps(0) == set(range(61))
    run.train_until(100)  # The backup was killed, so its pin expires.
    assert 5 not in run.list_steps(0)


def test_rollback_that_is_requested_after_the_listing_keeps_its_step(run):
    for _ in range(60):
        run.save_step()
    inventory = asyncio.run(take_inventory(run.store, run.archive, run.state))
    run.append_entry(entries.RollbackRequested(5))
    run.append_entry(propose_release(run.state, inventory, ())[0])
    assert is_step_retained(run.state, 0, 5) and not is_step_retained(run.state, 0, 6)


def test_nothing_is_released_for_a_snapshot_that_may_be_on_a_minority_of_the_store(run, monkeypatch):
    for _ in range(60):
        run.save_step()
    keys = set(run.store.objects)
    monkeypatch.setattr(run.store, "put", mock.AsyncMock(side_effect=UnavailableError("no majority")))
    with pytest.raises(UnavailableError):
        asyncio.run(run.releaser.release_objects())
    assert set(run.store.objects) == keys


def test_nothing_is_released_if_the_store_cannot_rebuild_the_latest_step(run):
    for _ in range(62):
        run.save_step()
    del run.store.objects[StepFile.for_update(1, run.state.stages[1].history[-2]).name + "/000000"]
    keys = set(run.store.objects)
    with pytest.raises(UnavailableError, match="cannot rebuild step 62 of stage 1"):
        asyncio.run(run.releaser.release_objects())
    assert set(run.store.objects) == keys


@pytest.mark.parametrize(
    ("entry_list", "expected"),
    [
        ([entries.ObjectsReleased([[(99, 99)]] * 2, [])], "the latest step 40 is released"),
        ([entries.RollbackRequested(5)], "step 5, the target of a rollback"),
        ([entries.RollbackRequested(30), entries.ObjectsReleased([[(40, 40)]] * 2, [])], "step 30, the target"),
        ([entries.ObjectsReleased([[(4, 5), (40, 40)]] * 2, [])], "is used again"),
        ([entries.BackupStarted(b""), entries.ObjectsReleased([[(40, 40)]] * 2, [])], "while a backup runs"),
        (
            [
                entries.NodesFlagged([entries.Flag(100, "", b"a")]),
                entries.ObjectsReleased([[(40, 40)]] * 2, ["evidence/61"]),
            ],
            "can be appealed",
        ),
    ],
)
def test_checker_finds_a_wrong_release(run, entry_list, expected):
    run.train_until(40)
    for entry in entry_list:
        run.rules.check_entry(entry)
    assert expected in run.findings.list_violations()[0]


@given(st.sets(st.integers(0, 80)), st.sets(st.integers(0, 80)), st.sets(st.integers(0, 80), max_size=3))
def test_segments_rebuild_every_needed_step_that_the_files_rebuild(needed_steps, snapshot_steps, missing_steps):
    update_steps = set(range(1, 81)) - missing_steps
    segments = select_segments([], needed_steps, snapshot_steps, update_steps, INTERVAL)
    stored_steps = set()
    for step in range(81):
        if step in snapshot_steps or (step in update_steps and step - 1 in stored_steps):
            stored_steps.add(step)
    assert needed_steps & stored_steps == {s for first, last in segments for s in needed_steps if first <= s <= last}
    for first, last in segments:
        assert first in snapshot_steps and update_steps.issuperset(range(first + 1, last + 1))


def damage_file(run, monkeypatch, prefix, error_type=DamagedObjectError):
    get = run.store.get

    async def get_unless_damaged(key):
        if key.startswith(prefix):
            raise error_type(f"{key} is damaged")
        return await get(key)

    monkeypatch.setattr(run.store, "get", get_unless_damaged)


def list_snapshot_steps(run):
    return sorted(int(key.split("/")[2]) for key in run.store.objects if "steps/000/" in key and "snapshot" in key)


def test_damaged_snapshot_replaces_no_other_and_stops_no_release(run, monkeypatch):
    damage_file(run, monkeypatch, "steps/000/0000000048/snapshot")
    run.train_until(68)
    assert list_snapshot_steps(run) == [0, 32, 64, 68] and run.list_steps(0) >= set(range(52, 69))
    run.train_until(100)
    assert run.list_steps(0) == {0, 64, *range(80, 101)} and not run.releaser.loss


def test_spare_snapshot_remains_if_an_update_before_it_is_damaged(run, monkeypatch):
    damage_file(run, monkeypatch, "steps/000/0000000003/update")
    run.train_until(16)
    assert list_snapshot_steps(run) == [0, 4, 12, 16] and "0000000003" in run.releaser.loss
    assert run.list_steps(0) == set(range(17))  # A copy of the update would restore step 3.


def test_needed_step_stays_retained_while_the_store_lacks_its_file(run):
    run.train_until(72)
    (key,) = [key for key in run.store.objects if key.startswith("steps/000/0000000064/snapshot")]
    run.train_until(96)
    data = run.store.objects.pop(key)
    run.train_until(104)
    run.store.objects[key] = data  # from a backup
    assert 64 in run.list_steps(0)


def test_damaged_verdict_keeps_unlogged_evidence_and_stops_no_release(run, monkeypatch):
    flag, name = run.add_flag(100, 0)
    damage_file(run, monkeypatch, "verdicts/")
    run.train_until(100)
    assert run.list_steps(0) == {0, 64, *range(80, 101)}
    assert run.has_file(name) and run.has_file("verdicts/") and "verdicts/100-" in run.releaser.loss
    run.append_entry(entries.NodesFlagged([flag]))
    run.train_until(104)
    assert run.has_file(name) and not run.has_file("verdicts/") and not run.releaser.loss


def test_keys_of_other_programs_are_neither_parsed_nor_deleted(run):
    run.train_until(2)
    update_name = StepFile.for_update(0, run.state.stages[0].history[-1]).name
    keys = ["steps/000/notes.txt", "steps/000/0000000000", "steps/000/0000000001/a-b/000000", f"{update_name}/0.txt"]
    keys += [update_name, "evidence/notes.txt", "evidence/old/1", "accusations/a/b/000000", "verdicts/notes.txt"]
    run.store.objects |= dict.fromkeys(keys, b"")
    run.train_until(100)
    assert run.list_steps(0) == {0, 64, *range(80, 101)} and set(keys) <= set(run.store.objects)


def test_object_that_cannot_be_deleted_keeps_no_other(run, monkeypatch):
    async def delete_unless_locked(key):
        if key.startswith("steps/000/0000000001/"):
            raise UnavailableError("the object is locked")
        await asyncio.sleep(0)
        del run.store.objects[key]

    monkeypatch.setattr(run.store, "delete", delete_unless_locked)
    for _ in range(60):
        run.save_step()
    with pytest.raises(UnavailableError, match="locked"):
        asyncio.run(run.releaser.release_objects())
    assert not run.has_file("steps/001/0000000002/") and not run.has_file("steps/000/0000000002/")


def test_store_that_refuses_every_put_still_releases_old_steps(run, monkeypatch):
    run.train_until(28)
    for _ in range(24):
        run.save_step()
    monkeypatch.setattr(run.store, "put", mock.AsyncMock(side_effect=UnavailableError("the quota is exceeded")))
    assert asyncio.run(run.releaser.release_objects()) and not run.has_file("steps/000/0000000020/")
    assert run.list_steps(0) >= set(range(36, 53))


@pytest.mark.parametrize("error_type", [UnavailableError, DamagedObjectError])
def test_unreadable_snapshot_of_a_rollback_remains(run, monkeypatch, error_type):
    run.train_until(8)
    for _ in range(5):
        run.save_step()
    summary = next(item for item in run.state.stages[0].history if item.step == 10)
    del run.store.objects[f"{StepFile.for_update(0, summary).name}/000000"]  # A rollback's step has only a snapshot.
    run.put_file(name := StepFile.for_snapshot(0, summary).name)
    with monkeypatch.context() as patch:
        damage_file(run, patch, name, error_type)
        run.train_until(16)
    run.train_until(24)
    assert run.list_steps(0) >= set(range(8, 25))


def test_spare_snapshot_remains_if_the_snapshot_before_it_is_damaged(run, monkeypatch):
    run.train_until(24)
    damage_file(run, monkeypatch, "steps/000/0000000016/snapshot")
    run.train_until(32)
    assert {16, 20} <= set(list_snapshot_steps(run)) and "0000000016" in run.releaser.loss
