"""One stage's preparation of the next step. Its phases are Aggregating, Storing and Prepared, or else Failed.

A round omits each contribution or tile that misses its deadline, and each tile that passes no replay. Only a fault of
most of the stage can fail it.
"""

import math
import statistics
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.config.uplinks import MIN_AGGREGATOR_RATIO
from swarmpipe.coordinator.audit.tile_replays import TileReplays
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.admission import NodeAdmission, has_unresolved_update
from swarmpipe.coordinator.supervisor.aggregators import TileAssignment
from swarmpipe.coordinator.supervisor.holders import HolderTally, count_hosts, select_stored_tiles
from swarmpipe.coordinator.supervisor.lab_copy import TileForwarder
from swarmpipe.coordinator.supervisor.round_plan import MIN_AWAITED_UPLOAD_RATIO, DocumentSender, create_plan
from swarmpipe.coordinator.supervisor.stage_status import get_reported_median
from swarmpipe.coordinator.supervisor.state_records import create_tile_records
from swarmpipe.optimization.state import get_state_size
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import encode, merge_ids, pack_ids, unpack_ids
from swarmpipe.protocol.referee_messages import Candidate, CandidateStatus
from swarmpipe.protocol.round_schedule import GRACE_S, MARGIN_RATIO, Deadline
from swarmpipe.protocol.session_messages import (
    ContributorLost,
    RoundResult,
    StepStored,
    StorageProof,
    TilesAggregated,
    TilesDue,
    TilesMissing,
)
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateStatement
from swarmpipe.runlog.credit import FULLY_PAID_RATIO
from swarmpipe.runlog.entries import AuditOutcomes, NodeWork, SavedUpdate, StageRecord
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.round_rules import EMPTY_DIGEST, get_repetition_id, validate_aggregate

COLLECTING_RATIO = 4.0  # of the time until the result; by then, even a replica without any tile has reported
LOSS_NOTICE_INTERVAL_PER_REPLICA_S = 0.001  # a partition would otherwise cost a message for each pair of replicas
REPORTED_WAIT_S = 3.0  # beyond a step interval after the result
DISHONEST_SHARE = 0.05  # of the replicas
SCORED_PARTNER_COUNT = 16  # aggregators for each contributor; scoring every pair would be quadratic in the stage


@dataclass
class Aggregating:
    """Replicas contribute, and the supervisor waits for the aggregators' statements."""

    awaited_counts: Counter[int]  # of tiles, by aggregator id
    deadline: Deadline
    reporter_count: int = 0
    end_time: float = math.inf  # it is set when the awaited aggregators get TilesDue, and leaves them the margin


@dataclass
class Storing:
    """The result is announced. Replicas store it or report missing tiles, while a referee stores it for the lab."""

    tally: HolderTally
    end_time: float
    review_time: float = math.inf  # when the result is compared with the tiles that the replicas hold


@dataclass
class Prepared:
    """Three hosts have proven their copies, and the store has one. If holders leave, the round returns to Storing."""

    tally: HolderTally
    passed_ids: list[int]  # the aggregators whose tiles have passed a replay


@dataclass
class Failed:
    """The stage cannot save, so the supervisor reports reason and starts another round when it can."""

    reason: str
    is_timeout: bool = False


def _create_mask(tile_indices: Iterable[int]) -> int:
    return sum(1 << index for index in set(tile_indices))


def _omit_sparse_tiles(statements: Mapping[int, AggregateStatement]) -> dict[int, AggregateStatement]:
    """Keep the tiles with half the median's contributors. An aggregator could list only its own, forged input."""
    counts = {index: len(unpack_ids(item.contributor_ids)) for index, item in statements.items()}
    median_count = statistics.median_low(counts.values() or [0])
    return {index: item for index, item in statements.items() if 2 * counts[index] >= median_count}


