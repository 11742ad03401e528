import json
from unittest.mock import Mock

import pytest

from swarmpipe.checker.findings import Findings
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.simulation.outcomes import Outcome, _count_honest_hops, check_damage, create_control
from swarmpipe.testbed.simulation.run import Simulation
from tests.testbed.trust_cases import start_case


def create_outcome(goodput, loss_excess):
    return Outcome(goodput, [(tokens, 5 - tokens / 50 + loss_excess) for tokens in range(0, goodput + 1, 2)], 0, 0)


@pytest.mark.parametrize(
    ("goodput", "loss_excess", "expected"), [(90, 0.01, None), (80, 0.0, "goodput is 80%"), (90, 0.1, "0.100 above")]
)
def test_loss_is_compared_at_equal_tokens(goodput, loss_excess, expected):
    check_damage(create_outcome(goodput, loss_excess), create_outcome(100, 0.0), findings := Findings())
    assert [expected in line for line in findings.list_violations()] == [True] * bool(expected)


def test_unchecked_forger_is_paid_for_no_honest_hop_and_is_absent_from_the_control(tmp_path):
    with start_case(tmp_path, "scaled_activation", {"audit_rate": 0.0, "screening": False}, stage=0) as case:
        case.wait_for_steps(2)
        outcome = case.meter.measure_outcome()
    assert outcome.cheater_credit > 0 and outcome.fair_credit < outcome.cheater_credit / 2
    (directory := tmp_path / "control").mkdir()
    control = Simulation(create_control(case.settings), directory)
    with control.enter_environment():
        control.start_swarm()
        control.wait_until(lambda: control.oracle.step >= 2, lambda: "step 2")
        outcome = control.meter.measure_outcome()
    assert outcome.goodput > 0 == outcome.cheater_credit


def test_true_hop_of_a_forged_update_counts_as_honest_once_a_true_update_repeats_it(tmp_path):
    events = [
        *({"event": "backward", "batch_id": batch_id} for batch_id in (1, 2)),
        {"event": "cheated", "value": "update", "sequence": 7},
        {"event": "update_lodged", "sequence": 7, "batch_ids": [1, 2, 3]},
        {"event": "update_lodged", "sequence": 8, "batch_ids": [2]},
    ]
    lines = [json.dumps(event | {"time": 0.0, "node_id": 100}) + "\n" for event in events]
    (tmp_path / EVENTS_FILE_NAME).write_text("".join(lines))
    assert _count_honest_hops(Mock(directory=tmp_path)) == 1
