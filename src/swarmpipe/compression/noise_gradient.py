"""The part of an activation's gradient that passes through the step of its quantizer.

A row's noise is proportional to its deviation d from the chunk's center, so scaling d does not raise its SNR. A
backward pass that treats the noise as constant rewards that scaling, and the residual stream grows at each stage. With
relative noise power e, the noise costs e * F / 2 nats, where F = |g|^2 |d|^2 / width for the true gradient g. The
missing gradient is therefore e * |g|^2 * d / width.

A stage knows g only up to a factor, so each chunk is scaled as if sqrt(mean F) were config.noise_gradient_gain.
journal/noise-gradient.md has the measured values of F and of the gain.
"""

import numpy as np

from swarmpipe.compression.variable_rate import get_noise_power
from swarmpipe.config.run import RunConfig
from swarmpipe.native.kernels import get_kernels
from swarmpipe.runtime.arrays import Floats, Tokens


def add_noise_gradient(config: RunConfig, gradient: Floats, inputs: Floats | Tokens) -> Floats:
    """Return the gradient to send for a stage's decoded inputs[..., width]. It may overwrite `gradient`."""
    if not config.pipeline.noise_gradient_gain:
        return gradient
    rows, input_rows = (
        np.ascontiguousarray(item, np.float32).reshape(-1, item.shape[-1]) for item in (gradient, inputs)
    )
    get_kernels().add_noise_gradient(
        rows, input_rows, config.pipeline.noise_gradient_gain * get_noise_power(config.pipeline.activation_bits)
    )
    return rows.reshape(gradient.shape)
