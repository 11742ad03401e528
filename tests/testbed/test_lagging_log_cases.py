"""A process whose log lags, or a request that arrives late, must not contradict the log."""

import contextlib

from swarmpipe.checker.findings import Findings
from swarmpipe.checker.mapping_rules import MappingRules
from swarmpipe.data.mix_records import DatasetRecord
from swarmpipe.runlog import entries
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.scenario import Scenario, SwarmTable
from swarmpipe.testbed.simulation.log import ModelLogClient
from swarmpipe.testbed.simulation.network import Partition
from swarmpipe.testbed.simulation.nodes import operate_run
from swarmpipe.testbed.simulation.run import Simulation
from swarmpipe.testbed.simulation.settings import MINIMAL_MODEL, SimulationSettings
from tests.testbed.test_simulated_faults import wait_for_task


@contextlib.contextmanager
def start_simulation(directory, run=None, **swarm):
    run = {**MINIMAL_MODEL, "stage_count": 2, "step_interval_s": 2.0, "max_window_size": 1, **(run or {})}
    scenario = Scenario(duration_s=100, run=run, swarm=SwarmTable(replicas_per_stage=3, **swarm))
    simulation = Simulation(SimulationSettings(scenario=scenario), directory)
    with simulation.enter_environment():
        simulation.start_swarm()
        wait_for_steps(simulation, 1)
        yield simulation


def wait_for_steps(simulation, step_count):
    step = simulation.oracle.step + step_count
    simulation.wait_until(lambda: simulation.oracle.step >= step, lambda: f"step {step}")


def submit_entry(simulation, entry):
    world = simulation.world
    return wait_for_task(simulation, world.scheduler.environment.create_task(operate_run(world, entry)))


def list_mapping_violations(log_entries):
    rules = MappingRules(log_entries[0], findings := Findings())
    for entry in log_entries[1:]:
        rules.check_entry(entry, changes_shape=False)
    return findings.list_violations()


def test_supervisor_issues_no_batch_of_a_mix_that_it_has_not_applied(tmp_path, monkeypatch):
    monkeypatch.setattr("swarmpipe.coordinator.supervisor.leases.MIN_POOL_SIZE", 2)
    with start_simulation(
        tmp_path, {"heartbeat_timeout_s": 15, "step_interval_s": 10.0}, coordinator_count=3
    ) as simulation:
        world, state, read = simulation.world, simulation.oracle.state, ModelLogClient.read
        lagging = world.coordinators[state.supervisor_indices[0]]
        assert lagging is not world.coordinators[state.leader_index]
        wait_for_steps(simulation, 1)

        async def fail_lagging_read(log, *arguments):
            if world.scheduler.current.machine is lagging:
                raise UnavailableError("the disk is full")
            return await read(log, *arguments)

        with monkeypatch.context() as patch:
            patch.setattr(ModelLogClient, "read", fail_lagging_read)
            assert not submit_entry(
                simulation, entries.SettingsChanged({}, [DatasetRecord("", state.dataset_digest, 2.0)])
            )
            first_batch_id = state.data_phases[-1].first_batch_id
            simulation.wait_until(lambda: state.batches.next_batch_id > first_batch_id, lambda: "a lease")
            world.scheduler.run_until(world.scheduler.now + 3)
        wait_for_steps(simulation, 1)
    log_entries = list(map(decode_entry, world.log.entries))
    leases = [entry for entry in log_entries if isinstance(entry, entries.BatchesLeased)]
    assert max(batch_id for lease in leases for batch_id in lease.max_issued_ids.values()) >= first_batch_id
    assert list_mapping_violations(log_entries) == []


def test_check_finds_a_batch_that_was_issued_without_its_mix():
    def create_log(known_count, batch_id):
        change = entries.SettingsChanged({}, [DatasetRecord("", b"", 1.0)])
        leases = [entries.BatchesLeased([0, 1], b""), entries.BatchesLeased([2, 3], b"")]
        creation = entries.RunCreated(entries.LOG_FORMAT_VERSION, None, 4, b"")
        return [creation, leases[0], change, leases[1], entries.BatchesLeased([4], b"", {known_count: batch_id})]

    assert list_mapping_violations(create_log(2, 1)) == list_mapping_violations(create_log(3, 2)) == []
    assert "batch 2 was issued without entry 2" in list_mapping_violations(create_log(2, 2))[0]


def test_delayed_attempt_of_a_refused_command_has_no_effect(tmp_path):
    with start_simulation(tmp_path) as simulation:
        (leader,), delayed = simulation.world.coordinators, []
        registrations = simulation.world.network.endpoints[leader][0].registrations
        message_type, handle_operation, *options = registration = registrations["Operate"]

        def delay_attempt(*arguments):
            delayed.append(arguments)
            registrations["Operate"] = registration
            raise UnavailableError("the attempt waits in a connection")

        registrations["Operate"] = (message_type, delay_attempt, *options)
        rejection = submit_entry(simulation, entries.RollbackRequested(simulation.oracle.step + 2))
        assert "is not saved" in rejection
        wait_for_steps(simulation, 4)
        assert (
            wait_for_task(simulation, leader.process.create_task(handle_operation(*delayed[0]))).rejection == rejection
        )
        assert submit_entry(simulation, entries.RollbackCancelled()) == "no rollback is in progress"
    assert (simulation.oracle.entry_counts["RollbackRequested"], simulation.oracle.entry_counts["CommandRefused"]) == (
        0,
        2,
    )


