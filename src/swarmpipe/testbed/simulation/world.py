"""What the simulated machines share."""

import random
from collections import Counter, deque
from collections.abc import Callable
from typing import TYPE_CHECKING

from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, Contact
from swarmpipe.runlog import entries
from swarmpipe.testbed.simulation.network import Network
from swarmpipe.testbed.simulation.oracle import Aggregate, Oracle
from swarmpipe.testbed.simulation.scheduler import Machine, Process, Scheduler
from swarmpipe.testbed.simulation.settings import SimulationSettings
from swarmpipe.testbed.simulation.storage import ModelLog

if TYPE_CHECKING:
    from swarmpipe.testbed.simulation.lab import CoordinatorMachine
    from swarmpipe.testbed.simulation.replica import ModelReplica

INVITE_TOKEN = b"simulation"
TRACE_LENGTH = 2000


class World:
    def __init__(self, settings: SimulationSettings) -> None:
        self.settings = settings
        self.config = config = settings.config
        self.layouts = [create_layout(config, stage_index) for stage_index in range(config.stage_count)]
        self.random = random.Random(settings.seed)
        self.scheduler = Scheduler(self.random)
        self.network = Network(self.scheduler, self.reach_phase)
        self.oracle = Oracle(config)
        self.coordinators: list[CoordinatorMachine] = []
        self.contacts = [Contact(FIRST_COORDINATOR_ID + index, "lab", 1) for index in range(settings.coordinator_count)]
        self.log = ModelLog(self.network, self.coordinators, self._handle_commit)
        self.replicas: dict[int, ModelReplica] = {}  # of each node's latest process
        self.aggregates: dict[int, dict[bytes, list[Aggregate]]] = {}  # by step and round id
        self.phase_actions: dict[str, Callable[[Machine], None]] = {}
        self.event_counts: Counter[str] = Counter()
        self.recent_events: deque[tuple[float, str, str, dict[str, object]]] = deque(maxlen=TRACE_LENGTH)
        self.save_times: list[float] = []
        self.on_step_saved: Callable[[int, float], None] | None = None

    def start_machine(self, machine: Machine) -> None:
        if machine.process is None:
            self.emit_event("machine_started", name=machine.name)
            machine.process = Process(self.scheduler, machine)
            machine.process.spawn(machine.run())

    def kill_machine(self, machine: Machine) -> None:
        if process := machine.process:
            self.emit_event("machine_killed", name=machine.name)
            machine.process = None
            process.kill()

    def emit_event(self, event: str, **fields: object) -> None:
        self.event_counts[event] += 1
        self.recent_events.append((self.scheduler.now, self.scheduler.current.machine.name, event, fields))
        self.reach_phase(event)

    def format_trace(self) -> str:
        return "\n".join(f"{time:9.3f} {name} {event} {fields}" for time, name, event, fields in self.recent_events)

    def reach_phase(self, phase: str, machine: Machine | None = None) -> None:
        """Run the action that waits for this phase as soon as the current callback returns."""
        if self.phase_actions and (action := self.phase_actions.pop(phase, None)):
            self.scheduler.environment.call_soon(action, machine or self.scheduler.current.machine)

    def _handle_commit(self, writer_index: int, data: bytes) -> None:
        entry = entries.decode_entry(data)
        self.oracle.check_commit(writer_index, entry, [machine.list_digests() for machine in self.coordinators])
        if isinstance(entry, entries.StepSaved):
            self.save_times.append(self.scheduler.now)
            self.aggregates.pop(entry.step - 1, None)
            if self.on_step_saved:
                self.on_step_saved(entry.step, self.scheduler.now)
        self.reach_phase(f"{type(entry).__name__} committed", self.coordinators[writer_index])
