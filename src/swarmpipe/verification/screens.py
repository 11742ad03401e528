"""Screens: the first 32 tokens of one sequence, replayed against the saved step with loose tolerances.

The model is causal, so the forward pass of a prefix needs nothing else. Its backward pass lacks the attention of later
tokens, and both use the saved step in place of the subject's local weights; hence an alarm is never a verdict.
"""

from collections.abc import Sequence

import numpy as np

from swarmpipe.arrays import Floats, Payload, Tokens
from swarmpipe.compression.activations import decode_activations
from swarmpipe.compression.tiles import decode_tile
from swarmpipe.config import ACTIVATION_CHUNK_ROWS
from swarmpipe.errors import ProtocolError
from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.model.stage import StageExecutor
from swarmpipe.protocol.audit_messages import ReceiptCase, ScreenCase
from swarmpipe.protocol.encoding import decode, unpack_ids
from swarmpipe.protocol.work import Grant, HopRecord, Receipt, decode_tokens
from swarmpipe.verification.inquiry import Inquiry, attribute_errors
from swarmpipe.verification.materials import ReplayWeights, TileReader
from swarmpipe.verification.passes import (
    PassInputs,
    count_activation_chunks,
    create_accumulator,
    run_pass,
    validate_receipt_shape,
)
from swarmpipe.verification.tolerances import Errors, measure_cosine, measure_norm

MAX_GRAM_COLUMNS = 128
MIN_CHANGE_SHARE = 0.1  # of the output
SCREENED_MATRIX_SUFFIXES = ("v_proj.weight", "o_proj.weight")


async def judge_screen(inquiry: Inquiry, case: ScreenCase) -> None:
    config, layout, fetcher, node_id = inquiry.config, inquiry.layout, inquiry.fetcher, case.node_id
    generator = inquiry.create_random("screen")
    sequence_index = generator.randrange(config.microbatch_size)
    chunk_index = sequence_index * config.sequence_length // ACTIVATION_CHUNK_ROWS
    tile = generator.choice(list_screened_tiles(layout))
    tile_download = None
    if case.tiles_root:
        tile_download = fetcher.fetch_range(node_id, case.tiles_root, len(layout.tiles), _select_one(tile.index))
    with attribute_errors(node_id):
        record = decode(await fetcher.fetch_chunk(node_id, case.hops_root, case.hop_count, case.hop_index), HopRecord)
        if record.backward is None:
            raise ProtocolError(f"hop {case.hop_index} lacks its backward receipt")
        backward = record.backward.read(Receipt)
        forward = record.forward.read(Receipt) if record.forward else None
        validate_shown_outputs(layout, node_id, record)
        inquiry.neighbour_cases = [
            ReceiptCase(signed.signer_id, signed, record.tokens)
            for signed in (record.upstream, record.downstream)
            if signed is not None
        ]
        roots = (backward.input_root, backward.gradient_root, backward.output_root, forward and forward.output_root)
        downloads = [
            fetcher.fetch_range(node_id, root, count_activation_chunks(config), _select_one(chunk_index))
            if root
            else None
            for root in roots
        ]
        input_chunks, gradient_chunks, backward_chunks, forward_chunks = [await d if d else None for d in downloads]
        tokens = decode_tokens(config, record.tokens)[sequence_index : sequence_index + 1, : ACTIVATION_CHUNK_ROWS + 1]
        inputs = PassInputs(tokens, input_chunks, gradient_chunks)
        update_tile = (await tile_download)[0] if tile_download else None

        async def open_weights(receipt: Receipt) -> ReplayWeights:
            """A receipt cannot evade the screen by naming a step that nobody holds."""
            step = min(max(receipt.weights_step, case.step - config.max_staleness), case.step)
            return ReplayWeights((step, b"", 0.0), await inquiry.replayer.open_step(step))

        def screen_backward(executor: StageExecutor) -> Errors:
            errors = {}
            accumulator = create_accumulator(layout, inquiry.materials.spill_directory)
            exact, _ = run_pass(executor, inputs, accumulator)
            if exact is not None and backward_chunks is not None:
                claimed = decode_activations(backward_chunks, config.width, config.activation_bits)
                errors["screen_gradient"] = measure_direction_error(claimed, exact)
            if update_tile is not None:
                claimed = decode_tile(update_tile, tile.row_count, tile.column_count, config.update_bits)
                gradient = accumulator[tile.start : tile.stop].reshape(claimed.shape)
                errors["screen_update"] = measure_subspace_error(claimed, gradient)
            return errors

        errors, precision = {}, inquiry.materials.precision
        if forward is not None and forward_chunks is not None:
            weights = await open_weights(forward)
            errors["screen_activation"] = await inquiry.replayer.execute(
                weights,
                precision,
                lambda executor: _screen_forward(executor, weights.read_tile, inputs, forward_chunks),
            )
        if backward_chunks is not None or update_tile is not None:
            errors |= await inquiry.replayer.execute(await open_weights(backward), precision, screen_backward)
    await inquiry.check_errors(node_id, f"the prefix of batch {backward.batch_id}", errors)


