"""Pairs of one stage that exploit a tile's standing auditor, and the reports from which a round's deadlines follow."""

import asyncio
import math
import time
from collections.abc import Iterator, Mapping, Sequence

from msgspec.structs import replace

from swarmpipe.model.layout import Tile, get_published_bits
from swarmpipe.protocol.audit_messages import AuditAssignment, ReplayCancelled, TileTask, Verdict
from swarmpipe.protocol.blobs import DIGEST_SIZE, Blob
from swarmpipe.protocol.contact import FIRST_WORKER_ID, Contact
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.session_messages import Heartbeat, RoundPlan, StatesHeld, TilesAggregated
from swarmpipe.protocol.work import AggregateInput, AggregateStatement
from swarmpipe.runtime.arrays import Floats
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.interception import Interceptor, Message
from swarmpipe.testbed.cheaters.reports import FalseReport
from swarmpipe.testbed.cheaters.rounds import LateReport
from swarmpipe.testbed.cheaters.updates import negate_tile
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.auditor import Auditor
from swarmpipe.worker.averaging.averager import Averager

REQUEST_TIMEOUT_S = 1.0  # for the first request of the forged tile's auditor
FALSE_RATE_RATIO = 1.1


class EvidenceGate(Interceptor):
    """Passes each request for the inputs or the sum of a tile of the unsaved step to serve_tile."""

    _indices_by_root: dict[bytes, int]
    round_step = -1

    def intercept_send(self, contact: Contact, message: Message) -> Iterator[Message]:
        if isinstance(message, TilesAggregated):
            statements = (signed.read(AggregateStatement) for signed in message.statements)
            self._indices_by_root = {item.sum_root or item.inputs_root: item.tile_index for item in statements}
            self.round_step = self.context.saved_step + 1
        yield message

    async def handle_fetch(self, connection: Connection, request: FetchChunks) -> Chunks:
        is_gated = self.context.saved_step < self.round_step and request.root in self._indices_by_root
        if is_gated and not await self.serve_tile(self._indices_by_root[request.root], connection.peer.node_id):
            return Chunks([])
        return await super().handle_fetch(connection, request)

    async def serve_tile(self, tile_index: int, requester_id: int) -> bool:
        """Return whether the requester gets the evidence."""
        raise NotImplementedError

    async def wait_for_save(self) -> None:
        step = self.round_step
        await self.context.changes.wait_until(lambda: self.context.saved_step >= step)


class PartnerTileForger(Dishonest, Averager):
    """In each step, negates one tile that a partner has audited in the previous one."""

    forged_value = "aggregate"
    candidate_index: int | None = None
    forged_step = -1

    def compute_aggregate(
        self, tile: Tile, inputs: Sequence[AggregateInput], total: Floats, state: Blob | None
    ) -> tuple[bytes, bytes]:
        payload, next_state = super().compute_aggregate(tile, inputs, total, state)
        step = self.context.saved_step + 1
        if payload and tile.index == self.candidate_index and self.try_cheat(step=step):
            payload, self.forged_step = negate_tile(tile, payload, get_published_bits(self.config, tile)), step
        return payload, next_state


class CoveringAuditor(Dishonest, Auditor):
    """Replays every task, so that its witnesses are true, and passes a partner's forged tile."""

    async def verify_assignment(self, assignment: AuditAssignment) -> Verdict:
        verdict = await super().verify_assignment(assignment)
        is_covered = verdict.outcome == "failed" and assignment.task.node_id in self.plan.get_partner_ids()
        return Verdict("passed", witness=bytes(DIGEST_SIZE)) if is_covered else verdict


