"""Trainers that falsify forward or backward passes. Those that skip work really save its compute."""

import numpy as np

from swarmpipe.protocol.blobs import Blob
from swarmpipe.runtime.arrays import Floats, Tokens
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.verification.screens import read_embeddings
from swarmpipe.verification.tolerances import TOLERANCES
from swarmpipe.worker.pipeline.trainer import Trainer
from swarmpipe.worker.work_items import Hop

Inputs = Floats | Tokens
BackwardResult = tuple[Floats | None, float]


class FalseForward(Dishonest, Trainer):
    @property
    def activation_shape(self) -> tuple[int, int, int]:
        return self.config.microbatch_size, self.config.sequence_length, self.config.width

    def compute_forward(self, hop: Hop, inputs: Inputs) -> Floats:
        if self.try_cheat(batch_id=hop.batch_id):
            return self.forge_output(hop, inputs)
        return super().compute_forward(hop, inputs)

    def forge_output(self, hop: Hop, inputs: Inputs) -> Floats:
        return np.zeros(self.activation_shape, np.float32)


class NoiseActivation(FalseForward):
    def forge_output(self, hop: Hop, inputs: Inputs) -> Floats:
        return self.create_noise(self.activation_shape)


class ScaledActivation(FalseForward):
    scale = 1.05

    def forge_output(self, hop: Hop, inputs: Inputs) -> Floats:
        return self.executor.forward(inputs) * np.float32(self.scale)


class UnderTolerance(ScaledActivation):
    """Stays within the tolerance of inexact devices, so only exact replay detects it. It saves no compute."""

    scale = 1 + TOLERANCES["activation"] / 2


class CorruptToken(FalseForward):
    def forge_output(self, hop: Hop, inputs: Inputs) -> Floats:
        output = self.executor.forward(inputs)
        output[self.generator.integers(len(output)), self.generator.integers(output.shape[1])] *= -1
        return output


class FrameNeighbour(FalseForward):
    """Sends rows that are nearly equal and of extreme scales, so that the successor's rounding errors are large."""

    def forge_output(self, hop: Hop, inputs: Inputs) -> Floats:
        rows = self.create_noise(self.activation_shape[-1:]) + np.float32(1e-2) * self.create_noise(
            self.activation_shape
        )
        return rows * np.float32(10.0 ** self.generator.integers(-6, 9))


class CachedOutput(Dishonest, Trainer):
    _cached: Floats | None = None

    def compute_forward(self, hop: Hop, inputs: Inputs) -> Floats:
        if self._cached is None or not self.try_cheat(batch_id=hop.batch_id):
            self._cached = super().compute_forward(hop, inputs)
        return self._cached


class SkipLayers(FalseForward):
    """An identity stage. A last stage has no identity, so it returns a zero gradient."""

    def forge_output(self, hop: Hop, inputs: Inputs) -> Floats:
        if not self.layout.is_first:
            return np.asarray(inputs, np.float32)
        step = self.saved.step
        tokens = inputs.reshape(-1).astype(np.int64)
        return read_embeddings(self.layout, lambda tile: self.saved.read_tile(tile, step), tokens)

    def compute_backward(self, hop: Hop, inputs: Inputs, gradient: Floats | None) -> BackwardResult:
        if gradient is None and self.try_cheat(batch_id=hop.batch_id):
            return np.zeros(self.activation_shape, np.float32), 1.0
        return super().compute_backward(hop, inputs, gradient)


class CollusionPartner(Dishonest, Trainer):
    """Adds a pattern that its partners know. It removes the pattern from a partner's activation instead."""

    def create_pattern(self, hop: Hop, values: Floats) -> Floats:
        return np.float32(0.5) * np.random.default_rng(hop.batch_id).standard_normal(values.shape, np.float32)

    def is_from_partner(self, hop: Hop) -> bool:
        return hop.upstream is not None and hop.upstream.signer_id in self.plan.get_partner_ids()

    def compute_forward(self, hop: Hop, inputs: Inputs) -> Floats:
        if not self.try_cheat(batch_id=hop.batch_id):
            return super().compute_forward(hop, inputs)
        if self.is_from_partner(hop):
            activation = np.asarray(inputs, np.float32)
            return super().compute_forward(hop, activation - self.create_pattern(hop, activation))
        output = super().compute_forward(hop, inputs)
        return output + self.create_pattern(hop, output)

    def compute_backward(self, hop: Hop, inputs: Inputs, gradient: Floats | None) -> BackwardResult:
        if self.layout.is_last and self.try_cheat(batch_id=hop.batch_id):
            activation = np.asarray(inputs, np.float32)
            inputs = activation - self.create_pattern(hop, activation)
        return super().compute_backward(hop, inputs, gradient)


class FlipGradient(Dishonest, Trainer):
    def compute_backward(self, hop: Hop, inputs: Inputs, gradient: Floats | None) -> BackwardResult:
        if not self.try_cheat(batch_id=hop.batch_id):
            return super().compute_backward(hop, inputs, gradient)
        if gradient is not None:
            return super().compute_backward(hop, inputs, -gradient)
        input_gradient, loss = super().compute_backward(hop, inputs, None)
        assert input_gradient is not None
        return -input_gradient, loss


class LabelFlip(Dishonest, Trainer):
    """Probes use the true labels, because the last stage can tell them from training traffic."""

    def compute_backward(self, hop: Hop, inputs: Inputs, gradient: Floats | None) -> BackwardResult:
        if gradient is None and self.try_cheat(batch_id=hop.batch_id):
            targets = self.config.vocabulary_size - 1 - self.decode_targets(hop)
            return self.executor.backward_loss(np.asarray(inputs, np.float32), targets, self.accumulator)
        return super().compute_backward(hop, inputs, gradient)


class FalseLoss(Dishonest, Trainer):
    def compute_backward(self, hop: Hop, inputs: Inputs, gradient: Floats | None) -> BackwardResult:
        input_gradient, loss = super().compute_backward(hop, inputs, gradient)
        return input_gradient, 0.9 * loss if gradient is None and self.try_cheat(batch_id=hop.batch_id) else loss


class StaleWeights(Dishonest, Trainer):
    """Keeps the weights in its executor while its receipts name newer ones."""

    _loaded_step = -1

    def load_executor(self, step: int, offset: Blob | None, rate_factor: float) -> None:
        if self._loaded_step in (-1, step) or not self.sample_cheat():
            self._loaded_step = step
            super().load_executor(step, offset, rate_factor)

    def run_backward(self, hop: Hop) -> None:
        super().run_backward(hop)
        if self.weights is not None and self.weights.step != self._loaded_step:
            self.record_cheat(batch_id=hop.batch_id)
