"""The outer optimizer: turns the contributions to one tile into its published update.

Audits compare hashes, so every CPU must compute the same bits. Use only exactly rounded elementwise operations, native
products, compression.norms and math.fsum: numpy's reductions depend on the vector width, and pow on the C library.
"""

import math
from collections.abc import Sequence

import numpy as np

from swarmpipe.compression.norms import measure_rms, sum_row_squares
from swarmpipe.compression.tiles import decode_tile, encode_tile
from swarmpipe.config.run import RunConfig
from swarmpipe.model.hardware import create_operations
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.contributions import decode_contribution
from swarmpipe.optimization.local import get_update_weight
from swarmpipe.optimization.published import MAX_PUBLISHED_RMS, measure_published_rms
from swarmpipe.optimization.state import TileState, decode_state, encode_state
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError

Contribution = tuple[Payload, Sequence[int]]

NEWTON_SCHULZ_COEFFICIENTS = ((3.4445, -4.775, 2.0315),) * 5
ADAM_SECOND_MOMENT_DECAY = 0.9
MAX_BIAS_CORRECTION_STEPS = 400  # the correction then rounds to 1
# An honest contribution exceeds the sum of its update weights only by quantization noise and uneven rows.
CONTRIBUTION_RMS_MARGIN = 1.5
# encode_tile preserves the projection onto its input. Error feedback needs the least-squares scale, which is smaller.
LEAST_SQUARES_SCALES = {0.5: 0.396, 1: 0.637, 2: 0.883, 4: 0.99, 8: 1.0}
MAX_TARGET_RMS = 0.8 * MAX_PUBLISHED_RMS
# Half a bit publishes 0.63 of the RMS of its target, and leaves a larger residual.
HALF_BIT_LIMIT_RATIO = 1.5
# Of an inherited moment to the current gradient. The excess of a forged state then decays within about 20 steps.
MAX_MOMENT_RATIO = 4.0


def aggregate_tile(
    config: RunConfig, tile: Tile, contributions: Sequence[Contribution], state: Payload | None
) -> tuple[bytes, bytes]:
    """Return the published payload, without the learning rate, and the next state.

    Each contribution is paired with the hop counts of its local updates. Without a valid contribution the
    payload is empty and the state keeps its value. Raises ProtocolError if `state` is malformed.
    """
    tile_state = decode_state(tile, state)
    total, contribution_count = sum_contributions(config, tile, contributions)
    if not contribution_count:
        return b"", encode_state(tile_state) if state is None else bytes(state)
    _bound_state(config, tile, tile_state, total, contributions)
    direction = compute_direction(config, tile, total, tile_state)
    return encode_direction(config, tile, direction, tile_state), encode_state(tile_state)


def compute_direction(config: RunConfig, tile: Tile, gradient: Floats, state: TileState) -> Floats:
    """Advance `state`, and return the step before quantization: Muon's for a block tile, and otherwise Adam's."""
    state.step_count += 1
    if tile.kind == "block":
        return orthogonalize_matrix(equilibrate_matrix(_update_momentum(config, gradient, state)))
    return _compute_adam_direction(config, gradient, state)


def sum_contributions(config: RunConfig, tile: Tile, contributions: Sequence[Contribution]) -> tuple[Floats, int]:
    """Return the sum and the number of well-formed contributions, each clipped to the bound of its hop counts."""
    # Updates have unit RMS per matrix, and the frequent tokens of a vocabulary may all lie in one tile.
    concentration = 1.0 if tile.kind in ("block", "gain") else math.sqrt(config.model.vocabulary_size / tile.row_count)
    total = np.zeros((tile.row_count, tile.column_count), np.float32)
    contribution_count = 0
    for payload, hop_counts in contributions:
        try:
            values = decode_contribution(config, tile, payload)
        except ProtocolError:
            continue
        weight = math.fsum(map(get_update_weight, hop_counts))
        total += _clip_rms(values, CONTRIBUTION_RMS_MARGIN * concentration * weight)
        contribution_count += 1
    return total, contribution_count


def equilibrate_matrix(values: Floats) -> Floats:
    """Scale the rows, then the columns, to unit norm."""
    row_norms = np.sqrt(np.array(sum_row_squares(values), np.float32))
    result: Floats = np.divide(values, row_norms[:, None] + np.float32(1e-12))
    column_squares = create_operations("fp32", "cpu").multiply(np.ones((1, len(result)), np.float32), np.square(result))
    result /= np.sqrt(column_squares) + np.float32(1e-12)
    return result


