"""An open bug of a volunteer's monthly cap on traffic."""

import pytest

from tests.volunteer.test_daily_allowance import measure_session_traffic


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="edge-8: a first download extends its session 20-fold")
def test_download_that_never_completes_leaves_half_of_a_small_monthly_cap(tmp_path, monkeypatch):
    assert measure_session_traffic(tmp_path, monkeypatch, "downloading", download_count=20) < 31 / 2
