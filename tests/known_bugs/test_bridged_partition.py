"""A partition among workers whose sides have three hosts only with the replica that reaches both."""

import pytest

from tests.testbed.test_bridged_partition import MAX_SAVE_DELAY_S, measure_save_delays


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="replay-4: two unreachable replicas isolate nobody")
def test_steps_recover_from_a_bridged_partition_of_five_replicas(tmp_path):
    assert sum(measure_save_delays(tmp_path, 2, 1, 70.0)[-5:]) <= MAX_SAVE_DELAY_S
