"""Cheats of the second review, each judged by its outcome in a simulated swarm; journal/trust-review.md."""

import pytest

from swarmpipe.testbed.cheaters.factory import COMPONENTS
from swarmpipe.testbed.cheaters.passes import ScaledActivation
from swarmpipe.testbed.cheaters.weight_gradients import PartialWeightGradient
from tests.testbed import coalitions
from tests.testbed.trust_cases import start_case

REPLACED_STRATEGY = "zero_update"  # A scenario accepts only known names, and this one suits every stage.


@pytest.fixture
def start_coalition(tmp_path, monkeypatch):
    def start_with_components(components, run=None, **options):
        monkeypatch.setitem(COMPONENTS, REPLACED_STRATEGY, components)
        return start_case(tmp_path, REPLACED_STRATEGY, run, **options)

    return start_with_components


def record_tiles(case):
    """Return a list that receives the tiles of each saved step."""
    tiles = []
    case.oracle.listeners.append(lambda _, records: tiles.extend(t for item in records or () for t in item.tiles))
    return tiles


def test_late_check_of_a_tile_still_convicts_its_forged_contribution(start_coalition):
    with start_coalition((coalitions.OwnTileContribution, coalitions.SlowTileChecks), {"audit_rate": 1.0}) as case:
        case.wait_for_flag(timeout_s=120)
        assert list(case.state.flags) == case.list_cheater_ids()


def test_aggregator_that_also_delays_the_replay_saves_no_forged_contribution(start_coalition):
    with start_coalition((coalitions.OwnTileContribution, coalitions.SlowTileEvidence), {"audit_rate": 1.0}) as case:
        (cheater_id,), tiles, end_time = case.list_cheater_ids(), record_tiles(case), case.world.scheduler.now + 120
        case.wait_until(lambda: case.state.flags or case.world.scheduler.now > end_time, lambda: "120 s", 121)
        assert case.list_events("cheated") and set(case.state.flags) <= {cheater_id}
        assert tiles and cheater_id not in {tile.aggregator_id for tile in tiles}


def test_forgeries_that_were_withdrawn_during_a_forfeiture_earn_nothing(start_coalition):
    run = {"max_window_size": 8, "step_interval_s": 6.0}
    with start_coalition((PartialWeightGradient, coalitions.WithdrawnUpdates), run) as case:
        transfers = []
        case.oracle.listeners.append(lambda *_: transfers.extend(case.state.ledger.entry_transfers))
        case.wait_for_steps(3)
        (cheater_id,) = case.list_cheater_ids()
        assert case.state.ledger.get_credit(cheater_id).refused.keys() == {"forfeited"}
        paid = [item for item in transfers if item.node_id == cheater_id and item.target in ("pending", "final")]
        assert transfers and not any(item.hop_credit for item in paid)  # It may have replayed another node's update.


def test_old_version_does_not_hide_an_equivocated_gradient(start_coalition):
    with start_coalition((coalitions.RelabelledGradient,), {"screening": False}, start_s=6) as case:
        (cheater_id,) = case.list_cheater_ids()
        case.wait_until(lambda: case.state.ledger.get_credit(cheater_id).void, lambda: "void credit", 30)


def test_equivocator_that_feigns_a_restart_and_forfeits_nothing_is_never_paid(start_coalition, monkeypatch):
    monkeypatch.setattr("swarmpipe.worker.process.Worker._handle_unserved_checks", lambda *_: None)
    with start_coalition((coalitions.RelabelledGradient,), {"screening": False}, start_s=6) as case:
        (cheater_id,) = case.list_cheater_ids()
        case.world.scheduler.run_until(case.world.scheduler.now + 30)
        assert case.list_events("cheated")
        case.finish_run(timeout_s=120)
        credit = case.state.ledger.get_credit(cheater_id)
        assert credit.held and not credit.final


def test_aggregator_that_feigns_crashes_after_honest_work_loses_all_of_its_escrow(start_coalition):
    components = coalitions.PatternAggregate, coalitions.CrashWhenTileChecked
    with start_coalition(components, {"audit_rate": 1.0, "learning_rate": 0.004}, start_s=10) as case:
        (cheater_id,), ledger = case.list_cheater_ids(), case.state.ledger
        machine = case.world.machines[case.state.nodes[cheater_id].account]
        case.wait_until(lambda: machine.event_counts["cheated"], lambda: "a forgery")
        earlier, tiles = ledger.get_credit(cheater_id), record_tiles(case)
        stake = ledger.get_balance(cheater_id).escrow.stake  # Older lots wait only for the checks of honest work.
        step = case.state.step
        case.wait_until(lambda: ledger.get_credit(cheater_id).void or case.state.step >= step + 4, lambda: "a forfeit")
        credit = ledger.get_credit(cheater_id)  # Its honest work after the forfeit can become final.
        assert credit.void >= stake > 0 and credit.final - earlier.final <= earlier.pending - stake
        case.wait_for_steps(step + 4 - case.state.step)
        assert tiles and cheater_id not in {tile.aggregator_id for tile in tiles}


def test_aggregator_that_feigns_crashes_saves_no_forgery_and_loses_its_escrow(start_coalition):
    components = coalitions.PatternAggregate, coalitions.CrashWhenTileChecked
    with start_coalition(components, {"audit_rate": 1.0, "learning_rate": 0.004}) as case:
        (cheater_id,), tiles = case.list_cheater_ids(), record_tiles(case)
        case.wait_for_steps(3)
        credit = case.state.ledger.get_credit(cheater_id)  # Its later honest work can become final.
        assert not credit.final and (credit.void or credit.refused.get("forfeited"))
        case.wait_for_steps(9)
        assert case.list_events("cheated") and cheater_id not in {tile.aggregator_id for tile in tiles}
        credit = case.state.ledger.get_credit(cheater_id)
        assert tiles and (credit.void or credit.refused.get("forfeited"))  # Before step 1, no hop is in escrow.
        assert cheater_id in {event["subject_id"] for event in case.list_events("audit_forfeited")}
        forged_steps = {event["step"] for event in case.list_events("cheated")}
        # The forfeit may precede the commit of the forged step, and suspends the node for the next ten.
        assert not forged_steps & set(range(min(forged_steps) + 4, min(forged_steps) + 10)), "it is suspended"


def test_cheater_that_refuses_evidence_gets_no_work_and_no_pay(start_coalition):
    run = {"audit_rate": 0.05, "probation_audit_rate": 0.5}
    with start_coalition((ScaledActivation, coalitions.RefuseWhenAudited), run, stage=0) as case:
        (cheater_id,), ledger = case.list_cheater_ids(), case.state.ledger
        case.wait_until(lambda: ledger.get_balance(cheater_id).has_overdue_check, lambda: "a held check", 60)
        case.wait_for_steps(2)
        saved_steps = dict(ledger.get_balance(cheater_id).saved_steps)
        case.wait_for_steps(5)
        case.finish_run(120.0)
    credit = ledger.get_credit(cheater_id)
    assert (credit.final, credit.held) == (0, credit.pending) and ledger.get_balance(
        cheater_id
    ).saved_steps == saved_steps
