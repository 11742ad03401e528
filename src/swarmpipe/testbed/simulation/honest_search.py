"""Seeds with only honest workers, in which no fault and no operator command may cause a flag or void credit.

Some workers vanish until the run has finished. Their return must then release all held credit.
"""

import random
import tempfile
from collections import Counter
from pathlib import Path

from swarmpipe.runlog import entries
from swarmpipe.testbed.history import append_history
from swarmpipe.testbed.scenario import Scenario, SwarmTable
from swarmpipe.testbed.simulation.faults import FaultInjector
from swarmpipe.testbed.simulation.oracle import Oracle
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SHORT_JOB_S, SimulationSettings
from swarmpipe.testbed.simulation.world import NodeMachine, World

FAULT_DURATION_S = 30.0
LAB_PAUSE_S = 71.0  # This exceeds every timeout.
RECOVERY_TIMEOUT_S = 210.0
REPLICA_COUNT = 5
MAX_DEPARTURE_COUNT = 2  # Every stage keeps three replicas.
DRAIN_POLL_S = 0.5
FREQUENT_FAULTS = [
    "crash",
    "crash_referee",
    "freeze",
    "restart_relay",
    "revoke_invite",
    "drain_worker",
    "pause_run",
    "vanish_worker",
]


def sample_honest_settings(seed: int) -> SimulationSettings:
    generator = random.Random(f"honest {seed}")
    run = {
        **MINIMAL_MODEL,
        "stage_count": 2,
        "step_interval_s": 2.0,
        "total_seconds": 0.0,
        "max_window_size": 1,
        "max_staleness": generator.choice([1, 2]),
        "local_steps": generator.choice([1, 2]),
        "rebalance_after_s": generator.choice([0.0, 1e6]),
        "audit_rate": generator.choice([0.2, 1.0]),
    }
    run["probation_audit_rate"] = generator.choice([run["audit_rate"], 1.0])
    swarm = SwarmTable(
        replicas_per_stage=REPLICA_COUNT,
        coordinator_count=generator.choice([1, 3]),
        referee_count=generator.choice([1, 1, 2]),
    )
    return SimulationSettings(
        scenario=Scenario(seed=seed, duration_s=FAULT_DURATION_S, run=run, swarm=swarm),
        job_s=generator.choice([SHORT_JOB_S, 0.1]),
        has_trusted_invite=False,
        hidden_worker_count=3,
        fault_interval_s=generator.choice([1.0, 2.0]),
        message_fault_rate=generator.choice([0.0, 0.02]),
        reset_rate=generator.choice([0.0, 0.002]),
    )


def run_honest_seed(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="swarmpipe-simulation-") as directory:
        return HonestSimulation(sample_honest_settings(seed), Path(directory)).search_losses()


class HonestFaultInjector(FaultInjector):
    """Adds the relay, departures and the other operator commands, and loses no disk."""

    def __init__(self, world: World, oracle: Oracle) -> None:
        super().__init__(world, oracle)
        self._departed: list[NodeMachine] = []
        del self.actions["empty_disk"]
        self.actions |= {
            "restart_relay": self._restart_relay,
            "pause_lab": self._pause_lab,
            "drain_worker": self._drain_worker,
            "vanish_worker": self._vanish_worker,
            "revoke_invite": self._revoke_invite,
            "cancel_rollback": lambda machine: self._start_command(entries.RollbackCancelled()),
            "change_learning_rate": lambda machine: self._start_command(entries.LearningRateChanged(0.005)),
        }

    def _arm_random_fault(self) -> None:
        if self._random.random() < 0.5:
            self._arm_fault("AuditAssignment", self._random.choice(FREQUENT_FAULTS))
        super()._arm_random_fault()

    def _start_command(self, entry: entries.OperatorEntry) -> None:
        self.start_command(entry)

    def _restart_relay(self, machine: NodeMachine) -> None:
        self._world.relay.kill_process()
        self._schedule_recovery(self._world.relay.start_process)

    def _pause_lab(self, machine: NodeMachine) -> None:
        """Virtual machines can be paused like this."""
        for target in self._world.coordinators + self._world.referees:
            if (process := target.process) and not process.is_frozen:
                append_history(self._world.directory, "paused", name=target.name)
                process.is_frozen = True
                self._environment.call_later(LAB_PAUSE_S, process.resume)

    def _select_departure(self) -> NodeMachine | None:
        machine = self._random.choice(self._world.workers)
        if len(self._departed) == MAX_DEPARTURE_COUNT or machine in self._departed:
            return None
        self._departed.append(machine)
        return machine

    def _vanish_worker(self, _: NodeMachine) -> None:
        if machine := self._select_departure():
            machine.has_departed = True
            self._world.kill_machine(machine, is_silent=self._random.random() < 0.5)

    def _revoke_invite(self, _: NodeMachine) -> None:
        if machine := self._select_departure():
            assert self._oracle.state is not None
            machine.is_revoked = True
            for invite in self._oracle.state.invites.values():
                if invite.account == machine.name:
                    self.start_command(entries.InviteRevoked(invite.invite_id))

    def _drain_worker(self, _: NodeMachine) -> None:
        """The volunteer returns only after a crash during the drain, or if the worker reports an open audit."""
        if not ((machine := self._select_departure()) and (worker := machine.worker) and machine.process):
            return
        exit_count, machine.has_departed = machine.event_counts["left"], True
        append_history(self._world.directory, "leaving", name=machine.name)
        machine.process.call_soon(worker.leave, True)

        def poll_worker() -> None:
            if machine.worker is worker:
                self._environment.call_later(DRAIN_POLL_S, poll_worker)
            elif machine.event_counts["left"] == exit_count or worker.get_progress().open_audit_count:
                machine.has_departed = False
                self._world.start_machine(machine)

        poll_worker()


class HonestSimulation(Simulation):
    fault_injector_class = HonestFaultInjector

    def search_losses(self) -> Counter[str]:
        """Return the counts of the faults. Raises SimulationError."""
        world, oracle = self.world, self.oracle
        oracle.listeners.append(lambda *_: self._check_losses())
        if world.random.random() < 0.25:
            world.phase_actions["Register"] = self.faults.actions["change_settings"]  # before step 0
        with self.enter_environment():
            self._run_scenario()
            world.scheduler.environment.call_soon(self.faults.stop_faults)
            step, check_ids = oracle.step, self._list_open_check_ids()
            self.wait_until(lambda: oracle.step > step, lambda: f"a step after step {step}", RECOVERY_TIMEOUT_S)
            self.wait_until(
                lambda: not check_ids & self._list_open_check_ids(), lambda: "the checks", RECOVERY_TIMEOUT_S
            )
            self._finish_run()
        return self.faults.counts

    def _list_open_check_ids(self) -> set[bytes]:
        """Omit those of the workers that have departed."""
        assert self.oracle.state is not None
        state, machines = self.oracle.state, self.world.machines
        checks = (check.opened for check in state.ledger.iterate_open_checks())
        return {check.check_id for check in checks if not machines[state.nodes[check.node_id].account].has_departed}

    def _check_losses(self) -> None:
        assert self.oracle.state is not None
        self.boundary.check_credit()
        if flags := list(self.oracle.state.flags.values()):
            raise AssertionError(f"the honest node {flags[0].node_id} is flagged: {flags[0].reason}")
