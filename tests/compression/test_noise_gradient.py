import numpy as np
import torch
from blake3 import blake3

from swarmpipe.compression.activations import decode_tensor, encode_tensor
from swarmpipe.compression.noise_gradient import add_noise_gradient
from swarmpipe.config.defaults import create_config
from swarmpipe.config.run import RunConfig
from swarmpipe.operations.upgrade.run_keys import migrate_values
from tests.compression.tensors import create_gaussian, create_irregular

CONFIG = create_config({"model": "small", "stage_count": 4, "activation_bits": 3, "noise_gradient_gain": 1})


def get_term(gradient, inputs, config=CONFIG):
    return add_noise_gradient(config, gradient.copy(), inputs) - gradient


def test_term_is_the_gradient_of_the_loss_that_the_measured_noise_causes():
    """The loss is quadratic with the Fisher information of rows whose mean F is 1."""
    inputs, gradient = create_gaussian(seed=1)[:32] + 3, create_gaussian(seed=2)[:32]
    gradient[::2] *= 3
    values = torch.tensor(inputs, dtype=torch.float64, requires_grad=True)
    weights = 1 / values.detach().square().sum(1, keepdim=True)
    variances = (values - (weights * values).sum(0) / weights.sum()).square().mean(1)
    gradient /= np.sqrt(np.mean(np.square(gradient).sum(1) * variances.detach().numpy()))
    noise = decode_tensor(CONFIG, encode_tensor(CONFIG, inputs, is_gradient=False)) - inputs
    noise_power = np.mean(noise**2) / (variances.mean().item() + np.mean((inputs / 16) ** 2))  # the step has a floor
    (noise_power * variances * torch.tensor(gradient).square().sum(1) / 2).sum().backward()
    expected = values.grad.numpy()
    assert np.linalg.norm(get_term(gradient, inputs) - expected) < 0.06 * np.linalg.norm(expected)


def test_term_follows_the_scale_of_the_gradient_and_not_that_of_the_inputs():
    inputs, gradient = create_gaussian(seed=1), create_gaussian(seed=2)
    scaled = get_term(gradient * np.float32(2**-30), inputs * np.float32(2**35))
    np.testing.assert_allclose(scaled * 2**30, get_term(gradient, inputs), atol=1e-6)


def test_irregular_and_degenerate_tensors_get_a_small_term():
    for seed in range(60):
        inputs = create_irregular(seed)
        for gradient in (inputs[::-1].copy(), create_gaussian(inputs.shape[1])):
            for values in (inputs, np.zeros_like(inputs), np.ones_like(inputs)):
                term = get_term(gradient, values).astype(float)
                assert np.linalg.norm(term) < 0.05 * np.linalg.norm(gradient.astype(float)), f"{seed=}"
        assert not get_term(np.zeros_like(inputs), inputs).any()


def test_term_is_identical_on_every_machine_and_for_every_segmentation():
    integers = np.frombuffer(blake3(b"noise").digest(2 * 64 * 48), np.int8).reshape(2, 64, 48)
    gradient, inputs = integers.astype(np.float32) / np.float32(77)
    term = get_term(gradient, inputs)
    np.testing.assert_array_equal(get_term(gradient[32:], inputs[32:]), term[32:])
    assert blake3(term.tobytes()).hexdigest(8) == "b61c6695f67cf2cd"


def test_run_stored_without_a_gain_gets_no_term():
    stored = CONFIG.get_values()
    del stored["noise_gradient_gain"]
    config, values = RunConfig(migrate_values(stored)), create_gaussian()
    assert not get_term(values, create_gaussian(seed=1), config).any()
