"""Faults that the seeded search has found, each reproduced without the chance that it needed."""

import asyncio
import itertools

import msgspec
import pytest

from swarmpipe.protocol.audit_messages import AuditAssignment, UpdateTask
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.referee_messages import RefereeStarted
from swarmpipe.runlog.entries import FinishRequested, RollbackRequested
from swarmpipe.runlog.messages import LeaseBatches
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.history import iterate_records
from swarmpipe.testbed.node.conditions import Fault
from swarmpipe.testbed.plan import REFEREE_NAME
from swarmpipe.testbed.scenario import CheaterGroup, Event, Scenario, SwarmTable
from swarmpipe.testbed.simulation import log
from swarmpipe.testbed.simulation.network import Partition
from swarmpipe.testbed.simulation.nodes import operate_run
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings
from tests.testbed.trust_cases import remove_peers, suspend_checks


@pytest.fixture
def simulation(tmp_path):
    run = {**MINIMAL_MODEL, "stage_count": 2, "step_interval_s": 2.0, "max_window_size": 1}
    scenario = Scenario(duration_s=100, run=run, swarm=SwarmTable(replicas_per_stage=3))
    simulation = Simulation(SimulationSettings(scenario=scenario), tmp_path)
    with simulation.enter_environment():
        simulation.start_swarm()
        yield simulation


def wait_for_task(simulation, task):
    simulation.wait_until(task.done, lambda: "the task")
    return task.result()


def test_restarted_worker_serves_evidence_before_its_welcome(simulation):
    world, killed = simulation.world, []

    def restart_without_welcome(machine):
        killed.append(machine)
        world.kill_machine(machine, is_silent=False)
        cut = Partition(world.coordinators, [machine])
        world.phase_actions["Register"] = lambda coordinator: world.network.partitions.append(cut)
        world.start_machine(machine)

    world.phase_actions["update_lodged"] = restart_without_welcome
    simulation.wait_until(lambda: world.network.partitions, lambda: "the restart")
    worker, referee = killed[0].worker.endpoint, world.machines[REFEREE_NAME]
    events = iterate_records(killed[0].directory / EVENTS_FILE_NAME)
    update_id = next(bytes.fromhex(event["update_id"]) for event in events if event["event"] == "update_lodged")
    address = next(address for address, endpoint in world.network.listeners.items() if endpoint is worker)
    connection = world.network.endpoints[referee][0].dial_address(*address)
    call = referee.process.create_task(connection.call(FetchChunks(update_id, 0, 1, False), Chunks, 5.0))
    assert len(wait_for_task(simulation, call).chunks) == 1
    assert killed[0].worker.replica is None


def test_workers_that_start_on_full_disks_answer_their_audits(simulation):
    world, state = simulation.world, simulation.oracle.state
    simulation.oracle.listeners.remove(simulation.boundary.check_entry)  # it expects no penalty without faults

    def apply_conditions():
        for machine in world.workers:
            machine.injector.apply_conditions(world.conditions)

    def restart_on_full_disks(coordinator):
        world.conditions.faults[0] = Fault(Event(action="fill_disk"), {machine.name for machine in world.workers})
        apply_conditions()
        for machine in world.workers:
            world.kill_machine(machine, is_silent=False)
            world.start_machine(machine)

    def has_passed():
        events = iterate_records(world.coordinators[0].directory / EVENTS_FILE_NAME)
        return any({"task": "UpdateTask", "outcome": "passed"}.items() <= event.items() for event in events)

    world.phase_actions["SubmitUpdate"] = restart_on_full_disks
    simulation.wait_until(has_passed, lambda: "a pass")
    del world.conditions.faults[0]
    apply_conditions()
    simulation.wait_until(lambda: state.step >= 1, lambda: "step 1")
    assert not any(state.ledger.get_credit(node_id).void for node_id in state.nodes)


def test_rollback_to_a_step_that_is_being_saved_is_refused(simulation, monkeypatch):
    monkeypatch.setattr(log, "LATENCY_S", (0.5, 0.5))  # the request arrives during the commit
    world, requests = simulation.world, []
    environment = world.scheduler.environment

    async def request_rollback():
        await asyncio.sleep(0.05)
        monkeypatch.undo()  # the command's reads of the log overtake the commit
        return await operate_run(world, RollbackRequested(1))

    world.phase_actions["step_proposed"] = lambda machine: requests.append(environment.create_task(request_rollback()))
    simulation.wait_until(lambda: requests, lambda: "step 1")
    assert "step 1 is not saved" in wait_for_task(simulation, requests[0])
    simulation.wait_until(lambda: simulation.oracle.step >= 2, lambda: "step 2")


def test_nothing_is_leased_after_training_has_ended(simulation):
    world = simulation.world
    wait_for_task(simulation, world.scheduler.environment.create_task(operate_run(world, FinishRequested())))
    simulation.wait_until(lambda: simulation.oracle.state.has_training_ended, lambda: "the end of training")
    (leader,) = world.coordinators
    lease_batches = world.network.endpoints[leader][0].registrations["LeaseBatches"][1]
    with pytest.raises(UnavailableError, match="training ended"):
        wait_for_task(simulation, leader.process.create_task(lease_batches(None, LeaseBatches(1))))


