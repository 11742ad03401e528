import pytest

from swarmpipe.protocol.encoding import pack_ids, unpack_ids
from tests.verification.miniature import Miniature

FLAGGED_ID = 999


@pytest.mark.parametrize("stage_index", range(3))
@pytest.mark.parametrize("overrides", [{}, {"sequence_chunk_count": 4, "weight_gradient_slice_count": 2}])
def test_valid_hops_of_dropped_work_form_an_update_that_passes_its_audit(tmp_path, stage_index, overrides):
    miniature = Miniature(tmp_path, **overrides)
    trainer = miniature.trainers[stage_index]
    for is_closed in (True, False):
        _, invalid_hop, _ = (miniature.run_microbatch()[stage_index] for _ in range(3))
        invalid_hop.path += pack_ids([FLAGGED_ID])
        if is_closed:
            miniature.close_updates()
    trainer.context.depends_on_flagged = lambda path: FLAGGED_ID in unpack_ids(path)
    trainer.context.view.min_version = 0
    trainer.rebase(0, resolved_sequence=-1)
    assert not (trainer.updates or trainer.hops or trainer.accumulator.any() or trainer.weights.offsets)
    while trainer.salvaged_hops:
        trainer.repeat_backward()
    update, hops = trainer.close_update()
    assert all(bool(hop.sent) == bool(stage_index) for hop in hops), (
        "the update commits to the gradients that were sent"
    )
    assert update.header.batch_ids == [0, 2, 3, 5] and FLAGGED_ID not in unpack_ids(update.header.dependencies)
    assert miniature.verify_update(stage_index, update).outcome == "passed"


def test_hops_of_a_saved_update_are_not_repeated(tmp_path):
    miniature = Miniature(tmp_path)
    trainer = miniature.trainers[1]
    miniature.run_microbatch()
    miniature.run_microbatch()[1].path += pack_ids([FLAGGED_ID])
    update = miniature.close_updates()[1]
    trainer.context.depends_on_flagged = lambda path: FLAGGED_ID in unpack_ids(path)
    trainer.rebase(0, update.header.sequence)
    assert not trainer.salvaged_hops


def test_hop_that_a_substitute_has_taken_costs_no_other_hop_of_its_update(tmp_path):
    miniature = Miniature(tmp_path)
    trainer = miniature.trainers[1]
    for is_closed in (True, False):
        for _ in range(3):
            miniature.run_microbatch()
        if is_closed:
            miniature.close_updates()
    trainer.context.view.min_version, trainer.context.view.reassigned_batch_ids = 0, [1, 4]
    trainer.rebase(0, resolved_sequence=-1)
    while trainer.salvaged_hops:
        trainer.repeat_backward()
    update, _ = trainer.close_update()
    assert [item.header.batch_ids for item in trainer.updates] == [[0, 2, 3, 5]]
    assert miniature.verify_update(1, update).outcome == "passed"
