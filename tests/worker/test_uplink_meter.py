import pytest

from swarmpipe.worker.uplink_meter import UplinkMeter


def test_utilization_is_the_share_of_time_that_the_uplink_is_busy():
    meter = UplinkMeter(now=100.0, busy_s=40.0)
    assert meter.sample_utilization(100.0, 40.0) == 0
    assert meter.sample_utilization(102.0, 41.0) == pytest.approx(0.5)
    assert meter.sample_utilization(103.0, 50.0) == 1, "PipelineReport.utilization is at most 1"
