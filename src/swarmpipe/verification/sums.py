"""Checks that an offset or a contribution is the quantized sum of the updates that it lists, which are its terms."""

import hashlib
import itertools
import random
from collections.abc import Sequence

from swarmpipe.model.layout import StageLayout, Tile
from swarmpipe.optimization.contributions import encode_contribution
from swarmpipe.optimization.local import combine_updates, get_max_offset_rms, measure_offset_rms
from swarmpipe.protocol.audit_messages import ContributionTask
from swarmpipe.protocol.blobs import Chunk, hash_bytes
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Admission, ContributionStatement, UpdateHeader, WeightsManifest
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.materials import gather_in_order
from swarmpipe.verification.task_context import TaskContext

OFFSET_TILE_COUNT = 32  # All terms of an offset of `20b` would be gigabytes; journal/verification-chain.md.
ROUNDING_MARGIN = 1.01  # A clipped tile is quantized again.
PARAMETERS_PER_HASH_BLOCK = 1 << 16  # The selection of those tiles then takes about 20 ms at `20b`.


def select_offset_tiles(layout: StageLayout, offset_root: bytes, offset: Sequence[Chunk]) -> list[int]:
    """Return the indices of the tiles at which an offset is compared with its terms.

    Tiles are drawn by their squared norm, so a large forgery cannot hide in few tiles. The seed is a slow hash of the
    offset, so that its signer cannot try many offsets.
    """
    block_count = 1 << max(1, (layout.parameter_count // PARAMETERS_PER_HASH_BLOCK).bit_length() - 1)
    generator = random.Random(
        hashlib.scrypt(offset_root, salt=b"offset tiles", n=block_count, r=8, p=1, maxmem=1 << 30)
    )

    def draw_priority(tile: Tile) -> float:
        rms = measure_offset_rms(tile, offset[tile.index], layout.config.optimizer.offset_bits)
        return rms * rms * tile.size / (1 - generator.random())

    return sorted(tile.index for tile in sorted(layout.tiles, key=draw_priority)[-OFFSET_TILE_COUNT:])


async def check_offset(context: TaskContext, manifest: WeightsManifest, offset: Sequence[Chunk]) -> None:
    layout, config, key = context.layout, context.config, context.materials.grant_public_key
    update_ids = [signed.verify(Admission, key).update_id for signed in manifest.admissions]
    if len(set(update_ids)) != len(update_ids):
        raise ProtocolError(f"the weights of step {manifest.step} repeat an update")
    headers = await gather_in_order(_fetch_header(context, update_id) for update_id in update_ids)
    if manifest.step - (version := min(header.version for header in headers)) > config.pipeline.max_staleness:
        raise ProtocolError(f"the weights of step {manifest.step} include an update of {version=}")
    indices = await context.replayer.compute(lambda: select_offset_tiles(layout, manifest.offset_root, offset))
    terms = await gather_in_order(_fetch_tiles(context, header, indices) for header in headers)
    hop_counts = [len(header.batch_ids) for header in headers]

    def compare_tiles() -> None:
        for index, *payloads in zip(indices, *terms, strict=True):
            expected = combine_updates(config, layout.tiles[index], payloads, hop_counts, config.optimizer.offset_bits)
            if expected != bytes(offset[index]):
                raise ProtocolError(f"tile {index} of the offset of step {manifest.step} differs from its replay")
        for tile, payload in zip(layout.tiles, offset, strict=True):
            max_rms = ROUNDING_MARGIN * get_max_offset_rms(config, tile, hop_counts)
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
    payload = await context.replayer.compute(lambda: encode_contribution(context.config, tile, payloads, hop_counts))
    if hash_bytes(payload) != statement.payload_digest:
        raise ProtocolError(f"the contribution to tile {tile.index} differs from its replay")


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
