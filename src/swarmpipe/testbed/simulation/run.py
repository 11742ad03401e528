"""Runs one simulation: start the swarm, inject faults, stop them, require progress, and check the run directory."""

import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.testbed import history
from swarmpipe.testbed.checker.check import examine_run
from swarmpipe.testbed.checker.findings import Findings
from swarmpipe.testbed.simulation.environment import replace_environment
from swarmpipe.testbed.simulation.faults import FaultInjector
from swarmpipe.testbed.simulation.nodes import create_invite, prepare_directory, run_node
from swarmpipe.testbed.simulation.oracle import Oracle
from swarmpipe.testbed.simulation.settings import SimulationSettings
from swarmpipe.testbed.simulation.world import World

RECOVERY_STEP_COUNT = 2
POLL_INTERVAL_S = 0.5


class SimulationError(Exception):
    """A violated promise, a lack of progress, or an exception in the production code. The message has the seed."""


@dataclass(frozen=True, kw_only=True)
class SimulationResult:
    log_digest: bytes  # equal for equal settings and PYTHONHASHSEED
    save_times: list[float]  # simulated seconds
    recovery_s: float  # from the end of the faults to the next saved step
    simulated_s: float
    counts: dict[str, dict[str, int]]


def run_simulation(settings: SimulationSettings) -> SimulationResult:
    with tempfile.TemporaryDirectory(prefix="swarmpipe-simulation-") as directory:
        return Simulation(settings, Path(directory)).run()


class Simulation:
    """Fills an empty directory as `swarmpipe local` does."""

    def __init__(self, settings: SimulationSettings, directory: Path) -> None:
        self.settings = settings
        self.world = World(settings, directory, run_node)
        self.oracle = Oracle(self.world)
        self.faults = FaultInjector(self.world, self.oracle)

    def run(self) -> SimulationResult:
        scheduler = self.world.scheduler
        with replace_environment(self.world):
            try:
                return self._run_phases()
            except Exception as error:
                description = " ".join([repr(error), *getattr(error, "__notes__", ())])
                seed = self.settings.scenario.seed
                raise SimulationError(f"seed={seed} failed at {scheduler.now:.1f} s: {description}") from error
            finally:
                scheduler.release_processes()

    def _run_phases(self) -> SimulationResult:
        world, oracle, scheduler = self.world, self.oracle, self.world.scheduler
        self._start_swarm()
        scheduler.environment.call_soon(self.faults.start_faults)
        stop_time = scheduler.now + self.settings.scenario.duration_s
        while scheduler.now < stop_time:
            self._advance_time()
        scheduler.environment.call_soon(self.faults.stop_faults)
        step, hop_counts = oracle.step, list(oracle.saved_hop_counts)
        self._wait_until(lambda: oracle.step >= step + RECOVERY_STEP_COUNT, f"a step after step {step}")
        self._wait_until(
            lambda: all(new > old for new, old in zip(oracle.saved_hop_counts, hop_counts, strict=True)),
            "saved work in every stage",
        )
        findings = examine_run(world.directory)
        self._raise_violations(findings)
        return SimulationResult(
            log_digest=hash_bytes(b"".join(world.log.entries)),
            save_times=oracle.save_times,
            recovery_s=oracle.save_times[step + 1] - stop_time,
            simulated_s=scheduler.now,
            counts={
                "faults": self.faults.counts,
                "entries": oracle.entry_counts,
                "messages": world.network.message_counts,
                "checked": findings.coverage,
            },
        )

    def _start_swarm(self) -> None:
        world = self.world
        prepare_directory(world)
        for machine in world.machines.values():
            if machine.node.role != "worker":
                world.start_machine(machine)
        invitation = world.scheduler.environment.create_task(create_invite(world))
        self._wait_until(invitation.done, "the invite")
        invitation.result()
        for machine in world.workers:
            world.start_machine(machine)
        self._wait_until(lambda: self.oracle.step >= 0, "step 0")
        assert self.oracle.state is not None
        world.conditions.coalition_ids = {node.account: node.node_id for node in self.oracle.state.nodes.values()}
        world.conditions.origin_time = history.get_true_time()
        history.append_history(world.directory, "clock_started", origin_time=world.conditions.origin_time, seconds=0.0)

    def _advance_time(self) -> None:
        scheduler = self.world.scheduler
        scheduler.run_until(scheduler.now + POLL_INTERVAL_S)
        self._raise_violations(self.oracle.findings)

    def _raise_violations(self, findings: Findings) -> None:
        if violations := findings.list_violations():
            raise AssertionError("; ".join(violations))

    def _wait_until(self, is_done: Callable[[], bool], subject: str) -> None:
        timeout_s = self.settings.recovery_timeout_s
        deadline = self.world.scheduler.now + timeout_s
        while not is_done():
            if self.world.scheduler.now > deadline:
                raise TimeoutError(f"no progress: waited {timeout_s:g} s for {subject}")
            self._advance_time()
