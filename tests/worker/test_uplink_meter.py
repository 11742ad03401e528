import pytest

from swarmpipe.worker.uplink_meter import HopShareMeter, PeakRateMeter, UplinkMeter


def test_step_time_omits_the_uploads_of_hops():
    meter = UplinkMeter(step=7, busy_s=40.0)
    assert meter.measure_step_s(7, 45.0, hop_count=10, upload_s=0.2) == 0
    assert meter.measure_step_s(9, 50.0, hop_count=20, upload_s=0.2) == pytest.approx(3.0)


def test_hop_share_follows_the_latest_steps():
    meter = HopShareMeter(now=0.0)
    shares = [meter.measure_share(now, min(now, 100) // 5, upload_s=2.0, step_interval_s=20) for now in range(1, 201)]
    assert shares[99] == pytest.approx(0.4, abs=0.05) and shares[199] < 0.01


def test_peak_rate_ignores_a_short_decrease_and_follows_a_lasting_one():
    meter = PeakRateMeter(decay_s=160)
    rates = [meter.measure_rate(now, rate) for now, rate in ((1, 16.0), (2, 1.0), (3, 16.0), (600, 1.0))]
    assert rates == pytest.approx([16, 16, 16, 1], rel=0.01)
