"""Attacks on the verification of tiles, by someone who did not design it; journal/tile-attacks.md."""

import itertools

import pytest

from swarmpipe.coordinator.leader.commit_rule import can_commit
from swarmpipe.protocol.contact import FIRST_WORKER_ID
from swarmpipe.testbed.cheaters.standing_auditors import DecoyWithdrawal
from tests.testbed.test_tile_replay_cases import RARE_SAMPLES, SKETCHES
from tests.testbed.trust_cases import start_case

STANDING_AUDITORS = RARE_SAMPLES | {"tile_rows": 8, "state_backup_steps": 4, "learning_rate": 1e-6}


def test_honest_aggregator_serves_its_second_proof_of_the_same_inputs(tmp_path, monkeypatch):
    """The evidence of the first round is still stored during the repetition, as it is while a tile is checked."""
    monkeypatch.setattr("swarmpipe.coordinator.audit.scheduler.MAX_ABANDONED_ROUNDS", 0)
    monkeypatch.setattr(  # The flag must precede the commit, or nothing is repeated.
        "swarmpipe.coordinator.leader.decisions.can_commit",
        lambda state, prepared: can_commit(state, prepared) and (state.step < 0 or bool(state.flags)),
    )
    repetition_count = 0
    for seed in range(1, 4):
        (directory := tmp_path / str(seed)).mkdir()
        with start_case(directory, "unpaid_bad_aggregate", RARE_SAMPLES | SKETCHES, [3, 7], seed) as case:
            case.wait_for_steps(2)
            rejected_ids = {key for event in case.list_events("tiles_rejected") for key in event["aggregator_ids"]}
        assert rejected_ids == set(case.state.flags) == set(case.list_cheater_ids())
        repetition_count += case.oracle.entry_counts["RoundsRepeated"]
    assert repetition_count


@pytest.mark.parametrize("seed", [2, 3])
def test_pair_that_withdraws_a_forged_tile_from_a_new_auditor_is_flagged_or_forfeits(tmp_path, monkeypatch, seed):
    exposed_ids, serve_tile = set(), DecoyWithdrawal.serve_tile

    def record_exposure(self, tile_index, requester_id):
        is_forged = (tile_index, self.round_step) == (self.forged_index, self.averager.forged_step)
        if is_forged and requester_id >= FIRST_WORKER_ID and requester_id not in self.plan.get_partner_ids():
            exposed_ids.add(self.context.node_id)
        return serve_tile(self, tile_index, requester_id)

    monkeypatch.setattr(DecoyWithdrawal, "serve_tile", record_exposure)
    for run_seed in itertools.count(seed, 2):  # The check of another withdrawn tile can flag the pair first.
        (directory := tmp_path / str(run_seed)).mkdir()
        with start_case(directory, "standing_auditor_forgery", STANDING_AUDITORS, [3, 6], run_seed, count=2) as case:
            case.wait_until(lambda: exposed_ids or case.state.flags, lambda: "an honest auditor of a forged tile")
            if subject_ids := set(exposed_ids):
                case.wait_for_steps(2)
                break
            assert case.state.flags.keys() <= set(case.list_cheater_ids())
    assert subject_ids
    assert subject_ids <= {*case.state.flags, *(item["subject_id"] for item in case.list_events("audit_forfeited"))}


def test_pair_cannot_delay_most_saves_with_late_passes(tmp_path):
    with start_case(tmp_path, "late_partner_pass", STANDING_AUDITORS, [3, 6], count=2) as case:
        case.wait_until(lambda: case.list_events("cheated"), lambda: "a late pass")
        case.wait_for_steps(step_count := 12)
        assert len({event["step"] for event in case.list_events("cheated")}) <= step_count / 2


def test_tile_with_only_its_aggregators_input_is_not_saved(tmp_path):
    with start_case(tmp_path, "sole_input", RARE_SAMPLES | SKETCHES, [3, 6]) as case:
        records = []
        case.oracle.listeners.append(lambda _, saved: records.extend(saved[1:] if saved else ()))
        case.wait_for_steps(4)
    forged_steps = {event["step"] for event in case.list_events("cheated")}
    aggregator_ids = {tile.aggregator_id for record in records if record.step in forged_steps for tile in record.tiles}
    assert aggregator_ids and aggregator_ids.isdisjoint(case.list_cheater_ids())
