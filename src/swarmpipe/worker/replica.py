"""One replica of one stage: its components, and the schedule of its local updates."""

import asyncio
import time
import weakref
from collections.abc import Iterator

from msgspec.structs import replace

from swarmpipe.config.flow import get_hop_share
from swarmpipe.model.layout import get_published_size
from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.protocol.contact import COORDINATORS
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks, FetchPublished
from swarmpipe.protocol.session_messages import AbandonUpdate, Heartbeat, StageView
from swarmpipe.replication.download import select_chunks
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.auditor import Auditor
from swarmpipe.worker.averaging.averager import Averager
from swarmpipe.worker.compute import ComputeThread, Urgency
from swarmpipe.worker.context import Handlers, ReplicaContext
from swarmpipe.worker.fetch_budget import MAX_OUTSIDE_BUDGETS, FetchBudget
from swarmpipe.worker.pipeline.driver import Pipeline
from swarmpipe.worker.pipeline.trainer import Trainer
from swarmpipe.worker.pipeline.update_schedule import CloseDurations, UpdateSchedule
from swarmpipe.worker.saver import Saver
from swarmpipe.worker.uplink_meter import HopShareMeter, PeakRateMeter, UplinkMeter
from swarmpipe.worker.work_items import LocalUpdate

RETRY_DELAY_S = 0.5
CLOSE_MARGIN = 1.6  # An update that misses its cutoff is lost if it has one hop of the oldest version.
MAX_LINK_RATIO = 10.0  # A link's delay counts up to this many times the shortest round trip of a heartbeat.
MAX_BUNDLE_COUNT = 8192  # Beyond this much evidence, a replica takes no hops until a saved step releases some.


