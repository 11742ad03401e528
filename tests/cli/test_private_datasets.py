"""A run trains on datasets whose URLs have credentials, and shows them nowhere."""

import json

import pytest

from tests.cli.commands import run_command
from tests.cli.deployment import Deployment
from tests.data.test_dataset_urls import serve_private_files
from tests.data.test_mix_rules import write_documents

pytestmark = pytest.mark.swarm

TABLE = '\n[[datasets]]\nlocation = "{}"\nweight = 1\n'


def test_credentials_stay_in_the_descriptions_of_the_processes_that_need_them(tmp_path):
    for index in range(3):
        write_documents(tmp_path / f"data-{index}", 0.04, 4000 * index, "lines")
    with (
        serve_private_files(tmp_path) as server,
        Deployment(tmp_path, server.get_url("data-0"), settings=TABLE.format(server.get_url("data-1"))) as run,
    ):
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.start_lab_workers()
        run.wait_for_status(lambda status: status["step"] >= 2 and status["datasets"][1]["heldout_loss"])
        run.path.write_text(run.path.read_text() + TABLE.format(server.get_url("data-2")))
        outputs = [run_command("admin", "update", run.lab, run.path)]
        assert not [alert for alert in run.get_status()["alerts"] if alert["kind"] == "heldout"]
        outputs.append(json.dumps(run.wait_for_status(lambda status: status["datasets"][2]["heldout_loss"])))
        outputs.append(run_command("admin", "backup", run.lab, "--output-directory", tmp_path / "backup"))
        outputs.append(run_command("ledger", "export", run.lab, "--hops", "--format=jsonl"))
        run.kill_processes()
    assert "hunter2" not in "".join(outputs)
    paths = [path for path in tmp_path.rglob("*") if path.is_file() and b"hunter2" in path.read_bytes()]
    expected = {"run.toml", *(f"lab/{name}/run.json" for name in ("admin", "coordinator-0", "referee"))}
    assert {str(path.relative_to(tmp_path)) for path in paths} == expected
