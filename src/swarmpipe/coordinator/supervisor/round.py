"""One attempt of one stage to prepare the next step: admission, averaging, then proof of storage."""

from collections import Counter
from collections.abc import Collection, Sequence

import msgspec

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.stage_context import Member, StageContext, SubmittedUpdate
from swarmpipe.coordinator.supervisor.admission import admit_updates
from swarmpipe.coordinator.supervisor.aggregators import assign_tiles
from swarmpipe.coordinator.supervisor.holders import HolderTally
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode, merge_ids, pack_ids, unpack_ids
from swarmpipe.protocol.session_messages import (
    AggregatorDuty,
    ContributorLost,
    RoundPlan,
    RoundResult,
    TilesAggregated,
    TilesMissing,
    TileState,
)
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateStatement
from swarmpipe.runlog.entries import AuditOutcomes, NodeWork, SavedUpdate, StageRecord, TileRecord
from swarmpipe.runtime.errors import ProtocolError

SLOW_LINK_RATE = 1.25e6  # bytes a second; a round on links this slow still meets its timeout
BASE_TIMEOUT_S = 5.0
MIN_AGGREGATOR_GRACE_S = 1.5
MAX_SOURCE_COUNT = 16
NO_DUTY_STEPS = 10
TIMEOUT_BACKOFF = 1.5
MAX_TIMEOUT_SCALE = 16.0


