"""Runs one simulation: start the swarm, inject faults, stop them, require progress, and check the run directory."""

import contextlib
import functools
import tempfile
import warnings
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.checker.findings import Findings
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.runlog.entries import FinishRequested
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed import history
from swarmpipe.testbed.checker.check import examine_run
from swarmpipe.testbed.simulation.boundary import BoundaryOracle
from swarmpipe.testbed.simulation.cpu_limit import enforce_cpu_limit
from swarmpipe.testbed.simulation.environment import replace_environment
from swarmpipe.testbed.simulation.faults import FaultInjector
from swarmpipe.testbed.simulation.nodes import create_invites, prepare_directory, run_node
from swarmpipe.testbed.simulation.oracle import Oracle
from swarmpipe.testbed.simulation.outcomes import Outcome, OutcomeMeter, check_damage, create_control
from swarmpipe.testbed.simulation.settings import SimulationSettings, list_strategies
from swarmpipe.testbed.simulation.world import World

WORK_WINDOW_S = 5.0
POLL_INTERVAL_S = 0.5
FINISH_TIMEOUT_S = 120.0


class SimulationError(Exception):
    """A violated promise, a lack of progress, or an exception in the production code. The message has the seed."""


@dataclass(frozen=True, kw_only=True)
class SimulationResult:
    log_digest: bytes  # equal for equal settings and PYTHONHASHSEED
    save_times: list[float]  # simulated seconds
    recovery_s: float  # from the end of the faults to the next saved step
    simulated_s: float
    counts: dict[str, dict[str, int]]
    outcome: Outcome
    control: Outcome | None


def run_simulation(settings: SimulationSettings) -> SimulationResult:
    with tempfile.TemporaryDirectory(prefix="swarmpipe-simulation-") as directory:
        return Simulation(settings, Path(directory)).run()


