"""A large stage releases its saved updates and most tiles of its evidence, and every check still has its inputs."""

import asyncio
import weakref

import pytest

from swarmpipe.protocol.audit_messages import AuditAssignment, RetainEvidence, UpdateTask
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.encoding import encode_blob
from swarmpipe.replication.download import select_chunks
from swarmpipe.testbed.cheaters.updates import negate_tile
from swarmpipe.testbed.node.injection import Injector, drop_unsynced_writes
from swarmpipe.verification import materials
from swarmpipe.verification.tile_samples import list_audited_tiles
from swarmpipe.worker.audit.evidence import EvidenceStore
from tests.verification.audit_harness import Harness
from tests.verification.miniature import SEED, Miniature

SEEDS = [bytes([index]) for index in range(6)]  # they select both the forward and the backward pass


@pytest.fixture
def swarm(tmp_path, monkeypatch):
    monkeypatch.setattr("swarmpipe.worker.audit.evidence.MAX_CACHED_UPDATE_BYTES", 0)
    with Injector(tmp_path, "worker").install_hooks():
        yield Miniature(tmp_path, precision="int8", tile_rows=16, norm_gains=True, kept_activation_mib=0)


def close_update(swarm):
    swarm.run_microbatch()
    return swarm.close_updates()[1]


def save_updates(swarm):
    """Release what the middle stage no longer needs once its updates are cleared and saved."""
    trainer, store = swarm.trainers[1], swarm.trainers[1].context.evidence
    sequence = trainer.updates[-1].header.sequence
    trainer.rebase(0, sequence)
    store.apply_retention(RetainEvidence([], sequence + 1, sequence))
    store.advance(100, sequence)
    asyncio.run(store.flush())


def test_open_hop_keeps_no_saved_update_and_passes_its_audit(swarm):
    term = weakref.ref(close_update(swarm).tiles)
    hops = swarm.run_forward()
    commitment_id = close_update(swarm).update_id
    save_updates(swarm)
    assert term() is None
    swarm.run_backward(hops)
    task = UpdateTask(101, swarm.close_updates()[1].update_id)
    for seed in SEEDS:
        verdict = swarm.verify(1, task, seed=seed)
        assert verdict.outcome == "passed", verdict.reason
        assert [encode_blob(signed).root for signed in verdict.offset_headers] == [commitment_id]


def test_false_offset_of_a_forward_pass_fails_the_update_that_lists_it(swarm, monkeypatch):
    trainer, encode_tile = swarm.trainers[1], swarm.trainers[1].encode_offset_tile
    with monkeypatch.context() as patch:
        patch.setattr(trainer, "encode_offset_tile", lambda tile, terms: negate_tile(tile, encode_tile(tile, terms), 1))
        close_update(swarm)
    open_hops = swarm.run_forward()
    trainer.rebase(0, 0)
    verdict = swarm.verify_update(1, close_update(swarm))
    assert open_hops[1].forward.weights.commitment
    assert verdict.outcome == "failed" and "offset error" in verdict.reason


def test_commitment_that_does_not_list_the_weights_exempts_nothing(swarm):
    unrelated_header = close_update(swarm).header_blob
    hops = swarm.run_forward()
    close_update(swarm)
    hops[1].forward.weights.commitment = unrelated_header
    save_updates(swarm)
    swarm.run_backward(hops)
    task = UpdateTask(101, swarm.close_updates()[1].update_id)
    assert {swarm.verify(1, task, seed=seed).outcome for seed in SEEDS} == {"passed", "withheld"}


@pytest.mark.parametrize("stage_index", range(3))
@pytest.mark.parametrize("max_heap_bytes", [0, 1 << 30])
def test_named_tiles_alone_are_written_and_pass_after_a_power_cut(swarm, monkeypatch, stage_index, max_heap_bytes):
    monkeypatch.setattr("swarmpipe.worker.audit.evidence_files.MAX_HEAP_BYTES", max_heap_bytes)
    update, trainer = swarm.create_updates()[stage_index], swarm.trainers[stage_index]
    store, sequence, root = trainer.context.evidence, update.header.sequence, update.tiles.root
    task = UpdateTask(100 + stage_index, update.update_id)
    tiles = {update.update_id: list_audited_tiles(trainer.layout, SEED)}
    store.apply_retention(RetainEvidence([update.update_id], sequence + 1, sequence, {}, stage_index, tiles))
    asyncio.run(store.flush())
    del update
    trainer.rebase(0, sequence)
    store.advance(100, sequence)
    drop_unsynced_writes(swarm.directory)
    for current_store in (store, EvidenceStore(swarm.directory / f"evidence-{stage_index}")):
        trainer.context.evidence = current_store
        assert [index for index, chunk in enumerate(current_store.get(root).chunks) if chunk] == tiles[task.update_id]
        for is_referee in (False, True):
            assert swarm.verify(stage_index, task, is_referee=is_referee).outcome == "passed"


def test_supervisor_names_the_tiles_of_the_audits_seed():
    harness = Harness(audit_rate=1.0)
    update = harness.submit(100)
    assignment = next(message for _, message in harness.sent if type(message) is AuditAssignment)
    retention = next(message for _, message in harness.sent if type(message) is RetainEvidence and message.update_ids)
    assert retention.audited_tiles == {update.update_id: list_audited_tiles(harness.stage.layout, assignment.seed)}
    assert retention.stage_index == assignment.stage_index


def test_audit_takes_the_buffer_of_an_early_recomputation_but_not_of_a_backward_pass(tmp_path):
    swarm = Miniature(tmp_path, sequence_chunk_count=2, max_open_pass_count=1)
    trainer, hops = swarm.trainers[1], swarm.run_forward()
    trainer.run_recompute(hops[1], 0)
    trainer.get_pass(hops[1]).is_streaming = True
    assert not trainer.free_pass_buffer()
    trainer.get_pass(hops[1]).is_streaming = False
    assert trainer.free_pass_buffer() and not trainer._passes
    swarm.run_backward(hops)
    assert swarm.verify_update(1, swarm.close_updates()[1]).outcome == "passed"


def test_bulk_task_has_few_chunks_in_its_holders_queue(tmp_path):
    blobs = [Blob([bytes([blob_index, index]) for index in range(100)]) for blob_index in range(5)]
    queued_counts = [0]

    async def request_chunks(holder_id, request):
        queued_counts.append(queued_counts[-1] + request.stop - request.start)
        await asyncio.sleep(0)
        queued_counts.append(queued_counts[-1] - request.stop + request.start)
        return select_chunks(next(blob for blob in blobs if blob.root == request.root), request)

    async def download_blobs():
        fetcher = materials.ChunkFetcher(request_chunks, tmp_path, is_bulk=True, is_large=True)
        return await asyncio.gather(*(fetcher.fetch_range(101, blob.root, 100) for blob in blobs))

    assert asyncio.run(download_blobs()) == [blob.chunks for blob in blobs]
    assert max(queued_counts) == materials.LARGE_STAGE_BULK_REQUESTS * materials.LARGE_STAGE_REQUEST_CHUNKS
