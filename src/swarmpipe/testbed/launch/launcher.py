"""Runs one machine's part of a scenario: starts the nodes, waits for step 0, follows the timeline and stops."""

import asyncio
import contextlib
import itertools
import resource
import signal
import time
from collections.abc import Callable
from pathlib import Path

from swarmpipe.dashboard.server import serve_dashboard
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.invite import parse_invite
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.entries import InviteCreated, InviteRecord
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.files import lock_directory
from swarmpipe.testbed import layout
from swarmpipe.testbed.history import ScenarioClock, append_history, read_history
from swarmpipe.testbed.launch.dashboard_source import RemoteStatusSource
from swarmpipe.testbed.launch.display import Display
from swarmpipe.testbed.launch.machine import Machine
from swarmpipe.testbed.launch.preparation import LOOPBACK, check_port, find_free_ports, get_listen_host, read_invite
from swarmpipe.testbed.launch.resources import SAMPLE_INTERVAL_S, ResourceMonitor
from swarmpipe.testbed.launch.timeline import MEMBERSHIP_ACTIONS, Timeline
from swarmpipe.testbed.node.processes import open_forkserver
from swarmpipe.testbed.node.run_view import INVITE_ACCOUNT, RunObserver, RunView
from swarmpipe.testbed.plan import create_plan
from swarmpipe.testbed.s3_server import PORT_COUNT, serve_bucket
from swarmpipe.transport.endpoint import Endpoint

DISPLAY_INTERVAL_S = 0.5
FINAL_COMMIT_DELAY_S = 2.0
COORDINATOR_LINGER_S = 4.0
WORKER_EXIT_TIMEOUT_S = 3.0
RESUME_TIMEOUT_S = 60.0  # The scenario's faults may prevent every further step.
WORKER_STARTS_PER_S = 400  # on all machines; each start costs the coordinators two TLS handshakes


