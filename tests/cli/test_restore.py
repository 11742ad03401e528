"""`admin restore` of a stopped lab."""

import contextlib
import math
import shutil
import sqlite3

import pytest

from swarmpipe.operations import restore
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID
from swarmpipe.runlog import entries
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.replica import advance_state, create_rollback, iterate_entries
from swarmpipe.runlog.stored_log import FencedError, check_generation
from swarmpipe.store.directory import ObjectDirectory
from swarmpipe.store.original import mark_original
from swarmpipe.transport.certificates import Credentials, list_fingerprints, read_rank
from tests.cli.commands import get_error, run_command
from tests.cli.stored_lab import StoredLab, read_state, use_store
from tests.ledger.run_log import close_check, open_check


@pytest.fixture
def create_lab(tmp_path, dataset):
    with contextlib.ExitStack() as stack:
        yield lambda coordinator_count=1: StoredLab(tmp_path, dataset, stack, coordinator_count)


def add_backup_and_later_step(lab):
    """The backup has step 1, and the lab's store step 2."""
    lab.save_work()
    lab.back_up()
    lab.save_work()
    lab.write_stores()
    return lab


@pytest.fixture
def lab(create_lab):
    return add_backup_and_later_step(create_lab())


def is_fenced(directory):
    try:
        use_store(directory, lambda store: check_generation(store, LabDirectory.open(directory).description.generation))
    except FencedError:
        return True
    return False


def describe_credit(state):
    balances = {node_id: state.ledger.read_balance(node_id).totals for node_id in state.ledger.balances}
    return balances, list(state.ledger.iterate_open_checks()), dict(state.flags), state.step, state.next_step


@pytest.mark.parametrize("options", [(), ("--outdated", "--yes")])
def test_restore_after_any_entry_keeps_balances_and_open_checks(create_lab, options):
    lab = create_lab()
    lab.save_work()
    lab.record_checks(opened := open_check(100, 1, step=1), open_check(102, 7, step=1))
    lab.record_checks(entries.CheckProgress(opened.check_id, 100, b"", is_held=True))
    lab.flag_node(103)
    lab.save_work()
    lab.record_checks(close_check(102, 7, "forfeited"))
    lab.append_entry(entries.FlagOverturned(103, 1.0))
    lab.append_entry(entries.RollbackRequested(1))
    lab.append_entry(entries.RollbackCancelled())
    for _ in range(3):
        lab.save_step()
    for entry in (entries.FinishRequested(), entries.TrainingEnded(), entries.RunFinished()):
        lab.append_entry(entry)
    lab.record_checks(close_check(100, 1))
    expected, seen_counts = None, set()
    for count, (entry, records) in enumerate(list(iterate_entries(lab.archive)), 1):
        expected = advance_state(expected, entry, records)
        lab.write_stores(count)
        image = shutil.copytree(lab.coordinators[0], lab.root / f"image-{count}")
        mark_original(image / "store")
        run_command(*lab.get_restore_command(*options, source=image, name=f"new-{count}"))
        actual = read_state(lab.root / f"new-{count}")
        assert (describe_credit(actual), actual.entry_count) == (describe_credit(expected), count + 1), entry
        if not options:
            assert all(actual.ledger.read_balance(n) == expected.ledger.read_balance(n) for n in expected.nodes), entry
        assert is_fenced(image) and not is_fenced(lab.root / f"new-{count}/coordinator-0")
        seen_counts.add(len(list(actual.ledger.iterate_open_checks())))
    assert seen_counts == {0, 1, 2} and lab.get_amounts(100)[0] and lab.get_amounts(102)[2]


def test_backup_continues_with_the_later_entries_of_the_lab(lab):
    output = run_command(*lab.get_restore_command())
    assert "continues from step 2" in output and "The old lab is fenced" in output and "stay valid" in output
    state = read_state(lab.root / "new")
    assert describe_credit(state) == describe_credit(lab.state) and state.backups.run_id == lab.state.backups.run_id
    old, new = (LabDirectory.open(lab.root / name / "admin").credentials.authority_pem for name in ("lab", "new"))
    assert read_rank(new) > read_rank(old) and list_fingerprints(new)[1:] == list_fingerprints(old)
    assert is_fenced(lab.coordinators[0])


def test_backup_alone_needs_confirmation_and_starts_a_new_run_id(lab):
    authority = shutil.move(lab.coordinators[0] / "authority", lab.root / "offline")
    shutil.rmtree(lab.lab)
    error = get_error(*(command := lab.get_restore_command("--authority", authority)))
    assert "needs --yes" in error and "Everything after step 1" in error and not (lab.root / "new").exists()
    output = run_command(*command, "--yes")
    state = read_state(lab.root / "new")
    assert "not fenced" in output and "--last-payout" in output and f"new id {state.backups.run_id}" in output
    assert (state.next_step, state.backups.lost_step) == (2, 1) and state.backups.run_id != lab.state.backups.run_id
    payout = "ledger", "payout", lab.root / "new", "--budget=1", "--currency=USD", "--output", lab.root / "payout.csv"
    assert "--last-payout" in get_error(*payout)


