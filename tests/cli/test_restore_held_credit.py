"""Workers answer the checks that a restore of the latest backup opens again."""

import shutil
import signal

import pytest

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from tests.cli.commands import run_command
from tests.cli.deployment import Deployment
from tests.known_bugs.marks import require_setup


@pytest.mark.swarm
def test_lossy_restore_leaves_no_honest_credit_held(tmp_path):
    prepare_stdlib_corpus(dataset := tmp_path / "dataset")
    with Deployment(tmp_path, dataset, settings="audit_rate = 0.25\nstep_interval_s = 0.5\n") as run:
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.start_lab_workers()
        run.wait_for_steps(3)
        run_command("admin", "backup", run.lab, "--output-directory", backup := tmp_path / "backup")
        run.wait_for_steps(17)
        for name in ("coordinator-0", "referee", "relay-0"):
            run.stop_process(name, signal.SIGKILL)
        shutil.copytree(run.lab / "coordinator-0/authority", authority := tmp_path / "authority")
        shutil.rmtree(run.lab)
        run_command(
            "admin", "restore", backup, run.path, "--authority", authority, "--yes", "--output-directory", run.lab
        )
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.wait_for_steps(10)
        run_command("admin", "finish", run.lab)
        status = run.wait_for_status(lambda status: status["has_ended"])
    require_setup(status["credit"]["final"], "final credit")
    assert status["credit"]["pending"] == 0