class Round:
    """`failure` names why the round must be redone. create_record succeeds once enough holders are proven."""

    def __init__(
        self, stage: StageContext, replicas: Sequence[Member], excluded_ids: Collection[int], timeout_scale: float = 1.0
    ) -> None:
        self.stage = stage
        self.step = stage.state.next_step
        self.replicas = {member.node_id: member for member in replicas}
        self.failure = ""
        self.holders: HolderTally | None = None
        eligible = [member for member in replicas if member.node_id not in excluded_ids]
        self.admissions = admit_updates(stage.state, stage.stage_index, eligible)
        self.admitted: dict[int, list[SubmittedUpdate]] = {
            node_id: admission.admitted for node_id, admission in self.admissions.items() if admission.admitted
        }
        update_ids = [update.update_id for updates in self.admitted.values() for update in updates]
        self.round_id = hash_bytes(encode((stage.stage_index, self.step, stage.random.randbytes(16), update_ids)))
        config, layout = stage.config, stage.layout
        round_bytes = layout.parameter_count * (config.contribution_bits + config.published_bits) / 8
        self._timeout_scale = timeout_scale
        self._timeout_s = timeout_scale * (BASE_TIMEOUT_S + round_bytes / SLOW_LINK_RATE)
        self._has_timed_out = False
        self._start_time = stage.now
        self._deadline = stage.now + self._timeout_s
        self._previous_tiles = stage.state.stages[stage.stage_index].tiles or [TileRecord()] * len(layout.tiles)
        self._owners: list[Member] = []
        self._plans: dict[int, RoundPlan] = {}
        self._awaited_ids: set[int] = set()
        self._backup_ids: dict[int, int] = {}
        self._statements: dict[int, AggregateStatement] = {}
        self._missing_reporters: dict[int, set[int]] = {}  # by aggregator
        self._update_root = b""
        if self.step == 0:
            self._announce_result()
        else:
            self._send_plans(eligible)

    @property
    def participant_ids(self) -> set[int]:
        """The nodes whose updates or aggregates the round contains, or will if they answer."""
        reported_ids = {self._owners[index].node_id for index in self._statements}
        return self.admitted.keys() | self._awaited_ids | reported_ids

    def get_next_timeout_scale(self) -> float:
        """Timeouts grow until a slow round fits, and shrink to twice the duration of a round that succeeds."""
        if self.failure:
            return min(MAX_TIMEOUT_SCALE, self._timeout_scale * (TIMEOUT_BACKOFF if self._has_timed_out else 1.0))
        return max(1.0, self._timeout_scale * min(1.0, 2 * (self.stage.now - self._start_time) / self._timeout_s))

    def list_dependencies(self) -> bytes:
        paths = [update.header.dependencies for updates in self.admitted.values() for update in updates]
        return merge_ids([*paths, pack_ids(self.participant_ids)])

    def handle_aggregates(self, node_id: int, message: TilesAggregated) -> list[Signed]:
        """Accept an aggregator's tiles, all or none. Return the accepted statements."""
        if node_id not in self._awaited_ids:
            return []
        public_key = self.stage.state.nodes[node_id].public_key
        statements = [signed.verify(AggregateStatement, public_key) for signed in message.statements]
        expected_indices = [index for index, owner in enumerate(self._owners) if owner.node_id == node_id]
        if [statement.tile_index for statement in statements] != expected_indices:
            raise ProtocolError(f"node {node_id} aggregated other tiles than {expected_indices}")
        for signed, statement in zip(message.statements, statements, strict=True):
            contributor_ids = unpack_ids(statement.contributor_ids)
            previous = self._previous_tiles[statement.tile_index]
            if (
                (signed.signer_id, statement.stage_index) != (node_id, self.stage.stage_index)
                or statement.round_id != self.round_id
                or len(self.admitted.keys() & contributor_ids) != len(contributor_ids)
                or statement.parent_state_root not in (b"", previous.state_root, previous.backup_root)
                or len(statement.payload_digest) != len(self.round_id)
            ):
                raise ProtocolError(f"the aggregate of tile {statement.tile_index} does not match the admission plan")
        self._statements.update({statement.tile_index: statement for statement in statements})
        self._stop_awaiting(node_id)
        return message.statements

    def handle_missing(self, node_id: int, message: TilesMissing) -> None:
        """Redo the round without an aggregator once so many replicas lack its tiles that no majority can store them."""
        for owner in {self._owners[index] for index in message.tile_indices if index in self._statements}:
            reporters = self._missing_reporters.setdefault(owner.node_id, set())
            reporters.add(node_id)
            if self.holders and not self.holders.is_proven and 2 * len(reporters) >= len(self.replicas):
                self._suspend_aggregator(owner)
                self.failure = f"the tiles of aggregator {owner.node_id} are unavailable or invalid"

    def resend_plan(self, node_id: int) -> None:
        """A connection that was replaced may have lost the plan. The replica ignores a duplicate."""
        if self.holders is None and node_id in self.replicas:
            self.stage.send(node_id, self._plans[node_id])

    def remove_replica(self, node_id: int) -> None:
        if self.replicas.pop(node_id, None) is None:
            return
        for replica_id in self.replicas:
            self.stage.send(replica_id, ContributorLost(self.round_id, node_id))
        if node_id in self._awaited_ids:
            self._stop_awaiting(node_id)
        if self.holders:
            self.holders.advance()

    def tick(self) -> None:
        self._has_timed_out = self.stage.now >= self._deadline
        if self.holders is None:
            if self._has_timed_out:
                self._announce_result()
            return
        self.holders.advance()
        if not self.holders.is_proven:
            if len({member.host_id for member in self.replicas.values()}) < MIN_HOLDER_COUNT:
                self.failure = f"fewer than {MIN_HOLDER_COUNT} hosts remain in the round"
            elif self._has_timed_out:
                self.failure = f"fewer than {MIN_HOLDER_COUNT} hosts stored step {self.step} in time"

    def create_record(self, audits: AuditOutcomes) -> StageRecord:
        assert self.holders is not None and self.holders.is_proven
        shares = self._measure_shares()
        work = []
        for node_id, admission in self.admissions.items():
            if admission.admitted and node_id not in shares:
                continue  # no tile includes it, so its updates stay submitted for the next step
            updates = [
                SavedUpdate(u.header.sequence, u.update_id, u.header.version, u.header.batch_ids, u.is_sampled)
                for u in admission.admitted
            ]
            share = shares.get(node_id, 0.0)
            work.append(NodeWork(node_id, admission.resolved_sequence, updates, share, dict(admission.refused_hops)))
        return StageRecord(
            self.stage.stage_index,
            self.step,
            self.round_id,
            self._update_root,
            self.holders.weights_root,
            self.holders.list_holders(),
            work,
            self.list_dependencies(),
            [self._create_tile_record(index) for index in range(len(self._previous_tiles))],
            audits,
        )

    def _send_plans(self, eligible: Sequence[Member]) -> None:
        stage = self.stage
        if self.admitted:
            self._owners = assign_tiles(stage.layout.tiles, self._previous_tiles, eligible, stage.random, stage.now)
        positions = {member: position for position, member in enumerate(dict.fromkeys(self._owners))}
        self._awaited_ids = {member.node_id for member in positions}
        contributors = {
            node_id: [(update.update_id, len(update.header.batch_ids)) for update in updates]
            for node_id, updates in self.admitted.items()
        }
        replica_contacts = [member.contact for member in self.replicas.values()]
        aggregators = [member.contact for member in positions]
        tile_owners = [positions[owner] for owner in self._owners]
        for node_id, member in self.replicas.items():
            duty = None
            if member in positions:
                states = [self._locate_state(index) for index, owner in enumerate(self._owners) if owner is member]
                duty = AggregatorDuty(states, contributors, replica_contacts)
            update_ids = [update_id for update_id, _ in contributors.get(node_id, ())]
            plan = RoundPlan(self.round_id, self.step, update_ids, aggregators, tile_owners, duty, self._timeout_s)
            self._plans[node_id] = plan
            stage.send(node_id, plan)
        if not self._awaited_ids:
            self._announce_result()

    def _locate_state(self, tile_index: int) -> TileState:
        stage, previous, owner = self.stage, self._previous_tiles[tile_index], self._owners[tile_index]
        copies = [
            (root, stage.members[holder_id].contact)
            for root, holder_id in (
                (previous.state_root, previous.state_holder_id),
                (previous.backup_root, previous.backup_holder_id),
            )
            if holder_id in stage.members
        ]
        # Tiles take turns, so that backups do not all share one round's uplink.
        is_due = (self.step + tile_index) % stage.config.state_backup_steps == 0
        target = None
        if is_due and (others := [member for member in self.replicas.values() if member.host_id != owner.host_id]):
            target = stage.random.choice(others).contact
            self._backup_ids[tile_index] = target.node_id
        return TileState(tile_index, copies, target)

    def _stop_awaiting(self, node_id: int) -> None:
        self._awaited_ids.remove(node_id)
        if not self._awaited_ids:
            self._announce_result()
        elif 2 * len(self._statements) >= len(self._owners):
            grace_s = max(MIN_AGGREGATOR_GRACE_S, (self.stage.now - self._start_time) / 2)
            self._deadline = min(self._deadline, self.stage.now + grace_s)

    def _suspend_aggregator(self, member: Member) -> None:
        member.no_duty_until = self.stage.now + NO_DUTY_STEPS * self.stage.state.step_interval_s

    def _announce_result(self) -> None:
        stage = self.stage
        for owner in self._owners:
            if owner.node_id in self._awaited_ids:
                self._suspend_aggregator(owner)
        self._awaited_ids = set()
        delivered_size = sum(stage.layout.tiles[index].size for index in self._statements)
        if self._owners and 2 * delivered_size < stage.layout.parameter_count:
            self.failure = "most tiles missed their deadline"
            return
        digests = b"".join(
            self._statements[tile.index].payload_digest if tile.index in self._statements else hash_bytes(b"")
            for tile in stage.layout.tiles
        )
        self._update_root = hash_bytes(digests) if self.step else b""
        self._deadline = stage.now + self._timeout_s
        self.holders = HolderTally(stage, self.round_id, self.replicas, stage.now + self._timeout_s / 2)
        contacts = [member.contact for member in self.replicas.values()]
        for node_id in self.replicas:
            sources = stage.random.sample(contacts, min(len(contacts), MAX_SOURCE_COUNT))
            stage.send(node_id, RoundResult(self.round_id, self.step, stage.state.next_learning_rate, digests, sources))

    def _measure_shares(self) -> dict[int, float]:
        sizes: Counter[int] = Counter()
        for index, statement in self._statements.items():
            sizes.update(dict.fromkeys(unpack_ids(statement.contributor_ids), self.stage.layout.tiles[index].size))
        return {node_id: size / self.stage.layout.parameter_count for node_id, size in sizes.items()}

    def _create_tile_record(self, index: int) -> TileRecord:
        previous, statement = self._previous_tiles[index], self._statements.get(index)
        if statement is None:
            return msgspec.structs.replace(previous, aggregator_id=0, is_state_reset=False)
        owner_id = self._owners[index].node_id
        backup = previous.backup_root, previous.backup_holder_id
        if index in self._backup_ids:
            backup = statement.state_root, self._backup_ids[index]
        is_reset = bool(previous.state_root) and not statement.parent_state_root
        return TileRecord(owner_id, statement.state_root, owner_id, *backup, is_reset)
