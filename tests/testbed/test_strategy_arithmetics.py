"""A strategy that crashes, or changes no bit, in one arithmetic tests nothing there."""

import pytest

from swarmpipe.testbed.cheaters.factory import COMPONENTS
from swarmpipe.testbed.cheaters.names import get_eligible_stages
from swarmpipe.worker.pipeline.trainer import Trainer
from tests.testbed.trust_cases import start_case
from tests.verification.miniature import Miniature

STRATEGIES_OF_SEVERAL_STEPS = (
    "stale_weights",
    "memory_fault",
    "returning_cheater",
    "padded_update",
    "pruned_weights_step",
)
STRATEGIES_WITH_PARTNER = {"zero_gradient_pay"}  # See tests/verification/test_gradient_dither.py.
FORGERS = {
    trainer_class: strategy
    for strategy, (trainer_class, *_) in reversed(COMPONENTS.items())
    if issubclass(trainer_class, Trainer) and trainer_class.forged_value and not trainer_class.is_deferred
}


@pytest.mark.parametrize("arithmetic", ["fp32", "bf16", "int8"])
@pytest.mark.parametrize(
    "strategy", sorted(set(FORGERS.values()) - set(STRATEGIES_OF_SEVERAL_STEPS) - STRATEGIES_WITH_PARTNER)
)
def test_forged_update_fails_its_audit(tmp_path, strategy, arithmetic):
    stage_index = get_eligible_stages(strategy, 3)[-1]
    swarm = Miniature(tmp_path, {stage_index: strategy}, precision=arithmetic, sequence_length=64)
    assert swarm.verify_update(stage_index, swarm.create_updates()[stage_index]).outcome == "failed"


@pytest.mark.parametrize("strategy", ["stale_weights", "memory_fault"])
def test_strategy_that_reads_the_executor_or_the_sums_is_flagged_in_int8(tmp_path, strategy):
    with start_case(tmp_path, strategy, {"arithmetic": "int8", "audit_rate": 1.0}) as case:
        case.wait_for_flag()
        assert case.state.flags.keys() == set(case.list_cheater_ids())
