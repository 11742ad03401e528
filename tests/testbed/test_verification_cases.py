"""Cheats that 0.3.0 neither stopped nor noticed, each judged by its outcome."""

from tests.testbed.trust_cases import start_case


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


def test_withholding_the_evidence_of_contributions_costs_the_credit(tmp_path):
    with start_case(tmp_path, "withheld_contribution", {"audit_rate": 0.2}) as case:
        case.wait_for_steps(10)
        (cheater_id,) = case.list_cheater_ids()
        peer_ids = [key for key, node in case.state.nodes.items() if node.stage_index == 1 and key != cheater_id]
        assert case.list_events("cheated")
        assert case.sum_credit([cheater_id]) < case.sum_credit(peer_ids) / len(peer_ids) / 4


def test_copies_of_an_update_do_not_delay_the_flag_of_a_later_forgery(tmp_path):
    with start_case(tmp_path, "audit_flood", stage=0) as case:
        case.wait_for_steps(8)
        forged_steps = {event["saved_step"] for event in case.list_events("cheated") if event["value"]}
        assert case.list_events("cheated")
        assert case.list_cheater_ids()[0] in case.state.flags or not forged_steps


def test_copies_of_saved_updates_are_not_checked_and_do_not_delay_the_end_of_the_run(tmp_path):
    with start_case(tmp_path, "resubmitted_update", {"audit_rate": 1.0}) as case:
        case.wait_for_steps(5)
        (cheater_id,) = case.list_cheater_ids()
        subject_ids = [event["subject_id"] for event in case.list_events("audit_verdict")]
        assert len(case.list_events("cheated")) > 100
        assert subject_ids.count(cheater_id) <= 1.5 * max(map(subject_ids.count, set(subject_ids) - {cheater_id}))
        case.finish_run()


def test_false_alarms_do_not_penalize_honest_auditors(tmp_path):
    run = {"learning_rate": 0.03, "screen_interval_hops": 2}  # Old updates then fail many screens.
    with start_case(tmp_path, "audit_capture", run, replica_count=[3, 6], count=2) as case:
        case.wait_for_steps(18)
        assert case.list_events("cheated")
        assert case.state.penalties.nodes.keys() <= set(case.list_cheater_ids())
