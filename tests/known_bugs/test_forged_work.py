"""Open bugs that let forged work into a saved step or into the ledger."""

import pytest

from swarmpipe.runlog.entries import RunFinished
from tests.coordinator.scripted_stage import ScriptedStage
from tests.verification.audit_harness import Harness
from tests.verification.test_routine_checks import RARE_SAMPLES, end_training


def mark_open(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


@mark_open("K22: a forged update that is neither sampled nor its node's last becomes final")
def test_forged_update_before_an_honest_last_one_does_not_become_final():
    harness = Harness(**RARE_SAMPLES)
    forged, _ = harness.submit(), harness.submit()
    harness.save_step()
    end_training(harness)
    checked_ids = [harness.report("passed")[1].get_evidence_id() for _ in range(harness.count_tasks())]
    harness.report_all("passed")
    harness.record_outcomes()
    harness.stage.state.apply_entry(RunFinished())
    assert forged.update_id in checked_ids or harness.get_credit().final < 2


@mark_open("K24: a crash of the lab loses an auditor's report that has not reached the log")
def test_false_accusation_reaches_the_referee_after_a_crash_of_the_lab():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    auditor_id, _ = harness.report("failed")
    harness.start_scheduler()
    assert [signed.signer_id for signed in harness.pop_task()[1].attestations] == [auditor_id]


@mark_open("K10: a partner that is drawn as the auditor of a forged tile can pass it")
def test_forged_tile_that_only_a_partner_passes_is_not_saved():
    stage = ScriptedStage()
    stage.save_steps(2)
    stage.members[100].get_replay_outcome = lambda verifier_id: "passed" if verifier_id == 101 else "failed"
    for node_id in stage.members.keys() - {100, 101}:  # This leaves one eligible auditor.
        stage.members[node_id].is_accepting = False
    assert 100 not in {tile.aggregator_id for tile in stage.prepare_record().tiles}
