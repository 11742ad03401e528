"""Samples faults from the seed, and injects each one when a machine reaches a protocol phase."""

import asyncio
import functools
import itertools
import shutil
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.runlog.entries import Entry, OperatorEntry, PauseChanged, RollbackRequested, SettingsChanged
from swarmpipe.store.directory import OBJECTS_DIRECTORY_NAME, STORE_DIRECTORY_NAME
from swarmpipe.testbed.history import STORE_ACTION_PREFIX, append_history
from swarmpipe.testbed.node.conditions import Fault
from swarmpipe.testbed.node.injection import drop_unsynced_writes
from swarmpipe.testbed.plan import PlannedEvent
from swarmpipe.testbed.scenario import Action, Direction, Event
from swarmpipe.testbed.simulation.network import Partition
from swarmpipe.testbed.simulation.nodes import operate_run
from swarmpipe.testbed.simulation.oracle import Oracle
from swarmpipe.testbed.simulation.world import NodeMachine, World

# The arrival of a message, a node's event, or a step of the log.
PHASES = (
    "Register",
    "RequestLeases",
    "BatchesLeased committed",
    "Claim",
    "SubmitUpdate",
    "AuditReport",
    "round_started",
    "RoundPlan",
    "TilesAggregated",
    "RoundResult",
    "StepStored",
    "StorageChallenge",
    "StorageProof",
    "round_prepared",
    "StagePrepared",
    "step_proposed",
    "records_stored",
    "WriteObject",
    "StepSaved committed",
    "step_saved",
    "step_applied",
    "AuditAssignment",
    "RetainEvidence",
    "Contribute",
    "Publish",
    "FetchChunks",
    "StageView",
    "FlagNode",
    "NodesFlagged committed",
    "RolesAssigned committed",
)
COMMAND_FAULTS = (
    "crash_leader",
    "freeze_leader",
    "partition_leader",
    "cut_leader_link",
    "slow_leader_disk",
    "lost_commit_reply",
    "crash_referee",
    "power_cut",
    "partition_lab",
)
SETTINGS_CHANGES: list[dict[str, Any]] = [{"microbatch_size": 2}, {"arithmetic": "fp32"}, {"learning_rate": 0.005}]
DURATIONS_S = (0.2, 1.0, 2.0, 4.0, 10.0)
PHASE_TIMEOUT_S = 4.0  # a fault whose phase does not occur is then injected anyway
SYNC_DELAYS_S = (0.1, 1.0, 4.0)
STORE_EVENTS = [
    *(Event(action=action, target="store") for action in ("restart", "pause", "fill_disk")),
    *(Event(action="slow_disk", target="store", delay_s=delay_s) for delay_s in (0.3, 3.0)),
]
MAX_CLOCK_JUMP_S = 1e7
DIRECTIONS: tuple[Direction, ...] = ("both", "both", "inbound", "outbound")

Recovery = Callable[[], object]


