"""A connected referee that reports no screen delays no more saves than one that is down."""

import pytest

from swarmpipe.referee.process import Referee
from swarmpipe.runlog.follower import LogFollower
from tests.testbed.copy_cases import start_copy_case


@pytest.mark.parametrize("is_frozen", [False, True])
def test_steps_do_not_wait_for_the_only_screener_while_it_fails_its_polls(tmp_path, monkeypatch, is_frozen):
    handle_task = Referee._handle_task
    monkeypatch.setattr(
        Referee, "_handle_task", lambda self, *task: handle_task(self, *task) if self._follower.is_current else None
    )
    monkeypatch.setattr("swarmpipe.coordinator.audit.verifiers.is_eligible_verifier", lambda *_: False)
    with start_copy_case(tmp_path) as case:
        case.wait_for_steps(5)
        if is_frozen:
            case.world.machines["referee"].process.is_frozen = True
        else:
            monkeypatch.setattr(LogFollower, "is_current", False)
        case.advance_time(40.0)
        step = case.state.step
        case.advance_time(20.0)
    assert case.state.step - step >= 7  # of 10 at step_interval_s
