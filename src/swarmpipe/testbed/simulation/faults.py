"""Samples faults from the seed, and injects each one when a machine reaches a protocol phase."""

import functools
from collections import Counter
from collections.abc import Callable

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.testbed.simulation.lab import CoordinatorMachine
from swarmpipe.testbed.simulation.network import Partition
from swarmpipe.testbed.simulation.referee import RefereeMachine
from swarmpipe.testbed.simulation.scheduler import Machine
from swarmpipe.testbed.simulation.worker import WorkerMachine
from swarmpipe.testbed.simulation.world import World

# The arrival of a message, a coordinator's event, or a step of the log.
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
    "PutBlobs",
    "StepSaved committed",
    "entry_archived",
    "step_saved",
    "StageView",
    "FlagNode",
    "NodesFlagged committed",
    "RolesAssigned committed",
)
DURATION_S = (0.2, 12.0)
PHASE_TIMEOUT_S = 4.0  # a fault whose phase does not occur is then injected anyway


class FaultInjector:
    """Permanent losses stay below the number of copies, so that progress is required once the faults stop."""

    def __init__(self, world: World, referee: RefereeMachine) -> None:
        self.workers: list[WorkerMachine] = []
        self.counts: Counter[str] = Counter()  # by fault and by phase
        self._world = world
        self._referee = referee
        self._environment = world.scheduler.environment
        self._random = world.random
        self._is_active = False
        self._recoveries: list[Callable[[], object]] = []
        self._worker_count = 0
        self._lost_workers: list[WorkerMachine] = []
        self._wiped_count = 0
        self.actions: dict[str, Callable[[Machine], None]] = {
            "crash": lambda machine: self._crash_machines([self._choose_target(machine)]),
            "crash_leader": lambda machine: self._crash_machines([self._get_leader()]),
            "crash_stage": self._crash_stage,
            "power_cut": lambda machine: self._crash_machines([*world.coordinators, *self.workers]),
            "empty_disk": self._wipe_disk,
            "full_disk": self._fill_disk,
            "freeze": lambda machine: self._freeze_machine(self._choose_target(machine)),
            "freeze_leader": lambda machine: self._freeze_machine(self._get_leader()),
            "partition": lambda machine: self._partition_network(self._choose_target(machine)),
            "partition_leader": lambda machine: self._partition_network(self._get_leader()),
            "lost_commit_reply": lambda machine: setattr(world.log, "is_next_reply_lost", True),
            "flag": self._flag_worker,
            "cheat": self._start_cheating,
            "false_storage": self._fake_storage,
        }

    def add_worker(self, stage_index: int | None, host_id: str | None = None) -> None:
        world, index = self._world, self._worker_count
        self._worker_count += 1
        host_id = host_id or f"host-{index % world.settings.host_count}"
        self.workers.append(worker := WorkerMachine(world, f"worker-{index}", host_id, stage_index))
        worker.is_cheating = self._random.random() < world.settings.cheater_fraction
        world.start_machine(worker)

    def start_faults(self) -> None:
        settings = self._world.settings
        self._is_active = True
        self._set_message_faults(settings.message_fault_rate, settings.message_loss_rate)
        if settings.fault_interval_s:
            self._repeat_action(self._arm_fault, settings.fault_interval_s)
        if settings.churn_per_hour:
            self._repeat_action(self._replace_worker, 3600 / settings.churn_per_hour / len(self.workers))

    def stop_faults(self) -> None:
        self._is_active = self._world.log.is_next_reply_lost = False
        self._set_message_faults(0.0, 0.0)
        self._world.phase_actions.clear()
        self._world.emit_event("faults_stopped")
        while self._recoveries:
            self._recoveries.pop()()

    def _set_message_faults(self, fault_rate: float, loss_rate: float) -> None:
        network, log = self._world.network, self._world.log
        network.duplicate_rate = network.reorder_rate = fault_rate
        log.lost_reply_rate = log.late_write_rate = fault_rate / 4
        network.loss_rate = loss_rate

    def _repeat_action(self, action: Callable[[], None], mean_interval_s: float) -> None:
        def run_action() -> None:
            if self._is_active:
                action()
                self._repeat_action(action, mean_interval_s)

        self._environment.call_later(self._random.expovariate(1 / mean_interval_s), run_action)

    def _replace_worker(self) -> None:
        """One worker vanishes without notice, and a new one lets the leader choose its stage."""
        self.counts["churn"] += 1
        self._world.kill_machine(self.workers.pop(self._random.randrange(len(self.workers))))
        self.add_worker(None)

    def _arm_fault(self) -> None:
        phase, name = self._random.choice(PHASES), self._random.choice(list(self.actions))
        actions = self._world.phase_actions

        def inject_fault(machine: Machine, reached_phase: str = phase) -> None:
            if self._is_active:
                self.counts.update([name, reached_phase])
                self._world.emit_event("fault", kind=name, phase=reached_phase, machine=machine.name)
                self.actions[name](machine)

        def handle_timeout() -> None:
            if actions.get(phase) is inject_fault:
                del actions[phase]
                inject_fault(self._get_leader(), "no phase")

        actions[phase] = inject_fault
        self._environment.call_later(PHASE_TIMEOUT_S, handle_timeout)

    def _schedule_recovery(self, recover: Callable[[], object]) -> None:
        def run_recovery() -> None:
            if recover in self._recoveries:
                self._recoveries.remove(recover)
                recover()

        self._recoveries.append(recover)
        self._environment.call_later(self._random.uniform(*DURATION_S), run_recovery)

    def _get_leader(self) -> CoordinatorMachine:
        return self._world.coordinators[self._world.oracle.log.leader_index]

    def _choose_target(self, machine: Machine) -> Machine:
        """Usually choose the machine that reached the phase."""
        candidates: list[Machine] = [*self._world.coordinators, *self.workers]
        return machine if machine in candidates and self._random.random() < 0.7 else self._random.choice(candidates)

    def _crash_machines(self, machines: list[Machine]) -> None:
        world, is_silent = self._world, self._random.random() < 0.5
        for endpoint in () if is_silent else list(world.network.endpoints.values()):
            if endpoint.process.is_alive and endpoint.process.machine in machines:
                endpoint.close_remote_connections()
        for machine in machines:
            world.kill_machine(machine)
            self._schedule_recovery(functools.partial(self._restart_machine, machine))

    def _restart_machine(self, machine: Machine) -> None:
        if machine in self.workers or machine in self._world.coordinators:
            self._world.start_machine(machine)

    def _crash_stage(self, machine: Machine) -> None:
        stage_index = self._random.randrange(self._world.config.stage_count)
        self._crash_machines([worker for worker in self.workers if worker.stage_index == stage_index])

    def _freeze_machine(self, machine: Machine) -> None:
        if process := machine.process:
            process.is_frozen = True
            self._schedule_recovery(process.resume)

    def _fill_disk(self, machine: Machine) -> None:
        target = self._choose_target(machine)
        target.is_disk_full = True
        self._schedule_recovery(functools.partial(setattr, target, "is_disk_full", False))

    def _partition_network(self, target: Machine) -> None:
        """Isolate target with some other machines, in one direction or in both."""
        world, share = self._world, self._random.choice([0.0, 0.3, 0.8])
        inside = {target} | {worker for worker in self.workers if self._random.random() < share}
        inside |= {machine for machine in world.coordinators if self._random.random() < share / 4}
        outside = {*world.coordinators, *self.workers, self._referee} - inside
        cuts = [Partition(inside, outside), Partition(outside, inside)]
        cuts = self._random.sample(cuts, self._random.choice([1, 2]))
        world.network.partitions += cuts
        self._schedule_recovery(lambda: list(map(world.network.partitions.remove, cuts)))

    def _lose_worker(self, machine: Machine) -> WorkerMachine | None:
        """Choose a worker whose copy will stop counting, and start a new one on its host."""
        candidates = [worker for worker in self.workers if worker.node_id and worker not in self._lost_workers]
        if not candidates:
            return None
        worker = (
            machine if isinstance(machine, WorkerMachine) and machine in candidates else self._random.choice(candidates)
        )
        if sum(lost.stage_index == worker.stage_index for lost in self._lost_workers) >= MIN_HOLDER_COUNT - 1:
            return None
        self._lost_workers.append(worker)
        self.add_worker(worker.stage_index, worker.host_id)
        return worker

    def _wipe_disk(self, machine: Machine) -> None:
        target = self._choose_target(machine)
        if isinstance(target, CoordinatorMachine) and 2 * (self._wiped_count + 1) < len(self._world.coordinators):
            self._wiped_count += 1
            self._crash_machines([target])
            target.wipe_disk()
        elif worker := self._lose_worker(target):
            self.workers.remove(worker)
            self._crash_machines([worker])

    def _start_cheating(self, machine: Machine) -> None:
        if worker := self._lose_worker(machine):
            self._world.oracle.dishonest_ids.add(worker.node_id)

    def _flag_worker(self, machine: Machine) -> None:
        if (worker := self._lose_worker(machine)) and self._referee.process:
            self._world.oracle.dishonest_ids.add(worker.node_id)
            self._referee.process.spawn(self._referee.flag_node(worker.node_id))

    def _fake_storage(self, machine: Machine) -> None:
        if worker := self._lose_worker(machine):
            worker.is_faking_storage = True
