import numpy as np
import pytest

from swarmpipe.compression.activations import (
    decode_tensor,
    encode_tensor,
    get_max_tensor_size,
    get_nominal_size,
    normalize_gradient,
)
from swarmpipe.config.defaults import create_config
from tests.compression.tensors import create_gaussian, create_irregular

BOTH_DIRECTIONS = pytest.mark.parametrize("is_gradient", [False, True])


def create_tensor_config(width=256, **settings):
    shape = {"width": width, "head_width": 16, "sequence_length": 32, "microbatch_size": 2}
    return create_config({"model": "small", "stage_count": 4, **shape, **settings})


@BOTH_DIRECTIONS
def test_gaussian_tensor_has_the_nominal_size(is_gradient):
    config, values = create_tensor_config(), create_gaussian()
    chunks = encode_tensor(config, values.reshape(2, 32, -1), is_gradient=is_gradient)
    assert sum(map(len, chunks)) == pytest.approx(get_nominal_size(config, is_gradient=is_gradient), rel=0.02)
    assert np.abs(decode_tensor(config, chunks) - values).max() < 1


@BOTH_DIRECTIONS
def test_irregular_tensors_stay_within_the_limit_of_the_receiver(is_gradient):
    for seed in range(40):
        values = create_irregular(seed)
        config = create_tensor_config(values.shape[1])
        size = sum(map(len, encode_tensor(config, values, is_gradient=is_gradient)))
        assert size <= get_max_tensor_size(config, is_gradient=is_gradient), f"{seed=}"


@pytest.mark.parametrize("scale", [0, 1e-30, 1, 1e30])
def test_normalize_gradient_gives_unit_rms_in_the_same_direction(scale):
    values = create_gaussian().reshape(2, 32, 256)
    gradient = values * np.float32(scale)
    normalize_gradient(gradient)
    np.testing.assert_allclose(gradient, values / np.sqrt(np.mean(values**2)) * (scale > 0), rtol=1e-5)
