"""Backups and a restore under training load, with each form of the store."""

import itertools
import re
import signal

import pytest

from swarmpipe.operations.runs import locate_run
from swarmpipe.runlog import entries
from swarmpipe.runlog.replica import advance_state, iterate_entries
from swarmpipe.testbed.launch.preparation import find_free_ports
from swarmpipe.testbed.s3_server import BUCKET, PORT_COUNT, S3Server
from tests.cli.commands import capture_command, get_error, run_command
from tests.cli.deployment import Deployment
from tests.cli.stored_lab import read_state
from tests.cli.test_restore import describe_credit

pytestmark = pytest.mark.swarm

SETTINGS = "step_interval_s = 1.0\nholding_steps = 3\nsnapshot_steps = 4\nretained_steps = 16\naudit_rate = 0.5\n"
COORDINATORS = [f"coordinator-{index}" for index in range(3)]


@pytest.fixture(params=["directories", "s3"])
def bucket(request, tmp_path, monkeypatch):
    """Yield the URL of an empty bucket on loopback, or ""."""
    if request.param != "s3":
        yield ""
        return
    server = S3Server(tmp_path / "s3", find_free_ports(PORT_COUNT))
    server.start_process()
    try:
        server.wait_until_ready()
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        yield f"s3://{BUCKET}"
    finally:
        server.kill_process()


def read_log(location):
    return list(iterate_entries(locate_run(str(location)).open_stored_archive()))


def test_restore_under_load_keeps_the_credit_and_the_old_lab_saves_nothing(tmp_path, dataset, bucket):
    backup = f"{bucket or tmp_path}/backup"
    with Deployment(tmp_path, dataset, 3, SETTINGS, store=bucket and f"{bucket}/run") as run:
        run.start_lab(*COORDINATORS, "referee", "relay-0")
        run.start_lab_workers()
        run.wait_for_status(lambda status: status["token_count"])
        run.start_command("backup", "admin", "backup", run.lab, "--output-directory", backup, "--interval-hours=0.001")
        run.wait_until(lambda: len(set(re.findall(r"Backed up step (\d+)", run.read_log("backup")))) >= 3)
        run.stop_process("backup", signal.SIGKILL)
        run.wait_for_status(lambda status: any(alert["kind"] == "backup" for alert in status["alerts"]))

        # The new lab has one coordinator, at the address of coordinator-0. The old majority is only frozen.
        old_lab, run.lab = run.lab, tmp_path / "new"
        run.path.write_text(re.sub(r'(?m)^(coordinators = \["[^"]+").*$', r"\1]", run.path.read_text()))
        restore = "admin", "restore", backup, run.path, "--output-directory", run.lab
        assert "a restore ends its lab for good" in get_error(*restore)
        for name in COORDINATORS[1:]:
            run.processes[name].send_signal(signal.SIGSTOP)
        for name in ("coordinator-0", "referee", "relay-0"):
            run.stop_process(name, signal.SIGKILL)
        exit_status, output, errors = capture_command(*restore)
        if exit_status:  # Both were frozen inside a transaction, so they lock their directories of the store.
            assert "database is locked" in errors and "kill its processes" in errors and not run.lab.exists()
            for name in COORDINATORS[1:]:
                run.stop_process(name, signal.SIGKILL)
            output = run_command(*restore)
            for name in COORDINATORS[1:]:
                run.start_command(name, "coordinator", old_lab / name)
        assert "The old lab is fenced" in output and "rejoin by themselves" in output
        restored = read_state(run.lab)
        old_log = read_log((bucket and f"{bucket}/run") or old_lab)[: restored.entry_count - 1]
        expected = list(itertools.accumulate([None, *old_log], lambda state, item: advance_state(state, *item)))[-1]
        assert describe_credit(restored) == describe_credit(expected) and restored.backups.lost_step == -1

        run.start_command("old-referee", "referee", old_lab / "referee")
        for name in COORDINATORS[1:]:
            run.processes[name].send_signal(signal.SIGCONT)
        for name in COORDINATORS[1:]:
            run.wait_until(lambda name=name: "a restore has replaced this lab" in run.read_log(name))
        assert "a restore has replaced this lab" in get_error("admin", "pause", old_lab)
        run.stop_process("old-referee", signal.SIGKILL)
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.wait_for_status(
            lambda status: (
                status["step"] >= restored.step + 8 and sum(len(stage["replicas"]) for stage in status["stages"]) == 6
            )
        )
        open_ids = {check.opened.check_id for check in restored.ledger.iterate_open_checks()}
        run.wait_until(
            lambda: open_ids.isdisjoint(c.opened.check_id for c in read_state(run.lab).ledger.iterate_open_checks())
        )
        assert run.get_status()["flags"] == [] and run.get_status()["run_id"] == expected.backups.run_id
        run_command("check", run.lab)
        for name in COORDINATORS[1:]:
            cache = locate_run(str(old_lab / name))._open_longest_archive()
            saves = [entry.step for entry, _ in iterate_entries(cache) if isinstance(entry, entries.StepSaved)]
            assert max(saves) <= restored.step
        run.check_logs()
