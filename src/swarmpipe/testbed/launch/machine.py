"""The nodes of one machine, and the operations that scenario events perform on them."""

import asyncio
import os
import shutil
import signal
import socket
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import ExitStack, suppress
from pathlib import Path

from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.store.directory import STORE_DIRECTORY_NAME
from swarmpipe.testbed.etcd.cluster import EtcdCluster, MemberAddress
from swarmpipe.testbed.history import append_history
from swarmpipe.testbed.launch.preparation import get_listen_host, read_invite
from swarmpipe.testbed.layout import Manifest, get_node_directory, read_dataset_location
from swarmpipe.testbed.node.conditions import RELOAD_SIGNAL, Conditions, Fault, save_conditions
from swarmpipe.testbed.node.injection import drop_unsynced_writes, wipe_disk
from swarmpipe.testbed.node.processes import USER_ERROR_EXIT_CODE, Forkserver, NodeLaunch, NodeProcess, describe_log
from swarmpipe.testbed.plan import NodePlan, Plan
from swarmpipe.testbed.s3_server import S3Server
from swarmpipe.testbed.scenario import Event

ETCD_REPLACEMENT_TIMEOUT_S = 10.0
START_POLL_INTERVAL_S = 0.01


class CoreAllocator:
    """Divides the launcher's CPU affinity. With pinning, a worker gets the core with the fewest workers."""

    def __init__(self, cores: Iterable[int], worker_count: int, pin_cores: bool | None) -> None:
        self._cores = sorted(cores)
        self._is_pinned = worker_count <= len(self._cores) if pin_cores is None else pin_cores
        self._worker_count = worker_count
        self._assigned_cores: dict[str, int] = {}

    def assign_cores(self, node: NodePlan) -> list[int]:
        if not self._is_pinned:
            return self._cores
        if node.role != "worker":
            spare_cores = self._cores[self._worker_count :]
            return spare_cores if len(spare_cores) >= 2 else self._cores
        self._assigned_cores[node.name] = min(self._cores, key=Counter(self._assigned_cores.values()).__getitem__)
        return [self._assigned_cores[node.name]]

    def release_cores(self, name: str) -> None:
        self._assigned_cores.pop(name, None)


