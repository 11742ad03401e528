import numpy as np
import pytest

from swarmpipe.compression.variable_rate import decode_rows, encode_rows, get_noise_power
from swarmpipe.verification.screen_errors import ALARM_THRESHOLDS
from swarmpipe.verification.screens import measure_change_error, measure_subspace_error


def measure_severity(bits, change_size, is_honest):
    generator = np.random.default_rng(0)
    inputs, change = generator.standard_normal((2, 32, 64), np.float32)
    inputs *= generator.lognormal(0, 0.3, (32, 1)).astype(np.float32)
    exact = inputs + np.float32(change_size) * change
    claimed = decode_rows(encode_rows(exact if is_honest else inputs, bits, False, 32), 64, 32)
    return measure_change_error(inputs, claimed, exact, get_noise_power(bits)) / ALARM_THRESHOLDS["screen_activation"]


@pytest.mark.parametrize("bits", [3, 4, 6.5])
@pytest.mark.parametrize("change_size", [0, 0.03, 0.3])
def test_quantization_noise_of_an_honest_stage_raises_no_alarm(bits, change_size):
    assert measure_severity(bits, change_size, is_honest=True) < 0.2


@pytest.mark.parametrize(("bits", "change_size"), [(3, 0.3), (4.5, 0.12), (4, 0.03)])
def test_identity_stage_raises_an_alarm_even_if_the_true_change_is_below_the_noise(bits, change_size):
    assert measure_severity(bits, change_size, is_honest=False) > 1


def test_update_tile_of_one_row_raises_no_alarm():
    claimed, gradient = np.random.default_rng(0).standard_normal((2, 16, 64), np.float32)
    assert measure_subspace_error(claimed[:1], gradient[:1]) == 0
    assert measure_subspace_error(claimed, gradient) > ALARM_THRESHOLDS["screen_update"]
