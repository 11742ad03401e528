"""One attempt of one stage to prepare the next step: admission, averaging, then proof of storage."""

import math
import statistics
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.offenses import OffenseKind
from swarmpipe.coordinator.stage_context import Member, StageContext, SubmittedUpdate
from swarmpipe.coordinator.supervisor.admission import admit_updates
from swarmpipe.coordinator.supervisor.aggregators import TileAssignment, assign_tiles
from swarmpipe.coordinator.supervisor.duty_monitor import DutyMonitor, is_corroborated
from swarmpipe.coordinator.supervisor.holders import HolderTally, count_hosts, select_deferred_ids
from swarmpipe.coordinator.supervisor.state_records import create_tile_records, list_backup_requests
from swarmpipe.optimization.state import get_state_size
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode, merge_ids, pack_ids, unpack_ids
from swarmpipe.protocol.session_messages import (
    AggregatorDuty,
    ContributorLost,
    RoundPlan,
    RoundResult,
    StepStored,
    StorageProof,
    TileDuty,
    TilesAggregated,
    TilesDue,
    TilesMissing,
)
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateStatement
from swarmpipe.runlog.entries import AuditOutcomes, NodeWork, SavedUpdate, StageRecord
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.round_rules import EMPTY_DIGEST, validate_aggregate

SLOW_LINK_RATE = 1.25e6  # bytes a second; a round on links this slow still meets its timeout
SLOW_COMPUTE_RATE = 1e7  # parameters a second, to encode and aggregate on a third of a core
BASE_TIMEOUT_S = 5.0
PEER_TIMEOUT_S = 0.02  # an aggregator's time for the handshake and the messages of one replica
# A late contribution or published tile gets a grace period, and an aggregator, which waits for those, twice as long.
MIN_GRACE_S = 0.15
MAX_GRACE_S = 0.8  # beyond it, waits grow with the time that the other replicas take
GRACE_PER_REPLICA_S = 0.005  # raises that limit, since the last of many replicas is later than the last of few
GRACE_SMOOTHING = 0.2
DUE_FRACTION = 0.6  # of an aggregator's grace period; it is then told to close its tiles
LATE_FRACTION = 0.8
MAX_SOURCE_COUNT = 16
LOSS_NOTICE_INTERVAL_PER_REPLICA_S = 0.001  # a partition would otherwise cost a message for each pair of replicas
TIMEOUT_BACKOFF = 1.5
MAX_TIMEOUT_SCALE = 16.0
RETRY_TIMEOUT_SCALE = 2.0  # two rounds in a row have timed out


@dataclass(frozen=True)
class RoundTiming:
    """What one round learns for the next."""

    timeout_scale: float = 1.0
    grace_s: float = MAX_GRACE_S


