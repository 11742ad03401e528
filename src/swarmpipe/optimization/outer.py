"""The outer optimizer: turns the contributions to one tile into its published update."""

import contextlib
import math
import statistics
from collections.abc import Callable, Iterable, Iterator, Sequence

import numpy as np

from swarmpipe.compression.norms import measure_rms
from swarmpipe.compression.tiles import LEAST_SQUARES_SCALES, decode_tile, encode_tile
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import Tile, get_published_bits
from swarmpipe.optimization.contributions import decode_contribution
from swarmpipe.optimization.local import get_update_weight
from swarmpipe.optimization.matrices import (
    clip_rms,
    equilibrate_matrix,
    measure_column_norms,
    measure_row_norms,
    orthogonalize_matrix,
    scale_to_rms,
    transpose_padded,
)
from swarmpipe.optimization.preconditioner import Preconditioner
from swarmpipe.optimization.published import MAX_PUBLISHED_RMS, measure_published_rms
from swarmpipe.optimization.state import TileState, decode_state, encode_state
from swarmpipe.runtime.arrays import Floats, Payload
from swarmpipe.runtime.errors import ProtocolError

Contribution = tuple[Payload, Sequence[int]]

SECOND_MOMENT_DECAY = 0.93
RESTART_WARMUP_STEPS = 3  # A state that a flag has discarded takes its first full step at this step_count.
# An honest contribution exceeds the sum of its update weights only by quantization noise and uneven rows.
CONTRIBUTION_RMS_MARGIN = 1.5
# In steps. A published update of few bits applies only part of its direction at once, and the rest later.
LOOKAHEADS = {0.5: 0.6, 1: 0.5}
MAX_TARGET_RMS = 0.8 * MAX_PUBLISHED_RMS
# Half a bit publishes 0.63 of the RMS of its target, and leaves a larger residual.
HALF_BIT_LIMIT_RATIO = 1.5
# Of an inherited moment to the current gradient. The excess of a forged state then decays within about 20 steps.
MAX_MOMENT_RATIO = 4.0


def aggregate_tile(
    config: RunConfig,
    tile: Tile,
    contributions: Sequence[Contribution],
    state: Payload | None,
    observe_direction: Callable[[Floats], None] = lambda direction: None,
) -> tuple[bytes, bytes]:
    """Return the published payload, without the learning rate, and the next state.

    Each contribution is paired with the hop counts of its local updates. Without a valid contribution the
    payload is empty and the state keeps its value. Raises ProtocolError if `state` is malformed.
    observe_direction receives the step before its quantization.
    """
    total, contribution_count = sum_contributions(config, tile, contributions)
    hop_counts = [counts for _, counts in contributions] if contribution_count else []
    return apply_sum(config, tile, total, hop_counts, state, observe_direction)


def apply_sum(
    config: RunConfig,
    tile: Tile,
    total: Floats,
    hop_counts: Sequence[Sequence[int]],
    state: Payload | None,
    observe_direction: Callable[[Floats], None] = lambda direction: None,
) -> tuple[bytes, bytes]:
    """Continue aggregate_tile from the sum of the contributions, which have these hop_counts."""
    tile_state = decode_state(tile, state)
    if not hop_counts:
        return b"", encode_state(tile_state) if state is None else bytes(state)
    _bound_state(config, tile, tile_state, total, hop_counts)
    direction = compute_direction(config, tile, total, tile_state)
    direction *= np.float32(min(1, tile_state.step_count / RESTART_WARMUP_STEPS))
    observe_direction(direction)
    return encode_direction(config, tile, direction, tile_state), encode_state(tile_state)


def compute_direction(config: RunConfig, tile: Tile, gradient: Floats, state: TileState) -> Floats:
    """Advance `state`, and return the step before quantization: Muon's for a block tile, and otherwise Adam's."""
    state.step_count += 1
    optimizer = config.optimizer
    state.momentum += np.float32(1 - optimizer.momentum) * (gradient - state.momentum)
    direction = state.momentum + np.float32(optimizer.gradient_weight) * (gradient - state.momentum)
    if tile.kind != "block":
        return _divide_by_gradient_rms(direction, gradient, state)
    share = _get_gradient_share(state)
    inputs = Preconditioner(state.input_sketch, gradient, share)
    state.input_sketch = inputs.sketch
    direction = orthogonalize_matrix(equilibrate_matrix(inputs.apply_inverse_fourth_root(direction)))
    if state.output_sketch.size:
        outputs = Preconditioner(state.output_sketch, transpose_padded(gradient), share)
        state.output_sketch = outputs.sketch
        direction = outputs.apply_inverse_fourth_root(transpose_padded(direction)).T[: tile.row_count].copy()
    return scale_to_rms(inputs.apply_inverse_fourth_root(direction), 1.0)


def sum_contributions(config: RunConfig, tile: Tile, contributions: Sequence[Contribution]) -> tuple[Floats, int]:
    """Return the sum and the number of well-formed contributions, each clipped to the bound of its hop counts."""
    decoded = _decode_contributions(config, tile, contributions)
    concentration = measure_concentration(config, tile, ((measure_rms(values), counts) for values, counts in decoded))
    total = np.zeros((tile.row_count, tile.column_count), np.float32)
    contribution_count = 0
    for values, hop_counts in _decode_contributions(config, tile, contributions):
        total += clip_rms(values, get_rms_bound(config, concentration, hop_counts))
        contribution_count += 1
    return total, contribution_count