def test_repeated_offenses_do_not_prolong_the_settlement(simulation):
    world, oracle, offender = simulation.world, simulation.oracle, simulation.world.workers[-1]

    async def send_invalid_messages():
        while True:
            offender.worker.session.send(RefereeStarted())
            await asyncio.sleep(0.1)

    simulation.wait_until(lambda: oracle.step >= 1, lambda: "step 1")
    world.scheduler.environment.create_task(operate_run(world, FinishRequested()))
    simulation.wait_until(lambda: oracle.entry_counts["TrainingEnded"], lambda: "the end of training")
    offender.node = msgspec.structs.replace(offender.node, cheat=CheaterGroup(strategy="mutate_messages"))
    offender.process.create_task(send_invalid_messages())
    simulation.wait_until(lambda: oracle.entry_counts["RunFinished"], lambda: "the end of the run")


def test_penalties_and_samples_reach_the_log_while_no_step_is_saved(simulation):
    """A supervisor's state is soft, so only what is in the log survives its failure."""
    world, state, offender = simulation.world, simulation.oracle.state, simulation.world.workers[0]
    simulation.oracle.listeners.remove(simulation.boundary.check_entry)  # it expects no penalty without faults
    world.kill_machine(world.machines[REFEREE_NAME], is_silent=False)
    offender.node = msgspec.structs.replace(offender.node, cheat=CheaterGroup(strategy="mutate_messages"))
    peers = [machine for machine in world.workers if machine.node.stage_index == 0]
    world.network.partitions += [Partition([a], [b]) for a, b in itertools.permutations(peers, 2)]

    async def send_invalid_message():
        offender.worker.session.send(RefereeStarted())

    offender.process.create_task(send_invalid_message())
    simulation.wait_until(lambda: state.penalties.nodes and state.ledger.audited_ids, lambda: "the outcomes")
    assert state.step == 0


def test_tasks_are_repeated_when_the_connection_to_the_referee_is_reset(simulation):
    world, task_ids = simulation.world, []
    (endpoint,) = world.network.endpoints[world.machines[REFEREE_NAME]]

    def lose_assignment(connection, assignment):
        if not isinstance(assignment.task, UpdateTask):
            return
        task_ids.append(assignment.task_id)
        if len(task_ids) == 1:
            connection.close()

    endpoint.register(AuditAssignment, lose_assignment, ["coordinator"])
    with remove_peers():
        simulation.wait_until(lambda: task_ids, lambda: "a task")
        world.scheduler.run_until(world.scheduler.now + 1)
    assert task_ids.count(task_ids[0]) == 3  # after the reset, and again when the referee answers a poll


def test_moved_worker_serves_the_steps_of_its_open_audits_until_they_are_closed(tmp_path):
    run = {**MINIMAL_MODEL, "stage_count": 2, "step_interval_s": 2.0, "max_window_size": 1}
    run |= {"audit_rate": 1.0, "rebalance_after_s": 0.0}
    scenario = Scenario(duration_s=100, run=run, swarm=SwarmTable(replicas_per_stage=[4, 3]))
    simulation = Simulation(SimulationSettings(scenario=scenario), tmp_path)
    world, oracle = simulation.world, simulation.oracle
    with simulation.enter_environment():
        simulation.start_swarm()
        nodes = oracle.state.nodes
        with suspend_checks():
            request = FetchChunks(oracle.state.stages[0].history[0].weights_root, 0, 1, False)  # of step 0
            simulation.wait_until(lambda: oracle.step >= 1, lambda: "step 1")
            first_ids = {node_id for node_id, node in nodes.items() if node.stage_index == 0}
            world.kill_machine(next(machine for machine in world.workers if machine.node.stage_index == 1), False)
            simulation.wait_until(lambda: oracle.entry_counts["NodesMoved"], lambda: "a move")
            (mover_id,) = (node_id for node_id in first_ids if nodes[node_id].stage_index == 1)
            mover, last_step = world.machines[nodes[mover_id].account], oracle.step + 4
            simulation.wait_until(lambda: oracle.step >= last_step, lambda: f"step {last_step}")
            assert any(mover.worker.replica.read_stored_chunks(request).chunks)
        simulation.wait_until(lambda: not (mover.directory / "stage-0").exists(), lambda: "the removal of stage 0")
        assert oracle.state.ledger.get_credit(mover_id).void == 0


def test_conviction_reaches_the_log_after_a_crash_of_the_whole_lab(tmp_path, monkeypatch):
    run = {**MINIMAL_MODEL, "stage_count": 2, "step_interval_s": 2.0, "max_window_size": 1, "audit_rate": 1.0}
    cheaters = [CheaterGroup(strategy="random_update", stage=0)]
    scenario = Scenario(duration_s=100, run=run, swarm=SwarmTable(replicas_per_stage=[4, 3]), cheaters=cheaters)
    simulation = Simulation(SimulationSettings(scenario=scenario, fault_interval_s=1.0), tmp_path)
    world, flags = simulation.world, []

    async def lose_flag(_, flag):
        flags.append(flag)
        await asyncio.Future()

    with simulation.enter_environment():
        with monkeypatch.context() as patch:
            patch.setattr("swarmpipe.referee.convictions.ConvictionStore.commit_flag", lose_flag)
            simulation.start_swarm()
            simulation.wait_until(lambda: flags, lambda: "a conviction")
        state, lab_machines = simulation.oracle.state, [*world.coordinators, *world.referees]
        for machine in (world.machines[state.nodes[flags[0].node_id].account], *lab_machines):
            world.kill_machine(machine, is_silent=False)  # Without the cheater, no check can convict it again.
        for machine in lab_machines:
            world.start_machine(machine)
        simulation.wait_until(lambda: flags[0].node_id in state.flags, lambda: "the flag", 30.0)
        assert state.flags[flags[0].node_id] == flags[0]
