"""Assignment of tiles to aggregators."""

import random
import statistics
from collections.abc import Sequence

from swarmpipe.coordinator.stage_context import Member
from swarmpipe.model.layout import Tile
from swarmpipe.runlog.entries import TileRecord

MAX_SLOWNESS = 1.8  # a new aggregator's service time, relative to the stage's median
MAX_INCUMBENT_SLOWNESS = 2.5


def select_aggregators(members: Sequence[Member], incumbent_ids: set[int], now: float) -> list[Member]:
    """Return the well-connected members. Each requirement is waived if nobody meets it."""
    reported = [member.service_s for member in members if member.service_s]
    typical_service_s = statistics.median(reported) if reported else 0.0

    def is_fast(member: Member) -> bool:
        limit = MAX_INCUMBENT_SLOWNESS if member.node_id in incumbent_ids else MAX_SLOWNESS
        return member.service_s <= limit * typical_service_s

    candidates = list(members)
    for requirement in (
        lambda member: now >= member.no_duty_until,
        lambda member: member.contact.reachability != "relayed",
        lambda member: member.is_accepting,
        is_fast,
    ):
        candidates = list(filter(requirement, candidates)) or candidates
    return candidates


def assign_tiles(
    tiles: Sequence[Tile],
    previous: Sequence[TileRecord],
    members: Sequence[Member],
    generator: random.Random,
    now: float,
) -> list[Member]:
    """Return each tile's aggregator. A tile stays with the holder of its optimizer state unless overloaded."""
    candidates = select_aggregators(members, {record.state_holder_id for record in previous}, now)
    generator.shuffle(candidates)
    by_id = {member.node_id: member for member in candidates}
    loads = dict.fromkeys(by_id, 0)
    fair_load = sum(tile.size for tile in tiles) / len(candidates)
    owners: dict[int, int] = {}
    largest_first = sorted(tiles, key=lambda tile: -tile.size)
    for tile in largest_first:
        holder_id = previous[tile.index].state_holder_id
        if holder_id in loads and loads[holder_id] < fair_load:
            owners[tile.index] = holder_id
            loads[holder_id] += tile.size
    for tile in largest_first:
        if tile.index not in owners:
            owners[tile.index] = min(loads, key=loads.__getitem__)
            loads[owners[tile.index]] += tile.size
    return [by_id[owners[tile.index]] for tile in tiles]
