"""Open bugs that let forged work into a saved step or into the ledger, with scripted workers."""

from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.coordinator.scripted_stage import UPSTREAM_ID, ScriptedStage
from tests.known_bugs.marks import mark_open, require_setup
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_routine_checks import RARE_SAMPLES, end_training

CONSUMER_ID = 103


def finish_run(harness):
    """Pass every check of the finish, and return the ids of the checked updates."""
    end_training(harness)
    checked_ids = [harness.report("passed")[1].get_evidence_id() for _ in range(harness.count_tasks())]
    harness.report_all("passed")
    harness.record_outcomes()
    apply_entry(harness.stage.state, entries.RunFinished())
    return checked_ids


@mark_open("an update that is neither sampled nor its node's last becomes final")
def test_forged_update_before_an_honest_last_one_does_not_become_final():
    harness = Harness(**RARE_SAMPLES)
    forged, _ = harness.submit(), harness.submit()
    harness.save_step()
    assert forged.update_id in finish_run(harness) or harness.get_credit().final < 2


@mark_open("the finish checks only the connected workers")
def test_forger_that_leaves_before_any_check_gets_no_final_credit():
    harness = Harness(**RARE_SAMPLES)
    forged = harness.submit()
    harness.save_step()
    harness.remove_member()
    assert forged.update_id in finish_run(harness) or not harness.get_credit().final


@mark_open("no work waits for a suspect")
def test_consumers_wait_for_a_failed_screen_of_their_producer():
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=0.0)
    harness.submit(CONSUMER_ID, upstream_id=SUBJECT_ID)
    harness.report("passed")
    harness.submit()
    require_setup(harness.report("failed")[1].node_id == SUBJECT_ID, "a failed screen of the producer")
    assert CONSUMER_ID not in {update.node_id for update in harness.list_admitted()}


@mark_open("other stages keep the momentum of microbatches that crossed a flagged node")
def test_no_optimizer_state_keeps_a_gradient_that_crossed_a_flagged_node():
    stage = ScriptedStage()
    stage.save_steps(3)  # Each of its updates depends on UPSTREAM_ID.
    stage.apply_entry(entries.NodesFlagged([entries.Flag(UPSTREAM_ID, "reason", b"evidence")]))
    assert not any(tile.state_root for tile in stage.state.stages[1].optimizer.tiles)


@mark_open("a tile needs only half of the median tile's contributors")
def test_aggregator_cannot_double_its_share_by_omitting_half_of_the_inputs():
    stage = ScriptedStage()
    stage.save_steps(3)
    stage.members[SUBJECT_ID].select_contributors = lambda plan: sorted(plan.contributors)[:4]
    assert SUBJECT_ID not in {tile.aggregator_id for tile in stage.save_steps()[0].tiles}
