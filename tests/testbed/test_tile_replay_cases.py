"""The replay of every tile, with production processes in virtual time."""

import pytest

from swarmpipe.testbed.simulation.environment import replace_environment
from swarmpipe.verification.evidence import replay_evidence
from tests.testbed.test_stored_evidence import write_evidence
from tests.testbed.trust_cases import start_case

RARE_SAMPLES = {"audit_rate": 1e-6, "probation_audit_rate": 1e-6}
SKETCHES = {"emulated_size_ratio": 1e4, "contribution_bits": 8}


def record_tiles(case):
    tiles = []
    case.oracle.listeners.append(lambda _, records: tiles.extend(records[1].tiles if records else ()))
    return tiles


@pytest.mark.parametrize(
    ("strategy", "run"),
    [(strategy, run) for strategy in ("bad_aggregate", "forged_momentum") for run in ({}, SKETCHES)]
    + [("forged_sum", SKETCHES)],
)
def test_forged_tile_is_never_saved(tmp_path, strategy, run):
    with start_case(tmp_path, strategy, RARE_SAMPLES | run, replica_count=[3, 6] if run else 4) as case:
        tiles = record_tiles(case)
        case.wait_for_steps(4)
        assert case.list_events("cheated") and bool(case.world.network.message_counts["TilesProven"]) == bool(run)
    assert {tile.aggregator_id for tile in tiles}.isdisjoint(case.list_cheater_ids())
    assert list(case.state.flags) == case.list_cheater_ids() and tiles[-1].aggregator_id
    path = write_evidence(tmp_path, *case.state.flags.values())
    with replace_environment(case.world):  # It has the simulator's signatures.
        assert replay_evidence(path).is_confirmed


@pytest.mark.parametrize("step_count", [1, 5])
def test_optimizer_state_is_on_two_disks_at_its_commit(tmp_path, step_count):
    with start_case(tmp_path, "bad_aggregate", RARE_SAMPLES, start_s=1000.0) as case:
        case.wait_for_steps(step_count)
        for tile in case.state.stages[1].optimizer.tiles:
            pattern = f"optimizer/{tile.state_root.hex()}*"
            assert sum(any(machine.directory.rglob(pattern)) for machine in case.world.workers) >= 2


@pytest.mark.parametrize(("strategy", "is_flagged"), [("false_sketch", True), ("withheld_sketch", False)])
def test_contributor_frames_no_aggregator_and_costs_no_tile(tmp_path, strategy, is_flagged):
    with start_case(tmp_path, strategy, RARE_SAMPLES | SKETCHES, replica_count=[3, 6]) as case:
        tiles = record_tiles(case)
        case.wait_for_steps(5)
        assert case.list_events("cheated") and not case.list_events("tiles_rejected")
    assert all(tile.aggregator_id for tile in tiles) and list(case.state.flags) == is_flagged * case.list_cheater_ids()


@pytest.mark.parametrize("audit_rate", [1e-6, 1.0])
def test_forgery_within_the_bound_is_found_only_by_the_check_of_a_contribution(tmp_path, monkeypatch, audit_rate):
    """No sum is exact here, since that would find it first."""
    monkeypatch.setattr("swarmpipe.audit.sampling.Sampler.sample_exact_tile", lambda *_: None)
    run = SKETCHES | {"audit_rate": audit_rate, "probation_audit_rate": audit_rate, "learning_rate": 1e-6}
    with start_case(tmp_path, "sketch_collusion", run, replica_count=[3, 7], count=2) as case:
        case.wait_for_steps(6)
        assert case.list_events("cheated") and not case.list_events("tiles_rejected")
    assert bool(case.state.flags) == (audit_rate == 1) and set(case.state.flags) <= set(case.list_cheater_ids())
    assert all("sketch of the contribution" in flag.reason for flag in case.state.flags.values())
