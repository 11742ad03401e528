"""Each step is a failure that volunteers of other swarms have reported."""

import json
import os
import re
import signal
from datetime import datetime
from functools import partial

import pytest

from swarmpipe.runtime.machine import Memory
from swarmpipe.volunteer import runner, yielding
from swarmpipe.volunteer.state_files import VolunteerFiles
from tests.cli.commands import capture_command, get_error, run_command
from tests.cli.deployment import Deployment

pytestmark = pytest.mark.swarm

SETTINGS = "step_interval_s = 1.0\nholding_steps = 3\nsnapshot_steps = 2\n"


def get_ledger_row(run, account):
    rows = map(json.loads, run_command("ledger", "export", run.lab, "--format=jsonl").splitlines())
    (row,) = [row for row in rows if row["account"] == account]
    return row


def get_replica(status, account):
    replicas = [replica for stage in status["stages"] for replica in stage["replicas"] if replica[1] == account]
    return dict(zip(("node_id", "account", "condition", "step"), replicas[0], strict=False)) if replicas else {}


def wait_for_new_credit(run, account):
    initial_row = get_ledger_row(run, account)
    initial_credit = initial_row["final"] + initial_row["pending"]
    run.wait_until(lambda: (row := get_ledger_row(run, account))["final"] + row["pending"] > initial_credit)


def install_clock(path):
    """Make the modification time of path the volunteer's local time."""
    runner.VolunteerRunner = partial(
        runner.VolunteerRunner, get_local_time=lambda: datetime.fromtimestamp(path.stat().st_mtime)
    )


def install_battery(path):
    """Make the machine run on battery while path exists, with ample memory."""
    yielding.is_on_battery = path.exists
    yielding.read_memory = lambda: Memory(1 << 40, 1 << 40)


def install_battery_and_niceness(path):
    """A yielding worker gets 3.5% of a busy core, so other tests would make all of its hops stale."""
    install_battery(path)
    yielding.NICENESS = os.nice(0) + 1


def check_caps_and_revocation(run):
    def set_local_time(*fields):
        os.utime(run.path, (0, datetime(*fields).timestamp()))

    set_local_time(2027, 1, 30, 12)
    caps = ["--hours=22-7", "--monthly-traffic-gb=0.0005"]
    run.start_worker("bob", run.create_invite("bob"), *caps, prepare=partial(install_clock, run.path))
    run.wait_for_progress("bob", "suspended: the local time is outside --hours 22:00-07:00")
    set_local_time(2027, 1, 30, 23)
    run.wait_until(lambda: "of the monthly 500.0 kB is used" in run.wait_for_progress("bob", "suspended"))
    run.wait_for_status(lambda status: not get_replica(status, "bob"))
    run_command("invite", "revoke", run.lab, "--account=bob")
    set_local_time(2027, 2, 1, 0)  # The new month starts the worker, which is then refused.
    assert run.wait_for_exit("bob") == 1
    assert "was revoked" in run.read_log("bob")


def test_volunteer_joins_pauses_restarts_drains_and_is_paid(tmp_path, dataset):
    with Deployment(tmp_path, dataset, settings=SETTINGS) as run:
        run.start_lab("coordinator-0", "referee", "relay-0")
        invite = run.create_invite("ada", "--max-nodes=1")
        directory = ["--directory", tmp_path / "ada"]
        doctor = ["doctor", invite, *directory, "--threads=1", "--listen-host=127.0.0.1"]
        assert "the coordinator can dial this machine" in run_command(*doctor)

        # Unreachable coordinators are waited for, with the reason shown.
        run.stop_process("coordinator-0")
        assert "no coordinator answered" in capture_command(*doctor)[1]
        run.start_worker("ada", invite)
        run.wait_for_progress("ada", "retrying: no coordinator answered")
        run.start_lab("coordinator-0")
        run.wait_for_progress("ada", "waiting for enough workers")
        assert "in use by another process" in get_error("join", invite, *directory)
        assert os.nice(0) == run.processes["ada"].get_niceness()
        run.start_lab_workers()
        wait_for_new_credit(run, "ada")
        run.wait_until(lambda: re.search(r"credit +\d+ final, [1-9]", run.wait_for_progress("ada", "working")))

        run_command("volunteer", "pause", *directory)
        run.wait_for_status(lambda status: get_replica(status, "ada").get("condition") == "idle")
        run_command("volunteer", "resume", *directory)

        # A machine that slept for longer than the heartbeat timeout works again.
        run.processes["ada"].send_signal(signal.SIGSTOP)
        run.wait_for_status(lambda status: not get_replica(status, "ada"))
        run.processes["ada"].send_signal(signal.SIGCONT)
        run.wait_for_status(lambda status: get_replica(status, "ada").get("condition") == "working")

        # A restart keeps the identity, and a paused run still serves its weights.
        assert run.stop_process("ada", signal.SIGINT) == 0
        run.wait_for_steps(3)
        run_command("admin", "pause", run.lab)
        (battery_path := tmp_path / "battery").touch()
        run.start_worker("ada", invite, prepare=partial(install_battery, battery_path), is_yielding=True)
        run.wait_until(lambda: run.processes["ada"].get_niceness() >= yielding.NICENESS)
        run.stop_process("ada", signal.SIGKILL)
        VolunteerFiles(tmp_path / "ada").progress.unlink()
        run.start_worker("ada", invite, prepare=partial(install_battery_and_niceness, battery_path), is_yielding=True)
        run.wait_for_progress("ada", "suspended: the machine is on battery power")
        battery_path.unlink()
        run.wait_for_progress("ada", "paused by the lab")
        run.wait_for_status(lambda status: get_replica(status, "ada").get("step") == status["step"])
        run_command("admin", "resume", run.lab)
        wait_for_new_credit(run, "ada")
        assert run.processes["ada"].get_niceness() == min(19, os.nice(0) + 1)

        # Draining leaves no audit open, so all pending credit becomes final.
        assert "state    stopped\n" in run_command("volunteer", "drain", *directory)
        assert run.wait_for_exit("ada") == 0
        row = run.wait_until(lambda: (row := get_ledger_row(run, "ada"))["pending"] == 0 and row)
        assert row["final"] > 0 and row["void"] == 0
        assert f"{row['final']:,} final" in run_command("ledger", "explain", run.lab, "--account=ada")

        run.start_worker("small-machine", invite, "--max-memory-gb=0.01")
        run.start_worker("second-machine", invite)
        check_caps_and_revocation(run)
        assert [run.wait_for_exit(name) for name in ("small-machine", "second-machine")] == [1, 1]
        assert "cannot hold a stage: memory" in run.read_log("small-machine")
        assert "reached its limit of 1" in run.read_log("second-machine")
        run.check_logs(invite)


