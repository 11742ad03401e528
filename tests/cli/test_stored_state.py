"""A restore, a command on a backup and a lab with empty disks start from the stored state."""

import collections
import contextlib
import itertools
import json
import shutil
import signal

import pytest

from swarmpipe.operations.runs import locate_run
from swarmpipe.reports.statements import iterate_states
from swarmpipe.runlog import follower, replica, state_writing
from swarmpipe.runlog.entries import ObjectsReleased, RunRestored
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, LabDirectory
from swarmpipe.runlog.lab_records import put_lab_record
from swarmpipe.runlog.replica import Replay, read_saves
from swarmpipe.runlog.state_format import STATE_MANIFEST_PREFIX, STATE_PREFIX
from swarmpipe.runlog.state_loading import load_stored_state
from swarmpipe.runlog.state_writing import delete_replaced_states, put_state
from swarmpipe.runlog.stored_log import get_record_key
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.storage.archive import Archive
from swarmpipe.store import locations
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import Deployment
from tests.cli.stored_lab import StoredLab, read_state, use_store
from tests.cli.test_restore_proof import URL, FaultyBucket, set_store
from tests.ledger.run_log import complete_check
from tests.runlog.stored_history import CountingStore

EXPORT_OPTIONS = [(), ("--accounts",), ("--from-step=2", "--to-step=3"), ("--hops",), ("--transfers", "--to-step=3")]


@pytest.fixture
def create_lab(tmp_path, dataset):
    with contextlib.ExitStack() as stack:

        def create(name="run", **values):
            (tmp_path / name).mkdir()
            return StoredLab(tmp_path / name, dataset, stack, **values)

        yield create


def store_state(lab):
    Replay(lab.archive).save_snapshot()
    lab.append_entry(use_store(lab.coordinators[0], lambda store: put_state(store, lab.archive)))
    lab.write_stores()


def delete_states(location):
    async def delete_objects(store):
        for key in await store.list_keys(STATE_PREFIX):
            await store.delete(key)

    use_store(location, delete_objects)


def export_ledger(location):
    return [run_command("ledger", "export", location, *options) for options in EXPORT_OPTIONS]


@pytest.mark.parametrize("has_states", [True, False])
def test_backup_and_restored_lab_have_the_state_and_the_ledger_of_a_full_replay(create_lab, has_states):
    lab = create_lab()
    for step in range(1, 9):
        lab.save_work()
        if step == 3:
            lab.flag_node(103)
            lab.append_entry(RunRestored(0, b"", is_complete=True))
        if step % 2:
            store_state(lab)
            lab.back_up()
    lab.back_up()
    assert len(use_store(lab.backup, lambda store: store.list_keys(STATE_MANIFEST_PREFIX))) == 2
    if not has_states:
        delete_states(lab.backup), delete_states(lab.coordinators[0])
    expected = export_ledger(lab.directory)
    assert read_state(lab.backup) == lab.state and export_ledger(lab.backup) == expected
    assert "with every entry" in run_command(*lab.get_restore_command())
    assert export_ledger(lab.root / "new/coordinator-0") == expected


def test_replayed_entries_of_a_restore_and_of_a_command_do_not_grow_with_the_history(create_lab, monkeypatch):
    counts, begin_entry = collections.defaultdict(list), replica.begin_entry
    monkeypatch.setattr(replica, "begin_entry", lambda *values: (counts[key].append(values[1]), begin_entry(*values)))
    for entry_count in (5, 500):
        key = "setup"
        (lab := create_lab(str(entry_count))).save_work()
        for _ in range(entry_count):
            lab.create_work(100, [1])
        store_state(lab)
        lab.save_work()
        lab.back_up()
        key = "export", entry_count
        run_command("ledger", "export", lab.backup)
        key = "restore", entry_count
        run_command(*lab.get_restore_command())
    monkeypatch.undo()
    assert len(counts["export", 5]) == len(counts["export", 500]) == 6
    assert len(counts["restore", 5]) == len(counts["restore", 500])


