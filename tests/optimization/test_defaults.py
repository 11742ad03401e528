import pytest

from swarmpipe.config.run import create_config
from swarmpipe.runtime.errors import UserError


@pytest.mark.parametrize(("stage_count", "expected_bits"), [(2, 4.5), (6, 4.5), (7, 5.5), (12, 5.5), (24, 6.5)])
def test_default_activation_bits_follow_the_stage_count(stage_count, expected_bits):
    assert create_config({"model": "small", "stage_count": stage_count}).activation_bits == expected_bits


def test_fixed_rate_format_takes_only_whole_bits():
    assert create_config({"model": "small", "stage_count": 4, "entropy_coding": False}).activation_bits == 5
    with pytest.raises(UserError, match="must be an integer"):
        create_config({"model": "small", "stage_count": 4, "entropy_coding": False, "activation_bits": 4.5})


def test_explicit_activation_bits_override_the_default():
    assert create_config({"model": "small", "stage_count": 4, "activation_bits": 8}).activation_bits == 8


def get_rates(**values):
    config = create_config({"model": "tiny", **values})
    return config.learning_rate, config.local_learning_rate, config.residual_rate_ratio, config.gradient_weight


def test_default_rates_follow_the_stage_count_within_the_tuned_range():
    assert get_rates(stage_count=2) == get_rates(stage_count=4) == (0.009, 7e-4, 1.0, 0.5)
    assert get_rates(stage_count=24) == get_rates(stage_count=256) == (0.00688, 0.0012, 0.408, 0.244)


def test_explicit_rates_are_not_scaled_by_the_stage_count():
    assert get_rates(stage_count=24, learning_rate=0.01, gradient_weight=0.5) == (0.01, 0.0012, 0.408, 0.5)


@pytest.mark.parametrize(("key", "value"), [("momentum", 1.0), ("decay_fraction", 0), ("weight_decay", -1)])
def test_invalid_optimizer_setting_is_named(key, value):
    with pytest.raises(UserError, match=key):
        create_config({"model": "small", "stage_count": 4, key: value})
