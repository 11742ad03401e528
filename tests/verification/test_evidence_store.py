"""A worker keeps its evidence until the supervisor releases it, through crashes, power cuts and a full disk."""

import asyncio
import errno
import gc

import pytest

from swarmpipe.protocol.audit_messages import ReceiptTask, RetainEvidence, UpdateTask
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.work import Receipt
from swarmpipe.storage import files
from swarmpipe.testbed.node.injection import Injector, drop_unsynced_writes
from swarmpipe.worker.audit import evidence
from swarmpipe.worker.audit.evidence import EvidenceStore
from tests.verification.miniature import Miniature

LATE_STEP = 100


@pytest.fixture
def swarm(tmp_path):
    with Injector(tmp_path, "worker").install_hooks():
        yield Miniature(tmp_path, precision="int8", tile_rows=16, norm_gains=True)


@pytest.fixture(params=[False, True], ids=["small", "large"])
def is_large(request, monkeypatch):
    if request.param:
        monkeypatch.setattr("swarmpipe.worker.audit.evidence_files.MAX_HEAP_BYTES", 0)
    return request.param


def get_store(swarm, stage_index=1):
    return swarm.trainers[stage_index].context.evidence


def restart_store(swarm, stage_index=1):
    swarm.trainers[stage_index].context.evidence = EvidenceStore(swarm.directory / f"evidence-{stage_index}")
    return get_store(swarm, stage_index)


def create_task(swarm, stage_index=1):
    """Return the task of an update that has an offset and no admission yet, and whose blobs only the store holds."""
    swarm.run_microbatch()
    swarm.close_updates(is_sampled=False)
    swarm.run_microbatch()
    update, _ = swarm.trainers[stage_index].close_update()
    swarm.trainers[stage_index].rebase(0, update.header.sequence)
    get_store(swarm, stage_index).apply_retention(RetainEvidence(0, update.header.sequence - 1))
    return UpdateTask(stage_index, update.signed_header)


def apply_retention(store, step=0, resolved_sequence=-1, **fields):
    store.apply_retention(RetainEvidence(step, resolved_sequence, **fields))
    asyncio.run(store.sync_bundles())
    gc.collect()


def count_files(swarm):
    return len(list((swarm.directory / "evidence-1").rglob("*.blob")))


def fill_disk(patch):
    def fail_write(*arguments, **options):
        raise OSError(errno.ENOSPC, "No space left on device")

    patch.setattr(files, "write_file", fail_write)


def test_unsampled_update_is_released_once_the_log_resolves_it(swarm, is_large):
    task = create_task(swarm)
    apply_retention(get_store(swarm))
    assert swarm.verify(task).outcome == "passed" and count_files(swarm) == 1
    admission = swarm.sign_admission(task.get_evidence_id(), is_sampled=False)
    apply_retention(get_store(swarm), admissions=[admission])
    assert count_files(swarm) == 1
    apply_retention(get_store(swarm), resolved_sequence=1)
    assert swarm.verify(task).outcome == "withheld" and count_files(swarm) == 0


def pass_check_after_backup(swarm, is_sampled=True):
    """Return a task whose check is open at a backup of step 1, and has closed long before step 100."""
    task, store = create_task(swarm), get_store(swarm)
    admissions = [swarm.sign_admission(task.get_evidence_id(), is_sampled=is_sampled)]
    store.backup_steps = [1]
    apply_retention(store, 1, admissions=admissions, checked_ids=[task.get_evidence_id()] * is_sampled)
    for step in (2, 100):
        apply_retention(store, step, resolved_sequence=1)
    return task


def test_evidence_of_a_check_that_the_latest_backup_has_open_is_kept_and_pins_nothing(swarm):
    task = pass_check_after_backup(swarm)
    (store := restart_store(swarm)).backup_steps = [1]
    for step in (100, 200):
        apply_retention(store, step, resolved_sequence=1)
    assert swarm.verify(task).outcome == "passed" and not (store.may_be_checked or store.list_pinned_steps(1, 2))
    store.backup_steps = [200]
    apply_retention(store, 201, resolved_sequence=1)
    assert count_files(swarm) == 0


