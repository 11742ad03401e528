"""Runs one simulation: start the swarm, inject faults, stop them, and require progress."""

from collections.abc import Callable
from dataclasses import dataclass

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.testbed.simulation.faults import FaultInjector
from swarmpipe.testbed.simulation.lab import CoordinatorMachine, replace_environment
from swarmpipe.testbed.simulation.referee import RefereeMachine
from swarmpipe.testbed.simulation.settings import SimulationSettings
from swarmpipe.testbed.simulation.world import World

RECOVERY_STEP_COUNT = 2
POLL_INTERVAL_S = 0.5


class SimulationError(Exception):
    """A violated promise, a lack of progress, or an exception in the production code. The message has the seed."""


@dataclass(frozen=True, kw_only=True)
class SimulationResult:
    log_digest: bytes  # equal for equal settings
    save_times: list[float]  # simulated seconds
    recovery_s: float  # from the end of the faults to the next saved step
    simulated_s: float
    counts: dict[str, dict[str, int]]


class Simulation:
    def __init__(self, settings: SimulationSettings) -> None:
        self.settings = settings
        self.world = world = World(settings)
        world.coordinators += [CoordinatorMachine(world, index) for index in range(settings.coordinator_count)]
        self.referee = RefereeMachine(world)
        self.faults = FaultInjector(world, self.referee)

    def run(self) -> SimulationResult:
        with replace_environment(self.world):
            try:
                return self._run_phases()
            except Exception as error:
                now = self.world.scheduler.now
                raise SimulationError(f"seed={self.settings.seed} failed at {now:.1f} s: {error!r}") from error
            finally:
                self._stop_machines()

    def _run_phases(self) -> SimulationResult:
        settings, world, scheduler = self.settings, self.world, self.world.scheduler
        oracle = world.oracle
        scheduler.environment.call_soon(self._start_machines)
        self._wait_until(lambda: oracle.log.step >= 0, "step 0")
        scheduler.environment.call_soon(self.faults.start_faults)
        stop_time = scheduler.now + settings.duration_s
        while scheduler.now < stop_time:
            self._advance_time()
        scheduler.environment.call_soon(self.faults.stop_faults)
        step, hop_counts = oracle.log.step, list(oracle.saved_hop_counts)
        self._wait_until(lambda: oracle.log.step >= step + RECOVERY_STEP_COUNT, f"a step after step {step}")
        self._wait_until(
            lambda: all(new > old for new, old in zip(oracle.saved_hop_counts, hop_counts, strict=True)),
            "saved work in every stage",
        )
        flagged_ids, entry_count = set(self.referee.flagged_ids), len(world.log.entries)
        self._wait_until(lambda: flagged_ids <= oracle.log.flagged_ids, "the flags of all convicted nodes")
        archives = [machine.archive for machine in world.coordinators]
        self._wait_until(lambda: all(item.count_entries() >= entry_count for item in archives), "complete archives")
        self._wait_until(lambda: archives[0].count_entries() == len(world.log.entries), "a current archive")
        oracle.check_ledger(archives[0])
        self._raise_violations()
        return SimulationResult(
            log_digest=hash_bytes(b"".join(world.log.entries)),
            save_times=world.save_times,
            recovery_s=world.save_times[step + 1] - stop_time,
            simulated_s=scheduler.now,
            counts={
                "faults": self.faults.counts,
                "entries": oracle.entry_counts,
                "events": world.event_counts,
                "messages": world.network.message_counts,
                "refused_hops": oracle.refused_hops,
                "checked": oracle.findings.coverage,
            },
        )

    def _start_machines(self) -> None:
        for machine in (*self.world.coordinators, self.referee):
            self.world.start_machine(machine)
        for stage_index, count in enumerate(self.settings.replica_counts):
            for _ in range(count):
                self.faults.add_worker(stage_index)

    def _stop_machines(self) -> None:
        self.world.scheduler.shut_down([*self.world.coordinators, self.referee, *self.faults.workers])

    def _advance_time(self) -> None:
        scheduler = self.world.scheduler
        scheduler.run_until(scheduler.now + POLL_INTERVAL_S)
        self._raise_violations()

    def _raise_violations(self) -> None:
        if violations := self.world.oracle.findings.list_violations():
            raise AssertionError("; ".join(violations))

    def _wait_until(self, is_done: Callable[[], bool], subject: str) -> None:
        timeout_s = self.settings.recovery_timeout_s
        deadline = self.world.scheduler.now + timeout_s
        while not is_done():
            if self.world.scheduler.now > deadline:
                raise TimeoutError(f"no progress: waited {timeout_s:g} s for {subject}")
            self._advance_time()