class Replica:
    trainer_class = Trainer
    pipeline_class = Pipeline
    averager_class = Averager
    saver_class = Saver
    auditor_class = Auditor
    compute_class = ComputeThread

    def __init__(self, context: ReplicaContext, sequences: Iterator[int]) -> None:
        self.context = context
        self.compute = context.compute
        self.evidence = context.evidence
        self.saved = SavedWeights(context.layout)
        self.trainer = self.trainer_class(context, self.saved, sequences)
        self.pipeline = self.pipeline_class(context, self.trainer)
        self.averager = self.averager_class(context, lambda: self.trainer.updates)
        self.saver = self.saver_class(context, self.saved, self.averager)
        self.auditor = self.auditor_class(context, self.trainer, self.saver.checkpoints, self.averager)
        self.is_enabled = True  # False while the volunteer pauses or drains
        self.is_audit_only = False  # it serves evidence, but follows no step
        self.max_pass_count = MAX_BUNDLE_COUNT  # with stored evidence; the volunteer's disk cap can lower it
        self.base_step = -1  # of the local weights
        self._applied_view: StageView | None = None
        self._loaded_admission_count = 0
        self._submitted_sequence = -1  # The evidence of a later update is not synced yet.
        self._has_sync_failed = False
        self._cutoff_time = 0.0
        self._close_time = 0.0  # The latest update began to close at this time.
        self._close_durations = CloseDurations(context.view.step_interval_s / 10)
        self._hop_share_meter = HopShareMeter(time.monotonic())
        self._peak_meter = PeakRateMeter(context.config.optimizer.step_interval_s)
        self.round_bytes = get_contribution_size(context.layout) + get_published_size(context.layout)
        self._uplink_meter = UplinkMeter(context.saved_step, context.endpoint.get_upload_busy_s())
        self._replica_budget = FetchBudget(context.layout.parameter_count)
        self._outside_budget = FetchBudget(context.layout.parameter_count, MAX_OUTSIDE_BUDGETS)
        self._fetch_locks = weakref.WeakValueDictionary[int, asyncio.Lock]()  # by peer id
        self.handlers: Handlers = {
            StageView: (self.handle_view, COORDINATORS),
            FetchChunks: (self.handle_fetch, ("worker", "referee", "admin", "coordinator")),
        }
        for component in (self.pipeline, self.averager, self.saver, self.auditor):
            self.handlers.update(component.handlers)

    @property
    def has_unsaved_work(self) -> bool:
        return self.has_unsubmitted_work or bool(self.trainer.updates)

    @property
    def has_unsubmitted_work(self) -> bool:
        """While the compute thread closes an update, neither the accumulator nor the updates hold its hops."""
        trainer, is_busy = self.trainer, self.pipeline.state.open_hops or self.compute.queued_count
        is_syncing = any(update.header.sequence > self._submitted_sequence for update in trainer.updates)
        return bool(is_busy or is_syncing or trainer.hops or trainer.salvaged_hops)

    async def run(self) -> None:
        tasks, self.saver.restorer.is_enabled = self.context.tasks, not self.is_audit_only
        tasks.spawn_service(self.auditor.run())
        for coroutine in () if self.is_audit_only else (self.saver.run(), self._follow_view(), self._close_updates()):
            tasks.spawn_service(coroutine)
        tasks.spawn_service(self._salvage_hops())
        tasks.spawn_service(self._load_admitted_updates())
        try:
            await tasks.run()
        finally:
            self.pipeline.stop()

    def resume_session(self, view: StageView) -> None:
        """A new supervisor knows nothing of the updates that were submitted with its predecessor."""
        self.set_view(view)
        self.pipeline.state.router.clear_failures()
        if self.context.session.has_expired:
            self.pipeline.state.router.set_successors([])
        self.averager.report_states()
        self.auditor.resend_accusations()
        for header in self.evidence.list_abandoned_headers(view.resolved_sequence):
            if header.signer_id == self.context.node_id:
                self.context.session.send(AbandonUpdate(header))
        for update in self.trainer.updates:
            if update.header.sequence <= self._submitted_sequence:
                self.context.session.send(update.create_submission(self.evidence.get_admission(update.update_id)))

    def handle_view(self, connection: Connection, view: StageView) -> None:
        if view.settings_count > self.context.view.settings_count:
            self.context.session.register_again()
        else:
            self.set_view(view)

    def set_view(self, view: StageView) -> None:
        context = self.context
        if (view.recent_steps[-1].step if view.recent_steps else -1) < context.saved_step:
            return
        if view.flagged_ids != context.view.flagged_ids or not context.flagged_ids:
            context.flagged_ids = frozenset(unpack_ids(view.flagged_ids))
        context.view = view
        self.averager.release_inputs(context.saved_step)
        for contact in view.first_aggregators:
            if contact.node_id != context.node_id:
                context.tasks.spawn(context.endpoint.connect(contact))
        context.commit_times.setdefault(context.saved_step, time.monotonic())
        if len(context.commit_times) > context.config.pipeline.max_staleness + 2:
            del context.commit_times[min(context.commit_times)]
        self._cutoff_time = time.monotonic() + view.cutoff_in_s
        context.last_submit_time = self._cutoff_time - self._get_submit_margin_s()
        self.refresh_acceptance()
        context.changes.notify()

    async def serve_peer(self, connection: Connection, request: FetchChunks | FetchPublished) -> Chunks:
        """Answer a worker's fetch within its budget. A refusal would end an honest auditor's check, so it waits."""
        context, peer_id = self.context, connection.peer.node_id
        replicas = self.averager.round.machine.plan.replicas if self.averager.round else []
        budget = self._replica_budget if any(item.node_id == peer_id for item in replicas) else self._outside_budget
        # The charge follows the read, so concurrent requests of one peer would all find its budget unused.
        async with self._fetch_locks.setdefault(peer_id, asyncio.Lock()):
            while wait_s := budget.get_wait_s(
                peer_id, time.monotonic(), context.get_upload_rate(), context.view.replica_count
            ):
                await asyncio.sleep(wait_s)
            result = self.handlers[type(request)][0](connection, request)
            reply: Chunks = result if isinstance(result, Chunks) else await result
            budget.charge_peer(peer_id, sum(map(len, reply.chunks)) + len(reply.digests))
        return reply

    async def handle_fetch(self, connection: Connection, request: FetchChunks) -> Chunks:
        if blob := self.evidence.get(request.root) or await self.averager.states.load(request.root):
            return select_chunks(blob, request)
        return await asyncio.to_thread(self.read_stored_chunks, request)

    def read_stored_chunks(self, request: FetchChunks) -> Chunks:
        blob = self.saver.checkpoints.get_blob(request.root) or self.auditor.get_former_blob(request.root)
        return select_chunks(blob, request)

    def create_heartbeat(self) -> Heartbeat:
        machine = self.pipeline.machine
        self.refresh_acceptance()
        now = time.monotonic()
        machine.state.statistics.sample_other_share(now, self.compute.other_job_s, self.context.view.step_interval_s)
        report = replace(
            machine.create_report(now),
            link_s=self._estimate_link_s() + 2 * machine.state.statistics.sync_time.value,  # Both tensors wait for one.
            step_upload_s=self._measure_step_upload_s(),
            hop_share=self._hop_share_meter.measure_share(
                now,
                machine.state.statistics.backward_time.sample_count,
                machine.state.upload_s,
                self.context.view.step_interval_s,
            ),
            submit_margin_s=self._get_submit_margin_s(),
        )
        losses, machine.hops.losses = machine.hops.losses, []
        return_s = machine.feeder.return_s if machine.feeder else 0.0
        return_s = return_s and return_s + self._get_submit_margin_s()
        step = self.saver.follower.durable_step
        return Heartbeat(
            step,
            machine.state.service_s,
            return_s,
            self._is_able(),
            losses,
            report,
            self.context.endpoint.max_connections,
            has_unsaved_work=self.has_unsaved_work,
            has_unsubmitted_work=self.has_unsubmitted_work,
            is_audit_only=self.is_audit_only,
        )

    def refresh_acceptance(self) -> None:
        is_accepting = (
            self._is_able()
            and not self.context.view.is_paused
            and len(self.trainer.updates) < self.context.config.max_unsaved_updates
            and self._can_keep_evidence()
        )
        self.pipeline.set_accepting(is_accepting)

    def submit_update(self, update: LocalUpdate) -> None:
        header = update.header
        self.context.events.emit(
            "update_lodged",
            stage_index=header.stage_index,
            sequence=header.sequence,
            update_id=update.update_id,
            version=header.version,
            batch_ids=header.batch_ids,
            dependencies=header.dependencies,
        )
        self.context.session.send(update.create_submission())

    def _estimate_link_s(self) -> float:
        """The activation waits for retransmissions as long as the gradient does, whose delay link_time measures.

        The limit keeps a peer's overload from enlarging the window.
        """
        min_s = min(self.context.session.round_trips, default=0.0)
        return min(max(min_s, 2 * self.pipeline.state.statistics.link_time.value - min_s), MAX_LINK_RATIO * min_s)

    def _measure_step_upload_s(self) -> float:
        """Other uploads cost hops only as far as hops need the uplink. They also set the hops' share of it."""
        context, state = self.context, self.pipeline.state
        totals = context.endpoint.get_upload_busy_s(), state.statistics.backward_time.sample_count
        step_s = self._uplink_meter.measure_step_s(context.saved_step, *totals, state.upload_s)
        rate = self._peak_meter.measure_rate(time.monotonic(), context.get_upload_rate())
        share = get_hop_share(context.config, context.stage_index, self.round_bytes / rate, step_s)
        state.max_upload_rate = share * rate
        return state.service_s and step_s * state.upload_s / state.service_s

    def _get_submit_margin_s(self) -> float:
        """The last update before a cutoff must add its deferred gradients, be encoded and reach the supervisor."""
        expected_s = self.context.session.round_trip.value + 2 * self.pipeline.state.statistics.backward_time.value
        return max(expected_s, CLOSE_MARGIN * self._close_durations.estimate_duration_s()) + 0.02

    def _is_able(self) -> bool:
        return self.is_enabled and self.base_step >= max(self.context.view.min_version, self.context.saved_step - 1)

    def _can_keep_evidence(self) -> bool:
        """A step needs work, so each interval without a save allows one more bundle."""
        context, now = self.context, time.monotonic()
        interval_count = (now - context.commit_times.get(context.saved_step, now)) / context.view.step_interval_s
        has_sync_failed = self._has_sync_failed or self.evidence.has_unsynced_pass
        excess_count = self.evidence.bundle_count - MAX_BUNDLE_COUNT
        if self.evidence.bundle_count > self.max_pass_count:
            excess_count = max(excess_count, self.evidence.count_passes() - self.max_pass_count)
        return not has_sync_failed and excess_count < interval_count

    async def _follow_view(self) -> None:
        """Rebase whenever this replica has the viewed step on its disk, from which it answers checks."""
        context = self.context
        while True:
            await context.changes.wait_until(
                lambda: (
                    (context.view is not self._applied_view or self.base_step < 0)
                    and self.saver.follower.durable_step >= context.saved_step >= 0
                )
            )
            try:
                await self._rebase(context.view, context.saved_step)
            except (UnavailableError, OSError):
                self.base_step = -1
                await asyncio.sleep(RETRY_DELAY_S)

    async def _rebase(self, view: StageView, step: int) -> None:
        context, was_able = self.context, self._is_able()
        self._applied_view = view
        await self.compute.run(Urgency.UPDATE, "update", self.trainer.rebase, step, view.resolved_sequence)
        if self.base_step < 0:
            context.events.emit("synced", step=step, stage_index=context.stage_index)
        self.base_step = step
        context.changes.notify()
        self.refresh_acceptance()
        if not was_able:
            context.session.request_heartbeat()
        self.auditor.remove_former_stages()

    async def _salvage_hops(self) -> None:
        while True:
            await self.context.changes.wait_until(lambda: self.trainer.salvaged_hops)
            is_expiring = any(self.pipeline.state.is_expiring(hop.version) for hop in self.trainer.salvaged_hops.copy())
            urgency = Urgency.SCREEN if is_expiring else Urgency.PASS
            await self.compute.run(urgency, "salvage", self.trainer.repeat_backward)

    async def _close_updates(self) -> None:
        context = self.context
        schedule = UpdateSchedule(context.config.optimizer.local_steps, time.monotonic())
        while True:
            interval_s, update_count = context.view.step_interval_s, len(self.trainer.updates)
            schedule.plan_update(time.monotonic(), interval_s, context.last_submit_time, update_count)
            await context.changes.wait(schedule.due_time - time.monotonic())
            if not schedule.take_due_update(time.monotonic()):
                continue
            try:
                await self._close_update()
            except (UnavailableError, OSError):
                self.base_step = -1
                context.changes.notify()
            self.refresh_acceptance()

    async def _close_update(self) -> None:
        if not self.trainer.hops:
            return
        self._close_time = time.monotonic()
        if closed := await self.compute.run(Urgency.UPDATE, "update", self.trainer.close_update):
            await self._submit_durable_update(closed[0])

    async def _submit_durable_update(self, update: LocalUpdate) -> None:
        """A sampled update without evidence voids the escrow, so it waits for the disk until a rebase drops it."""
        while not await self.evidence.sync_update(update.update_id):
            self._has_sync_failed = any(item is update for item in self.trainer.updates)
            if not self._has_sync_failed:
                return
            await asyncio.sleep(RETRY_DELAY_S)
        self._submitted_sequence, self._has_sync_failed = update.header.sequence, False
        self.submit_update(update)

    async def _load_admitted_updates(self) -> None:
        """An update enters the local weights only after its admission, so every term of an offset has been sampled."""

        def load_weights() -> None:
            is_rebase_due = self.saver.follower.durable_step >= self.context.saved_step > self.base_step
            if not (is_rebase_due or self.base_step < 0):  # or a later load does it
                self.trainer.load_local_weights()

        while True:
            await self.context.changes.wait_until(lambda: self.evidence.admission_count > self._loaded_admission_count)
            self._loaded_admission_count = self.evidence.admission_count
            duration_s = min(time.monotonic() - self._close_time, self.context.view.step_interval_s / 3)
            self._close_durations.add_sample(duration_s)
            # In a replica's first step, the view preceded every measurement of the margin.
            if (submit_time := self._cutoff_time - self._get_submit_margin_s()) > time.monotonic():
                self.context.last_submit_time = min(self.context.last_submit_time, submit_time)
                self.context.changes.notify()
            try:
                await self.compute.run(Urgency.UPDATE, "update", load_weights)
            except (UnavailableError, OSError):
                self.base_step = -1
                self.context.changes.notify()