class Simulation:
    """Fills an empty directory as `swarmpipe local` does."""

    fault_injector_class = FaultInjector

    def __init__(self, settings: SimulationSettings, directory: Path) -> None:
        self.settings = settings
        self.world = World(settings, directory, run_node)
        self.oracle = Oracle(self.world)
        self.boundary = BoundaryOracle(self.world, self.oracle)
        self.meter = OutcomeMeter(self.world, self.oracle)
        self.faults = self.fault_injector_class(self.world, self.oracle)

    def run(self) -> SimulationResult:
        control = run_simulation(create_control(self.settings)).outcome if self.settings.has_control else None
        with self.enter_environment():
            return self._check_recovery(*self._run_scenario(), control)

    def run_unchecked(self) -> None:
        """Stop at the end of the scenario, which leaves the directory for a report."""
        self.oracle.listeners.remove(self.boundary.check_entry)
        with self.enter_environment():
            start_time, stop_time = self._run_scenario()
            if self.settings.finishes_run:
                self._finish_run()
            history.append_history(self.world.directory, "stopped", seconds=stop_time - start_time)

    @contextlib.contextmanager
    def enter_environment(self) -> Iterator[None]:
        scheduler = self.world.scheduler
        with replace_environment(self.world):
            try:
                with enforce_cpu_limit():
                    yield
            except Exception as error:
                description = " ".join([repr(error), *getattr(error, "__notes__", ())])
                seed = self.settings.scenario.seed
                cheats = ", ".join(sorted(self._count_mutations()))
                description += cheats and f"; the cheaters used {cheats}"
                raise SimulationError(f"seed={seed} failed at {scheduler.now:.1f} s: {description}") from error
            finally:
                with warnings.catch_warnings(action="ignore", category=RuntimeWarning):  # coroutines that never began
                    scheduler.release_processes()

    def _run_scenario(self) -> tuple[float, float]:
        """Return its start and its end."""
        scheduler = self.world.scheduler
        self.start_swarm()
        scheduler.environment.call_soon(self.faults.start_faults)
        start_time = scheduler.now
        while scheduler.now < start_time + self.settings.scenario.duration_s:
            self._advance_time()
        return start_time, scheduler.now

    def _check_recovery(self, start_time: float, stop_time: float, control: Outcome | None) -> SimulationResult:
        world, oracle, scheduler = self.world, self.oracle, self.world.scheduler
        scheduler.environment.call_soon(self.faults.stop_faults)
        self.boundary.recovery_time, save_count = stop_time, len(oracle.save_times)
        self._wait_for_training(stop_time)
        if self.settings.finishes_run:
            self._finish_run()
        self.boundary.check_credit()
        self.boundary.check_optimizer_state(self.faults.affected_names)
        self._advance_time()
        history.append_history(world.directory, "stopped", seconds=scheduler.now - start_time)
        findings, outcome = examine_run(world.directory), self.meter.measure_outcome()
        if control:
            check_damage(outcome, control, findings)
        self._raise_violations(findings)
        return SimulationResult(
            log_digest=hash_bytes(b"".join(world.log.entries)),
            save_times=oracle.save_times,
            recovery_s=oracle.save_times[save_count] - stop_time,
            simulated_s=scheduler.now,
            outcome=outcome,
            control=control,
            counts={
                "faults": self.faults.counts,
                "entries": oracle.entry_counts,
                "messages": world.network.message_counts,
                "strategies": Counter(list_strategies(self.settings)),
                "mutations": self._count_mutations(),
                "checked": findings.coverage,
            },
        )

    def _count_mutations(self) -> Counter[str]:
        """Count each key once, so that a sum over seeds is the number of seeds that changed it."""
        paths = [machine.directory / EVENTS_FILE_NAME for machine in self.world.workers if machine.node.cheat]
        records = (record for path in paths for record in history.iterate_records(path))
        return Counter({record["key"] for record in records if record["event"] == "cheated" and "key" in record})

    def _finish_run(self) -> None:
        """Afterwards, each honest worker with held credit returns, and must be paid."""
        counts = self.oracle.entry_counts
        if has_fault := self.settings.fault_interval_s is not None:
            self.boundary.recovery_time = self.world.scheduler.now  # The command comes with one more fault.
        self.faults.start_command(FinishRequested(), has_fault)
        self.wait_until(lambda: counts["TrainingEnded"], lambda: "the end of training")
        self.wait_until(lambda: counts["RunFinished"], lambda: "the end of the run", FINISH_TIMEOUT_S)
        list_machines = self.boundary.list_audited_machines
        for machine in list_machines():
            self.faults.counts["held after the finish"] += 1
            machine.has_departed = False
            self.world.start_machine(machine)
        self.wait_until(
            lambda: not list_machines(),
            lambda: f"the release of the held credit of {[machine.name for machine in list_machines()]}",
            FINISH_TIMEOUT_S,
        )

    def _wait_for_training(self, stop_time: float) -> None:
        """The cheaters continue meanwhile."""
        oracle, boundary = self.oracle, self.boundary
        save_count = len(oracle.save_times)
        self.wait_until(lambda: len(oracle.save_times) > save_count, lambda: f"a step after step {oracle.step}")
        self.wait_until(lambda: boundary.is_training(self.faults.last_time), lambda: "a useful rate of honest work")
        self.wait_until(boundary.is_waste_attributed, lambda: "a penalty for the lost microbatches")
        idle_names = functools.partial(boundary.list_idle_names, max(self.faults.last_time, stop_time - WORK_WINDOW_S))
        self.wait_until(lambda: not idle_names(), lambda: f"saved work of {idle_names()}")

    def start_swarm(self) -> None:
        world = self.world
        prepare_directory(world)
        if world.relay.hidden_machines:
            world.relay.start_process()
        for machine in world.machines.values():
            if machine.node.role != "worker":
                world.start_machine(machine)
        invitation = world.scheduler.environment.create_task(create_invites(world))
        self.wait_until(invitation.done, lambda: "the invite")
        invitation.result()
        for machine in world.workers:
            world.start_machine(machine)
        self.wait_until(lambda: self.oracle.step >= 0, lambda: "step 0")
        for machine in world.workers:
            if machine.node.cheat and self.settings.are_cheaters_absent:
                machine.has_departed = True
                world.kill_machine(machine, is_silent=False)
        assert self.oracle.state is not None
        world.conditions.coalition_ids = {node.account: node.node_id for node in self.oracle.state.nodes.values()}
        world.conditions.origin_time = history.get_true_time()
        history.append_history(world.directory, "clock_started", origin_time=world.conditions.origin_time, seconds=0.0)

    def _advance_time(self) -> None:
        scheduler = self.world.scheduler
        scheduler.run_until(scheduler.now + POLL_INTERVAL_S)
        self.boundary.check_rejections()
        self._raise_violations(self.oracle.findings)

    def _raise_violations(self, findings: Findings) -> None:
        if violations := findings.list_violations():
            raise AssertionError("; ".join(violations))

    def wait_until(
        self, is_done: Callable[[], object], describe_subject: Callable[[], str], timeout_s: float | None = None
    ) -> None:
        timeout_s = timeout_s or self.settings.recovery_timeout_s
        deadline = self.world.scheduler.now + timeout_s
        while not is_done():
            if self.world.scheduler.now > deadline:
                raise TimeoutError(f"no progress: waited {timeout_s:g} s for {describe_subject()}")
            self._advance_time()