class Machine:
    """Operations on the name of another machine's node, or of a node in the wrong state, do nothing."""

    def __init__(
        self,
        directory: Path,
        manifest: Manifest,
        plan: Plan,
        forkserver: Forkserver,
        print_notice: Callable[[str], None],
    ) -> None:
        self.directory = directory
        self.nodes = {name: node for name, node in plan.nodes.items() if node.machine_index == manifest.machine_index}
        self.processes: dict[str, NodeProcess] = {}
        self.conditions = Conditions()
        self.etcd_members: dict[str, EtcdCluster] = {}
        self.s3_server: S3Server | None = None
        self.print_notice = print_notice
        self._manifest = manifest
        self._coordinators = [plan.nodes[name] for name in plan.get_names("coordinator")]
        self._forkserver = forkserver
        self._invite = read_invite(directory)
        workers = [node for node in self.nodes.values() if node.role == "worker"]
        self._port_offsets = {node.name: offset for offset, node in enumerate(workers)}
        initial_count = sum(node.is_initial for node in workers)
        pin_cores = plan.scenario.swarm.thread_count == 1 and plan.scenario.swarm.pin_cores
        self._cores = CoreAllocator(os.sched_getaffinity(0), initial_count, pin_cores)
        self._pause_counts: Counter[str] = Counter()
        self._starting_names: set[str] = set()
        self._wiped_names: set[str] = set()
        self._held_processes: list[NodeProcess] = []
        self._phase_reached = asyncio.Event()
        self._returns = asyncio.TaskGroup()  # of dismissed cheaters
        self._return_counts: Counter[str] = Counter()
        self._is_stopped = False
        save_conditions(directory, self.conditions)

    def open_etcd_members(self) -> ExitStack:
        """Prepare the member of each local coordinator. Closing the stack kills them."""
        addresses = [
            MemberAddress(socket.gethostbyname(self._manifest.addresses[node.machine_index]), *ports)
            for node, ports in zip(self._coordinators, self._manifest.etcd_ports, strict=False)
        ]
        with ExitStack() as stack:
            for node in self._coordinators[: len(addresses)]:
                if node.name in self.nodes:
                    cluster = EtcdCluster(
                        self.directory / "etcd" / node.name, addresses=addresses, local_index=node.index
                    )
                    self.etcd_members[node.name] = stack.enter_context(cluster)
            return stack.pop_all()

    async def follow_processes(self) -> None:
        async with self._returns:
            await self._forkserver.follow_processes(self._handle_stop, self._handle_exit)

    async def start_node(self, name: str) -> None:
        if name not in self.nodes or name in self.processes or name in self._starting_names:
            return
        self._starting_names.add(name)
        node, manifest = self.nodes[name], self._manifest
        get_node_directory(self.directory, name).mkdir(parents=True, exist_ok=True)
        if member := self.etcd_members.get(name):
            await self._start_etcd_member(member, node)
        address = manifest.addresses[manifest.machine_index]
        launch = NodeLaunch(
            name=name,
            account=f"{name}.{self._return_counts[name]}" if self._return_counts[name] else name,
            cores=self._cores.assign_cores(node),
            listen_host=get_listen_host(address),
            listen_port=manifest.first_worker_port and manifest.first_worker_port + self._port_offsets.get(name, 0),
            advertised_host=address,
            invite=self._invite,
            dataset=read_dataset_location(self.directory, manifest.scenario),
            etcd_endpoints=[member.client_urls[node.index]] if member else [],
            network_namespace=manifest.network_namespaces.get(name),
        )
        process = await self._forkserver.start_process(launch)
        self._starting_names.remove(name)
        if process.exit_code is None:
            self.processes[name] = process
            process.send_signal(RELOAD_SIGNAL)  # conditions may have changed before the process id was known
        append_history(self.directory, "started", name=name, pid=process.pid)

    async def kill_nodes(self, names: list[str]) -> None:
        """Signal all nodes before waiting for any, so that they fail together."""
        processes = self._find_processes(names)
        for process in processes:
            process.is_killed = True
            process.send_signal(signal.SIGKILL)
        for process in processes:
            append_history(self.directory, "killed", name=process.name)
        for name in names:
            if member := self.etcd_members.get(name):
                member.kill_member(self.nodes[name].index)
        for process in processes:
            await process.exited.wait()
        # The end of another event may have started a node meanwhile, and its disk must not change while it runs.
        while not self._starting_names.isdisjoint(names):
            await asyncio.sleep(START_POLL_INTERVAL_S)
        if started_names := [process.name for process in self._find_processes(names) if not process.is_killed]:
            await self.kill_nodes(started_names)

    def stop_workers(self) -> None:
        """End the run's workers. The history does not count this as a failure."""
        self._is_stopped = True
        for process in self._find_processes(name for name, node in self.nodes.items() if node.role == "worker"):
            process.is_killed = True
            process.send_signal(signal.SIGKILL)

    def request_leave(self, names: list[str]) -> None:
        for process in self._find_processes(names):
            process.send_signal(signal.SIGTERM)
            append_history(self.directory, "leaving", name=process.name)

    def pause_nodes(self, names: list[str]) -> None:
        for process in self._find_processes(names):
            self._pause_counts[process.name] += 1
            process.send_signal(signal.SIGSTOP)
            if member := self.etcd_members.get(process.name):
                member.pause_member(self.nodes[process.name].index)
            append_history(self.directory, "paused", name=process.name)

    def resume_nodes(self, names: list[str]) -> None:
        for process in self._find_processes(name for name in names if self._pause_counts[name]):
            self._pause_counts[process.name] -= 1
            if not self._pause_counts[process.name]:
                append_history(self.directory, "resumed", name=process.name)
                process.send_signal(signal.SIGCONT)
                if member := self.etcd_members.get(process.name):
                    member.resume_member(self.nodes[process.name].index)

    def wipe_disks(self, names: list[str]) -> None:
        for name in filter(self.nodes.__contains__, names):
            wipe_disk(self.directory, self.nodes[name])
            self._wiped_names.add(name)
            append_history(self.directory, "wiped", name=name)

    def cut_power(self, names: list[str]) -> None:
        for name in filter(self.nodes.__contains__, names):
            file_count = drop_unsynced_writes(get_node_directory(self.directory, name))
            append_history(self.directory, "power_cut", name=name, truncated_file_count=file_count)

    async def set_store_fault(self, index: int, event: Event, names: list[str], is_active: bool) -> None:
        """Act on the S3 server's process, or else on the store's part in these coordinators, which keep running."""
        if event.action == "restart_empty" and is_active:  # A disk is replaced while its process is down.
            await self.kill_nodes(names)
            for name in filter(self.nodes.__contains__, names):
                shutil.rmtree(get_node_directory(self.directory, name) / STORE_DIRECTORY_NAME, ignore_errors=True)
                append_history(self.directory, "wiped", name=name)
        elif event.action == "restart_empty":
            await asyncio.gather(*map(self.start_node, names))
        elif self.s3_server and event.action == "pause":
            self.s3_server.send_signal(signal.SIGSTOP if is_active else signal.SIGCONT)
        elif self.s3_server and event.action in ("kill", "restart", "power_cut"):
            self.s3_server.kill_process() if is_active else self.s3_server.start_process()
        else:
            fault = self.conditions.faults.setdefault(index, Fault(event, set()))
            fault.names = fault.names | set(names) if is_active else fault.names - set(names)
            self.publish_conditions(names)

    def publish_conditions(self, names: Iterable[str] | None = None) -> None:
        """Make the nodes with these names, by default all, apply self.conditions."""
        save_conditions(self.directory, self.conditions)
        for process in self._find_processes(self.nodes if names is None else names):
            process.send_signal(RELOAD_SIGNAL)
        indices = {node.name: node.index for node in self._coordinators}
        blocked_pairs = {
            (index, indices[receiver])
            for name, index in indices.items()
            for receiver in self.conditions.find_blocked_names(name, indices)[1] & indices.keys()
        }
        for member in self.etcd_members.values():
            member.set_blocked_pairs(blocked_pairs)

    async def wait_for_phase(self) -> None:
        """Return once a node has stopped itself at conditions.armed_phase. It stays stopped until release_phase."""
        self._phase_reached.clear()
        self.publish_conditions()
        await self._phase_reached.wait()

    def release_phase(self) -> None:
        self.conditions.armed_phase = None
        self.publish_conditions()
        while self._held_processes:
            self._handle_stop(self._held_processes.pop())

    def _find_processes(self, names: Iterable[str]) -> list[NodeProcess]:
        return [self.processes[name] for name in names if name in self.processes]

    async def _start_etcd_member(self, member: EtcdCluster, node: NodePlan) -> None:
        """A wiped member rejoins under a new member id, which waits for a quorum of the others."""
        if node.name not in self._wiped_names:
            member.restart_member(node.index)
        while node.name in self._wiped_names:
            with suppress(UnavailableError):
                await asyncio.to_thread(member.replace_member, node.index, ETCD_REPLACEMENT_TIMEOUT_S)
                self._wiped_names.remove(node.name)

    def _handle_stop(self, process: NodeProcess) -> None:
        if self._pause_counts[process.name]:
            return
        if self.conditions.armed_phase is None:
            process.send_signal(signal.SIGCONT)
        else:
            self._held_processes.append(process)
            self._phase_reached.set()

    def _handle_exit(self, process: NodeProcess) -> None:
        name = process.name
        self.processes.pop(name, None)
        self._pause_counts.pop(name, None)
        self._cores.release_cores(name)
        if process.is_killed:
            return
        # A worker exits with a UserError when it is flagged.
        is_rejected = process.exit_code == USER_ERROR_EXIT_CODE and self.nodes[name].role == "worker"
        is_crash = process.exit_code != 0 and not is_rejected
        append_history(self.directory, "exited", name=name, exit_code=process.exit_code, is_crash=is_crash)
        if process.exit_code != 0:
            verb = "crashed" if is_crash else "exited"
            message = f"{name} {verb} with exit_code={process.exit_code}: {describe_log(self.directory, name)}"
            if self.conditions.origin_time is None and not (is_rejected and self.nodes[name].cheat):
                raise UserError(message)
            self.print_notice(message)
        if is_rejected and (cheat := self.nodes[name].cheat) and cheat.return_after_s is not None:
            self._returns.create_task(self._restart_with_new_key(name, cheat.return_after_s))

    async def _restart_with_new_key(self, name: str, delay_s: float) -> None:
        """A flag suspends the account, so the cheater also takes a new one."""
        await asyncio.sleep(delay_s)
        if not (self._is_stopped or name in self.processes or name in self._starting_names):
            self.wipe_disks([name])
            self._return_counts[name] += 1
            await self.start_node(name)
