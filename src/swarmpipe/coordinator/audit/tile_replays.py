"""The replay of every tile of one round, without which the tile is not saved. An omitted tile gets a logged check.

A tile's auditor keeps the state that it computes, which is the second copy. In a round with sketches, an aggregator
gets a seed for its statements, and auditors only once it has committed to its proofs.
"""

import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from swarmpipe.audit.transitions import INITIAL_STATE, PAUSING_STATES, Event, OpenState
from swarmpipe.coordinator.audit.check_table import Check, CheckTable, verify_attestation
from swarmpipe.coordinator.audit.logged_checks import CheckLog, Origin
from swarmpipe.coordinator.audit.peers import PeerSelector
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.contribution_format import get_tile_contribution_size
from swarmpipe.optimization.proof_format import get_sum_size
from swarmpipe.optimization.state import get_state_size
from swarmpipe.protocol.audit_messages import (
    AuditAssignment,
    AuditReport,
    ContributionTask,
    ReplayCancelled,
    TileTask,
    Verdict,
    get_replay_id,
)
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.round_schedule import GRACE_S, MARGIN_RATIO, QUORUM_FRACTION, SKETCH_WAIT_SHARE
from swarmpipe.protocol.session_messages import ProveTiles, RoundPlan, TilesProven
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateStatement, ContributionStatement
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.round_rules import get_exact_root, is_planned, read_proof

MIN_OUTLIER_COUNT = 2  # of replays
OUTLIER_RATIO = 2  # of an overdue attempt or proof to the median one
OPENED_PERIOD = 20  # An attempt has the time to download one in this many inputs, and those of absent contributors.
MAX_STRAGGLER_SHARE = 1 / 8  # of a stage. An attempt for so few tiles gets two median ones, scaled by its bytes.
REFEREE_GRACE_S = 3 * GRACE_S  # A slow attempt costs less than an omitted tile.


@dataclass(frozen=True)
class Challenge:
    """An aggregator owes the proofs of these statements."""

    statements: Sequence[Signed]
    seed: bytes
    exact_index: int | None
    start_s: float