class Round:
    phase: Aggregating | Storing | Prepared | Failed

    def __init__(
        self,
        stage: StageEnvironment,
        members: Mapping[int, Member],
        offenses: OffenseTracker,
        replicas: Sequence[Member],
        admissions: Mapping[int, NodeAdmission],
        assignments: Sequence[TileAssignment],
        first_round: "Round | None" = None,
        timeout_count: int = 0,
        previous_aggregation_s: float = 0.0,
        is_retry: bool = False,
    ) -> None:
        """assignments is empty if no update is admitted. A flag has abandoned first_round, which this one repeats.

        timeout_count earlier rounds of this step have failed after their timeout. With is_retry, one has failed at all.
        """
        self.stage = stage
        self._members = members
        self._offenses = offenses
        self._is_retry = is_retry
        self.step = stage.state.next_step
        self.replicas = {member.node_id: member for member in replicas}
        self.admissions = admissions
        self.admitted = {node_id: item.admitted for node_id, item in admissions.items() if item.admitted}
        self.assignments = assignments
        new_round_id = hash_bytes(encode((stage.stage_index, self.step, stage.random.randbytes(16))))
        self._original_id: bytes = first_round._original_id if first_round else new_round_id
        self._repetition_count: int = first_round._repetition_count + 1 if first_round else 0
        self.round_id = get_repetition_id(self._original_id, self._repetition_count)
        first_owners = first_round.list_owners() if first_round else []
        self.plan = create_plan(
            stage, offenses, self.round_id, replicas, self.admitted, assignments, first_owners, timeout_count
        )
        self.statements: dict[int, AggregateStatement] = {}  # of the result's tiles, by index
        self.phase_times: dict[str, float] = {}  # in seconds since the cutoff
        self.aggregation_s: float | None = None  # the duration of the Aggregating phase, once it is complete
        self.unreachable: set[Member] = set()  # the replicas outside the side that a review has chosen
        median_rate = get_reported_median([member.pipeline.upload_rate for member in replicas]) or math.inf
        auditors = {index: item.auditor for index, item in enumerate(assignments) if item.auditor}
        self.replays = TileReplays(
            stage, offenses, self.plan, self.replicas, MIN_AWAITED_UPLOAD_RATIO * median_rate, auditors
        )
        self.forwarder = TileForwarder(stage, self.plan)
        self._start_time = stage.now
        self._timeout_s = self.plan.schedule.timeout_s
        self._documents = DocumentSender(stage.send, self.plan)
        self._previous_tiles = stage.state.stages[stage.stage_index].optimizer.list_tiles(len(stage.layout.tiles))
        self._reported: dict[int, AggregateStatement] = {}  # by tile index
        self._missing_masks: dict[int, int] = {}  # by node id: one bit for each tile that the replica lacks
        self._failed_ids: set[int] = set()  # the aggregators whose tiles were late, empty or missing
        self._lost_ids: list[int] = []  # the replicas whose departure is not yet announced
        self._loss_notice_time = 0.0
        self._proxy_permits = {
            (item.owner.node_id, source_id, item.parent_root)
            for item in assignments
            for source_id in (item.source_ids if item.is_proxied else ())
        }
        # The aggregators that have their inputs already must not set the pace for the others.
        self._start_phases(max(self.plan.schedule.contribution_s, previous_aggregation_s if first_round else 0.0))

    def list_owners(self) -> list[Member]:
        return [item.owner for item in self.assignments]

    def list_dependencies(self) -> bytes:
        """Return the nodes whose work the round contains, or will if they answer."""
        paths = [update.header.dependencies for updates in self.admitted.values() for update in updates]
        indices = self.statements if isinstance(self.phase, Prepared) else range(len(self.assignments))
        return merge_ids([*paths, pack_ids({*self.admitted, *map(self._get_owner_id, indices)})])

    def has_flagged_input(self) -> bool:
        """Return whether the round uses a flagged node's work, or optimizer states that a flag has discarded."""
        state = self.stage.state
        tiles = state.stages[self.stage.stage_index].optimizer.list_tiles(len(self._previous_tiles))
        return tiles != self._previous_tiles or state.depends_on_flagged(self.list_dependencies())

    def is_overdue(self) -> bool:
        """Return whether the contributions have had the time of their bytes, and only the timeout ends the wait."""
        if not isinstance(phase := self.phase, Aggregating) or phase.deadline.projected_s < math.inf:
            return False
        return self.stage.now >= self._start_time + MARGIN_RATIO * phase.deadline.expected_s + 2 * GRACE_S

    def resend_documents(self, node_id: int) -> None:
        """Serve a replica whose relays failed, or whose connection was replaced. It ignores duplicates."""
        if node_id in self.replicas:
            self._documents.resend_documents(node_id)

    def take_proxy_permit(self, node_id: int, source_id: int, root: bytes) -> bool:
        """Return whether node_id may fetch the state root from source_id through the supervisor. It may once."""
        is_permitted = (permit := (node_id, source_id, root)) in self._proxy_permits
        self._proxy_permits.discard(permit)
        return is_permitted

    def handle_aggregates(self, node_id: int, message: TilesAggregated) -> list[Signed]:
        """Accept an aggregator's statements, all or none. Return those that need no proof for a check."""
        if not isinstance(phase := self.phase, Aggregating) or node_id not in phase.awaited_counts:
            return []
        del phase.awaited_counts[node_id]
        statements: dict[int, AggregateStatement] = {}
        for signed in message.statements:  # The first duplicate ends it, which bounds the signatures to verify.
            statement = self._read_statement(node_id, signed)
            if statements.setdefault(statement.tile_index, statement) is not statement:
                raise ProtocolError(f"node {node_id} reported a tile twice")
        member = self.replicas[node_id]
        for index, assignment in enumerate(self.assignments):
            if assignment.owner is not member or index in statements:
                continue
            if assignment.source_ids:  # They may have withheld the parent state.
                self._offenses.record_outcome("aggregating", node_id, True, assignment.source_ids[0])
            else:
                member.remove_state(assignment.parent_root)
                self._offenses.suspend_node("aggregating", node_id, f"it left out tile {index}")
        for index, statement in statements.items():
            for root in filter(None, (statement.parent_state_root, statement.state_root)):
                member.add_state(root, get_state_size(self.stage.layout.tiles[index]))
        self._reported.update({index: item for index, item in statements.items() if item.contributor_ids})
        if nonempty := [signed for signed in message.statements if signed.read(AggregateStatement).contributor_ids]:
            self.replays.start_replay(member, nonempty)
        phase.reporter_count += 1
        return [signed for signed in message.statements if not signed.read(AggregateStatement).sum_root]

    def handle_storage(self, node_id: int, message: TilesMissing | StepStored | StorageProof) -> None:
        tile_count = len(self._previous_tiles)
        if isinstance(message, TilesMissing) and any(index >= tile_count for index in message.tile_indices):
            raise ProtocolError(f"node {node_id} reported a tile outside tile_count={tile_count}")
        if not isinstance(phase := self.phase, Storing | Prepared) or message.revision != phase.tally.revision:
            return
        if isinstance(message, StorageProof):
            phase.tally.handle_proof(node_id, message)
        elif isinstance(message, StepStored):
            self._missing_masks[node_id] = self._missing_masks.get(node_id, 0) & ~_create_mask(self.statements)
            self.replicas[node_id].is_cut_off &= not self.statements
            phase.tally.handle_stored(node_id, message.weights_root)
        elif not message.tile_indices:
            phase.tally.handle_failed_store(node_id)
        else:
            self._missing_masks[node_id] = self._missing_masks.get(node_id, 0) | _create_mask(message.tile_indices)
            self._schedule_review()

    def handle_candidate_status(self, status: CandidateStatus) -> None:
        if isinstance(self.phase, Storing):
            self.phase.tally.lab_copy.handle_status(status)

    def describe_wait(self) -> str:
        """Return what the round has long been waiting for from the lab, or ""."""
        stage, phase = self.stage, self.phase
        min_time = self._start_time + self.phase_times.get("result_s", 0.0) + stage.state.step_interval_s
        if not isinstance(phase, Storing) or stage.now < min_time + REPORTED_WAIT_S:
            return ""
        if phase.tally.lab_copy.awaits_lab:
            return f"step {self.step} waits for a referee to put it in the store: {phase.tally.lab_copy.get_reason()}"
        is_replaying = phase.tally.is_proven and "replayed_s" not in self.phase_times
        return f"step {self.step} waits for a peer or a referee to replay its tiles" if is_replaying else ""

    def remove_replica(self, node_id: int) -> None:
        if (member := self.replicas.pop(node_id, None)) is None:
            return
        self._lost_ids.append(node_id)
        self.replays.replace_auditor(node_id)
        stage, phase = self.stage, self.phase
        if isinstance(phase, Aggregating) and node_id in phase.awaited_counts:
            del phase.awaited_counts[node_id]
            is_moved = stage.state.nodes[node_id].stage_index != stage.stage_index
            is_excused = is_moved or member.is_isolated
            if not is_excused and self._has_outage():  # Colluders can leave together, so the failure is scored.
                self._failed_ids.add(node_id)
            elif not is_excused:
                self._offenses.suspend_node("aggregating", node_id, "it left during its duty")
        elif isinstance(phase, Prepared) and not phase.tally.is_proven:
            self.phase = Storing(phase.tally, stage.now + self._timeout_s)
        self._schedule_review()

    def advance_phase(self) -> None:
        """Call this after each message, and regularly."""
        self._announce_losses()
        if isinstance(self.phase, Aggregating):
            self._advance_aggregating(self.phase)
        if isinstance(self.phase, Storing):
            self._advance_storing(self.phase)

    def attribute_failures(self) -> None:
        """Record the outcomes of the replicas' duties, once the step is saved. Either party can cause an omission."""
        stage, offenses = self.stage, self._offenses
        self._suspend_failed_aggregators()
        if isinstance(self.phase, Storing | Prepared):
            self.phase.tally.attribute_failures()
        included_ids: dict[int, list[set[int]]] = {}  # by aggregator: the contributors of each of its tiles
        absent_ids = self._list_aggregators_without(self.statements)
        for index, duty in enumerate(self.plan.tiles):
            if duty.aggregator_id not in absent_ids and (index in self._reported or not duty.source_ids):
                packed_ids = self._reported[index].contributor_ids if index in self._reported else b""
                included_ids.setdefault(duty.aggregator_id, []).append(set(unpack_ids(packed_ids)))
        slow_ids = self._list_slow_contributors()
        group_count = math.ceil(len(included_ids) / SCORED_PARTNER_COUNT)
        groups: dict[int, set[int]] = {}
        for node_id in self.replicas:
            groups.setdefault(int(group_count * stage.secret.sample("partners", node_id)), set()).add(node_id)
        for group in groups.values():
            for aggregator_id in group & included_ids.keys():
                for node_id in (group & self.admitted.keys()) - {aggregator_id}:
                    omitted_share = statistics.fmean(node_id not in item for item in included_ids[aggregator_id])
                    has_failed = omitted_share > 0.5 and node_id not in slow_ids
                    offenses.record_outcome("contributing", node_id, has_failed, aggregator_id)
                    offenses.record_outcome("aggregating", aggregator_id, omitted_share > 0, node_id)

    @property
    def deadline(self) -> float:
        return self._start_time + self._timeout_s

    def create_record(self, audits: AuditOutcomes) -> StageRecord:
        assert isinstance(self.phase, Prepared)
        shares, slow_ids = self._measure_shares(), self._list_slow_contributors()
        work = []
        for node_id, admission in self.admissions.items():
            if admission.admitted and node_id not in shares:
                continue  # no tile includes it, so its updates stay submitted for the next step
            updates = [
                SavedUpdate(u.header.sequence, u.update_id, u.header.version, u.header.batch_ids, u.is_sampled)
                for u in admission.admitted
            ]
            share, refused_hops = shares.get(node_id, 0.0), dict(admission.refused_hops)
            excused_share = self._measure_excused_share(node_id) if 0 < share < FULLY_PAID_RATIO else 0.0
            sequence, is_slow = admission.resolved_sequence, node_id in slow_ids
            work.append(NodeWork(node_id, sequence, updates, share, refused_hops, excused_share, is_slow))
        return StageRecord(
            self.stage.stage_index,
            self.step,
            self.round_id,
            self.phase.tally.lab_copy.status.candidate.update_root,
            self.phase.tally.weights_root,
            self.phase.tally.list_holders(),
            work,
            self.list_dependencies(),
            create_tile_records(
                self._members.values(),
                self._previous_tiles,
                self.assignments,
                self.statements,
                self.replays.auditor_ids,
            ),
            audits,
            self._offenses.scores,
        )

    def _start_phases(self, expected_s: float) -> None:
        if not self.assignments:
            return self._announce_result({})
        deadline = Deadline(self.stage.now, expected_s, self._timeout_s)
        self.phase = Aggregating(Counter(item.owner.node_id for item in self.assignments), deadline)
        return self._documents.send_document(self.plan, self.replicas)

    def _announce_losses(self) -> None:
        stage = self.stage
        if not self._lost_ids or stage.now < self._loss_notice_time:
            return
        message, self._lost_ids = ContributorLost(self.round_id, self._lost_ids), []
        self._loss_notice_time = stage.now + LOSS_NOTICE_INTERVAL_PER_REPLICA_S * len(self.replicas)
        for node_id in self.replicas:
            stage.send(node_id, message)
        if count_hosts(self.replicas.values()) < MIN_HOLDER_COUNT:
            self.phase = Failed(f"fewer than {MIN_HOLDER_COUNT} hosts remain in the round")

    def _advance_aggregating(self, phase: Aggregating) -> None:
        stage = self.stage
        if len(self._reported) >= phase.awaited_counts.total():
            phase.deadline.record_progress(stage.now, phase.reporter_count, len(phase.awaited_counts))
        if phase.end_time == math.inf and stage.now >= phase.deadline.get_time(margin_ratio=1.0):
            phase.end_time = self._start_time + MARGIN_RATIO * (stage.now - self._start_time) + GRACE_S
            for node_id in sorted(phase.awaited_counts):
                stage.send(node_id, TilesDue(self.round_id))
        if not phase.awaited_counts or stage.now >= phase.end_time:
            self.aggregation_s = stage.now - self._start_time
            self._reported = _omit_sparse_tiles(self._reported)
            self._failed_ids.update(phase.awaited_counts)
            self._missing_masks = dict.fromkeys(phase.awaited_counts, 0)  # No cut among workers delays a report.
            if len(self.admitted.keys() & self.replicas.keys()) >= MIN_HOLDER_COUNT:  # fewer could frame an aggregator
                self._failed_ids |= self._list_aggregators_without(self._reported) & self.replicas.keys()
            self._announce_result(self._reported)

    def _advance_storing(self, phase: Storing) -> None:
        stage, tally = self.stage, phase.tally
        tally.request_lab_copy()
        if tally.lab_copy.awaits_lab:  # Waiting is the only response to a fault of the lab.
            phase.end_time = max(phase.end_time, stage.now + self._timeout_s)
        if tally.is_proven and stage.now >= tally.lab_copy.unserved_time + self._timeout_s:
            reason = f"the replicas that hold step {self.step} did not serve its update to the referee"
            for holder in tally.list_holders():
                self._offenses.suspend_node("storing", holder.node_id, reason)
            self._fail_round(reason)
        elif tally.is_proven:
            self._await_replays(phase)
        elif stage.now >= phase.end_time:
            tally.attribute_timeout()
            self._fail_round(f"fewer than {MIN_HOLDER_COUNT} hosts stored step {self.step} in time")
        elif stage.now >= phase.review_time:
            self._review_result(phase)
        else:
            tally.send_challenges()
            if tally.is_challenging:
                self.phase_times.setdefault("stored_s", stage.now - self._start_time)

    def _await_replays(self, phase: Storing) -> None:
        """Prepare the proven result once all its tiles have passed, or revise it without those that cannot."""
        stage, elapsed_s = self.stage, self.stage.now - self._start_time
        phase.end_time = max(phase.end_time, stage.now + self._timeout_s)  # for a holder that leaves meanwhile
        owner_ids = set(map(self._get_owner_id, self.statements))
        round_s = self.phase_times.setdefault("proven_s", elapsed_s)
        # An auditor that lacks only the tiles of departed aggregators is not cut off.
        connected = self._list_supplied_replicas(i for i in self.statements if self._get_owner_id(i) in self.replicas)
        awaits_majority = self._is_retry and stage.now < self.deadline
        if rejected_ids := self.replays.list_rejected_ids(owner_ids, connected, awaits_majority, round_s):
            stage.emit("tiles_rejected", step=self.step, aggregator_ids=sorted(rejected_ids))
            self._failed_ids |= self.replays.unserved_ids & self.replicas.keys()
            self._reported = {
                i: item for i, item in self._reported.items() if self._get_owner_id(i) not in rejected_ids
            }
            statements = {index: item for index, item in self.statements.items() if index in self._reported}
            self._announce_result(statements, phase.tally.revision + 1, phase.end_time)
            self._stop_awaiting_unreachable()
        elif all(map(self.replays.has_passed, owner_ids)):
            self.phase_times.setdefault("replayed_s", elapsed_s)
            if phase.tally.lab_copy.is_stored:
                self.phase, self.phase_times["lab_stored_s"] = Prepared(phase.tally, sorted(owner_ids)), elapsed_s

    def _schedule_review(self) -> None:
        """The other replicas get GRACE_S to report too, since the review assumes that a silent one lacks nothing."""
        if isinstance(self.phase, Storing) and not self._has_supplied_majority():
            self.phase.review_time = min(self.phase.review_time, self.stage.now + GRACE_S)

    def _review_result(self, phase: Storing) -> None:
        """If most replicas lack tiles, choose the tiles again, and await only the replicas that hold those."""
        stage, phase.review_time = self.stage, math.inf
        if self._has_supplied_majority():
            return
        reported_mask = _create_mask(self._reported)
        held_masks = {item: reported_mask & ~self._missing_masks.get(key, 0) for key, item in self.replicas.items()}
        training_ids = {key for key, item in self.replicas.items() if has_unresolved_update(item, self.admissions)}
        mask = select_stored_tiles(held_masks, training_ids)
        if mask != _create_mask(self.statements):
            stage.emit("round_repaired", step=self.step, tile_count=mask.bit_count())
            dropped_indices = (index for index in self.statements if not mask >> index & 1)
            copy_counts = {index: sum(item >> index & 1 for item in held_masks.values()) for index in dropped_indices}
            self._failed_ids |= {
                self._get_owner_id(i) for i, count in copy_counts.items() if 2 * count <= len(held_masks)
            }
            for node_id in sorted(set(map(self._get_owner_id, copy_counts))):
                self.replays.report_omission(node_id)
            statements = {index: statement for index, statement in self._reported.items() if mask >> index & 1}
            self._announce_result(statements, phase.tally.revision + 1)
        self.unreachable = set(self.replicas.values()).difference(self._list_supplied_replicas(self.statements))
        self._stop_awaiting_unreachable()

    def _stop_awaiting_unreachable(self) -> None:
        if isinstance(self.phase, Storing):
            self.phase.tally.awaited_ids -= {member.node_id for member in self.unreachable}

    def _list_slow_contributors(self) -> set[int]:
        """A slow uplink misses the last tiles. That lowers its pay in proportion, so it needs no suspension."""
        rates = {key: item.pipeline.upload_rate for key, item in self.replicas.items()}
        min_rate = MIN_AGGREGATOR_RATIO * get_reported_median(rates.values())
        groups = {(self._get_owner_id(index), item.contributor_ids) for index, item in self.statements.items()}
        sender_ids = {key for owner_id, packed_ids in groups for key in unpack_ids(packed_ids) if key != owner_id}
        return {key for key, rate in rates.items() if rate < min_rate and key in sender_ids}

    def _list_aggregators_without(self, tile_indices: Iterable[int]) -> set[int]:
        return {duty.aggregator_id for duty in self.plan.tiles} - set(map(self._get_owner_id, tile_indices))

    def _suspend_failed_aggregators(self) -> None:
        """If most aggregators have failed, and more than cheaters explain, the lab or the network is at fault.

        One that has not stored the others' tiles may be cut off, and one that fetches a state may have a silent source.
        After an outage, any may have waited for an absent node. Only repeated failures suspend those.
        """
        failed_count, all_count = (len(self._list_aggregators_without(kept)) for kept in (self.statements, ()))
        if 2 * failed_count <= max(all_count, min(len(self.plan.replicas), 2 * MIN_HOLDER_COUNT)):
            fetching_ids = {item.owner.node_id for item in self.assignments if item.source_ids}
            fetching_ids -= set(map(self._get_owner_id, self._reported)) | self.replays.unserved_ids
            has_outage = self._has_outage()
            for node_id in sorted(self._failed_ids | self.replays.unopened_ids):
                is_cut_off = self._missing_masks.get(node_id, ~0) & _create_mask(self.statements or self._reported)
                if is_cut_off and (member := self.replicas.get(node_id)):
                    member.is_cut_off = True
                if node_id in self.replays.unopened_ids and not has_outage:  # A forger can leave, or feign a cut.
                    self._offenses.suspend_node("aggregating", node_id, "it did not prove an exact sum")
                elif is_cut_off or has_outage or node_id in fetching_ids:
                    self._offenses.record_outcome("aggregating", node_id, has_failed=True)
                else:
                    self._offenses.suspend_node("aggregating", node_id, "its tiles were late, empty or missing")

    def _has_outage(self) -> bool:
        """Return whether more replicas have left the round or become silent than churn and cheaters explain."""
        absent_count = len(self.plan.replicas) - sum(member.is_reachable for member in self.replicas.values())
        return absent_count > max(MIN_HOLDER_COUNT, DISHONEST_SHARE * len(self.plan.replicas))

    def _has_supplied_majority(self) -> bool:
        supplied = self._list_supplied_replicas(self.statements)
        return 2 * len(supplied) > len(self.replicas) and count_hosts(supplied) >= MIN_HOLDER_COUNT

    def _list_supplied_replicas(self, tile_indices: Iterable[int]) -> list[Member]:
        """Return the replicas that have reported none of tile_indices as missing."""
        mask = _create_mask(tile_indices)
        return [member for node_id, member in self.replicas.items() if not self._missing_masks.get(node_id, 0) & mask]

    def _announce_result(
        self, statements: Mapping[int, AggregateStatement], revision: int = 0, min_end_time: float = 0.0
    ) -> None:
        stage, self.statements = self.stage, dict(statements)
        size = sum(stage.layout.tiles[index].size for index in statements)
        if self.assignments and 2 * size < stage.layout.parameter_count:  # the ledger would pay none of its work
            return self._fail_round(f"no {MIN_HOLDER_COUNT} hosts could exchange most tiles of step {self.step}")
        result_s = self.phase_times.setdefault("result_s", stage.now - self._start_time)
        update_root = hash_bytes(self._join_digests()) if self.step else b""
        candidate = Candidate(stage.stage_index, self.step, stage.state.next_learning_rate, update_root)
        tally = HolderTally(stage, self._offenses, self.round_id, revision, self.replicas, candidate)
        end_time = self._start_time + COLLECTING_RATIO * result_s + self._timeout_s
        self.phase = Storing(tally, max(end_time, min_end_time))
        digests = self._join_digests() if statements else b""
        result = RoundResult(self.round_id, self.step, stage.state.next_learning_rate, digests, revision)
        return self._documents.send_document(result, self.replicas)

    def _fail_round(self, reason: str) -> None:
        self.phase = Failed(reason, is_timeout=self.stage.now >= self.deadline)
        self._suspend_failed_aggregators()

    def _join_digests(self) -> bytes:
        digests = {index: statement.payload_digest for index, statement in self.statements.items()}
        return b"".join(digests.get(tile.index, EMPTY_DIGEST) for tile in self.stage.layout.tiles)

    def _get_owner_id(self, tile_index: int) -> int:
        return self.plan.tiles[tile_index].aggregator_id

    def _read_statement(self, node_id: int, signed: Signed) -> AggregateStatement:
        statement = signed.verify(AggregateStatement, self.stage.state.nodes[node_id].public_key)
        index = statement.tile_index
        if index >= len(self.assignments) or not signed.signer_id == node_id == self._get_owner_id(index):
            raise ProtocolError(f"node {node_id} does not aggregate tile {index}")
        expected = self.round_id, self.stage.stage_index, self.assignments[index].parent_root
        if (statement.round_id, statement.stage_index, statement.parent_state_root) != expected:
            raise ProtocolError(f"the aggregate of tile {index} has another round, stage or parent state than the plan")
        if bool(statement.sum_root) != bool(self.plan.is_sketched and statement.contributor_ids):
            raise ProtocolError(f"the sum_root of tile {index} contradicts is_sketched={self.plan.is_sketched}")
        validate_aggregate(statement, self.admitted)
        return statement

    def _measure_excused_share(self, node_id: int) -> float:
        """Return the largest share of the node's contribution that dishonest aggregators can have omitted."""
        groups = {statement.contributor_ids for statement in self.statements.values()}
        omitting_groups = {group for group in groups if node_id not in unpack_ids(group)}
        sizes: Counter[int] = Counter()  # by aggregator id
        for index, statement in self.statements.items():
            if statement.contributor_ids in omitting_groups and self._get_owner_id(index) != node_id:
                sizes[self._get_owner_id(index)] += self.stage.layout.tiles[index].size
        largest = sizes.most_common(math.ceil(DISHONEST_SHARE * len(self.plan.replicas)))
        return sum(size for _, size in largest) / self.stage.layout.parameter_count

    def _measure_shares(self) -> dict[int, float]:
        """Return for each contributor the share of the stage's parameters whose tiles include it."""
        group_sizes: Counter[bytes] = Counter()  # most tiles have the same contributors
        for index, statement in self.statements.items():
            group_sizes[statement.contributor_ids] += self.stage.layout.tiles[index].size
        sizes: Counter[int] = Counter()
        for contributor_ids, size in group_sizes.items():
            sizes.update(dict.fromkeys(unpack_ids(contributor_ids), size))
        return {node_id: size / self.stage.layout.parameter_count for node_id, size in sizes.items()}