def test_refused_restore_fences_nothing(lab):
    assert "--outdated ignores" in get_error(*lab.get_restore_command("--outdated"))
    assert "holds no intact authority.key" in get_error(*lab.get_restore_command("--authority", lab.backup))
    shutil.rmtree(lab.coordinators[0] / "authority")
    assert "all volunteers need new invites" in get_error(*lab.get_restore_command())
    lab.path.write_text(lab.path.read_text() + "\nseed = 7")
    assert "seed=7; the backup has 0" in get_error(*lab.get_restore_command("--yes"))
    assert not is_fenced(lab.coordinators[0]) and not (lab.root / "new").exists()


def test_restore_without_the_authority_revokes_the_invites(lab):
    lab.append_entry(entries.InviteCreated(entries.InviteRecord(b"invite", "a", 1)))
    lab.write_stores()
    shutil.rmtree(lab.coordinators[0] / "authority")
    assert "Every invite is revoked" in run_command(*lab.get_restore_command("--yes"))
    assert read_state(lab.root / "new").revoked_invite_ids == {b"invite"}


def test_outdated_backup_still_fences_the_lab(lab):
    assert "The old lab is fenced" in run_command(*lab.get_restore_command("--outdated", "--yes"))
    assert read_state(lab.root / "new").step == 1 and is_fenced(lab.coordinators[0])


@pytest.mark.parametrize("lost_count", [1, 2])
def test_only_a_majority_of_the_directories_is_the_latest_store(create_lab, lost_count):
    lab = add_backup_and_later_step(create_lab(3))
    for directory in lab.coordinators[:lost_count]:
        shutil.rmtree(directory)
    if lost_count == 2:
        assert "1 of its 3 directories" in get_error(*lab.get_restore_command())
    output = run_command(*lab.get_restore_command(*["--yes"] * (lost_count == 2)))
    state = read_state(lab.root / "new")
    assert state.step == 2 and is_fenced(lab.coordinators[2])
    assert ("not fenced" in output) == (state.backups.run_id != lab.state.backups.run_id) == (lost_count == 2)


def test_store_that_is_shorter_than_a_cache_of_the_log_is_not_the_latest(lab):
    lab.save_work()
    lab.archive.copy_file(lab.lab / "admin/log-cache.sqlite")
    assert f"a cache of its log has {lab.state.entry_count} entries" in get_error(*lab.get_restore_command())


def test_store_that_cannot_be_fenced_is_read_and_needs_confirmation(lab, monkeypatch):
    def write_object(directory, *arguments):
        if lab.lab in directory.path.parents:
            raise OSError("Read-only file system")
        return original(directory, *arguments)

    original = ObjectDirectory.write_object
    monkeypatch.setattr(ObjectDirectory, "write_object", write_object)
    assert "cannot be fenced" in get_error(*lab.get_restore_command())
    assert "not fenced" in run_command(*lab.get_restore_command("--yes"))
    assert read_state(lab.root / "new").backups.lost_step == 2


def test_second_restore_continues_the_first_or_says_that_it_cannot(lab):
    run_command(*lab.get_restore_command(name="first"))
    mark_original(lab.root / "first/coordinator-0/store")
    run_command(*lab.get_restore_command(name="second"))
    state = read_state(lab.root / "second")
    assert len(state.backups.grant_keys) == 3 and state.backups.lost_step == -1
    assert is_fenced(lab.root / "first/coordinator-0")
    assert len(list_fingerprints(LabDirectory.open(lab.root / "second/admin").credentials.authority_pem)) == 3
    shutil.rmtree(lab.root / "second")
    assert f"restored to {lab.root / 'second'} since" in get_error(*lab.get_restore_command())


