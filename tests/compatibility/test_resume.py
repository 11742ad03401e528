"""Runs that 0.2.0 and 0.3.0 stored must open whole, and resume with their weights and final credit unchanged.

Each archive holds the complete output of `swarmpipe local`, and that release's export of the model: two stages at
width=16, pending credit and one flagged cheater. That of 0.3.0 also has open audits, penalties and expired credit.
"""

import contextlib
import json
from typing import NamedTuple

import msgspec
import pytest

from swarmpipe.operations.runs import open_archive
from swarmpipe.protocol.invite import format_invite, parse_invite
from swarmpipe.runlog.migration import MigratedLedger
from swarmpipe.runlog.replica import load_state
from swarmpipe.testbed.launch.preparation import find_free_ports
from swarmpipe.verification.evidence import replay_evidence
from swarmpipe.verification.evidence_directory import get_evidence_path
from swarmpipe.verification.evidence_format import EarlierEvidenceError, read_evidence_id
from tests.cli.commands import capture_command, run_command
from tests.compatibility.archives import assert_exports_unchanged, extract_archive, parse_rows
from tests.testbed import local_runs

HOP_KEYS = ("epoch", "batch_index", "stage_index", "node_id", "step")


class StoredRun(NamedTuple):
    archive_name: str
    last_step: int
    cheater_id: int
    cheater_credit: int


STORED_RUNS = {"0.2.0": StoredRun("run-894b915", 10, 104, 2), "0.3.0": StoredRun("run-ae0f47b", 11, 107, 3)}


@pytest.fixture(params=STORED_RUNS)
def run(request):
    return STORED_RUNS[request.param]


@pytest.fixture
def directory(run, tmp_path):
    return extract_archive(run.archive_name, tmp_path / "run")


def read_state(directory):
    with contextlib.closing(open_archive(str(directory))) as archive:
        return load_state(archive)


def list_final_hops(text):
    return {tuple(row[key] for key in HOP_KEYS) for row in parse_rows(text) if row["state"] == "final"}


def assert_weights_unchanged(run, directory):
    run_command("export", directory, "--step", run.last_step, "--output-directory", directory / "export")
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


def test_stored_run_keeps_its_promises_and_weights(run, directory):
    assert "VIOLATED" not in run_command("check", directory)
    assert_weights_unchanged(run, directory)


def test_check_applies_the_rules_of_escrow_to_the_steps_of_0_3_0(tmp_path, monkeypatch):
    def release_all_credit(ledger, config, balance, step):
        balance.release_lots(len(balance.pending_lots))

    monkeypatch.setattr(MigratedLedger, "_release_credit", release_all_credit)
    _, output, _ = capture_command("check", extract_archive(STORED_RUNS["0.3.0"].archive_name, tmp_path))
    assert "was released after only" in output


def test_ledger_exports_are_unchanged(directory):
    assert_exports_unchanged(directory)


def test_flag_evidence_is_kept_and_names_the_release_that_replays_it(run, directory):
    path = get_evidence_path(directory / "lab/referee", run.cheater_id)
    assert read_evidence_id(path) == read_state(directory).flags[run.cheater_id].evidence_id
    with pytest.raises(EarlierEvidenceError, match=r"swarmpipe 0\.3\.0"):
        replay_evidence(path)


@pytest.mark.swarm
def test_run_resumes_with_its_weights_and_final_credit(run, directory):
    assign_free_ports(directory)
    local_runs.run_command("local", "--resume", "--output-directory", directory)
    report, state = local_runs.read_report(directory), read_state(directory)
    assert state.step > run.last_step and set(state.flags) == {run.cheater_id}
    assert report["crashes"] == [] and not state.needs_upgrade
    losses = {item["step"]: item["loss"] for item in report["heldout_loss"]}
    assert losses[state.step] < losses[run.last_step]
    assert_weights_unchanged(run, directory)
    final_hops = list_final_hops(run_command("ledger", "export", directory, "--hops"))
    assert final_hops >= list_final_hops((directory / "hops.csv").read_text()) != set()
    final_credits = {
        row["node_id"]: float(row["final"]) for row in parse_rows(run_command("ledger", "export", directory))
    }
    for row in parse_rows((directory / "ledger.csv").read_text()):
        assert final_credits[row["node_id"]] >= int(row["final"])
    assert final_credits[str(run.cheater_id)] == run.cheater_credit
