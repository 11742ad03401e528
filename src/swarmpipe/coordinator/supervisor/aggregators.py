"""Assignment of tiles to aggregators, and the custody of each tile's optimizer state.

A state is on the tile's aggregator and on its auditor, which computed it too. Any other aggregator fetches it, if
necessary through the supervisor, so a state is available while one holder has a session. The supervisor names the
parent state, so an aggregator can neither reset it nor choose an older one. A tile whose state is unavailable keeps it
for a few steps without an update. If many are, the round first waits briefly.
"""

import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace

from swarmpipe.config.uplinks import MIN_AGGREGATOR_RATIO
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.stage_status import StageUplinks, get_reported_median
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.state import get_backup_steps, get_state_size
from swarmpipe.protocol.round_schedule import MAX_AGGREGATOR_COUNT, QUORUM_FRACTION
from swarmpipe.runlog.entries import TileRecord

MAX_SLOWNESS = 1.8  # a new aggregator's service time, relative to the stage's median
MAX_INCUMBENT_SLOWNESS = 2.5
SHORT_HOP_FRACTION = 0.25  # of step_interval_s; aggregating takes less than a hop, so such a replica is fast enough
INCUMBENT_TOLERANCE = 1.15  # of an aggregator's rate and load, since moving a tile moves its state
MIN_ALLOWED_FRACTION = 0.25  # of the replicas; below it, barred ones aggregate too, or a few uplinks would carry all
OTHER_CONNECTION_COUNT = 40  # of an aggregator: to the lab, the neighbouring stages and joiners
MAX_SOURCE_COUNT = 2  # of a fetched state
MAX_FETCH_COUNT = 3  # rounds in which a tile's only state does not arrive, before the tile restarts from zero
MAX_ABSENT_SHARE = 0.1  # of the parameters. Churn and colluders hold less, so only an outage makes a round wait.
RETURN_TIMEOUT_HEARTBEATS = 3  # in units of heartbeat_timeout_s; a worker repeats its registration at least every 8 s


@dataclass(frozen=True)
class TileAssignment:
    owner: Member
    parent_root: bytes = b""  # none if the state starts from zero
    source_ids: Sequence[int] = ()  # They serve the parent state, unless owner holds it.
    auditor: Member | None = None  # It holds the parent state. None draws one. The plan reveals neither.
    is_proxied: bool = False  # No source may aggregate, as across a partition, so the supervisor forwards the state.


def index_state_holders(members: Iterable[Member]) -> dict[bytes, list[Member]]:
    holders: defaultdict[bytes, list[Member]] = defaultdict(list)
    for member in members:
        for root in member.state_roots:
            holders[root].append(member)
    return holders


def list_allowed_aggregators(
    stage: StageEnvironment, offenses: OffenseTracker, members: Sequence[Member]
) -> list[Member]:
    barred_ids = offenses.list_barred_ids((member.node_id for member in members), "aggregate")
    barred_ids.update(member.node_id for member in members if member.is_cut_off)
    allowed = [member for member in members if member.node_id not in barred_ids]
    barred = [member for member in members if member.node_id in barred_ids]
    missing_count = max(1, int(MIN_ALLOWED_FRACTION * len(members))) - len(allowed)
    return allowed + stage.random.sample(barred, max(0, missing_count))