def test_restore_that_fails_after_the_fence_can_be_repeated(lab, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(restore, "write_lab", lambda *_: (lab.root / "absent").read_bytes())
        get_error(*lab.get_restore_command())
    assert is_fenced(lab.coordinators[0])
    assert "continues from step 2" in run_command(*lab.get_restore_command())


def test_backup_replaces_what_the_store_has_lost_and_a_damaged_latest_step_is_refused(lab):
    def damage_step(step):
        for path in lab.coordinators[0].glob(f"store/objects/steps/001/{step:010}/*/*"):
            path.write_bytes(path.read_bytes()[:-1])

    damage_step(1)
    image = shutil.copytree(lab.coordinators[0], lab.root / "image")
    mark_original(image / "store")
    assert "needs --yes. The latest step is intact, but" in get_error(*lab.get_restore_command(source=image))
    damage_step(2)
    assert "--outdated restores the backup alone" in get_error(*lab.get_restore_command("--yes"))
    assert not is_fenced(lab.coordinators[0])
    shutil.copytree(image / "store/objects", lab.coordinators[0] / "store/objects", dirs_exist_ok=True)
    run_command(*lab.get_restore_command())
    run_command("export", lab.root / "new", "--step=1", "--output-directory", lab.root / "model")


def test_store_of_another_run_at_the_origin_is_not_fenced(lab, dataset):
    shutil.rmtree(lab.lab)
    (lab.root / "other").mkdir()
    with contextlib.ExitStack() as stack:
        (other := StoredLab(lab.root / "other", dataset, stack, seed=5)).write_stores()
    shutil.move(other.lab, lab.lab)
    assert "holds another run" in run_command(*lab.get_restore_command("--yes"))
    assert not is_fenced(lab.coordinators[0])


def test_restore_after_a_lossy_one_continues_that_lab_and_not_the_discarded_steps(lab):
    run_command(*lab.get_restore_command("--outdated", "--yes", name="first"))
    mark_original(lab.root / "first/coordinator-0/store")
    assert "The old lab is fenced" in run_command(*lab.get_restore_command(name="second"))
    first, second = (read_state(lab.root / name) for name in ("first", "second"))
    assert (second.step, second.backups.run_id) == (1, first.backups.run_id)


def test_step_that_the_fenced_lab_stores_late_is_not_read_as_saved(lab):
    run_command(*lab.get_restore_command())
    lab.save_step()
    lab.write_stores()
    assert read_state(lab.coordinators[0]).step == 2


def describe_controls(state):
    pause = state.is_paused, state.stop_reason, state.divergence, state.baseline_step
    return pause, state.rollback, state.base_learning_rate, state.config, state.pending_values, state.penalties


@pytest.mark.parametrize("has_store", [False, True])
@pytest.mark.parametrize("control", ["rollback", "divergence", "pause at total_steps", "infinite value", "penalty"])
def test_restore_keeps_rollbacks_pauses_settings_and_penalties(create_lab, control, has_store):
    lab = create_lab()
    for _ in range(3):
        lab.save_work()
    penalty = entries.Penalty(100, "serving_evidence", ("wire",), 1, 50, 200)
    for entry in {
        "rollback": [create_rollback(lab.archive, 1)],
        "divergence": [
            entries.HeldoutMeasured(1, 2.0),
            entries.LearningRateChanged(2 * lab.state.base_learning_rate),
            entries.HeldoutMeasured(3, 9.0, "the held-out loss diverged"),
        ],
        "pause at total_steps": [
            entries.PauseChanged(True),
            entries.SettingsChanged({"total_steps": 3, "warmup_steps": 1}),
        ],
        "infinite value": [entries.SettingsChanged({"total_seconds": math.inf})],
        "penalty": [entries.AuditsRecorded.create(0, entries.AuditOutcomes(penalties=[penalty]))],
    }[control]:
        lab.append_entry(entry)
    lab.back_up()
    if not has_store:
        shutil.rmtree(lab.lab)
    run_command(*lab.get_restore_command(*["--yes"] * (not has_store)))
    assert describe_controls(read_state(lab.root / "new")) == describe_controls(lab.state)
    assert "step 1" in run_command("export", lab.root / "new", "--step=1", "--output-directory", lab.root / "model")


def test_restore_opens_no_initial_weights(tmp_path, dataset):
    with contextlib.ExitStack() as stack:
        lab = add_backup_and_later_step(StoredLab(tmp_path, dataset, stack, initial_weights=str(tmp_path / "deleted")))
        lab.path.write_text(lab.path.read_text() + '\ninitial_weights = "./deleted"')
        assert "continues from step 2" in run_command(*lab.get_restore_command())


def test_no_retirement_in_the_log_applies_to_the_keys_of_a_restored_lab(lab):
    lab.append_entry(entries.KeysRetired(FIRST_COORDINATOR_ID, 1 << 50))
    lab.write_stores()
    for name in ("first", "second"):
        run_command(*lab.get_restore_command(name=name))
        mark_original(lab.root / name / "coordinator-0/store")
        generation = Credentials.load(lab.root / name / "coordinator-0").peer.generation
        assert generation >= read_state(lab.root / name).key_generations.get(FIRST_COORDINATOR_ID, 0)


def test_directory_that_a_frozen_process_locks_loses_nothing_once_it_is_free(lab):
    with contextlib.closing(sqlite3.connect(lab.coordinators[0] / "store/index.sqlite")) as connection:
        connection.execute("BEGIN IMMEDIATE")
        assert "kill its processes" in get_error(*lab.get_restore_command())
    assert "continues from step 2" in run_command(*lab.get_restore_command())
