"""Open violations of rule 3."""

import pytest

from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings
from tests.coordinator.scripted_stage import ScriptedStage
from tests.verification.audit_harness import SUBJECT_ID, Harness

REASON = "damage-2: an update that awaits a suspect's verdict blocks its worker's later updates"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason=REASON)
def test_silent_suspect_delays_no_update_that_is_independent_of_it():
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=0.0)
    updates = [harness.submit(103, upstream_id=node_id) for node_id in (SUBJECT_ID, None)]
    harness.report_all("passed")
    harness.submit()
    harness.report_all("unanswered")
    harness.record_outcomes()
    assert harness.list_admitted() == updates[1:]


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=False, reason=REASON)
@pytest.mark.parametrize("seed", [9300031, 9300351, 9400767])
def test_cheater_that_leaves_its_checks_open_stays_within_the_loss_bound(seed):
    with create_pool(1) as pool:
        outcome = pool.apply(try_simulation, [sample_settings(seed)])
    if isinstance(outcome, str) and "the loss at equal tokens" not in outcome:
        pytest.fail(outcome)
    assert not isinstance(outcome, str)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="seeds-2: only a screen's timeout ends the record's wait")
def test_open_screen_delays_no_record_beyond_the_round_timeout():
    """The screen stays open throughout: its timeout grows with step_interval_s, and the round timeout does not."""
    stage = ScriptedStage()
    stage.save_steps(3)
    stage.supervisor.admission._is_last_cutoff = lambda member: member.node_id == 100
    stage.supervisor.audits.is_screen_open = lambda update: update.node_id == 100
    stage.supervisor.audits.is_screen_running = stage.supervisor.audits.is_screen_open
    assert stage.prepare_record(timeout_s=2.0) or stage.prepare_record(stage.supervisor.round.plan.schedule.timeout_s)