def orthogonalize_matrix(values: Floats) -> Floats:
    """Equalize the singular values by Newton-Schulz iteration, and scale the result to unit RMS."""
    operations = create_operations("fp32", "cpu")
    is_tall = values.shape[0] > values.shape[1]
    scaled = _scale_to_rms(values, 1 / math.sqrt(values.size))
    matrix = operations.import_array(scaled.T if is_tall else scaled)
    identity = operations.import_array(np.eye(len(matrix), dtype=np.float32))
    for linear, cubic, quintic in NEWTON_SCHULZ_COEFFICIENTS:
        gram = operations.multiply(matrix, matrix.T)
        polynomial = operations.multiply(gram, quintic * gram + cubic * identity) + linear * identity
        matrix = operations.multiply(polynomial, matrix)
    result = operations.export_array(matrix)
    return _scale_to_rms(np.ascontiguousarray(result.T if is_tall else result), 1.0)


def _bound_state(
    config: RunConfig, tile: Tile, state: TileState, total: Floats, contributions: Sequence[Contribution]
) -> None:
    """Clip a state that another worker may have forged to what honest contributions of this size would produce."""
    # The RMS of a sum of independent updates. A vocabulary tile may lack this step's tokens and have a zero gradient.
    weights = [get_update_weight(count) for _, hop_counts in contributions for count in hop_counts]
    typical_rms = math.sqrt(math.fsum(weight * weight for weight in weights))
    max_rms = MAX_MOMENT_RATIO * max(measure_rms(total), typical_rms)
    state.residual = _clip_rms(state.residual, _get_limit_ratio(config) * MAX_PUBLISHED_RMS)
    if state.gradient_rms is not None:
        state.gradient_rms = _clip_rms(np.abs(state.gradient_rms), max_rms)
        limit = np.float32(MAX_MOMENT_RATIO) * state.gradient_rms
        state.momentum = np.clip(state.momentum, -limit, limit)
    state.momentum = _clip_rms(state.momentum, max_rms)


def _update_momentum(config: RunConfig, gradient: Floats, state: TileState) -> Floats:
    """Advance the moving average of `gradient`, and mix it with `gradient` (quasi-hyperbolic momentum).

    The average starts as the plain mean of its first gradients, so it recovers sooner from a flag.
    """
    state.momentum += np.float32(max(1 - config.optimizer.momentum, 1 / state.step_count)) * (gradient - state.momentum)
    return state.momentum + np.float32(config.optimizer.gradient_weight) * (gradient - state.momentum)


def _compute_adam_direction(config: RunConfig, gradient: Floats, state: TileState) -> Floats:
    assert state.gradient_rms is not None
    decay = ADAM_SECOND_MOMENT_DECAY
    numerator = _update_momentum(config, gradient, state)
    state.gradient_rms = np.sqrt(decay * np.square(state.gradient_rms) + (1 - decay) * np.square(gradient))
    bias_correction = math.sqrt(1 - math.prod([decay] * min(state.step_count, MAX_BIAS_CORRECTION_STEPS)))
    direction: Floats = numerator * np.float32(bias_correction) / (state.gradient_rms + np.float32(1e-8))
    return direction


def encode_direction(config: RunConfig, tile: Tile, direction: Floats, state: TileState) -> bytes:
    """Quantize `direction` with error feedback, overshooting by config.lookahead steps.

    The overshoot stays in the residual, so the next step retracts it. Saved weights thus lead the optimizer's
    iterate, and late gradients are evaluated nearer to the point at which they are applied.
    """
    pending, max_rms = direction + state.residual, _get_limit_ratio(config) * MAX_TARGET_RMS
    target = _clip_rms(pending + np.float32(config.optimizer.lookahead) * direction, max_rms)
    target *= np.float32(LEAST_SQUARES_SCALES[config.optimizer.published_bits])
    payload = encode_tile(target, config.optimizer.published_bits)
    rms = measure_published_rms(config, tile, payload)
    if rms > MAX_PUBLISHED_RMS:  # sparse rows gain norm under coarse quantization
        payload = encode_tile(target * np.float32(MAX_TARGET_RMS / rms), config.optimizer.published_bits)
    published = decode_tile(payload, tile.row_count, tile.column_count, config.optimizer.published_bits)
    state.residual = _clip_rms(pending - published, max_rms)
    return payload


def _get_limit_ratio(config: RunConfig) -> float:
    return HALF_BIT_LIMIT_RATIO if config.optimizer.published_bits < 1 else 1.0


def _scale_to_rms(values: Floats, rms: float) -> Floats:
    return values * np.float32(rms / max(measure_rms(values), 1e-20))


def _clip_rms(values: Floats, max_rms: float) -> Floats:
    rms = measure_rms(values)
    return values if rms <= max_rms else values * np.float32(max_rms / rms)
