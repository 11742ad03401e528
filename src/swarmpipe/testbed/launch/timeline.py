"""Performs the plan's events at their times. Each machine follows all events and acts only on its own nodes."""

import asyncio
import math
import time

from swarmpipe.runlog import entries
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runtime.errors import UserError
from swarmpipe.testbed.history import STORE_ACTION_PREFIX, append_history
from swarmpipe.testbed.launch.machine import Machine
from swarmpipe.testbed.launch.targets import needs_view, select_peers, select_targets
from swarmpipe.testbed.node.conditions import Fault
from swarmpipe.testbed.node.run_view import RunObserver, RunView
from swarmpipe.testbed.plan import Plan, PlannedEvent, get_coordinator_name
from swarmpipe.testbed.scenario import LINK_ACTIONS, OPERATOR_ACTIONS, Event

STEP_POLL_INTERVAL_S = 0.1
MEMBERSHIP_ACTIONS = ("join", "leave", "kill")
RESTART_ACTIONS = ("restart", "restart_empty", "power_cut")


class Timeline:
    def __init__(
        self, plan: Plan, machine: Machine, observer: RunObserver, present_names: set[str], origin_time: float
    ) -> None:
        """present_names are the nodes of all machines that have started and not departed."""
        self._plan = plan
        self._machine = machine
        self._observer = observer
        self._present_names = present_names
        self._origin_s = time.monotonic() - (time.time() - origin_time)
        self._phase_lock = asyncio.Lock()
        self._tasks = asyncio.TaskGroup()

    def get_seconds(self) -> float:
        return time.monotonic() - self._origin_s

    async def sleep_until(self, seconds: float) -> None:
        await asyncio.sleep(max(seconds - self.get_seconds(), 0))

    async def run_events(self, events: list[PlannedEvent]) -> None:
        async with self._tasks:
            for planned in events:
                await self.sleep_until(planned.event.at_s)
                if planned.event.at_step is None and planned.event.phase is None:
                    await self._start_event(planned)
                else:
                    self._tasks.create_task(self._start_triggered_event(planned))

    async def _start_triggered_event(self, planned: PlannedEvent) -> None:
        event = planned.event
        while event.at_step is not None and (await self._observer.fetch_view()).step < event.at_step:
            await asyncio.sleep(STEP_POLL_INTERVAL_S)
        if event.phase is None:
            await self._start_event(planned)
            return
        async with self._phase_lock:
            view = await self._observer.fetch_view(with_details=True)  # the held node may be the only coordinator
            self._machine.conditions.armed_phase = event.phase
            await self._machine.wait_for_phase()
            await self._start_event(planned, view)
            self._machine.release_phase()

    async def _start_event(self, planned: PlannedEvent, view: RunView | None = None) -> None:
        """Select the targets and inject the first batch. Later batches and all recoveries run in the background."""
        event = planned.event
        if event.action in OPERATOR_ACTIONS:
            self._tasks.create_task(self._operate_run(planned))
            return
        if view is None:
            view = await self._fetch_event_view(event) if needs_view(event) else RunView()
        groups = select_targets(self._plan, planned, self._present_names, view)
        names = [name for group in groups for name in group]
        if event.action in ("kill", "leave") and event.target != "store":
            self._present_names.difference_update(names)
        if event.action == "cut_links":
            peer_names = select_peers(self._plan, planned, self._present_names.difference(names), view)
            self._machine.conditions.faults[planned.index] = Fault(event, set(), peer_names)
        if planned.index < len(self._plan.scenario.events):
            subject = "the store of " * (event.target == "store") + _describe_names(names)
            self._machine.print_notice(f"{event.action}: {subject}")
        start_s = self.get_seconds()

        async def inject_batch(batch: list[str], delay_s: float) -> None:
            if delay_s:
                await self.sleep_until(start_s + delay_s)
            self._record_event("event_started", planned, batch)
            await self._inject_fault(planned, batch)
            self._tasks.create_task(self._end_fault(planned, batch))

        batches = groups if event.over_s and groups else [names]
        await inject_batch(batches[0], 0)
        for index, batch in enumerate(batches[1:], 1):
            self._tasks.create_task(inject_batch(batch, event.over_s * index / len(batches)))

    async def _fetch_event_view(self, event: Event) -> RunView:
        has_holders = "checkpoint_holders" in (event.target, event.peer_target)
        if has_holders or event.stage is None:
            return await self._observer.fetch_view(with_details=has_holders)
        planned_names = [name for name, node in self._plan.nodes.items() if node.stage_index == event.stage]
        return await self._observer.fetch_view(with_details=True, names=planned_names, stage_index=event.stage)

    async def _operate_run(self, planned: PlannedEvent) -> None:
        """The machine of the first coordinator acts as the operator."""
        event, observer = planned.event, self._observer

        async def commit_entry(entry: entries.OperatorEntry) -> None:
            if get_coordinator_name(0) in self._machine.nodes:
                self._machine.print_notice(f"{event.action}: {entry}")
                client = CoordinatorClient(observer.endpoint, observer.coordinators)
                if rejection := await client.submit_entry(entry, True, math.inf):
                    raise UserError(f"the {event.action} of events[{planned.index}] was refused: {rejection}")

        if event.action == "rollback":
            assert event.step is not None
            while (await observer.fetch_view()).step < event.step:
                await asyncio.sleep(STEP_POLL_INTERVAL_S)
            await commit_entry(entries.RollbackRequested(event.step))
        elif event.action == "update":
            await commit_entry(entries.SettingsChanged(event.values or {}))
        else:
            await commit_entry(entries.FinishRequested() if event.action == "finish" else entries.PauseChanged(True))
        self._record_event("event_started", planned, [])
        if event.action == "pause_run" and event.duration_s is not None:
            await asyncio.sleep(event.duration_s)
            await commit_entry(entries.PauseChanged(False))

    async def _inject_fault(self, planned: PlannedEvent, names: list[str]) -> None:
        machine, event = self._machine, planned.event
        if event.target == "store":
            await machine.set_store_fault(planned.index, event, names, is_active=True)
        elif event.action == "join":
            self._present_names.update(names)
            self._start_nodes(names)
        elif event.action == "leave":
            worker_names = [name for name in names if self._plan.nodes[name].role == "worker"]
            machine.request_leave(worker_names)
            await machine.kill_nodes(sorted(set(names) - set(worker_names)))  # lab processes have no graceful exit
        elif event.action == "pause":
            machine.pause_nodes(names)
        elif event.action == "kill" or event.action in RESTART_ACTIONS:
            await machine.kill_nodes(names)
            if event.action == "restart_empty":
                machine.wipe_disks(names)
            elif event.action == "power_cut":
                machine.cut_power(names)
        else:
            machine.conditions.faults.setdefault(planned.index, Fault(event, set())).names.update(names)
            machine.publish_conditions(None if event.action in LINK_ACTIONS else names)

    async def _end_fault(self, planned: PlannedEvent, names: list[str]) -> None:
        machine, event = self._machine, planned.event
        default_s = 0.0 if event.action in RESTART_ACTIONS else math.inf
        duration_s = default_s if event.duration_s is None else event.duration_s
        if event.action in MEMBERSHIP_ACTIONS or duration_s == math.inf:
            return
        await asyncio.sleep(duration_s)
        self._record_event("event_ended", planned, names)
        if event.target == "store":
            await machine.set_store_fault(planned.index, event, names, is_active=False)
        elif event.action in RESTART_ACTIONS:
            self._start_nodes([name for name in names if name in self._present_names])
        elif event.action == "pause":
            machine.resume_nodes(names)
        else:
            machine.conditions.faults[planned.index].names.difference_update(names)
            machine.publish_conditions(None if event.action in LINK_ACTIONS else names)

    def _start_nodes(self, names: list[str]) -> None:
        for name in names:
            self._tasks.create_task(self._machine.start_node(name))

    def _record_event(self, kind: str, planned: PlannedEvent, names: list[str]) -> None:
        local_names = [name for name in names if name in self._machine.nodes]
        action = STORE_ACTION_PREFIX * (planned.event.target == "store") + planned.event.action
        fields = {"event_index": planned.index, "action": action, "names": local_names}
        append_history(self._machine.directory, kind, **fields, seconds=self.get_seconds())


def _describe_names(names: list[str]) -> str:
    if len(names) > 6:
        return f"{', '.join(names[:5])} and {len(names) - 5} more"
    return ", ".join(names) or "no node matches"
