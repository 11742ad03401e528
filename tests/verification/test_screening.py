"""Screens request checks and defer updates, but penalize nobody."""

import pytest

from swarmpipe.audit.sampling import ALARM_RATE
from swarmpipe.coordinator.supervisor.stage import MIN_SCREEN_WAIT_S
from swarmpipe.protocol.audit_messages import MAX_OPEN_TASKS, ReceiptTask, ScreenTask, UpdateTask
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.runlog.entries import TrainingEnded
from swarmpipe.runlog.messages import StageStatus
from tests.coordinator.scripted_stage import ScriptedStage
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_dispute_failover import fail_over


@pytest.fixture
def harness():
    """Every statement is screened, and none is sampled."""
    return Harness(screening=True, screen_interval_hops=1, audit_rate=1e-9, probation_audit_rate=0.0, max_staleness=2)


def test_update_waits_for_its_screen_until_its_last_cutoff(harness):
    update = harness.submit()
    assert not harness.list_admitted() and update.update_id in harness.get_retention().screened_ids
    assert isinstance(harness.report("passed")[1], ScreenTask)
    assert harness.list_admitted() == [update]
    harness.save_step()
    harness.submit()
    for is_expiring in (False, False, True, False):
        assert bool(harness.list_admitted()) == harness.admission.has_expiring_update(harness.stage.now) == is_expiring
        assert not harness.admission.has_expiring_update(harness.stage.now - 1)
        harness.save_step()


def test_cutoff_waits_a_bounded_time_for_the_screen_of_an_expiring_update():
    stage = ScriptedStage()
    stage.save_steps(1)
    stage.supervisor.admission.has_expiring_update = lambda cutoff_time: True
    assert stage.prepare_record(MIN_SCREEN_WAIT_S - 0.1) is None and stage.supervisor.round is None
    assert stage.prepare_record(MIN_SCREEN_WAIT_S)


def test_alarm_on_a_consumed_receipt_defers_the_updates_that_depend_on_its_signer(harness):
    harness.consume_receipt(signed := harness.sign_receipt())
    screen = harness.pop_task()
    updates = [harness.submit(), harness.submit(103, upstream_id=SUBJECT_ID), harness.submit(104)]
    harness.report_all("passed")
    harness.report("failed", screen)
    assert harness.list_admitted() == updates[2:]
    assert harness.report("passed") == (REFEREE_ID, ReceiptTask(1, signed))
    assert harness.list_admitted() == updates
    harness.statuses[0] = StageStatus(0, [], "", 0.0, 0.0, suspect_ids=[SUBJECT_ID])
    assert harness.list_admitted() == updates[2:]


@pytest.mark.parametrize(
    ("kind", "signer_id", "expected_type"),
    [("screen_gradient", 100, ReceiptTask), ("screen_update", 100, UpdateTask), ("screen_gradient", 103, UpdateTask)],
)
def test_alarm_disputes_only_a_statement_of_its_subject_whatever_its_text(harness, kind, signer_id, expected_type):
    harness.submit(receipts=[harness.sign_receipt(node_id=signer_id)])
    harness.report("failed", reason="screen_update screen_gradient", errors={kind: 1.0})
    task = harness.pop_task()[1].task
    assert (type(task), task.node_id) == (expected_type, SUBJECT_ID)


def test_restart_of_a_suspect_releases_no_update_that_depends_on_it(harness):
    update = harness.submit(103, upstream_id=SUBJECT_ID)
    harness.report("passed")
    harness.submit()
    harness.report("failed")
    harness.restart_member()
    harness.report("withheld")
    for _ in range(4):
        assert update not in harness.list_admitted()
        harness.save_step()
    assert not harness.audits.suspect_ids


def test_screen_of_a_salvaged_hop_covers_the_gradient_that_was_sent(harness):
    sent = harness.sign_receipt(output_root=b"forged")
    harness.submit(receipts=[harness.sign_receipt(0)], sent=sent)
    assert harness.pop_task()[1].task.backward == [sent]


def test_restart_forgets_no_dispute_and_the_settlement_waits_for_it(harness):
    harness.submit()
    harness.report("failed")
    task = harness.pop_task()[1].task
    harness.record_outcomes()
    harness.stage.state.apply_entry(TrainingEnded())
    harness.start_scheduler()
    assert harness.audits.suspect_ids == {SUBJECT_ID} and harness.pop_task()[1].task == task
    harness.advance(10_000)
    harness.record_outcomes()
    assert not harness.audits.is_settled()


@pytest.mark.parametrize(("outcome", "expected_ids"), [("passed", set()), ("failed", {SUBJECT_ID})])
def test_peer_checks_an_alarm_while_no_referee_is_available(harness, outcome, expected_ids):
    harness.stage.is_referee_available = False
    harness.submit()
    screener_id, _ = harness.report("failed")
    assert harness.report(outcome)[0] not in (screener_id, REFEREE_ID)
    assert harness.audits.suspect_ids == expected_ids


