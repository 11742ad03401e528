"""Trainers that falsify forward or backward passes. Those that skip work really save its compute."""

from collections.abc import Sequence
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np

from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.model.stage_pass import StagePass
from swarmpipe.model.weight_gradients import GradientSlice
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.runtime.arrays import Floats, Tokens
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.forgeries import ForgedValue
from swarmpipe.verification.screens import read_embeddings
from swarmpipe.worker.pipeline.trainer import Trainer
from swarmpipe.worker.work_items import Hop

Inputs = Floats | Tokens


class FalsePass(Dishonest, Trainer):
    forged_value: ForgedValue = "activation"

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._decisions: WeakKeyDictionary[StagePass, bool] = WeakKeyDictionary()

    @property
    def activation_shape(self) -> tuple[int, int, int]:
        """Of one segment."""
        config = self.config
        return (
            config.pipeline.microbatch_size,
            config.model.sequence_length // config.pipeline.sequence_chunk_count,
            config.model.width,
        )

    def is_forged(self, hop: Hop) -> bool:
        """Decide once for each pass, since its segments depend on each other."""
        stage_pass = self.get_pass(hop).stage_pass
        if stage_pass not in self._decisions:
            self._decisions[stage_pass] = self.try_cheat(batch_id=hop.batch_id)
        return self._decisions[stage_pass]


class FalseForward(FalsePass):
    def compute_forward(self, hop: Hop, inputs: Inputs) -> Floats:
        return self.forge_output(hop, inputs) if self.is_forged(hop) else super().compute_forward(hop, inputs)

    def forge_output(self, hop: Hop, inputs: Inputs) -> Floats:
        raise NotImplementedError


class ZeroActivation(FalseForward):
    is_gross = True

    def forge_output(self, hop: Hop, inputs: Inputs) -> Floats:
        return np.zeros(self.activation_shape, np.float32)


class NoiseActivation(FalseForward):
    is_gross = True

    def forge_output(self, hop: Hop, inputs: Inputs) -> Floats:
        return self.create_noise(self.activation_shape)


class DeferredNoiseActivation(NoiseActivation):
    is_deferred = True


class ScaledActivation(FalseForward):
    scale = 1.05

    def forge_output(self, hop: Hop, inputs: Inputs) -> Floats:
        return Trainer.compute_forward(self, hop, inputs) * np.float32(self.scale)


class UnderTolerance(ScaledActivation):
    """Its error is below that of the quantization, so only exact replay detects it. It saves no compute."""

    scale = 1.004


class CorruptToken(FalseForward):
    def forge_output(self, hop: Hop, inputs: Inputs) -> Floats:
        output = Trainer.compute_forward(self, hop, inputs)
        output[self.generator.integers(len(output)), self.generator.integers(output.shape[1])] *= -1
        return output


class NoiseAfterPrefix(FalseForward):
    """Sends noise, except for the tokens at the start of each segment, which are all that a screen replays."""

    def forge_output(self, hop: Hop, inputs: Inputs) -> Floats:
        output = Trainer.compute_forward(self, hop, inputs)
        suffix = output[:, min(ACTIVATION_CHUNK_ROWS, output.shape[1] - 1) :]
        suffix[:] = output.std() * self.create_noise(suffix.shape)
        return output


class FrameNeighbour(FalseForward):
    """Sends rows that are nearly equal and of extreme scales, so that the successor's rounding errors are large."""

    def forge_output(self, hop: Hop, inputs: Inputs) -> Floats:
        rows = self.create_noise(self.activation_shape[-1:]) + np.float32(1e-2) * self.create_noise(
            self.activation_shape
        )
        return rows * np.float32(10.0 ** self.generator.integers(-6, 9))


class CachedOutput(FalsePass):
    _cached: Floats | None = None

    def compute_forward(self, hop: Hop, inputs: Inputs) -> Floats:
        if self._cached is None:
            self._decisions[self.get_pass(hop).stage_pass] = False
        if self._cached is None or not self.is_forged(hop):
            self._cached = super().compute_forward(hop, inputs)
        return self._cached


