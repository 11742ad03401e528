"""A run that 0.2.0 (commit 894b915) stored must open whole, and resume with its weights and final credit unchanged.

The archive holds the complete output of `swarmpipe local`: two stages at width=16, seven workers with optimizer state,
and one flagged cheater. That commit also wrote model/ and the two ledger exports. Its keys belong to no other run.
Never regenerate it; add an archive for a later format instead.
"""

import contextlib
import csv
import io
import json
import tarfile
from pathlib import Path

import msgspec
import pytest

from swarmpipe.model.layout import create_layout
from swarmpipe.operations.runs import open_archive
from swarmpipe.optimization.state import decode_state
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.invite import format_invite, parse_invite
from swarmpipe.referee.verdicts import get_evidence_path
from swarmpipe.runlog.entries import StageRecord
from swarmpipe.runlog.replica import load_state
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.testbed.launch.preparation import find_free_ports
from swarmpipe.verification.evidence import replay_evidence
from tests.cli.commands import run_command
from tests.testbed import local_runs

LAST_STEP = 10
CHEATER_ID = 104
HOP_KEYS = ("epoch", "batch_index", "stage_index", "node_id", "step")


@pytest.fixture
def directory(tmp_path):
    with tarfile.open(Path(__file__).with_name("run-894b915.tar.xz")) as file:
        file.extractall(tmp_path / "run", filter="data")
    return tmp_path / "run"


def read_state(directory):
    with contextlib.closing(open_archive(str(directory))) as archive:
        return load_state(archive)


def parse_rows(text):
    return list(csv.DictReader(io.StringIO(text)))


def list_final_hops(text):
    return {tuple(row[key] for key in HOP_KEYS) for row in parse_rows(text) if row["state"] == "final"}


def assert_weights_unchanged(directory):
    run_command("export", directory, "--step", LAST_STEP, "--output-directory", directory / "export")
    expected_paths = list((directory / "model").glob("*.safetensors"))
    assert len(expected_paths) == 2
    for path in expected_paths:
        assert (directory / "export" / path.name).read_bytes() == path.read_bytes()


def assign_free_ports(directory):
    coordinator_port, referee_port = find_free_ports(2)
    for path in directory.glob("lab/*/run.json"):
        description = json.loads(path.read_text())
        description["coordinators"][0][2], description["referee"][2] = coordinator_port, referee_port
        path.write_text(json.dumps(description))
    path = directory / "lab/admin/invite.txt"
    invite = parse_invite(path.read_text())
    contact = msgspec.structs.replace(invite.coordinators[0], port=coordinator_port)
    path.write_text(format_invite(msgspec.structs.replace(invite, coordinators=[contact])))


def test_stored_run_keeps_its_promises_and_weights(directory):
    assert "VIOLATED" not in run_command("check", directory)
    assert_weights_unchanged(directory)


@pytest.mark.parametrize(("name", "options"), [("ledger.csv", []), ("hops.csv", ["--hops"])])
def test_ledger_export_keeps_its_columns(directory, name, options):
    expected_rows = parse_rows((directory / name).read_text())
    rows = parse_rows(run_command("ledger", "export", directory, *options))
    assert [{key: row[key] for key in expected_rows[0]} for row in rows] == expected_rows


def test_flag_evidence_replays(directory):
    replay = replay_evidence(get_evidence_path(directory / "lab/referee", CHEATER_ID))
    assert replay.is_confirmed and replay.evidence_id == read_state(directory).flags[CHEATER_ID].evidence_id


def test_optimizer_state_opens_and_is_discarded_for_its_flagged_work(directory):
    state = read_state(directory)
    assert not any(stage.optimizer.tiles for stage in state.stages)
    for stage_index, digest in enumerate(state.last_saved.record_digests):
        with contextlib.closing(open_archive(str(directory))) as archive:
            records = decode(archive.get_blob(digest), StageRecord).tiles
        for tile, record in zip(create_layout(state.config, stage_index).tiles, records, strict=True):
            blob = find_blob(directory, stage_index, record.state_root)
            assert decode_state(tile, blob.chunks[0]).momentum.any()


def find_blob(directory, stage_index, root):
    paths = directory.glob(f"workers/*/stage-{stage_index}/optimizer")
    return next(filter(None, (BlobDirectory(path).get(root) for path in paths)), None)


@pytest.mark.swarm
def test_run_resumes_with_its_weights_and_final_credit(directory):
    assign_free_ports(directory)
    local_runs.run_command("local", "--resume", "--output-directory", directory)
    report, state = local_runs.read_report(directory), read_state(directory)
    assert state.step > LAST_STEP and set(state.flags) == {CHEATER_ID}
    assert report["crashes"] == []
    losses = {item["step"]: item["loss"] for item in report["heldout_loss"]}
    assert losses[state.step] < losses[LAST_STEP]
    assert_weights_unchanged(directory)
    final_hops = list_final_hops(run_command("ledger", "export", directory, "--hops"))
    assert final_hops >= list_final_hops((directory / "hops.csv").read_text()) != set()
    final_credits = {
        row["node_id"]: float(row["final"]) for row in parse_rows(run_command("ledger", "export", directory))
    }
    for row in parse_rows((directory / "ledger.csv").read_text()):
        assert final_credits[row["node_id"]] >= int(row["final"])
    assert final_credits[str(CHEATER_ID)] == 2
