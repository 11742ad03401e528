"""Assignment of tiles to aggregators, and the custody of each tile's optimizer state.

A state is only ever pushed, as a backup, and a tile goes to a replica that reports holding its state. The supervisor
names the parent state, so an aggregator can neither reset it nor choose an older one.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass

from swarmpipe.coordinator.stage_context import Member, StageContext
from swarmpipe.coordinator.supervisor.stage_status import get_reported_median
from swarmpipe.optimization.state import get_backup_steps, get_state_size
from swarmpipe.runlog.entries import TileRecord

MAX_SLOWNESS = 1.8  # a new aggregator's service time, relative to the stage's median
MAX_INCUMBENT_SLOWNESS = 2.5
# Of the stage's median upload rate. Below 2/3, a replica's own contribution takes as long as the others' whole round.
MIN_UPLOAD_RATIO = 0.7
MIN_INCUMBENT_UPLOAD_RATIO = 0.6
SHORT_UPLOAD_FRACTION = 0.1  # of step_interval_s; a contribution that leaves sooner does not delay a step
MIN_ALLOWED_FRACTION = 0.25  # of the replicas; below it, barred ones aggregate too, or a few uplinks would carry all


@dataclass(frozen=True)
class TileAssignment:
    owner: Member
    parent_root: bytes  # none if the state starts from zero
    backup_target: Member | None
    is_backup_required: bool  # otherwise it uses only idle uplink time
    pending_root: bytes = b""  # of an earlier backup that is in transit; the tile gets no other meanwhile


def index_state_holders(members: Iterable[Member]) -> dict[bytes, list[Member]]:
    holders: defaultdict[bytes, list[Member]] = defaultdict(list)
    for member in members:
        for root in member.state_roots:
            holders[root].append(member)
    return holders


def list_allowed_aggregators(stage: StageContext, members: Sequence[Member]) -> list[Member]:
    barred_ids = stage.offenses.list_barred_ids((member.node_id for member in members), "aggregate")
    allowed = [member for member in members if member.node_id not in barred_ids]
    barred = [member for member in members if member.node_id in barred_ids]
    missing_count = max(1, int(MIN_ALLOWED_FRACTION * len(members))) - len(allowed)
    return allowed + stage.random.sample(barred, max(0, missing_count))


def select_aggregators(stage: StageContext, members: Sequence[Member], incumbent_ids: Collection[int]) -> list[Member]:
    """Return the well-connected members. A requirement that few meet is waived, since members report their own."""
    typical_service_s = get_reported_median([member.service_s for member in members])
    typical_rate = get_reported_median([member.pipeline.upload_rate for member in members])
    contribution_bytes = stage.layout.parameter_count * stage.config.optimizer.contribution_bits / 8
    sufficient_rate = contribution_bytes / (SHORT_UPLOAD_FRACTION * stage.config.optimizer.step_interval_s)

    def is_fast(member: Member) -> bool:
        limit = MAX_INCUMBENT_SLOWNESS if member.node_id in incumbent_ids else MAX_SLOWNESS
        return not typical_service_s or member.service_s <= limit * typical_service_s

    def has_spare_upload(member: Member) -> bool:
        rate = member.pipeline.upload_rate or typical_rate
        ratio = MIN_INCUMBENT_UPLOAD_RATIO if member.node_id in incumbent_ids else MIN_UPLOAD_RATIO
        return rate >= min(ratio * typical_rate, sufficient_rate)

    candidates = list(members)
    for requirement in (
        lambda member: member.contact.reachability != "relayed",
        lambda member: member.is_accepting and member.draining_until_step < stage.state.step,
        has_spare_upload,
        is_fast,
    ):
        selected = list(filter(requirement, candidates))
        if len(selected) >= max(2, MIN_ALLOWED_FRACTION * len(members)):
            candidates = selected
    return candidates


def assign_tiles(
    stage: StageContext,
    previous: Sequence[TileRecord],
    members: Sequence[Member],
    overdue: Sequence[Member],
    pending_roots: Collection[bytes],
    blocking_ids: Collection[int] = (),
) -> list[TileAssignment]:
    """A tile that should move stays with a holder of its state for this round, and is backed up to its next owner.

    Members with an overdue audit keep only the tiles whose state nobody else holds. So do barred members
    during an outage or a handover, except blocking_ids, whose tiles continue from a backup or from a zero state.
    """
    allowed = list_allowed_aggregators(stage, members)
    candidates = select_aggregators(stage, allowed, {record.state_holder_id for record in previous})
    stage.random.shuffle(candidates)
    is_outage = 2 * len(allowed) <= len(members)  # only a fault of the lab bars so many
    departing = [member for member in members if is_outage or stage.state.step < member.handover_until_step]
    departing = [member for member in departing if member.node_id not in blocking_ids]
    departing += [member for member in overdue if stage.offenses.is_allowed(member.node_id, "aggregate")]
    holders_by_root = index_state_holders(dict.fromkeys([*allowed, *departing]))
    parent_roots, holders = [], []
    for tile, record in zip(stage.layout.tiles, previous, strict=True):
        parent_root, parent_holders = _select_parent_state(record, get_state_size(tile), holders_by_root)
        parent_roots.append(parent_root)
        holders.append(parent_holders)
    preferred = _balance_tiles(stage, holders, candidates)
    # A fixed secret order, through which each tile's backups rotate, so that no replica can block them for long.
    rotation = sorted(
        candidates if len({member.host_id for member in candidates}) > 1 else members,
        key=lambda member: stage.secret.sample("backup", member.node_id),
    )
    step, candidate_set, assignments = stage.state.step + 1, set(candidates), []
    backup_steps = get_backup_steps(stage.layout, len(candidates))
    for index, record in enumerate(previous):
        owner, target = preferred[index], None
        turn_count, turn_phase = divmod(step + index, backup_steps)
        if holders[index] and owner not in holders[index]:
            if len(holders[index]) > 1 or turn_count % 2:  # otherwise the next owner may be refusing backups
                target = owner
            owner = min(holders[index], key=lambda member: member not in candidate_set)
        if target is None:
            others = (rotation[(turn_count + offset) % len(rotation)] for offset in range(len(rotation)))
            target = next((member for member in others if member.host_id != owner.host_id), None)
        roots = record.list_roots(parent_roots[index])
        if pending_root := next((root for root in roots if root in pending_roots), b""):
            assignments.append(TileAssignment(owner, parent_roots[index], None, False, pending_root))
            continue
        copy_holders = (member for root in roots for member in holders_by_root.get(root, ()) if member is not owner)
        has_copy = not candidate_set.isdisjoint(copy_holders)
        is_required = not turn_phase or owner not in candidate_set or not has_copy
        assignments.append(TileAssignment(owner, parent_roots[index], target, is_required))
    return assignments


def _select_parent_state(
    record: TileRecord, state_size: int, holders_by_root: Mapping[bytes, list[Member]]
) -> tuple[bytes, list[Member]]:
    """Return the newest root of record that has holders, and those holders, the incumbent first.

    An aggregator can report the root of another tile's state. A member that holds it with another size than
    state_size could not decode it, and would be penalized for all its tiles, so it is no holder for this tile.
    """
    for root in record.list_roots():
        holders = [item for item in holders_by_root.get(root, ()) if item.state_sizes.get(root) in (None, state_size)]
        if holders:
            return root, sorted(holders, key=lambda member: member.node_id != record.state_holder_id)
    return b"", []


def _balance_tiles(stage: StageContext, holders: Sequence[Sequence[Member]], candidates: list[Member]) -> list[Member]:
    """Return each tile's preferred owner: a holder of its state below the fair load, or else the least loaded."""
    tiles = sorted(stage.layout.tiles, key=lambda tile: -tile.size)
    loads = dict.fromkeys(candidates, 0)
    fair_load = stage.layout.parameter_count / len(candidates)
    owners: dict[int, Member] = {}
    for choices in (slice(0, 1), slice(1, None), None):
        for tile in (tile for tile in tiles if tile.index not in owners):
            options = (
                [m for m in holders[tile.index][choices] if loads.get(m, fair_load) < fair_load] if choices else loads
            )
            if options:
                owners[tile.index] = min(options, key=loads.__getitem__)
                loads[owners[tile.index]] += tile.size
    return [owners[index] for index in range(len(tiles))]