def test_export_of_a_period_replays_from_a_milestone(create_lab, monkeypatch):
    monkeypatch.setattr(state_writing, "MILESTONE_ENTRY_COUNT", 40)
    lab, steps, apply_entry = create_lab(), [], replica.apply_entry
    lab.create_weights = lambda _, weights=tuple(lab.create_weights(0)): weights  # noqa: B008
    for step in range(1, 61):
        lab.record_checks(*complete_check(100, lab.sequences.get(100, 0) + 16))  # 16 steps before its save
        lab.save_step(lab.create_work(100, [2]), lab.create_work(101, [1]))
        if step % 4 == 0:
            store_state(lab)
            use_store(lab.coordinators[0], lambda store: delete_replaced_states(store, lab.state))
    lab.back_up()
    assert len(use_store(lab.backup, lambda store: store.list_keys(STATE_MANIFEST_PREFIX))) < 12
    for option, first_step in itertools.product(["--hops", "--transfers"], (46, 51)):
        options = option, "--from-step", first_step, "--to-step", first_step + 1
        expected = run_command("ledger", "export", lab.directory, *options)
        with monkeypatch.context() as patch:
            patch.setattr(replica, "apply_entry", lambda *values: (steps.append(values[0].step), apply_entry(*values)))
            assert run_command("ledger", "export", lab.backup, *options) == expected
        assert len(expected.splitlines()) > 2 and ("replayed" in expected or option == "--transfers")
    assert min(steps) > 12


def test_directory_with_pending_records_needs_its_store_for_a_replay(create_lab):
    (lab := create_lab()).save_work()
    store_state(lab)
    for directory in (lab.coordinators[0], lab.lab / "referee"):
        with contextlib.closing(Archive(directory / ARCHIVE_FILE_NAME)) as archive:
            assert use_store(lab.coordinators[0], lambda store: load_stored_state(store, archive))
            use_store(lab.coordinators[0], lambda store: replica.update_archive(archive, store))
    for options in (["--hops"], ["--to-step=1"]):
        expected = run_command("ledger", "export", lab.directory, *options)
        assert run_command("ledger", "export", lab.coordinators[0], *options) == expected
    for command in (("check", lab.lab / "referee"), ("ledger", "export", lab.lab / "referee", "--hops")):
        assert "has not copied all earlier records" in get_error(*command)


def move_to_bucket(lab, url):
    set_store(lab, url)
    lab.write_stores()
    run_command(*lab.get_restore_command(source=lab.lab, name="moved"))
    run_event_loop(put_lab_record(locations.S3Store(url), LabDirectory.open(lab.root / "moved/coordinator-0")))


def test_reads_of_a_restore_within_a_bucket_do_not_grow_with_the_history(create_lab, monkeypatch):
    buckets, get_counts = collections.defaultdict(CountingStore), []
    monkeypatch.setattr(locations, "S3Store", buckets.__getitem__)
    for step_count in (2, 200):
        lab, url = create_lab(str(step_count), snapshot_steps=2), f"s3://bucket/{step_count}"
        lab.write_stores()
        lab.create_weights = lambda _: []  # as if the store had released these steps
        for _ in range(step_count - 1):
            lab.save_step()
        lab.write_stores()
        del lab.create_weights
        lab.save_step()
        lab.append_entry(ObjectsReleased([[(step_count, step_count)]] * 2, []))
        store_state(lab)
        move_to_bucket(lab, url)
        buckets[url].request_counts.clear()
        assert "with every entry" in run_command(*lab.get_restore_command(source=url), "--yes")
        get_counts.append([buckets[url].request_counts["get", prefix] for prefix in ("log", "records", "states")])
        assert read_state(url).step == step_count
    assert get_counts[0] == get_counts[1]


@pytest.mark.parametrize("prefix", ["log/", "records/"])
def test_restore_within_a_bucket_repairs_or_refuses_a_loss_before_the_stored_state(create_lab, monkeypatch, prefix):
    monkeypatch.setattr(locations, "S3Store", collections.defaultdict(CountingStore).__getitem__)
    (lab := create_lab()).save_work()
    lab.save_work()
    store_state(lab)
    move_to_bucket(lab, URL)
    objects, (save,) = locations.S3Store(URL).objects, read_saves(lab.archive, range(1, 2))
    keys = sorted(key for key in objects if key.startswith(prefix))
    data = objects.pop(key := keys[1] if prefix == "log/" else get_record_key(save.record_digests[0]))
    command = *lab.get_restore_command(source=URL), "--yes"
    if prefix == "log/":  # The stored state has a copy of each entry.
        assert f"Repaired {key}" in run_command(*command) and objects[key] == data
    else:
        assert f"the store lacks {key}" in get_error(*command)


