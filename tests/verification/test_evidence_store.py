import asyncio
import errno
import gc
from types import SimpleNamespace

import pytest

from swarmpipe.protocol.audit_messages import RetainEvidence, UpdateTask
from swarmpipe.protocol.blobs import Blob
from swarmpipe.storage import files
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.testbed.node.injection import Injector, drop_unsynced_writes
from swarmpipe.worker.audit import evidence
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.audit.evidence_files import pack_blobs
from tests.verification.miniature import Miniature


def create_task(swarm):
    """Return a task of stage 1 whose blobs only the evidence store holds, with the resolved sequence."""
    update = swarm.create_updates()[1]
    swarm.run_microbatch()
    swarm.other_update_id = swarm.close_updates()[1].update_id
    for trainer in swarm.trainers:
        trainer.rebase(0, update.header.sequence + 1)
    return UpdateTask(101, update.update_id), update.header.sequence + 1


def apply_retention(swarm, update_ids, sequence):
    store = swarm.trainers[1].context.evidence
    store.apply_retention(RetainEvidence(update_ids, sequence, sequence))
    asyncio.run(store.flush())
    return store


def restart_store(swarm, **options):
    swarm.trainers[1].context.evidence = EvidenceStore(swarm.directory / "evidence-1", **options)
    return swarm.trainers[1].context.evidence


def count_files(swarm, name):
    return len(list((swarm.directory / "evidence-1" / name).iterdir()))


def fail_write(*arguments, **options):
    raise OSError(errno.ENOSPC, "No space left on device")


def test_evidence_is_released_only_after_its_update_is_resolved(tmp_path):
    swarm = Miniature(tmp_path)
    task, sequence = create_task(swarm)
    store = swarm.trainers[1].context.evidence
    store.apply_retention(RetainEvidence([], -1, sequence))
    asyncio.run(store.flush())
    store.advance(8, resolved_sequence=-1)
    assert swarm.verify(1, task).outcome == "passed"
    store.advance(9, sequence)
    gc.collect()
    assert swarm.verify(1, task).outcome == "withheld"


def test_evidence_is_kept_until_its_sample_is_known(tmp_path):
    swarm = Miniature(tmp_path)
    task, sequence = create_task(swarm)
    store = swarm.trainers[1].context.evidence
    store.advance(1000, sequence)
    asyncio.run(store.flush())
    assert count_files(swarm, "records") == 4
    apply_retention(swarm, [task.update_id], sequence)
    assert count_files(swarm, "records") == 1
    assert swarm.verify(1, task).outcome == "passed"


@pytest.mark.parametrize("stage_index", range(3))
def test_crash_before_the_sample_is_known_loses_no_evidence(tmp_path, stage_index):
    swarm = Miniature(tmp_path)
    update = swarm.create_updates()[stage_index]
    swarm.trainers[stage_index].context.evidence = EvidenceStore(tmp_path / f"evidence-{stage_index}")
    assert swarm.verify_update(stage_index, update).outcome == "passed"


def test_deleted_tiles_are_written_again_for_a_late_gradient(tmp_path):
    swarm = Miniature(tmp_path)
    _, sequence = create_task(swarm)
    swarm.run_microbatch()
    trainer = swarm.trainers[1]
    trainer.close_update()
    trainer.load_local_weights()
    early_weights = trainer.weights
    trainer.rebase(0, sequence + 1)
    swarm.run_microbatch()
    trainer.close_update()
    apply_retention(swarm, [], sequence + 2)
    assert (count_files(swarm, "records"), count_files(swarm, "tiles")) == (0, 3)  # an update and two offsets
    trainer.load_executor(0, early_weights.offset, 1.0)
    trainer.weights = early_weights
    swarm.run_microbatch()
    update, _ = trainer.close_update()
    restart_store(swarm)
    assert swarm.verify_update(1, update).outcome == "passed"