@pytest.mark.parametrize("cap", ["--monthly-traffic-gb", "--max-disk-gb", "--max-memory-gb"])
def test_volunteer_over_a_cap_loses_no_credit_of_its_open_audits(tmp_path, dataset, cap):
    with Deployment(tmp_path, dataset, settings=f"{SETTINGS}audit_rate = 1.0\n") as run:
        run.start_lab("coordinator-0", "referee", "relay-0")
        run.start_worker("ada", invite := run.create_invite("ada"))
        run.start_lab_workers()

        def freeze_during_audit():
            run.processes["ada"].send_signal(signal.SIGCONT)
            wait_for_new_credit(run, "ada")
            run.processes["ada"].send_signal(signal.SIGSTOP)
            run.wait_for_steps(3)
            return "open audits:" in run_command("ledger", "explain", run.lab, "--account=ada")

        run.wait_for_progress("ada", "working")
        run.wait_until(freeze_during_audit)
        run.stop_process("ada", signal.SIGKILL)
        run.start_worker("ada", invite, f"{cap}=0.000001")
        if cap == "--monthly-traffic-gb":
            run.wait_for_progress("ada", "open audits wait until then")
            assert get_ledger_row(run, "ada")["void"] == 0
            run.stop_process("ada", signal.SIGKILL)
            os.utime(run.path, (0, datetime(2099, 1, 30, 12).timestamp()))  # The next period is outside the hours.
            run.start_worker("ada", invite, f"{cap}=1", "--hours=22-7", prepare=partial(install_clock, run.path))
        row = run.wait_until(lambda: (row := get_ledger_row(run, "ada"))["pending"] == 0 and row)
        assert row["final"] > 0 and row["void"] == 0
        if cap != "--monthly-traffic-gb":
            assert run.wait_for_exit("ada") == 1 and f"raise {cap}" in run.read_log("ada")
        else:
            run.wait_for_progress("ada", "suspended")
            assert "no credit to compensate" in get_error("admin", "compensate", run.lab, "--all", "--reason=outage")


def test_suspended_volunteer_exits_at_the_end_of_the_run(tmp_path, dataset):
    with Deployment(tmp_path, dataset, settings=SETTINGS) as run:
        run.start_lab("coordinator-0", "referee", "relay-0")
        os.utime(run.path, (0, datetime(2027, 1, 30, 23).timestamp()))
        run.start_worker("ada", run.create_invite("ada"), "--hours=22-7", prepare=partial(install_clock, run.path))
        run.start_lab_workers()
        run.wait_for_progress("ada", "working")
        os.utime(run.path, (0, datetime(2027, 1, 31, 12).timestamp()))
        run.wait_for_progress("ada", "suspended")
        run_command("admin", "finish", run.lab)
        assert run.wait_for_exit("ada") == 0 and "the run has finished" in run.read_log("ada")

        run.kill_processes()  # The next login must not wait for the lab.
        VolunteerFiles(tmp_path / "ada").autostart.write_text(json.dumps({"invite": "unused"}))
        assert "credit is settled" in run_command("volunteer", "run", "--directory", tmp_path / "ada")
