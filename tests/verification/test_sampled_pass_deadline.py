"""Under one supervisor, only counted time ends the check of a sampled pass, whatever the steps are."""

import pytest
from msgspec.structs import replace

from tests.verification.audit_harness import SUBJECT_ID
from tests.verification.test_routine_checks import open_paid_pass_check


@pytest.mark.parametrize("cause", ["longer steps", "referee outage"])
def test_sampled_pass_waits_for_an_absent_node_until_the_deadline(cause):
    harness = open_paid_pass_check("sample")
    stage = harness.stage
    del stage.members[SUBJECT_ID]
    stage.is_referee_available = False
    harness.save_step(20 if cause == "longer steps" else 1001)
    stage.is_referee_available = True
    if cause == "longer steps":
        stage.state.last_saved = replace(stage.state.last_saved, step_interval_s=100.0)
    harness.advance(999)
    assert harness.list_outcomes() == []
    harness.advance(2)
    harness.record_outcomes()
    assert harness.get_credit().void == 1