def test_sampled_evidence_survives_a_full_disk_and_a_restart(tmp_path, monkeypatch):
    swarm = Miniature(tmp_path)
    task, sequence = create_task(swarm)
    monkeypatch.setattr(files, "write_file", fail_write)
    apply_retention(swarm, [task.update_id], sequence)
    restart_store(swarm)
    assert swarm.verify(1, task).outcome == "passed"


def test_update_is_not_closed_until_its_evidence_is_written(tmp_path, monkeypatch):
    swarm = Miniature(tmp_path)
    swarm.run_microbatch()
    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space left"):
        patch.setattr(files, "write_file", fail_write)
        swarm.trainers[1].close_update()
    assert swarm.trainers[1].updates == ()
    assert swarm.verify_update(1, swarm.close_updates()[1]).outcome == "passed"


@pytest.mark.parametrize("is_durable", [False, True])
def test_power_cut_spares_sampled_evidence_and_with_the_option_all_of_it(tmp_path, is_durable):
    with Injector(tmp_path, "worker").install_hooks():
        swarm = Miniature(tmp_path)
        restart_store(swarm, is_durable=is_durable)
        task, sequence = create_task(swarm)
        apply_retention(swarm, [task.update_id], sequence - 1)
    drop_unsynced_writes(tmp_path)
    assert restart_store(swarm).pinned_count == count_files(swarm, "records") == 1 + is_durable
    assert swarm.verify(1, task).outcome == "passed"
    assert swarm.verify(1, UpdateTask(101, swarm.other_update_id)).outcome == ("passed" if is_durable else "withheld")


@pytest.fixture
def large_swarm(tmp_path, monkeypatch):
    monkeypatch.setattr(evidence, "MAX_CACHED_UPDATE_BYTES", 0)
    with Injector(tmp_path, "worker").install_hooks():
        yield Miniature(tmp_path)


def test_large_stage_writes_only_its_sampled_update_which_survives_a_power_cut(large_swarm):
    task, sequence = create_task(large_swarm)
    assert count_files(large_swarm, "records") == count_files(large_swarm, "tiles") == 0
    assert apply_retention(large_swarm, [task.update_id], sequence).list_pinned_steps(1, 2) == {0, 1, 2}
    drop_unsynced_writes(large_swarm.directory)
    assert restart_store(large_swarm).pinned_count == 1
    assert large_swarm.verify(1, task).outcome == "passed"


def test_large_stage_submits_nothing_without_space_and_serves_a_sample_from_memory(large_swarm, monkeypatch):
    task, sequence = create_task(large_swarm)
    with monkeypatch.context() as patch:
        patch.setattr(files, "write_file", fail_write)
        patch.setattr("shutil.disk_usage", lambda path: SimpleNamespace(free=0))
        store = apply_retention(large_swarm, [task.update_id], sequence)
        assert large_swarm.verify(1, task).outcome == "passed"
        large_swarm.run_microbatch()
        with pytest.raises(OSError, match="No space left"):
            large_swarm.trainers[1].close_update()
    asyncio.run(store.flush())
    assert restart_store(large_swarm).pinned_count == 1


def test_update_is_synced_unless_its_clearance_arrives_in_time(large_swarm, monkeypatch):
    create_task(large_swarm)
    store = large_swarm.trainers[1].context.evidence
    store.apply_retention(RetainEvidence([], -1, clearances={large_swarm.other_update_id: b"clearance"}))
    monkeypatch.setattr(evidence, "SAMPLE_WAIT_S", 0.0)
    asyncio.run(store.flush())
    assert store.get_clearance(large_swarm.other_update_id) == b"clearance"
    drop_unsynced_writes(large_swarm.directory)
    assert restart_store(large_swarm).pinned_count == 3


