"""Open bugs of datasets, of retention and of the dashboard."""

import pytest

from tests.dashboard.synthetic_run import SyntheticRun
from tests.data.test_shared_documents import assert_report_documents_unused


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="client-5: multiline documents in bytes are not compared")
def test_mix_does_not_train_on_the_report_documents_of_another_dataset(tmp_path):
    assert_report_documents_unused(tmp_path, b"title\ndocument %d\n")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="dashboard-8: the chart has one count for each step")
def test_worker_chart_shows_an_outage_between_two_steps(tmp_path):
    run = SyntheticRun(tmp_path, stage_count=2, replica_count=8)
    run.keep_replicas([0, 1], 1)
    run.get_status()
    run.observed = {}
    run.save_steps(1)
    assert min(count for _, count in run.get_status().worker_counts) <= 2