@pytest.mark.parametrize("is_checked", [False, True])
def test_restart_keeps_no_evidence_for_a_backup_that_was_made_during_the_stop(swarm, is_checked):
    pass_check_after_backup(swarm) if is_checked else create_task(swarm)
    (store := restart_store(swarm)).backup_steps = [150]
    for step in (200, 210):
        apply_retention(store, step, resolved_sequence=1)
    assert count_files(swarm) == store.bundle_count == 0


@pytest.mark.parametrize("is_answered_late", [False, True])
def test_evidence_of_a_check_that_was_open_during_a_stop_and_its_backup_outlasts_restarts(swarm, is_answered_late):
    task, store = create_task(swarm), get_store(swarm)
    store.backup_steps = [-5]
    apply_retention(store, 1, checked_ids=[task.get_evidence_id()])
    for first_step, checked_ids in ((100, [task.get_evidence_id()] * is_answered_late), (200, [])):
        (store := restart_store(swarm)).backup_steps = [50]
        apply_retention(store, first_step, resolved_sequence=1, checked_ids=checked_ids)
        for step in (first_step + 1, first_step + 10):
            apply_retention(store, step, resolved_sequence=1)
    assert swarm.verify(task).outcome == "passed"


def test_backup_keeps_no_unchecked_evidence(swarm):
    pass_check_after_backup(swarm, is_sampled=False)
    assert count_files(swarm) == 0


@pytest.mark.parametrize("stage_index", range(3))
def test_power_cut_before_the_sample_is_known_loses_no_evidence(swarm, stage_index):
    task = create_task(swarm, stage_index)
    asyncio.run(get_store(swarm, stage_index).sync_bundles())  # A replica does this before the submission.
    drop_unsynced_writes(swarm.directory)
    restart_store(swarm, stage_index)
    assert swarm.verify(task).outcome == "passed"


@pytest.mark.parametrize("cause", ["check", "lost admission", "exit"])
def test_evidence_survives_a_power_cut(swarm, is_large, cause):
    store = restart_store(swarm)
    task = create_task(swarm)
    apply_retention(store, checked_ids=[task.get_evidence_id()] if cause == "check" else [])
    if cause == "exit":
        store.sync_unanswered_bundles()
    assert swarm.verify(task).outcome == "passed"
    drop_unsynced_writes(swarm.directory)
    assert restart_store(swarm).list_pinned_steps(1, 2) == {0, 1, 2}
    assert swarm.verify(task).outcome == "passed"


def test_checked_evidence_outlives_any_step_and_then_a_failover(swarm):
    task = create_task(swarm)
    apply_retention(get_store(swarm), LATE_STEP, checked_ids=[task.get_evidence_id()])
    assert restart_store(swarm).pinned_count == 1
    apply_retention(get_store(swarm), LATE_STEP)
    assert get_store(swarm).pinned_count == 0
    assert swarm.verify(task).outcome == "passed", "a new supervisor may still reopen the check"
    apply_retention(get_store(swarm), LATE_STEP + evidence.FAILOVER_STEPS + 1)
    assert count_files(swarm) == 0


def test_full_disk_prevents_a_submission_but_loses_no_evidence(swarm, is_large, monkeypatch):
    task = create_task(swarm)
    swarm.run_microbatch()
    with monkeypatch.context() as patch:
        fill_disk(patch)
        apply_retention(get_store(swarm), checked_ids=[task.get_evidence_id()])
        assert swarm.verify(task).outcome == "passed"
        with pytest.raises(OSError, match="No space left"):
            swarm.trainers[1].close_update()
    assert swarm.trainers[1].updates == ()
    asyncio.run(get_store(swarm).sync_bundles())
    assert swarm.verify_update(1, swarm.close_updates()[1]).outcome == "passed"
    drop_unsynced_writes(swarm.directory)
    restart_store(swarm)
    assert swarm.verify(task).outcome == "passed"


