"""An open bug of the restore of a run that release 0.6.0 has finished."""

import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pytest

from swarmpipe.operations.fencing import claim_store
from swarmpipe.runlog import entries
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runtime.event_loop import run_event_loop
from tests.cli.commands import capture_command
from tests.cli.test_restore_started_copy import remove_marks
from tests.known_bugs.marks import mark_open, require_setup
from tests.known_bugs.test_restore_limits import lab  # noqa: F401

NO_STEP = mark_open("v-restore-7: an unmarked store needs a new step, which a finished run cannot save")


@pytest.mark.parametrize("is_upgraded", [False, pytest.param(True, marks=NO_STEP)])
def test_restore_of_a_finished_lab_of_an_earlier_release_is_lossless(lab, is_upgraded):  # noqa: F811
    lab.append_entry(entries.TrainingEnded())
    lab.append_entry(entries.RunFinished())
    lab.write_stores()
    directory = lab.coordinators[0]
    for path in directory.glob("store/original*"):
        path.unlink()
    if is_upgraded:
        remove_marks(directory)
    log = SimpleNamespace(find_missing_witness=lambda: "")
    coordinator = SimpleNamespace(lab=LabDirectory.open(directory), state=lab.state, log=log)
    # The state of a finished run is constant, so a retry of claim_store has the result of its first attempt.
    with patch("asyncio.sleep", AsyncMock(side_effect=TimeoutError)), contextlib.suppress(TimeoutError):
        run_event_loop(claim_store(coordinator))
    exit_status, output, error = capture_command(*lab.get_restore_command("--yes", source=lab.lab))
    require_setup(not exit_status, f"a successful restore: {error}")
    assert "with every entry" in output
