"""Each stored run must upgrade, export what its release exported, keep its promises, and train on."""

import contextlib
import math
from types import SimpleNamespace
from typing import NamedTuple

import pytest

from swarmpipe.operations.runs import locate_run
from swarmpipe.operations.upgrade import stored_run
from swarmpipe.replication.retention import list_needed_steps
from swarmpipe.reports import statements
from swarmpipe.runlog import replica
from swarmpipe.runlog.replica import load_state
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import ForkedCommand, wait_until
from tests.compatibility.archives import (
    assert_same_exports,
    assert_same_weights,
    open_stored_run,
    parse_rows,
    read_exports,
)
from tests.testbed import local_runs


class StoredRun(NamedTuple):
    archive_name: str
    path: str
    step: int
    flagged_ids: set[int]


LOCAL_RUNS = {
    "0.1.0": StoredRun("local-1b5e7c7", "", 8, {105}),
    "0.2.0": StoredRun("run-894b915", "", 10, {104}),
    "0.3.0": StoredRun("run-ae0f47b", "", 11, {107}),
    "0.4.0": StoredRun("local-7d48098", "", 4, {105}),
    "0.5.0": StoredRun("run-1903c3bc", "local", 13, {105}),
}
BACKUPS = {
    "0.4.0 backup": StoredRun("run-7d48098", "backup", 11, {108}),
    "0.5.0 backup": StoredRun("run-1903c3bc", "backup", 13, {105}),
}
RUNS = {
    **LOCAL_RUNS,
    **BACKUPS,
    "0.4.0 finished": StoredRun("run-7d48098", "finished", 21, set()),
    "0.5.0 finished": StoredRun("run-1903c3bc", "finished", 39, set()),
    "0.5.0 etcd": StoredRun("lab-1903c3bc", "lab", 7, set()),
    "0.5.0 lab": StoredRun("run-1903c3bc", "lab", 34, {105}),
}


@pytest.fixture(autouse=True)
def passed_dates(monkeypatch):
    monkeypatch.setattr(statements, "time", SimpleNamespace(time=lambda: math.inf))


@pytest.fixture
def run(request, tmp_path, monkeypatch):
    stored = RUNS[request.param]
    monkeypatch.setattr(stored_run, "MAX_BATCH_BYTES", 20_000)  # A small log then has several batches and snapshots.
    monkeypatch.setattr(replica, "SNAPSHOT_ENTRIES", 30)
    with open_stored_run(stored.archive_name, tmp_path / "run") as port:
        directory = tmp_path / "run" / stored.path
        assert "admin upgrade" in get_error("ledger", "export", directory)
        assert "admin upgrade" in get_error("check", directory)
        assert "warning" not in run_command("admin", "upgrade", directory)
        model = directory.with_name(f"{stored.path}-model") if stored.path else directory / "model"
        yield SimpleNamespace(**stored._asdict(), directory=directory, model=model, port=port)


def read_state(directory):
    with contextlib.closing(locate_run(str(directory)).open_stored_archive()) as archive:
        return load_state(archive)


def list_closed_exports(directory):
    return {
        options: text
        for options, text in read_exports(directory).items()
        if "--to-step" in options or "--before" in options
    }


def assert_credit_kept(directory, exports):
    expected_hops = [row for row in parse_rows(exports["--hops"]) if row["state"] != "pending"]
    hops = parse_rows(run_command("ledger", "export", directory, "--hops"))
    keys = ("epoch", "batch_index", "stage_index", "node_id", "step", "state")
    assert {tuple(map(row.get, keys)) for row in hops} >= {tuple(map(row.get, keys)) for row in expected_hops} != set()
    rows = {row["node_id"]: row for row in parse_rows(run_command("ledger", "export", directory))}
    for row in parse_rows(exports[""]):
        assert int(rows[row["node_id"]]["final"]) >= int(row["final"])


def write_run_file(run, directory):
    addresses = f'coordinators = ["127.0.0.1:{run.port}"]\nreferee = "127.0.0.1:{run.port + 12}"'
    dataset, path = next(directory.rglob("dataset")), directory / "run.toml"
    path.write_text(f'[lab]\ndataset = "{dataset}"\n{addresses}\n[run]\nmodel = "tiny"\n')
    return path


def list_check_ids(state):
    return {check.opened.check_id for check in state.ledger.iterate_open_checks()}


