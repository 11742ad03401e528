import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.config.uplinks import Uplink
from swarmpipe.model.layout import create_layout, get_published_size
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.optimization.tile_loads import get_duty_ratio, list_load_shares

LAYOUT = create_layout(create_config({"model": "20b", "stage_count": 24}), 1)


def list_load_ratios(uplinks):
    return [share * len(uplinks) for share in list_load_shares(uplinks, get_duty_ratio(LAYOUT, len(uplinks)))]


def test_uploads_of_a_wide_stage_end_at_the_same_time():
    uplinks = [Uplink(5e6, 0.5)] * 100 + [Uplink(5e6, 0.48)] * 10 + [Uplink(5e6, 0.3)] * 50
    ratios = list_load_ratios(uplinks)
    durations = [
        (get_contribution_size(LAYOUT) + ratio * get_published_size(LAYOUT)) / uplink.spare_rate
        for ratio, uplink in zip(ratios, uplinks, strict=True)
    ]
    assert durations[0] == pytest.approx(durations[100], rel=0.002) and durations[-1] < durations[0]
    assert ratios[0] < 0.85 and ratios[-1] == pytest.approx(0.7 / 0.5, rel=0.05)


def test_equal_uplinks_get_equal_loads():
    assert list_load_ratios([Uplink(5e6, 0.5)] * 160) == pytest.approx([1.0] * 160)


@pytest.mark.parametrize("liar_count", [1, 8, 70])
@pytest.mark.parametrize("report", [Uplink(1e15), Uplink(1e-9, 1.0), Uplink(5e6, 1.0)])
def test_false_reports_leave_every_load_within_its_bounds(liar_count, report):
    ratios = list_load_ratios([report] * liar_count + [Uplink(5e6, 0.5)] * (160 - liar_count))
    assert min(ratios) >= 0.4 and max(ratios) <= 2.0 + 1e-9


def test_loads_of_a_narrow_stage_ignore_the_hops_since_states_are_expensive_to_move():
    assert list_load_ratios([Uplink(5e6, 0.5)] * 4 + [Uplink(5e6, 0.1)] * 2) == pytest.approx([1.0] * 6)
