"""The leader ends the pin of a killed backup, although no step is saved."""

from swarmpipe.runlog.entries import BackupStarted, PauseChanged
from swarmpipe.runlog.state import PIN_TIMEOUT_S
from tests.testbed.copy_cases import start_copy_case


def test_only_a_renewed_pin_outlasts_the_timeout_of_a_paused_run(tmp_path):
    with start_copy_case(tmp_path) as case:
        case.wait_for_steps(1)
        case.operate_run(PauseChanged(True))
        case.remove_machines(case.world.workers)
        case.operate_run(BackupStarted(b"killed"))
        for _ in range(3):
            case.operate_run(BackupStarted(b"running"))
            case.advance_time(PIN_TIMEOUT_S / 2)
        assert list(case.state.backups.pin_end_steps) == [b"running"]
        case.advance_time(PIN_TIMEOUT_S)
        assert not case.state.backups.is_pinned(case.state.step)
