"""The offsets that local weights subtract. The check of each one's update compares it with its replay."""

from collections.abc import Sequence

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.local import compute_local_tile, get_max_offset_rms, measure_offset_rms
from swarmpipe.protocol.blobs import Chunk
from swarmpipe.protocol.work import Admission, WeightsManifest
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.materials import ReplayWeights, TileReader, gather_in_order
from swarmpipe.verification.summed_offsets import check_summed_offset
from swarmpipe.verification.sums import fetch_header
from swarmpipe.verification.task_context import TaskContext

ROUNDING_MARGIN = 1.01  # A clipped tile is quantized again.


Offsets = Sequence[tuple[bytes, Sequence[Chunk]]]  # the root and the tiles of each


def create_replay_weights(
    config: RunConfig, manifest: WeightsManifest, read_saved_tile: TileReader, offsets: Offsets
) -> ReplayWeights:
    def read_tile(tile: Tile) -> Floats:
        payloads = [chunks[tile.index] for _, chunks in offsets]
        return compute_local_tile(config, tile, read_saved_tile(tile), payloads, manifest.rate_factor)

    return ReplayWeights((manifest.step, b"".join(root for root, _ in offsets), manifest.rate_factor), read_tile)


async def fetch_offsets(context: TaskContext, manifest: WeightsManifest) -> Offsets:
    """Raises ProtocolError unless each offset is bounded, and that of an admitted and fresh update."""
    config, name = context.config, f"the weights of step {manifest.step}"
    if len(manifest.admissions) > config.max_unsaved_updates:
        raise ProtocolError(f"{name} have update_count={len(manifest.admissions)}")
    admissions = [context.materials.verify_lab_statement(signed, Admission) for signed in manifest.admissions]
    if len({admission.update_id for admission in admissions}) != len(admissions):
        raise ProtocolError(f"{name} repeat an update")
    headers = await gather_in_order(fetch_header(context, admission.update_id) for admission in admissions)
    version = min((header.version for header in headers), default=manifest.step)
    if manifest.step - version > config.pipeline.max_staleness:
        raise ProtocolError(f"{name} include an update of {version=}")
    summed_root = manifest.summed_offset_root
    roots = [summed_root] if summed_root else [header.offset_root for header in headers]
    if not all(roots) or (summed_root and (not headers or any(header.offset_root for header in headers))):
        raise ProtocolError(f"{name} contradict their updates")
    offsets = await gather_in_order(context.fetch_tiles(root, config.optimizer.offset_bits) for root in roots)
    if summed_root:
        await check_summed_offset(context, summed_root, offsets[0], admissions, headers)

    def validate_offsets() -> None:
        for offset in offsets:
            for tile, payload in zip(context.layout.tiles, offset, strict=True):
                max_rms = ROUNDING_MARGIN * get_max_offset_rms(tile, len(headers) if summed_root else 1)
                if not measure_offset_rms(tile, payload, config.optimizer.offset_bits) <= max_rms:
                    raise ProtocolError(f"tile {tile.index} of an offset of {name} exceeds {max_rms=:.3g}")

    if offsets:
        await context.replayer.compute(validate_offsets)
    return list(zip(roots, offsets, strict=True))
