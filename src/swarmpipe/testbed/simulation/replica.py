"""A model replica: it follows saved steps, submits local updates and answers audits."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.audit_messages import Attestation, AuditAssignment, AuditReport, UpdateTask, Verdict
from swarmpipe.protocol.encoding import encode_blob, pack_ids, unpack_ids
from swarmpipe.protocol.work import MAX_UPDATE_HOPS, UpdateHeader
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.simulation.averaging import ModelAverager
from swarmpipe.testbed.simulation.oracle import ModelUpdate
from swarmpipe.testbed.simulation.pipeline import Microbatch, ModelPipeline
from swarmpipe.testbed.simulation.referee import AUDIT_SERVICE_RATIO, verify_assignment
from swarmpipe.testbed.simulation.world import World

if TYPE_CHECKING:
    from swarmpipe.testbed.simulation.worker import WorkerMachine

RETRY_DELAY_S = 0.5
FALSE_DISPUTE_RATIO = 0.1  # relative to message_fault_rate


class ModelReplica:
    def __init__(self, world: World, machine: "WorkerMachine", welcome: messages.Welcome) -> None:
        self.world = world
        self.machine = machine
        self.process = world.scheduler.current
        self.session = machine.session
        self.node_id = machine.node_id
        self.stage_index = welcome.stage_index
        self.layout = world.layouts[self.stage_index]
        self.view = welcome.view
        self.is_active = True  # False once the worker has moved to another stage
        self.step = self.saved_step = -1  # the step that it holds, and the latest that it knows of
        self.weights_root = b""
        self.flagged_ids: frozenset[int] = frozenset()
        self.commit_times: dict[int, float] = {}
        self.gradients: list[Microbatch] = []
        self.updates: dict[bytes, ModelUpdate] = {}  # unresolved, by id
        self.pipeline = ModelPipeline(self)
        self.averager = ModelAverager(self)
        self._last_submit_time = 0.0
        self._is_syncing = False
        self._update_timer = self.process.call_soon(self._close_update)
        self.handlers: dict[type, Callable[[Any], None]] = {
            messages.StageView: self._handle_view,
            messages.Wiring: self.pipeline.handle_wiring,
            messages.RoundPlan: self.averager.handle_plan,
            messages.RoundResult: self.averager.handle_result,
            messages.StorageChallenge: self.averager.handle_challenge,
            AuditAssignment: self._schedule_audit,
        }

    @property
    def is_able(self) -> bool:
        return self.is_active and self.step >= max(0, self.saved_step - 1) and not self.machine.is_disk_full

    def stop(self) -> None:
        self.is_active = False
        self._update_timer.cancel()

    def is_reachable_from(self, other: "ModelReplica") -> bool:
        return self.is_active and self.process.is_alive and self.world.network.is_connected(self.machine, other.machine)

    def resume_session(self, view: messages.StageView) -> None:
        self._handle_view(view)
        for update in self.updates.values():
            self.session.send(messages.SubmitUpdate(self.machine.signer.sign(update.header)))

    def create_heartbeat(self) -> messages.Heartbeat:
        return_s = max(self.pipeline.return_delays, default=0.0)
        return messages.Heartbeat(self.step, self.machine.service_s, return_s, self.is_able)

    def is_usable(self, version: int, node_ids: tuple[int, ...]) -> bool:
        """Return whether a filtering worker accumulates this gradient now."""
        parent_step = self.saved_step + (self.process.time() > self._last_submit_time)
        return self._is_admissible(version, node_ids, parent_step)

    def _is_admissible(self, version: int, node_ids: tuple[int, ...], parent_step: int) -> bool:
        if not self.world.settings.has_worker_filters:
            return True
        return parent_step - version <= self.world.config.max_staleness and self.flagged_ids.isdisjoint(node_ids)

    def _handle_view(self, view: messages.StageView) -> None:
        saved_step = view.recent_steps[-1].step if view.recent_steps else -1
        if saved_step < self.saved_step:
            return
        if view.flagged_ids != self.view.flagged_ids or not self.flagged_ids:
            self.flagged_ids = frozenset(unpack_ids(view.flagged_ids))
        self.view, self.saved_step = view, saved_step
        self.commit_times.setdefault(saved_step, self.process.time())
        self._last_submit_time = self.process.time() + view.cutoff_in_s - 2 * self.machine.round_trip_s
        self.updates = {
            update_id: update
            for update_id, update in self.updates.items()
            if update.header.sequence > view.resolved_sequence
            and self._is_admissible(update.header.version, unpack_ids(update.header.dependencies), saved_step)
        }
        self.gradients = [item for item in self.gradients if self._is_admissible(item.version, item.path, saved_step)]
        self._schedule_update()
        self._adopt_stored_step(view.recent_steps)
        if self.step < saved_step and not self._is_syncing:
            self._is_syncing = True
            self.process.spawn(self._catch_up())

    def _adopt_stored_step(self, history: list[messages.StepSummary]) -> None:
        machine, was_able = self.machine, self.is_able
        for summary in history:
            if summary.step > self.step and summary.weights_root in machine.stored_steps:
                self.world.oracle.check_applied_step(self.node_id, self.stage_index, summary.step, summary.weights_root)
                self.step, self.weights_root = summary.step, summary.weights_root
        machine.stored_steps = {root: step for root, step in machine.stored_steps.items() if step >= self.step - 2}
        if self.is_able and not was_able:
            self.session.request_heartbeat()
        self.averager.store_step()

    async def _catch_up(self) -> None:
        while self.is_active and self.step < self.saved_step:
            with contextlib.suppress(UnavailableError):
                sources = await self.session.call(messages.GetSources(self.stage_index), messages.Sources)
                self._adopt_stored_step(sources.history)
                if sources.history and self.step < sources.history[-1].step:
                    await self._download_step(sources)
            if self.step < self.saved_step:
                await asyncio.sleep(RETRY_DELAY_S)
        self._is_syncing = False

    async def _download_step(self, sources: messages.Sources) -> None:
        world, summary = self.world, sources.history[-1]
        byte_count = self.layout.parameter_count * world.config.published_bits / 8 * (summary.step - self.step)
        if self.step < 0:
            update_count = summary.step % world.config.snapshot_steps
            byte_count = self.layout.parameter_count * (4 + update_count * world.config.published_bits / 8)
        await asyncio.sleep(2 * self.machine.round_trip_s + byte_count / world.settings.download_rate)
        peers = (world.replicas.get(contact.node_id) for contact in sources.contacts)
        is_served = any(
            peer
            and peer.stage_index == self.stage_index
            and peer.is_reachable_from(self)
            and (peer.step > summary.step or summary.weights_root in peer.machine.stored_steps)
            for peer in peers
        )
        if is_served and self.is_active and not self.machine.is_disk_full:
            self.machine.stored_steps[summary.weights_root] = summary.step
            self._adopt_stored_step([summary, *self.view.recent_steps])

    def _schedule_update(self) -> None:
        """Close local_steps updates a step, timed so that one arrives just before each cutoff."""
        period_s = self.view.step_interval_s / self.world.config.local_steps
        delay_s = (self._last_submit_time - self.process.time() - period_s / 100) % period_s + period_s / 100
        self._update_timer.cancel()
        self._update_timer = self.process.call_later(delay_s, self._close_update)

    def _close_update(self) -> None:
        self._schedule_update()
        if not self.gradients or len(self.updates) >= self.world.config.max_unsaved_updates:
            return
        gradients, self.gradients = self.gradients[:MAX_UPDATE_HOPS], []
        header = UpdateHeader(
            self.stage_index,
            next(self.machine.sequences),
            min(gradient.version for gradient in gradients),
            [gradient.ticket.batch_id for gradient in gradients],
            pack_ids(sorted(set().union(*(gradient.path for gradient in gradients)))),
            b"tiles",
            b"hops",
        )
        signed = self.machine.signer.sign(header)
        update = ModelUpdate(self.node_id, encode_blob(signed).root, header)
        self.updates[update.update_id] = update
        self.session.send(messages.SubmitUpdate(signed))

    def _schedule_audit(self, assignment: AuditAssignment) -> None:
        self.process.call_later(AUDIT_SERVICE_RATIO * self.machine.service_s, self._report_audit, assignment)

    def _report_audit(self, assignment: AuditAssignment) -> None:
        world, task = self.world, assignment.task
        verdict = verify_assignment(world, self.machine, assignment)
        if world.random.random() < FALSE_DISPUTE_RATIO * world.settings.message_fault_rate:
            verdict = Verdict("failed", task.node_id, "a false dispute")
        attestation = None
        if isinstance(task, UpdateTask):
            attestation = self.machine.signer.sign(Attestation(task.node_id, task.update_id, assignment.seed, b""))
        self.session.send(AuditReport(assignment.task_id, assignment.stage_index, verdict, attestation))
