"""An open bug by which a rehearsal affects the later restores of the healthy lab."""

import shutil

import pytest

from tests.cli.commands import run_command
from tests.cli.conftest import dataset  # noqa: F401
from tests.cli.test_rehearsed_restores import lab  # noqa: F401
from tests.known_bugs.marks import mark_open


@pytest.mark.parametrize("has_rehearsal", [False, pytest.param(True, marks=mark_open("r-restore-4: its record stays"))])
def test_restore_of_a_healthy_lab_is_lossless_after_a_discarded_restore_of_its_backup(lab, has_rehearsal):  # noqa: F811
    if has_rehearsal:
        unreachable = lab.lab.rename(lab.root / "unreachable")
        run_command(*lab.get_restore_command("--yes", name="rehearsal"))
        shutil.rmtree(lab.root / "rehearsal")
        unreachable.rename(lab.lab)
    lab.save_work()
    lab.back_up()
    assert "with every entry" in run_command(*lab.get_restore_command("--yes"))