def submit_with_delayed_copy(simulation, entry):
    """Return the rejection of the first attempt, and a function that delivers a copy and returns its rejection."""
    (leader,), attempts = simulation.world.coordinators, []
    registrations = simulation.world.network.endpoints[leader][0].registrations
    message_type, handle_operation, *options = registration = registrations["Operate"]

    def record_attempt(*arguments):
        attempts.append(arguments)
        return handle_operation(*arguments)

    registrations["Operate"] = (message_type, record_attempt, *options)
    rejection, registrations["Operate"] = submit_entry(simulation, entry), registration
    return (
        rejection,
        lambda: wait_for_task(simulation, leader.process.create_task(handle_operation(*attempts[0]))).rejection,
    )


def test_copy_of_any_decided_command_has_no_later_effect(tmp_path):
    """Copies arrive in reverse order, twice, and in states in which a new command would have another result."""
    with start_simulation(tmp_path) as simulation:
        wait_for_steps(simulation, 2)
        state, workers = simulation.oracle.state, simulation.world.workers
        restore_links = simulation.faults.cut_links(workers, simulation.world.coordinators)  # The rollback then waits.
        commands = [entries.RollbackCancelled(), entries.RollbackRequested(state.step + 2)]
        commands += [entries.BenchmarksMeasured(state.step + 2, {"task": 1.0}), entries.LearningRateChanged(0.9)]
        commands += [entries.RollbackRequested(1), entries.RollbackRequested(1), entries.FinishRequested()]
        commands += [entries.PauseChanged(True), entries.PauseChanged(False)]
        decisions = [submit_with_delayed_copy(simulation, command) for command in commands]
        assert [bool(rejection) for rejection, _ in decisions] == [True] * 4 + [False, False, True, False, False]
        counts, names = simulation.oracle.entry_counts, {type(command).__name__ for command in commands}
        expected_counts = {name: counts[name] for name in names}
        for step_count in (0, 4):
            wait_for_steps(simulation, step_count)
            assert [deliver() for _, deliver in reversed(decisions)] == [item for item, _ in reversed(decisions)]
            if not step_count:
                restore_links()
        assert {name: counts[name] for name in names} == expected_counts and len(state.rollbacks) == 1


def test_referee_that_hears_only_an_isolated_coordinator_is_taken_over(tmp_path):
    with start_simulation(tmp_path, coordinator_count=3, referee_count=2) as simulation:
        world, state = simulation.world, simulation.oracle.state
        minority, majority = [world.coordinators[0], world.referees[0]], world.coordinators[1:]
        world.network.partitions += [Partition(minority, majority), Partition(majority, minority)]
        wait_for_steps(simulation, 2)
        step = state.step
        simulation.wait_until(lambda: state.evaluated_step >= step, lambda: "a held-out loss", 60.0)


def test_command_above_the_size_limit_is_refused(tmp_path):
    with start_simulation(tmp_path) as simulation:
        invites = [entries.InviteRecord(index.to_bytes(32), "ada", 1) for index in range(30_000)]
        assert "above the limit" in submit_entry(simulation, entries.InvitesImported(invites))
        wait_for_steps(simulation, 1)


def test_majority_of_the_coordinators_restarts_without_a_referee(tmp_path):
    with start_simulation(tmp_path, coordinator_count=3) as simulation:
        world = simulation.world
        for machine in (*world.coordinators, *world.referees):
            world.kill_machine(machine, is_silent=False)
        for machine in world.coordinators[:2]:
            world.start_machine(machine)
        submit_entry(simulation, entries.LearningRateChanged(simulation.oracle.state.base_learning_rate / 2))
        world.start_machine(world.referees[0])
        wait_for_steps(simulation, 2)


def test_coordinator_of_a_finished_run_restarts_without_a_referee(tmp_path):
    with start_simulation(tmp_path) as simulation:
        world, state, (coordinator,) = simulation.world, simulation.oracle.state, simulation.world.coordinators
        submit_entry(simulation, entries.FinishRequested())
        simulation.wait_until(lambda: state.phase == "finished", lambda: "the finish")
        world.scheduler.run_until(world.scheduler.now + 1)
        for machine in (coordinator, *world.referees):
            world.kill_machine(machine, is_silent=False)
        world.start_machine(coordinator)
        simulation.wait_until(lambda: coordinator.event_counts["caught_up"] == 2, lambda: "the restart")
