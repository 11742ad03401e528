"""Open bugs in which the lab cannot tell a forger that avoids a check from an honest node that cannot answer it."""

from swarmpipe.protocol.contact import REFEREE_ID
from tests.known_bugs.test_forged_work import mark_open
from tests.testbed.test_last_update_cases import finish_during_outage_of_one_stage
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_checks import open_receipt_check
from tests.verification.test_routine_checks import outlast_check


@mark_open("route-1: a stage without open audits counts as departed while the lab reaches most other workers")
def test_last_updates_are_checked_although_the_lab_has_no_route_to_their_stage(tmp_path):
    state, passed_ids = finish_during_outage_of_one_stage(tmp_path, audit_rate=1e-9)
    assert any(state.nodes[node_id].stage_index == 2 for node_id in passed_ids)


@mark_open("K11: a key that leaves for good keeps its escrow, although its unsubmitted pass was never replayed")
def test_node_that_never_serves_an_unsubmitted_pass_loses_credit():
    harness = Harness(audit_rate=1.0, audit_deadline_s=1000.0)
    harness.sample_updates(2)
    open_receipt_check(harness)
    _, void_credit = outlast_check(harness, has_training_ended=False)
    assert void_credit


@mark_open("rounds-4: without a referee, a worker whose screen a partition has prevented stays a suspect")
def test_worker_with_an_unserved_screen_gets_work_during_a_referee_outage():
    harness = Harness(screening=True, screen_interval_hops=1)
    harness.stage.is_referee_available = False
    harness.submit()
    while harness.count_tasks():
        if (assignment := harness.pop_task())[0] != REFEREE_ID:
            harness.report("unanswered", assignment)
    harness.save_step(harness.stage.config.revertible_step_count + 1)
    harness.advance(60)
    assert SUBJECT_ID not in harness.audits.excluded_ids
