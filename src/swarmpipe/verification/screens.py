"""Screens: the first 32 tokens of one sequence, replayed against the saved step with loose thresholds.

The model is causal, so the forward pass of a prefix needs nothing else. Its backward pass lacks the attention of later
tokens, and neither uses the subject's local weights after the first steps; hence an alarm is never a verdict.
"""

import asyncio
import contextlib
import math
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from swarmpipe.compression.activations import decode_tensor, normalize_gradient
from swarmpipe.compression.noise_gradient import add_noise_gradient
from swarmpipe.compression.tiles import decode_tile
from swarmpipe.compression.variable_rate import get_noise_power
from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.config.run import RunConfig
from swarmpipe.model.accumulator import Accumulator, PartialAccumulator
from swarmpipe.model.layout import StageLayout, list_screened_tiles
from swarmpipe.model.routing import reverse_near_ties
from swarmpipe.model.stage import StageExecutor
from swarmpipe.protocol.audit_messages import ScreenTask
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Receipt
from swarmpipe.runtime.arrays import Floats, Payload, Tokens
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.verification.materials import (
    MissingWeightsError,
    ReplayWeights,
    TileReader,
    UnansweredError,
    gather_in_order,
)
from swarmpipe.verification.passes import (
    count_activation_chunks,
    fetch_manifests,
    fetch_tokens,
    fetch_weights,
    validate_receipt_shape,
)
from swarmpipe.verification.screen_errors import (
    ALARM_THRESHOLDS,
    INITIAL_STEP_COUNT,
    Errors,
    get_severity,
    has_small_offsets,
    measure_cosine,
    measure_norm,
)
from swarmpipe.verification.task_context import TaskContext

OFFSET_TIMEOUT_STEPS = 1.0  # The download of that offset delays a true alarm by at most this many step intervals.
MAX_GRAM_SIZE = 128
PLAUSIBLE_DIRECTION_ERROR = 0.7
PLAUSIBLE_SCORE = 4.0
MIN_CHANGE_SHARE = 0.1  # of the output
NOISE_DEVIATION_COUNT = 3.0
NOISE_MARGIN = 1.25  # for rounded steps, and a center that is not the mean


@dataclass(frozen=True)
class PrefixInputs:
    tokens: Tokens  # [n, t + 1]
    input_chunks: Sequence[Payload] | None  # None on the first stage
    gradient_chunks: Sequence[Payload] | None  # None going forward and on the last stage

    def decode_tensor(self, config: RunConfig, chunks: Sequence[Payload]) -> Floats:
        rows = decode_tensor(config, chunks)
        return rows.reshape(len(self.tokens), -1, config.model.width)


def run_prefix(
    executor: StageExecutor, inputs: PrefixInputs, accumulator: Accumulator | None
) -> tuple[Floats | None, float]:
    """Return the output rows and the loss of a backward pass, or of a forward pass if accumulator is None."""
    config = executor.layout.config
    activation = None if inputs.input_chunks is None else inputs.decode_tensor(config, inputs.input_chunks)
    stage_input = inputs.tokens[:, :-1] if activation is None else activation
    output: Floats | None
    loss = 0.0
    if accumulator is None:
        output = executor.forward(stage_input)
    elif inputs.gradient_chunks is None:
        assert activation is not None, "the last stage is not the first"
        output, loss = executor.backward_loss(activation, inputs.tokens[:, 1:], accumulator)
    else:
        gradient = inputs.decode_tensor(config, inputs.gradient_chunks)
        normalize_gradient(gradient)
        output = executor.backward(stage_input, gradient, accumulator)
    if accumulator is not None and output is not None:
        output = add_noise_gradient(config, output, stage_input)
    return None if output is None else output.reshape(-1, config.model.width), loss


