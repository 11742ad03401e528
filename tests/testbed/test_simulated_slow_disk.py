"""A simulated slow_disk fault delays the fsyncs that start while it lasts, as the fault of a real process does."""

import random

import pytest

from swarmpipe.testbed.simulation.scheduler import Machine, Process, Scheduler
from swarmpipe.testbed.simulation.search import create_pool, try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings


@pytest.mark.parametrize(("fault_duration_s", "expected_s"), [(1.0, 4.0), (5.0, 8.0), (100.0, 12.0)])
def test_each_fsync_has_the_delay_at_its_start(fault_duration_s, expected_s):
    scheduler, machine, end_times = Scheduler(random.Random(0), 1.0), Machine("worker"), []

    def sync_files():
        machine.slow_sync_count += 3

    machine.sync_delay_s = 4.0
    future = Process(scheduler, machine).run_in_executor(None, sync_files)
    future.add_done_callback(lambda _: end_times.append(scheduler.now))
    scheduler.run_until(fault_duration_s)
    machine.sync_delay_s = 0.0
    scheduler.run_until(200.0)
    assert end_times == [pytest.approx(expected_s, abs=0.1)]


def test_honest_aggregator_is_not_suspended_again_after_its_return():
    """In this seed, a worker starts 14 fsyncs 0.6 s before the end of a fault with delay_s=4."""
    with create_pool(1) as pool:
        outcome = pool.apply(try_simulation, [sample_settings(9600282)])
    assert not isinstance(outcome, str), outcome
