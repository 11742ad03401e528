"""An update that enters a round with an open screen is saved only after that screen has ended."""

import pytest
from swarmpipe.coordinator.audit.verifiers import Verifiers

from swarmpipe.protocol.audit_messages import ScreenTask
from swarmpipe.protocol.contact import REFEREE_ID
from tests.coordinator.scripted_stage import ScriptedStage
from tests.verification.audit_harness import Harness

SUBJECT_ID = 100


@pytest.mark.parametrize("result", ["passed", "suspect", "absent", "reopened"])
def test_record_waits_for_the_screen_of_an_update_at_its_last_cutoff(monkeypatch, result):
    stage, open_ids, suspect_ids = ScriptedStage(), {SUBJECT_ID}, set()
    stage.save_steps(3)
    stage.supervisor.admission._is_last_cutoff = lambda member: member.node_id == SUBJECT_ID
    stage.supervisor.audits.is_screen_open = lambda update: update.node_id in open_ids
    stage.supervisor.audits.is_screen_running = stage.supervisor.audits.is_screen_open
    monkeypatch.setattr(type(stage.supervisor.audits), "suspect_ids", suspect_ids)
    assert stage.prepare_record(timeout_s=4.0) is None and SUBJECT_ID in stage.supervisor.round.admitted
    if result == "absent":
        stage.supervisor.remove_member(SUBJECT_ID, "left")
    elif result == "reopened":
        suspect_ids.add(SUBJECT_ID)
        stage.supervisor.tick()
        suspect_ids.clear()
    else:
        suspect_ids.update(open_ids if result == "suspect" else ())
        open_ids.clear()
    saved_ids = {work.node_id for work in stage.prepare_record(timeout_s=3.0).work if work.updates}
    assert stage.members.keys() - saved_ids == (set() if result == "passed" else {SUBJECT_ID})


@pytest.mark.parametrize("is_referee_available", [False, True])
def test_record_does_not_wait_for_the_screen_of_an_unavailable_referee(is_referee_available):
    harness = Harness(node_count=3, screening=True, screen_interval_hops=1, audit_rate=0.0)
    harness.admission.on_round_started({SUBJECT_ID: [harness.submit()]})
    harness.stage.is_referee_available = is_referee_available
    assert harness.admission.awaits_screen() == is_referee_available


@pytest.mark.parametrize("is_referee_available", [False, True])
def test_cutoff_does_not_wait_for_the_screen_of_an_unavailable_referee(is_referee_available):
    harness = Harness(node_count=3, screening=True, screen_interval_hops=1, audit_rate=0.0)
    harness.submit()
    harness.admission._is_last_cutoff = lambda member: True
    harness.stage.is_referee_available = is_referee_available
    assert harness.admission.has_expiring_update(harness.stage.now) == is_referee_available


@pytest.mark.parametrize(
    ("isolated_ids", "expected_ids"),
    [([104, 105, 106], {103}), ([103, 104, 105, 106], {REFEREE_ID}), ([SUBJECT_ID], {REFEREE_ID})],
)
def test_no_screen_crosses_a_partition_or_stays_within_its_minority(isolated_ids, expected_ids):
    stage = Harness(node_count=7).stage
    for node_id in isolated_ids:
        stage.members[node_id].is_isolated = True
    assert {Verifiers(stage).select_verifier(SUBJECT_ID, (), is_screen=True) for _ in range(100)} == expected_ids


def test_cutoff_does_not_wait_for_the_screen_of_an_isolated_replica():
    harness = Harness(node_count=3, screening=True, screen_interval_hops=1, audit_rate=0.0)
    harness.submit()
    harness.admission._is_last_cutoff = lambda member: True
    harness.stage.members[SUBJECT_ID].is_isolated = True
    assert not harness.admission.has_expiring_update(harness.stage.now)


