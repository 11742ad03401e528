"""An open bug of `admin update`."""

import pytest

from swarmpipe.runlog.entries import LOG_FORMAT_VERSION, RunCreated, RunRestored
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError
from tests.cli.test_update_of_unchanged_inputs import CONFIG, run_update


@pytest.mark.xfail(raises=UserError, strict=True, reason="recovery-3: the file's unchanged total_steps is the limit")
def test_decay_can_start_before_the_last_step_that_a_restore_has_moved(tmp_path):
    state = RunState.create(RunCreated(LOG_FORMAT_VERSION, CONFIG, 1, b"first"))
    state.apply_entry(run_update(tmp_path, {"total_steps": 100}, {"/first": 2}, state=state)[0])
    state.apply_entry(RunRestored(40, True))
    entry, _ = run_update(tmp_path, {"total_steps": 100, "decay_start_step": 110}, {"/first": 2}, state=state)
    assert entry.values == {"decay_start_step": 70}
