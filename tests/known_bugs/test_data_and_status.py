"""Open bugs of the dashboard."""

import pytest

from tests.dashboard.synthetic_run import SyntheticRun


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="dashboard-8: the chart has one count for each step")
def test_worker_chart_shows_an_outage_between_two_steps(tmp_path):
    run = SyntheticRun(tmp_path, stage_count=2, replica_count=8)
    run.keep_replicas([0, 1], 1)
    run.get_status()
    run.observed = {}
    run.save_steps(1)
    assert min(count for _, count in run.get_status().worker_counts) <= 2