def test_restore_within_a_bucket_repairs_the_entry_that_a_new_coordinator_reads_first(create_lab, monkeypatch):
    monkeypatch.setattr(locations, "S3Store", collections.defaultdict(FaultyBucket).__getitem__)
    (lab := create_lab()).save_work()
    store_state(lab)
    move_to_bucket(lab, URL)
    store = locations.S3Store(URL)
    store.damaged_keys = {key := min(key for key in store.objects if key.startswith("log/"))}
    assert f"Repaired {key}" in run_command(*lab.get_restore_command(source=URL), "--yes")
    assert not store.damaged_keys


def shorten_state_interval():
    state_writing.STATE_INTERVAL_STEPS = 3


def report_loads():
    """A follower looks for a stored state only if the log exceeds one page."""

    async def load_and_report(*arguments, **options):
        print(f"is_loaded={(is_loaded := await load_stored_state(*arguments, **options))}", flush=True)
        return is_loaded

    follower.MAX_PAGE_ENTRY_COUNT, replica.load_stored_state = 8, load_and_report


def list_events(directory, name):
    events = map(json.loads, (directory / "events.jsonl").read_text().splitlines())
    return [event for event in events if event["event"] == name]


@pytest.mark.swarm
def test_lab_that_is_restored_from_a_stored_state_saves_steps_and_keeps_its_payouts(tmp_path, dataset):
    with Deployment(tmp_path, dataset, settings="step_interval_s = 1\nholding_steps = 2\n") as run:
        coordinator, backup = run.lab / "coordinator-0", tmp_path / "backup"
        run.start_command("coordinator-0", "coordinator", coordinator, prepare=shorten_state_interval)
        run.start_lab("referee")
        run.start_lab_workers()
        run.wait_for_status(lambda status: status["step"] >= 6)
        run_command("ledger", "payout", run.lab, "--budget=1000", "--currency=USD", "--output", tmp_path / "1.csv")
        state_count = len(list_events(coordinator, "state_stored"))
        run.wait_until(lambda: len(list_events(coordinator, "state_stored")) >= state_count + 3)
        exports = [("ledger", "export", run.lab, "--to-step=4", *options) for options in ((), ["--hops"])]
        expected = [run_command(*command) for command in exports]
        run_command("admin", "backup", run.lab, "--output-directory", backup)
        for name in ("coordinator-0", "referee"):
            run.stop_process(name, signal.SIGKILL)
        with contextlib.closing(locate_run(str(backup)).open_archive(copies_records=True)) as archive:
            *_, replayed_state = iterate_states(archive)
        assert read_state(backup) == replayed_state and replayed_state.ledger.payouts.items

        run_command("admin", "restore", backup, run.path, "--output-directory", tmp_path / "new", "--yes")
        shutil.rmtree(run.lab), (tmp_path / "new").rename(run.lab)
        run.start_command("coordinator-0", "coordinator", coordinator, prepare=report_loads)
        run.start_command("referee", "referee", run.lab / "referee", prepare=report_loads)
        run.wait_for_steps(3)
        assert all("is_loaded=True" in run.read_log(name) for name in ("coordinator-0", "referee"))
        assert [run_command(*command) for command in exports] == expected
        run_command("ledger", "payout", run.lab, "--reprint=1", "--output", tmp_path / "reprint.csv")
        assert (tmp_path / "reprint.csv").read_bytes() == (tmp_path / "1.csv").read_bytes()
        with contextlib.closing(Archive(coordinator / ARCHIVE_FILE_NAME, read_only=True)) as archive:
            run.wait_until(lambda: not archive.has_pending_ranges())
        run_command("check", run.lab)
        assert not list_events(coordinator, "state_storage_failed")
        run.check_logs()
