"""Production workers on emulated GPUs in a simulated swarm, whose oracles fail if an honest node loses anything."""

import contextlib

import pytest

from swarmpipe.model.gpu.driver import Device
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.history import iterate_records
from swarmpipe.testbed.scenario import Profile, Scenario, SwarmTable
from swarmpipe.testbed.simulation.run import Simulation, SimulationError
from swarmpipe.testbed.simulation.settings import LONG_PASSES, MINIMAL_MODEL, SimulationSettings
from tests.gpu.emulation import corrupt_products, set_emulator_value

RUN = {"stage_count": 2, "step_interval_s": 4.0, "audit_rate": 1.0, "arithmetic": "int8", "max_window_size": 1}


def wait_for_steps(simulation, step_count):
    step = simulation.oracle.step + step_count
    simulation.wait_until(lambda: simulation.oracle.step >= step, lambda: f"step {step}")


def list_events(machine, name):
    return [record for record in iterate_records(machine.directory / EVENTS_FILE_NAME) if record["event"] == name]


@contextlib.contextmanager
def start_swarm(directory, values):
    """Yield the simulation and the one worker with a GPU, which has saved work."""
    profiles = [Profile(fraction=1 / 8, kernels="cuda"), Profile(fraction=7 / 8)]
    swarm = SwarmTable(replicas_per_stage=4)
    scenario = Scenario(duration_s=300, run=MINIMAL_MODEL | RUN | values, swarm=swarm, profiles=profiles)
    simulation = Simulation(SimulationSettings(scenario=scenario), directory)
    with simulation.enter_environment():
        simulation.start_swarm()
        (machine,) = [item for item in simulation.world.workers if item.node.kernels == "cuda"]
        wait_for_steps(simulation, 2)
        simulation.wait_until(lambda: machine.worker.replica.trainer.hops, lambda: "a hop on the GPU")
        assert list_events(machine, "gpu_ready") and list_events(machine, "update_lodged")
        yield simulation, machine


@pytest.mark.parametrize("values", [{}, LONG_PASSES], ids=["short", "long"])
def test_worker_whose_card_becomes_faulty_says_so_and_earns_on_the_cpu(tmp_path, emulated_driver, values):
    with start_swarm(tmp_path, values) as (simulation, machine):
        corrupt_products(machine.worker.replica.context.card.device)
        simulation.wait_until(lambda: list_events(machine, "gpu_failed"), lambda: "the mismatch")
        wait_for_steps(simulation, 2)
        fault_time = simulation.world.scheduler.now
        wait_for_steps(simulation, 3)
        assert machine.name not in simulation.boundary.list_idle_names(fault_time)
        assert not simulation.oracle.state.flags
        assert "wrong bits" in (detail := machine.worker.get_progress().detail) and "now uses the CPU" in detail


def test_paused_or_ended_worker_gives_the_card_back(tmp_path, emulated_driver):
    free_bytes = (observer := Device("cuda")).measure_free_bytes()
    with start_swarm(tmp_path, LONG_PASSES) as (simulation, machine):
        worker, card = machine.worker, machine.worker.replica.context.card
        used_bytes, call_soon = card.device.count_used_bytes(), machine.process.call_soon
        call_soon(worker.set_paused, True)
        simulation.wait_until(lambda: not card.trainer, lambda: "the pause")
        wait_for_steps(simulation, 2)
        assert card.device.count_used_bytes() < used_bytes / 2 and not list_events(machine, "hop_dropped")
        call_soon(worker.set_paused, False)
        simulation.wait_until(lambda: card.trainer and worker.replica.trainer.hops, lambda: "a hop on the GPU")
        call_soon(worker.leave, True)
        simulation.wait_until(lambda: list_events(machine, "left") and card.device.failure, lambda: "the departure")
        assert observer.measure_free_bytes() == free_bytes and not list_events(machine, "gpu_failed")
        assert not simulation.oracle.state.flags


def test_failed_allocation_drains_the_worker_with_its_cause(tmp_path, emulated_driver):
    with pytest.raises(SimulationError) as error, start_swarm(tmp_path, LONG_PASSES) as (simulation, machine):
        with set_emulator_value("emulated_memory_bytes", 0):
            simulation.wait_until(lambda: list_events(machine, "gpu_failed"), lambda: "the failed allocation")
        assert machine.worker.get_progress().condition == "draining"
        wait_for_steps(simulation, 20)
    assert isinstance(error.value.__cause__, UserError), error.value
    assert "out of memory" in str(error.value) and "--device cpu" in str(error.value)
    assert list_events(machine, "left") and not simulation.oracle.state.flags
    assert not machine.worker.get_progress().open_audit_count
