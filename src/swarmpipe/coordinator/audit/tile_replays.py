"""The replay of every tile of one round, without which the tile is not saved. The log has none of this state."""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field

from swarmpipe.coordinator.audit.verifiers import is_eligible_verifier, verify_attestation
from swarmpipe.coordinator.stage_context import Member, StageContext
from swarmpipe.optimization.contribution_format import get_tile_contribution_size
from swarmpipe.optimization.state import get_state_size
from swarmpipe.protocol.audit_messages import AuditAssignment, AuditReport, TileTask, get_replay_id, get_terms_id
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.round_schedule import GRACE_S, QUORUM_FRACTION
from swarmpipe.protocol.session_messages import RoundPlan
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateStatement, ContributionStatement
from swarmpipe.runtime.errors import ProtocolError

ATTEMPT_COUNT = 3  # The last one is the referee's. More would let an aggregator wait until its partner is chosen.
MIN_OUTLIER_COUNT = 2  # One faulty node delays its own tiles and those that it audits.


@dataclass(eq=False)
class Replay:
    """The tiles of one aggregator."""

    subject: Member
    statements: dict[bytes, Signed]  # without a pass, by task id
    parameter_count: int
    transfer_s: float  # for the evidence of all tiles
    sampled_contributors: dict[int, list[int]]  # by tile index
    verifier_ids: list[int] = field(default_factory=list)  # of all attempts
    running_ids: set[int] = field(default_factory=set)  # An overdue attempt continues beside the next one.
    attempt_time: float = -math.inf
    has_failed: bool = False
    first_state_roots: set[bytes] = field(default_factory=set)  # of the tiles that the referee passed; it keeps no copy