class Launcher:
    """Starts a prepared directory, or continues it if its history shows that it has run before."""

    def __init__(self, directory: Path, start_timeout_s: float) -> None:
        self._directory = directory
        self._start_timeout_s = start_timeout_s
        self._manifest = layout.load_manifest(directory)
        self._machine_count = len(self._manifest.addresses)
        self._plan = create_plan(self._manifest.scenario, self._machine_count)
        self._history = read_history(directory)
        self._admin = LabDirectory.open(layout.get_node_directory(directory, layout.ADMIN_NAME))
        self._display = Display()

    async def run_scenario(self) -> RunView:
        """Return the final view. SIGINT and SIGTERM cancel the call. However it ends, no process is left."""
        layout.check_free_space(self._directory)
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        task = asyncio.current_task()
        assert task is not None
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(lock_directory(self._directory))
            self._check_ports()
            (self._directory / layout.REPORT_FILE_NAME).unlink(missing_ok=True)
            stack.enter_context(self._display)
            endpoint = Endpoint(self._admin.credentials)
            stack.push_async_callback(endpoint.close)
            source = RemoteStatusSource(endpoint, self._admin.description.coordinators, self._directory)
            if self._manifest.machine_index == 0:
                port = await stack.enter_async_context(serve_dashboard(source, LOOPBACK, 0))
                stack.push_async_callback(source.announce_end)  # after the coordinators are killed
                self._display.print_notice(f"dashboard at http://{LOOPBACK}:{port}/")
            s3_server = None
            if self._plan.scenario.swarm.store == "s3":
                self._display.print_notice("starting SeaweedFS")
                ports = find_free_ports(PORT_COUNT)
                s3_server = await stack.enter_async_context(serve_bucket(self._directory, ports))
            etcd_stack = stack.enter_context(contextlib.ExitStack())  # closed after the coordinators are killed
            forkserver = await stack.enter_async_context(open_forkserver(self._directory))
            machine = Machine(self._directory, self._manifest, self._plan, forkserver, self._display.print_notice)
            machine.s3_server = s3_server
            etcd_stack.enter_context(machine.open_etcd_members())
            try:
                async with asyncio.TaskGroup() as tasks:
                    follower = tasks.create_task(machine.follow_processes())
                    observer = RunObserver(endpoint, self._admin.description.coordinators, self._machine_count)
                    try:
                        await self._run_machine(machine, observer, source)
                    finally:
                        append_history(self._directory, "stopped", seconds=self._display.get_seconds())
                    view = await self._fetch_final_view(machine, observer)
                    follower.cancel()
            except ExceptionGroup as group:
                error: Exception = group
                while isinstance(error, ExceptionGroup):
                    error = error.exceptions[0]
                raise error from None
        return view

    def _check_ports(self) -> None:
        manifest, description = self._manifest, self._admin.description
        address = manifest.addresses[manifest.machine_index]
        for index, contact in enumerate([*description.coordinators, *description.referees]):
            if contact.host == address:
                etcd_ports = manifest.etcd_ports[index] if index < len(manifest.etcd_ports) else ()
                for port in (contact.port, *etcd_ports):
                    check_port(get_listen_host(address), port)

    async def _fetch_final_view(self, machine: Machine, observer: RunObserver) -> RunView:
        """A machine verifies its disks against the last saved steps, so coordinators outlive the other machines."""
        if self._machine_count == 1:
            return RunView()
        machine.stop_workers()
        await asyncio.sleep(FINAL_COMMIT_DELAY_S)
        view = await observer.fetch_view(with_details=True, names=())
        if any(node.role == "coordinator" for node in machine.nodes.values()):
            await asyncio.sleep(COORDINATOR_LINGER_S + self._machine_count / 50)
        return view

    async def _run_machine(self, machine: Machine, observer: RunObserver, source: RemoteStatusSource) -> None:
        clock, duration_s = ScenarioClock(self._history), self._plan.scenario.duration_s
        performed_indices = {record["event_index"] for record in self._history if record["event"] == "event_started"}
        present_names = self._find_present_names(performed_indices)
        if not self._history:
            for node in machine.nodes.values():
                fields = {"role": node.role, "host_id": node.host_id, "stage_index": node.stage_index}
                strategy = node.cheat.strategy if node.cheat else None
                append_history(self._directory, "planned", name=node.name, **fields, strategy=strategy)
        view = await self._start_nodes(machine, observer, present_names)
        assert view.step_zero_age_s is not None
        # The other machines of a run continue while one is down. A single machine's clock stops with it.
        is_continued = clock.is_started and self._machine_count == 1
        start_s = clock.elapsed_s if is_continued else 0.0
        origin_time = time.time() - (start_s if is_continued else view.step_zero_age_s)
        end_s = (start_s // duration_s + 1) * duration_s
        append_history(self._directory, "clock_started", origin_time=origin_time, seconds=start_s)
        machine.conditions.origin_time, source.scenario_times = origin_time, (origin_time, origin_time + end_s)
        if partner_names := {partner for node in machine.nodes.values() for partner in node.partner_names}:
            node_ids = (await observer.fetch_view(with_details=True, names=partner_names)).node_ids
            machine.conditions.coalition_ids = {name: node_ids[name] for name in partner_names & node_ids.keys()}
        machine.publish_conditions(name for name, node in machine.nodes.items() if node.cheat)

        timeline = Timeline(self._plan, machine, observer, present_names, origin_time)
        events = [planned for planned in self._plan.events if planned.index not in performed_indices]
        if clock.is_started and not is_continued:
            now_s = timeline.get_seconds()
            events = [p for p in events if p.event.at_s > now_s or p.event.action in MEMBERSHIP_ACTIONS]
        self._display.get_seconds = timeline.get_seconds
        async with asyncio.TaskGroup() as group:
            coroutines = [timeline.run_events(events), self._monitor_resources(machine, timeline)]
            if self._manifest.machine_index == 0:
                coroutines.append(self._show_progress(observer, lambda: end_s))
            tasks = [group.create_task(coroutine) for coroutine in coroutines]
            if is_continued:  # As in a new run, the time until the first save does not count.
                await self._wait_for_save(observer, view.step)
                end_s += timeline.get_seconds() - start_s
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(end_s - timeline.get_seconds()):
                    await self._wait_for_finish(machine, observer)
            for task in tasks:
                task.cancel()

    async def _wait_for_save(self, observer: RunObserver, saved_step: int) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(RESUME_TIMEOUT_S):
                while (view := await observer.fetch_view()).step <= saved_step and not view.is_stopped:
                    await asyncio.sleep(DISPLAY_INTERVAL_S)

    async def _wait_for_finish(self, machine: Machine, observer: RunObserver) -> None:
        """Return when the run has finished, and the workers that it can reach have heard of it and exited."""
        while not (await observer.fetch_view()).is_finished:
            await asyncio.sleep(DISPLAY_INTERVAL_S + self._machine_count / 50)
        deadline = time.monotonic() + WORKER_EXIT_TIMEOUT_S
        while time.monotonic() < deadline and any(machine.nodes[name].role == "worker" for name in machine.processes):
            await asyncio.sleep(0.1)

    def _find_present_names(self, performed_indices: set[int]) -> set[str]:
        """Return the nodes to start: every lab node, and the workers that have arrived and not departed."""
        names = {name for name, node in self._plan.nodes.items() if node.is_initial}
        names.update(
            n for planned in self._plan.events if planned.index in performed_indices for n in planned.joiner_names
        )
        for record in self._history:
            if record["event"] == "event_started" and record["action"] in ("kill", "leave"):
                names.difference_update(name for name in record["names"] if self._plan.nodes[name].role == "worker")
        return names

    async def _start_nodes(self, machine: Machine, observer: RunObserver, names: set[str]) -> RunView:
        """Start the lab, then the workers, and return the first view that has a saved step."""
        nodes = [node for name, node in machine.nodes.items() if name in names]
        worker_names = [node.name for node in nodes if node.role == "worker"]
        self._display.print_notice(f"starting {len(worker_names)} workers, {len(nodes) - len(worker_names)} lab nodes")
        view = RunView()

        async def wait_until(is_ready: Callable[[], bool]) -> None:
            nonlocal view
            while view := await observer.fetch_view():
                if is_ready():
                    return
                await asyncio.sleep(0.1 + self._machine_count / 250)

        async def start_worker(index: int, name: str) -> None:
            await asyncio.sleep(index * self._machine_count / WORKER_STARTS_PER_S)
            await machine.start_node(name)

        try:
            async with asyncio.timeout(self._start_timeout_s):
                await asyncio.gather(*(machine.start_node(node.name) for node in nodes if node.role != "worker"))
                await wait_until(lambda: view.leader_index >= 0)
                if self._manifest.machine_index == 0 and not view.has_invite:
                    await self._create_invite(observer)
                await wait_until(lambda: view.has_invite)
                await asyncio.gather(*itertools.starmap(start_worker, enumerate(worker_names)))
                await wait_until(lambda: view.step_zero_age_s is not None)
        except (TimeoutError, UnavailableError) as error:
            reason = "; ".join(view.pause_reasons) if view.entry_count else "no coordinator answers"
            raise UserError(
                f"step 0 was not saved within --start-timeout-s={self._start_timeout_s:g}: {reason or error!s} "
                f"(see {self._directory / 'logs'})"
            ) from error
        return view

    async def _create_invite(self, observer: RunObserver) -> None:
        invite_id = hash_bytes(parse_invite(read_invite(self._directory)).token)
        entry = InviteCreated(InviteRecord(invite_id, INVITE_ACCOUNT, max_node_count=1 << 30, is_trusted=True))
        client = CoordinatorClient(observer.endpoint, observer.coordinators)
        await client.submit_entry(entry, False, self._start_timeout_s)

    async def _show_progress(self, observer: RunObserver, get_end_s: Callable[[], float]) -> None:
        while True:
            self._display.show_view(await observer.fetch_view(), get_end_s())
            await asyncio.sleep(DISPLAY_INTERVAL_S)

    async def _monitor_resources(self, machine: Machine, timeline: Timeline) -> None:
        monitor = ResourceMonitor(self._directory)
        while True:
            layout.check_free_space(self._directory)
            worker_pids: dict[str, int] = {}
            lab_pids: dict[str, int] = {}
            for name, process in machine.processes.items():
                (worker_pids if machine.nodes[name].role == "worker" else lab_pids)[name] = process.pid
            for name, member in machine.etcd_members.items():
                if pid := member.get_pid(machine.nodes[name].index):
                    lab_pids[f"etcd-{machine.nodes[name].index}"] = pid
            seconds = timeline.get_seconds()
            sample = await asyncio.to_thread(monitor.sample_resources, worker_pids, lab_pids)
            append_history(self._directory, "resources", seconds=round(seconds, 1), **sample)
            await timeline.sleep_until((timeline.get_seconds() // SAMPLE_INTERVAL_S + 1) * SAMPLE_INTERVAL_S)
