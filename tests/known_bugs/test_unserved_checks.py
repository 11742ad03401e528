"""Open bugs in which the lab cannot tell a forger that avoids a check from an honest node that cannot answer it."""

from swarmpipe.protocol.contact import REFEREE_ID
from tests.known_bugs.test_forged_work import mark_open
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_checks import open_receipt_check
from tests.verification.test_routine_checks import open_paid_pass_check, outlast_check


@mark_open("K11: a key that leaves for good keeps its escrow, although its unsubmitted pass was never replayed")
def test_node_that_never_serves_an_unsubmitted_pass_loses_credit():
    harness = Harness(audit_rate=1.0, audit_deadline_s=1000.0)
    harness.sample_updates(2)
    open_receipt_check(harness)
    _, void_credit = outlast_check(harness, has_training_ended=False)
    assert void_credit


@mark_open("K11: a false accusation leaves the escrow of a node that never returns unverified")
def test_false_accusation_costs_a_departed_node_no_credit():
    harness = open_paid_pass_check("screen")
    harness.start_scheduler()
    harness.report("failed")
    _, void_credit = outlast_check(harness, has_training_ended=False)
    assert not void_credit


@mark_open("leads-5: an older copy of a directory is accepted before its supervisor knows of a pass that it lacks")
def test_older_copy_is_refused_or_keeps_the_escrow():
    harness = Harness(audit_rate=1.0)
    harness.sample_updates(2)
    receipt = harness.sign_receipt()
    rejection = harness.audits.find_missing_evidence(SUBJECT_ID, [])
    harness.restart_member()
    harness.consume_receipt(receipt)
    harness.save_step(harness.stage.config.pipeline.max_staleness + 1)
    harness.report_all("withheld")
    harness.save_step()
    assert rejection or not harness.get_credit().void


@mark_open("rounds-4: without a referee, a worker that a partition kept from two auditors gets no work again")
def test_worker_gets_work_after_its_partition_has_healed_during_a_referee_outage():
    harness = Harness(audit_rate=1.0)
    harness.stage.is_referee_available = False
    harness.submit()
    for _ in range(2):
        harness.report("unanswered")
    harness.save_step(harness.stage.config.revertible_step_count + 1)
    for _ in range(10):  # The partition has healed, so every peer would pass the check.
        harness.advance(60)
        while harness.count_tasks():
            if (assignment := harness.pop_task())[0] != REFEREE_ID:
                harness.report("passed", assignment)
        harness.save_step()
    assert SUBJECT_ID not in harness.audits.excluded_ids
