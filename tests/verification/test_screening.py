"""A screen passes, or continues as an exact check. It penalizes nobody."""

import pytest

from swarmpipe.audit.sampling import ALARM_RATE
from swarmpipe.coordinator.audit.screening import MAX_OPEN_SCREENS
from swarmpipe.protocol.audit_messages import MAX_OPEN_TASKS, ReceiptTask, ScreenTask, UpdateTask
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.runlog.entries import TrainingEnded
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_dispute_failover import fail_over


@pytest.fixture
def harness():
    """Every statement is screened, and none is sampled."""
    return Harness(screening=True, screen_interval_hops=1, audit_rate=1e-9, probation_audit_rate=0.0, max_staleness=2)


@pytest.mark.parametrize(
    ("kind", "signer_id", "expected_type"),
    [("screen_gradient", 100, ReceiptTask), ("screen_update", 100, UpdateTask), ("screen_gradient", 103, UpdateTask)],
)
def test_alarm_disputes_only_a_statement_of_its_subject_whatever_its_text(harness, kind, signer_id, expected_type):
    harness.submit(receipts=[harness.sign_receipt(node_id=signer_id)])
    harness.report("failed", reason="screen_update screen_gradient", errors={kind: 1.0})
    task = harness.pop_task()[1].task
    assert (type(task), task.node_id) == (expected_type, SUBJECT_ID)


def test_screen_of_a_salvaged_hop_covers_the_gradient_that_was_sent(harness):
    sent = harness.sign_receipt(output_root=b"forged")
    harness.submit(receipts=[harness.sign_receipt(0)], sent=sent)
    assert harness.pop_task()[1].task.backward == [sent]


def test_restart_forgets_no_dispute_and_the_settlement_waits_for_it(harness):
    harness.submit()
    harness.report("failed")
    task = harness.pop_task()[1].task
    harness.record_outcomes()
    apply_entry(harness.stage.state, TrainingEnded())
    harness.start_scheduler()
    assert harness.audits.excluded_ids == {SUBJECT_ID} and harness.pop_task()[1].task == task
    harness.advance(10_000)
    harness.record_outcomes()
    assert not harness.audits.is_settled()


def test_subject_that_provokes_false_alarms_sidelines_one_screener_and_bars_no_auditor(harness):
    screener_ids = [0]
    for _ in range(30):
        harness.submit()
        screener_ids.append(harness.report("failed")[0])
        assert screener_ids[-1] not in (screener_ids[-2], REFEREE_ID)
        harness.report_all("passed")
    assert not harness.audits.get_outcomes().penalties
    assert harness.audits.sampler.get_rate(SUBJECT_ID, 1) == ALARM_RATE


@pytest.mark.parametrize(("settings", "expected_steps"), [({}, [0, 3]), ({"sequence_chunk_count": 2}, [0, 1, 2, 3, 4])])
def test_every_node_is_screened_at_least_every_few_steps(settings, expected_steps):
    harness, steps = Harness(screening=True, screen_interval_hops=10**9, audit_rate=0.0, **settings), []
    for step in range(5):
        harness.submit()
        harness.submit()
        steps += [step] * len(harness.report_all("passed"))
        harness.save_step()
    assert steps == expected_steps


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("unmatched_count", "is_sampled", "expected_count"),
    [(0, False, 0), (2, False, 2), (20, False, MAX_OPEN_SCREENS), (2, True, 0)],
)
def test_unmatched_receipt_without_a_check_adds_a_screen(unmatched_count, is_sampled, expected_count, restarts):
    """The node submits only true hops, so the screens of its updates pass."""
    harness = Harness(screening=True, screen_interval_hops=10**9, audit_rate=0.0, max_staleness=2)
    harness.audits.sampler.sample_work = lambda statement, hop_count: is_sampled
    harness.save_step()
    for step in range(4):
        harness.submit()
        for _ in range(unmatched_count * (step == 0)):
            harness.consume_receipt(harness.sign_receipt())
        harness.report_all("passed")
        if restarts:
            harness.restart_member()
        harness.save_step()
    harness.report_all("passed")
    screen_count = 0
    for _ in range(10):
        harness.consume_receipt(harness.sign_receipt())
        screen_count += len(harness.report_all("passed"))
    assert screen_count == expected_count


@pytest.mark.parametrize(("drift", "error", "is_suspect"), [(0.5, 0.7, False), (0.5, 0.9, True), (0.2, 0.6, True)])
def test_alarm_needs_an_error_beyond_the_drift_of_the_other_replicas(drift, error, is_suspect):
    harness = Harness(screening=True, audit_rate=0.0)
    for node_id in range(103, 106):
        harness.submit(node_id)
        harness.report("passed", errors={"screen_activation": drift})
    harness.submit()
    harness.report("failed", errors={"screen_activation": error})
    assert (SUBJECT_ID in harness.audits.excluded_ids) == is_suspect and harness.count_tasks() == 1


@pytest.mark.parametrize(("step_count", "error", "is_suspect"), [(0, 0.8, False), (0, 0.9, True), (12, 0.8, True)])
def test_drift_of_a_large_stage_in_its_first_steps_gets_an_exact_check_without_a_pause(step_count, error, is_suspect):
    harness = Harness(screening=True, audit_rate=0.0, emulated_size_ratio=1e5)
    harness.save_step(step_count)
    harness.submit()
    harness.report("failed", errors={"screen_activation": error})
    assert (SUBJECT_ID in harness.audits.excluded_ids) == is_suspect and harness.count_tasks() == 1


