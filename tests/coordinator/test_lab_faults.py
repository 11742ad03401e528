"""Broken links, slow disks and wrong clocks inside the lab, with production processes in virtual time."""

import contextlib

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.leader.reachability import ReachabilityMonitor
from swarmpipe.operations.client import AdminClient
from swarmpipe.operations.live_archive import open_live_archive
from swarmpipe.operations.runs import locate_run
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog import entries
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus
from swarmpipe.runlog.state import RunState
from swarmpipe.testbed.scenario import Event, Scenario, SwarmTable
from swarmpipe.testbed.simulation.environment import START_UNIX_TIME
from swarmpipe.testbed.simulation.network import SimulatedEndpoint
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings

DAY_S = 86400.0


@pytest.fixture
def start_simulation(tmp_path):
    def start(coordinator_count=3, replica_count=3, **values):
        run = {**MINIMAL_MODEL, "stage_count": 2, "step_interval_s": 2.0, "max_window_size": 1, **values}
        swarm = SwarmTable(replicas_per_stage=replica_count, coordinator_count=coordinator_count)
        # With fault_interval_s, the oracles expect faults. No test starts the random ones.
        settings = SimulationSettings(scenario=Scenario(duration_s=1000, run=run, swarm=swarm), fault_interval_s=1.0)
        simulation = Simulation(settings, tmp_path)
        stack.enter_context(simulation.enter_environment())
        simulation.start_swarm()
        return simulation

    with contextlib.ExitStack() as stack:
        yield start


def wait_for_tokens(simulation, timeout_s):
    """Wait until every stage has saved work that began after this call."""
    state = simulation.oracle.state
    step = state.step + state.config.pipeline.max_staleness + 1
    simulation.wait_until(lambda: state.step >= step, lambda: f"step {step}", timeout_s)
    token_count = state.token_count
    simulation.wait_until(lambda: state.token_count > token_count, lambda: "saved tokens", 10.0)


def run_command(simulation, entry):
    task = simulation.faults.start_command(entry)
    simulation.wait_until(task.done, lambda: f"the reply to {entry}", 60.0)
    return task.result()


@pytest.mark.parametrize(
    ("first", "second", "direction"), [(0, 1, "both"), (0, 1, "inbound"), (0, 1, "outbound"), (1, 2, "both")]
)
def test_one_broken_link_between_coordinators_does_not_stop_saving(start_simulation, first, second, direction):
    simulation = start_simulation()
    state, coordinators = simulation.oracle.state, simulation.world.coordinators
    assert (state.leader_index, state.supervisor_indices) == (0, [1, 2])
    simulation.faults.cut_links([coordinators[first]], [coordinators[second]], direction)
    wait_for_tokens(simulation, 20.0)
    assert not {first, second} <= {state.leader_index, *state.supervisor_indices}


@pytest.mark.parametrize("index", [0, 1])
def test_coordinator_whose_archive_blocks_gets_no_role(start_simulation, index):
    simulation = start_simulation()
    state = simulation.oracle.state
    simulation.faults.set_condition(simulation.world.coordinators[index], Event(action="slow_disk", delay_s=500.0))
    for _ in range(6):
        wait_for_tokens(simulation, 30.0)
        assert index not in (state.leader_index, *state.supervisor_indices)


def test_crashed_leader_is_replaced_before_a_busy_one_would_be(start_simulation):
    simulation = start_simulation(heartbeat_timeout_s=15.0)
    state = simulation.oracle.state
    simulation.world.kill_machine(simulation.world.coordinators[0], is_silent=False)
    simulation.wait_until(lambda: state.leader_index == 1, lambda: "a new leader", 4.0)


def test_leader_that_reaches_the_log_but_no_other_coordinator_hands_over(start_simulation, monkeypatch):
    simulation = start_simulation()
    leader, *others = simulation.world.coordinators
    monkeypatch.setattr(simulation.world.log, "has_quorum", lambda machine: True)  # etcd has its own ports
    simulation.faults.cut_links([leader], others)
    wait_for_tokens(simulation, 20.0)
    assert simulation.oracle.state.leader_index == 1


@pytest.mark.parametrize(("direction", "is_restarted"), [("both", False), ("inbound", False), ("both", True)])
def test_stage_moves_to_the_only_coordinator_that_three_of_its_hosts_reach(start_simulation, direction, is_restarted):
    simulation = start_simulation()
    world = simulation.world
    worker = next(machine for machine in world.workers if machine.node.stage_index == 0)
    simulation.faults.cut_links([worker], world.coordinators[:2], direction)
    if is_restarted:
        world.kill_machine(worker, is_silent=True)
        world.start_machine(worker)
    wait_for_tokens(simulation, 60.0)
    assert simulation.oracle.state.supervisor_indices == [2, 2]


def test_leader_learns_of_stranded_workers_although_it_does_not_hear_one_coordinator(start_simulation):
    simulation = start_simulation()
    world = simulation.world
    simulation.faults.cut_links(world.coordinators[:1], [world.coordinators[2], *world.workers])
    wait_for_tokens(simulation, 60.0)
    assert simulation.oracle.state.supervisor_indices == [1, 1]


