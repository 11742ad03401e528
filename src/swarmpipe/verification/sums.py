"""Checks that an offset or a contribution is the quantized sum of the updates that it lists, which are its terms."""

import hashlib
import itertools
import random
from collections.abc import Sequence

from swarmpipe.model.layout import StageLayout
from swarmpipe.optimization.contributions import quantize_contribution
from swarmpipe.optimization.local import (
    OFFSET_TERM_WEIGHT,
    combine_updates,
    get_max_offset_rms,
    measure_offset_rms,
    sum_updates,
)
from swarmpipe.protocol.audit_messages import ContributionTask
from swarmpipe.protocol.blobs import Chunk, hash_bytes
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Admission, ContributionStatement, UpdateHeader, WeightsManifest
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.materials import gather_in_order
from swarmpipe.verification.offset_tiles import OFFSET_TILE_COUNT, count_compared_tiles
from swarmpipe.verification.task_context import TaskContext

ROUNDING_MARGIN = 1.01  # A clipped tile is quantized again.
PARAMETERS_PER_HASH_BLOCK = 1 << 16  # The selection of those tiles then takes about 20 ms at `20b`.


def select_offset_tiles(layout: StageLayout, offset_root: bytes, offset: Sequence[Chunk]) -> list[int]:
    """Return the indices of the tiles whose terms exist for an offset whose admissions lack keeps_all_tiles."""
    indices = list(range(len(layout.tiles)))
    if len(indices) <= OFFSET_TILE_COUNT:
        return indices
    block_count = 1 << max(1, (layout.parameter_count // PARAMETERS_PER_HASH_BLOCK).bit_length() - 1)
    seed = hashlib.scrypt(offset_root, salt=b"offset tiles", n=block_count, r=8, p=1, maxmem=1 << 30)
    return _draw_tiles(layout, offset, indices, OFFSET_TILE_COUNT, seed)


async def check_offset(context: TaskContext, manifest: WeightsManifest, offset: Sequence[Chunk]) -> None:
    layout, config = context.layout, context.config
    admissions = [context.materials.verify_lab_statement(signed, Admission) for signed in manifest.admissions]
    update_ids = [admission.update_id for admission in admissions]
    if len(set(update_ids)) != len(update_ids):
        raise ProtocolError(f"the weights of step {manifest.step} repeat an update")
    headers = await gather_in_order(_fetch_header(context, update_id) for update_id in update_ids)
    if manifest.step - (version := min(header.version for header in headers)) > config.pipeline.max_staleness:
        raise ProtocolError(f"the weights of step {manifest.step} include an update of {version=}")

    def select_compared_tiles() -> list[int]:
        count = count_compared_tiles(layout)
        if any(admission.keeps_all_tiles for admission in admissions):
            return _draw_tiles(layout, offset, list(range(len(offset))), count, context.seed, OFFSET_TERM_WEIGHT)
        kept_indices = select_offset_tiles(layout, manifest.offset_root, offset)
        return _draw_tiles(layout, offset, kept_indices, count, context.seed)

    indices = await context.replayer.compute(select_compared_tiles)
    terms = await gather_in_order(_fetch_tiles(context, header, indices) for header in headers)

    def compare_tiles() -> None:
        for index, *payloads in zip(indices, *terms, strict=True):
            expected = combine_updates(config, layout.tiles[index], payloads)
            if expected != bytes(offset[index]):
                raise ProtocolError(f"tile {index} of the offset of step {manifest.step} differs from its replay")
        for tile, payload in zip(layout.tiles, offset, strict=True):
            max_rms = ROUNDING_MARGIN * get_max_offset_rms(tile, len(headers))
            if not measure_offset_rms(tile, payload, config.optimizer.offset_bits) <= max_rms:
                raise ProtocolError(f"tile {tile.index} of the offset of step {manifest.step} exceeds {max_rms=:.3g}")

    await context.replayer.compute(compare_tiles)


async def verify_contribution(context: TaskContext, task: ContributionTask) -> None:
    """The check of the aggregate has compared the statement's updates with the round's plan."""
    statement = context.verify_statement(task.statement, ContributionStatement)
    tile = context.layout.tiles[statement.tile_index]
    headers = await gather_in_order(_fetch_header(context, update_id) for update_id in statement.update_ids)
    terms = await gather_in_order(_fetch_tiles(context, header, [tile.index]) for header in headers)
    payloads, hop_counts = [term[0] for term in terms], [len(header.batch_ids) for header in headers]

    def replay_contribution() -> bytes:
        context.add_to_witness(total := sum_updates(context.config, tile, payloads, hop_counts))
        return quantize_contribution(context.config, tile, total)

    if hash_bytes(await context.replayer.compute(replay_contribution)) != statement.payload_digest:
        raise ProtocolError(f"the contribution to tile {tile.index} differs from its replay")


def _draw_tiles(
    layout: StageLayout, offset: Sequence[Chunk], indices: list[int], count: int, seed: bytes, min_rms: float = 0.0
) -> list[int]:
    """Draw count of indices by their squared norm, so that a large forgery cannot hide in few tiles.

    Each tile counts with at least min_rms, or one that is forged to zero would never be drawn.
    """
    generator = random.Random(seed)

    def draw_priority(index: int) -> float:
        rms = measure_offset_rms(tile := layout.tiles[index], offset[index], layout.config.optimizer.offset_bits)
        rms = max(rms, min_rms)
        return rms * rms * tile.size / generator.expovariate(1.0)

    return sorted(sorted(indices, key=draw_priority)[-count:])


async def _fetch_header(context: TaskContext, update_id: bytes) -> UpdateHeader:
    signed = decode(await context.fetcher.fetch_chunk(update_id), Signed)
    header = context.verify_statement(signed, UpdateHeader)
    if signed.signer_id != context.node_id or header.stage_index != context.layout.stage_index:
        raise ProtocolError(f"a sum includes an update of node {signed.signer_id}, stage {header.stage_index}")
    return header


async def _fetch_tiles(context: TaskContext, header: UpdateHeader, indices: Sequence[int]) -> list[Chunk]:
    """Consecutive indices share a request."""
    starts, stops = [i for i in indices if i - 1 not in indices], [i + 1 for i in indices if i + 1 not in indices]
    bits = context.config.optimizer.update_bits
    downloads = [context.fetch_tiles(header.tiles_root, bits, span) for span in map(range, starts, stops)]
    return list(itertools.chain(*await gather_in_order(downloads)))
