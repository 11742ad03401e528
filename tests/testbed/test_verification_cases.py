"""Cheats that 0.3.0 neither stopped nor noticed, each judged by its outcome."""

from tests.testbed.trust_cases import start_case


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
