import asyncio
import gc

from swarmpipe.protocol.audit_messages import RetainEvidence, UpdateCase, select_offset_tile_index
from swarmpipe.worker import evidence
from swarmpipe.worker.evidence import EvidenceStore
from tests.verification.miniature import SEED, Miniature


def create_case(swarm):
    """Return a case of stage 1 whose blobs only the evidence store holds, with the resolved sequence."""
    update = swarm.create_updates()[1]
    swarm.run_microbatch()
    swarm.other_update_id = swarm.close_updates()[1].update_id
    for trainer in swarm.trainers:
        trainer.rebase(0, update.header.sequence + 1)
    return UpdateCase(101, update.update_id), update.header.sequence + 1


def pin_case(swarm, case, other_pins):
    store = swarm.trainers[1].context.evidence
    tile_index = select_offset_tile_index(SEED, len(swarm.trainers[1].layout.tiles))
    store.apply_retention(RetainEvidence({case.update_id: tile_index, **other_pins}, 10**6))
    asyncio.run(store.flush())
    return store


def test_evidence_is_released_only_after_its_update_is_resolved(tmp_path):
    swarm = Miniature(tmp_path)
    case, sequence = create_case(swarm)
    store = swarm.trainers[1].context.evidence
    store.advance(8, resolved_sequence=-1)
    assert swarm.judge(1, case).outcome == "passed"
    store.advance(9, sequence)
    gc.collect()
    assert swarm.judge(1, case).outcome == "withheld"


def test_pinned_evidence_survives_steps_and_a_restart(tmp_path):
    swarm = Miniature(tmp_path)
    case, sequence = create_case(swarm)
    # The next update shares the terms of its offsets, and its file holds another tile of them.
    other_id = swarm.other_update_id
    other_index = (select_offset_tile_index(SEED, 7) + 1) % 7
    pin_case(swarm, case, {other_id: other_index}).advance(100, sequence)
    assert swarm.judge(1, case).outcome == "passed"

    store = swarm.trainers[1].context.evidence = EvidenceStore(tmp_path / "evidence-1")
    assert store.pinned_count == 2
    assert swarm.judge(1, case).outcome == "passed"
    store.advance(101, sequence)
    store.apply_retention(RetainEvidence({}, -1))
    assert store.pinned_count == 0
    store.advance(101 + evidence.UNPINNED_STEPS, sequence)
    assert not list((tmp_path / "evidence-1").iterdir())


def test_spilled_evidence_is_still_served(tmp_path, monkeypatch):
    monkeypatch.setattr(evidence, "MAX_HEAP_BYTES", 0)
    monkeypatch.setattr("swarmpipe.storage.spill.MAX_HEAP_BYTES", 0)
    swarm = Miniature(tmp_path)
    case, _ = create_case(swarm)
    store = swarm.trainers[1].context.evidence
    asyncio.run(store.flush())
    assert isinstance(store.get(case.update_id).chunks[0], memoryview)
    assert swarm.judge(1, case).outcome == "passed"


def test_supervisor_releases_the_updates_before_a_sequence(tmp_path):
    swarm = Miniature(tmp_path)
    case, sequence = create_case(swarm)
    store = swarm.trainers[1].context.evidence
    store.apply_retention(RetainEvidence({}, sequence - 1))
    assert swarm.judge(1, case).outcome == "passed"
    store.apply_retention(RetainEvidence({}, sequence))
    gc.collect()
    assert swarm.judge(1, case).outcome == "withheld"
    assert swarm.judge(1, UpdateCase(101, swarm.other_update_id)).outcome == "passed"
