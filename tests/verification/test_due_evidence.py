"""A worker keeps all evidence that is still due, whatever its size or count and despite disk errors."""

import asyncio
import errno
from unittest import mock

import pytest

from swarmpipe.protocol.audit_messages import ReceiptTask
from swarmpipe.protocol.blobs import Blob
from swarmpipe.storage import files
from swarmpipe.testbed.node.injection import Injector, drop_unsynced_writes
from tests.verification.miniature import Miniature
from tests.verification.test_evidence_store import apply_retention, create_task, get_store, restart_store


@pytest.fixture
def swarm(tmp_path):
    with Injector(tmp_path, "worker").install_hooks():
        yield Miniature(tmp_path, precision="int8", tile_rows=16, norm_gains=True)


def test_evidence_of_a_large_stage_survives_a_power_cut_before_its_sample_is_known(swarm, monkeypatch):
    monkeypatch.setattr("swarmpipe.worker.audit.evidence_files.MAX_HEAP_BYTES", 0)
    task = create_task(swarm)
    asyncio.run(get_store(swarm).sync_bundles())
    drop_unsynced_writes(swarm.directory)
    restart_store(swarm)
    assert swarm.verify(task).outcome == "passed"


def test_file_whose_sync_failed_is_written_again(swarm):
    def discard_data(path):
        path.write_bytes(bytes(path.stat().st_size))
        raise OSError(errno.EIO, "Input/output error")

    task = create_task(swarm)
    with mock.patch.object(files, "sync_file", discard_data):
        asyncio.run(get_store(swarm).sync_bundles())
    asyncio.run(get_store(swarm).sync_bundles())
    drop_unsynced_writes(swarm.directory)
    restart_store(swarm)
    assert swarm.verify(task).outcome == "passed"


def test_oldest_of_many_bundles_is_kept(swarm):
    hop, store = swarm.run_forward()[1], get_store(swarm)
    store.retain_pass(swarm.config, hop, hop.forward)
    for index in range(10_000):
        store.retain_aggregate(1, [Blob([index.to_bytes(4)])] * 2)
    task = ReceiptTask(1, hop.forward.signed_receipt)
    del hop
    with mock.patch.object(store._files, "sync_bundle"):  # Each aggregate would take an fsync.
        apply_retention(store)
    assert swarm.verify(task).outcome == "passed"


def test_late_admission_of_a_dropped_update_keeps_the_receipts_that_a_salvage_shares(swarm):
    swarm.run_microbatch()
    trainer, store = swarm.trainers[1], get_store(swarm)
    dropped, (hop,) = trainer.close_update()
    trainer.salvaged_hops.append(hop.create_salvage())
    trainer.updates = ()
    trainer.repeat_backward()
    repeated, _ = trainer.close_update()
    task = ReceiptTask(1, hop.forward.signed_receipt)
    del hop, _
    apply_retention(store, 0, dropped.header.sequence, admissions=[swarm.sign_admission(dropped.update_id, False)])
    admissions = [swarm.sign_admission(repeated.update_id, False)]
    trainer.rebase(0, repeated.header.sequence)
    apply_retention(store, 0, repeated.header.sequence, admissions=admissions, checked_ids=[task.get_evidence_id()])
    assert swarm.verify(task).outcome == "passed" and store.pinned_count == 1
