import pytest

from swarmpipe.checker.findings import Findings
from swarmpipe.testbed.simulation.outcomes import Outcome, check_damage, create_control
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
