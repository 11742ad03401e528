"""The operator's manual on a real run, from a mistyped learning rate to the payout."""

import json
import math
import shutil
import signal

import pytest
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from tensorboard.util.tensor_util import make_ndarray

from swarmpipe.data.stdlib_corpus import HELDOUT_FRACTION
from swarmpipe.operations.runs import locate_run
from swarmpipe.runlog import entries
from swarmpipe.runlog.replica import iterate_entries, load_state
from tests.cli.commands import capture_command, get_error, run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm

SETTINGS = "snapshot_steps = 2\nmicrobatch_size = 4\nlearning_rate = 0.009\n"


def export_weights(run, step):
    run_command("export", run.lab, "--step", step, "--output-directory", run.directory / f"model-{step}")
    return [path.read_bytes() for path in sorted((run.directory / f"model-{step}").glob("*.safetensors"))]


def check_divergence_and_rollback(run):
    assert "needs --yes" in get_error("admin", "learning-rate", run.lab, 0.9)
    run_command("admin", "learning-rate", run.lab, 0.9, "--yes")
    run.wait_for_status(lambda status: "diverged" in "".join(status["pause_reasons"]))
    assert "is not saved" in get_error("admin", "rollback", run.lab, "--step", 1000)
    assert "3" in [line.split()[0] for line in run_command("admin", "steps", run.lab).splitlines()]
    output = run_command("admin", "rollback", run.lab, "--step", 3)
    assert "The learning rate is 0.009 again" in output
    new_step = int(output.splitlines()[-1].split()[1])
    run.wait_for_steps(1)
    assert export_weights(run, new_step) == export_weights(run, 3) != []


def check_update(run):
    corpus = run.directory / "more.jsonl"
    corpus.write_text("".join(json.dumps({"text": f"document {index} " * 40}) + "\n" for index in range(500)))
    options = ("--heldout-fraction", HELDOUT_FRACTION, "--output-directory", run.directory / "more")
    run_command("data", "prepare", corpus, *options)
    text = run.path.read_text()
    run.path.write_text(text + "momentum = 0.5\nsequence_length = 256\n")
    assert "cannot change during a run: momentum=0.5" in get_error("admin", "update", run.lab, run.path)
    run.path.write_text(text.replace("microbatch_size = 4\n", "microbatch_size = 2048\n"))
    assert "of memory instead of" in get_error("admin", "update", run.lab, run.path)
    run.path.write_text(text + 'sequence_length = 256\n[[datasets]]\nlocation = "more"\nweight = 3\n')
    output = run_command("admin", "update", run.lab, run.path)
    assert "sequence_length: 128 -> 256" in output and "75.0%" in output
    assert "changes nothing" in run_command("admin", "update", run.lab, run.path)
    run.wait_for_steps(4)


def check_key_rotation(run):
    old_admin = shutil.copytree(run.lab / "admin", run.directory / "old-admin")
    assert "still uses its first key" in get_error("admin", "retire-keys", run.lab, "--node=referee")
    for name in ("admin", "referee"):
        directory = run.directory / f"new-{name}"
        run_command("admin", "new-key", run.lab / "coordinator-0", "--node", name, "--output-directory", directory)
        shutil.copytree(directory, run.lab / name, dirs_exist_ok=True)
    run_command("status", old_admin)
    run.stop_process("referee", signal.SIGTERM)
    run.start_lab("referee")
    for name in ("admin", "referee"):
        run.wait_until(lambda name=name: capture_command("admin", "retire-keys", run.lab, "--node", name)[0] == 0)
    assert "is retired" in get_error("admin", "pause", old_admin)


def check_curves(directory):
    events = EventAccumulator(str(directory), size_guidance={"tensors": 0}).Reload()
    curves = {
        tag: {e.step: make_ndarray(e.tensor_proto).item() for e in events.Tensors(tag)}
        for tag in events.Tags()["tensors"]
    }
    assert max(curves["run/learning_rate"].values()) == pytest.approx(0.9)
    # The initial logits have a variance of 1/3, which adds half as much to the loss.
    assert curves["loss/heldout"][0] == pytest.approx(math.log(256) + 1 / 6, abs=0.2) and curves["loss/training"]
    for name in ("gradient_norm", "update_norm", "weight_norm"):
        assert all(max(curves[f"{name}/stage_0{index}"].values()) > 0 for index in range(2))


def test_run_is_rolled_back_updated_and_finished(tmp_path, dataset):
    with Deployment(tmp_path, dataset, settings=SETTINGS) as run:
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.start_lab_workers()
        run.wait_for_status(lambda status: status["step"] >= 4)
        check_divergence_and_rollback(run)
        check_key_rotation(run)
        check_update(run)
        assert "The run finished" in run_command("admin", "finish", run.lab)
        assert [run.wait_for_exit(f"worker-{index}") for index in range(6)] == [0] * 6
        assert "the run has finished" in run.read_log("worker-0")
        hops = [
            json.loads(line)
            for line in run_command("ledger", "export", run.lab, "--hops", "--format=jsonl").splitlines()
        ]
        run.check_logs()

    check_curves(run.lab / "referee/tensorboard")
    assert {hop["state"] for hop in hops} == {"final"}
    assert len({(hop["batch_id"], hop["stage_index"]) for hop in hops}) == len(hops)
    archive = locate_run(str(run.lab)).open_stored_archive()
    state = load_state(archive)
    assert (state.flags, state.config.model.sequence_length) == ({}, 256) and state.step > state.settings_step
    for entry, records in iterate_entries(archive):
        if isinstance(entry, entries.StepSaved) and entry.step:
            assert any(record.has_work for record in records) != (entry.step in state.rollbacks)
