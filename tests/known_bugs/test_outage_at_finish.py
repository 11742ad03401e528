"""An outage of the lab that outlasts the settlement's wait for the last updates."""

import pytest

from tests.testbed.test_last_update_cases import assert_latest_updates_checked_after_outage


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="route-1: a stage without members waits only briefly")
def test_latest_updates_are_checked_if_training_ends_during_a_long_outage_of_the_lab(tmp_path):
    assert_latest_updates_checked_after_outage(tmp_path, 20.0)