@pytest.mark.parametrize(("is_checked", "expected"), [(False, "withheld"), (True, "passed")])
def test_pass_that_enters_no_update_is_kept_while_a_supervisor_can_select_it(swarm, is_checked, expected):
    hop, store = swarm.run_forward()[1], get_store(swarm)
    store.retain_pass(swarm.config, hop, hop.forward)
    task = ReceiptTask(1, hop.forward.signed_receipt)
    apply_retention(store, swarm.config.pipeline.max_staleness + 2)
    assert swarm.verify(task).outcome == "passed"
    apply_retention(store, LATE_STEP, checked_ids=[task.get_evidence_id()] * is_checked)
    assert swarm.verify(task).outcome == expected
    restart_store(swarm)
    assert swarm.verify(task).outcome == expected


def test_open_hop_keeps_the_offset_of_a_saved_update(swarm):
    swarm.run_microbatch()
    root, hops = swarm.close_updates(is_sampled=False)[1].offset.root, swarm.run_forward()
    swarm.trainers[1].rebase(0, 0)
    apply_retention(get_store(swarm), resolved_sequence=0)
    assert all(get_store(swarm).get(root).chunks)
    swarm.run_backward(hops)
    assert swarm.verify_update(1, swarm.close_updates()[1]).outcome == "passed"


def test_new_update_that_equals_a_stored_term_keeps_all_its_tiles(swarm):
    chunks = list(swarm.create_updates()[1].tiles.chunks)
    assert list(restart_store(swarm).register(Blob(chunks)).chunks) == chunks


def test_saved_update_keeps_its_tiles_for_as_long_as_a_contribution_is_checked(swarm):
    swarm.run_microbatch()
    update, store = swarm.close_updates(is_sampled=False)[1], get_store(swarm)
    update_id, root, expected = update.update_id, update.tiles.root, list(update.tiles.chunks)
    del update
    swarm.trainers[1].rebase(0, 0)
    for step in (1, LATE_STEP):
        apply_retention(store, step, 0, contributed_ids=[update_id])
    assert store.get(update_id) and list(store.get(root).chunks) == expected
    for step in (LATE_STEP, 2 * LATE_STEP):
        apply_retention(store, step, 0)
    assert store.get(root) is None


@pytest.mark.parametrize("phase", ["unlisted", "listed", "full disk"])
def test_terms_of_a_contribution_survive_a_power_cut(swarm, is_large, monkeypatch, phase):
    swarm.run_microbatch()
    update, store = swarm.close_updates(is_sampled=False)[1], get_store(swarm)
    apply_retention(store)
    with monkeypatch.context() as patch:
        if phase == "full disk":
            fill_disk(patch)
        for step in () if phase == "unlisted" else (1, 2):
            apply_retention(store, step, 0, contributed_ids=[update.update_id])
    assert count_files(swarm) == 1
    drop_unsynced_writes(swarm.directory)
    store = restart_store(swarm)
    for step in (LATE_STEP, 2 * LATE_STEP, 3 * LATE_STEP):
        apply_retention(store, step, 0, contributed_ids=[update.update_id])
    assert store.list_evidence_ids() == [update.update_id]
    assert list(map(bytes, store.get(update.tiles.root).chunks)) == list(update.tiles.chunks)


def test_aggregate_is_kept_until_its_step_is_saved_unless_it_is_checked(tmp_path):
    store, names = EvidenceStore(tmp_path), (b"checked", b"unchecked")
    roots = [Blob([name]).root for name in names]
    for name in names:
        store.retain_aggregate(1, [store.register(Blob([name]))] * 2)
    for step, expected in ((0, [True, True]), (1, [True, False]), (LATE_STEP, [True, False])):
        apply_retention(store, step, checked_ids=[2 * roots[0]])
        assert [store.get(root) is not None for root in roots] == expected


