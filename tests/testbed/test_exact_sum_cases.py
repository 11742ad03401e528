"""A sample of the sketched sums is compared exactly, with production processes in virtual time."""

from swarmpipe.testbed.simulation.environment import replace_environment
from swarmpipe.verification.evidence import replay_evidence
from tests.testbed.test_stored_evidence import write_evidence
from tests.testbed.test_tile_replay_cases import SKETCHES, record_tiles
from tests.testbed.trust_cases import start_case


def record_stage_records(case):
    """Return a list that receives every saved record of stage 1."""
    records = []
    case.oracle.listeners.append(lambda _, saved: records.extend(item for item in saved if item.stage_index == 1))
    return records


def test_aggregator_that_shifts_its_sums_is_flagged_or_omitted(tmp_path):
    with start_case(tmp_path, "tolerated_shift", SKETCHES | {"audit_rate": 1.0}, [3, 6]) as case:
        records = record_stage_records(case)
        case.wait_for_steps(6)
        forged_steps = {event["step"] for event in case.list_events("cheated")}
    assert forged_steps
    aggregator_ids = {tile.aggregator_id for record in records if record.step in forged_steps for tile in record.tiles}
    assert case.state.flags or aggregator_ids.isdisjoint(case.list_cheater_ids())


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
