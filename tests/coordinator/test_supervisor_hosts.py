"""Supervisor hosts, as production processes in virtual time."""

from collections import Counter

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.leader.election import is_rebalance_due, propose_roles
from swarmpipe.coordinator.leader.link_table import LinkTable
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, Contact, get_supervisor_host_id
from swarmpipe.runlog import entries
from swarmpipe.runlog.messages import AnnouncePresence
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.history import iterate_records
from swarmpipe.testbed.scenario import CheaterGroup, Scenario, SwarmTable
from swarmpipe.testbed.simulation.network import Partition
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings

CONFIG = create_config({"model": "tiny", "stage_count": 24})
HOSTS = [Contact(get_supervisor_host_id(index), "lab", 7470 + index) for index in range(8)]
HOST_INDICES = [host.node_id - FIRST_COORDINATOR_ID for host in HOSTS]


@pytest.fixture
def simulation(tmp_path):
    run = {**MINIMAL_MODEL, "stage_count": 2, "step_interval_s": 2.0, "max_window_size": 1}
    swarm = SwarmTable(replicas_per_stage=[3, 4], coordinator_count=3, supervisor_count=2)
    cheaters = [CheaterGroup(strategy="flip_gradient", stage=1)]
    scenario = Scenario(duration_s=100, run=run, swarm=swarm, cheaters=cheaters)
    simulation = Simulation(SimulationSettings(scenario=scenario), tmp_path)
    with simulation.enter_environment():
        simulation.start_swarm()
        assert simulation.oracle.state.supervisor_indices == HOST_INDICES[:2]
        yield simulation


def wait_for_steps(simulation, step_count):
    last_step = simulation.oracle.step + step_count
    simulation.wait_until(lambda: simulation.oracle.step >= last_step, lambda: f"step {last_step}")


def list_events(machine, kind):
    return [event for event in iterate_records(machine.directory / EVENTS_FILE_NAME) if event["event"] == kind]


def test_hosts_audit_their_stages_and_admit_a_restarted_worker(simulation):
    world, state = simulation.world, simulation.oracle.state
    simulation.wait_until(lambda: state.flags, lambda: "the cheater's flag")
    world.kill_machine(worker := world.workers[0], is_silent=False)
    world.start_machine(worker)
    simulation.wait_until(lambda: len(list_events(worker, "registered")) == 2, lambda: "the second registration")
    assert {event["coordinator_id"] for event in list_events(worker, "registered")} == {HOSTS[0].node_id}
    wait_for_steps(simulation, 2)


def test_crashed_host_is_replaced_and_catches_up_from_an_empty_disk(simulation):
    world, state = simulation.world, simulation.oracle.state
    world.kill_machine(host := world.machines["supervisor-0"], is_silent=True)
    wait_for_steps(simulation, 3)
    assert state.supervisor_hosts[0].node_id == HOSTS[1].node_id and HOST_INDICES[0] not in state.supervisor_indices
    host.wipe_disk()
    world.start_machine(host)
    saved_step = state.step
    simulation.wait_until(lambda: len(state.supervisor_hosts) == 2, lambda: "the host's return")
    assert list_events(host, "caught_up")[-1]["step"] >= saved_step


def test_host_that_reaches_only_a_minority_loses_its_workers(simulation):
    world, state = simulation.world, simulation.oracle.state
    leader = world.coordinators[state.leader_index]
    minority = [leader, world.machines["supervisor-0"]]
    majority = [machine for machine in world.coordinators if machine is not leader]
    world.network.partitions += [Partition(minority, majority), Partition(majority, minority)]
    wait_for_steps(simulation, 3)
    assert HOST_INDICES[0] not in state.supervisor_indices


@pytest.mark.parametrize("names", [["supervisor-0"], ["supervisor-0", "supervisor-1"]])
def test_host_that_no_worker_reaches_loses_its_stages(simulation, names):
    world, state = simulation.world, simulation.oracle.state
    hosts = [world.machines[name] for name in names]
    world.network.partitions += [Partition(hosts, world.workers), Partition(world.workers, hosts)]
    wait_for_steps(simulation, 2)
    assert len(state.supervisor_hosts) == 2 and set(state.supervisor_indices).isdisjoint(HOST_INDICES[: len(names)])


def test_leader_crash_moves_no_stage(simulation):
    world, state = simulation.world, simulation.oracle.state
    world.kill_machine(world.coordinators[state.leader_index], is_silent=True)
    wait_for_steps(simulation, 3)
    assert state.supervisor_indices == HOST_INDICES[:2]
    assert all(len(list_events(worker, "registered")) == 1 for worker in world.workers if not worker.node.cheat)


