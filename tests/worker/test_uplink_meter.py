import pytest

from swarmpipe.worker.uplink_meter import HopShareMeter, UplinkMeter


def test_step_time_omits_the_uploads_of_hops():
    meter = UplinkMeter(step=7, busy_s=40.0)
    assert meter.measure_step_s(7, 45.0, hop_count=10, upload_s=0.2) == 0
    assert meter.measure_step_s(9, 50.0, hop_count=20, upload_s=0.2) == pytest.approx(3.0)


def test_hop_share_follows_the_latest_steps():
    meter = HopShareMeter(now=0.0)
    shares = [meter.measure_share(now, min(now, 100) // 5, upload_s=2.0, step_interval_s=20) for now in range(1, 201)]
    assert shares[99] == pytest.approx(0.4, abs=0.05) and shares[199] < 0.01
