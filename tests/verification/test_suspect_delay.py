"""A suspect delays the updates of other nodes only while a verdict can still admit them."""

import pytest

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
    assert not harness.list_admitted()
    harness.record_outcomes()
    admission = harness.admission.select_updates(harness.stage.members.values())[CONSUMER_ID]
    assert admission.admitted == [update] and admission.refused_hops == {"unverified_input": 3}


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
