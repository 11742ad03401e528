import pytest

from swarmpipe.worker.uplink_meter import UplinkMeter


def test_step_time_omits_the_uploads_of_hops():
    meter = UplinkMeter(step=7, busy_s=40.0)
    assert meter.measure_step_s(7, 45.0, hop_count=10, upload_s=0.2) == 0
    assert meter.measure_step_s(9, 50.0, hop_count=20, upload_s=0.2) == pytest.approx(3.0)
