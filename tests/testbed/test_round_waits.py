"""No round waits for its timeout because of a few workers, or after a cut has healed. All times are simulated."""

import pytest

from swarmpipe.runlog.entries import PauseChanged
from tests.testbed.copy_cases import start_copy_case

HEARTBEAT_TIMEOUT_S = 60.0  # A round's timeout exceeds 1.5 times this.
RUN = {"heartbeat_timeout_s": HEARTBEAT_TIMEOUT_S, "rebalance_after_s": 1e6, "max_staleness": 4}


def cut_off(case, machines, direction="both"):
    return case.faults.cut_links(machines, [item for item in case.world.workers if item not in machines], direction)


def measure_time_to_save(case):
    start_time, step, scheduler = case.world.scheduler.now, case.state.step, case.world.scheduler
    case.wait_until(lambda: case.state.step > step, lambda: f"step {step + 1}", 4 * HEARTBEAT_TIMEOUT_S)
    return scheduler.now - start_time


@pytest.mark.parametrize("faulty_count", [1, 2])
def test_leftover_updates_of_unreachable_workers_delay_no_save_after_a_pause(tmp_path, faulty_count):
    with start_copy_case(tmp_path, [4, 8], **RUN, step_interval_s=4.0, max_window_size=12) as case:
        case.wait_for_steps(2)
        case.advance_time(2.0)
        case.operate_run(PauseChanged(True))
        case.advance_time(1.0)
        cut_off(case, case.list_workers(1)[-faulty_count:])
        case.advance_time(40.0)
        assert case.state.stop_reason and not case.state.pause_entry_count
        case.operate_run(PauseChanged(False))
        assert measure_time_to_save(case) < 16


@pytest.mark.parametrize("direction", ["both", "outbound"])
def test_round_ends_soon_after_a_cut_of_many_contributors_has_healed(tmp_path, direction):
    with start_copy_case(tmp_path, [4, 12], **RUN, step_interval_s=16.0, max_window_size=6) as case:
        case.wait_for_steps(1)
        case.advance_time(12.0)
        contributors = [machine for machine in case.list_workers(1) if machine.worker.replica.trainer.updates]
        step = case.state.step
        recoveries = [cut_off(case, [machine], direction) for machine in contributors[:6]]  # No side has a majority.
        case.advance_time(40.0)
        for restore_links in recoveries:
            restore_links()
        assert case.state.step == step and measure_time_to_save(case) < 20


@pytest.mark.parametrize("direction", ["both", "outbound"])
def test_cut_of_almost_half_of_the_contributors_delays_no_save(tmp_path, direction):
    with start_copy_case(tmp_path, [4, 12], **RUN, step_interval_s=16.0, max_window_size=6) as case:
        case.wait_for_steps(1)
        case.advance_time(12.0)
        contributors = [machine for machine in case.list_workers(1) if machine.worker.replica.trainer.updates]
        cut_off(case, contributors[: (len(contributors) - 1) // 2], direction)
        assert measure_time_to_save(case) < 20
