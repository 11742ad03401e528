"""Runs a worker for `swarmpipe join`: starts and stops it as the caps and the volunteer require, and shows progress."""

import asyncio
import contextlib
import dataclasses
import gc
import time
from collections.abc import Callable
from datetime import datetime

import msgspec
import psutil

from swarmpipe.config.run import RunConfig
from swarmpipe.planning.requirements import count_storable_passes, estimate_download_bytes, estimate_requirements
from swarmpipe.protocol.session_messages import Credit
from swarmpipe.protocol.versions import DOWNGRADE_ADVICE, UPGRADE_ADVICE
from swarmpipe.runtime.buffer_pool import POOL
from swarmpipe.runtime.clock import get_local_time
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.formatting import escape_text
from swarmpipe.runtime.machine import measure_private_memory, release_free_memory
from swarmpipe.storage.files import write_atomically
from swarmpipe.transport.certificates import Credentials
from swarmpipe.volunteer.limits import Limits, Suspension
from swarmpipe.volunteer.progress import ProgressDisplay, describe_activity, describe_progress
from swarmpipe.volunteer.sleep_guard import SleepGuard
from swarmpipe.volunteer.state_files import (
    TrafficMeter,
    VolunteerFiles,
    WorkerStatus,
    read_optional_text,
    write_despite_full_disk,
)
from swarmpipe.volunteer.suitability import request_offer, require_resources
from swarmpipe.volunteer.yielding import LoadGuard, MachineSample, OwnerGuard, read_other_cpu_seconds
from swarmpipe.worker.audit.evidence_files import has_stored_bundles
from swarmpipe.worker.process import Worker, WorkerProgress
from swarmpipe.worker.settings import WorkerSettings

POLL_INTERVAL_S = 0.5
ACCOUNTING_INTERVAL_S = 5.0
OFFER_RETRY_DELAY_S = 3.0
MAX_END_POLL_INTERVAL_S = 900.0
END_POLL_BYTES = 10_000  # an upper bound of the traffic of one request_offer


def release_worker_memory() -> None:
    """Return the memory of a stopped worker or replica to the system, since this process can continue for days."""
    gc.collect()
    POOL.release_free_buffers()
    release_free_memory()