class Replay(Check):
    """The tiles of one aggregator that one auditor replays."""

    kind = "tile"
    task: TileTask

    def __init__(
        self,
        replays: "TileReplays",
        task: TileTask,
        statements: Sequence[Signed],
        auditor: Member | None,
        transfer_s: float,
    ) -> None:
        """auditor holds the parent states. None draws one."""
        self.statements = {get_replay_id(signed): signed for signed in statements}  # without a pass, by task id
        self.transfer_s = transfer_s  # for the evidence of all the aggregator's tiles, which shares one uplink
        self.first_peer_id = 0
        self.is_redrawn = False  # Its first auditor has left the round.
        self.is_late = False  # The save has waited for it long after most others.
        if replays.auditors:  # Each replica then audits some tiles of every aggregator.
            self.max_task_count = math.inf
        self._auditor = auditor
        self._replays = replays
        self._task_ids = list(self.statements)
        task = replace(task, statement=statements[0])
        super().__init__(self._task_ids[0], task, transfer_s + replays.plan.schedule.timeout_s)
        self.has_fixed_peer = auditor is not None

    def get_statement_id(self) -> bytes:
        """After a failed replay, only that statement remains."""
        return next(iter(self.statements.values())).compute_id()

    def list_task_ids(self) -> Sequence[bytes]:
        return self._task_ids

    def list_peers(self, members: Collection[Member]) -> Collection[Member]:
        return [self._auditor] if self._auditor else self._replays.list_reachable_replicas()

    def complete_assignment(self, assignment: AuditAssignment, verifier_id: int) -> Iterable[AuditAssignment]:
        self.first_peer_id = self.first_peer_id or self.peer_id
        tiles = [(signed, self._replays.proofs.get(signed)) for signed in self.statements.values()]
        for (first, proof), *others in [[tile] for tile in tiles] if verifier_id == REFEREE_ID else [tiles]:
            task = replace(self.task, statement=first, proof=proof)
            yield replace(assignment, task_id=get_replay_id(first), task=task, other_tiles=others)

    def cancel_peer(self) -> None:
        """Its downloads would slow the next attempt. If its late pass counted, a pair could delay every save."""
        if self.peer_id and self.statements:
            self._replays.stage.send(self.peer_id, ReplayCancelled(self.task_id))
        self.peer_id = 0

    def redraw_peer(self) -> None:
        """The next peer needs the parent states, which a fixed one had."""
        replays = self._replays
        if self._auditor:
            self.transfer_s += replays.get_state_transfer_s(self.statements.values())
        self.cancel_peer()
        self._auditor, self.has_fixed_peer, self.first_peer_id, self.is_redrawn = None, False, 0, True
        self.is_late = False  # Otherwise the departed peer's delay would count against the next one and the subject.
        replays.table.end_attempt(self)
        replays.table.start_attempts(self.node_id)

    def read_result(self, sender_id: int, report: AuditReport) -> Event | None:
        stage, log, is_peer = self._replays.stage, self._replays.log, sender_id != REFEREE_ID
        if (signed := self.statements.get(report.task_id)) is None:
            return None
        statement = signed.read(AggregateStatement)
        attestation = verify_attestation(stage, sender_id, report, signed) if is_peer else None
        if has_failed := report.verdict.outcome == "failed":
            self._replays.open_tile_check(signed, "disputed")
            self.statements = {report.task_id: signed}
        is_valid = has_failed or self._has_sampled_contributions(statement, report.verdict.contributions)
        if attestation and not is_valid:
            self._replays.open_tile_check(signed)
        if attestation:  # If the tile is sampled, its check tests the attestation.
            log.add_attestation(attestation)
        if not is_valid:
            raise ProtocolError(f"the pass of a tile lacks the sampled contributions to {statement.tile_index=}")
        if has_failed:
            return "failed"
        del self.statements[report.task_id]
        for contribution in report.verdict.contributions:
            log.open_check(Origin(ContributionTask(stage.stage_index, contribution)))
        if auditor := self._replays.replicas.get(sender_id):
            auditor.add_state(statement.state_root, get_state_size(stage.layout.tiles[statement.tile_index]))
            self._replays.auditor_ids[statement.tile_index] = sender_id
        return None if self.statements else "peer_passed" if is_peer else "referee_passed"

    def handle_event(self, event: Event, verifier_id: int, verdict: Verdict, is_closed: bool) -> None:
        offenses, first_id = self._replays.offenses, self.first_peer_id
        duration_s = self._replays.stage.now - self.start_s
        self.cancel_peer()
        if event == "peer_passed":
            self._replays.pass_durations.append(duration_s)
        if self.state in PAUSING_STATES:
            self._replays.report_omission(self.node_id)
        elif is_closed and first_id in self._replays.replicas:  # Either party can make the peer's attempt late.
            has_failed = verifier_id != first_id or self.is_late
            # If the referee has waited too, the auditor was not the cause.
            is_observed = verifier_id != first_id and duration_s > _get_outlier_s(self._replays.pass_durations)
            offenses.record_outcome("keeping_tiles", self.node_id, has_failed, None if is_observed else first_id)
            offenses.record_outcome("auditing", first_id, has_failed, self.node_id)

    def _has_sampled_contributions(self, tile: AggregateStatement, contributions: list[Signed]) -> bool:
        """Return whether the pass of a tile returns each sampled statement that the aggregator consumed."""
        sampled_ids = self.task.sampled_contributors.get(tile.tile_index, [])
        is_complete = sorted(signed.signer_id for signed in contributions) == sorted(sampled_ids)
        return is_complete and all(self._replays.is_contribution(signed, [tile.tile_index]) for signed in contributions)