def select_aggregators(
    stage: StageEnvironment, members: Sequence[Member], incumbent_ids: Collection[int], stage_size: int
) -> list[Member]:
    """Return the well-connected members. A requirement that few meet is waived, since members report their own."""
    typical_service_s = get_reported_median([member.service_s for member in members])
    uplinks = StageUplinks(stage, members)

    def is_fast(member: Member) -> bool:
        limit = MAX_INCUMBENT_SLOWNESS if member.node_id in incumbent_ids else MAX_SLOWNESS
        max_service_s = max(limit * typical_service_s, SHORT_HOP_FRACTION * stage.config.optimizer.step_interval_s)
        return not typical_service_s or member.service_s <= max_service_s

    def has_spare_upload(member: Member) -> bool:
        tolerance = INCUMBENT_TOLERANCE if member.node_id in incumbent_ids else 1.0
        return tolerance * uplinks.get_rate(member) >= MIN_AGGREGATOR_RATIO * uplinks.full_rate

    candidates = list(members)
    for requirement in (
        lambda member: member.contact.reachability != "relayed",
        lambda member: not 0 < member.max_connection_count < stage_size + OTHER_CONNECTION_COUNT,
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
    """Chooses each tile's aggregator and parent state, and whether it keeps its auditor."""

    def __init__(self, stage: StageEnvironment, members: Mapping[int, Member], offenses: OffenseTracker) -> None:
        self._stage = stage
        self._members = members
        self._offenses = offenses
        self._assignments: list[TileAssignment] = []  # of the latest round
        self._fetch_counts: dict[int, int] = {}  # by tile index: the consecutive rounds whose fetch has failed
        self._former_members: dict[int, Member] = {}  # at the latest assignment
        self._connected_ids: set[int] = set()  # The replicas have connections to these, even if a flag discards states.
        self.first_aggregators: list[Member] = []  # from the commit of step 0 until the first assignment

    def select_first_aggregators(self) -> None:
        """Where few aggregators serve many replicas, their handshakes would multiply the first round's time."""
        members, tile_count = list(self._members.values()), len(self._stage.layout.tiles)
        if len(members) > 2 * tile_count:
            self.first_aggregators = select_aggregators(self._stage, members, (), len(members))[:tile_count]
            self._connected_ids = {member.node_id for member in self.first_aggregators}

    def awaits_holders(self, replicas: Sequence[Member], cutoff_time: float) -> bool:
        """Return whether a round should wait, since many of the latest states are only on nodes that may return.

        It waits one heartbeat_timeout_s beyond the expiry of their sessions, and while replicas return after an outage.
        """
        stage, held_roots = self._stage, set().union(*(member.state_roots for member in self._list_sources()))
        absent = _find_absent_holders(stage, replicas, lambda record: record.state_root not in held_roots)
        if stage.state.rollback or _measure_share(stage, absent) <= MAX_ABSENT_SHARE:
            return False
        members = {**self._former_members, **self._members}
        heard_times = (members[key].heard_time for node_ids in absent.values() for key in node_ids if key in members)
        heard_time = min(cutoff_time, max(heard_times, default=0.0))
        timeout_s, join_times = stage.config.membership.heartbeat_timeout_s, [item.join_time for item in replicas]
        max_time = statistics.median_low(join_times) + RETURN_TIMEOUT_HEARTBEATS * timeout_s
        return stage.now < max(heard_time + 2 * timeout_s, min(max(join_times) + timeout_s, max_time))

    def assign_tiles(
        self, replicas: Sequence[Member], excluded_ids: Collection[int], first_owners: Sequence[Member] = ()
    ) -> list[TileAssignment]:
        """In a repetition, first_owners are the aggregators by tile index that have the contributions already."""
        stage = self._stage
        previous = stage.state.stages[stage.stage_index].optimizer.list_tiles(len(stage.layout.tiles))
        members = [member for member in replicas if member.node_id not in excluded_ids] or replicas
        allowed = list_allowed_aggregators(stage, self._offenses, members)
        incumbent_ids = {record.state_holder_id for record in previous} | self._connected_ids
        incumbent_ids.update(member.node_id for member in first_owners)
        self._connected_ids, self.first_aggregators = set(), []  # so that a repeated round can try other aggregators
        candidates = select_aggregators(stage, allowed, incumbent_ids, len(self._members))
        if not first_owners:
            self._count_failed_fetches()
        self._former_members = dict(self._members)
        all_holders, allowed_holders = index_state_holders(self._list_sources()), index_state_holders(allowed)
        allowed_set = set(allowed)
        given_up = {index for index, count in self._fetch_counts.items() if count >= MAX_FETCH_COUNT}
        parents = [
            _select_parent_state(record, tile, allowed_holders if tile.index in given_up else all_holders)
            for tile, record in zip(stage.layout.tiles, previous, strict=True)
        ]
        absent = _find_absent_holders(
            stage, replicas, lambda record: all_holders.keys().isdisjoint(record.list_roots())
        )
        absent = absent if _measure_share(stage, absent) <= 1 - QUORUM_FRACTION else {}  # More could fail the round.
        choices = [[*first_owners[index : index + 1], *holders] for index, (_, holders) in enumerate(parents)]
        owners, backup_steps = _balance_tiles(stage, choices, candidates), get_backup_steps(stage.layout, len(allowed))
        movable_count, self._assignments = stage.layout.parameter_count / backup_steps, []
        loads: Counter[Member] = Counter()  # in parameters. A state's source is the holder that uploads the least.
        for tile, owner in zip(stage.layout.tiles, owners, strict=True):
            loads[owner] += tile.size
        for tile, record, (root, holders), owner in zip(stage.layout.tiles, previous, parents, owners, strict=True):
            substitutes = [item for item in holders if item in allowed_set]
            if substitutes and owner not in choices[tile.index]:
                if tile.index in self._fetch_counts or movable_count <= 0:
                    owner = min(substitutes, key=lambda member: member not in candidates)
                else:
                    movable_count -= tile.size
            others = [item for item in holders if item is not owner]
            # Only the log's holders count, since a partner could claim to hold every state.
            auditors = (item for item in others if item.node_id in (record.backup_holder_id, record.state_holder_id))
            auditor = min(auditors, key=lambda item: item.node_id != record.backup_holder_id, default=None)
            sources = [] if owner in holders else sorted(substitutes or others, key=loads.__getitem__)
            loads.update(dict.fromkeys(sources[:1], tile.size))
            source_ids = [item.node_id for item in sources[:MAX_SOURCE_COUNT]]
            if tile.index in absent and tile.index not in given_up:
                root, source_ids = record.state_root, absent[tile.index]  # The fetch fails, which keeps the state.
            self._assignments.append(TileAssignment(owner, root, source_ids, auditor, not substitutes))
        return _redraw_auditors(stage, self._assignments, backup_steps)

    def _list_sources(self) -> list[Member]:
        return [member for member in self._members.values() if not member.is_silent]

    def _count_failed_fetches(self) -> None:
        """Such a tile goes to a holder that may aggregate. Training never waits for several rounds that they fail."""
        indices = [
            index
            for index, item in enumerate(self._assignments)
            if item.source_ids and item.parent_root not in item.owner.state_roots
            if self._members.get(item.owner.node_id) is item.owner  # An outage says nothing about the sources.
        ]
        increment = MAX_FETCH_COUNT if _measure_share(self._stage, indices) > 0.5 else 1
        self._fetch_counts = {index: self._fetch_counts.get(index, 0) + increment for index in indices}

    def record_aggregators(self, members: Iterable[Member]) -> None:
        """These have aggregated the latest saved step."""
        self._connected_ids.update(member.node_id for member in members)


def _find_absent_holders(
    stage: StageEnvironment, replicas: Sequence[Member], is_missing: Callable[[TileRecord], bool]
) -> dict[int, list[int]]:
    """Return by the index of each missing tile the holders in the log that may return, if it has any."""
    state, present_ids = stage.state, {0, *(member.node_id for member in replicas)}
    absent: defaultdict[int, list[int]] = defaultdict(list)
    for index, record in enumerate(state.stages[stage.stage_index].optimizer.tiles):
        for node_id in sorted({record.state_holder_id, record.backup_holder_id} - present_ids):
            is_in_stage = not state.get_rejection(node_id) and state.nodes[node_id].stage_index == stage.stage_index
            if is_in_stage and is_missing(record):
                absent[index].append(node_id)
    return absent


def _measure_share(stage: StageEnvironment, tile_indices: Iterable[int]) -> float:
    return sum(stage.layout.tiles[index].size for index in tile_indices) / stage.layout.parameter_count


def _redraw_auditors(
    stage: StageEnvironment, assignments: list[TileAssignment], backup_steps: int
) -> list[TileAssignment]:
    """Take the auditor from a secret 1 / backup_steps of each aggregator's tiles, and from at least one.

    An aggregator knows the auditor that holds a state, so without this a colluding pair would risk too little.
    """
    sizes, assignments = [get_state_size(tile) for tile in stage.layout.tiles], list(assignments)
    min_bytes = max(sizes) / stage.config.verification.emulated_size_ratio
    indices_by_owner: defaultdict[Member, list[int]] = defaultdict(list)
    for index, item in enumerate(assignments):
        if item.auditor:
            indices_by_owner[item.owner].append(index)
    # This rounds the last tile without a bias. All stages round up in the same steps, which only an emulation notices.
    min_share = (stage.state.step % backup_steps + 0.5) / backup_steps
    for indices in indices_by_owner.values():
        remaining_bytes = max(min_bytes, sum(sizes[index] for index in indices) / backup_steps)
        for index in stage.random.sample(indices, len(indices)):
            if remaining_bytes >= min_share * sizes[index]:
                assignments[index] = replace(assignments[index], auditor=None)
            remaining_bytes -= sizes[index]
    return assignments


def _select_parent_state(
    record: TileRecord, tile: Tile, holders_by_root: Mapping[bytes, list[Member]]
) -> tuple[bytes, list[Member]]:
    """Return the newest root of record that has holders, and those, the log's first.

    An aggregator can report the root of another tile's state. A member that holds it with another size than
    that of tile could not decode it, and would be penalized for all its tiles, so it is no holder for this tile.
    """
    logged_ids, state_size = (record.state_holder_id, record.backup_holder_id), get_state_size(tile)
    for root in record.list_roots():
        holders = [item for item in holders_by_root.get(root, ()) if item.state_sizes.get(root) in (None, state_size)]
        if holders:
            return root, sorted(holders, key=lambda member: [member.node_id != key for key in logged_ids])
    return b"", []


def _balance_tiles(
    stage: StageEnvironment, holders: Sequence[Sequence[Member]], candidates: list[Member]
) -> list[Member]:
    """Return each tile's preferred owner: a holder of its state below its share, or else the one that ends soonest."""
    tiles = sorted(stage.layout.tiles, key=lambda tile: -tile.size)
    shares, loads = StageUplinks(stage, candidates).select_load_shares(), dict.fromkeys(candidates, 0)
    max_loads = {key: INCUMBENT_TOLERANCE * share * stage.layout.parameter_count for key, share in shares.items()}
    owners: dict[int, Member] = {}

    def list_holders(tile: Tile, choices: slice) -> list[Member]:
        members = (member for member in holders[tile.index][choices] if member in loads)
        return [member for member in members if not loads[member] or loads[member] + tile.size / 2 < max_loads[member]]

    for choices in (slice(0, 1), slice(1, None), None):
        for tile in (tile for tile in tiles if tile.index not in owners):
            if options := list_holders(tile, choices) if choices else candidates:
                owners[tile.index] = min(options, key=lambda member: (loads[member] + tile.size) / shares[member])
                loads[owners[tile.index]] += tile.size
    return [owners[index] for index in range(len(tiles))]
