"""What a stage receives when its neighbour sends activations or their gradients."""

import numpy as np

from benchmarks.convergence.experiment import Experiment
from swarmpipe.compression.activations import decode_tensor, encode_tensor
from swarmpipe.compression.noise_gradient import add_noise_gradient
from swarmpipe.config.run import RunConfig
from swarmpipe.runtime.arrays import Floats, Tokens


class Link:
    """The production quantizer, or one of the alternatives in journal/activation-compression.md.

    "bottleneck" sends only the first bottleneck_width channels, so the stages learn a low-rank interface. The
    receiver fills the other channels from a fixed random embedding of the token. The result is not a plain Llama.
    """

    def __init__(self, experiment: Experiment, config: RunConfig) -> None:
        self._kind, self._bottleneck_width = experiment.link, experiment.bottleneck_width
        self._config = config
        self._generator = np.random.default_rng(config.model.seed)
        self._fixed_embedding = self._generator.standard_normal(
            (config.model.vocabulary_size, config.model.width), np.float32
        )

    def transmit_activations(self, values: Floats, tokens: Tokens) -> Floats:
        if self._kind != "bottleneck":
            return self._quantize_values(values, is_gradient=False)
        return self._transmit_channels(values, self._fixed_embedding[tokens], is_gradient=False)

    def transmit_gradient(self, values: Floats, inputs: Floats) -> Floats:
        if self._kind == "production":
            values = add_noise_gradient(self._config, values, inputs)
        if self._kind != "bottleneck":
            return self._quantize_values(values, is_gradient=True)
        return self._transmit_channels(values, np.zeros_like(values), is_gradient=True)

    def _transmit_channels(self, values: Floats, received: Floats, is_gradient: bool) -> Floats:
        channels = np.s_[..., : self._bottleneck_width]
        received[channels] = self._quantize_values(np.ascontiguousarray(values[channels]), is_gradient)
        return received

    def _quantize_values(self, values: Floats, is_gradient: bool) -> Floats:
        if self._kind == "exact":
            return values.copy()
        if self._kind == "stochastic":
            half_range = np.float32((2**self._config.pipeline.activation_bits - 1) / 2)
            step = np.abs(values).max(-1, keepdims=True) / half_range + np.float32(1e-30)
            codes = np.floor(values / step + half_range + self._generator.random(values.shape, np.float32))
            return np.asarray((codes - half_range) * step, np.float32)
        chunks = encode_tensor(self._config, values, is_gradient=is_gradient)
        return decode_tensor(self._config, chunks, values.shape[-1]).reshape(values.shape)