class TileReplays:
    table: CheckTable  # AuditScheduler.follow_replays sets these three.
    log: CheckLog
    peers: PeerSelector

    def __init__(
        self,
        stage: StageEnvironment,
        offenses: OffenseTracker,
        plan: RoundPlan,
        replicas: Mapping[int, Member],
        upload_rate: float,
        auditors: Mapping[int, Member],
    ) -> None:
        """upload_rate is that of the slowest aggregator that is awaited, in bytes a second.

        The other tiles than the indices in auditors get one random auditor for each aggregator.
        """
        self.stage = stage
        self.offenses = offenses
        self.plan = plan
        self.replicas = replicas  # The round removes those that leave.
        self.upload_rate = upload_rate
        self.auditors = auditors
        self.auditor_ids: dict[int, int] = {}  # By tile index, this replica has passed the tile.
        self.unserved_ids: set[int] = set()  # the aggregators whose omitted tiles no replay has failed
        self.unopened_ids: set[int] = set()  # those of them that did not prove a sampled sum exactly
        self.proofs: dict[Signed, Signed] = {}  # by statement
        self.pass_durations: list[float] = []  # of the peers' attempts, in seconds
        self._proof_durations: list[float] = []
        self._challenges: dict[int, Challenge] = {}  # the unanswered ones, by aggregator id
        self._replays: dict[int, list[Replay]] = {}  # by aggregator id
        self._omitted_ids: set[int] = set()

    def has_passed(self, aggregator_id: int) -> bool:
        is_proven = aggregator_id not in self._challenges
        return is_proven and not any(replay.statements for replay in self._replays[aggregator_id])

    def list_reachable_replicas(self) -> list[Member]:
        return [member for member in self.replicas.values() if member.is_reachable]

    def replace_auditor(self, node_id: int) -> None:
        """Draw another peer for each replay of a departed one, once. An outage would otherwise overload the referees.

        A subject cannot make its auditor leave, so this is no second draw that it could choose.
        """
        for replay in itertools.chain(*self._replays.values()):
            if replay.verifier_id == node_id and replay.node_id in self.replicas and not replay.is_redrawn:
                replay.redraw_peer()

    def is_contribution(self, signed: Signed, tile_indices: Collection[int]) -> bool:
        """Return whether signed is a planned contribution to one of these tiles. Raises ProtocolError."""
        if (admitted := self.plan.contributors.get(signed.signer_id)) is None:
            return False
        statement = signed.verify(ContributionStatement, self.stage.state.nodes[signed.signer_id].public_key)
        return is_planned(statement, self.plan.round_id, admitted) and statement.tile_index in tile_indices

    def start_replay(self, subject: Member, statements: Sequence[Signed]) -> None:
        if not statements[0].read(AggregateStatement).sum_root:
            return self._assign_auditors(subject, statements, len(self.plan.contributors))
        seed = self.stage.secret.derive("sketches", hash_bytes(encode(statements)))
        exact_index = self.log.sampler.sample_exact_tile(statements)
        self._challenges[subject.node_id] = Challenge(statements, seed, exact_index, self.stage.now)
        self._replays[subject.node_id] = []
        return self.stage.send(subject.node_id, ProveTiles(self.plan.round_id, seed, exact_index))

    def handle_proofs(self, node_id: int, message: TilesProven) -> list[Signed]:
        """Accept an aggregator's proofs, all or none. Return the statements that can now be checked."""
        if (challenge := self._challenges.get(node_id)) is None or node_id in self._omitted_ids:
            return []
        if len(message.proofs) != len(challenge.statements):
            raise ProtocolError(
                f"node {node_id} sent {len(message.proofs)} proofs; expected {len(challenge.statements)}"
            )
        for signed, proof in zip(challenge.statements, message.proofs, strict=True):
            claim = read_proof(signed, proof, self.stage.state.nodes[node_id].public_key)
            if claim.seed != challenge.seed:
                raise ProtocolError(f"a proof of node {node_id} has another seed")
            statement = signed.read(AggregateStatement)
            if statement.tile_index == challenge.exact_index and claim.sketches_root != get_exact_root(statement):
                raise ProtocolError(f"node {node_id} did not open every input of exact_index={challenge.exact_index}")
        tile_indices = [signed.read(AggregateStatement).tile_index for signed in challenge.statements]
        if message.false_sketch and self.is_contribution(message.false_sketch, tile_indices):
            self.log.open_check(Origin(ContributionTask(self.stage.stage_index, message.false_sketch)))
        self._proof_durations.append(self.stage.now - self._challenges.pop(node_id).start_s)
        self.proofs.update(zip(challenge.statements, message.proofs, strict=True))
        absent_ids = self.plan.contributors.keys() - {member.node_id for member in self.list_reachable_replicas()}
        opened_count = max(0, min(message.opened_count, len(self.plan.contributors) // OPENED_PERIOD + len(absent_ids)))
        self._assign_auditors(self.replicas[node_id], challenge.statements, opened_count, challenge.exact_index)
        return list(challenge.statements)

    def _assign_auditors(
        self, subject: Member, statements: Sequence[Signed], input_count: int, exact_index: int | None = None
    ) -> None:
        stage, byte_count = self.stage, 0.0
        available = {  # A node with a held check has nothing more to lose by a false pass.
            member
            for member in set(self.auditors.values())
            if self.replicas.get(member.node_id) is member
            and not any(check.state == "held" for check in self.table.list_checks(member.node_id))
        }
        groups: defaultdict[Member | None, list[Signed]] = defaultdict(list)
        for signed in statements:
            tile = stage.layout.tiles[signed.read(AggregateStatement).tile_index]
            auditor = self.auditors.get(tile.index)
            if auditor not in groups and not (
                auditor in available and self.peers.select_peer(subject, [auditor], "tile")
            ):
                auditor = None
            groups[auditor].append(signed)
            moves_state = auditor is None and bool(self.plan.tiles[tile.index].parent_root)
            opened_count = len(self.plan.contributors) if tile.index == exact_index else input_count
            byte_count += self._count_upload_bytes(tile, opened_count, moves_state)
        sampled = self.log.sampler.sample_contributions(statements)
        task = TileTask(stage.stage_index, statements[0], self.plan.contributors, sampled_contributors=sampled)
        replays = [Replay(self, task, group, peer, byte_count / self.upload_rate) for peer, group in groups.items()]
        self._replays[subject.node_id] = replays
        for replay in replays:
            self.table.add_check(replay)
        self.table.start_attempts(subject.node_id)

    def get_state_transfer_s(self, statements: Iterable[Signed]) -> float:
        tiles = (self.stage.layout.tiles[signed.read(AggregateStatement).tile_index] for signed in statements)
        sizes = (self._count_upload_bytes(tile, 0, True) - self._count_upload_bytes(tile, 0, False) for tile in tiles)
        return sum(sizes) / self.upload_rate

    def _count_upload_bytes(self, tile: Tile, input_count: int, moves_state: bool) -> float:
        """Return what an aggregator uploads before a tile can pass: its evidence, and publications beside it.

        An uplink's rate is reported for contributions, so an emulation needs each size as a multiple of theirs.
        """
        config, state_bytes = self.stage.config, moves_state * get_state_size(tile)
        other_bits = 8 * (state_bytes + self.plan.is_sketched * get_sum_size(tile)) / tile.size
        evidence_bits = other_bits + input_count * config.optimizer.contribution_bits
        published_bits = QUORUM_FRACTION * len(self.plan.replicas) * config.optimizer.published_bits
        bit_count = evidence_bits + min(evidence_bits, published_bits)
        return bit_count / config.optimizer.contribution_bits * get_tile_contribution_size(config, tile)

    def cancel_replays(self) -> None:
        for replays in self._replays.values():
            for replay in replays:
                replay.cancel_peer()
                self.table.remove_check(replay)
        self._omitted_ids.update(self._challenges)

    def list_rejected_ids(
        self, aggregator_ids: Collection[int], connected: Collection[Member], awaits_majority: bool, round_s: float
    ) -> set[int]:
        """End the attempts that delay the save, and return the aggregators whose tiles are omitted.

        round_s is the round's duration without replays, which move and compute about as much. An attempt gets at most
        that long while most replays have passed, and otherwise the schedule's timeout. A peer must be one of connected.
        With awaits_majority, the replays of most of the stage get that timeout too, since the round fails without them.
        """
        stage, timeout_s = self.stage, self.plan.schedule.timeout_s
        replays = [replay for node_id in sorted(aggregator_ids) for replay in self._replays[node_id]]
        pending = [replay for replay in replays if replay.statements and replay.node_id not in self._omitted_ids]
        unproven_ids = (self._challenges.keys() & aggregator_ids) - self._omitted_ids
        parties = [{replay.node_id, replay.first_peer_id} - {0} for replay in pending] + [{key} for key in unproven_ids]
        subject_ids = unproven_ids.union(replay.node_id for replay in pending)
        max_count = max(MIN_OUTLIER_COUNT, (len(replays) + len(unproven_ids) - 1) // 2)
        # One faulty node delays its own tiles and those that it audits.
        are_few = len(parties) <= max_count or bool(set.intersection(*parties))
        tiles = zip(stage.layout.tiles, self.plan.tiles, strict=False)
        pending_count = sum(tile.size for tile, duty in tiles if duty.aggregator_id in subject_ids)
        are_few &= not (awaits_majority and 2 * pending_count > stage.layout.parameter_count)
        # No single aggregator is worth a longer wait than a repetition of the round.
        is_dispensable = len(subject_ids) == 1 or 2 * pending_count <= stage.layout.parameter_count
        connected_ids = {member.node_id for member in connected}
        pass_s = proof_s = timeout_s
        if are_few:
            opening_s = SKETCH_WAIT_SHARE * self.plan.schedule.contribution_s
            pass_s = min(max(GRACE_S, round_s), _get_outlier_s(self.pass_durations))
            proof_s = min(round_s, _get_outlier_s(self._proof_durations) + opening_s)
        for node_id in sorted(unproven_ids):
            if node_id not in self.replicas or stage.now >= self._challenges[node_id].start_s + GRACE_S + proof_s:
                self.report_omission(node_id)
        late_s = statistics.median(self.pass_durations or [math.inf]) + max(GRACE_S, (MARGIN_RATIO - 1) * round_s)
        median_transfer_s = statistics.median([replay.transfer_s for replay in replays] or [0.0])
        for replay in pending:
            load_ratio = max(1.0, replay.transfer_s / median_transfer_s) if median_transfer_s else 1.0
            replay.is_late |= are_few and stage.now > replay.start_s + load_ratio * late_s
            # The median attempt includes its download, so only its computation adds to transfer_s.
            computing_s = min(pass_s, OUTLIER_RATIO * GRACE_S) if are_few else pass_s
            allowed_s = max(pass_s, replay.transfer_s + computing_s)
            if are_few and pending_count <= MAX_STRAGGLER_SHARE * stage.layout.parameter_count:
                allowed_s = min(allowed_s, load_ratio * _get_outlier_s(self.pass_durations))
            excess_s = stage.now - replay.start_s - allowed_s
            if replay.node_id not in self.replicas:
                self.report_omission(replay.node_id)
            elif replay.node_id in self._omitted_ids:
                continue
            elif replay.state == "with_peer":
                if excess_s >= 0 or replay.verifier_id not in connected_ids:
                    self.table.expire_attempt(replay)
                    self.table.start_attempts(replay.node_id)
            elif are_few and is_dispensable and (replay.failure_count or excess_s >= REFEREE_GRACE_S):
                self.report_omission(replay.node_id)
        return self._omitted_ids.intersection(aggregator_ids)

    def report_omission(self, aggregator_id: int) -> None:
        """Continue an unfinished replay as a logged check, or a forger could withdraw from each honest auditor."""
        replays = [replay for replay in self._replays[aggregator_id] if replay.statements]
        if challenge := self._challenges.get(aggregator_id):  # It knows no auditor, and may have synced no evidence.
            if challenge.exact_index is not None:
                self.unopened_ids.add(aggregator_id)
            self._omitted_ids.add(aggregator_id)
            self.unserved_ids.add(aggregator_id)
        elif replays and aggregator_id not in self._omitted_ids:
            self._omitted_ids.add(aggregator_id)
            for replay in replays:
                replay.cancel_peer()
                self.table.remove_check(replay)
            for replay in replays:  # A forger can withhold true tiles as decoys, so a sample would not suffice.
                for signed in replay.statements.values():
                    self.open_tile_check(signed, replay.state)
            if all(replay.state != "disputed" for replay in replays):
                self.unserved_ids.add(aggregator_id)

    def open_tile_check(self, signed: Signed, state: OpenState = INITIAL_STATE) -> None:
        task = TileTask(self.stage.stage_index, signed, self.plan.contributors, proof=self.proofs.get(signed))
        self.log.open_check(Origin(task), state)


def _get_outlier_s(durations: Sequence[float]) -> float:
    return OUTLIER_RATIO * (statistics.median(durations or [math.inf]) + GRACE_S)