class Screen:
    def __init__(self, context: TaskContext, task: ScreenTask) -> None:
        self._context = context
        self._task = task
        context.select_settings(self._select_step((task.forward or task.backward[0]).read(Receipt)))
        generator = random.Random(context.seed)
        self._sequence_index = generator.randrange(context.config.pipeline.microbatch_size)
        self._tile = generator.choice(list_screened_tiles(context.layout))

    async def check(self) -> None:
        await gather_in_order([self._check_forward(), self._check_backward()])

    def _check_errors(self, subject: str, errors: Errors) -> None:
        if not all(map(math.isfinite, errors.values())):
            raise FloatingPointError(f"the replay of {subject} is not finite")
        self._context.errors |= errors
        for kind, error in errors.items():
            if error > ALARM_THRESHOLDS[kind]:
                raise ProtocolError(f"{subject} has {kind} error={error:.3g}, above {ALARM_THRESHOLDS[kind]:.3g}")

    def _select_step(self, receipt: Receipt) -> int:
        """A receipt cannot evade the screen by naming a step that nobody holds."""
        oldest_step = self._task.step - self._context.config.pipeline.max_staleness
        return min(max(receipt.weights_step, oldest_step), self._task.step)

    async def _fetch_prefixes(self, receipt: Receipt) -> tuple[PrefixInputs, Sequence[Payload] | None]:
        """Return the inputs and the signed output of the screened tokens."""
        context, config, index = self._context, self._context.config, self._sequence_index
        validate_receipt_shape(context.layout, receipt)
        chunk_index = index * config.model.sequence_length // ACTIVATION_CHUNK_ROWS
        indices, chunk_count = range(chunk_index, chunk_index + 1), count_activation_chunks(config)
        downloads = [
            context.fetcher.fetch_range(root, chunk_count, indices) if root else None
            for root in (receipt.input_root, receipt.gradient_root, receipt.output_root)
        ]
        prefix = (await fetch_tokens(context, receipt))[index : index + 1, : ACTIVATION_CHUNK_ROWS + 1]
        input_chunks, gradient_chunks, output_chunks = [await item if item else None for item in downloads]
        return PrefixInputs(prefix, input_chunks, gradient_chunks), output_chunks

    async def _measure_errors(self, receipt: Receipt, measure: Callable[[StageExecutor, TileReader], Errors]) -> Errors:
        """Use this node's local weights, and before an alarm the saved step, which is closer to the subject's."""
        context = self._context
        read_tile = await context.replayer.open_step(step := self._select_step(receipt))
        for is_approximate in (True, False):
            weights = ReplayWeights((step, b"", 0.0), read_tile, is_approximate)
            errors = await context.replayer.execute(
                weights, context.materials.precision, lambda executor: measure(executor, read_tile)
            )
            if get_severity(errors) <= 1:
                return errors
        may_fetch = step < INITIAL_STEP_COUNT and has_small_offsets(context.layout)
        if may_fetch and (local_weights := await self._fetch_local_weights(receipt)):
            return await context.replayer.execute(
                local_weights, context.materials.precision, lambda executor: measure(executor, local_weights.read_tile)
            )
        return errors

    async def _fetch_local_weights(self, receipt: Receipt) -> ReplayWeights | None:
        """Return the weights of the receipt's first segment, or None if they are late or invalid."""
        context = self._context
        with contextlib.suppress(OSError, ProtocolError, UnavailableError, UnansweredError, MissingWeightsError):
            async with asyncio.timeout(OFFSET_TIMEOUT_STEPS * context.config.optimizer.step_interval_s):
                if receipt.weights_step == self._select_step(receipt):
                    return await fetch_weights(context, (await fetch_manifests(context, receipt))[0][1])
        return None

    async def _check_forward(self) -> None:
        if self._task.forward is None:
            return
        receipt = self._task.forward.read(Receipt)
        inputs, output_chunks = await self._fetch_prefixes(receipt)
        if receipt.is_backward or output_chunks is None:
            raise ProtocolError(f"the forward receipt of batch {receipt.batch_id} has the wrong direction")

        def measure_errors(executor: StageExecutor, read_tile: TileReader) -> Errors:
            return {"screen_activation": _screen_forward(executor, read_tile, inputs, output_chunks)}

        errors = await self._measure_errors(receipt, measure_errors)
        self._check_errors(f"batch {receipt.batch_id}", errors)

    async def _check_backward(self) -> None:
        """One honest prefix in 10,000 misses its update's subspace, so an alarm on the tile needs two."""
        task = self._task
        if not task.backward:
            return
        batch_id, errors = await self._measure_backward(task.backward[0])
        if errors.get("screen_update", 0.0) > ALARM_THRESHOLDS["screen_update"] and len(task.backward) > 1:
            with contextlib.suppress(ProtocolError):  # The alarm then stands.
                _, other_errors = await self._measure_backward(task.backward[1])
                errors["screen_update"] = other_errors.get("screen_update", 0.0)
        self._check_errors(f"batch {batch_id}", errors)

    async def _measure_backward(self, signed: Signed) -> tuple[int, Errors]:
        """Return the hop's batch id and its errors."""
        context, task, tile = self._context, self._task, self._tile
        config, layout = context.config, context.layout
        tile_download = None
        if task.tiles_root:
            indices = range(tile.index, tile.index + 1)
            tile_download = context.fetch_tiles(task.tiles_root, config.optimizer.update_bits, indices)
        if not (receipt := signed.read(Receipt)).is_backward:
            raise ProtocolError(f"the backward receipt of batch {receipt.batch_id} has the wrong direction")
        if layout.is_first and tile_download is None:
            return receipt.batch_id, {}
        inputs, output_chunks = await self._fetch_prefixes(receipt)
        update_tile = (await tile_download)[0] if tile_download else None

        def measure_errors(executor: StageExecutor, read_tile: TileReader) -> Errors:
            """Most hops already pass against their own inputs, which saves the backward pass."""
            rows = _read_input_rows(layout, read_tile, inputs)
            claimed_rows = None if output_chunks is None else decode_tensor(config, output_chunks)
            claimed_tile = None
            if update_tile is not None:
                claimed_tile = decode_tile(update_tile, tile.row_count, tile.column_count, config.optimizer.update_bits)
            is_gradient_plausible = claimed_rows is None or (
                inputs.gradient_chunks is not None
                and measure_direction_error(claimed_rows, decode_tensor(config, inputs.gradient_chunks))
                < PLAUSIBLE_DIRECTION_ERROR
            )
            is_tile_plausible = claimed_tile is None or score_subspaces(claimed_tile.T, rows.T) > PLAUSIBLE_SCORE
            errors: Errors = {}
            if not (is_gradient_plausible and is_tile_plausible):
                accumulator = PartialAccumulator(layout, [tile])
                exact, _ = run_prefix(executor, inputs, accumulator)
                if exact is not None and claimed_rows is not None:
                    error = measure_direction_error(claimed_rows, exact)
                    if (control := _run_control(executor, inputs, PartialAccumulator(layout, []))) is not None:
                        error = max(0.0, error - measure_direction_error(control, exact))
                    errors["screen_gradient"] = error
                if claimed_tile is not None and not is_tile_plausible:
                    gradient = accumulator.get_tile(tile)
                    errors["screen_update"] = measure_subspace_error(claimed_tile, gradient)
            return errors

        return receipt.batch_id, await self._measure_errors(receipt, measure_errors)