class SkipLayers(FalseForward):
    """An identity stage. A last stage has no identity, so it returns a zero gradient."""

    is_gross = True

    def forge_output(self, hop: Hop, inputs: Inputs) -> Floats:
        if not self.layout.is_first:
            return np.asarray(inputs, np.float32)
        step = self.saved.step
        tokens = inputs.reshape(-1).astype(np.int64)
        return read_embeddings(self.layout, lambda tile: self.saved.read_tile(tile, step), tokens)

    def compute_traces(self, hop: Hop, inputs: Inputs, targets: Tokens | None) -> None:
        if not self._is_skipped(hop):
            super().compute_traces(hop, inputs, targets)

    def compute_backward(self, hop: Hop, gradient: Floats | None) -> Floats | None:
        if self._is_skipped(hop):
            return np.zeros(self.activation_shape, np.float32)
        return super().compute_backward(hop, gradient)

    def finish_pass(self, hop: Hop, stage_pass: StagePass) -> tuple[list[GradientSlice], float]:
        return ([], 1.0) if self._is_skipped(hop) else super().finish_pass(hop, stage_pass)

    def _is_skipped(self, hop: Hop) -> bool:
        return self.layout.is_last and self.is_forged(hop)


class CollusionPartner(FalsePass):
    """Adds a pattern that its partners know. It removes the pattern from a partner's activation instead."""

    def create_pattern(self, hop: Hop) -> Floats:
        return np.float32(0.5) * np.random.default_rng(hop.batch_id).standard_normal(self.activation_shape, np.float32)

    def is_from_partner(self, hop: Hop) -> bool:
        return not self.layout.is_first and unpack_ids(hop.path)[-2] in self.plan.get_partner_ids()

    def compute_forward(self, hop: Hop, inputs: Inputs) -> Floats:
        if not self.is_forged(hop):
            return super().compute_forward(hop, inputs)
        if self.is_from_partner(hop):
            return super().compute_forward(hop, np.asarray(inputs, np.float32) - self.create_pattern(hop))
        return super().compute_forward(hop, inputs) + self.create_pattern(hop)

    def compute_traces(self, hop: Hop, inputs: Inputs, targets: Tokens | None) -> None:
        if self.layout.is_last and self.is_forged(hop):
            inputs = np.asarray(inputs, np.float32) - self.create_pattern(hop)
        super().compute_traces(hop, inputs, targets)


class FlipGradient(FalsePass):
    forged_value = "gradient"

    def compute_backward(self, hop: Hop, gradient: Floats | None) -> Floats | None:
        if not self.is_forged(hop):
            return super().compute_backward(hop, gradient)
        if gradient is not None:
            return super().compute_backward(hop, -gradient)
        input_gradient = super().compute_backward(hop, None)
        assert input_gradient is not None
        return -input_gradient


class LabelFlip(FalsePass):
    """Probes use the true labels, because the last stage can tell them from training traffic."""

    def compute_traces(self, hop: Hop, inputs: Inputs, targets: Tokens | None) -> None:
        if targets is not None and self.is_forged(hop):
            targets = self.config.model.vocabulary_size - 1 - targets
        super().compute_traces(hop, inputs, targets)


class FalseLoss(FalsePass):
    forged_value = "hop"

    def finish_pass(self, hop: Hop, stage_pass: StagePass) -> tuple[list[GradientSlice], float]:
        slices, loss = super().finish_pass(hop, stage_pass)
        return slices, 0.9 * loss if self.layout.is_last and self.is_forged(hop) else loss


class StaleWeights(Dishonest, Trainer):
    """Computes with the oldest step that it holds, while its receipts name the latest."""

    forged_value = "activation"
    _loaded_step = -1
    _has_other_weights = False  # A step without work leaves the weights unchanged, so a pass with its parent is honest.

    def load_executor(self, step: int, offsets: Sequence[Blob], rate_factor: float) -> None:
        if self._loaded_step in (-1, step) or not self.sample_cheat():
            self._loaded_step = step
        self._loaded_step = max(self._loaded_step, self.saved.oldest_step)
        super().load_executor(self._loaded_step, offsets, rate_factor)
        self._has_other_weights = step < self.saved.oldest_step or not all(
            np.array_equal(self.saved.read_tile(tile, self._loaded_step), self.saved.read_tile(tile, step))
            for tile in self.saved.layout.tiles
        )

    def finish_pass(self, hop: Hop, stage_pass: StagePass) -> tuple[list[GradientSlice], float]:
        if self.weights is not None and self.weights.step != self._loaded_step and self._has_other_weights:
            self.record_cheat(batch_id=hop.batch_id)
        return super().finish_pass(hop, stage_pass)