def assert_checks_answered(earlier, state, cheater_ids):
    assert list_check_ids(state).isdisjoint(list_check_ids(earlier))
    for node_id in earlier.nodes.keys() - cheater_ids:
        assert state.ledger.get_credit(node_id).void == earlier.ledger.get_credit(node_id).void


@pytest.mark.parametrize("run", RUNS, indirect=True)
def test_upgraded_run_has_the_same_ledger_weights_and_evidence(run, tmp_path):
    location = run.directory / "coordinator-0" if run.path == "lab" else run.directory
    assert_same_exports(location, read_exports(run.directory))
    assert_same_weights(location, run.model)
    state = read_state(location)
    assert (state.step, set(state.flags)) == (run.step, run.flagged_ids)
    output = run_command("check", location)
    assert ("1 replayed flags" in output or "1 flags of earlier releases" in output) == bool(run.flagged_ids)
    assert "already" in run_command("admin", "upgrade", run.directory)


@pytest.mark.parametrize("run", ["0.5.0 lab"], indirect=True)
def test_earlier_steps_invites_and_appeals_are_kept(run):
    coordinator = run.directory / "coordinator-0"
    assert_same_weights(coordinator, run.directory.with_name("lab-model-26"), "--step", 26)
    state = read_state(coordinator)
    assert {"ann", "lab"} <= {invite.account for invite in state.invites.values()} and not state.revoked_invite_ids
    assert {key: bool(appeal.answer) for key, appeal in state.appeals.items()} == {104: True, 105: False}
    assert (state.rollbacks, state.base_learning_rate) == ({24: 13, 29: 25}, 0.005)
    assert state.batches.next_batch_id == 3241


@pytest.mark.parametrize("run", ["0.3.0", *BACKUPS], indirect=True)
def test_credit_behind_an_audit_that_cannot_be_replayed_is_held_without_a_check(run):
    """0.3.0 had another arithmetic, and a backup lacks the key of the lab's statements."""
    assert not list(read_state(run.directory).ledger.iterate_open_checks()), "a replay would flag honest work"
    rows = parse_rows(run_command("ledger", "export", run.directory))
    assert {row["held"] == row["pending"] for row in rows if row["held"] != "0"} == {True}


@pytest.mark.parametrize("run", ["0.3.0"], indirect=True)
def test_evidence_of_another_arithmetic_is_kept_and_names_its_release(run):
    error = get_error("admin", "evidence", run.directory, 107, "--output", run.directory / "evidence.bin")
    assert "swarmpipe 0.3.0" in error and (run.directory / "evidence.bin").exists()


@pytest.mark.parametrize(("run", "paid_step"), [("0.5.0", 11), ("0.5.0 lab", 20)], indirect=["run"])
def test_first_payout_needs_the_last_paid_step(run, paid_step, tmp_path):
    """Only the lab before the restore can have had step 20."""
    if run.path == "lab":  # As the output of `local`, it pays without a coordinator.
        run.directory = run.directory.parent
        (run.directory / "report.json").touch()
    options = "--budget", 1000, "--currency", "USD", "--output", tmp_path / "payout.csv"
    assert "--paid-through" in get_error("ledger", "payout", run.directory, *options)
    expected = parse_rows(run_command("ledger", "export", run.directory, "--accounts", "--from-step", paid_step + 1))
    run_command("ledger", "payout", run.directory, *options, "--paid-through", paid_step)
    credits = {row["account"]: int(row["payable"]) + int(row["compensation"]) for row in expected}
    rows = parse_rows((tmp_path / "payout.csv").read_text())
    assert any(credits.values())
    assert {row["account"]: int(row["credit"]) for row in rows if row["credit"] != "0"} == {
        account: credit for account, credit in credits.items() if credit
    }


@pytest.mark.parametrize("run", BACKUPS, indirect=True)
def test_restore_of_an_upgraded_backup_keeps_its_closed_periods(run, tmp_path):
    (run.directory / "origin").write_text(str(tmp_path / "lost"))
    path = write_run_file(run, tmp_path)
    authority = next(
        path for path in tmp_path.rglob("authority") if "local" in path.parts or run.archive_name == "run-7d48098"
    )
    options = "--authority", authority, "--output-directory", tmp_path / "lab", "--yes"
    assert "stay valid" in run_command("admin", "restore", run.directory, path, *options)
    assert_same_exports(tmp_path / "lab/coordinator-0", list_closed_exports(run.directory))
    assert_same_weights(tmp_path / "lab/coordinator-0", run.model)