def test_subject_that_provokes_false_alarms_sidelines_one_screener_and_bars_no_auditor(harness):
    screener_ids = [0]
    for _ in range(30):
        harness.submit()
        screener_ids.append(harness.report("failed")[0])
        assert screener_ids[-1] not in (screener_ids[-2], REFEREE_ID)
        harness.report_all("passed")
    assert not harness.audits.get_outcomes().penalties
    assert harness.audits.sampler.get_rate(SUBJECT_ID, 1) == ALARM_RATE


def test_unanswered_screen_checks_the_screened_update_and_a_reconnect_does_not_end_that(harness):
    update = harness.submit()
    member = harness.stage.members.pop(SUBJECT_ID)
    harness.report("unanswered")
    harness.advance(1)
    harness.stage.members[SUBJECT_ID] = member
    harness.advance(1)
    harness.report_all("withheld")
    assert [(result.check_id, result.outcome) for result in harness.list_results()] == [(update.update_id, "expired")]


@pytest.mark.parametrize(("settings", "expected_steps"), [({}, [0, 3]), ({"sequence_chunk_count": 2}, [0, 1, 2, 3, 4])])
def test_every_node_is_screened_at_least_every_few_steps(settings, expected_steps):
    harness, steps = Harness(screening=True, screen_interval_hops=10**9, audit_rate=0.0, **settings), []
    for step in range(5):
        harness.submit()
        harness.submit()
        steps += [step] * len(harness.report_all("passed"))
        harness.save_step()
    assert steps == expected_steps


@pytest.mark.parametrize(("drift", "error", "is_suspect"), [(0.5, 0.7, False), (0.5, 0.9, True), (0.2, 0.6, True)])
def test_alarm_needs_an_error_beyond_the_drift_of_the_other_replicas(drift, error, is_suspect):
    harness = Harness(screening=True, audit_rate=0.0)
    for node_id in range(103, 106):
        harness.submit(node_id)
        harness.report("passed", errors={"screen_activation": drift})
    harness.submit()
    harness.report("failed", errors={"screen_activation": error})
    assert (SUBJECT_ID in harness.audits.suspect_ids) == is_suspect and harness.count_tasks() == 1


def test_open_check_of_a_decoy_does_not_excuse_other_unserved_screens():
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=0.0)
    update_ids = [harness.submit().update_id for _ in range(2)]
    for _ in update_ids:
        harness.report("withheld")
    assert harness.get_retention().checked_ids == update_ids


def test_subject_that_serves_only_the_referee_cannot_discredit_its_screener():
    harness = Harness(node_count=4, screening=True, screen_interval_hops=1, audit_rate=0.0)
    for _ in range(10):
        harness.submit()
        assert harness.report("withheld")[0] == 103
        while harness.count_tasks():
            assignment = harness.pop_task()
            harness.report("passed" if assignment[0] == REFEREE_ID else "withheld", assignment)
        harness.save_step()
        harness.stage.offenses.handle_step_saved()
        assert harness.is_allowed("audit", 103)


@pytest.mark.parametrize(("node_count", "expected_ids"), [(1, {SUBJECT_ID}), (6, set())])
def test_alarm_defers_nothing_while_most_replicas_have_many_unsaved_updates(node_count, expected_ids):
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=0.0)
    for node_id in 5 * list(harness.signers)[:node_count]:
        harness.submit(node_id)
        harness.report_all("passed")
    harness.submit()
    harness.report("failed")
    assert harness.audits.suspect_ids == expected_ids and harness.count_tasks() == 1


@pytest.mark.parametrize(("outcome", "expected_ids"), [("unanswered", {SUBJECT_ID}), ("passed", set())])
def test_silent_subject_is_excluded_once_the_referee_has_repeated_its_screen(harness, outcome, expected_ids):
    harness.submit()
    _, task = harness.report("unanswered")
    assert harness.report(outcome) == (REFEREE_ID, task)
    harness.advance(0)
    assert harness.audits.excluded_ids == expected_ids


def submit_consumer_update(harness):
    update = harness.submit(103, upstream_id=SUBJECT_ID)
    harness.report("passed")
    return update


@pytest.mark.parametrize("outcome", ["unanswered", "withheld", "missing_step"])
@pytest.mark.parametrize("referee_outcome", ["unanswered", "withheld", "deferred"])
def test_consumers_of_a_node_that_serves_no_screen_wait_for_its_check(harness, outcome, referee_outcome):
    updates = {submit_consumer_update(harness), harness.submit()}
    for reported_outcome in (outcome, referee_outcome):
        harness.report(reported_outcome)
        assert not harness.list_admitted() and harness.audits.excluded_ids == {SUBJECT_ID}
    harness.report_all("passed")
    assert set(harness.list_admitted()) == updates


