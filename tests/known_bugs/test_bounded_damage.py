"""Open violations of rule 3."""

import pytest

from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings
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
@pytest.mark.parametrize("seed", [9300031, 9300351])
def test_cheater_that_leaves_its_checks_open_stays_within_the_loss_bound(seed):
    with create_pool(1) as pool:
        outcome = pool.apply(try_simulation, [sample_settings(seed)])
    if isinstance(outcome, str) and "the loss at equal tokens" not in outcome:
        pytest.fail(outcome)
    assert not isinstance(outcome, str)
