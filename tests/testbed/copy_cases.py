"""A simulated swarm whose disks a test damages, for the tests of the copies of saved steps."""

import contextlib

from swarmpipe.model.layout import create_layout
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.runlog.entries import PauseChanged
from swarmpipe.testbed.scenario import Scenario, SwarmTable
from swarmpipe.testbed.simulation.environment import START_UNIX_TIME
from swarmpipe.testbed.simulation.settings import SimulationSettings
from tests.testbed.trust_cases import RUN, Case


def flip_last_bit(path):
    data = path.read_bytes()
    path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))


class CopyCase(Case):
    def list_workers(self, stage_index):
        """Return the machines that were assigned to this stage at the start."""
        return [machine for machine in self.world.workers if machine.node.stage_index == stage_index]

    def list_files(self, machine, stage_index, root):
        return list(get_checkpoint_directory(machine.directory, stage_index).glob(f"*/{root.hex()}.blob"))

    def has_latest_step(self, machine, stage_index):
        directory = get_checkpoint_directory(machine.directory, stage_index)
        checkpoints = Checkpoints(directory, create_layout(self.state.config, stage_index))
        return checkpoints.restore(self.state.stages[stage_index].history) is not None

    def advance_time(self, duration_s):
        self.world.scheduler.run_until(self.world.scheduler.now + duration_s)

    def get_unix_time(self):
        return START_UNIX_TIME + self.world.scheduler.now

    def pause_run(self):
        self.operate_run(PauseChanged(True))
        self.advance_time(6.0)

    def remove_machines(self, machines):
        for machine in machines:
            machine.has_departed = True
            self.world.kill_machine(machine, is_silent=False)

    def restart_machines(self, machines):
        for machine in machines:
            machine.has_departed = False
            self.world.start_machine(machine)


@contextlib.contextmanager
def start_copy_case(directory, replica_counts=3, referee_count=1, cheaters=(), coordinator_count=1, **run):
    """Yield a CopyCase at step 0."""
    swarm = SwarmTable(
        replicas_per_stage=replica_counts, referee_count=referee_count, coordinator_count=coordinator_count
    )
    run = RUN | {"max_window_size": 2, "snapshot_steps": 4} | run
    scenario = Scenario(seed=1, duration_s=1000, run=run, swarm=swarm, cheaters=list(cheaters))
    case = CopyCase(SimulationSettings(scenario=scenario), directory)
    with case.enter_environment():
        case.oracle.listeners.remove(case.boundary.check_entry)  # It expects no penalty without its own faults.
        case.start_swarm()
        yield case