def test_pinned_evidence_survives_steps_and_a_restart(tmp_path):
    swarm = Miniature(tmp_path)
    task, sequence = create_task(swarm)
    apply_retention(swarm, [task.update_id, swarm.other_update_id], 10**6).advance(100, sequence)
    assert swarm.verify(1, task).outcome == "passed"

    assert restart_store(swarm).pinned_count == 2
    store = apply_retention(swarm, [], -1)
    assert store.pinned_count == 0
    store.advance(101, sequence)
    assert swarm.verify(1, task).outcome == "passed", "a new supervisor may still reopen the audit"
    store.advance(101 + evidence.UNPINNED_STEPS, sequence)
    asyncio.run(store.flush())
    assert not list((tmp_path / "evidence-1").rglob("*.blob"))


def test_unversioned_record_is_served_and_deleted(tmp_path):
    header = Blob([b"header"])
    BlobDirectory(tmp_path).put(Blob(list(pack_blobs([header]))))
    store = EvidenceStore(tmp_path)
    assert bytes(store.get(header.root).chunks[0]) == b"header"
    store.apply_retention(RetainEvidence([], -1))
    for step in (0, evidence.UNPINNED_STEPS):
        store.advance(step, -1)
    asyncio.run(store.flush())
    assert not list(tmp_path.rglob("*.blob"))


def test_spilled_evidence_is_still_served(tmp_path, monkeypatch):
    monkeypatch.setattr(evidence, "MAX_HEAP_BYTES", 0)
    monkeypatch.setattr("swarmpipe.storage.spill.MAX_HEAP_BYTES", 0)
    swarm = Miniature(tmp_path)
    task, _ = create_task(swarm)
    store = swarm.trainers[1].context.evidence
    asyncio.run(store.flush())
    assert isinstance(store.get(task.update_id).chunks[0], memoryview)
    assert swarm.verify(1, task).outcome == "passed"


def test_supervisor_releases_the_updates_before_a_sequence(tmp_path):
    swarm = Miniature(tmp_path)
    task, sequence = create_task(swarm)
    apply_retention(swarm, [], sequence - 1)
    assert swarm.verify(1, task).outcome == "passed"
    apply_retention(swarm, [], sequence)
    gc.collect()
    assert swarm.verify(1, task).outcome == "withheld"
    assert swarm.verify(1, UpdateTask(101, swarm.other_update_id)).outcome == "passed"


@pytest.mark.parametrize("is_large", [False, True])
def test_open_check_keeps_the_terms_of_the_aggregators_own_contribution(request, tmp_path, is_large):
    swarm = request.getfixturevalue("large_swarm") if is_large else Miniature(tmp_path)
    trainer, store = swarm.trainers[1], swarm.trainers[1].context.evidence
    store.advance(0, -1)
    swarm.run_microbatch()
    update = swarm.close_updates()[1]
    update_id, root, expected = update.update_id, update.tiles.root, bytes(update.tiles.chunks[0])
    del update
    store.retain_aggregate(1, 0, [inputs := store.register(Blob([b"inputs"]))])
    store.apply_retention(RetainEvidence([], 1, 0, inputs_roots=[inputs.root]))
    trainer.rebase(0, 0)
    for step in (1, 100):
        store.advance(step, 0)
        if is_large:
            store.release_unchecked_tiles(trainer.layout, 0, [0])
    asyncio.run(store.flush())
    assert store.get(update_id) and store.get(root).chunks[0] == expected
    apply_retention(swarm, [], 1)
    assert store.get(root) is None


def test_aggregate_is_kept_for_as_long_as_its_check_is_open(tmp_path):
    store = EvidenceStore(tmp_path)
    roots = [Blob([data]).root for data in (b"checked", b"unchecked")]
    for index, data in enumerate((b"checked", b"unchecked")):
        store.retain_aggregate(1, index, [store.register(Blob([data]))])
    for step in (0, 100, 200):
        store.advance(step - 1, -1)
        store.apply_retention(RetainEvidence([], 0, inputs_roots=roots[:1]))
    assert [store.get(root) is not None for root in roots] == [True, False]
    store.apply_retention(RetainEvidence([], 0))
    assert store.get(roots[0]) is None
