"""The simulated machines, and what they share."""

import math
import random
import traceback
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path

from swarmpipe.runtime.errors import UserError
from swarmpipe.testbed.history import append_history
from swarmpipe.testbed.layout import ADMIN_NAME, get_node_directory
from swarmpipe.testbed.node.conditions import Conditions
from swarmpipe.testbed.node.injection import Injector, wipe_disk
from swarmpipe.testbed.plan import NodePlan, create_plan
from swarmpipe.testbed.simulation.emulation import create_interfaces
from swarmpipe.testbed.simulation.log import ModelLog
from swarmpipe.testbed.simulation.nat import ModelRelay
from swarmpipe.testbed.simulation.network import Interface, Network
from swarmpipe.testbed.simulation.scheduler import Machine, Process, Scheduler
from swarmpipe.testbed.simulation.settings import SimulationSettings
from swarmpipe.testbed.simulation.uplink import Uplink
from swarmpipe.worker.process import Worker

RESTART_DELAY_S = 2.0  # of the service manager


class PhaseInjector(Injector):
    """Reports each phase and each delay of the disk, instead of blocking the process."""

    def __init__(self, directory: Path, machine: Machine, reach_phase: Callable[[str], None]) -> None:
        super().__init__(directory, machine.name)
        self._machine = machine
        self._reach_phase = reach_phase

    def apply_conditions(self, conditions: Conditions) -> None:
        super().apply_conditions(conditions)
        self._machine.sync_delay_s = self._sync_delay_s

    def _hold_at_phase(self, phase: str) -> None:
        self._reach_phase(phase)

    def _wait_for_disk(self) -> None:
        self._machine.slow_sync_count += self._sync_delay_s > 0


class NodeMachine(Machine):
    def __init__(self, world: "World", node: NodePlan) -> None:
        super().__init__(node.name)
        self.node = node
        self.slowdown = node.slowdown
        self.directory = get_node_directory(world.directory, node.name)
        self.injector = PhaseInjector(world.directory, self, self._reach_phase)
        self.injector.apply_conditions(world.conditions)
        self.worker: Worker | None = None
        self.has_departed = not node.is_initial
        self.event_counts: Counter[str] = Counter()
        self.is_wiped = False
        self.is_revoked = False
        self.may_lose_evidence = False  # by a fault that no protocol survives
        self._world = world

    def handle_crash(self, error: BaseException) -> None:
        """Mutations may break their own process, and a full disk may stop a lab node or a worker's admission.

        The crash of a scripted cheater is an error, because its strategy would then test nothing.
        """
        world = self._world
        if self.is_revoked and isinstance(error, UserError) and "was revoked" in str(error):
            self.has_departed = True
            return world.kill_machine(self, is_silent=False)
        may_stop = self.is_wiped or not self.event_counts["registered"]
        is_disk_error = (
            isinstance(error, UserError) and may_stop and world.conditions.find_events("fill_disk", self.name)
        )
        cheat = self.node.cheat
        is_expected = cheat and (isinstance(error, UserError) or cheat.strategy.startswith("mutate_"))
        if not (is_expected or is_disk_error):
            frame = traceback.extract_tb(error.__traceback__)[-1]
            error.__notes__ = [f"in {frame.name} of {self.name}"]
            raise error
        append_history(world.directory, "exited", name=self.name, reason=repr(error), is_crash=False)
        world.kill_machine(self, is_silent=False)
        is_refused = isinstance(error, UserError) and not is_disk_error
        always_returns = cheat and cheat.strategy == "returning_cheater"
        if is_refused and not always_returns and world.random.random() < 0.5:
            return
        if is_refused:  # it returns under a new key
            self.wipe_disk()
        world.scheduler.environment.call_later(RESTART_DELAY_S, world.start_machine, self)

    def wipe_disk(self) -> None:
        self.is_wiped = self.may_lose_evidence = True
        wipe_disk(self._world.directory, self.node)
        append_history(self._world.directory, "wiped", name=self.name)

    def _reach_phase(self, phase: str) -> None:
        self.event_counts[phase] += 1
        self._world.reach_phase(phase)


class World:
    def __init__(
        self, settings: SimulationSettings, directory: Path, run_node: Callable[["World", NodeMachine], Awaitable[None]]
    ) -> None:
        self.settings = settings
        self.directory = directory
        self.plan = create_plan(settings.scenario)
        self.random = random.Random(settings.scenario.seed)
        self.scheduler = Scheduler(self.random, settings.scenario.time_scale)
        self.network = Network(self.scheduler, self.reach_phase)
        self.conditions = Conditions()
        self.command_counts: Counter[str] = Counter()  # of the operator, by the name of the entry
        self.phase_actions: dict[str, Callable[[NodeMachine], None]] = {}
        self.machines = {name: NodeMachine(self, node) for name, node in self.plan.nodes.items()}
        self.coordinators = [self.machines[name] for name in self.plan.get_names("coordinator")]
        self.referees = [self.machines[name] for name in self.plan.get_names("referee")]
        self.workers = [self.machines[name] for name in self.plan.get_names("worker")]
        self.log = ModelLog(self.network, self.coordinators)
        self.relay = ModelRelay(self.network, self.random.sample(self.workers, settings.hidden_worker_count))
        self._run_node = run_node
        self._admin_injector = PhaseInjector(directory, Machine(ADMIN_NAME), self.reach_phase)
        self.network.interfaces[self.scheduler.environment.machine] = Interface(
            address="10.0.0.1", uplink=Uplink(self.scheduler), round_trip_s=0.002, upload_rate=math.inf
        )
        self.network.interfaces |= {
            self.machines[name]: item for name, item in create_interfaces(self.plan, self.scheduler).items()
        }

    def get_machine(self) -> NodeMachine:
        return self.machines[self.scheduler.current.machine.name]

    def get_injector(self) -> Injector:
        return getattr(self.scheduler.current.machine, "injector", self._admin_injector)

    def start_machine(self, machine: NodeMachine) -> None:
        async def run_process() -> None:
            try:
                await self._run_node(self, machine)
            except Exception as error:
                process.call_soon(machine.handle_crash, error)
            else:
                self.kill_machine(machine, is_silent=False)
                self.scheduler.environment.call_later(RESTART_DELAY_S, self.start_machine, machine)

        if machine.process is None and not machine.has_departed:
            append_history(self.directory, "started", name=machine.name)
            machine.process = process = Process(self.scheduler, machine)
            process.create_task(run_process())

    def kill_machine(self, machine: NodeMachine, is_silent: bool) -> None:
        if process := machine.process:
            append_history(self.directory, "killed", name=machine.name)
            machine.process = machine.worker = None
            process.kill()
            self.network.remove_endpoints(machine, is_silent)

    def reach_phase(self, phase: str, machine: NodeMachine | None = None) -> None:
        """Run the action that waits for this phase as soon as the current callback returns."""
        if phase in self.phase_actions and (
            machine := machine or self.machines.get(self.scheduler.current.machine.name)
        ):
            self.scheduler.environment.call_soon(self.phase_actions.pop(phase), machine)