def test_subject_that_serves_only_the_referee_cannot_discredit_its_screener():
    harness = Harness(node_count=4, screening=True, screen_interval_hops=1, audit_rate=0.0)
    for _ in range(10):
        harness.submit()
        assert harness.report("withheld")[0] == 103
        while harness.count_tasks():
            assignment = harness.pop_task()
            harness.report("passed" if assignment[0] == REFEREE_ID else "withheld", assignment)
        harness.save_step()
        harness.offenses.handle_step_saved()
        assert harness.is_allowed("audit", 103)


@pytest.mark.parametrize(("node_count", "expected_ids"), [(1, {SUBJECT_ID}), (6, set())])
def test_alarm_pauses_nobody_while_most_replicas_have_many_unsaved_updates(node_count, expected_ids):
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=0.0)
    for node_id in 5 * list(harness.signers)[:node_count]:
        harness.submit(node_id)
        harness.report_all("passed")
    harness.submit()
    harness.report("failed")
    assert harness.audits.excluded_ids == expected_ids and harness.count_tasks() == 1


@pytest.mark.parametrize(("outcome", "expected_ids"), [("unanswered", {SUBJECT_ID}), ("passed", set())])
def test_silent_subject_is_excluded_once_the_referee_has_repeated_its_screen(harness, outcome, expected_ids):
    harness.submit()
    _, task = harness.report("unanswered")
    assert harness.report(outcome) == (REFEREE_ID, task)
    harness.advance(0)
    assert harness.audits.excluded_ids == expected_ids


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
        harness.offenses.handle_step_saved()
    assert set(harness.stage.state.penalties.nodes) == {103}


def test_subject_keeps_the_evidence_of_a_screen_until_it_passes(harness):
    update = harness.submit()
    assert is_screen_open(harness, update) and update.update_id in harness.get_retention().screened_ids
    assert isinstance(harness.report("passed")[1], ScreenTask)
    assert not (is_screen_open(harness, update) or harness.audits.get_outcomes().checks)


def test_alarm_on_a_consumed_receipt_pauses_its_signer_until_the_referee_has_replayed_it(harness):
    harness.consume_receipt(signed := harness.sign_receipt())
    harness.report("failed")
    assert harness.audits.excluded_ids == {SUBJECT_ID}
    assert harness.report("passed") == (REFEREE_ID, ReceiptTask(1, signed))
    assert not harness.audits.excluded_ids


@pytest.mark.parametrize("outcome", ["unanswered", "withheld", "missing_step", "deferred"])
@pytest.mark.parametrize("referee_outcome", ["unanswered", "withheld", "missing_step"])
def test_screen_that_no_verifier_gets_is_held_as_an_exact_check_across_a_failover(harness, outcome, referee_outcome):
    update = harness.submit()
    _, task = harness.report(outcome)
    assert bool(harness.audits.excluded_ids) == (outcome in ("unanswered", "withheld"))
    assert harness.report(referee_outcome) == (REFEREE_ID, task)
    fail_over(harness)
    assert harness.audits.excluded_ids == {SUBJECT_ID} and harness.get_retention().checked_ids == [update.update_id]
    assert harness.report("passed") == (REFEREE_ID, UpdateTask(1, task.statement))
    assert not harness.audits.excluded_ids


def test_screen_waits_for_a_referee_that_is_unavailable_and_pauses_nobody(harness):
    update = harness.submit()
    for _ in range(10):
        assert isinstance(harness.report("deferred")[1], ScreenTask)
        harness.advance(100)
    assert is_screen_open(harness, update) and not harness.audits.excluded_ids


def test_screen_of_an_absent_node_holds_nothing_and_becomes_a_check_when_it_returns(harness):
    update = harness.submit()
    harness.remove_member()
    harness.report("unanswered")
    harness.advance(100)
    harness.record_outcomes()
    assert not (is_screen_open(harness, update) or harness.get_credit().open_audit_count)
    harness.return_member()
    verifier_id, assignment = harness.pop_task()
    assert (verifier_id, assignment.task_id) == (REFEREE_ID, update.update_id)


def test_alarm_holds_the_escrow_of_a_node_that_has_just_left(harness):
    harness.submit()
    harness.remove_member()
    harness.report("failed")
    harness.record_outcomes()
    assert harness.get_credit().open_audit_count == 1


@pytest.mark.parametrize("outcome", [None, "failed"])
def test_only_the_updates_of_a_disputed_node_wait(outcome):
    """None leaves the subject's screen open."""
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=0.0)
    update = harness.submit()
    if outcome:
        harness.report(outcome)
    consumer_update = harness.submit(103, upstream_id=SUBJECT_ID)
    assert harness.list_admitted() == ([consumer_update] if outcome else [update, consumer_update])


def is_screen_open(harness, update):
    return update.update_id in harness.audits._screens.list_evidence_ids(update.node_id)


@pytest.mark.parametrize(
    ("isolated_ids", "expected_id"), [([104, 105, 106], 103), ([103, 104, 105, 106], REFEREE_ID), ([100], REFEREE_ID)]
)
def test_no_screen_crosses_a_partition_or_stays_within_its_minority(isolated_ids, expected_id):
    harness = Harness(node_count=7, screening=True, screen_interval_hops=1, audit_rate=0.0)
    for node_id in isolated_ids:
        harness.members[node_id].is_isolated = True
    for _ in range(20):
        harness.submit()
        assert harness.report("passed")[0] == expected_id
