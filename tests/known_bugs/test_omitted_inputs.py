"""The sum of a tile is true for any subset of its inputs, and the optimizer normalizes it."""

import pytest

from tests.testbed.test_tile_replay_cases import RARE_SAMPLES, SKETCHES, record_tiles
from tests.testbed.trust_cases import start_case


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="an aggregator is only suspended for omitted inputs")
def test_tile_with_only_its_aggregators_input_is_not_saved(tmp_path):
    with start_case(tmp_path, "sole_input", RARE_SAMPLES | SKETCHES, [3, 6]) as case:
        case.wait_for_steps(1)
        tiles = record_tiles(case)
        case.wait_for_steps(2)
        assert case.list_events("cheated")
    assert {tile.aggregator_id for tile in tiles}.isdisjoint(case.list_cheater_ids())
