"""A sample of the sketched sums is compared exactly, with production processes in virtual time."""

from swarmpipe.testbed.simulation.environment import replace_environment
from swarmpipe.verification.evidence import replay_evidence
from tests.testbed.test_stored_evidence import write_evidence
from tests.testbed.test_tile_replay_cases import SKETCHES, record_tiles
from tests.testbed.trust_cases import start_case


def test_shift_within_the_tolerance_is_flagged_with_evidence(tmp_path):
    with start_case(tmp_path, "tolerated_shift", SKETCHES | {"audit_rate": 0.2, "tile_rows": 8}, [3, 6]) as case:
        case.wait_for_flag()
    assert list(case.state.flags) == case.list_cheater_ids()
    path = write_evidence(tmp_path, *case.state.flags.values())
    with replace_environment(case.world):  # It has the simulator's signatures.
        assert replay_evidence(path).is_confirmed


def test_honest_aggregators_pass_their_exact_sums_and_lose_no_tile(tmp_path):
    with start_case(tmp_path, "tolerated_shift", SKETCHES | {"audit_rate": 1.0}, [3, 6], start_s=1000.0) as case:
        tiles = record_tiles(case)
        case.wait_for_steps(4)
        assert not (case.list_events("tiles_rejected") or case.list_events("offense_recorded"))
    assert case.world.network.message_counts["TilesProven"] and all(tile.aggregator_id for tile in tiles)
