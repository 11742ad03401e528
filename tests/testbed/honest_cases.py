"""Runs a swarm of honest workers in the simulator, for the tests of faults that must cost them nothing."""

import contextlib
from collections import Counter

from swarmpipe.runlog.credit import is_delivered
from swarmpipe.testbed.scenario import Scenario, SwarmTable
from swarmpipe.testbed.simulation.settings import SimulationSettings
from tests.testbed.trust_cases import RUN, Case


class HonestCase(Case):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.saved_hop_counts = Counter()  # by node id
        self.oracle.listeners.append(self._count_saved_hops)

    def _count_saved_hops(self, entry, records):
        for work in filter(is_delivered, (work for record in records for work in record.work)):
            self.saved_hop_counts[work.node_id] += sum(len(update.batch_ids) for update in work.updates)

    def advance_time(self, duration_s):
        self.world.scheduler.run_until(self.world.scheduler.now + duration_s)

    def get_node(self, machine):
        return next(node for node in self.state.nodes.values() if node.account == machine.name)

    def get_credit(self, machine):
        return self.state.ledger.get_credit(self.get_node(machine).node_id)

    def list_losses(self):
        """Return the ids of the nodes with a flag or with void credit."""
        return [key for key in self.state.nodes if key in self.state.flags or self.state.ledger.get_credit(key).void]


def create_honest_case(directory, run=None, coordinator_count=1, **settings):
    swarm = SwarmTable(replicas_per_stage=4, coordinator_count=coordinator_count)
    scenario = Scenario(seed=1, duration_s=1000, run=RUN | {"max_window_size": 2} | (run or {}), swarm=swarm)
    case = HonestCase(SimulationSettings(scenario=scenario, **settings), directory)
    case.oracle.listeners.remove(case.boundary.check_entry)  # It expects no penalty without random faults.
    return case


@contextlib.contextmanager
def start_honest_case(directory, run=None, **options):
    """Yield an HonestCase at step 0."""
    case = create_honest_case(directory, run, **options)
    with case.enter_environment():
        case.start_swarm()
        yield case