def measure_concentration(config: RunConfig, tile: Tile, terms: Iterable[tuple[float, Sequence[int]]]) -> float:
    """terms has the RMS and the hop counts of each contribution. It is read only for a tile of the vocabulary.

    Updates have unit RMS per matrix, but the frequent tokens of a vocabulary may all lie in one tile. The median
    contribution shows by how much, and a minority cannot raise it.
    """
    if tile.kind in ("block", "gain"):
        return 1.0
    ratios = [rms / _sum_weights(config, hop_counts) for rms, hop_counts in terms]
    concentration = max(1.0, CONTRIBUTION_RMS_MARGIN * statistics.median_low(ratios or [0.0]))
    return min(concentration, math.sqrt(config.model.vocabulary_size / tile.row_count))


def get_rms_bound(config: RunConfig, concentration: float, hop_counts: Sequence[int]) -> float:
    return CONTRIBUTION_RMS_MARGIN * concentration * _sum_weights(config, hop_counts)


def _sum_weights(config: RunConfig, hop_counts: Sequence[int]) -> float:
    """The sum is limited to what local_steps updates can reach, so splitting hops into more updates gains nothing."""
    return min(math.fsum(map(get_update_weight, hop_counts)), math.sqrt(config.optimizer.local_steps * sum(hop_counts)))


def _decode_contributions(
    config: RunConfig, tile: Tile, contributions: Sequence[Contribution]
) -> Iterator[tuple[Floats, Sequence[int]]]:
    """Yield each well-formed contribution, and its hop counts."""
    for payload, hop_counts in contributions:
        with contextlib.suppress(ProtocolError):
            yield decode_contribution(config, tile, payload), hop_counts


def _bound_state(
    config: RunConfig, tile: Tile, state: TileState, total: Floats, hop_counts: Sequence[Sequence[int]]
) -> None:
    """Clip a state that another worker may have forged to what honest contributions of this size would produce."""
    # The RMS of a sum of independent updates. A vocabulary tile may lack this step's tokens and have a zero gradient.
    weights = [get_update_weight(count) for counts in hop_counts for count in counts]
    typical_rms = math.sqrt(math.fsum(weight * weight for weight in weights))
    max_rms = MAX_MOMENT_RATIO * max(measure_rms(total), typical_rms)
    state.residual = clip_rms(state.residual, _get_limit_ratio(config, tile) * MAX_PUBLISHED_RMS)
    state.momentum = clip_rms(state.momentum, max_rms)
    state.input_sketch, state.output_sketch = (
        clip_rms(sketch, 1 / math.sqrt(sketch.size)) if sketch.size else sketch
        for sketch in (state.input_sketch, state.output_sketch)
    )
    if count := len(state.gradient_rms):
        rms = measure_column_norms(state.gradient_rms).item() / math.sqrt(count)
        state.gradient_rms = state.gradient_rms * np.float32(max_rms / max(rms, max_rms))


def _get_gradient_share(state: TileState) -> float:
    """Return the weight of the newest gradient in a second moment, which starts as a plain mean."""
    return max(1 - SECOND_MOMENT_DECAY, 1 / state.step_count)


def _divide_by_gradient_rms(direction: Floats, gradient: Floats, state: TileState) -> Floats:
    """A token's row has one denominator, because one for each value amplifies the noise of the contributions."""
    groups = gradient.reshape(len(state.gradient_rms), -1)
    mean_squares = np.square(groups if groups.shape[1] == 1 else measure_row_norms(groups)) / groups.shape[1]
    share = _get_gradient_share(state)
    state.gradient_rms = np.sqrt((1 - share) * np.square(state.gradient_rms) + share * mean_squares)
    quotient: Floats = direction.reshape(groups.shape) / (state.gradient_rms + np.float32(1e-8))
    return np.clip(quotient, -MAX_MOMENT_RATIO, MAX_MOMENT_RATIO).reshape(direction.shape)


def encode_direction(config: RunConfig, tile: Tile, direction: Floats, state: TileState) -> bytes:
    """Quantize `direction` with error feedback, overshooting by the lookahead of published_bits.

    The overshoot stays in the residual, so the next step retracts it. Saved weights thus lead the optimizer's
    iterate, and late gradients are evaluated nearer to the point at which they are applied.
    """
    bits, lookahead = get_published_bits(config, tile), LOOKAHEADS.get(config.optimizer.published_bits, 0)
    pending, max_rms = direction + state.residual, _get_limit_ratio(config, tile) * MAX_TARGET_RMS
    target = clip_rms(pending + np.float32(lookahead) * direction, max_rms)
    target *= np.float32(LEAST_SQUARES_SCALES[bits])
    payload = encode_tile(target, bits)
    rms = measure_published_rms(config, tile, payload)
    if rms > MAX_PUBLISHED_RMS:  # sparse rows gain norm under coarse quantization
        payload = encode_tile(target * np.float32(MAX_TARGET_RMS / rms), bits)
    published = decode_tile(payload, tile.row_count, tile.column_count, bits)
    state.residual = clip_rms(pending - published, max_rms)
    return payload


def _get_limit_ratio(config: RunConfig, tile: Tile) -> float:
    return HALF_BIT_LIMIT_RATIO if get_published_bits(config, tile) < 1 else 1.0
