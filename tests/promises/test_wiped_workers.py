"""After any save, new workers resume from exactly that step, although no worker and no referee keeps a file."""

import functools
import json
import os
import shutil
import signal

import pytest

from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.operations.runs import open_archive
from swarmpipe.referee.stages import CACHE_DIRECTORY_NAME
from swarmpipe.runlog.replica import load_state
from swarmpipe.testbed.launch.preparation import find_free_ports
from swarmpipe.testbed.s3_server import BUCKET, PORT_COUNT, S3Server
from tests.cli.commands import run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm


def set_environment(values):
    os.environ.update(values)


@pytest.fixture(params=["directories", "s3"])
def store(request, tmp_path, monkeypatch):
    """Yield the URL of the store, and the variables that its clients need."""
    if request.param == "directories":
        yield "", {}
        return
    server = S3Server(tmp_path / "s3", find_free_ports(PORT_COUNT))
    server.start_process()
    request.addfinalizer(server.kill_process)
    server.wait_until_ready()
    for name, value in server.environment.items():
        monkeypatch.setenv(name, value)
    yield f"s3://{BUCKET}/run", server.environment


def list_applied_roots(directory, step):
    events = map(json.loads, (directory / "events.jsonl").read_text().splitlines())
    return {event["weights_root"] for event in events if event["event"] == "step_applied" and event["step"] == step}


def test_new_workers_resume_from_the_saved_step(tmp_path, store):
    (url, environment), referees = store, ["referee", "referee-1"]
    prepare_stdlib_corpus(dataset := tmp_path / "dataset")
    with Deployment(tmp_path, dataset, settings="snapshot_steps = 4\n", referee_count=2, store=url) as run:
        prepare = functools.partial(set_environment, environment)
        run.start_command("coordinator-0", "coordinator", run.lab / "coordinator-0", prepare=prepare)
        run.start_lab("relay-0", *referees)
        run.start_lab_workers(prefix := "worker-a")
        for step_count, next_prefix in [(4, "worker-b"), (3, "worker-c")]:
            run.wait_for_steps(step_count)
            workers = [f"{prefix}-{index}" for index in range(6)]
            for name in (*referees, *workers):
                run.processes[name].send_signal(signal.SIGKILL)
            for name in (*referees, *workers):
                run.wait_for_exit(name)
            for name in workers:
                shutil.rmtree(tmp_path / name)
            for name in referees:
                shutil.rmtree(run.lab / name / CACHE_DIRECTORY_NAME)
                for path in (run.lab / name).glob("archive.sqlite*"):
                    path.unlink()
            run.wait_for_status(lambda status: not any(stage["replicas"] for stage in status["stages"]))
            state = load_state(open_archive(str(run.lab)))
            assert f"Wrote step {state.step} " in run_command(
                "export", run.lab, "--output-directory", tmp_path / prefix
            )

            run.start_lab(*referees)
            run.start_lab_workers(prefix := next_prefix)
            run.wait_for_steps(2)
            roots = [list_applied_roots(tmp_path / f"{prefix}-{index}", state.step) for index in range(6)]
            assert set.union(*roots) == {stage.history[-1].weights_root.hex() for stage in state.stages}
        assert "1. durability: kept" in run_command("check", run.lab)
        run.check_logs()


def test_status_says_that_saving_waits_for_a_referee(tmp_path):
    prepare_stdlib_corpus(dataset := tmp_path / "dataset")
    with Deployment(tmp_path, dataset) as run:
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.start_lab_workers()
        run.wait_for_steps(2)
        run.stop_process("referee", signal.SIGKILL)
        run.wait_until(lambda: "waits for a referee to put it in the store" in run_command("status", run.lab))
        run.start_lab("referee")
        run.wait_for_steps(2)
