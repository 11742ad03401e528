"""The time for which a first-stage replica asks each cutoff to wait."""

import pytest

from swarmpipe.worker.pipeline.feeder import ReturnDelay
from tests.worker.pipeline_network import Network


@pytest.mark.parametrize(("remaining_s", "expected_s"), [(0.0, 5.5), (0.4, 2.0), (2.4, 3.0), (5.0, 5.5)])
def test_slow_microbatch_delays_the_cutoff_only_as_far_as_gradients_return_after_commits(
    tmp_path, remaining_s, expected_s
):
    feeder = Network(tmp_path, [1, 1], 1).nodes[100].machine.feeder
    feeder._return_delays.extend([*[ReturnDelay(0, 2.0, False, 0.0)] * 20, ReturnDelay(0, 5.5, False, remaining_s)])
    assert feeder.return_s == pytest.approx(expected_s)