def measure_change_error(inputs: Floats, claimed: Floats, exact: Floats, noise_power: float) -> float:
    """Compare the changes that a stage makes to its input rows: 0 if equal, 0.71 if unrelated, 1 if one is zero.

    The mean row is removed first, because local steps shift it much faster than the rest. If all rows are equal,
    only quantization noise remains, so the scale has a floor. The expected noise does not count as an error.
    An untrained stage changes its input by less than that noise, but little of the noise lies along the exact change.
    """
    claimed_change, exact_change = (change - change.mean(0) for change in (claimed - inputs, exact - inputs))
    noise = NOISE_MARGIN * noise_power * measure_norm(exact - exact.mean(0)) ** 2
    error, claimed_norm = (
        math.sqrt(max(0.0, measure_norm(values) ** 2 - noise))
        for values in (claimed_change - exact_change, claimed_change)
    )
    exact_norm, min_norm = measure_norm(exact_change), max(MIN_CHANGE_SHARE * measure_norm(exact), 1e-30)
    projection = measure_cosine(claimed_change, exact_change) * measure_norm(claimed_change)
    shortfall = exact_norm - projection - NOISE_DEVIATION_COUNT * math.sqrt(noise / exact.size)
    return max(
        error / max(claimed_norm + exact_norm, min_norm),
        shortfall / max(claimed_norm + exact_norm, MIN_CHANGE_SHARE * min_norm),
    )


