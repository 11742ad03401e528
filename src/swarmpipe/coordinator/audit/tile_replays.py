"""The replay of every tile of one round, without which the tile is not saved. An omitted tile gets a logged check.

A tile's auditor keeps the state that it computes, which is the second copy.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from swarmpipe.audit.transitions import INITIAL_STATE, PAUSING_STATES, Event, OpenState
from swarmpipe.coordinator.audit.check_table import Check, CheckTable, verify_attestation
from swarmpipe.coordinator.audit.logged_checks import CheckLog, Origin
from swarmpipe.coordinator.audit.peers import select_peer
from swarmpipe.coordinator.stage_context import Member, StageContext
from swarmpipe.optimization.contribution_format import get_tile_contribution_size
from swarmpipe.optimization.state import get_state_size
from swarmpipe.protocol.audit_messages import (
    AuditAssignment,
    AuditReport,
    ContributionTask,
    TileTask,
    Verdict,
    get_replay_id,
)
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.round_schedule import GRACE_S, QUORUM_FRACTION
from swarmpipe.protocol.session_messages import RoundPlan
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateStatement, ContributionStatement
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.round_rules import get_repetition_id

MIN_OUTLIER_COUNT = 2  # of replays
REFEREE_GRACE_S = 3 * GRACE_S  # A slow attempt costs less than an omitted tile.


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
        if replays.auditors:  # Each replica then audits some tiles of every aggregator.
            self.max_task_count = math.inf
        self._auditor = auditor
        self._replays = replays
        self._task_ids = list(self.statements)
        task = replace(task, statement=statements[0])
        super().__init__(self._task_ids[0], task, transfer_s + replays.plan.schedule.timeout_s)

    def get_statement_id(self) -> bytes:
        """After a failed replay, only that statement remains."""
        return next(iter(self.statements.values())).compute_id()

    def list_task_ids(self) -> Sequence[bytes]:
        return self._task_ids

    def list_peers(self, stage: StageContext) -> Collection[Member]:
        return [self._auditor] if self._auditor else self._replays.replicas.values()

    def complete_assignment(self, assignment: AuditAssignment, verifier_id: int) -> Iterable[AuditAssignment]:
        self.first_peer_id, statements = self.first_peer_id or self.peer_id, list(self.statements.values())
        for first, *others in [[signed] for signed in statements] if verifier_id == REFEREE_ID else [statements]:
            task = replace(self.task, statement=first)
            yield replace(assignment, task_id=get_replay_id(first), task=task, other_statements=others)

    def read_result(self, sender_id: int, report: AuditReport) -> Event | None:
        stage, log, is_peer = self._replays.stage, self._replays.log, sender_id != REFEREE_ID
        if (signed := self.statements.get(report.task_id)) is None:
            return None
        statement = signed.read(AggregateStatement)
        attestation = verify_attestation(stage, sender_id, report, signed) if is_peer else None
        if has_failed := report.verdict.outcome == "failed":
            self._replays.open_tile_check(signed, "disputed")
            self.statements = {report.task_id: signed}
        else:
            self._validate_contributions(statement, report.verdict.contributions)
        if attestation:  # If the tile is sampled, its check tests the attestation.
            log.add_attestation(attestation)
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
        offenses, first_id = self._replays.stage.offenses, self.first_peer_id
        if self.state in PAUSING_STATES:
            self._replays.report_omission(self.node_id)
        elif is_closed and first_id in self._replays.replicas:  # Either party can make the peer's attempt late.
            offenses.record_outcome("keeping_tiles", self.node_id, verifier_id != first_id, first_id)
            offenses.record_outcome("auditing", first_id, verifier_id != first_id, self.node_id)

    def _validate_contributions(self, tile: AggregateStatement, contributions: list[Signed]) -> None:
        """Raise ProtocolError unless the pass of a tile returns each sampled statement that the aggregator consumed."""
        sampled_ids, nodes = self.task.sampled_contributors.get(tile.tile_index, []), self._replays.stage.state.nodes
        if sorted(signed.signer_id for signed in contributions) != sorted(sampled_ids):
            raise ProtocolError(f"the pass of a tile lacks the contributions of {sampled_ids=}")
        for signed in contributions:
            statement = signed.verify(ContributionStatement, nodes[signed.signer_id].public_key)
            update_ids = [update_id for update_id, _ in self.task.admitted[signed.signer_id]]
            is_current = statement.round_id in (tile.round_id, get_repetition_id(tile.round_id))
            if not is_current or (statement.tile_index, statement.update_ids) != (tile.tile_index, update_ids):
                raise ProtocolError(f"the pass of a tile has another contribution of node {signed.signer_id}")


class TileReplays:
    table: CheckTable  # AuditScheduler.follow_replays sets both.
    log: CheckLog

    def __init__(
        self,
        stage: StageContext,
        plan: RoundPlan,
        replicas: Mapping[int, Member],
        upload_rate: float,
        auditors: Mapping[int, Member],
    ) -> None:
        """upload_rate is that of the slowest aggregator that is awaited, in bytes a second.

        The other tiles than the indices in auditors get one random auditor for each aggregator.
        """
        self.stage = stage
        self.plan = plan
        self.replicas = replicas  # The round removes those that leave.
        self.upload_rate = upload_rate
        self.auditors = auditors
        self.auditor_ids: dict[int, int] = {}  # By tile index, this replica has passed the tile.
        self.unserved_ids: set[int] = set()  # the aggregators whose omitted tiles no replay has failed
        self._replays: dict[int, list[Replay]] = {}  # by aggregator id
        self._omitted_ids: set[int] = set()

    def has_passed(self, aggregator_id: int) -> bool:
        return not any(replay.statements for replay in self._replays[aggregator_id])

    def start_replay(self, subject: Member, statements: Sequence[Signed]) -> None:
        stage, byte_count = self.stage, 0
        available = {
            member
            for member in set(self.auditors.values())
            if self.replicas.get(member.node_id) is member and member.node_id not in self.table.barred_ids
        }
        groups: defaultdict[Member | None, list[Signed]] = defaultdict(list)
        for signed in statements:
            tile = stage.layout.tiles[signed.read(AggregateStatement).tile_index]
            auditor = self.auditors.get(tile.index)
            if auditor not in groups and not (auditor in available and select_peer(stage, subject, [auditor], "tile")):
                auditor = None
            groups[auditor].append(signed)
            byte_count += len(self.plan.contributors) * get_tile_contribution_size(stage.config, tile)
            byte_count += 0 if auditor else get_state_size(tile)
        sampled = self.log.sampler.sample_contributions(statements)
        task = TileTask(stage.stage_index, statements[0], self.plan.contributors, sampled_contributors=sampled)
        replays = [Replay(self, task, group, key, byte_count / self.upload_rate) for key, group in groups.items()]
        self._replays[subject.node_id] = replays
        for replay in replays:
            self.table.add_check(replay)
        self.table.start_attempts(subject.node_id)

    def cancel_replays(self) -> None:
        for replays in self._replays.values():
            for replay in replays:
                self.table.remove_check(replay)

    def list_rejected_ids(
        self, aggregator_ids: Collection[int], connected: Collection[Member], round_s: float
    ) -> set[int]:
        """End the attempts that delay the save, and return the aggregators whose tiles are omitted.

        round_s is the round's duration without replays, which move and compute about as much. An attempt gets that
        long while most replays have passed, and otherwise the schedule's timeout. A peer must be one of connected.
        """
        stage, timeout_s = self.stage, self.plan.schedule.timeout_s
        replays = [replay for node_id in sorted(aggregator_ids) for replay in self._replays[node_id]]
        pending = [replay for replay in replays if replay.statements and replay.node_id not in self._omitted_ids]
        subject_ids = {replay.node_id for replay in pending}
        # One faulty node delays its own tiles and those that it audits.
        has_one_cause = any(
            all(node_id in (replay.node_id, replay.first_peer_id) for replay in pending)
            for first in pending[:1]
            for node_id in (first.node_id, first.first_peer_id or first.node_id)
        )
        are_few = has_one_cause or len(pending) <= max(MIN_OUTLIER_COUNT, (1 - QUORUM_FRACTION) * len(replays))
        tiles = zip(stage.layout.tiles, self.plan.tiles, strict=False)
        pending_count = sum(tile.size for tile, duty in tiles if duty.aggregator_id in subject_ids)
        # No single aggregator is worth a longer wait than a repetition of the round.
        is_dispensable = len(subject_ids) == 1 or 2 * pending_count <= stage.layout.parameter_count
        connected_ids = {member.node_id for member in connected}
        for replay in pending:
            elapsed_s = stage.now - replay.start_s - replay.transfer_s
            if replay.node_id not in self.replicas:
                self.report_omission(replay.node_id)
            elif replay.node_id in self._omitted_ids:
                continue
            elif replay.state == "with_peer":
                if elapsed_s >= (round_s if are_few else timeout_s) or replay.verifier_id not in connected_ids:
                    self.table.expire_attempt(replay)
                    self.table.start_attempts(replay.node_id)
            elif are_few and is_dispensable and (replay.failure_count or elapsed_s >= round_s + REFEREE_GRACE_S):
                self.report_omission(replay.node_id)
        return self._omitted_ids.intersection(aggregator_ids)

    def report_omission(self, aggregator_id: int) -> None:
        """Continue an unfinished replay as a logged check, or a forger could withdraw from each honest auditor."""
        replays = [replay for replay in self._replays[aggregator_id] if replay.statements]
        if replays and aggregator_id not in self._omitted_ids:
            self._omitted_ids.add(aggregator_id)
            for replay in replays:
                self.table.remove_check(replay)
            replay = max(replays, key=lambda item: (item.state in PAUSING_STATES, self.stage.random.random()))
            self.open_tile_check(self.stage.random.choice(list(replay.statements.values())), replay.state)
            if replay.state != "disputed":
                self.unserved_ids.add(aggregator_id)

    def open_tile_check(self, signed: Signed, state: OpenState = INITIAL_STATE) -> None:
        contributor_ids = unpack_ids(signed.read(AggregateStatement).contributor_ids)
        admitted = {node_id: self.plan.contributors[node_id] for node_id in contributor_ids}
        self.log.open_check(Origin(TileTask(self.stage.stage_index, signed, admitted)), state)