def test_open_screen_delays_no_record_beyond_the_round_timeout():
    """The screen stays open throughout: its timeout grows with step_interval_s, and the round timeout does not."""
    stage = ScriptedStage()
    stage.save_steps(3)
    stage.supervisor.admission._is_last_cutoff = lambda member: member.node_id == 100
    stage.supervisor.audits.is_screen_open = lambda update: update.node_id == 100
    stage.supervisor.audits.is_screen_running = stage.supervisor.audits.is_screen_open
    assert stage.prepare_record(timeout_s=2.0) or stage.prepare_record(stage.supervisor.round.plan.schedule.timeout_s)


def create_late_screen(is_referee_available=True):
    """Return a harness, its update at the last cutoff, and the unanswered assignment of that update's screen."""
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=0.0, max_staleness=2)
    harness.stage.is_referee_available = is_referee_available
    harness.submit()
    harness.report("passed")
    update, assignment = harness.submit(), harness.pop_task()
    harness.save_step(2)
    for _ in range(2):
        harness.advance(0.5)
        harness.admission.track_delays(cutoff_time=harness.stage.now, screen_wait_s=1.0)
    return harness, update, assignment


@pytest.mark.parametrize("referee_state", ["available", "busy", "unavailable"])
def test_silent_screener_delays_no_save(referee_state):
    harness, update, (silent_id, _) = create_late_screen(referee_state != "unavailable")
    if referee_state == "busy":
        harness.report("deferred")
    (screener_id,) = harness.report_all("passed")
    assert screener_id != silent_id and (screener_id == REFEREE_ID) == (referee_state == "available")
    assert not harness.admission.has_expiring_update(harness.stage.now) and harness.list_admitted() == [update]
    harness.admission.on_round_started({SUBJECT_ID: [update]})
    assert not harness.admission.awaits_screen()


@pytest.mark.parametrize("outcomes", [("passed", "failed"), ("passed", "unanswered"), ("failed", "passed")])
def test_pass_of_a_concurrent_screen_suppresses_no_report(outcomes):
    harness, _, assignment = create_late_screen()
    harness.report(outcomes[0])
    harness.report(outcomes[1], assignment)
    assert harness.audits.suspect_ids == {SUBJECT_ID} and not harness.list_admitted()


def test_neither_cutoff_nor_round_waits_for_the_late_screen_of_a_node_without_delay_budget():
    harness, update, _ = create_late_screen()
    cutoff_time = harness.stage.now
    assert harness.admission.has_expiring_update(cutoff_time)
    harness.advance(1.5)
    harness.admission.track_delays(cutoff_time, screen_wait_s=1.0)
    assert not harness.admission.has_expiring_update(cutoff_time) and not harness.list_admitted()
    harness.report("passed")
    assert harness.list_admitted() == [update]


def test_step_after_a_late_cutoff_lasts_half_an_interval():
    stage = ScriptedStage()
    stage.save_steps(2)
    stage.supervisor.admission.has_expiring_update = lambda cutoff_time: stage.state.step == 1
    stage.save_steps(1)
    assert stage.prepare_record(timeout_s=0.35 * stage.state.step_interval_s) is None
    assert stage.prepare_record(timeout_s=0.25 * stage.state.step_interval_s)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("is_duplicate_first", [False, True])
def test_late_screen_gives_a_forger_no_third_screener(seed, is_duplicate_first):
    harness, _, original = create_late_screen(is_referee_available=False)
    duplicate = harness.pop_task()
    harness.stage.random.seed(seed)
    for assignment in (duplicate, original) if is_duplicate_first else (original, duplicate):
        harness.report("unanswered", assignment)
    assert list_screener_ids(harness) == [duplicate[0]]


def test_second_screener_that_has_left_is_replaced():
    harness, _, original = create_late_screen(is_referee_available=False)
    del harness.stage.members[harness.pop_task()[0]]
    harness.report("unanswered", original)
    (screener_id,) = list_screener_ids(harness)
    assert screener_id in harness.stage.members.keys() - {original[0]}


def list_screener_ids(harness):
    return [node_id for node_id, message in harness.sent if isinstance(getattr(message, "task", None), ScreenTask)]
