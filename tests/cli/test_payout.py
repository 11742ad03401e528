"""Held credit and payouts on real processes."""

import json
import signal
from collections import Counter
from decimal import Decimal

import pytest

from tests.cli.commands import capture_command, get_error, run_command
from tests.cli.deployment import Deployment
from tests.ledger.paying_lab import read_csv

pytestmark = pytest.mark.swarm

SETTINGS = "audit_rate = 1.0\n"


def export_accounts(run):
    output = run_command("ledger", "export", run, "--accounts", "--format=jsonl")
    return {row["account"]: row for row in map(json.loads, output.splitlines())}


def get_payout_command(run, path):
    return "ledger", "payout", run, "--budget=100", "--currency=EUR", "--output", path


def sum_paid_credit(directory):
    """Each payout must have exactly one file."""
    payouts, credits = [read_csv(path) for path in directory.glob("payout-*.csv")], Counter()
    numbers = [rows[0]["payout"] for rows in payouts if rows]
    assert len(numbers) == len(set(numbers))
    for rows in payouts:
        assert sum(Decimal(row["amount"]) for row in rows) <= 100
        credits.update({row["account"]: int(row["credit"]) for row in rows})
    return credits


def kill_with_held_credit(run, name, start_worker):
    """Kill the worker until a check of it stays open."""
    while True:
        run.wait_until(lambda: export_accounts(run.lab).get(name, {}).get("held"))
        run.stop_process(name, signal.SIGKILL)
        run.wait_for_steps(2)
        if export_accounts(run.lab)[name]["held"]:
            return
        start_worker(name)


def test_concurrent_payouts_a_failover_and_late_answers_pay_each_credit_once(tmp_path, dataset):
    with Deployment(tmp_path, dataset, coordinator_count=3, settings=SETTINGS) as run:
        run.start_lab("coordinator-0", "coordinator-1", "coordinator-2", "referee", "relay-0")
        run.start_lab_workers()
        invites = {name: run.create_invite(name) for name in ("ada", "bob")}

        def start_worker(name):
            run.start_worker(name, invites[name])

        for name in invites:
            start_worker(name)
        run.wait_until(lambda: any(row["final"] for row in export_accounts(run.lab).values()))
        names = [f"payout-{index}" for index in range(3)]
        for name in names:
            run.start_command(name, *get_payout_command(run.lab, tmp_path / f"{name}.csv"))
        assert 0 in [run.wait_for_exit(name) for name in names]
        for name in invites:
            kill_with_held_credit(run, name, start_worker)
        leader = next(row for row in run.get_status()["coordinators"] if row["is_leader"])
        run.stop_process(leader_name := f"coordinator-{leader['index']}", signal.SIGKILL)
        command = get_payout_command(run.lab, tmp_path / "payout-failover.csv")
        run.wait_until(lambda: capture_command(*command)[0] == 0)
        run.start_command(leader_name, "coordinator", run.lab / leader_name)
        run_command("admin", "finish", run.lab)
        rows = export_accounts(run.lab)
        assert {name for name, row in rows.items() if row["pending"]} == set(invites)
        assert all(row["held"] == row["pending"] and not row["void"] for row in rows.values())
        run_command(*get_payout_command(run.lab, tmp_path / "payout-finish.csv"))
        assert sum_paid_credit(tmp_path) == Counter({name: row["final"] for name, row in rows.items()})
        advice = run_command("volunteer", "ledger", "--directory", tmp_path / "ada")
        assert f"{rows['ada']['held']:,} credits are held" in advice and "same directory" in advice

        run_command("admin", "compensate", run.lab, "--account=bob", "--reason=disk failed")
        for name in invites:
            start_worker(name)
        assert [run.wait_for_exit(name) for name in invites] == [0, 0]
        later_rows = export_accounts(run.lab)
        assert later_rows["ada"]["final"] == rows["ada"]["final"] + rows["ada"]["held"]
        assert (later_rows["bob"]["final"], later_rows["bob"]["compensation"]) == (
            rows["bob"]["final"],
            rows["bob"]["held"],
        )
        run_command(*get_payout_command(run.lab, tmp_path / "payout-late.csv"))
        expected = Counter({name: row["final"] + row["compensation"] for name, row in later_rows.items()})
        assert sum_paid_credit(tmp_path) == expected and not any(row["pending"] for row in later_rows.values())
        run_command("check", run.lab)
        run.check_logs()


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_payout_of_a_stopped_local_run_is_logged(tmp_path, coordinator_count):
    swarm = f"[swarm]\nreplicas_per_stage = 3\ncoordinator_count = {coordinator_count}\npin_cores = false"
    scenario_path, directory = tmp_path / "scenario.toml", tmp_path / "run"
    scenario_path.write_text(f'duration_s = 90\n[run]\nmodel = "tiny"\nstage_count = 2\ntotal_steps = 4\n{swarm}')
    run_command("local", "--scenario", scenario_path, "--output-directory", directory)
    for index in range(2):
        run_command(*get_payout_command(directory, tmp_path / f"payout-{index}.csv"))
    expected = Counter({name: row["final"] for name, row in export_accounts(directory).items()})
    assert sum_paid_credit(tmp_path) == expected and expected.total()
    assert "is not a live run" in get_error(*get_payout_command(directory / "lab/coordinator-0", tmp_path / "copy.csv"))
    assert " 2 payouts" in run_command("check", directory)
