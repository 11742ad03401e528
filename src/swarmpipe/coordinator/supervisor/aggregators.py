"""Assignment of tiles to aggregators, and the custody of each tile's optimizer state.

A state is only ever pushed, as a backup, and a tile goes to a replica that reports holding its state. The supervisor
names the parent state, so an aggregator can neither reset it nor choose an older one.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass

from swarmpipe.coordinator.stage_context import Member, StageContext
from swarmpipe.coordinator.supervisor.stage_status import get_reported_median
from swarmpipe.optimization.state import get_backup_steps, get_state_size, get_transfer_steps
from swarmpipe.protocol.round_schedule import MAX_AGGREGATOR_COUNT
from swarmpipe.protocol.work import AggregateStatement
from swarmpipe.runlog.entries import TileRecord

MAX_SLOWNESS = 1.8  # a new aggregator's service time, relative to the stage's median
MAX_INCUMBENT_SLOWNESS = 2.5
# Of the stage's median upload rate. Below 2/3, a replica's own contribution takes as long as the others' whole round.
MIN_UPLOAD_RATIO = 0.7
MIN_INCUMBENT_UPLOAD_RATIO = 0.6
SHORT_UPLOAD_FRACTION = 0.1  # of step_interval_s; a contribution that leaves sooner does not delay a step
MIN_ALLOWED_FRACTION = 0.25  # of the replicas; below it, barred ones aggregate too, or a few uplinks would carry all
OTHER_CONNECTION_COUNT = 40  # of an aggregator: to the lab, the neighbouring stages and joiners
MAX_HANDOVER_ROUND_COUNT = 4  # in which a barred or excluded member keeps the tiles whose states only it holds


@dataclass(frozen=True)
class TileAssignment:
    owner: Member
    parent_root: bytes  # none if the state starts from zero
    backup_target: Member | None
    is_backup_required: bool  # otherwise it uses only idle uplink time
    pending_root: bytes = b""  # of an earlier backup that is in transit; the tile gets no other meanwhile


@dataclass(frozen=True)
class PendingBackup:
    state_root: bytes
    owner: Member
    target: Member
    due_step: int


def index_state_holders(members: Iterable[Member]) -> dict[bytes, list[Member]]:
    holders: defaultdict[bytes, list[Member]] = defaultdict(list)
    for member in members:
        for root in member.state_roots:
            holders[root].append(member)
    return holders


def list_allowed_aggregators(stage: StageContext, members: Sequence[Member]) -> list[Member]:
    barred_ids = stage.offenses.list_barred_ids((member.node_id for member in members), "aggregate")
    barred_ids.update(member.node_id for member in members if member.is_cut_off)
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
        lambda member: not 0 < member.max_connection_count < len(stage.members) + OTHER_CONNECTION_COUNT,
        lambda member: member.is_accepting and member.node_id not in stage.state.drain_end_steps,
        has_spare_upload,
        is_fast,
    ):
        selected = list(filter(requirement, candidates))
        if len(selected) >= max(2, MIN_ALLOWED_FRACTION * len(members)):
            candidates = selected
    stage.random.shuffle(candidates)
    return sorted(candidates, key=lambda member: member.node_id not in incumbent_ids)[:MAX_AGGREGATOR_COUNT]


class TileCustody:
    """Chooses each tile's aggregator, parent state and backup, and follows the required backups until they arrive."""

    def __init__(self, stage: StageContext) -> None:
        self._stage = stage
        self._backups: dict[int, PendingBackup] = {}  # by tile index
        self._failed_partner_ids: dict[int, int] = {}  # by node id: the other party of its latest failed backup
        self._handover_counts: Counter[int] = Counter()  # of rounds, by node id
        self._connected_ids: set[int] = set()  # The replicas have connections to these, even if a flag discards states.
        self.first_aggregators: list[Member] = []  # from the commit of step 0 until the first assignment

    def select_first_aggregators(self) -> None:
        """Where few aggregators serve many replicas, their handshakes would multiply the first round's time."""
        members, tile_count = list(self._stage.members.values()), len(self._stage.layout.tiles)
        if len(members) > 2 * tile_count:
            self.first_aggregators = select_aggregators(self._stage, members, ())[:tile_count]
            self._connected_ids = {member.node_id for member in self.first_aggregators}

    def assign_tiles(
        self, replicas: Sequence[Member], excluded_ids: Collection[int], first_owners: Sequence[Member] = ()
    ) -> list[TileAssignment]:
        """A tile that should move stays with a holder of its state for this round, and is backed up to the next one.

        In a repetition, first_owners are the aggregators by tile index that have the contributions already.
        """
        stage = self._stage
        previous = stage.state.stages[stage.stage_index].optimizer.list_tiles(len(stage.layout.tiles))
        members = [member for member in replicas if member.node_id not in excluded_ids] or replicas
        allowed = list_allowed_aggregators(stage, members)
        incumbent_ids = {record.state_holder_id for record in previous} | self._connected_ids
        incumbent_ids.update(member.node_id for member in first_owners)
        self._connected_ids, self.first_aggregators = set(), []  # so that a repeated round can try other aggregators
        candidates = select_aggregators(stage, allowed, incumbent_ids)
        parents = self._select_parent_states(previous, replicas, allowed)
        choices = [holders or first_owners[index : index + 1] for index, (_, holders) in enumerate(parents)]
        preferred = _balance_tiles(stage, choices, candidates)
        # A fixed secret order, through which each tile's backups rotate, so that no replica can block them for long.
        rotation = sorted(
            candidates if len({member.host_id for member in candidates}) > 1 else members,
            key=lambda member: stage.secret.sample("backup", member.node_id),
        )
        candidate_set, copy_holders, assignments = set(candidates), index_state_holders(candidates), []
        backup_steps = get_backup_steps(stage.layout, len(candidates))
        for index, (parent_root, holders) in enumerate(parents):
            owner, target = preferred[index], None
            turn_count, turn_phase = divmod(stage.state.step + 1 + index, backup_steps)
            if holders and owner not in holders:
                if len(holders) > 1 or turn_count % 2:  # otherwise the next owner may be refusing backups
                    target = owner
                owner = min(holders, key=lambda member: member not in candidate_set)
            if target is None:
                others = (rotation[(turn_count + offset) % len(rotation)] for offset in range(len(rotation)))
                target = next((member for member in others if member.host_id != owner.host_id), None)
            roots, backup = previous[index].list_roots(parent_root), self._backups.get(index)
            if backup and backup.state_root in roots and self._is_in_transit(backup):
                assignments.append(TileAssignment(owner, parent_root, None, False, backup.state_root))
                continue
            has_copy = any(member is not owner for root in roots for member in copy_holders.get(root, ()))
            is_required = not turn_phase or owner not in candidate_set or not has_copy
            assignments.append(TileAssignment(owner, parent_root, target, is_required))
        return assignments

    def record_backups(
        self, assignments: Sequence[TileAssignment], statements: Mapping[int, AggregateStatement]
    ) -> None:
        """Score the earlier backups that have arrived or are due, and remember those of the latest saved step."""
        stage = self._stage
        self._connected_ids.update(assignments[index].owner.node_id for index in statements)
        balances: Counter[tuple[int, bool]] = Counter()  # arrivals less failures, by node id and whether it sent them
        for index, backup in list(self._backups.items()):
            if (is_in_transit := self._is_in_transit(backup)) and stage.state.step < backup.due_step:
                continue
            del self._backups[index]
            owner_id, target_id = backup.owner.node_id, backup.target.node_id
            for node_id, partner_id in ((owner_id, target_id), (target_id, owner_id)):
                if not is_in_transit:
                    balances[node_id, node_id == owner_id] += 1
                elif self._failed_partner_ids.get(node_id) != partner_id:  # so one cheater cannot frame its partners
                    balances[node_id, node_id == owner_id] -= 1
                    self._failed_partner_ids[node_id] = partner_id
        for node_id in {node_id for node_id, _ in balances}:
            has_failed = min(balances[node_id, False], balances[node_id, True]) < 0
            stage.offenses.record_outcome("aggregating", node_id, has_failed)
        required = {index: assignments[index] for index in statements if assignments[index].is_backup_required}
        sizes: Counter[Member] = Counter()
        for index, item in required.items():
            sizes[item.owner] += get_state_size(stage.layout.tiles[index])
        for index, item in required.items():
            if item.backup_target:
                due_step = stage.state.step + get_transfer_steps(stage.layout, sizes[item.owner])
                self._backups[index] = PendingBackup(
                    statements[index].state_root, item.owner, item.backup_target, due_step
                )

    def _is_in_transit(self, backup: PendingBackup) -> bool:
        are_present = all(self._stage.members.get(item.node_id) is item for item in (backup.owner, backup.target))
        return are_present and backup.state_root not in backup.target.state_roots

    def _select_parent_states(
        self, previous: Sequence[TileRecord], replicas: Sequence[Member], allowed: Sequence[Member]
    ) -> list[tuple[bytes, list[Member]]]:
        """Return each tile's parent state and its holders.

        A member that may not aggregate keeps a tile for a few rounds, to hand over a state that only it holds.
        If it has missed the latest round, an earlier state of another member is preferred.
        """
        stage, counts = self._stage, self._handover_counts
        for member in allowed:
            del counts[member.node_id]
        allowed_holders = index_state_holders(allowed)
        all_holders = index_state_holders(
            member
            for member in (allowed if stage.timeout_count else replicas)
            if counts[member.node_id] < MAX_HANDOVER_ROUND_COUNT and stage.offenses.is_allowed(member.node_id, "hold")
        )
        parents, handover_ids = [], set()
        for tile, record in zip(stage.layout.tiles, previous, strict=True):
            root, holders = _select_parent_state(record, get_state_size(tile), allowed_holders)
            newest_root, newest_holders = _select_parent_state(record, get_state_size(tile), all_holders)
            if newest_root != root and (not holders or (record.aggregator_id and newest_root == record.state_root)):
                root, holders = newest_root, newest_holders
                handover_ids.update([member.node_id for member in holders])
            parents.append((root, holders))
        counts.update(handover_ids)
        return parents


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
