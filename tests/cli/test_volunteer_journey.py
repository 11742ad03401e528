"""Each step is a failure that volunteers of other swarms have reported."""

import asyncio
import json
import re
import signal
from datetime import datetime

import pytest

from swarmpipe.errors import UserError
from swarmpipe.protocol.invite import parse_invite
from swarmpipe.volunteer.limits import DailyHours, Limits
from swarmpipe.volunteer.runner import VolunteerRunner
from swarmpipe.worker.settings import WorkerSettings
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


async def check_caps_and_revocation(run):
    """The worker follows --hours and --monthly-traffic-gb under a clock that the test sets."""
    local_time = datetime(2027, 1, 30, 12)
    invite = parse_invite(await asyncio.to_thread(run.create_invite, "bob"))
    settings = WorkerSettings(directory=run.directory / "bob", invite=invite, listen_host="127.0.0.1")
    limits = Limits(monthly_traffic_bytes=1e6, hours=DailyHours.parse("22-7"))
    task = asyncio.create_task(VolunteerRunner(settings, limits, lambda: local_time).run())

    async def wait_for_progress(text):
        await asyncio.to_thread(run.wait_for_progress, "bob", text)

    await wait_for_progress("suspended: the local time is outside --hours 22:00-07:00")
    local_time = datetime(2027, 1, 30, 23)
    await wait_for_progress("of the monthly 1.0 MB is used")
    await asyncio.to_thread(run.wait_for_status, lambda status: not get_replica(status, "bob"))
    local_time = datetime(2027, 2, 1, 0)
    await asyncio.to_thread(run.wait_for_status, lambda status: get_replica(status, "bob"))
    await asyncio.to_thread(run_command, "invite", "revoke", run.lab, "--account=bob")
    local_time = datetime(2027, 3, 1, 0)
    with pytest.raises(UserError, match="was revoked"):
        await task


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
        run.start_worker("ada", invite)
        run.wait_for_progress("ada", "paused by the operator")
        run.wait_for_status(lambda status: get_replica(status, "ada").get("step") == status["step"])
        run_command("admin", "resume", run.lab)
        wait_for_new_credit(run, "ada")

        # Draining leaves no audit open, so all pending credit becomes final.
        assert "state    stopped\n" in run_command("volunteer", "drain", *directory)
        assert run.wait_for_exit("ada") == 0
        row = run.wait_until(lambda: (row := get_ledger_row(run, "ada"))["pending"] == 0 and row)
        assert row["final"] > 0 and row["void"] == 0
        assert f"{row['final']:,} final" in run_command("ledger", "explain", run.lab, "--account=ada")

        second_machine = ["join", invite, "--directory", tmp_path / "second", "--threads=1", "--listen-host=127.0.0.1"]
        assert "cannot hold a stage: memory" in get_error(*second_machine, "--max-memory-gb=0.01")
        assert "reached its limit of 1" in get_error(*second_machine)
        asyncio.run(check_caps_and_revocation(run))
        run.check_logs(invite)
