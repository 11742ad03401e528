"""An open bug in the attribution of microbatches that reach the last stage on several paths."""

from tests.coordinator.test_path_check import LastStage
from tests.known_bugs.marks import mark_open


@mark_open("a refusal is unsigned, so the claims equal those of a sender of duplicates")
def test_two_successors_that_refuse_and_still_forward_cannot_get_their_sender_suspended(tmp_path):
    stage = LastStage(tmp_path)
    for _ in range(12):
        for node_id in (302, 303):
            stage.claim_batch(200, [300, 301, node_id])
            stage.claim_batch(200, [node_id])
        stage.save_step()
    assert (200, "sending") not in stage.list_offenses()