def sync_passes(swarm, stage_index=1):
    """Run a microbatch on weights with an offset. Return the tasks of the passes whose receipts leave the stage."""
    swarm.run_microbatch()
    swarm.close_updates(is_sampled=False)
    apply_retention(store := get_store(swarm, stage_index))
    swarm.run_backward(hops := swarm.run_forward())
    results = [result for result in hops[stage_index].list_passes() if result.output]
    for result in results:
        store.sync_pass(swarm.config, hops[stage_index], result)
    return [ReceiptTask(stage_index, result.signed_receipt) for result in results]


@pytest.mark.parametrize("stage_index", range(3))
def test_sent_pass_survives_a_power_cut_for_as_long_as_a_check_can_open(tmp_path, is_large, stage_index):
    with Injector(tmp_path, "worker").install_hooks():
        tasks = sync_passes(swarm := Miniature(tmp_path), stage_index)
        drop_unsynced_writes(tmp_path)
        store, last_step = restart_store(swarm, stage_index), swarm.config.revertible_step_count
        for step, expected in ((0, "passed"), (last_step, "passed"), (last_step + 1, "withheld")):
            apply_retention(store, step)
            assert {swarm.verify(task).outcome for task in tasks} == {expected}
    assert not list((tmp_path / f"evidence-{stage_index}").rglob("*.blob"))


def test_update_shares_the_files_of_its_passes_and_outlives_them(swarm, is_large):
    input_root = sync_passes(swarm)[0].statement.read(Receipt).input_root
    update, _ = swarm.trainers[1].close_update()
    paths, chunk = list((swarm.directory / "evidence-1").rglob("*.blob")), get_store(swarm).get(input_root).chunks[0]
    assert len(paths) == 4 and sum(bytes(chunk) in path.read_bytes() for path in paths) == 1
    for step in (LATE_STEP, 2 * LATE_STEP):
        apply_retention(get_store(swarm), step, checked_ids=[update.update_id])
        apply_retention(get_store(swarm), step + evidence.FAILOVER_STEPS + 1, checked_ids=[update.update_id])
        assert get_store(swarm).list_evidence_ids() == [update.update_id]
        drop_unsynced_writes(swarm.directory)
        restart_store(swarm)
        assert swarm.verify_update(1, update).outcome == "passed"


def test_bundle_whose_shared_file_is_missing_is_not_listed_as_stored(swarm):
    forward_id, backward_id = (task.get_evidence_id() for task in sync_passes(swarm))
    assert backward_id in restart_store(swarm).list_evidence_ids()
    get_store(swarm)._bundles[forward_id].path.unlink()
    assert backward_id not in restart_store(swarm).list_evidence_ids()


def test_pass_fails_on_a_full_disk_until_a_retry_has_synced_it(swarm, monkeypatch):
    hop, store = swarm.run_forward()[1], get_store(swarm)
    with monkeypatch.context() as patch:
        fill_disk(patch)
        with pytest.raises(OSError, match="No space left"):
            store.sync_pass(swarm.config, hop, hop.forward)
        apply_retention(store)
        assert store.has_unsynced_pass
    apply_retention(store)
    assert not store.has_unsynced_pass and count_files(swarm) == 1


def test_latest_update_is_named_in_a_registration_only_while_its_evidence_is_kept(swarm):
    swarm.run_microbatch()
    update, store = swarm.close_updates(is_sampled=False)[1], get_store(swarm)
    store.apply_retention(RetainEvidence(1, update.header.sequence, screened_ids=[update.update_id]))
    assert store.get_last_update() == update.signed_header
    apply_retention(store, 2, update.header.sequence)
    assert store.get_last_update() is None