@pytest.mark.parametrize("run", ["0.5.0 backup"], indirect=True)
def test_restore_of_an_upgraded_backup_names_and_fences_its_upgraded_lab(run, tmp_path):
    run_command("admin", "upgrade", lab := run.directory.with_name("local"))
    (run.directory / "origin").write_text(str(lab))
    command = "admin", "restore", run.directory, write_run_file(run, tmp_path), "--output-directory", tmp_path / "lab"
    assert "restore it instead" in get_error(*command)
    assert "not fenced" in run_command(*command, "--yes")  # No lab has run on this directory, so it may be a copy.
    assert len(list(lab.glob("lab/coordinator-0/store/objects/generations/*"))) == 2


@pytest.mark.swarm
@pytest.mark.parametrize("run", LOCAL_RUNS, indirect=True)
def test_local_run_resumes_with_its_weights_and_credit(run):
    earlier = read_state(run.directory)
    for _ in range(4):  # One resumption lasts under 20 s, in which a busy machine may save only two steps.
        local_runs.run_command("local", "--resume", "--output-directory", run.directory)
        report, state = local_runs.read_report(run.directory), read_state(run.directory)
        assert (report["crashes"], report["honest_flagged_count"]) == ([], 0)
        if state.step >= run.step + 4:
            break
    assert state.step > run.step and set(state.flags) >= run.flagged_ids
    losses = {item["step"]: item["loss"] for item in report["heldout_loss"]}
    assert losses[max(losses)] < losses[run.step]
    assert_same_weights(run.directory, run.model, "--step", run.step)
    assert_credit_kept(run.directory, read_exports(run.directory))
    assert_checks_answered(earlier, state, {cheater["node_id"] for cheater in report["cheaters"]})


@pytest.mark.swarm
@pytest.mark.parametrize("run", ["0.5.0 lab"], indirect=True)
def test_volunteers_continue_a_restored_lab_with_their_directories_and_invite(run):
    root, earlier = run.directory.parent, read_state(run.directory / "coordinator-0")
    assert len(list_check_ids(earlier)) > 10
    commands = {"coordinator-0": "coordinator", "referee": "referee"}
    with contextlib.ExitStack() as stack:
        commands = {name: [command, run.directory / name] for name, command in commands.items()}
        for index, path in enumerate(sorted(root.glob("workers/*"))):
            options = "--threads=1", "--listen-host=127.0.0.1", "--upload-mbps=3", "--dedicated", f"--host-id=h{index}"
            commands[path.name] = ["join", (root / "invite.txt").read_text(), "--directory", path, *options]
        for name, arguments in commands.items():
            stack.callback((process := ForkedCommand(root / f"{name}.log", arguments, None)).wait)
            stack.callback(process.kill)

        def has_resumed():
            state = read_state(run.directory / "coordinator-0")
            return state.step > run.step + 2 and list_check_ids(state).isdisjoint(list_check_ids(earlier))

        wait_until(has_resumed, lambda: "\n".join(path.read_text()[-1000:] for path in root.glob("*.log")))
    assert_checks_answered(earlier, state := read_state(run.directory / "coordinator-0"), set())
    assert (len(state.nodes), set(state.flags)) == (len(earlier.nodes), run.flagged_ids)
    assert_same_exports(run.directory / "coordinator-0", list_closed_exports(run.directory))
    run_command("check", run.directory / "coordinator-0")


def test_first_start_after_an_upgrade_needs_every_step_that_the_earlier_release_kept(tmp_path, monkeypatch):
    """The stored lab has 35 steps, so the default of 64 is lowered."""
    monkeypatch.setattr("swarmpipe.config.run.MIN_RETAINED_STEPS", 2)
    monkeypatch.setattr("swarmpipe.config.run.MAX_RETAINED_STEPS", 2)
    with open_stored_run("run-1903c3bc", tmp_path / "run"):
        run_command("admin", "upgrade", lab := tmp_path / "run/lab")
        kept_steps = {int(line.split()[0]) for line in run_command("admin", "steps", lab).splitlines()[1:]}
        state = read_state(lab)
    assert kept_steps <= list_needed_steps(state, state.step, [])[0], kept_steps