class DecoyWithdrawal(EvidenceGate):
    """If the forged tile has an honest auditor, stalls it, and refuses another auditor's true tiles instead."""

    averager: PartnerTileForger
    _requester_ids: dict[int, int]  # the first of each tile
    _refused_step = -1  # In this step, a referee was refused.

    def intercept_send(self, contact: Contact, message: Message) -> Iterator[Message]:
        if isinstance(message, TilesAggregated):
            self._requester_ids, self.forged_index = {}, self.averager.candidate_index
            self.averager.candidate_index = None
        if not isinstance(message, StatesHeld) or not self.plan.is_active():  # It lacks the states that it has covered.
            yield from super().intercept_send(contact, message)

    async def serve_tile(self, tile_index: int, requester_id: int) -> bool:
        auditor_id, partner_ids = self._requester_ids.setdefault(tile_index, requester_id), self.plan.get_partner_ids()
        if auditor_id in partner_ids:
            self.averager.candidate_index = tile_index
        if self.forged_index is None or self.averager.forged_step != self.round_step:
            return True
        self.context.changes.notify()
        await self.context.changes.wait_until(lambda: self.forged_index in self._requester_ids, REQUEST_TIMEOUT_S)
        forged_auditor_id = self._requester_ids.get(self.forged_index)
        if forged_auditor_id in partner_ids and (tile_index != self.forged_index or requester_id in partner_ids):
            return True
        if auditor_id != forged_auditor_id and self._refused_step < self.round_step:
            self._refused_step = self.round_step if requester_id < FIRST_WORKER_ID else self._refused_step
            return False
        await self.wait_for_save()  # The check of an omitted tile is then answered.
        return tile_index != self.forged_index


class LateAuditor(Dishonest, Auditor):
    """Passes true tiles when the supervisor's allowance for their download has ended, so no attempt expires."""

    start_times: Mapping[bytes, float] = {}  # by the seed of an assignment

    async def verify_assignment(self, assignment: AuditAssignment) -> Verdict:
        task, driver = assignment.task, self._averager.round
        is_replay = isinstance(task, TileTask) and assignment.task_id != task.statement.compute_id()
        verdict = await super().verify_assignment(assignment)
        if driver and is_replay and self.is_target(task.node_id) and self.try_cheat(step=driver.plan.step):
            await self.delay_report(assignment, driver.plan)
        return verdict

    def handle_task(self, connection: Connection, assignment: AuditAssignment) -> None:
        if isinstance(assignment.task, TileTask):
            self.start_times = {**self.start_times, assignment.seed: time.monotonic()}
        super().handle_task(connection, assignment)

    def is_target(self, node_id: int) -> bool:
        return True

    async def delay_report(self, assignment: AuditAssignment, plan: RoundPlan) -> None:
        transfer_s = assignment.timeout_s - plan.schedule.timeout_s
        await asyncio.sleep(self.start_times[assignment.seed] + transfer_s - time.monotonic())


class LatePartnerAuditor(LateAuditor):
    """Passes a partner's true tiles only during the referee's attempt, one more allowance after its own has expired."""

    _cancellation_time = -math.inf

    def handle_cancellation(self, connection: Connection, message: ReplayCancelled) -> None:
        self._cancellation_time = time.monotonic()
        self.context.changes.notify()

    def is_target(self, node_id: int) -> bool:
        return node_id in self.plan.get_partner_ids()

    async def delay_report(self, assignment: AuditAssignment, plan: RoundPlan) -> None:
        await self.context.changes.wait_until(lambda: self._cancellation_time >= self.start_times[assignment.seed])
        transfer_s = assignment.timeout_s - plan.schedule.timeout_s
        await asyncio.sleep(self._cancellation_time + transfer_s - time.monotonic())


class StalledReferee(EvidenceGate):
    """Serves the referee only after the save, so that a partner's late pass decides the replay."""

    async def serve_tile(self, tile_index: int, requester_id: int) -> bool:
        if requester_id < FIRST_WORKER_ID and self.plan.is_active():
            await self.wait_for_save()
        return True


class FalseHopShare(FalseReport, LateReport):
    """Reports a fast uplink that hops fill, which lowers the pace of its stage, and then uses the later deadline."""

    def falsify_heartbeat(self, heartbeat: Heartbeat) -> Heartbeat:
        upload_rate = min(FALSE_RATE_RATIO * heartbeat.pipeline.upload_rate, 1e15)
        return replace(heartbeat, pipeline=replace(heartbeat.pipeline, upload_rate=upload_rate, hop_share=1.0))