class TileReplays:
    def __init__(
        self, stage: StageContext, plan: RoundPlan, replicas: Mapping[int, Member], upload_rate: float
    ) -> None:
        """upload_rate is that of the slowest aggregator that is awaited, in bytes a second."""
        # It gets each attestation, and None for one statement of each aggregator that served no verifier.
        self.on_result: Callable[[Member, Signed, Signed | None], None] = lambda *_: None
        self.is_party: Callable[[int], bool] = lambda node_id: False  # to an open dispute
        self.sample_contributions: Callable[[Sequence[Signed]], dict[int, list[int]]] = lambda statements: {}
        self.on_contribution: Callable[[Signed], None] = lambda signed: None  # It gets each sampled statement.
        self.unserved_ids: set[int] = set()
        self._stage = stage
        self._plan = plan
        self._replicas = replicas  # The round removes those that leave.
        self._upload_rate = upload_rate
        self._replays: dict[int, Replay] = {}  # by aggregator id
        self._tasks: dict[bytes, tuple[Replay, Signed]] = {}  # by task id

    def has_task(self, task_id: bytes) -> bool:
        return task_id in self._tasks

    def has_passed(self, aggregator_id: int) -> bool:
        replay = self._replays[aggregator_id]
        return not (replay.statements or replay.has_failed or self._lacks_backup(replay))

    def start_replay(self, subject: Member, statements: Sequence[Signed]) -> None:
        stage = self._stage
        tiles = [stage.layout.tiles[signed.read(AggregateStatement).tile_index] for signed in statements]
        byte_count = sum(
            len(self._plan.contributors) * get_tile_contribution_size(stage.config, tile) + get_state_size(tile)
            for tile in tiles
        )
        tasks = {get_replay_id(signed): signed for signed in statements}
        parameter_count, transfer_s = sum(tile.size for tile in tiles), byte_count / self._upload_rate
        replay = Replay(subject, tasks, parameter_count, transfer_s, self.sample_contributions(statements))
        self._replays[subject.node_id] = replay
        self._tasks.update({task_id: (replay, signed) for task_id, signed in tasks.items()})
        self._start_attempt(replay, self._replicas.values())

    def handle_report(self, sender_id: int, report: AuditReport) -> None:
        """Apply a report from an assigned verifier. Any other report is ignored.

        An auditor's failure counts only if it opens a dispute, which a party to another one cannot. Until a referee
        decides, a false accuser thus excludes one node.
        """
        replay, signed = self._tasks[report.task_id]
        if sender_id not in replay.verifier_ids or replay.has_failed:
            return
        outcome, is_peer = report.verdict.outcome, sender_id != REFEREE_ID
        is_accusation = outcome == "failed" and not (is_peer and self.is_party(sender_id))
        if outcome == "passed":
            self._validate_contributions(replay, signed.read(AggregateStatement), report.verdict.contributions)
        if is_peer and (is_accusation or outcome == "passed"):
            self.on_result(replay.subject, signed, verify_attestation(self._stage, sender_id, report, signed))
        if outcome != "passed":
            replay.running_ids.discard(sender_id)
            replay.has_failed = is_accusation and (not is_peer or self.is_party(sender_id))
        elif replay.statements.pop(report.task_id, None):
            for contribution in report.verdict.contributions:
                self.on_contribution(contribution)
            if not is_peer and not (statement := signed.read(AggregateStatement)).parent_state_root:
                replay.first_state_roots.add(statement.state_root)
            if not replay.statements:
                self._record_outcome(replay, sender_id)

    def list_rejected_ids(
        self, aggregator_ids: Collection[int], connected: Collection[Member], round_s: float
    ) -> set[int]:
        """Replace the overdue verifiers by members of connected, and return the aggregators whose tiles are omitted.

        round_s is the round's duration without replays, which move and compute about as much. An attempt gets that
        long while most replays have passed, and otherwise the schedule's timeout.
        """
        stage, timeout_s = self._stage, self._plan.schedule.timeout_s
        replays = [self._replays[node_id] for node_id in sorted(aggregator_ids)]
        pending = [replay for replay in replays if replay.statements and not replay.has_failed]
        are_few = len(pending) <= max(MIN_OUTLIER_COUNT, (1 - QUORUM_FRACTION) * len(replays))
        is_dispensable = 2 * sum(replay.parameter_count for replay in pending) <= stage.layout.parameter_count
        connected_ids = {REFEREE_ID, *(member.node_id for member in connected)}
        for replay in pending:
            node_id, is_last = replay.subject.node_id, len(replay.verifier_ids) >= ATTEMPT_COUNT
            is_short = are_few and (is_dispensable or not is_last)
            due_time = replay.attempt_time + replay.transfer_s + (round_s if is_short else timeout_s)
            due_time += is_last * ATTEMPT_COUNT * GRACE_S  # A needless attempt costs less than an omitted tile.
            if node_id in self._replicas and stage.now < due_time and replay.running_ids & connected_ids:
                continue
            if node_id in self._replicas and not is_last:
                self._start_attempt(replay, connected)
            else:
                self.unserved_ids.add(node_id)
                self.report_omission(node_id)
        failed_ids = {replay.subject.node_id for replay in replays if replay.has_failed}
        for replay in filter(self._lacks_backup, replays):
            is_overdue = stage.now >= replay.attempt_time + replay.transfer_s + timeout_s
            if not replay.statements and (is_overdue or replay.subject.node_id not in self._replicas):
                failed_ids.add(replay.subject.node_id)
        return failed_ids | self.unserved_ids.intersection(aggregator_ids)

    def report_omission(self, aggregator_id: int) -> None:
        """Request a check of an omitted tile without a result, or a forger could withdraw from each honest auditor."""
        replay = self._replays[aggregator_id]
        if replay.statements and not replay.has_failed:
            self.on_result(replay.subject, self._stage.random.choice(list(replay.statements.values())), None)

    def _lacks_backup(self, replay: Replay) -> bool:
        """Return whether only the aggregator holds one of first_state_roots, which no earlier state can replace."""
        return not all(
            any(root in member.state_roots for member in self._replicas.values() if member is not replay.subject)
            for root in replay.first_state_roots
        )

    def _validate_contributions(self, replay: Replay, tile: AggregateStatement, contributions: list[Signed]) -> None:
        """Raise ProtocolError unless the pass of a tile returns each sampled statement that the aggregator consumed."""
        sampled_ids = replay.sampled_contributors.get(tile.tile_index, [])
        if sorted(signed.signer_id for signed in contributions) != sorted(sampled_ids):
            raise ProtocolError(f"the pass of a tile lacks the contributions of {sampled_ids=}")
        for signed in contributions:
            statement = signed.verify(ContributionStatement, self._stage.state.nodes[signed.signer_id].public_key)
            update_ids = [update_id for update_id, _ in self._plan.contributors[signed.signer_id]]
            if (get_terms_id(statement), statement.update_ids) != (get_terms_id(tile), update_ids):
                raise ProtocolError(f"the pass of a tile has another contribution of node {signed.signer_id}")

    def _select_verifier(self, replay: Replay, members: Collection[Member]) -> int:
        """Each draw is independent, or an aggregator that reports last could infer that its partner is left."""
        stage, subject = self._stage, replay.subject
        if len(replay.verifier_ids) == ATTEMPT_COUNT - 1 and stage.is_referee_available:
            return REFEREE_ID
        node_ids = [m.node_id for m in members if m.host_id != subject.host_id and m.node_id not in replay.running_ids]
        stage.random.shuffle(node_ids)
        node_ids.sort(key=lambda node_id: node_id in replay.verifier_ids)
        eligible_ids = (key for key in node_ids if not self.is_party(key) and is_eligible_verifier(stage, subject, key))
        return next(eligible_ids, node_ids[0]) if node_ids else REFEREE_ID

    def _start_attempt(self, replay: Replay, members: Collection[Member]) -> None:
        stage, verifier_id = self._stage, self._select_verifier(replay, members)
        replay.verifier_ids.append(verifier_id)
        replay.running_ids.add(verifier_id)
        replay.attempt_time = stage.now
        statements, contributors = list(replay.statements.values()), self._plan.contributors
        signer_ids = () if verifier_id == REFEREE_ID else (replay.subject.node_id, *contributors)
        for first, *others in [[signed] for signed in statements] if verifier_id == REFEREE_ID else [statements]:
            assignment = AuditAssignment(
                task_id=get_replay_id(first),
                stage_index=stage.stage_index,
                task=TileTask(stage.stage_index, first, contributors, sampled_contributors=replay.sampled_contributors),
                seed=b"",
                contact=replay.subject.contact,
                public_keys={node_id: stage.state.nodes[node_id].public_key for node_id in signer_ids},
                timeout_s=replay.transfer_s + self._plan.schedule.timeout_s,
                is_urgent=True,
                entry_count=stage.state.entry_count,
                other_statements=others,
            )
            stage.send(verifier_id, assignment)

    def _record_outcome(self, replay: Replay, verifier_id: int) -> None:
        """Either party can make the first attempt overdue, and so delay the save."""
        offenses, subject_id, first_id = self._stage.offenses, replay.subject.node_id, replay.verifier_ids[0]
        if first_id in self._replicas and not self.is_party(first_id):
            offenses.record_outcome("keeping_tiles", subject_id, verifier_id != first_id, first_id)
            offenses.record_outcome("auditing", first_id, verifier_id != first_id, subject_id)