def test_new_leader_keeps_the_schedule_of_cutoffs(tmp_path):
    run = {**MINIMAL_MODEL, "stage_count": 2, "step_interval_s": 12.0, "max_window_size": 1}
    swarm = SwarmTable(replicas_per_stage=3, coordinator_count=3, supervisor_count=2)
    simulation = Simulation(SimulationSettings(scenario=Scenario(duration_s=100, run=run, swarm=swarm)), tmp_path)
    world, save_times = simulation.world, simulation.oracle.save_times
    with simulation.enter_environment():
        simulation.start_swarm()
        wait_for_steps(simulation, 1)
        world.kill_machine(world.coordinators[simulation.oracle.state.leader_index], is_silent=False)
        wait_for_steps(simulation, 2)
    assert save_times[3] - save_times[1] == pytest.approx(24.0, abs=2.0)


def test_stall_within_the_heartbeat_timeout_moves_no_role(tmp_path):
    run = {**MINIMAL_MODEL, "stage_count": 2, "step_interval_s": 2.0, "max_window_size": 1, "heartbeat_timeout_s": 15}
    swarm = SwarmTable(replicas_per_stage=3, coordinator_count=3, supervisor_count=1)
    simulation = Simulation(SimulationSettings(scenario=Scenario(duration_s=100, run=run, swarm=swarm)), tmp_path)
    world, oracle = simulation.world, simulation.oracle
    with simulation.enter_environment():
        simulation.start_swarm()
        entry_count, leader = oracle.entry_counts["RolesAssigned"], world.coordinators[oracle.state.leader_index]
        for machine in (leader, world.machines["supervisor-0"]):
            machine.process.is_frozen = True
            world.scheduler.environment.call_later(5.0, machine.process.resume)
        wait_for_steps(simulation, 2)
        assert oracle.entry_counts["RolesAssigned"] == entry_count
        world.kill_machine(leader, is_silent=True)
        wait_for_steps(simulation, 2)


def test_added_hosts_take_stages_one_at_a_time_until_the_load_is_even():
    state = RunState.create(entries.RunCreated(entries.LOG_FORMAT_VERSION, CONFIG, 1, b""))
    apply_entry(state, propose_roles(state, 0, [0], may_rebalance=False))
    apply_entry(state, entries.RunStarted())
    while entry := propose_roles(state, 0, [0], may_rebalance=True, hosts=HOSTS):
        assert sum(old != new for old, new in zip(state.supervisor_indices, entry.supervisor_indices, strict=True)) == 1
        apply_entry(state, entry)
        assert state.entry_count < 30
    stage_counts = Counter(state.supervisor_indices)
    assert stage_counts[0] == 1 and all(2 <= stage_counts[index] <= 3 for index in HOST_INDICES)


def test_stage_moves_only_after_a_commit_or_during_a_stall():
    state = RunState.create(entries.RunCreated(entries.LOG_FORMAT_VERSION, CONFIG, 1, b""))
    state.last_saved = entries.StepSaved(
        1, [], 0.0, step_interval_s=200.0, cutoff_delay_s=100.0, next_learning_rate=0.01
    )
    assert [is_rebalance_due(state, 60.0, save_age_s) for save_age_s in (10.0, 150.0, 700.0)] == [True, False, True]
    assert not is_rebalance_due(state, role_age_s=10.0, save_age_s=10.0)


def test_newer_directory_replaces_a_running_host_with_its_index():
    table, replacement = LinkTable(HOSTS[1], 6), Contact(HOSTS[0].node_id, "other", 7470)
    table.record_presence(AnnouncePresence(replacement, [], 0.0, {}), generation=2, now=0.0)
    table.record_presence(AnnouncePresence(HOSTS[0], [], 0.0, {}), generation=1, now=0.0)
    assert table.list_contacts() == {HOST_INDICES[0]: replacement}
    assert "index=0 is running at other:7470" in table.find_rejection(HOSTS[0].node_id, generation=1)
    for _ in range(7):
        table.record_poll(HOSTS[:1])
    assert table.list_contacts() == {} and not table.find_rejection(HOSTS[0].node_id, generation=1)


def test_coordinator_that_restarts_within_a_step_keeps_its_cutoff(tmp_path):
    run = {**MINIMAL_MODEL, "stage_count": 2, "step_interval_s": 12.0, "max_window_size": 1}
    scenario = Scenario(duration_s=100, run=run, swarm=SwarmTable(replicas_per_stage=3))
    simulation = Simulation(SimulationSettings(scenario=scenario), tmp_path)
    with simulation.enter_environment():
        simulation.start_swarm()
        simulation.world.kill_machine(coordinator := simulation.world.coordinators[0], is_silent=False)
        simulation.world.start_machine(coordinator)
        wait_for_steps(simulation, 1)
    assert simulation.oracle.save_times[1] - simulation.oracle.save_times[0] >= 12.0