def measure_direction_error(claimed: Floats, exact: Floats) -> float:
    """Return 1 minus the median cosine of the rows. Scale does not matter, since the receiver normalizes it."""
    if not exact.any():
        return 0.0
    norms = np.linalg.norm(claimed.astype(np.float64), axis=1) * np.linalg.norm(exact.astype(np.float64), axis=1)
    return 1 - float(np.median(np.einsum("ij,ij->i", claimed, exact, dtype=np.float64) / np.maximum(norms, 1e-60)))


def score_subspaces(first: Floats, second: Floats) -> float:
    """Return how well the cosines among the rows of both matrices agree; standard normal if first is random."""
    first, second = (_compute_row_cosines(values[:MAX_GRAM_SIZE, :MAX_GRAM_SIZE]) for values in (first, second))
    return measure_cosine(first, second) * len(first) / math.sqrt(2)


def measure_subspace_error(claimed: Floats, gradient: Floats) -> float:
    """Return 1 - z / 20, where z is standard normal if the update tile claimed is random, and large otherwise.

    32 tokens barely correlate with the sum over an update, but both lie in the dominant subspaces of the layer's
    inputs and output gradients. A tile of one row shows no subspace.
    """
    if len(gradient) == 1 or not gradient.any():
        return 0.0
    score = (score_subspaces(claimed, gradient) + score_subspaces(claimed.T, gradient.T)) / math.sqrt(2)
    return max(0.0, 1 - score / 20)


def _compute_row_cosines(values: Floats) -> Floats:
    rows = values / np.maximum(np.abs(values).max(), np.float32(1e-30))
    rows /= np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), np.float32(1e-15))
    cosines: Floats = rows @ rows.T
    np.fill_diagonal(cosines, 0)
    return cosines


def _screen_forward(
    executor: StageExecutor, read_tile: TileReader, inputs: PrefixInputs, output_chunks: Sequence[Payload]
) -> float:
    exact, _ = run_prefix(executor, inputs, None)
    assert exact is not None
    rows = _read_input_rows(executor.layout, read_tile, inputs)
    config = executor.layout.config
    noise_power = get_noise_power(config.pipeline.activation_bits)
    error = measure_change_error(rows, decode_tensor(config, output_chunks), exact, noise_power)
    if error > ALARM_THRESHOLDS["screen_activation"] and (control := _run_control(executor, inputs, None)) is not None:
        return math.sqrt(max(0.0, error**2 - measure_change_error(rows, control, exact, 0.0) ** 2))
    return error


def _run_control(executor: StageExecutor, inputs: PrefixInputs, accumulator: Accumulator | None) -> Floats | None:
    """Return an honest output that routes each near tie the other way, or None without experts."""
    if not executor.layout.config.model.expert_count:
        return None
    with reverse_near_ties():
        return run_prefix(executor, inputs, accumulator)[0]


def _read_input_rows(layout: StageLayout, read_tile: TileReader, inputs: PrefixInputs) -> Floats:
    if inputs.input_chunks is None:
        return read_embeddings(layout, read_tile, inputs.tokens[0, :-1])
    return decode_tensor(layout.config, inputs.input_chunks)


def read_embeddings(layout: StageLayout, read_tile: TileReader, tokens: Tokens) -> Floats:
    """Return the embedding rows of a flat array of tokens."""
    width = layout.config.model.width
    rows = np.empty((len(tokens), width), np.float32)
    for tile in layout.tiles:
        is_in_tile = (tokens >= tile.start // width) & (tokens < tile.stop // width)
        if tile.kind == "embedding" and is_in_tile.any():
            rows[is_in_tile] = read_tile(tile).reshape(-1, width)[tokens[is_in_tile] - tile.start // width]
    return rows
