"""Damage that cheaters can still cause through suspicions."""

import pytest

from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings
from tests.verification.audit_harness import SUBJECT_ID, Harness

CONSUMER_ID = 103


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="damage-2: a false alarm can outlast an update")
def test_update_is_saved_although_a_false_alarm_is_refuted_after_its_last_cutoff():
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=0.0, max_staleness=2)
    harness.submit(CONSUMER_ID, upstream_id=SUBJECT_ID)
    harness.report("passed")
    harness.submit()
    harness.report("failed")
    harness.save_step(3)
    harness.report_all("passed")
    harness.save_step()
    assert harness.stage.state.ledger.get_balance(CONSUMER_ID).update_count == 1


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="damage-2: a short run can exceed the loss bound")
def test_cheater_that_restarts_at_its_checks_stays_within_the_loss_bound():
    with create_pool(1) as pool:
        outcome = pool.apply(try_simulation, [sample_settings(9500031)])
    if isinstance(outcome, str) and "the loss at equal tokens" not in outcome:
        pytest.fail(outcome)
    assert not isinstance(outcome, str)
