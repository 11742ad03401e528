"""Cheats that 0.3.0 neither stopped nor noticed, each judged by its outcome."""

import pytest

from swarmpipe.runlog.entries import AuditsRecorded, CheckOpened
from swarmpipe.testbed.cheaters.factory import COMPONENTS
from swarmpipe.testbed.cheaters.withholding import PatternContribution
from tests.testbed.coalitions import WithholdOnlyFromChecks
from tests.testbed.trust_cases import start_case


def compute_mean_peer_credit(case):
    peer_ids = {key for key, node in case.state.nodes.items() if node.stage_index == 1} - set(case.list_cheater_ids())
    return case.sum_credit(peer_ids) / len(peer_ids)


def test_gradient_that_differs_from_the_submitted_one_earns_nothing(tmp_path):
    with start_case(tmp_path, "equivocated_gradient") as case:
        case.wait_for_steps(6)
        assert case.list_events("cheated")
        assert case.sum_credit(case.list_cheater_ids()) == 0


def test_zero_gradients_between_partners_cost_one_of_them_its_credit(tmp_path):
    with start_case(tmp_path, "zero_gradient_pay", stage=0, count=2) as case:
        case.wait_for_steps(8)
        assert case.list_events("cheated")
        assert min(case.sum_credit([node_id]) for node_id in case.list_cheater_ids()) == 0


def test_withholding_from_screens_too_delays_the_forgeries_but_keeps_no_credit(tmp_path):
    """Each unserved screen defers the cheater's updates, so the limit of 10 steps counts those with a forgery."""
    with start_case(tmp_path, "withheld_contribution", {"audit_rate": 0.2}) as case:
        (cheater_id,) = case.list_cheater_ids()
        case.wait_until(lambda: case.state.ledger.get_credit(cheater_id).void, lambda: "void credit")
        assert 0 < len({event["step"] for event in case.list_events("cheated")}) <= 10
        assert case.sum_credit([cheater_id]) < compute_mean_peer_credit(case) / 4


@pytest.mark.parametrize("has_screens", [True, False])
def test_withholding_the_evidence_of_contributions_costs_the_credit(tmp_path, monkeypatch, has_screens):
    monkeypatch.setitem(COMPONENTS, "withheld_contribution", (PatternContribution, WithholdOnlyFromChecks))
    with start_case(tmp_path, "withheld_contribution", {"audit_rate": 0.2, "screening": has_screens}) as case:
        case.wait_for_steps(10)
        (cheater_id,) = case.list_cheater_ids()
        assert case.list_events("cheated")
        assert case.sum_credit([cheater_id]) < compute_mean_peer_credit(case) / 4


def test_withholding_at_the_default_audit_rate_costs_the_earlier_escrow_too(tmp_path):
    """The contributions have the format of `20b`, and the cheater works honestly for 30 s first."""
    run = {"contribution_bits": 1, "whiten_contributions": True, "published_bits": 0.5, "pause_on_divergence": False}
    with start_case(tmp_path, "withheld_contribution", run, replica_count=5, start_s=30) as case:
        (cheater_id,) = case.list_cheater_ids()
        case.wait_until(lambda: case.world.scheduler.now > 28, lambda: "the honest phase")
        escrow = case.state.ledger.get_credit(cheater_id).pending
        assert escrow > compute_mean_peer_credit(case) / 2 and not case.list_events("cheated")
        case.wait_until(lambda: case.state.ledger.get_credit(cheater_id).void >= escrow, lambda: "void credit", 212)
        case.wait_for_steps(5)
        assert case.list_events("cheated")
        assert case.sum_credit([cheater_id]) < compute_mean_peer_credit(case) / 2


def test_copies_of_an_update_do_not_delay_the_flag_of_a_later_forgery(tmp_path):
    with start_case(tmp_path, "audit_flood", stage=0) as case:
        (cheater_id,), open_counts = case.list_cheater_ids(), []
        case.oracle.listeners.append(
            lambda *_: open_counts.append(case.state.ledger.get_credit(cheater_id).open_audit_count)
        )
        case.wait_for_steps(8)
        assert any(event["value"] for event in case.list_events("cheated"))
        assert cheater_id in case.state.flags and max(open_counts) <= 12


def test_copies_of_saved_updates_are_not_checked_and_do_not_delay_the_end_of_the_run(tmp_path):
    with start_case(tmp_path, "resubmitted_update", {"audit_rate": 1.0}) as case:
        (cheater_id,), paid_sequences = case.list_cheater_ids(), set()

        def collect_sequences(entry, records):
            """A saved update pays its node, and a check of one pays its auditors."""
            for item in [entry] if isinstance(entry, AuditsRecorded) else records:
                checks = (event for event in item.audits.checks if isinstance(event, CheckOpened))
                paid_sequences.update(event.sequence for event in checks if event.node_id == cheater_id)
            for work in (work for record in records for work in record.work if work.node_id == cheater_id):
                paid_sequences.update(update.sequence for update in work.updates)

        case.oracle.listeners.append(collect_sequences)
        case.wait_for_steps(5)
        subject_ids = [event["subject_id"] for event in case.list_events("audit_verdict")]
        assert len(case.list_events("cheated")) > 100
        assert subject_ids.count(cheater_id) <= 1.5 * max(map(subject_ids.count, set(subject_ids) - {cheater_id}))
        case.finish_run()
        computed = {event["sequence"] for event in case.list_events("update_lodged") if event["node_id"] == cheater_id}
        assert set() < paid_sequences - {-1} <= computed


def test_false_alarms_do_not_penalize_honest_auditors(tmp_path):
    run = {"learning_rate": 0.03, "screen_interval_hops": 2}  # Old updates then fail many screens.
    with start_case(tmp_path, "audit_capture", run, replica_count=[3, 6], count=2) as case:
        case.wait_for_steps(18)
        assert case.list_events("cheated")
        assert case.state.penalties.nodes.keys() <= set(case.list_cheater_ids())
