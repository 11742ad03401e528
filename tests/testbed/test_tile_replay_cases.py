"""The replay of every tile, with production processes in virtual time."""

import pytest

from tests.testbed.trust_cases import start_case

RARE_SAMPLES = {"audit_rate": 1e-6, "probation_audit_rate": 1e-6}


@pytest.mark.parametrize("strategy", ["bad_aggregate", "forged_momentum"])
def test_forged_tile_is_never_saved(tmp_path, strategy):
    with start_case(tmp_path, strategy, RARE_SAMPLES) as case:
        tiles = []
        case.oracle.listeners.append(lambda _, records: tiles.extend(records[1].tiles if records else ()))
        case.wait_for_steps(4)
    assert {tile.aggregator_id for tile in tiles}.isdisjoint(case.list_cheater_ids())
    assert list(case.state.flags) == case.list_cheater_ids() and tiles[-1].aggregator_id


@pytest.mark.parametrize("step_count", [1, 5])
def test_optimizer_state_is_on_two_disks_at_its_commit(tmp_path, step_count):
    with start_case(tmp_path, "bad_aggregate", RARE_SAMPLES, start_s=1000.0) as case:
        case.wait_for_steps(step_count)
        for tile in case.state.stages[1].optimizer.tiles:
            pattern = f"optimizer/{tile.state_root.hex()}*"
            assert sum(any(machine.directory.rglob(pattern)) for machine in case.world.workers) >= 2
