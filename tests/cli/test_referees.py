"""A real run grows from one referee to four, loses one, and is operated without it."""

import json
import shutil
import signal

import pytest

from tests.cli.commands import capture_command, get_error, run_command
from tests.cli.deployment import Deployment
from tests.cli.test_run_lifecycle import export_weights

pytestmark = pytest.mark.swarm

SETTINGS = "snapshot_steps = 2\nmicrobatch_size = 4\n"
NAMES = ["referee", "referee-1", "referee-2", "referee-3"]


def list_cached_stages(run, name):
    return sorted(int(path.name[6:]) for path in (run.lab / name).glob("cache/stage-*"))


def list_steps(run):
    return [int(line.split()[0]) for line in capture_command("admin", "steps", run.lab)[1].splitlines()[1:]]


def add_referee(run, index, port_offset, command=run_command):
    arguments = ["--index", index, "--address", f"127.0.0.1:{run.port + port_offset}"]
    directory = run.lab / (f"referee-{index}" if index else "referee")
    return command("admin", "add-referee", run.lab / "coordinator-0", *arguments, "--output-directory", directory)


def wait_for_loss(run):
    step = run.wait_for_status(bool)["step"]
    run.wait_for_status(lambda status: status["heldout_losses"] and status["heldout_losses"][-1][0] > step)


def test_referees_are_added_and_take_over(tmp_path, dataset):
    with Deployment(tmp_path, dataset, settings=SETTINGS) as run:
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.start_lab_workers()
        run.wait_until(lambda: 7 in list_steps(run))  # replicas no longer hold step 1
        expected_weights = export_weights(run, 1)
        shutil.rmtree(run.directory / "model-1")

        assert "index=0 has address=" in add_referee(run, 1, 12, get_error)
        for index in (1, 2, 3):
            add_referee(run, index, 13 + index)
            run.start_lab(NAMES[index])
        run.wait_until(lambda: list_cached_stages(run, "referee-2") == [1])
        assert "changes nothing" in run_command("admin", "update", run.lab, run.path)

        run.stop_process("referee", signal.SIGKILL)
        shutil.rmtree(run.lab / "referee")
        wait_for_loss(run)
        run.wait_until(lambda: 1 in list_steps(run))
        new_step = int(run_command("admin", "rollback", run.lab, "--step", 1).splitlines()[-1].split()[1])
        assert export_weights(run, new_step) == expected_weights != []
        status = run.wait_for_status(lambda status: any(alert["kind"] == "referee" for alert in status["alerts"]))
        assert "have taken over" in json.dumps(status["alerts"])

        add_referee(run, 0, 12)
        run.start_lab("referee")
        for index in (1, 2, 3):  # The referee that started with an empty disk then serves both stages.
            run.stop_process(NAMES[index], signal.SIGKILL)
            run_command("admin", "remove-referee", run.lab, "--index", index)
        wait_for_loss(run)
        assert list_cached_stages(run, "referee") == [0, 1] and 1 in list_steps(run)

        assert "The run finished" in run_command("admin", "finish", run.lab)
        assert [run.wait_for_exit(f"worker-{index}") for index in range(6)] == [0] * 6
        run_command("admin", "backup", run.lab / "admin", "--output-directory", run.directory / "backup")
        hops = run_command("ledger", "export", run.lab, "--hops", "--format=jsonl").splitlines()
        assert {json.loads(line)["state"] for line in hops} == {"final"}
        run.check_logs()
