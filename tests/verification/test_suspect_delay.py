"""A suspect delays the updates of other nodes only while a verdict can still admit them."""

from types import SimpleNamespace

import pytest
from swarmpipe.runlog.credit.balance import Balance

from swarmpipe.coordinator.supervisor.delay_budget import ALL_SUSPECTS_RATIO, REFILL_STEPS
from swarmpipe.ledger.lots import Lot
from swarmpipe.protocol.audit_messages import ScreenTask, UpdateTask
from swarmpipe.protocol.contact import REFEREE_ID
from tests.verification.audit_harness import SUBJECT_ID, Harness

CONSUMER_ID = 103


@pytest.fixture
def harness():
    """The consumer has a screened update that depends on the subject, whose own screen is open."""
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=0.0, max_staleness=2)
    harness.submit(CONSUMER_ID, hop_count=3, upstream_id=SUBJECT_ID)
    harness.report("passed")
    harness.submit()
    return harness


def test_update_with_an_unverified_input_blocks_no_later_update(harness):
    harness.report_all("withheld")
    update = harness.submit(CONSUMER_ID)
    harness.report("passed")
    assert harness.list_admitted() == [update]
    harness.record_outcomes()
    admission = harness.admission.select_updates(harness.stage.members.values())[CONSUMER_ID]
    assert admission.admitted == [update] and admission.refused_hops == {"unverified_input": 3}


def test_silent_suspect_delays_no_update_that_is_independent_of_it():
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=0.0)
    updates = [harness.submit(CONSUMER_ID, upstream_id=node_id) for node_id in (SUBJECT_ID, None)]
    harness.report_all("passed")
    harness.submit()
    harness.report_all("unanswered")
    harness.record_outcomes()
    assert harness.list_admitted() == updates[1:]


@pytest.mark.parametrize("has_failover", [False, True])
def test_deferred_update_is_saved_once_after_a_later_one(has_failover):
    harness, submissions = Harness(audit_rate=0.0, max_staleness=3), []
    for upstream_id in (SUBJECT_ID, 101, None):
        harness.submit(CONSUMER_ID, upstream_id=upstream_id)
        submissions.append(harness.submission)
    for suspect_ids, expected in [([SUBJECT_ID, 101], [2]), ([101], [0]), ([], [1]), ([], [])]:
        harness.statuses[0] = SimpleNamespace(suspect_ids=suspect_ids)
        if has_failover:
            harness.start_scheduler()
        for message in submissions:
            harness.admission.handle_submission(harness.stage.members[CONSUMER_ID], message)
        assert [update.header.sequence for update in harness.list_admitted()] == expected
        harness.save_step()
        if 101 in suspect_ids:
            assert harness.get_retention(CONSUMER_ID).resolved_sequence < 1
    assert not harness.stage.members[CONSUMER_ID].submitted
    assert harness.stage.state.ledger.get_balance(CONSUMER_ID).update_count == 3


def test_pass_of_a_deferred_update_confirms_no_later_update():
    balance = Balance()
    for sequence in (3, 5, 4):
        balance.add_lot(Lot(sequence, 1, 1))
    balance.confirm_lots(step=1, sequence=4)
    assert balance.confirmed_count == 1


def test_cutoffs_wait_for_one_suspect_only_within_its_delay_budget(harness):
    harness.report("withheld")
    harness.save_step(2)
    admission = harness.admission
    for is_awaited in (True, False):
        harness.stage.now += 1.0
        admission.track_delays(cutoff_time=harness.stage.now - 0.6, screen_wait_s=1.0)
        assert admission.has_expiring_update(cutoff_time=0.0) == is_awaited and not harness.list_admitted()
    for _ in range(REFILL_STEPS):
        admission.delays.handle_step_saved()
    assert admission.has_expiring_update(cutoff_time=0.0)


def test_cutoffs_wait_for_a_series_of_suspects_only_within_their_common_budget(harness):
    harness.report("passed")
    harness.statuses[0] = status = SimpleNamespace(suspect_ids=[SUBJECT_ID])
    harness.save_step(2)
    for index in range(ALL_SUSPECTS_RATIO):
        assert harness.admission.has_expiring_update(cutoff_time=0.0)
        status.suspect_ids = [200 + index]
        harness.stage.now += 1.0
        harness.admission.track_delays(cutoff_time=0.0, screen_wait_s=1.0)
        status.suspect_ids = [SUBJECT_ID]
    assert not harness.admission.has_expiring_update(cutoff_time=0.0)


def test_cutoff_does_not_wait_for_a_suspect_whose_check_has_closed(harness):
    harness.report("withheld")
    harness.save_step(2)
    assert harness.admission.has_expiring_update(cutoff_time=0.0)
    harness.report_all("withheld")
    harness.record_outcomes()
    assert harness.audits.suspect_ids == {SUBJECT_ID} and not harness.admission.has_expiring_update(cutoff_time=0.0)


@pytest.mark.parametrize("has_restarted", [False, True])
def test_referee_checks_a_suspect_at_once_if_no_second_screen_can_clear_it(harness, has_restarted):
    if has_restarted:
        harness.restart_member()
    else:
        harness.report("withheld")
    harness.report("withheld")
    verifier_id, assignment = [harness.pop_task() for _ in range(harness.count_tasks())][-1]
    assert verifier_id == REFEREE_ID and isinstance(assignment.task, UpdateTask)
    harness.report("passed", (verifier_id, assignment))
    assert len(harness.list_admitted()) == 2


@pytest.mark.parametrize(
    ("unserved_ids", "is_suspended"),
    [(range(103, 106), True), ([*range(103, 106), REFEREE_ID], True), ([103, 104], False), ([REFEREE_ID], False)],
)
def test_node_that_passes_its_checks_is_suspended_if_most_screeners_are_unserved(unserved_ids, is_suspended):
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=0.0)
    for _ in range(20):
        for node_id in harness.signers:
            harness.submit(node_id)
            while harness.count_tasks():
                verifier_id, assignment = harness.pop_task()
                is_screen = isinstance(assignment.task, ScreenTask)
                is_unserved = is_screen and node_id == SUBJECT_ID and verifier_id in unserved_ids
                harness.report("unanswered" if is_unserved else "passed", (verifier_id, assignment))
        harness.save_step()
        harness.stage.offenses.handle_step_saved()
    history = harness.stage.state.penalties.nodes.get(SUBJECT_ID)
    assert (history is not None and "wire" in history.until_steps) == is_suspended