class Round:
    """`failure` names why the round must be redone. create_record succeeds once enough holders are proven."""

    def __init__(
        self,
        stage: StageContext,
        replicas: Sequence[Member],
        excluded_ids: Collection[int],
        timing: RoundTiming,
        overdue_ids: Collection[int] = (),
        unawaited_ids: Mapping[int, list[int]] | None = None,
        pending_roots: Collection[bytes] = (),
        blocking_ids: Collection[int] = (),
    ) -> None:
        self.stage = stage
        self._unawaited_ids = unawaited_ids or {}  # by aggregator
        self._pending_roots = pending_roots  # the optimizer states whose backups are in transit
        self._blocking_ids = blocking_ids  # the aggregators that have repeatedly failed this step's rounds
        self.step = stage.state.next_step
        self.replicas = {member.node_id: member for member in replicas}
        self.failure = ""
        self.phase_times: dict[str, float] = {}  # since the cutoff
        self.holders: HolderTally | None = None
        self._overdue = [member for member in replicas if member.node_id in overdue_ids]
        eligible = [member for member in replicas if member.node_id not in excluded_ids]
        self.admissions = admit_updates(stage.state, stage.stage_index, eligible)
        self.admitted: dict[int, list[SubmittedUpdate]] = {
            node_id: admission.admitted for node_id, admission in self.admissions.items() if admission.admitted
        }
        update_ids = [update.update_id for updates in self.admitted.values() for update in updates]
        self.round_id = hash_bytes(encode((stage.stage_index, self.step, stage.random.randbytes(16), update_ids)))
        config, layout = stage.config, stage.layout
        round_bytes = (
            layout.parameter_count * (config.optimizer.contribution_bits + config.optimizer.published_bits) / 8
        )
        self._timeout_scale, self._grace_s = timing.timeout_scale, timing.grace_s
        round_bytes *= max(1.0, len(replicas) / len(layout.tiles))  # with few tiles, few uplinks carry the round
        base_timeout_s = BASE_TIMEOUT_S + PEER_TIMEOUT_S * len(replicas) + round_bytes / SLOW_LINK_RATE
        base_timeout_s += layout.parameter_count / SLOW_COMPUTE_RATE
        self._timeout_s = timing.timeout_scale * base_timeout_s
        self._has_timed_out = False
        self._start_time = stage.now
        self._deadline = stage.now + self._timeout_s
        self._due_time = math.inf
        self._reminded_ids: set[int] = set()  # the aggregators that got TilesDue
        self._unfinished_ids: set[int] = set()  # the aggregators that a timeout left without their grace period
        self._lineage = stage.state.stages[stage.stage_index].optimizer
        self._previous_tiles = self._lineage.list_tiles(len(layout.tiles))
        self._assignments: list[TileAssignment] = []
        self._plans: dict[int, RoundPlan] = {}
        self._awaited_ids: set[int] = set()
        self._report_times: dict[int, float] = {}  # by aggregator
        self._statements: dict[int, AggregateStatement] = {}
        self._missing_reporters: dict[int, set[int]] = {}  # by aggregator
        self._late_ids: dict[int, set[int]] = {}  # by reporter
        self._lost_ids: list[int] = []  # not yet announced
        self._loss_notice_time = 0.0
        self._revision = -1
        self._update_root = b""
        if self.step == 0 and not stage.state.imposed_roots:
            self._announce_result()
        else:
            self._send_plans(eligible)

    @property
    def participant_ids(self) -> set[int]:
        """The nodes whose updates or aggregates the round contains, or will if they answer."""
        reported_ids = {self._get_owner_id(index) for index in self._statements}
        return self.admitted.keys() | self._awaited_ids | reported_ids

    def get_next_timing(self) -> RoundTiming:
        """Timeouts grow until a slow round fits, and shrink to twice the duration of a round that succeeds.

        The grace period follows twice the time of the median aggregator, and doubles when it was too short for someone.
        """
        if self.failure:
            is_slow = self._has_timed_out or bool(self._missing_reporters)
            scale = min(MAX_TIMEOUT_SCALE, self._timeout_scale * (TIMEOUT_BACKOFF if is_slow else 1.0))
            return RoundTiming(scale, scale * MAX_GRACE_S)
        scale = self._timeout_scale * min(1.0, 2 * (self.stage.now - self._start_time) / self._timeout_s)
        if self._unfinished_ids:
            scale = min(MAX_TIMEOUT_SCALE, self._timeout_scale * TIMEOUT_BACKOFF)
        grace_s = self._grace_s
        if any(
            node_ids.difference(self._unawaited_ids.get(key, ())) for key, node_ids in self._list_omitted_ids().items()
        ):
            grace_s *= 2
        elif self._report_times:
            typical_s = statistics.median_low(self._report_times.values()) - self._start_time
            grace_s += GRACE_SMOOTHING * (2 * typical_s - grace_s)
        max_grace_s = max(MAX_GRACE_S, GRACE_PER_REPLICA_S * len(self.replicas))
        return RoundTiming(max(1.0, scale), min(max_grace_s, max(MIN_GRACE_S, grace_s)))

    def list_dependencies(self) -> bytes:
        paths = [update.header.dependencies for updates in self.admitted.values() for update in updates]
        return merge_ids([*paths, pack_ids(self.participant_ids)])

    def depends_on_flagged(self) -> bool:
        """Return whether a flag has ruled out this round's updates, aggregates or optimizer states."""
        is_state_discarded = not self._lineage.tiles and any(tile.state_root for tile in self._previous_tiles)
        return is_state_discarded or self.stage.state.depends_on_flagged(self.list_dependencies())

    def handle_aggregates(self, node_id: int, message: TilesAggregated) -> list[Signed]:
        """Accept an aggregator's statements, all or none. Return the accepted ones."""
        if node_id not in self._awaited_ids:
            return []
        try:
            statements = {
                item.tile_index: item for item in (self._read_statement(node_id, s) for s in message.statements)
            }
            if len(statements) < len(message.statements):
                raise ProtocolError(f"node {node_id} reported a tile twice")
        except ProtocolError:
            self._stop_awaiting(node_id)
            raise
        member = self.replicas[node_id]
        for index, assignment in enumerate(self._assignments):
            if assignment.owner is member and index not in statements:
                member.state_roots.discard(assignment.parent_root)
                self.stage.offenses.record_offense("missed_aggregate", node_id, f"it left out tile {index}")
        for index, statement in statements.items():
            member.state_roots.add(statement.state_root)
            member.state_sizes[statement.state_root] = get_state_size(self.stage.layout.tiles[index])
        self._statements.update(statements)
        self._report_times[node_id] = self.stage.now
        self._stop_awaiting(node_id)
        return message.statements

    def handle_missing(self, node_id: int, message: TilesMissing) -> None:
        """Revise the result without an aggregator's tiles once more replicas lack them than can be dishonest."""
        if any(index >= len(self._previous_tiles) for index in message.tile_indices):
            raise ProtocolError(f"node {node_id} reported a tile outside tile_count={len(self._previous_tiles)}")
        if self.holders is None or self.holders.is_proven or message.revision != self._revision:
            return
        self.holders.handle_stored(node_id, b"")
        failed_ids = set()
        for owner_id in {self._get_owner_id(index) for index in message.tile_indices if index in self._statements}:
            reporters = self._missing_reporters.setdefault(owner_id, set())
            reporters.add(node_id)
            if is_corroborated(len(reporters), len(self.replicas)):
                failed_ids.add(owner_id)
        for owner_id in sorted(failed_ids):
            kind: OffenseKind = "withheld_tiles" if owner_id in self.replicas else "missed_aggregate"
            self.stage.offenses.record_offense(kind, owner_id, "its tiles are unavailable or invalid")
            self.stage.emit("round_repaired", step=self.step, aggregator_id=owner_id)
        if failed_ids:
            self._statements = {
                i: item for i, item in self._statements.items() if self._get_owner_id(i) not in failed_ids
            }
            self._announce_result()

    def handle_storage(self, node_id: int, message: StepStored | StorageProof) -> None:
        if self.holders is None or message.revision != self._revision:
            return
        if isinstance(message, StorageProof):
            self.holders.handle_proof(node_id, message)
        else:
            self.holders.handle_stored(node_id, message.weights_root)
            self._late_ids.setdefault(node_id, self._report_times.keys() & message.late_ids)
        self.holders.advance()
        for name, has_ended in (("stored_s", self.holders.weights_root), ("proven_s", self.holders.is_proven)):
            if has_ended:
                self.phase_times.setdefault(name, self.stage.now - self._start_time)

    def resend_plan(self, node_id: int) -> None:
        """A connection that was replaced may have lost the plan. The replica ignores a duplicate."""
        if self.holders is None and node_id in self.replicas:
            self.stage.send(node_id, self._plans[node_id])

    def remove_replica(self, node_id: int) -> None:
        if self.replicas.pop(node_id, None) is None:
            return
        self._lost_ids.append(node_id)
        if node_id in self._awaited_ids:
            if self.stage.state.nodes[node_id].stage_index == self.stage.stage_index:  # or the leader has moved it
                self.stage.offenses.record_offense("missed_aggregate", node_id, "it left during its duty")
            self._stop_awaiting(node_id)
        if self.holders:
            if self.holders.is_proven:  # the step may have waited for other stages, and a new challenge needs time
                self._deadline = max(self._deadline, self.stage.now + BASE_TIMEOUT_S)
            self.holders.advance()

    def tick(self) -> None:
        if self._lost_ids and self.stage.now >= self._loss_notice_time:
            message, self._lost_ids = ContributorLost(self.round_id, self._lost_ids), []
            self._loss_notice_time = self.stage.now + LOSS_NOTICE_INTERVAL_PER_REPLICA_S * len(self.replicas)
            for node_id in self.replicas:
                self.stage.send(node_id, message)
        self._has_timed_out = self.stage.now >= self._deadline
        if self.holders is None:
            if self._has_timed_out:
                self._announce_result()
            elif self.stage.now >= self._due_time:
                self._due_time, self._reminded_ids = math.inf, self._awaited_ids.copy()
                for node_id in sorted(self._awaited_ids):
                    self.stage.send(node_id, TilesDue(self.round_id))
            return
        self.holders.advance()
        if not self.holders.is_proven:
            if count_hosts(self.replicas.values()) < MIN_HOLDER_COUNT:
                self.failure = f"fewer than {MIN_HOLDER_COUNT} hosts remain in the round"
            elif self._has_timed_out:
                self.failure = f"fewer than {MIN_HOLDER_COUNT} hosts stored step {self.step} in time"
                self.holders.attribute_timeout()

    def attribute_failures(self, monitor: DutyMonitor) -> None:
        """Score the replicas' duties, once this round has failed or its step is saved."""
        if self.failure:
            missing_indices = set(range(len(self._assignments))) - self._statements.keys()
            monitor.record_failed_round(set(map(self._get_owner_id, missing_indices)), len(self._plans))
        if self.holders is None or not self._statements:
            return
        if self.failure:  # an uncorroborated report of missing tiles counts against both sides
            reporter_ids = set().union(*self._missing_reporters.values())
            monitor.record_round("storing", "missed_storage", reporter_ids, reporter_ids)
            monitor.record_round("publishing", "missed_aggregate", self._missing_reporters, self._missing_reporters)
            return
        self.holders.attribute_failures(monitor)
        monitor.record_omissions(self.admitted.keys() & self.replicas.keys(), omitted_ids := self._list_omitted_ids())
        monitor.record_backups(list_backup_requests(self.stage.layout, self.step, self._assignments, self._statements))
        counts = Counter(node_id for node_ids in self._late_ids.values() for node_id in node_ids)
        late_ids = {node_id for node_id, count in counts.items() if is_corroborated(count, len(self._late_ids))}
        typical_time = statistics.median_low(self._report_times.values())
        late_time = typical_time + LATE_FRACTION * self._get_aggregator_grace_s(typical_time)
        late_ids |= {node_id for node_id, report_time in self._report_times.items() if report_time > late_time}
        late_ids |= {
            node_id for node_id in self._reminded_ids if omitted_ids.get(node_id) == set()
        }  # it lacked nothing
        aggregator_ids = [*self._report_times, *sorted(self._unfinished_ids)]
        monitor.record_round("aggregating in time", "missed_aggregate", aggregator_ids, late_ids | self._unfinished_ids)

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
            create_tile_records(self.stage, self._previous_tiles, self._assignments, self._statements),
            audits,
        )

    def _send_plans(self, eligible: Sequence[Member]) -> None:
        stage = self.stage
        if self.admitted:
            self._assignments = assign_tiles(
                stage, self._previous_tiles, eligible, self._overdue, self._pending_roots, self._blocking_ids
            )
        duties: dict[Member, list[TileDuty]] = {}
        backup_indices: dict[Member | None, list[int]] = {}
        for index, item in enumerate(self._assignments):
            target = item.backup_target.contact if item.backup_target else None
            duties.setdefault(item.owner, []).append(TileDuty(index, item.parent_root, target, item.is_backup_required))
            backup_indices.setdefault(item.backup_target, []).append(index)
        positions = {member: position for position, member in enumerate(duties)}
        named_roots = {root for tile in self._previous_tiles for root in tile.list_roots()}
        self._awaited_ids = {member.node_id for member in positions}
        contributors = {
            node_id: [(update.update_id, len(update.header.batch_ids)) for update in updates]
            for node_id, updates in self.admitted.items()
        }
        replica_contacts = [member.contact for member in self.replicas.values()]
        aggregators = [member.contact for member in positions]
        tile_owners = [positions[item.owner] for item in self._assignments]
        deferred_ids = select_deferred_ids(stage, self.replicas.values())
        for node_id, member in self.replicas.items():
            self._plans[node_id] = RoundPlan(
                self.round_id,
                self.step,
                [update_id for update_id, _ in contributors.get(node_id, ())],
                aggregators,
                tile_owners,
                AggregatorDuty(duties[member], contributors, replica_contacts, self._unawaited_ids.get(node_id, []))
                if member in duties
                else None,
                self._timeout_s,
                self._grace_s,
                backup_indices.get(member, []),
                sorted(member.state_roots & named_roots),
                deferred_ids,
            )
            stage.send(node_id, self._plans[node_id])
        if not self._awaited_ids:
            self._announce_result()

    def _get_owner_id(self, tile_index: int) -> int:
        return self._assignments[tile_index].owner.node_id

    def _list_omitted_ids(self) -> dict[int, set[int]]:
        """Return, for each aggregator, the remaining contributors that some of its tiles lack."""
        contributor_ids = self.admitted.keys() & self.replicas.keys()
        omitted_ids: dict[int, set[int]] = {}
        for index, statement in self._statements.items():
            missing_ids = contributor_ids.difference(unpack_ids(statement.contributor_ids))
            omitted_ids.setdefault(self._get_owner_id(index), set()).update(missing_ids)
        return omitted_ids

    def _read_statement(self, node_id: int, signed: Signed) -> AggregateStatement:
        statement = signed.verify(AggregateStatement, self.stage.state.nodes[node_id].public_key)
        index = statement.tile_index
        if index >= len(self._assignments) or not signed.signer_id == node_id == self._get_owner_id(index):
            raise ProtocolError(f"node {node_id} does not aggregate tile {index}")
        expected = self.round_id, self.stage.stage_index, self._assignments[index].parent_root
        if (statement.round_id, statement.stage_index, statement.parent_state_root) != expected:
            raise ProtocolError(f"the aggregate of tile {index} has another round, stage or parent state than the plan")
        validate_aggregate(statement, self.admitted)
        return statement

    def _get_aggregator_grace_s(self, typical_time: float) -> float:
        return max(2 * self._grace_s, (typical_time - self._start_time) / 2)

    def _stop_awaiting(self, node_id: int) -> None:
        self._awaited_ids.remove(node_id)
        if not self._awaited_ids:
            self._announce_result()
        elif 2 * len(self._statements) >= len(self._assignments) and len(self._report_times) > 1:
            now, grace_s = self.stage.now, self._get_aggregator_grace_s(self.stage.now)
            if now + grace_s < self._deadline:
                self._deadline, self._due_time = now + grace_s, now + DUE_FRACTION * grace_s

    def _open_tally(self, plurality_time: float) -> HolderTally:
        self._revision += 1
        self._deadline = self.stage.now + self._timeout_s
        is_retry = self._timeout_scale >= RETRY_TIMEOUT_SCALE
        self.holders = HolderTally(self.stage, self.round_id, self._revision, self.replicas, plurality_time, is_retry)
        return self.holders

    def _is_timeout_short(self) -> bool:
        """Return whether most aggregators missed the timeout, or met it with less than a grace period to spare."""
        if 2 * len(self._awaited_ids) > len(self.replicas):
            return True
        if len(self._report_times) < 2:
            return False
        typical_time = statistics.median_low(self._report_times.values())
        return typical_time + self._get_aggregator_grace_s(typical_time) > self._start_time + self._timeout_s

    def _announce_result(self) -> None:
        stage = self.stage
        if self._is_timeout_short():
            self._unfinished_ids = self._awaited_ids
        else:
            for node_id in sorted(self._awaited_ids):
                stage.offenses.record_offense("missed_aggregate", node_id, "it missed the deadline")
        self._awaited_ids = set()
        delivered_size = sum(stage.layout.tiles[index].size for index in self._statements)
        if self._assignments and 2 * delivered_size < stage.layout.parameter_count:
            self.failure = "most tiles missed their deadline"
            return
        digests = b"".join(
            self._statements[tile.index].payload_digest if tile.index in self._statements else EMPTY_DIGEST
            for tile in stage.layout.tiles
        )
        self.phase_times["result_s"] = stage.now - self._start_time
        self._update_root = hash_bytes(digests) if self.step else b""
        self._open_tally(stage.now + self._timeout_s / 2)
        contacts, learning_rate = [member.contact for member in self.replicas.values()], stage.state.next_learning_rate
        for node_id in self.replicas:
            sources = stage.random.sample(contacts, min(len(contacts), MAX_SOURCE_COUNT))
            stage.send(node_id, RoundResult(self.round_id, self.step, learning_rate, digests, sources, self._revision))

    def _measure_shares(self) -> dict[int, float]:
        sizes: Counter[int] = Counter()
        for index, statement in self._statements.items():
            sizes.update(dict.fromkeys(unpack_ids(statement.contributor_ids), self.stage.layout.tiles[index].size))
        return {node_id: size / self.stage.layout.parameter_count for node_id, size in sizes.items()}