def validate_shown_outputs(layout: StageLayout, node_id: int, record: HopRecord) -> None:
    """Check, without signatures, that record shows the passes that the node's neighbours saw."""
    for signed, is_backward in ((record.forward, False), (record.backward, True)):
        if signed is not None:
            validate_receipt_shape(layout, receipt := signed.read(Receipt))
            if receipt.is_backward != is_backward:
                raise ProtocolError(f"the hop of batch {receipt.batch_id} has a receipt of the wrong direction")
    if record.forward is not None and record.downstream is not None:
        if record.forward.read(Receipt).output_root != record.downstream.read(Receipt).input_root:
            raise ProtocolError("the hop sent another activation than it shows")
    elif not layout.is_last and (record.grant is None or node_id in unpack_ids(record.grant.read(Grant).path)):
        raise ProtocolError("the hop omits a receipt")


def list_screened_tiles(layout: StageLayout) -> list[Tile]:
    """Return the tiles of the attention value and output matrices: small, and with a gradient from every token."""
    return [tile for tile in layout.tiles if layout.matrices[tile.matrix_index].name.endswith(SCREENED_MATRIX_SUFFIXES)]


def measure_change_error(inputs: Floats, claimed: Floats, exact: Floats) -> float:
    """Compare the changes that a stage makes to its input rows: 0 if equal, 0.71 if unrelated, 1 if one is zero.

    The mean row is removed first, because local steps shift it much faster than the rest. If all rows are equal,
    only quantization noise remains, so the scale has a floor.
    """
    claimed_change, exact_change = (change - change.mean(0) for change in (claimed - inputs, exact - inputs))
    scale = max(
        measure_norm(claimed_change) + measure_norm(exact_change), MIN_CHANGE_SHARE * measure_norm(exact), 1e-30
    )
    return measure_norm(claimed_change - exact_change) / scale


def measure_direction_error(claimed: Floats, exact: Floats) -> float:
    """Return 1 minus the median cosine of the rows. Scale does not matter, since the receiver normalizes it."""
    if not exact.any():
        return 0.0
    norms = np.linalg.norm(claimed.astype(np.float64), axis=1) * np.linalg.norm(exact.astype(np.float64), axis=1)
    return 1 - float(np.median(np.einsum("ij,ij->i", claimed, exact, dtype=np.float64) / np.maximum(norms, 1e-60)))


def measure_subspace_error(claimed: Floats, gradient: Floats) -> float:
    """Return 1 - z / 20, where z is standard normal if the update tile claimed is random, and large otherwise.

    32 tokens barely correlate with the sum over an update, but both lie in the dominant subspaces of the layer's
    inputs and output gradients. So the cosines among the rows of both agree, and those among their columns.
    """
    if not gradient.any():
        return 0.0
    claimed, gradient = (values[:MAX_GRAM_COLUMNS, :MAX_GRAM_COLUMNS] for values in (claimed, gradient))
    score = sum(
        measure_cosine(_compute_row_cosines(first), _compute_row_cosines(second)) * len(first) / 2
        for first, second in ((claimed, gradient), (claimed.T, gradient.T))
    )
    return max(0.0, 1 - score / 20)


def _compute_row_cosines(values: Floats) -> Floats:
    rows = values / np.maximum(np.abs(values).max(), np.float32(1e-30))
    rows /= np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), np.float32(1e-15))
    cosines: Floats = rows @ rows.T
    np.fill_diagonal(cosines, 0)
    return cosines


def _screen_forward(
    executor: StageExecutor, read_tile: TileReader, inputs: PassInputs, output_chunks: Sequence[Payload]
) -> float:
    config = executor.layout.config
    exact, _ = run_pass(executor, inputs, None)
    assert exact is not None
    if inputs.input_chunks is None:
        rows = read_embeddings(executor.layout, read_tile, inputs.tokens[0, :-1])
    else:
        rows = decode_activations(inputs.input_chunks, config.width, config.activation_bits)
    claimed = decode_activations(output_chunks, config.width, config.activation_bits)
    return measure_change_error(rows, claimed, exact)


def read_embeddings(layout: StageLayout, read_tile: TileReader, tokens: Tokens) -> Floats:
    """Return the embedding rows of a flat array of tokens."""
    width = layout.config.width
    rows = np.empty((len(tokens), width), np.float32)
    for tile in layout.tiles:
        is_in_tile = (tokens >= tile.start // width) & (tokens < tile.stop // width)
        if tile.kind == "embedding" and is_in_tile.any():
            rows[is_in_tile] = read_tile(tile).reshape(-1, width)[tokens[is_in_tile] - tile.start // width]
    return rows


def _select_one(index: int) -> range:
    return range(index, index + 1)