def test_silent_node_stays_a_suspect_after_a_failover(harness):
    harness.submit()
    for _ in range(2):
        harness.report("unanswered")
    fail_over(harness)
    assert harness.audits.suspect_ids == {SUBJECT_ID}


@pytest.mark.parametrize(("timeout_count", "expected_ids"), [(1, set()), (2, {SUBJECT_ID})])
def test_absent_node_is_a_suspect_only_if_it_ignored_the_referee_or_returns(harness, timeout_count, expected_ids):
    harness.submit()
    for _ in range(timeout_count):
        harness.report("unanswered")
    member = harness.stage.members.pop(SUBJECT_ID)
    harness.advance(1)
    assert harness.audits.suspect_ids == expected_ids
    harness.stage.members[SUBJECT_ID] = member
    harness.advance(1)
    assert harness.audits.suspect_ids == {SUBJECT_ID}


@pytest.mark.parametrize("is_referee_available", [True, False])
@pytest.mark.parametrize("outcome", ["unanswered", "withheld"])
def test_false_report_defers_updates_only_until_a_second_screen_passes(harness, outcome, is_referee_available):
    harness.stage.is_referee_available = is_referee_available
    updates = {submit_consumer_update(harness), harness.submit()}
    reporter_id, task = harness.report(outcome)
    verifier_id, repeated_task = harness.report("passed")
    assert repeated_task == task and verifier_id != reporter_id and (verifier_id == REFEREE_ID) == is_referee_available
    assert set(harness.list_admitted()) == updates


def test_cutoff_waits_while_a_replica_repeats_the_screen_of_a_busy_referee(harness):
    updates = {harness.submit(), harness.submit(103, upstream_id=SUBJECT_ID)}
    harness.save_step(2)
    reporter_id, _ = harness.report("unanswered")
    harness.report("passed")
    assert harness.report("deferred")[0] == REFEREE_ID
    assert not harness.list_admitted() and harness.admission.has_expiring_update(cutoff_time=0.0)
    assert harness.report("passed")[0] not in (reporter_id, REFEREE_ID)
    assert set(harness.list_admitted()) == updates


def test_unserved_screens_exclude_at_most_a_third_of_a_stage(harness):
    for node_id in harness.signers:
        harness.submit(node_id)
    for _ in harness.signers:
        harness.report("unanswered")
    assert harness.audits.suspect_ids == harness.audits.excluded_ids == {100, 101}


@pytest.mark.parametrize(("referee_outcome", "expected_ids"), [("failed", {SUBJECT_ID}), ("passed", set())])
def test_alarm_after_a_false_alarm_defers_consumers_unless_the_referee_refutes_it(
    harness, referee_outcome, expected_ids
):
    harness.submit()
    harness.report("failed")
    harness.report_all("passed")
    submit_consumer_update(harness)
    harness.submit()
    _, task = harness.report("failed")
    assert harness.audits.suspect_ids == {SUBJECT_ID} and not harness.list_admitted()
    assert harness.report(referee_outcome) == (REFEREE_ID, task)
    assert harness.audits.suspect_ids == harness.audits.excluded_ids == expected_ids


@pytest.mark.parametrize("screener_id", [105, REFEREE_ID])
def test_second_open_alarm_of_one_screener_defers_consumers(harness, screener_id):
    for node_id, member in harness.stage.members.items():
        member.is_accepting = node_id == screener_id
    for node_id in (SUBJECT_ID, 103):
        harness.submit(node_id)
    assert [harness.report("failed")[0] for _ in range(2)] == [screener_id] * 2
    assert harness.audits.suspect_ids == {SUBJECT_ID, 103}


def test_open_checks_do_not_displace_a_screen_to_the_referee():
    harness = Harness(node_count=4, screening=True, screen_interval_hops=1, audit_rate=1.0)
    for _ in range(MAX_OPEN_TASKS + 1):
        harness.submit()
        screener_id, task = harness.report("passed")
        assert screener_id == 103 and isinstance(task, ScreenTask)
        assert isinstance(harness.pop_task()[1].task, UpdateTask)


def test_screener_whose_timeouts_the_referee_refutes_loses_its_duty():
    harness = Harness(node_count=12, screening=True, screen_interval_hops=1, audit_rate=0.0)
    for _ in range(20):
        for node_id in harness.signers:
            harness.submit(node_id)
            while harness.count_tasks():
                verifier_id, assignment = harness.pop_task()
                harness.report("unanswered" if verifier_id == 103 else "passed", (verifier_id, assignment))
        harness.save_step()
        harness.stage.offenses.handle_step_saved()
    assert set(harness.stage.state.penalties.nodes) == {103}
