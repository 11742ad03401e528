"""The replay of every tile of one round, without which the tile is not saved. An omitted tile gets a logged check."""

from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from swarmpipe.audit.transitions import INITIAL_STATE, PAUSING_STATES, Event, OpenState
from swarmpipe.coordinator.audit.check_table import Check, CheckTable, verify_attestation
from swarmpipe.coordinator.audit.logged_checks import CheckLog, Origin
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

MIN_OUTLIER_COUNT = 2  # One faulty node delays its own tiles and those that it audits.
REFEREE_GRACE_S = 3 * GRACE_S  # A slow attempt costs less than an omitted tile.


class Replay(Check):
    """The tiles of one aggregator."""

    kind = "tile"
    task: TileTask

    def __init__(self, replays: "TileReplays", subject: Member, statements: Sequence[Signed]) -> None:
        stage, plan = replays.stage, replays.plan
        tiles = [stage.layout.tiles[signed.read(AggregateStatement).tile_index] for signed in statements]
        byte_count = sum(
            len(plan.contributors) * get_tile_contribution_size(stage.config, tile) + get_state_size(tile)
            for tile in tiles
        )
        self.subject = subject
        self.statements = {get_replay_id(signed): signed for signed in statements}  # without a pass, by task id
        self.parameter_count = sum(tile.size for tile in tiles)
        self.transfer_s = byte_count / replays.upload_rate  # for the evidence of all tiles
        self.is_omitted = False
        self.first_peer_id = 0
        self.first_state_roots: set[bytes] = set()  # of the tiles that the referee passed; it keeps no copy
        self._replays = replays
        self._task_ids = list(self.statements)
        sampled = replays.log.sampler.sample_contributions(statements)
        task = TileTask(stage.stage_index, statements[0], plan.contributors, sampled_contributors=sampled)
        super().__init__(self._task_ids[0], task, self.transfer_s + plan.schedule.timeout_s)

    def get_statement_id(self) -> bytes:
        """After a failed replay, only that statement remains."""
        return next(iter(self.statements.values())).compute_id()

    def list_task_ids(self) -> Sequence[bytes]:
        return self._task_ids

    def list_peers(self, stage: StageContext) -> Collection[Member]:
        return self._replays.replicas.values()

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
        if not is_peer and not statement.parent_state_root:
            self.first_state_roots.add(statement.state_root)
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
        self, stage: StageContext, plan: RoundPlan, replicas: Mapping[int, Member], upload_rate: float
    ) -> None:
        """upload_rate is that of the slowest aggregator that is awaited, in bytes a second."""
        self.stage = stage
        self.plan = plan
        self.replicas = replicas  # The round removes those that leave.
        self.upload_rate = upload_rate
        self.unserved_ids: set[int] = set()  # the aggregators whose omitted tiles no replay has failed
        self._replays: dict[int, Replay] = {}  # by aggregator id

    def has_passed(self, aggregator_id: int) -> bool:
        replay = self._replays[aggregator_id]
        return not (replay.statements or self._lacks_backup(replay))

    def start_replay(self, subject: Member, statements: Sequence[Signed]) -> None:
        self._replays[subject.node_id] = replay = Replay(self, subject, statements)
        self.table.add_check(replay)
        self.table.start_attempts(subject.node_id)

    def cancel_replays(self) -> None:
        for replay in self._replays.values():
            self.table.remove_check(replay)

    def list_rejected_ids(
        self, aggregator_ids: Collection[int], connected: Collection[Member], round_s: float
    ) -> set[int]:
        """End the attempts that delay the save, and return the aggregators whose tiles are omitted.

        round_s is the round's duration without replays, which move and compute about as much. An attempt gets that
        long while most replays have passed, and otherwise the schedule's timeout. A peer must be one of connected.
        """
        stage, timeout_s = self.stage, self.plan.schedule.timeout_s
        replays = [self._replays[node_id] for node_id in sorted(aggregator_ids)]
        pending = [replay for replay in replays if replay.statements and not replay.is_omitted]
        are_few = len(pending) <= max(MIN_OUTLIER_COUNT, (1 - QUORUM_FRACTION) * len(replays))
        is_dispensable = 2 * sum(replay.parameter_count for replay in pending) <= stage.layout.parameter_count
        connected_ids = {member.node_id for member in connected}
        for replay in pending:
            elapsed_s = stage.now - replay.start_s - replay.transfer_s
            if replay.node_id not in self.replicas:
                self.report_omission(replay.node_id)
            elif replay.state == "with_peer":
                if elapsed_s >= (round_s if are_few else timeout_s) or replay.verifier_id not in connected_ids:
                    self.table.expire_attempt(replay)
                    self.table.start_attempts(replay.node_id)
            elif are_few and is_dispensable and (replay.failure_count or elapsed_s >= round_s + REFEREE_GRACE_S):
                self.report_omission(replay.node_id)
        rejected_ids = {replay.node_id for replay in replays if replay.is_omitted}
        for replay in filter(self._lacks_backup, replays):
            is_overdue = stage.now >= replay.start_s + replay.transfer_s + timeout_s
            if not replay.statements and (is_overdue or replay.node_id not in self.replicas):
                rejected_ids.add(replay.node_id)
        return rejected_ids

    def report_omission(self, aggregator_id: int) -> None:
        """Continue an unfinished replay as a logged check, or a forger could withdraw from each honest auditor."""
        replay = self._replays[aggregator_id]
        if replay.statements and not replay.is_omitted:
            replay.is_omitted = True
            self.table.remove_check(replay)
            self.open_tile_check(self.stage.random.choice(list(replay.statements.values())), replay.state)
            if replay.state != "disputed":
                self.unserved_ids.add(aggregator_id)

    def open_tile_check(self, signed: Signed, state: OpenState = INITIAL_STATE) -> None:
        contributor_ids = unpack_ids(signed.read(AggregateStatement).contributor_ids)
        admitted = {node_id: self.plan.contributors[node_id] for node_id in contributor_ids}
        self.log.open_check(Origin(TileTask(self.stage.stage_index, signed, admitted)), state)

    def _lacks_backup(self, replay: Replay) -> bool:
        """Return whether only the aggregator holds one of first_state_roots, which no earlier state can replace."""
        return not all(
            any(root in member.state_roots for member in self.replicas.values() if member is not replay.subject)
            for root in replay.first_state_roots
        )