class FaultInjector:
    """Permanent losses stay below the number of copies, so that progress is required once the faults stop."""

    def __init__(self, world: World, oracle: Oracle) -> None:
        self.counts: Counter[str] = Counter()  # by fault and by phase
        self.last_time = 0.0  # of a recovery
        self._world = world
        self._oracle = oracle
        self._environment = world.scheduler.environment
        self._random = world.random
        self.affected_names: set[str] = set()  # of the machines whose process or link had a fault
        self._fault_count = 0
        self._is_active = False
        self._recoveries: list[Recovery] = []
        self._fault_indices = itertools.count()
        self._lost_count = sum(group.count for group in world.settings.scenario.cheaters)  # of workers' copies
        oracle.listeners.append(self._check_command_count)
        lab_machines = [machine for machine in world.machines.values() if machine.node.role != "worker"]
        self.actions: dict[str, Callable[[NodeMachine], None]] = {
            "crash": lambda machine: self._crash_machines([self._choose_target(machine)]),
            "crash_leader": lambda machine: self._crash_machines([self._get_leader()]),
            "crash_referee": lambda machine: self._crash_machines(
                [world.referees[self._fault_count % len(world.referees)]]
            ),
            "crash_stage": self._crash_stage,
            "power_cut": lambda machine: self._crash_machines(list(world.machines.values()), is_power_cut=True),
            "local_power_cut": lambda machine: self._crash_machines([self._choose_target(machine)], is_power_cut=True),
            "empty_disk": self._wipe_disk,
            "full_disk": lambda machine: self._schedule_recovery(
                self.set_condition(self._choose_target(machine), Event(action="fill_disk"))
            ),
            "slow_disk": lambda machine: self._slow_disk(self._choose_target(machine)),
            "slow_leader_disk": lambda machine: self._slow_disk(self._get_leader()),
            "clock_skew": lambda machine: self._skew_clock(self._choose_target(machine)),
            "leader_clock_skew": lambda machine: self._skew_clock(self._get_leader()),
            "freeze": lambda machine: self._freeze_machine(self._choose_target(machine)),
            "freeze_leader": lambda machine: self._freeze_machine(self._get_leader()),
            "partition": lambda machine: self._partition_network(self._choose_target(machine)),
            "partition_leader": lambda machine: self._partition_network(self._get_leader()),
            "cut_link": lambda machine: self._cut_link(self._choose_target(machine), list(world.machines.values())),
            "cut_leader_link": lambda machine: self._cut_link(self._get_leader(), lab_machines),
            "partition_workers": self._partition_workers,
            "partition_lab": lambda machine: self._schedule_recovery(self.cut_links(lab_machines, world.workers)),
            "store_outage": lambda machine: self._fail_store(self._random.choice(STORE_EVENTS)),
            "store_data_loss": lambda machine: self._lose_store_data(),
            "stop_worker": self._stop_worker,
            "change_settings": self._change_settings,
            "rollback": self._request_rollback,
            "pause_run": self._pause_run,
            "lost_commit_reply": lambda machine: setattr(world.log, "is_next_reply_lost", True),
        }

    def start_faults(self) -> None:
        settings = self._world.settings
        self._is_active = True
        self._set_message_faults(settings.message_fault_rate, settings.reset_rate)
        self._schedule_fault()
        for planned in self._world.plan.events:
            self._environment.call_later(planned.event.at_s, self._perform_churn, planned)

    def stop_faults(self) -> None:
        self._is_active = self._world.log.is_next_reply_lost = False
        self._set_message_faults(0.0, 0.0)
        self._world.phase_actions.clear()
        append_history(self._world.directory, "faults_stopped")
        while self._recoveries:
            self.last_time = self._world.scheduler.now
            self._recoveries.pop()()

    def _set_message_faults(self, fault_rate: float, reset_rate: float) -> None:
        network, log = self._world.network, self._world.log
        network.delay_spike_rate, network.reset_rate = fault_rate, reset_rate
        log.lost_reply_rate = log.late_write_rate = fault_rate

    def _perform_churn(self, planned: PlannedEvent) -> None:
        """Churn is the only kind of scenario event that a simulation performs."""
        world = self._world
        self.counts[planned.event.action] += 1
        for name in planned.joiner_names:
            world.machines[name].has_departed = False
            world.start_machine(world.machines[name])
        if not planned.joiner_names:
            machine = self._random.choice([worker for worker in world.workers if not worker.has_departed])
            machine.has_departed = machine.may_lose_evidence = True
            if planned.event.action == "leave" and machine.worker and machine.process:
                append_history(world.directory, "leaving", name=machine.name)
                machine.process.call_soon(machine.worker.leave, True)
            else:
                # As in the testbed, if the clock is scaled: heartbeat_timeout_s is not, and would last a whole step.
                world.kill_machine(machine, is_silent=world.settings.scenario.time_scale == 1)

    def _schedule_fault(self) -> None:
        if self._is_active and (interval_s := self._world.settings.fault_interval_s):
            self._environment.call_later(self._random.expovariate(1 / interval_s), self._arm_random_fault)

    def _arm_random_fault(self) -> None:
        self._arm_fault(self._random.choice(PHASES), self._random.choice(list(self.actions)))
        self._schedule_fault()

    def start_command(self, entry: OperatorEntry, has_fault: bool = False) -> asyncio.Task[str]:
        """Act as the operator. With has_fault, and mostly while faults are active, the lab gets one meanwhile."""
        if has_fault or (self._is_active and self._random.random() < 0.8):
            phase = self._random.choice(["Operate", f"{type(entry).__name__} committed"])
            self._arm_fault(phase, self._random.choice(COMMAND_FAULTS), has_fault)
        return self._environment.create_task(operate_run(self._world, entry))

    def _check_command_count(self, entry: Entry, records: object) -> None:
        name = type(entry).__name__
        if isinstance(entry, OperatorEntry) and self._oracle.entry_counts[name] > self._world.command_counts[name]:
            raise AssertionError(f"one of {self._world.command_counts[name]} commands committed {name} twice")

    def _arm_fault(self, phase: str, name: str, is_forced: bool = False) -> None:
        actions = self._world.phase_actions

        def inject_fault(machine: NodeMachine, reached_phase: str = phase) -> None:
            if self._is_active or is_forced:
                self._fault_count += 1
                self.counts.update([name, reached_phase])
                append_history(self._world.directory, "fault", kind=name, phase=reached_phase, name=machine.name)
                self.actions[name](machine)

        def handle_timeout() -> None:
            if actions.get(phase) is inject_fault:
                del actions[phase]
                inject_fault(self._get_leader(), "no phase")

        actions[phase] = inject_fault
        self._environment.call_later(PHASE_TIMEOUT_S, handle_timeout)

    def _schedule_recovery(self, recover: Recovery) -> None:
        def run_recovery() -> None:
            if recover in self._recoveries:
                self._recoveries.remove(recover)
                self.last_time = self._world.scheduler.now
                recover()

        self._recoveries.append(recover)
        self._environment.call_later(self._random.choice(DURATIONS_S) * self._random.uniform(0.5, 1.5), run_recovery)

    def _get_leader(self) -> NodeMachine:
        assert self._oracle.state is not None
        return self._world.coordinators[self._oracle.state.leader_index]

    def _choose_target(self, machine: NodeMachine) -> NodeMachine:
        """Usually choose the machine that reached the phase."""
        return machine if self._random.random() < 0.7 else self._random.choice(list(self._world.machines.values()))

    def _crash_machines(self, machines: list[NodeMachine], is_power_cut: bool = False) -> None:
        world, is_silent = self._world, is_power_cut or self._random.random() < 0.3
        for machine in machines:
            self.affected_names.add(machine.name)
            world.kill_machine(machine, is_silent)
            if is_power_cut:
                file_count = drop_unsynced_writes(machine.directory)
                append_history(world.directory, "power_cut", name=machine.name, truncated_file_count=file_count)
            self._schedule_recovery(functools.partial(world.start_machine, machine))

    def _stop_worker(self, machine: NodeMachine) -> None:
        """The volunteer stops or pauses it, and later continues."""
        target = self._choose_target(machine)
        if (worker := target.worker) and (process := target.process):
            self.affected_names.add(target.name)
            if self._random.random() < 0.5:
                append_history(self._world.directory, "leaving", name=target.name)
                process.call_soon(worker.leave, self._random.random() < 0.5)
            else:
                process.call_soon(worker.set_paused, True)
                self._schedule_recovery(lambda: process.call_soon(worker.set_paused, False))

    def _change_settings(self, machine: NodeMachine) -> None:
        values = self._random.choice(SETTINGS_CHANGES)
        self.start_command(SettingsChanged(values))

    def _crash_stage(self, machine: NodeMachine) -> None:
        stage_index = self._random.choice(self._world.workers).node.stage_index
        self._crash_machines([worker for worker in self._world.workers if worker.node.stage_index == stage_index])

    def _freeze_machine(self, machine: NodeMachine) -> None:
        def resume_process() -> None:
            append_history(self._world.directory, "resumed", name=machine.name)
            process.resume()

        if machine.process and not machine.process.is_frozen:
            append_history(self._world.directory, "paused", name=machine.name)
            process = machine.process
            process.is_frozen = True
            self.affected_names.add(machine.name)
            self._schedule_recovery(resume_process)

    def _request_rollback(self, machine: NodeMachine) -> None:
        self.start_command(RollbackRequested(self._random.randint(0, self._oracle.step)))

    def _pause_run(self, machine: NodeMachine) -> None:
        pause = self.start_command(PauseChanged(True))

        async def resume_run() -> None:
            await pause
            await self.start_command(PauseChanged(False))

        self._schedule_recovery(lambda: self._environment.create_task(resume_run()))

    def _skew_clock(self, target: NodeMachine) -> None:
        offset_s = self._random.choice([-1, 1]) * MAX_CLOCK_JUMP_S ** self._random.random()
        self._schedule_recovery(self.set_condition(target, Event(action="clock_skew", offset_s=offset_s)))

    def _slow_disk(self, target: NodeMachine) -> None:
        event = Event(action="slow_disk", delay_s=self._random.choice(SYNC_DELAYS_S))
        self._schedule_recovery(self.set_condition(target, event))

    def set_condition(self, target: NodeMachine, event: Event) -> Recovery:
        """Give target a full or slow disk, a wrong clock or a fault of its store, until the result is called."""
        conditions, index = self._world.conditions, next(self._fault_indices)

        def apply_conditions(kind: str) -> None:
            target.injector.apply_conditions(conditions)
            action = STORE_ACTION_PREFIX * (event.target == "store") + event.action
            append_history(self._world.directory, kind, event_index=index, action=action, names=[target.name])

        def remove_condition() -> None:
            del conditions.faults[index]
            apply_conditions("event_ended")

        self.affected_names.add(target.name)
        conditions.faults[index] = Fault(event, {target.name})
        apply_conditions("event_started")
        return remove_condition

    def _partition_network(self, target: NodeMachine) -> None:
        """Isolate target with some other machines, in one direction or in both."""
        world, share = self._world, self._random.choice([0.0, 0.3, 0.8])
        inside = [target, *(worker for worker in world.workers if self._random.random() < share)]
        inside += [machine for machine in world.coordinators if self._random.random() < share / 4]
        outside = [machine for machine in world.machines.values() if machine not in inside]
        self._schedule_recovery(self.cut_links(inside, outside, self._random.choice(DIRECTIONS), "partition"))

    def _cut_link(self, target: NodeMachine, machines: Sequence[NodeMachine]) -> None:
        peer = self._random.choice([machine for machine in machines if machine is not target])
        self._schedule_recovery(self.cut_links([target], [peer], self._random.choice(DIRECTIONS)))

    def _partition_workers(self, machine: NodeMachine) -> None:
        """Both sides still reach the lab."""
        workers = self._random.sample(self._world.workers, len(self._world.workers))
        count = self._random.randint(1, len(workers) // 2)
        self._schedule_recovery(self.cut_links(workers[:count], workers[count:], self._random.choice(DIRECTIONS)))

    def cut_links(
        self,
        targets: Sequence[NodeMachine],
        peers: Sequence[NodeMachine],
        direction: Direction = "both",
        action: Action = "cut_links",
    ) -> Recovery:
        """Drop the traffic between targets and peers, until the returned function is called."""
        world = self._world
        cuts = [Partition(targets, peers)] if direction != "inbound" else []
        cuts += [Partition(peers, targets)] if direction != "outbound" else []
        world.network.partitions += cuts
        names = [machine.name for machine in (targets if action == "partition" else (*targets, *peers))]
        self.affected_names.update(names)
        fields = {"event_index": next(self._fault_indices), "action": action, "names": names, "direction": direction}
        append_history(world.directory, "event_started", **fields)

        def restore_links() -> None:
            append_history(world.directory, "event_ended", **fields)
            for cut in cuts:
                world.network.partitions.remove(cut)

        return restore_links

    def _fail_store(self, event: Event) -> None:
        coordinators = self._world.coordinators
        for target in self._random.sample(coordinators, self._random.randint(1, len(coordinators))):
            self._schedule_recovery(self.set_condition(target, event))

    def _lose_store_data(self) -> None:
        """One machine's directory of the store becomes empty or damaged, or later returns to its present state."""
        world = self._world
        if len(world.coordinators) == 1:
            return
        target = next((item for item in world.coordinators if item.is_wiped), self._random.choice(world.coordinators))
        path, image = target.directory / STORE_DIRECTORY_NAME, world.directory / f"image-{self._fault_count}"
        target.is_wiped, loss = True, self._random.choice(["empty", "old", "damaged"])
        append_history(world.directory, "wiped", name=target.name)

        def replace_directory() -> None:
            self._crash_machines([target])
            shutil.rmtree(path, ignore_errors=True)
            if image.exists():
                image.rename(path)

        if loss == "damaged":
            for file_path in sorted((path / OBJECTS_DIRECTORY_NAME).rglob("*")):
                if file_path.is_file() and self._random.random() < 0.3:
                    file_path.write_bytes(file_path.read_bytes()[1:])
        elif loss == "old" and path.exists():
            shutil.copytree(path, image)
            self._schedule_recovery(replace_directory)
        else:
            replace_directory()

    def _wipe_disk(self, machine: NodeMachine) -> None:
        coordinators, target = self._world.coordinators, self._choose_target(machine)
        wiped_count = sum(coordinator.is_wiped for coordinator in coordinators)
        if target.node.role == "worker" and self._lost_count < MIN_HOLDER_COUNT - 1:
            self._lost_count += 1
        elif target.node.role != "supervisor" and (
            target.node.role != "coordinator" or 2 * (wiped_count + 1) >= len(coordinators)
        ):
            return
        self._crash_machines([target])
        target.wipe_disk()
