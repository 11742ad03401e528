"""A gradient that its receiver rejects is compared with the one that its signer submits."""

from tests.testbed.trust_cases import start_case


def test_false_path_node_is_penalized_within_four_steps(tmp_path):
    with start_case(tmp_path, "unknown_path_node", {"stage_count": 3}, start_s=8.0) as case:
        (cheater_id,) = case.list_cheater_ids()
        case.wait_until(lambda: case.list_events("cheated"), lambda: "a false path")
        case.wait_for_steps(4)
        assert {(event["offender_id"], event["kind"]) for event in case.list_events("offense_recorded")} >= {
            (cheater_id, "proven")
        }