@pytest.mark.parametrize("fault", ["slow_disk", "lost_reply", "crash", "freeze"])
def test_rollback_command_is_committed_once(start_simulation, fault):
    simulation = start_simulation()
    world, oracle = simulation.world, simulation.oracle
    simulation.wait_until(lambda: oracle.step >= 1, lambda: "step 1")
    if fault == "slow_disk":
        simulation.faults.set_condition(world.coordinators[0], Event(action="slow_disk", delay_s=4.0))
    elif fault == "lost_reply":
        world.phase_actions["ListSteps"] = lambda machine: setattr(world.log, "is_next_reply_lost", True)
    else:
        world.phase_actions["RollbackRequested committed"] = simulation.faults.actions[f"{fault}_leader"]
    assert run_command(simulation, entries.RollbackRequested(0)) == ""
    simulation.wait_until(lambda: oracle.state.rollbacks, lambda: "the rollback")
    assert oracle.entry_counts["RollbackRequested"] == 1 and oracle.state.rollback is None


def test_later_command_is_not_mistaken_for_an_earlier_equal_one(start_simulation):
    simulation = start_simulation(coordinator_count=1)
    for is_paused in (True, False, True):
        assert run_command(simulation, entries.PauseChanged(is_paused)) == ""
        assert simulation.oracle.state.is_paused == is_paused


def test_rollback_waits_for_a_referee(start_simulation):
    simulation = start_simulation(coordinator_count=1)
    world, oracle = simulation.world, simulation.oracle
    simulation.wait_until(lambda: oracle.step >= 1, lambda: "step 1")
    world.kill_machine(world.referees[0], is_silent=False)
    assert run_command(simulation, entries.RollbackRequested(0)) == ""
    world.scheduler.run_until(world.scheduler.now + 30)
    assert not oracle.state.rollbacks
    world.start_machine(world.referees[0])
    simulation.wait_until(lambda: oracle.state.rollbacks, lambda: "the rollback")


def test_run_finishes_although_neither_operator_nor_referee_reaches_the_leader(start_simulation):
    simulation = start_simulation()
    world = simulation.world
    simulation.faults.cut_links([world.scheduler.environment.machine, *world.referees], world.coordinators[:1])
    assert run_command(simulation, entries.FinishRequested()) == ""
    simulation.wait_until(lambda: simulation.oracle.state.phase == "finished", lambda: "the end of the run")


def test_clock_before_step_0_does_not_delay_an_urgent_move(start_simulation):
    simulation = start_simulation(coordinator_count=1, replica_count=[4, 3], rebalance_after_s=0.0)
    world = simulation.world
    simulation.faults.set_condition(world.coordinators[0], Event(action="clock_skew", offset_s=-DAY_S))
    world.kill_machine(next(machine for machine in world.workers if machine.node.stage_index == 1), is_silent=False)
    simulation.wait_until(lambda: simulation.oracle.entry_counts["NodesMoved"], lambda: "a move")


@pytest.mark.parametrize("offset_s", [-60 * DAY_S, 60 * DAY_S])
def test_wrong_clock_of_the_leader_does_not_reach_the_log(start_simulation, offset_s):
    simulation = start_simulation()
    oracle = simulation.oracle
    simulation.faults.set_condition(simulation.world.coordinators[0], Event(action="clock_skew", offset_s=offset_s))
    simulation.wait_until(lambda: oracle.step >= 1, lambda: "step 1")
    assert oracle.state.last_saved.unix_time == pytest.approx(START_UNIX_TIME + oracle.save_times[-1], abs=1.0)


def test_log_is_not_read_through_a_coordinator_without_a_quorum(start_simulation):
    simulation = start_simulation()
    world = simulation.world
    location, (isolated, *majority) = locate_run(str(world.directory)), world.coordinators
    simulation.faults.cut_links([isolated, world.scheduler.environment.machine], majority)

    async def copy_log():
        endpoint = SimulatedEndpoint(world.network, location.live.admin.credentials)
        await open_live_archive(location.live, AdminClient(endpoint, location.live.coordinators), False)

    task = world.scheduler.environment.create_task(copy_log())
    simulation.wait_until(task.done, lambda: "the end of the command")
    assert "has a quorum, so its log may be out of date" in str(task.exception())


def test_workers_that_only_pretend_to_be_stranded_move_no_stage_that_saves():
    state = RunState.create(
        entries.RunCreated(entries.LOG_FORMAT_VERSION, create_config({"model": "tiny", "stage_count": 2}), 1, b"")
    )
    state.supervisor_indices = [1, 2]
    replicas = [ReplicaStatus(Contact(100 + index, "", 0), f"host-{index}", 0, 1.0, "working") for index in range(4)]
    monitor = ReachabilityMonitor(state, {0: StageStatus(0, replicas, "a round was repeated", 0.0, 0.0)})
    for now in (0.0, 10.0):
        monitor.record_redirects({200: 0}, now)
    assert monitor.find_failures(10.0, is_save_overdue=True) == []
    for now in (10.0, 20.0):
        monitor.record_redirects({201: 0}, now)
    assert monitor.find_failures(20.0, is_save_overdue=False) == []
    assert monitor.find_failures(20.0, is_save_overdue=True) == [(0, 1)]


def test_leader_whose_archive_blocks_during_a_proposal_is_replaced(start_simulation):
    simulation = start_simulation()
    state, event = simulation.oracle.state, Event(action="slow_disk", delay_s=500.0)
    leader_index = state.leader_index
    simulation.world.phase_actions["step_proposed"] = lambda machine: simulation.faults.set_condition(machine, event)
    wait_for_tokens(simulation, 30.0)
    assert leader_index not in (state.leader_index, *state.supervisor_indices)
