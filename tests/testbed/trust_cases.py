"""Runs one strategy against the production processes in the simulator, for the tests of the trust boundary."""

import contextlib
from unittest import mock

from swarmpipe.coordinator.audit.logged_checks import LoggedCheck
from swarmpipe.coordinator.audit.peers import PeerSelector
from swarmpipe.runlog.entries import FinishRequested
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.history import iterate_records
from swarmpipe.testbed.scenario import CheaterGroup, Scenario, SwarmTable
from swarmpipe.testbed.simulation.nodes import operate_run
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings

RUN = MINIMAL_MODEL | {"stage_count": 2, "step_interval_s": 2.0, "total_seconds": 0.0, "rebalance_after_s": 1e6}


def suspend_checks():
    """Return a context in which no verifier gets a logged check."""
    return mock.patch.object(LoggedCheck, "can_start", return_value=False)


def remove_peers():
    """Return a context in which the referee gets every check and every screen."""

    select_peer = PeerSelector.select_peer

    def select_tile_peer(selector, subject, peers, kind, *arguments):
        return select_peer(selector, subject, peers, kind, *arguments) if kind == "tile" else 0

    return mock.patch.object(PeerSelector, "select_peer", select_tile_peer)


class Case(Simulation):
    @property
    def state(self):
        return self.oracle.state

    def list_cheater_ids(self):
        return [key for key, node in self.state.nodes.items() if self.world.machines[node.account].node.cheat]

    def sum_credit(self, node_ids):
        """The credit behind an overdue check does not count."""
        balances = map(self.state.ledger.get_balance, node_ids)
        return sum(item.totals.final + item.totals.pending * (not item.has_overdue_check) for item in balances)

    def list_events(self, name):
        paths = (machine.directory / EVENTS_FILE_NAME for machine in self.world.machines.values())
        return [record for path in paths for record in iterate_records(path) if record["event"] == name]

    def wait_for_steps(self, step_count):
        for step in range(self.oracle.step + 1, self.oracle.step + step_count + 1):
            self.wait_until(lambda step=step: self.oracle.step >= step, lambda step=step: f"step {step}")

    def wait_for_flag(self, timeout_s=30.0):
        self.wait_until(lambda: self.oracle.entry_counts["NodesFlagged"], lambda: "a flag", timeout_s)

    def operate_run(self, entry):
        task = self.world.scheduler.environment.create_task(operate_run(self.world, entry))
        self.wait_until(task.done, lambda: type(entry).__name__)
        assert not task.result()

    def finish_run(self, timeout_s=30.0):
        self.operate_run(FinishRequested())
        self.wait_until(lambda: self.oracle.entry_counts["RunFinished"], lambda: "the end of the run", timeout_s)


@contextlib.contextmanager
def start_case(directory, strategy, run=None, replica_count=4, seed=1, **group):
    """Yield a Case at step 0. group has the other keys of [[cheaters]]. A penalty of an honest node ends any wait."""
    scenario = Scenario(
        seed=seed,
        duration_s=1000,
        run=RUN | {"max_window_size": 2} | (run or {}),
        swarm=SwarmTable(replicas_per_stage=replica_count),
        cheaters=[CheaterGroup(strategy=strategy, **{"stage": 1} | group)],
    )
    case = Case(SimulationSettings(scenario=scenario), directory)
    with case.enter_environment():
        case.start_swarm()
        yield case