class VolunteerRunner:
    def __init__(
        self, settings: WorkerSettings, limits: Limits, get_local_time: Callable[[], datetime] = get_local_time
    ) -> None:
        self.settings = settings
        self.limits = limits
        self.files = VolunteerFiles(settings.directory)
        self.credit: Credit | None = None
        self.progress: WorkerProgress | None = None
        self._get_local_time = get_local_time
        self._traffic = TrafficMeter(self.files.traffic, limits.billing_day)
        self._display = ProgressDisplay()
        self._counted_bytes = 0  # of the current worker
        self._join_bytes = 0  # the part of those for one download; 0 while no worker is meant to work
        self._is_shutting_down = False
        self._disk_bytes = 0
        self._usage_error = ""  # It ends this process once the open audits are answered.
        self._end_poll_time = 0.0
        self._end_poll_interval_s = OFFER_RETRY_DELAY_S
        self._is_offer_withdrawn = False  # Training has ended, or the invite is revoked. A session tells which.
        self._guard = OwnerGuard()
        self._load_guard = LoadGuard(psutil.cpu_count() or 1)
        self._caps_text = read_optional_text(self.files.caps)
        self._is_update_due = False
        self._is_outdated = False
        self._status_key = ("", "", 0)  # the state, activity and second of the latest status file
        self._is_run_finished = False
        self._is_drained = False  # A worker has run until the requested drain ended.
        self._may_have_audits = Credentials.is_stored(settings.directory)

    async def run(self, discards_earlier_drain: bool = True) -> None:
        """Return after a drain request. Cancellation forfeits unsaved hops."""
        with self.files.acquire_lock():
            if discards_earlier_drain:
                self.files.discard_earlier_drain()
            failure = ""
            try:
                while not self._is_drain_requested() and not self._is_run_finished:
                    self.files.check_location()
                    if self._may_have_audits and self._is_audit_only():
                        await self._run_worker(is_audit_only=True)
                        release_worker_memory()
                    elif self._usage_error:
                        raise UserError(self._usage_error)
                    elif suspension := self._find_suspension():
                        notice = "; open audits wait until then" if self._has_unanswered_audits() else ""
                        self._publish_progress("suspended", f"suspended: {suspension.reason}{notice}")
                        if suspension.departure != "stop" and self._is_audit_only():
                            await self._poll_for_end()
                        await asyncio.sleep(POLL_INTERVAL_S)
                    elif await self._check_admission():
                        await self._run_worker()
                        release_worker_memory()
                is_complete = self._is_drained or self._is_run_finished or self._is_outdated
                if self._has_unanswered_audits() and not (is_complete or self._is_traffic_spent()):
                    await self._run_worker(is_audit_only=True)
                if self._is_run_finished and self.credit and not (self.credit.held or self.credit.pending):
                    with contextlib.suppress(OSError):  # a full disk
                        self.files.finished.touch()
            except UserError as error:  # A worker that starts at login has no terminal.
                failure, self._is_outdated = f": {escape_text(str(error))}", UPGRADE_ADVICE in str(error)
                raise
            finally:
                self._display.close(self._record_progress("stopped", self._describe_exit() + failure))

    def request_drain(self) -> None:
        self._is_shutting_down = True

    def request_update(self) -> None:
        self._is_update_due = True

    def has_new_caps(self) -> bool:
        """Return whether a runner with the changed caps should follow this one."""
        is_final = self._is_exit_requested() or self._is_update_due or self._is_run_finished
        return not is_final and read_optional_text(self.files.caps) != self._caps_text

    def _is_exit_requested(self) -> bool:
        return self._is_shutting_down or self.files.drain_request.exists()

    def _is_drain_requested(self) -> bool:
        if self.has_new_caps():
            self._caps_text = "changed"  # A drain cannot be undone, even if the caps change back.
        return self._is_exit_requested() or self._is_update_due or self.has_new_caps()

    def _has_unanswered_audits(self) -> bool:
        """Return whether the directory may have open audits, while no worker runs."""
        if self.progress is None:
            return has_stored_bundles(self.settings.evidence_directory) and not self.files.audits_closed.exists()
        return self.progress.may_have_audits

    async def _poll_for_end(self) -> None:
        """A suspension can last a month, and has no session that would report the end of the run."""
        if time.monotonic() < self._end_poll_time:
            return
        self._end_poll_interval_s = min(MAX_END_POLL_INTERVAL_S, 1.25 * self._end_poll_interval_s)
        self._end_poll_time = time.monotonic() + self._end_poll_interval_s
        self._traffic.add_bytes(self._get_local_time(), END_POLL_BYTES)
        self._traffic.save()
        try:
            with contextlib.suppress(UnavailableError):
                await request_offer(self.settings.invite, is_admitted=True)
        except UserError:
            if not Credentials.is_stored(self.settings.directory):
                raise
            self._is_offer_withdrawn = self._may_have_audits = True

    def _check_usage(self) -> None:
        # Memory that is only kept for reuse does not count.
        if self.limits.memory_bytes and measure_private_memory() > self.limits.memory_bytes:
            release_worker_memory()
        try:
            self.limits.check_usage(measure_private_memory(), self._disk_bytes)
        except UserError as error:
            self._usage_error = str(error)  # Its traceback references the worker, and so its stage.

    async def _check_admission(self) -> bool:
        """Return whether the worker may start. An unsuitable machine is refused before its admission."""
        if Credentials.is_stored(self.settings.directory):
            return True
        try:
            offer = await request_offer(self.settings.invite)
        except UnavailableError as error:
            self._publish_progress("connecting", f"connecting to the coordinators, and retrying: {error}")
            await asyncio.sleep(OFFER_RETRY_DELAY_S)
            return False
        assert offer.config is not None, "an offer without a rejection has the configuration"
        require_resources(offer.config, self.settings, self.limits)
        self._record_run(offer.config)
        return True

    def _record_run(self, config: RunConfig) -> None:
        """Call it when the run has answered."""
        needs = estimate_requirements(config, config.model.arithmetic)
        min_caps = {"max_memory_gb": needs.memory_bytes / 1e9, "max_disk_gb": needs.disk_bytes / 1e9}
        self.files.finished.unlink(missing_ok=True)
        with contextlib.suppress(OSError):  # a full disk
            write_atomically(self.files.min_caps, [msgspec.json.encode(min_caps)])

    async def _run_worker(self, is_audit_only: bool = False) -> None:
        worker = Worker(dataclasses.replace(self.settings, is_audit_only=is_audit_only))
        self._counted_bytes = 0
        self.files.audits_closed.unlink(missing_ok=True)
        worker.set_paused(is_paused := self.files.pause_request.exists())
        worker_task = asyncio.create_task(worker.run())
        accounting_task = asyncio.create_task(self._account_periodically(worker))
        departure, is_joining, is_run_recorded = None, not is_audit_only, False
        sleep_guard = SleepGuard()
        try:
            while not (await asyncio.wait([worker_task], timeout=POLL_INTERVAL_S))[0]:
                self.files.check_location()
                self._count_traffic(worker)
                self._check_usage()
                if is_paused != self.files.pause_request.exists():
                    worker.set_paused(is_paused := not is_paused)
                self.progress = worker.get_progress()
                if not is_audit_only:
                    sleep_guard.update_inhibitor(self.progress, is_paused, time.monotonic())
                is_joining &= self.progress.step < 0
                if is_paused:  # A paused session earns nothing that would repay its download.
                    self._join_bytes = 0
                elif is_joining and worker.replica and self.limits.monthly_traffic_bytes:  # Nor does a repeated one.
                    download_bytes = int(estimate_download_bytes(worker.replica.context.layout))
                    is_repeated = self._counted_bytes > 2 * download_bytes
                    self._join_bytes = 0 if is_repeated else min(self._counted_bytes, download_bytes)
                suspension = self._find_suspension()
                worker.may_await_resumption = self._is_drain_requested() and not (suspension or self._is_shutting_down)
                self._is_outdated = UPGRADE_ADVICE in self.progress.detail
                if self._is_update_due and self._is_outdated:  # The lab would save nothing of a drain.
                    suspension = Suspension("stop", "it then installs an update")
                elif suspension is None and self._is_drain_requested():
                    suspension = Suspension(
                        "drain", "it then exits" if self._is_exit_requested() else "it then restarts"
                    )
                if worker.replica:
                    if self.progress.node_id and not is_run_recorded:
                        self._record_run(worker.replica.context.config)
                        is_run_recorded = True
                    self._may_have_audits = self.progress.open_audit_count > 0
                    if self.limits.disk_bytes is not None:
                        config = worker.replica.context.config
                        worker.replica.max_pass_count = count_storable_passes(config, self.limits.disk_bytes)
                if is_audit_only:
                    # The ledger may have checks of which this process has not been told yet.
                    self._may_have_audits |= self.credit is None or self.credit.open_audit_count > 0
                    if worker.replica and worker.replica.context.view.phase == "training":
                        self._is_offer_withdrawn = False
                    self._may_have_audits |= self._is_offer_withdrawn
                    if self._is_update_due and self._is_outdated:
                        worker.leave(drain=False)
                    elif self._is_drain_requested() and not self._is_traffic_spent():
                        departure = "drain"
                        worker.leave(drain=True)
                    elif not (self._may_have_audits and self._is_audit_only()):
                        worker.leave(drain=False)
                elif suspension and departure not in (suspension.departure, "stop"):
                    departure = suspension.departure
                    worker.leave(drain=departure == "drain")
                activity = "answering open audits" if is_audit_only else describe_activity(self.progress)
                if self.progress.condition == "paused":
                    activity += "; `swarmpipe volunteer resume` continues" if is_paused else " by the lab"
                activity += f"; {suspension.reason}" if suspension else ""
                self._publish_progress(self.progress.condition, activity)
        finally:
            accounting_task.cancel()
            sleep_guard.release_inhibitor()
            self._join_bytes, self._is_drained = 0, departure == "drain" and self._is_drain_requested()
            worker.leave(drain=False)
            try:
                await asyncio.wait([accounting_task])  # It references the worker, and so its stage.
                await worker_task
            finally:
                self.progress, self._is_run_finished = worker.get_progress(), worker.is_run_finished
                # A sample may have arrived since the last poll, or may still be on its way.
                self._may_have_audits |= worker.replica is not None and not is_audit_only
                self.credit = worker.final_credit or self.credit
                if not self.progress.may_have_audits:
                    with contextlib.suppress(OSError):  # a full disk
                        self.files.audits_closed.touch()
                self._count_traffic(worker)
                self._traffic.save()
        await worker.wait_for_jobs()

    async def _account_periodically(self, worker: Worker) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                self.credit = await worker.get_credit()
            await asyncio.to_thread(self._traffic.save)
            if self.limits.disk_bytes is not None:
                self._disk_bytes = await asyncio.to_thread(self.files.measure_data)
            await asyncio.sleep(ACCOUNTING_INTERVAL_S)

    def _find_suspension(self) -> Suspension | None:
        return max(self._list_suspensions(), key=lambda suspension: suspension.departure == "stop", default=None)

    def _get_month_traffic(self, local_time: datetime) -> int:
        update_traffic = TrafficMeter(self.files.update_traffic, self.limits.billing_day)
        return self._traffic.get_byte_count(local_time) + update_traffic.get_byte_count(local_time)

    def _is_traffic_spent(self) -> bool:
        return self.limits.is_traffic_spent(self._get_month_traffic(self._get_local_time()))

    def _is_audit_only(self) -> bool:
        return {suspension.serves_audits for suspension in self._list_suspensions()} == {True}

    def _list_suspensions(self) -> list[Suspension]:
        local_time = self._get_local_time()
        cap_suspension = self.limits.find_suspension(
            local_time, self._get_month_traffic(local_time), self._join_bytes / max(1, self._counted_bytes)
        )
        owner_suspension = (
            None if self.limits.is_dedicated else self._guard.find_suspension(MachineSample.read(), time.monotonic())
        )
        usage_suspension = Suspension("stop", self._usage_error) if self._usage_error else None
        load_suspension = None
        if self.limits.needs_idle_machine:
            load_suspension = self._load_guard.find_suspension(read_other_cpu_seconds(), time.monotonic())
        return list(filter(None, (usage_suspension, owner_suspension, cap_suspension, load_suspension)))

    def _count_traffic(self, worker: Worker) -> None:
        if worker.node_id:
            worker.endpoint.wire_counter.count_retransmissions()
            byte_count = worker.endpoint.wire_counter.byte_count
            self._traffic.add_bytes(self._get_local_time(), byte_count - self._counted_bytes)
            self._counted_bytes = byte_count

    def _describe_exit(self) -> str:
        if self._is_run_finished:
            if self.credit and self.credit.held:
                return f"the run has finished; {self.credit.held:,} credits are held (`swarmpipe volunteer ledger`)"
            return "the run has finished, and your credit is settled"
        text, advice = "stopped", "the pending credit is held until you join again and the worker answers them"
        if self.progress is not None and self.progress.open_audit_count:
            text = f"stopped with audits open; {advice}"
        elif self._has_unanswered_audits():
            text = f"stopped; if `swarmpipe volunteer ledger` lists open audits, {advice}"
        if self._is_drained and self.progress is not None and (hop_count := self.progress.unsaved_hop_count):
            text += f"; {hop_count:,} hops are unpaid, because the run saved no step with them during the drain"
        return text

    def _record_progress(self, state: str, activity: str) -> list[str]:
        traffic_bytes = self._get_month_traffic(self._get_local_time())
        lines = describe_progress(activity, self.progress, self.credit, traffic_bytes)
        progress = self.progress or WorkerProgress(condition=state)
        status = WorkerStatus(
            state=state,
            activity=activity,
            release=self.settings.release,
            is_outdated=self._is_outdated,
            node_id=progress.node_id or None,
            stage_index=progress.stage_index if progress.node_id else None,
            step=progress.step,
            hop_count=progress.hop_count,
            open_audit_count=progress.open_audit_count,
            credit=msgspec.structs.asdict(self.credit) if self.credit else None,
            month_traffic_bytes=traffic_bytes,
            is_ahead_of_lab=DOWNGRADE_ADVICE in progress.detail,
        )
        with contextlib.suppress(OSError):  # a full disk
            text = "\n".join([*lines, f"updated  {time.strftime('%Y-%m-%d %H:%M:%S')}"])
            write_despite_full_disk(self.files.progress, text.encode(), write_atomically)
            if (key := (state, activity, int(time.monotonic()))) != self._status_key:
                write_despite_full_disk(self.files.status, msgspec.json.encode(status), write_atomically)
                self._status_key = key
        return lines

    def _publish_progress(self, state: str, activity: str) -> None:
        self._display.show_lines(self._record_progress(state, activity))
