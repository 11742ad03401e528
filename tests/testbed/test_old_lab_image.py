"""If every disk of the lab is an old image, the workers' receipts keep a step from getting two contents."""

import shutil

import pytest

from swarmpipe.protocol.log_position import DivergedLogError
from swarmpipe.protocol.save_receipt import SaveReceipt
from swarmpipe.testbed.simulation.run import SimulationError
from swarmpipe.worker.receipt_file import ReceiptFile
from tests.testbed.test_lagging_log_cases import start_simulation, wait_for_steps


def restart_machines(world, machines, change_disks):
    for machine in machines:
        world.kill_machine(machine, is_silent=False)
    change_disks()
    for machine in machines:
        world.start_machine(machine)


def test_lab_with_old_images_stops_before_it_saves_a_step_again(tmp_path):
    with pytest.raises(SimulationError) as error, start_simulation(tmp_path / "run") as simulation:
        world, lab_directory = simulation.world, tmp_path / "run/lab"
        shutil.copytree(lab_directory, tmp_path / "image")
        entry_count = len(world.log.entries)
        wait_for_steps(simulation, 3)

        def restore_images():
            shutil.rmtree(lab_directory)
            (tmp_path / "image").rename(lab_directory)
            del world.log.entries[entry_count:]
            world.log.listeners.clear()

        restart_machines(world, list(world.machines.values()), restore_images)
        world.scheduler.run_until(world.scheduler.now + 60)
    assert isinstance(error.value.__cause__, DivergedLogError) and "a worker has proof" in str(error.value)
    assert not any(b"StepSaved" in entry for entry in world.log.entries[entry_count:])


def test_forged_receipt_stops_nothing(tmp_path):
    with start_simulation(tmp_path) as simulation:
        simulation.oracle.listeners.remove(simulation.boundary.check_entry)  # it expects no restart
        worker, forgery = simulation.world.workers[0], SaveReceipt(1000, bytes(32), bytes(32))
        restart_machines(simulation.world, [worker], lambda: ReceiptFile(worker.directory).store_receipt(forgery))
        wait_for_steps(simulation, 3)
        assert ReceiptFile(worker.directory).receipt.step < forgery.step
